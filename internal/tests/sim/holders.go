package sim

import (
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// The replicas' rules must keep a range's files with its voters, through every change of those.

// lackedBy returns the files that the replica names, and a node does not have.
func (r *storedRange) lackedBy(node topology.NodeID) (files []*segmentFile) {
	for _, e := range r.sealed.Live(readingTable, r.span, nil) {
		if file := r.store.server.cluster.fileOf(e.ID); !file.holders[node] {
			files = append(files, file)
		}
	}
	return files
}

// hasHistory is true once the clients have stopped, as nothing fetches files then.
func hasHistory(_ *topology.Range, data statemachine.Range, node topology.NodeID) bool {
	r, _ := data.(*storedRange)
	return r == nil || r.store.server.cluster.windingDown || len(r.lackedBy(node)) == 0
}

// fetchFiles has learners get what they lack sooner than voters, so that changes of voters meet files that only a majority has.
func (c *simulation) fetchFiles() {
	for _, s := range c.servers() {
		for _, local := range s.host.Overlapping(everything(), nil) {
			own, _ := local.Range.ReplicaOn(s.node.id)
			if data, _ := local.Data.(*storedRange); data != nil && (!own.Role.Votes() || c.chance(0.05)) {
				for _, file := range data.lackedBy(s.node.id) {
					file.holders[s.node.id] = true
				}
			}
		}
	}
}

// checkHolders demands that every majority of a range's voters has each file that it names.
func (c *simulation) checkHolders() {
	for _, s := range c.sealers() {
		described := s.server.host.LookupID(s.data.id).Range
		for _, e := range s.data.sealed.Live(readingTable, s.data.span, nil) {
			for _, voters := range halves(described) {
				if lacking := slices.DeleteFunc(slices.Clone(voters), func(node topology.NodeID) bool { return c.fileOf(e.ID).holders[node] }); 2*len(lacking) > len(voters) {
					c.failf("range %d would go on with its voters %v, which lack segment %s", described.ID, lacking, e.ID)
				}
			}
		}
	}
}

// halves returns a range's old and new voters.
func halves(r *topology.Range) (voters [2][]topology.NodeID) {
	for i, other := range [...]topology.Role{topology.IncomingVoter, topology.OutgoingVoter} {
		for _, m := range r.Replicas {
			if m.Role.Votes() && m.Role != other {
				voters[i] = append(voters[i], m.Node)
			}
		}
	}
	return voters
}

// name gives a command's file to a bare majority of the voters, and proposes it some time later.
func (s *sealer) name(floor topology.Stamp, c command.Sealing) {
	local := s.server.host.LookupID(s.data.id)
	if local == nil {
		return
	}
	file := s.fileOf(c.Added[0].ID)
	file.holders = map[topology.NodeID]bool{}
	for _, voters := range halves(local.Range) {
		for _, i := range s.random.Perm(len(voters))[:len(voters)/2+1] {
			file.holders[voters[i]] = true
		}
	}
	s.clients.sleep(pick(s.world, 0, 0, 30*time.Millisecond))
	s.proposeFor(local.Range, floor, c)
}
