package policy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// A large cluster is divided into cells, and a cool range keeps its voters in one cell.
// A node then exchanges Raft traffic with few peers, however many replicas it has.
//
// A range's home is the cell of its newest voter. So a range changes cells by moving one
// voter, and the others follow, to the nodes of that voter's crew.

// cellMachines is the fewest machines in a cell. A cell has at most one node of each.
const cellMachines = 9

// leastNodesForCells is the size from which a cluster with machines for only one cell has spare nodes.
const leastNodesForCells = 4 * cellMachines

// cell is the nth group of machines, and the layer-th node on each.
type cell struct{ nth, layer int }

// seat is a node's place. Its crew is as many nodes of the cell as a range has voters,
// itself among them, in different zones if there are enough.
type seat struct {
	cell cell
	crew []topology.NodeID
}

// assignSeats gives each node a cell that spans the zones. It goes by the order in which
// nodes joined, so a new node changes only the last cells.
func assignSeats(nodes []backend.NodeStatus) map[topology.NodeID]seat {
	type machine struct{ rank, nodes int }
	machines, inZone := map[string]*machine{}, map[string]int{}
	type ranked struct {
		id          topology.NodeID
		rank, layer int
	}
	var order []ranked
	for _, node := range slices.SortedFunc(slices.Values(nodes), func(a, b backend.NodeStatus) int { return cmp.Compare(a.ID, b.ID) }) {
		m := machines[node.Machine]
		if m == nil {
			m = &machine{rank: inZone[node.Zone]}
			machines[node.Machine] = m
			inZone[node.Zone]++
		}
		order = append(order, ranked{node.ID, m.rank, m.nodes})
		if !isLeaving(&node) {
			m.nodes++
		}
	}
	perZone := (cellMachines + len(inZone) - 1) / max(1, len(inZone))
	count := len(machines) / max(1, perZone*len(inZone))
	if count < 2 && (count < 1 || len(nodes) < leastNodesForCells) {
		return nil
	}
	slices.SortStableFunc(order, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	cells := map[cell][]topology.NodeID{}
	for _, node := range order {
		in := cell{min(node.rank/perZone, count-1), node.layer}
		cells[in] = append(cells[in], node.id)
	}
	seats := make(map[topology.NodeID]seat, len(nodes))
	for in, members := range cells {
		for crew := range slices.Chunk(members, backend.WantedVoters) {
			for _, id := range crew {
				seats[id] = seat{in, crew}
			}
		}
	}
	return seats
}

func (c *Cluster) home(r *topology.Range) seat {
	var newest topology.Replica
	for _, member := range r.Replicas {
		if member.ID >= newest.ID {
			newest = member
		}
	}
	return c.seats[newest.Node]
}

// atHome returns a test for the nodes of a range's home.
func (c *Cluster) atHome(r *topology.Range) func(*backend.NodeStatus) bool {
	home := c.home(r).cell
	return func(node *backend.NodeStatus) bool { return c.seats[node.ID].cell == home }
}

// worthLeaving reports whether a node's cell is so much lighter than the range's home that
// the whole range should go there.
func (c *Cluster) worthLeaving(r *Range, to *backend.NodeStatus) bool {
	from, into := c.home(r.Range).cell, c.seats[to.ID].cell
	// Cells differ in size, above all the one that has the keepers' machines.
	perNode := func(in cell) int64 { return r.weight() * backend.WantedVoters / cmp.Or(c.cellSizes[in], cellMachines) }
	return c.worthMoving((perNode(from)+perNode(into))/2, c.cellWeights[from], c.cellWeights[into])
}

// companions returns the nodes to which a range's other voters will follow one that moves.
func (c *Cluster) companions(r *Range, to *backend.NodeStatus) []topology.NodeID {
	if c.atHome(r.Range)(to) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.seats[to.ID].crew), func(id topology.NodeID) bool {
		return id == to.ID || !slices.Contains(c.pool, c.node(id))
	})
}

// moveHome brings a range's voters into one cell, unless it is busy with reads.
func (p *Planner) moveHome(_ time.Duration, r *Range, c *Cluster) (Step, bool) {
	if r.share()-r.WriteLoad > c.fairShare()/2 {
		return Step{}, false
	}
	atHome, crew := c.atHome(r.Range), c.home(r.Range).crew
	crewFirst := func(node *backend.NodeStatus) float64 {
		if slices.Contains(crew, node.ID) {
			return -1
		}
		return byWeight(node)
	}
	for _, id := range voters(r.Range) {
		if atHome(c.node(id)) {
			continue
		}
		suits := func(node *backend.NodeStatus) bool { return atHome(node) && c.hasRoom(r, c.node(id), node) }
		if to := c.placeVoter(r, id, p.random, crewFirst, suits); to != nil {
			return Step{
				Kind: Move, From: id, To: to.ID,
				Claim:  &Claim{Range: r.ID, Purpose: ForRepair, Work: r.share(), MostWork: c.mostWork(r, c.node(id)), Weight: r.weight()},
				Reason: fmt.Sprintf("peers: node %d is not in the cell of the range's newest voter", id),
			}, true
		}
	}
	return Step{}, false
}
