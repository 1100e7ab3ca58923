package policy

import (
	"fmt"
	"math"
	"slices"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// maxAlignBytes is the most history that is moved only so that two lines can merge.
	maxAlignBytes = 1 << 30
	// alignWaitPerMiB is how long ranges must have been cool for each MiB that their merge
	// would move. Load that has only just left may well come back during the copy.
	alignWaitPerMiB = time.Second
	// A cluster with cells merges lines only if its nodes have crowdedReplicas, or one range has at most fewSensors.
	crowdedReplicas, fewSensors = 100, 1000
)

// Offer is a cool range's description of itself, for deciding on a merge.
type Offer struct {
	Range          *topology.Range
	Sensors, Bytes int64
	Share          float64
	CoolFor        time.Duration
}

// Offer returns the range's offer, if it has been cool for long enough to merge. No two that do have rows enough to be cut again.
func (p *Planner) Offer(now time.Duration, r *Range, c *Cluster) (Offer, bool) {
	ready := c.Balancing && r.Settled && r.CaughtUp && now-p.coolSince >= CoolAfter &&
		r.Span.Start >= keys.FirstDevice && len(r.ReadReplicas) == 0 && r.Bytes-r.SealedBytes <= maxBytes*3/4
	return Offer{Range: r.Range, Sensors: r.Sensors, Bytes: r.Bytes, Share: r.share(), CoolFor: now - p.coolSince}, ready
}

// PlanMerge returns the next step toward merging two neighbours, if they should be
// one. A cut that was made by hand stays.
func (c *Cluster) PlanMerge(left, right Offer) (Step, bool) {
	sensors := left.Sensors + right.Sensors
	if left.Range.Span.End != right.Range.Span.Start || right.Range.ManualStart ||
		left.Share+right.Share > c.fairShare()/2 {
		return Step{}, false
	}
	// A line's queries gain from any merge of its pieces, up to half the size at which
	// it would be cut again.
	cut := right.Range.Span.Start
	inLine := cut != lineOf(cut).Start
	limit := maxSensors(c.weight)
	// The pieces of a line share their segments, so their sizes do not add up.
	if sensors > limit*9/10 && (!inLine || sensors > mostMaxSensors) || !inLine && left.Bytes+right.Bytes > maxBytes*3/4 {
		return Step{}, false
	}
	// A merge makes every standing copy load again. A cell's ranges share their packets, so whole lines gain too little.
	if !inLine && c.cells != nil && c.weight < crowdedReplicas*c.rangeWeight && min(left.Sensors, right.Sensors) > fewSensors {
		return Step{}, false
	}
	if !inLine && c.cells != nil && sensors >= 2*ownRangeSensors*9/10 && max(left.Sensors, right.Sensors) >= ownRangeSensors {
		return Step{}, false
	}
	small, large := left, right
	if Weight(left.Sensors, left.Bytes) > Weight(right.Sensors, right.Bytes) {
		small, large = right, left
	}
	reason := fmt.Sprintf("cooled: ranges %d and %d take %.0f ms/s and hold %d sensors",
		left.Range.ID, right.Range.ID, left.Share+right.Share, sensors)
	if step, ok := c.Align(small.Range, large.Range); ok {
		// A split leaves pieces of about 0.6 of the limit, and a few small ones do no harm.
		fragmented := c.rangeWeight < 0.4*float64(limit)
		step.Reason = reason
		waited := small.Bytes <= maxQuickMoveBytes || min(left.CoolFor, right.CoolFor) >= time.Duration(small.Bytes>>20)*alignWaitPerMiB
		return step, waited && (step.Kind != Move || !c.UndoesSpread(small.Range, step.From, step.To)) && (inLine || fragmented && small.Bytes <= maxAlignBytes && small.Sensors <= limit/3)
	}
	return Step{Kind: Merge, Range: left.Range.ID, Reason: reason}, true
}

// Align returns the next step that gives a range the same voters as the model,
// as a merge requires. It returns false when it has them. Both must be AtRest.
func (c *Cluster) Align(r, model *topology.Range) (Step, bool) {
	missing := without(voters(model), voters(r))
	extra := without(voters(r), voters(model))
	switch {
	case len(missing) > 0 && len(extra) > 0:
		from, to := c.safestSwap(voters(r), extra, missing)
		return Step{Kind: Move, Range: r.ID, From: from, To: to}, true
	case len(missing) > 0:
		return Step{Kind: AddVoter, Range: r.ID, To: missing[0]}, true
	case len(extra) > 0:
		return Step{Kind: AddVoter, Range: model.ID, To: extra[0]}, true
	}
	return Step{}, false
}

// safestSwap returns the move, from one of extra to one of missing, after which the voters are best spread over machines and zones.
func (c *Cluster) safestSwap(current, extra, missing []topology.NodeID) (from, to topology.NodeID) {
	least := math.MaxInt
	for _, leaving := range extra {
		staying := without(slices.Clone(current), []topology.NodeID{leaving})
		for _, coming := range missing {
			harm := c.inZone(c.node(coming).Zone, staying) - c.inZone(c.node(leaving).Zone, staying)
			if c.SharesMachine(coming, staying) {
				harm += 2 * len(current)
			}
			if harm < least {
				from, to, least = leaving, coming, harm
			}
		}
	}
	return from, to
}

// AtRest reports whether a range's members are all voters, so that no change of them is under way.
func AtRest(r *topology.Range) bool {
	return !slices.ContainsFunc(r.Replicas, func(m topology.Replica) bool { return m.Role != topology.Voter })
}

func without(ids, unwanted []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(ids, func(id topology.NodeID) bool { return slices.Contains(unwanted, id) })
}
