package node

import (
	"context"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/control/meta"
	"shoal/internal/router/hub"
	"shoal/internal/storage"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// Standing copies are planned to bring a node's data to plannedPercent of its memory, and are loaded up to
	// standingPercent. Both are short of where it counts as crowded.
	plannedPercent, standingPercent = 33, 37
	// A node that is cut off drops them, as they could only keep readers waiting once it is back.
	// It loads them again after restAfterReturn, when its zone's voters have caught up.
	restAfterReturn = 10 * time.Second
	// None is loaded on a machine that is over loadingBusy.
	loadingBusy = 0.65
	// A node with standing copies lists all ranges every listInterval, and waits longer for each range and node, so that
	// the meta range has little to do at any size. Its copies tell it of splits sooner.
	listInterval, listPausePerRange, listPausePerNode = 3 * time.Second, 20 * time.Millisecond, 5 * time.Millisecond
)

// standingPlace turns a plan's shares into ranges. It implements readreplica.Place and ask.Standing, and never changes.
type standingPlace struct {
	node   *Node
	shares *hub.Standing
	view   *meta.View
	cells  map[topology.NodeID]policy.Cell
	live   []topology.NodeID
	// resting means that the node keeps no copies for now, and reads other zones'.
	resting bool
}

func (p *standingPlace) cell(r *topology.Range) int { return int(policy.MainCell(r, p.cells)) }

func (p *standingPlace) Keeps(r *topology.Range) bool {
	return !p.resting && p.shares.Keeps(p.cell(r))
}

func (p *standingPlace) Holders(r *topology.Range) backend.Holders {
	return p.shares.Holders(p.cell(r))
}

func (p *standingPlace) HotGap() time.Duration { return p.shares.HotGap }

func (p *standingPlace) Ranges() (ranges []*topology.Range) {
	for entry := range p.node.directory.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}) {
		if entry.Span == entry.Range.Span && entry.Range.ID != topology.MetaRange {
			ranges = append(ranges, entry.Range)
		}
	}
	return ranges
}

func (p *standingPlace) HasRoom() bool {
	if p.node.config.StandingShares == 0 && p.node.balancer.Load().MachineBusy > loadingBusy {
		return false
	}
	copied, _ := p.node.copied()
	// What a collection last found lags behind copies that have just been loaded.
	return max(p.node.config.memory.Usage().Data, copied) <= p.node.config.memory.Share(standingPercent, math.MaxInt64)
}

// Feeders has the top of a share's tree ask the same voter for all the ranges of a cell, and if it can one that is not slow, of its own zone.
func (p *standingPlace) Feeders(r *topology.Range) []topology.NodeID {
	if far := p.shares.FarHolder(p.cell(r)); p.resting && far != 0 {
		return []topology.NodeID{far}
	}
	if feeder := p.shares.Feeder(p.cell(r)); feeder != 0 {
		return []topology.NodeID{feeder}
	}
	self := p.node.ID()
	var best []topology.NodeID
	most := uint64(0)
	for _, member := range r.Replicas {
		score := member.Node.Hash(uint32(self))>>2 | uint64(3-p.node.distance(self, member.Node))<<62
		if _, live := slices.BinarySearch(p.live, member.Node); live && member.Role.Votes() && score >= most {
			best, most = []topology.NodeID{member.Node}, score
		}
	}
	return best
}

// standingRoom returns hub.Traffic.Room. Once the node has many copies, they show how large this fleet's sensors are.
func (n *Node) standingRoom() int64 {
	room, perSensor := n.config.memory.Share(plannedPercent, math.MaxInt64), int64(backend.BytesPerSensor)
	if bytes, sensors := n.copied(); bytes > room/2 {
		perSensor = max(perSensor, bytes/max(sensors, 1))
	}
	return max(room/perSensor-n.balancer.Load().Sensors, 0)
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
func (h *hubChooser) useStanding(shares *hub.Standing, view *meta.View, live []topology.NodeID) {
	n, old := h.node, h.node.standing.Load()
	if shares == nil {
		if n.standing.Store(nil); old != nil {
			n.router.UseStanding(nil)
			n.readReplicas.UsePlace(nil)
		}
		return
	}
	if isCutOff(view, live) {
		h.restUntil = time.Now().Add(restAfterReturn)
	}
	place := &standingPlace{resting: time.Now().Before(h.restUntil), node: n, shares: shares, view: view, live: live}
	if old != nil && old.view == view {
		place.cells = old.cells
	} else {
		place.cells = cellsOrNodes(n.nodes())
	}
	for _, local := range n.readReplicas.Copies() {
		n.directory.Learn(local.Range, 0)
	}
	for cell := range shares.Shares() {
		for _, holder := range shares.Holders(cell) {
			if !n.router.Forwards() {
				n.router.KeepLink(holder)
			}
		}
	}
	n.standing.Store(place)
	n.router.UseStanding(place)
	n.readReplicas.UsePlace(place)
}

// isCutOff reports whether gossip has lost most of the nodes, and most of the clock's keepers.
func isCutOff(view *meta.View, live []topology.NodeID) bool {
	keepers, heard := view.Keepers.Nodes(), 0
	for _, id := range keepers {
		if _, isLive := slices.BinarySearch(live, id); isLive {
			heard++
		}
	}
	return 2*len(live) <= len(view.Nodes) && 2*heard <= len(keepers)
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
			ranges, nodes := time.Duration(len(place.Ranges())), time.Duration(len(place.live))
			pause = listInterval + (ranges*listPausePerRange + nodes*listPausePerNode).Truncate(hubInterval)
		}
	}
}

// keepsStanding reports whether the node's copy of a range is kept whatever its reads.
func (n *Node) keepsStanding(r *topology.Range) bool {
	place := n.standing.Load()
	return place != nil && place.Keeps(r)
}
