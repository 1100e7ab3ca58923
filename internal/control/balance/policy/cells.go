package policy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// A large cluster is divided into cells of one machine from each zone, and a cool range keeps its voters
// in one cell. A node then exchanges Raft traffic with about two peers, however many replicas it has.
//
// A range changes cells by moving one voter to a cell that is clearly better, and the others follow.

const (
	// leastPool is the fewest machines that hold the data of a cluster with cells.
	leastPool = 9
	// A cluster has nodes to spare from leastMachines, or from leastNodes on fewer machines.
	leastMachines, leastNodes = 2 * leastPool, 4 * leastPool
)

// Cell is a group of nodes on different machines. The pool takes cells in the order of their numbers.
type Cell int

// AssignCells gives each node a cell that spans the zones, or returns nil if the cluster is all one cell. It goes by the
// order in which nodes joined, so a new node changes only the last cells. Every machine's first node comes before any second.
func AssignCells(nodes []backend.NodeStatus) map[topology.NodeID]Cell {
	const cellsPerLayer = 1 << 20
	// A machine's rank is its place among those of its zone.
	type machine struct{ rank, nodes int }
	machines, inZone, ofRank, seats := map[string]machine{}, map[string]int{}, map[int]int{}, make(map[topology.NodeID]machine, len(nodes))
	for _, node := range slices.SortedFunc(slices.Values(nodes), func(a, b backend.NodeStatus) int { return cmp.Compare(a.ID, b.ID) }) {
		m, known := machines[node.Machine]
		if !known {
			m.rank = inZone[node.Zone]
			inZone[node.Zone]++
			ofRank[m.rank]++
		}
		seats[node.ID] = m
		if node.State != backend.NodeRemoved {
			m.nodes++
		}
		machines[node.Machine] = m
	}
	if len(machines) < leastMachines && (len(machines) < leastPool || len(nodes) < leastNodes) {
		return nil
	}
	// A cell takes whole ranks until it has enough machines, and the last takes what is left.
	nth, gathered, left := make([]int, len(ofRank)+1), 0, len(machines)
	for rank := range len(ofRank) {
		nth[rank+1], gathered, left = nth[rank], gathered+ofRank[rank], left-ofRank[rank]
		if min(gathered, left) >= backend.WantedVoters {
			nth[rank+1], gathered = nth[rank]+1, 0
		}
	}
	cells := make(map[topology.NodeID]Cell, len(nodes))
	for id, seat := range seats {
		cells[id] = Cell(seat.nodes*cellsPerLayer + nth[seat.rank])
	}
	return cells
}

// MainCell returns the cell that has most of a range's voters, and of equals the one with the oldest.
func MainCell(r *topology.Range, cells map[topology.NodeID]Cell) (main Cell) {
	most, oldest := 0, topology.ReplicaID(0)
	for _, member := range r.Replicas {
		count := 0
		for _, other := range r.Replicas {
			if other.Role.Votes() && cells[other.Node] == cells[member.Node] {
				count++
			}
		}
		if count > most || count == most && member.ID < oldest {
			main, most, oldest = cells[member.Node], count, member.ID
		}
	}
	return main
}

// home returns the cell in which a range's voters belong, and whether the range is on its way there. It follows
// its newest voter, unless that only stands in for a lost node, or its cell would have reason to send the range back.
func (c *Cluster) home(r *Range) (_ Cell, leaving bool) {
	main := MainCell(r.Range, c.cells)
	if size := c.cellSizes[main]; c.cells == nil || c.outage || size > 0 && size < backend.WantedVoters {
		return main, false
	}
	newest := slices.MaxFunc(r.Replicas, func(a, b topology.Replica) int { return cmp.Compare(a.ID, b.ID) }).Node
	into := c.cells[newest]
	if c.cellSizes[into] > 0 && !c.standsIn(r, newest, main) && (c.cellSizes[main] == 0 || !c.worthMoving(0, c.cellWeights[into], c.cellWeights[main])) {
		return into, true
	}
	return main, false
}

// standsIn reports whether a voter outside a cell of the pool is there only because a zone was lost.
func (c *Cluster) standsIn(r *Range, id topology.NodeID, main Cell) bool {
	return c.cells[id] != main && c.cellSizes[main] > 0 && c.crowdsZone(r, id)
}

