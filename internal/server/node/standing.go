package node

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/control/meta"
	"shoal/internal/router/choose/roles"
	"shoal/internal/storage"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// standingPlace implements readreplica.Place, and never changes.
type standingPlace struct {
	roles.Place
	node *Node
	// Its cells are those of view.
	view *meta.View
}

func (p *standingPlace) Ranges() (ranges []*topology.Range) {
	for entry := range p.node.directory.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}) {
		if entry.Span == entry.Range.Span && entry.Range.ID != topology.MetaRange {
			ranges = append(ranges, entry.Range)
		}
	}
	return ranges
}

func (p *standingPlace) HasRoom() bool {
	if p.node.config.StandingShares > 0 {
		return p.node.memoryForCopies().MayLoad(0)
	}
	return p.node.memoryForCopies().MayLoad(p.node.balancer.Load().MachineBusy)
}

func (n *Node) memoryForCopies() roles.Memory {
	m := roles.Memory{Share: n.config.memory.Share, Data: n.config.memory.Usage().Data, Sensors: n.balancer.Load().Sensors}
	m.CopiedBytes, m.CopiedSensors = n.copied()
	return m
}

// copied sums up the node's copies.
func (n *Node) copied() (bytes, sensors int64) {
	for _, local := range n.readReplicas.Copies() {
		data := local.Data.(*storage.Range)
		bytes, sensors = bytes+data.RecentBytes(), sensors+data.Size().Sensors
	}
	return bytes, sensors
}

// useStanding does not wake the read replicas of a node that has no part in any standing copies.
func (n *Node) useStanding(shares *roles.Standing, view *meta.View, live []topology.NodeID) {
	old := n.standing.Load()
	if shares == nil {
		if n.standing.Store(nil); old != nil {
			n.router.UseStanding(nil)
			n.readReplicas.UsePlace(nil)
		}
		return
	}
	place := &standingPlace{roles.Place{Shares: shares, Self: n.ID(), Live: live, Distance: n.distance}, n, view}
	if old != nil && old.view == view {
		place.Cell = old.Cell
	} else {
		cells := cellsOrNodes(n.nodes())
		place.Cell = func(r *topology.Range) int { return int(policy.MainCell(r, cells)) }
	}
	for _, local := range n.readReplicas.Copies() {
		n.directory.Learn(local.Range, 0)
	}
	n.standing.Store(place)
	n.router.UseStanding(place)
	n.readReplicas.UsePlace(place)
}

// cellsOrNodes counts each node as a cell in a cluster that has none.
func cellsOrNodes(nodes []backend.NodeStatus) map[topology.NodeID]policy.Cell {
	cells := policy.AssignCells(nodes)
	if cells == nil {
		cells = map[topology.NodeID]policy.Cell{}
		for i := range nodes {
			cells[nodes[i].ID] = policy.Cell(i)
		}
	}
	return cells
}

// listRanges keeps the directory of a node with standing copies whole.
func (n *Node) listRanges(ctx context.Context) {
	for pause := hubInterval; wait.Tick(ctx, pause); {
		pause = hubInterval
		if place := n.standing.Load(); place != nil {
			_ = n.directory.Refresh(ctx, keys.Span{Start: keys.Min, End: keys.Max}) // The copies stay as they are.
			pause = place.ListPause(len(place.Ranges()))
		}
	}
}

// keepsStanding reports whether the node's copy of a range is kept whatever its reads.
func (n *Node) keepsStanding(r *topology.Range) bool {
	place := n.standing.Load()
	return place != nil && place.Keeps(r)
}
