package recovery

import (
	"cmp"
	"maps"
	"slices"

	"shoal/internal/control/meta"
	"shoal/internal/router/directory"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Copy is a replica that survives.
type Copy struct {
	Range     *topology.Range
	Node      topology.NodeID
	LastIndex uint64
	// Complete says that it holds the range's whole history.
	Complete bool
	// OutOfDate says that it is on a disk that was restored from an older copy.
	OutOfDate bool
}

// Plan says what an Order does, and what it costs.
type Plan struct {
	Lost []topology.NodeID
	// Revive lists, in order of range id, the replicas that become their ranges' only
	// voters. Writes that never reached them are lost.
	Revive       []Copy
	RestartClock bool
	// Gone lists the spans of which no replica survives. They stay unavailable.
	Gone     []keys.Span
	MetaGone bool

	// known holds the newest description of every range.
	known []*topology.Range
}

func makePlan(view *meta.View, lost []topology.NodeID, copies []Copy) Plan {
	plan := Plan{Lost: lost}
	keepers := view.Keepers.Nodes()
	left := slices.DeleteFunc(slices.Clone(keepers), func(id topology.NodeID) bool {
		node, _ := view.Node(id)
		return node.State == meta.Removed || slices.Contains(lost, id)
	})
	plan.RestartClock = 2*len(left) <= len(keepers)

	ranges, byRange := directory.New(nil), map[topology.RangeID][]Copy{}
	for _, c := range copies {
		ranges.Learn(c.Range, 0)
		byRange[c.Range.ID] = append(byRange[c.Range.ID], c)
	}
	current := map[topology.RangeID]bool{topology.MetaRange: true}
	covered := keys.Min
	for entry := range ranges.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}) {
		if entry.Span.Start > covered {
			plan.Gone = append(plan.Gone, keys.Span{Start: covered, End: entry.Span.Start})
		}
		// What a newer range has partly replaced is a leftover, and cannot be revived.
		current[entry.Range.ID] = entry.Span == entry.Range.Span
		if !current[entry.Range.ID] {
			plan.Gone = append(plan.Gone, entry.Span)
		}
		covered, plan.known = entry.Span.End, append(plan.known, entry.Range)
	}
	if covered < keys.Max {
		plan.Gone = append(plan.Gone, keys.Span{Start: covered, End: keys.Max})
	}
	plan.MetaGone = byRange[topology.MetaRange] == nil

	for _, id := range slices.Sorted(maps.Keys(byRange)) {
		if best := slices.MaxFunc(byRange[id], compareCopies); current[id] && !hasMajority(best.Range, byRange[id]) {
			plan.Revive = append(plan.Revive, best)
		}
	}
	return plan
}

func compareCopies(a, b Copy) int {
	whole := func(c Copy) int {
		if c.Complete {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(whole(a), whole(b)), cmp.Compare(a.Range.Generation, b.Range.Generation), cmp.Compare(a.LastIndex, b.LastIndex), cmp.Compare(b.Node, a.Node))
}

// hasMajority checks both halves of a joint configuration.
func hasMajority(described *topology.Range, copies []Copy) bool {
	for _, half := range []topology.Role{topology.IncomingVoter, topology.OutgoingVoter} {
		voters, present := 0, 0
		for _, member := range described.Replicas {
			if member.Role != topology.Voter && member.Role != half {
				continue
			}
			voters++
			if slices.ContainsFunc(copies, func(c Copy) bool { return c.Node == member.Node && !c.OutOfDate }) {
				present++
			}
		}
		if 2*present <= voters {
			return false
		}
	}
	return true
}
