package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

const (
	// learnerTimeout is how long a learner's node may be down before it is dropped.
	learnerTimeout = 10 * time.Second
	// outgoingTimeout is how long a leader that is being demoted looks for a successor.
	outgoingTimeout = time.Second
)

// pursueChanges takes the next step of whatever change the range's state
// describes. The state alone decides, so a new leader goes on where the last one
// stopped, and no range stays in a joint configuration.
func (r *replica) pursueChanges() {
	if !r.canAdminister() || !r.hasMajority() {
		return
	}
	if r.state.reshaping() {
		r.pursueMerge()
	} else if next := r.nextMembers(); next != nil {
		r.writes.administer(r.membersCommand(next), nil)
	}
}

func (r *replica) membersCommand(next members) *command {
	return &command{kind: commandMembers, generation: r.state.desc.Generation, members: next}
}

// nextMembers returns the members after the next step, or nil if there is none
// to take yet. Voters come and go only through a joint configuration.
func (r *replica) nextMembers() members {
	h := r.host
	current := r.state.members
	if current.joint() {
		return r.leaveJoint()
	}
	for i := range current {
		m := &current[i]
		lost := r.leading.follower(m.ID).lost
		var next members
		switch {
		case m.Role == topology.Voter:
			if m.leaving || lost {
				next = r.enterJoint(0, m.Node)
			}
		case m.leaving || m.Role == topology.ReadReplica || m.Role == topology.Learner && h.longDown(m.Node):
			next = current.without(m.Node)
		case lost && h.liveness.live(m.Node):
			next = slices.Clone(current)
			next[i].ID, next[i].epoch = r.state.nextReplica, h.liveness.peer(m.Node).seen.epoch
		case m.Role == topology.Learner && (m.life != 0 || !h.finalized) && (r.caughtUp(m) || r.keepsPace(m)):
			next = r.enterJoint(m.Node, m.replaces)
		}
		if next != nil && (!next.joint() || r.keepsHistory(next)) {
			return next
		}
	}
	return nil
}

// keepsHistory reports whether a new voter has the range's files, and every majority of the new voters has a member that does.
// A file that is about to be named was placed for the old ones, so the change waits until it can be counted.
func (r *replica) keepsHistory(next members) bool {
	has, lead := r.host.config.HasHistory, 0
	if has == nil {
		return true
	}
	for _, m := range next {
		if m.Role != topology.Voter && m.Role != topology.IncomingVoter {
			continue
		}
		f, holds := r.leading.follower(m.ID), has(r.state.desc, r.data, m.Node)
		switch f.fetching = !holds && m.Role == topology.IncomingVoter; {
		case f.fetching:
			return false
		case holds:
			lead++
		default:
			lead--
		}
	}
	return lead >= 0 && r.state.index >= r.leading.placedAt
}

func (h *Host) longDown(node topology.NodeID) bool {
	return !h.liveness.live(node) && h.now-h.liveness.peer(node).downAt > learnerTimeout
}

// enterJoint promotes one node's member and demotes another's. Either may be 0.
// It returns nil unless a majority of the new voters are caught up.
func (r *replica) enterJoint(promote, demote topology.NodeID) members {
	next := slices.Clone(r.state.members)
	if m := next.on(promote); m != nil {
		m.Role, m.replaces = topology.IncomingVoter, 0
	}
	if m := next.on(demote); m != nil {
		m.leaving = m.leaving || promote != 0
		if m.Role == topology.Voter {
			m.Role = topology.OutgoingVoter
		}
	}
	if !next.majorityExcept(topology.OutgoingVoter, func(m *member) bool { return r.caughtUp(m) }) {
		return nil
	}
	return next
}

func (r *replica) leaveJoint() members {
	if r.role() == topology.OutgoingVoter {
		if r.outgoingSince == 0 {
			r.outgoingSince = r.host.now
		}
		if r.host.now < r.outgoingSince+outgoingTimeout {
			r.handOver(func(*member) bool { return true })
			return nil
		}
	}
	next := slices.Clone(r.state.members)
	for i := range next {
		switch next[i].Role {
		case topology.IncomingVoter:
			next[i].Role = topology.Voter
		case topology.OutgoingVoter:
			next[i].Role = topology.Learner
		}
	}
	return next
}

func (r *replica) applyMembers(next members) {
	previous, after := r.state.members, r.state
	after.setMembers(next)
	r.outgoingSince = 0
	if next.withID(r.self) == nil {
		// The state must never be saved with another replica's id for this node.
		r.retire(after.desc)
		return
	}
	for _, change := range confChanges(previous, next) {
		r.raft.ApplyConfChange(change)
	}
	r.host.locals.republish(func() { r.state = after }, r)
	for _, m := range previous {
		if next.withID(m.ID) != nil {
			continue
		}
		if r.leading != nil {
			r.leading.followers = slices.DeleteFunc(r.leading.followers, func(f *follower) bool { return f.id == m.ID })
			r.sendNews(m.Node)
		} else if r.leader == m.Node {
			r.election.dropLeader()
		}
	}
}

// confChanges tells Raft of one step from previous to next.
func confChanges(previous, next members) []*raftpb.ConfChangeV2 {
	if previous.joint() {
		return []*raftpb.ConfChangeV2{{}}
	}
	single := func(kind raftpb.ConfChangeType, id topology.ReplicaID) []*raftpb.ConfChangeSingle {
		return []*raftpb.ConfChangeSingle{{Type: kind.Enum(), NodeId: new(uint64(id))}}
	}
	var changes []*raftpb.ConfChangeV2
	for _, m := range previous {
		if next.withID(m.ID) == nil {
			changes = append(changes, &raftpb.ConfChangeV2{Changes: single(raftpb.ConfChangeRemoveNode, m.ID)})
		}
	}
	joint := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, m := range next {
		switch {
		case previous.withID(m.ID) == nil:
			changes = append(changes, &raftpb.ConfChangeV2{Changes: single(raftpb.ConfChangeAddLearnerNode, m.ID)})
		case m.Role == topology.IncomingVoter:
			joint.Changes = append(joint.Changes, single(raftpb.ConfChangeAddNode, m.ID)...)
		case m.Role == topology.OutgoingVoter:
			joint.Changes = append(joint.Changes, single(raftpb.ConfChangeAddLearnerNode, m.ID)...)
		}
	}
	if len(joint.Changes) > 0 {
		changes = append(changes, joint)
	}
	return changes
}
