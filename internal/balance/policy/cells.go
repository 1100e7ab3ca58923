package policy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/topology"
)

// A large cluster is divided into cells, and a cool range keeps its voters in one cell.
// A node then exchanges Raft traffic with few peers, however many replicas it has.
//
// A range's home is the cell of its newest voter. So a range changes cells by moving one
// voter, and the others follow.

// cellMachines is the fewest machines in a cell. A cell has at most one node of each.
const cellMachines = 8

// cell is the nth group of machines, and the layer-th node on each.
type cell struct{ nth, layer int }

// assignCells gives each node a cell that spans the zones. It goes by the order in which
// nodes joined, so a new node changes only the last cells.
func assignCells(nodes []cluster.NodeStatus) map[topology.NodeID]cell {
	type machine struct{ rank, nodes int }
	machines, inZone := map[string]*machine{}, map[string]int{}
	cells := make(map[topology.NodeID]cell, len(nodes))
	for _, node := range slices.SortedFunc(slices.Values(nodes), func(a, b cluster.NodeStatus) int { return cmp.Compare(a.ID, b.ID) }) {
		m := machines[node.Machine]
		if m == nil {
			m = &machine{rank: inZone[node.Zone]}
			machines[node.Machine] = m
			inZone[node.Zone]++
		}
		cells[node.ID] = cell{m.rank, m.nodes}
		if !isLeaving(&node) {
			m.nodes++
		}
	}
	perZone := (cellMachines + len(inZone) - 1) / max(1, len(inZone))
	count := len(machines) / max(1, perZone*len(inZone))
	if count < 2 {
		return nil
	}
	for id, c := range cells {
		cells[id] = cell{min(c.nth/perZone, count-1), c.layer}
	}
	return cells
}

func (c *Cluster) home(r *topology.Range) cell {
	var newest topology.Replica
	for _, member := range r.Replicas {
		if member.Role != topology.ReadReplica && member.ID >= newest.ID {
			newest = member
		}
	}
	return c.cells[newest.Node]
}

// atHome returns a test for the nodes of a range's home.
func (c *Cluster) atHome(r *topology.Range) func(*cluster.NodeStatus) bool {
	home := c.home(r)
	return func(node *cluster.NodeStatus) bool { return c.cells[node.ID] == home }
}

// worthLeaving reports whether a node's cell is so much lighter than the range's home that
// the whole range should go there.
func (c *Cluster) worthLeaving(r *Range, to *cluster.NodeStatus) bool {
	perNode := Weight(r.Sensors, r.Bytes) * cluster.WantedVoters / cellMachines
	return c.worthMoving(perNode, c.cellWeights[c.home(r.Range)], c.cellWeights[c.cells[to.ID]])
}

// moveHome brings a cool range's voters into one cell.
func (p *Planner) moveHome(_ time.Duration, r *Range, c *Cluster) (Step, bool) {
	if r.share() > c.fairShare()/2 {
		return Step{}, false
	}
	atHome := c.atHome(r.Range)
	for _, id := range voters(r.Range) {
		if atHome(c.node(id)) {
			continue
		}
		if to := c.placeVoter(r, id, p.random, byWeight, atHome); to != nil {
			return Step{
				Kind: Move, From: id, To: to.ID,
				Claim:  &Claim{Range: r.ID, Purpose: ForRepair, Weight: Weight(r.Sensors, r.Bytes)},
				Reason: fmt.Sprintf("peers: node %d is not in the cell of the range's newest voter", id),
			}, true
		}
	}
	return Step{}, false
}