// roomyFor returns a test for the nodes that can take a range's voter, and whose cell can take those that would follow it.
func (c *Cluster) roomyFor(r *Range) func(*backend.NodeStatus) bool {
	atHome := c.atHome(r)
	return func(node *backend.NodeStatus) bool {
		return c.isRoomy(node) && (atHome(node) || c.cellRoom[c.cells[node.ID]] >= backend.WantedVoters)
	}
}

// atHome returns a test for the nodes of a range's home.
func (c *Cluster) atHome(r *Range) func(*backend.NodeStatus) bool {
	home, _ := c.home(r)
	return func(node *backend.NodeStatus) bool { return c.cells[node.ID] == home }
}

// standIns returns a test for the roomy nodes of the cell after a range's own, during an outage. If each cell's
// lost voters were spread over all the others, every node would exchange packets with a dozen more.
func (c *Cluster) standIns(r *Range) func(*backend.NodeStatus) bool {
	home := MainCell(r.Range, c.cells)
	next := home
	for cell, size := range c.cellSizes {
		// The unsigned distance wraps around, from the last cell to the first.
		if size >= backend.WantedVoters-1 && uint64(cell-home-1) < uint64(next-home-1) {
			next = cell
		}
	}
	// If the lost voter's zone is still there, its one node in that cell would take everything.
	staying := slices.DeleteFunc(voters(r.Range), func(id topology.NodeID) bool { return isLeaving(c.node(id)) })
	return func(node *backend.NodeStatus) bool {
		return c.outage && c.cells[node.ID] == next && c.inZone(node.Zone, staying) > 0 && c.isRoomy(node)
	}
}

// worthLeaving reports whether a node's cell is so much lighter than the range's home that
// the whole range should go there.
func (c *Cluster) worthLeaving(r *Range, to *backend.NodeStatus) bool {
	from, _ := c.home(r)
	into := c.cells[to.ID]
	if c.cellRoom[into] < backend.WantedVoters || c.outage {
		return false
	}
	// Cells differ in size, above all the last.
	perNode := func(in Cell) int64 {
		return r.weight() * backend.WantedVoters / max(c.cellSizes[in], backend.WantedVoters)
	}
	return c.cellSizes[from] == 0 || c.worthMoving((perNode(from)+perNode(into))/2, c.cellWeights[from], c.cellWeights[into])
}

// companions returns the nodes to which a range's other voters will follow one that moves.
func (c *Cluster) companions(r *Range, to *backend.NodeStatus) (ids []topology.NodeID) {
	if c.atHome(r)(to) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(c.pool), func(node *backend.NodeStatus) bool { return node == to || c.cells[node.ID] != c.cells[to.ID] })
	slices.SortFunc(others, func(a, b *backend.NodeStatus) int { return cmp.Compare(a.Weight, b.Weight) })
	for _, node := range others[:min(len(others), backend.WantedVoters-1)] {
		ids = append(ids, node.ID)
	}
	return ids
}

// moveHome brings a range's voters into one cell, unless it is busy with reads. A range that is on its
// way goes on at once. A voter that has strayed returns only once the range has rested, and within the budget.
func (p *Planner) moveHome(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	_, leaving := c.home(r)
	if c.outage || r.ID == topology.MetaRange || r.share()-r.WriteLoad > c.fairShare()/2 || !leaving && now-max(p.coolSince, p.reshapedAt) < CoolAfter {
		return Step{}, false
	}
	atHome := c.atHome(r)
	for _, id := range voters(r.Range) {
		if atHome(c.node(id)) {
			continue
		}
		claim := &Claim{Range: r.ID, Purpose: ForPacking, Work: r.share(), MostWork: c.mostWork(r, c.node(id)), Weight: r.weight()}
		suits := func(node *backend.NodeStatus) bool { return atHome(node) && c.hasRoom(r, c.node(id), node) }
		if leaving {
			// Every piece of a range that stopped halfway would have to be moved later.
			claim.Purpose, claim.MostWork = ForPeers, 0
			suits = func(node *backend.NodeStatus) bool { return atHome(node) && c.canBear(node) }
		}
		if to := c.placeVoter(r, id, p.random, byWeight, suits); to != nil {
			return Step{Kind: Move, From: id, To: to.ID, Claim: claim, Reason: fmt.Sprintf("peers: node %d is not in the range's cell", id)}, true
		}
	}
	return Step{}, false
}
