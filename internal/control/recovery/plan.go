package recovery

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/router/directory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Copy is a replica that survives.
type Copy struct {
	Range *topology.Range
	Node  topology.NodeID
	// LastTerm and LastIndex name the last entry of its log.
	LastTerm, LastIndex uint64
	// Complete says that it holds the range's whole history. Otherwise it lacks none before LacksSince, in Unix microseconds.
	Complete   bool
	LacksSince int64
	// Holed and Bereft are as in legacy.History, and Halted as in replica.RangeStatus. One that is Holed is not Complete.
	Holed, Bereft, Halted bool
	// OutOfDate says that it is on a disk that was restored from an older copy.
	OutOfDate bool
	// Remnant says that it is what is left of a replica that missed a split. It is OutOfDate, and its id is no range's.
	Remnant bool
	// Broken says that its log cannot be applied, so that only its history is of use.
	Broken bool
	// Diverged says that its history and some other member's are known to differ.
	Diverged bool
	// Absorbs, Frozen and Thawing say how it stands in merges. The last two are the names on the wire of replica.RangeStatus.MergeLocked and Unlocking.
	Absorbs         []topology.RangeID
	Frozen, Thawing bool
	// Formers lists those of Catalog.FormerIDs under which it has rows. Release 0.6.0 lists none.
	Formers []catalog.TableID

	// A Plan sets the rest, for a copy that it revives.

	// Pieces, if the copy missed a split of which other pieces live on, lists the spans that it is revived for.
	Pieces []keys.Span
	// Current says that a majority of the range survives, so that the copy has every acknowledged write.
	Current bool
}

// Spans returns the keys that the copy is revived for.
func (c Copy) Spans() []keys.Span {
	if c.Pieces != nil {
		return c.Pieces
	}
	return []keys.Span{c.Range.Span}
}

func (c Copy) sameDescription(other Copy) bool {
	return c.Range.ID == other.Range.ID && c.Range.Generation == other.Range.Generation && slices.Equal(c.Pieces, other.Pieces)
}

// Plan says what an Order does, and what it costs.
type Plan struct {
	Lost []topology.NodeID
	// Revive lists, in order of key, the replicas that become their ranges' only
	// voters. Writes that never reached them are lost.
	Revive       []Copy
	RestartClock bool
	// Vouched lists the suspects that go on without the lost nodes. If one was rolled back, what only those held is lost.
	Vouched []topology.NodeID
	// RaiseSequences says that each sequence is moved past the values in its column.
	RaiseSequences bool
	// Reindex says that some indexes are left empty, by this recovery or an earlier one.
	Reindex bool
	// Gone lists the spans of which no replica survives. They stay unavailable.
	Gone     []keys.Span
	MetaGone bool
	// LostHistory lists the segments that are given up, and SetAside the nodes that keep files which no range names any more.
	LostHistory []LostHistory
	SetAside    []topology.NodeID
	// Unmendable lists what the revived ranges cannot freeze again.
	Unmendable []Unmendable
	// Gaps names the buckets that earlier recoveries have left in doubt, and that are no longer refused.
	Gaps []string
	// Kept lists the tables that have the rows which survivors hold only from before a rewrite.
	Kept []KeptRows
	// LeftArchives are the places in a bucket where the cluster no longer writes or deletes.
	LeftArchives []string
	// Failure says why an Order that was being applied stopped. Revive then lists only what was revived.
	// In a plan that is only shown, it says why that may be incomplete.
	Failure string

	// known holds the newest description of every range.
	known []*topology.Range
	// newest holds the same for each span that survives, in order.
	newest []piece
	// awaited holds the ranges that their left neighbours may yet absorb. They are left alone until that is decided.
	awaited map[topology.RangeID]bool
	// unlock lists the ranges that have a majority, and are locked for a merge that their left neighbours have forgotten.
	unlock []Copy
	// halt lists the replicas that must stop committing before their ranges are revived.
	halt []Copy
	// splitting says that some range has a majority, and has yet to apply a split whose pieces may need reviving.
	splitting bool
	// broken lists the copies whose logs cannot be applied.
	broken []Copy
}

