package node

import (
	"context"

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
	// rests is that of the Plan.
	rests bool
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
	if p.rests {
		return false
	}
	if p.node.config.StandingShares > 0 {
		return p.node.memoryForCopies().MayLoad(0)
	}
	return p.node.memoryForCopies().MayLoad(p.node.balancer.Load().MachineBusy)
}

func (n *Node) memoryForCopies() roles.Memory {
	return roles.Memory{Share: n.config.memory.Share, Data: n.config.memory.Usage().Data, Copied: n.copied()}
}

// copied sums up the bytes of the node's copies.
func (n *Node) copied() (bytes int64) {
	for _, local := range n.readReplicas.Copies() {
		bytes += local.Data.(*storage.Range).RecentBytes()
	}
	return bytes
}

func (p *standingPlace) progress() (progress roles.Progress) {
	for _, r := range p.Ranges() {
		if !p.Keeps(r) {
			continue
		}
		progress.Kept++
		if local := p.node.readReplicas.Lookup(r.Span.Start); local != nil && local.Data != nil {
			progress.Loaded++
		}
	}
	return progress
}

// useShare returns nil, and does not wake the read replicas, on a node that has none.
func (n *Node) useShare(plan roles.Plan, live []topology.NodeID) *standingPlace {
	if plan.Own.Of == 0 {
		if n.standing.Swap(nil) != nil {
			n.readReplicas.UsePlace(nil)
		}
		return nil
	}
	place := &standingPlace{roles.Place{Self: n.ID(), Shares: plan.Shares, Own: plan.Own, Team: plan.Team, Lenders: plan.Lenders(), Live: live, Distance: n.distance}, n, plan.Rests}
	if plan.Stale {
		n.readReplicas.DropCopies("the node is cut off")
	}
	for _, local := range n.readReplicas.Copies() {
		n.directory.Learn(local.Range, 0)
	}
	n.standing.Store(place)
	n.readReplicas.UsePlace(place)
	return place
}

// listRanges keeps the directory of a node with standing copies whole.
func (n *Node) listRanges(ctx context.Context) {
	for pause := planInterval; wait.Tick(ctx, pause); {
		pause = planInterval
		if place := n.standing.Load(); place != nil && !place.rests {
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
