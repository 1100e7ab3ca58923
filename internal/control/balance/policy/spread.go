package policy

import (
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// maxQuickMoveBytes is the most history that can move within a second or two.
	maxQuickMoveBytes = 64 << 20
	// A node must be over its tolerance for crowdedAfter before it sheds a range, which
	// gives a hot range's spreading time to show. The pieces of a split are that
	// spreading, so for youngFor they wait only youngCrowdedAfter.
	crowdedAfter      = 4 * time.Second
	youngCrowdedAfter = time.Second
	youngFor          = 10 * time.Second
	// A node is overfull at overfullFactor times the mean weight and one more range.
	overfullFactor = 1.5
	// A node takes data while it is below the mean, or has under farLighter of the giver's. The mean also counts
	// cells that can take none, such as those with a starved machine, so all the others may be above it.
	farLighter = 0.75
)

// crowdedVoters returns the range's voters that are over their tolerance, where this
// range is a real part of the cause.
func (c *Cluster) crowdedVoters(r *Range) []topology.NodeID {
	return slices.DeleteFunc(voters(r.Range), func(id topology.NodeID) bool {
		excess := c.node(id).WorkMillisPerSecond - c.work
		return excess <= c.workTolerance() || r.share() <= min(excess/8, c.fairShare()/3)
	})
}

// moveForLoad takes a range's load off a crowded node, by moving the voter.
func (p *Planner) moveForLoad(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	crowded := c.crowdedVoters(r)
	wait := crowdedAfter
	if now < p.youngUntil {
		wait = youngCrowdedAfter
	}
	if len(crowded) == 0 || now-p.crowdedSince < wait {
		return Step{}, false
	}
	if len(crowded) > 1 {
		// A new leader would have to measure the range all over again.
		crowded = without(crowded, []topology.NodeID{r.Leader})
	}
	from := c.node(crowded[p.random.IntN(len(crowded))])
	reason := fmt.Sprintf("load: node %d works %.0f ms/s against a mean of %.0f, %.0f of it on this range",
		from.ID, from.WorkMillisPerSecond, c.work, r.share())
	// Reads that have read replicas to serve them are not worth copying history for.
	if r.Bytes > maxQuickMoveBytes && len(r.ReadReplicas) > 0 && r.WriteLoad < r.share()/2 {
		return Step{}, false
	}
	// Every node with room counts as equally good, or the pieces of a split would all
	// make for the same one.
	to := c.placeVoter(r, from.ID, p.random, func(node *backend.NodeStatus) float64 {
		return max(node.WorkMillisPerSecond, c.work-r.share())
	}, c.roomyFor(r))
	if to == nil || to.WorkMillisPerSecond+1.5*r.share() > from.WorkMillisPerSecond {
		return Step{}, false
	}
	if slices.Contains(r.ReadReplicas, to.ID) {
		return Step{}, false
	}
	claim := &Claim{Range: r.ID, Purpose: ForLoad, Work: r.share(), Weight: r.weight(), Piece: now < p.youngUntil}
	return Step{Kind: Move, From: from.ID, To: to.ID, Claim: claim, Reason: reason}, true
}

// overfull reports whether one of the range's voters holds far more than its share of the
// data, as in a new cluster or one that has grown a lot.
func (c *Cluster) overfull(r *Range) bool {
	return slices.ContainsFunc(voters(r.Range), func(id topology.NodeID) bool { return c.overfullWith(r, c.node(id)) })
}

func (c *Cluster) overfullWith(r *Range, node *backend.NodeStatus) bool {
	return float64(node.Weight) > overfullFactor*(c.weight+float64(r.weight()))
}

// hasRoom reports whether a range can go to another node without its load or size sending it back.
func (c *Cluster) hasRoom(r *Range, from, to *backend.NodeStatus) bool {
	return c.isRoomy(to) && to.WorkMillisPerSecond+r.share() <= c.mostWork(r, from)
}

// mostWork is what a node may have once it has taken a range for size or peers. Such a move must crowd
// no node, or moves for load would undo it for ever.
func (c *Cluster) mostWork(r *Range, from *backend.NodeStatus) float64 {
	return max(c.work+c.workTolerance()/2, from.WorkMillisPerSecond, r.share())
}

// moveForWeight evens out data. An overfull leader moves its own voter first, which hands
// the range to a node that has the time to copy it for the others.
func (p *Planner) moveForWeight(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	from, weight := c.costliest(voters(r.Range), byWeight), r.weight()
	if leader := c.node(r.Leader); c.overfullWith(r, leader) {
		from = leader
	}
	// A range that is next to empty, such as the meta range, would even out nothing.
	if now < p.weighFrom && !c.overfullWith(r, from) || float64(from.Weight) <= c.weight ||
		!c.worthMoving(weight, from.Weight, 0) || float64(weight-Weight(0, 0)) < c.rangeWeight/10 || len(r.ReadReplicas) > 0 {
		return Step{}, false
	}
	atHome := c.atHome(r)
	to := c.placeVoter(r, from.ID, p.random, byWeight, func(node *backend.NodeStatus) bool {
		return (atHome(node) || c.worthLeaving(r, node) && slices.Contains(c.core, node)) && c.hasRoom(r, from, node)
	})
	if to == nil || !c.worthMoving(weight, from.Weight, to.Weight) {
		return Step{}, false
	}
	return Step{
		Kind: Move, From: from.ID, To: to.ID, Companions: c.companions(r, to),
		Claim: &Claim{Range: r.ID, Purpose: ForWeight, Work: r.share(), MostWork: c.mostWork(r, from), Weight: weight, MeanWeight: max(c.weight, farLighter*float64(from.Weight))},
		Reason: fmt.Sprintf("size: node %d holds %d sensors in %d replicas, and node %d holds %d in %d",
			from.ID, from.Sensors, from.Replicas, to.ID, to.Sensors, to.Replicas),
	}, true
}

// worthMoving reports whether two nodes differ by enough that moving some weight between
// them leaves them closer, with no reason to move it back.
func (c *Cluster) worthMoving(weight, from, to int64) bool {
	return float64(from-to) > max(1.5*float64(weight), 0.15*c.weight)
}