type piece struct {
	Span  keys.Span
	Range *topology.Range
}

func makePlan(lost []topology.NodeID, found *survey) Plan {
	plan := Plan{Lost: lost, awaited: map[topology.RangeID]bool{}}
	keepers := found.keepers.Nodes()
	answering := slices.DeleteFunc(slices.Clone(keepers), func(id topology.NodeID) bool { return !slices.Contains(found.keeping, id) })
	plan.RestartClock = 2*len(answering) <= len(keepers)

	copies := slices.DeleteFunc(slices.Clone(found.copies), func(c Copy) bool { return c.Broken })
	plan.broken = slices.DeleteFunc(slices.Clone(found.copies), func(c Copy) bool { return !c.Broken })
	ranges, byRange := directory.New(nil), map[topology.RangeID][]Copy{}
	// Of two descriptions with the same generation the directory keeps the first, which should have the newer log.
	for _, c := range slices.Backward(slices.SortedFunc(slices.Values(copies), compareCopies)) {
		ranges.Learn(c.Range, 0)
		byRange[c.Range.ID] = append(byRange[c.Range.ID], c)
	}
	// leftovers holds what is left of each description that newer ranges have partly replaced.
	leftovers, covered := map[*topology.Range][]keys.Span{}, keys.Min
	for entry := range ranges.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}) {
		if entry.Span.Start > covered {
			plan.Gone = append(plan.Gone, keys.Span{Start: covered, End: entry.Span.Start})
		}
		covered, plan.known = entry.Span.End, append(plan.known, entry.Range)
		plan.newest = append(plan.newest, piece{entry.Span, entry.Range})
		if entry.Span == entry.Range.Span && !byRange[entry.Range.ID][0].Remnant {
			plan.add(byRange[entry.Range.ID])
		} else {
			leftovers[entry.Range] = append(leftovers[entry.Range], entry.Span)
		}
	}
	if covered < keys.Max {
		plan.Gone = append(plan.Gone, keys.Span{Start: covered, End: keys.Max})
	}
	if plan.MetaGone = byRange[topology.MetaRange] == nil; !plan.MetaGone {
		plan.add(byRange[topology.MetaRange])
	}
	for described, pieces := range leftovers {
		plan.addLeftover(described, pieces, byRange)
	}
	plan.unlock = slices.DeleteFunc(plan.unlock, func(c Copy) bool { return plan.awaited[c.Range.ID] })
	slices.SortFunc(plan.Revive, inKeyOrder)
	return plan
}

func (plan *Plan) revivesMeta() bool {
	return len(plan.Revive) > 0 && plan.Revive[0].Range.ID == topology.MetaRange
}

// add decides what becomes of a range, given its copies.
func (plan *Plan) add(held []Copy) {
	best := slices.MaxFunc(held, compareCopies)
	for _, right := range best.Absorbs {
		plan.awaited[right] = true
	}
	if slices.ContainsFunc(held, func(c Copy) bool { return c.Thawing && c.sameDescription(best) }) {
		unlocked := *best.Range
		unlocked.Generation++
		plan.known = append(plan.known, &unlocked)
	}
	members := membersOf(best.Range, held)
	halting := slices.ContainsFunc(members, func(c Copy) bool { return c.Halted })
	switch majority := hasMajority(best.Range, members); {
	case !majority || halting || !canGetHistory(members):
		best.Current = majority && !best.OutOfDate && !slices.ContainsFunc(held, func(c Copy) bool { return c.Diverged })
		plan.Revive = append(plan.Revive, best)
		// Replicas with holes go on committing.
		if majority && (halting || slices.ContainsFunc(members, func(c Copy) bool { return c.Holed })) {
			plan.halt = append(plan.halt, slices.DeleteFunc(members, func(c Copy) bool { return c.Halted })...)
		}
	case best.Frozen:
		plan.unlock = append(plan.unlock, best)
	}
}

// addLeftover decides what becomes of the pieces of a range that are newest in copies which missed a split.
func (plan *Plan) addLeftover(described *topology.Range, pieces []keys.Span, byRange map[topology.RangeID][]Copy) {
	var best Copy
	for id, held := range byRange {
		held = slices.DeleteFunc(slices.Clone(held), func(c Copy) bool {
			return c.Range.Generation > described.Generation || !slices.ContainsFunc(pieces, c.Range.Span.Overlaps)
		})
		if len(held) == 0 {
			continue
		}
		newest := slices.MaxFunc(held, compareCopies)
		if hasMajority(newest.Range, membersOf(newest.Range, held)) {
			// One of them holds the split, and they will apply it by themselves.
			plan.splitting = true
			return
		}
		if id == described.ID {
			best = newest
		}
	}
	best.Pieces = pieces
	plan.Revive = append(plan.Revive, best)
}

// due returns the survivors of data to revive now, given those that the survey before this one found. Those that missed
// a split come first, and the oldest of them first, since a copy is deleted once it hears of a newer range at its start.
func (plan *Plan) due(earlier []Copy) []Copy {
	due := slices.DeleteFunc(slices.Clone(plan.Revive), func(c Copy) bool {
		return c.Range.ID == topology.MetaRange || plan.awaited[c.Range.ID] || !slices.ContainsFunc(earlier, c.sameDescription) ||
			c.Pieces == nil && slices.ContainsFunc(plan.halt, func(running Copy) bool { return running.Range.ID == c.Range.ID })
	})
	turn := func(c Copy) uint64 {
		if c.Pieces == nil {
			return math.MaxUint64
		}
		return c.Range.Generation
	}
	slices.SortStableFunc(due, func(a, b Copy) int { return cmp.Compare(turn(a), turn(b)) })
	return due
}

// knownTo returns the descriptions that bear on a survivor's revival.
func (plan *Plan) knownTo(survivor Copy) []*topology.Range {
	span := survivor.Range.Span
	if len(survivor.Absorbs) > 0 {
		span.End = keys.Max
	}
	known := slices.DeleteFunc(slices.Clone(plan.known), func(r *topology.Range) bool { return !r.Span.Overlaps(span) })
	// A broken copy overtakes nothing. But the revival must leap from its generation too, or its blocks would pass for the new history's.
	for _, c := range plan.broken {
		if c.Range.Span.Overlaps(span) && c.Range.Generation > survivor.Range.Generation {
			passed := *survivor.Range
			passed.Generation = c.Range.Generation
			known = append(known, &passed)
		}
	}
	return known
}

// inKeyOrder puts the meta range first.
func inKeyOrder(a, b Copy) int {
	return cmp.Or(cmp.Compare(a.Spans()[0].Start, b.Spans()[0].Start), cmp.Compare(a.Range.ID, b.Range.ID))
}

// compareCopies prefers the newest log, as Raft does. History that it lacks can be salvaged from the others.
func compareCopies(a, b Copy) int {
	whole := func(c Copy) int {
		if c.Complete {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(a.Range.Generation, b.Range.Generation), cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex),
		cmp.Compare(whole(a), whole(b)), cmp.Compare(b.Node, a.Node))
}

// membersOf returns the copies that count in a range as it is described.
func membersOf(described *topology.Range, copies []Copy) []Copy {
	return slices.DeleteFunc(slices.Clone(copies), func(c Copy) bool {
		own, _ := c.Range.ReplicaOn(c.Node)
		listed, _ := described.ReplicaOn(c.Node)
		return c.OutOfDate || own.ID != listed.ID
	})
}

// canGetHistory reports whether some member has all history, or may yet get it from the others.
func canGetHistory(members []Copy) bool {
	return slices.ContainsFunc(members, func(c Copy) bool { return c.Complete }) ||
		slices.ContainsFunc(members, func(c Copy) bool { return c.Holed }) && !slices.ContainsFunc(members, func(c Copy) bool { return c.Bereft })
}

func hasMajority(described *topology.Range, copies []Copy) bool {
	return described.HasMajority(func(node topology.NodeID) bool {
		return slices.ContainsFunc(copies, func(c Copy) bool { return c.Node == node })
	})
}
