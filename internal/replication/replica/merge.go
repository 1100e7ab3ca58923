package replica

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// mergeTimeout is how long a leader waits for the right side to lock everywhere.
// Requests to a merge-locked range must be able to outwait it.
const mergeTimeout = 500 * time.Millisecond

// Merge joins a range and its right neighbour. Both must have voters on the same
// nodes, all of them up, and no other replicas.
//
// The left range's log decides. It begins the merge, and then its leader tells
// the right range to lock. Once every right replica has applied and synced that,
// the left commits, and each node joins its own two replicas. Otherwise the left
// aborts, and only then tells the right to unlock. An unlock starts a new generation,
// so a lock that comes late does nothing.
type Merge struct{}

type mergePhase uint8

const (
	notMerging mergePhase = iota
	mergeBegun
	// mergeAborted lasts until the right side is known to have unlocked.
	mergeAborted
)

// pendingMerge is the left side's replicated record of a merge.
type pendingMerge struct {
	phase mergePhase
	right rangeVersion
}

// mergeReport is how one node's replica of the right side stands.
type mergeReport uint8

const (
	rightUndecided mergeReport = iota
	// rightLocked would be locked after a restart too, and holds all history.
	rightLocked
	// rightMovedOn is past the generation that the merge was planned for.
	rightMovedOn
	rightAbsent
)

// mergeProgress is what the left side's leader has heard in one phase.
type mergeProgress struct {
	of       pendingMerge
	deadline time.Duration
	askAt    time.Duration
	reports  map[topology.NodeID]mergeReport
}

func (Merge) plan(h *Host, r *replica) (plan, *Refusal) {
	desc := r.state.desc
	local := h.Lookup(desc.Span.End)
	if desc.Span.Empty() || r.id == topology.GlobalRange || local == nil {
		return plan{}, r.refusef(Invalid, "this node has no right neighbour that it can be merged with")
	}
	right := h.replicas[local.Range.ID]
	for _, side := range []*replica{r, right} {
		if refusal := side.refuseWhileChanging(); refusal != nil {
			return plan{}, r.refusef(Busy, "%s", refusal.Detail)
		}
		for _, m := range side.state.members {
			if m.Role != topology.Voter || m.leaving || r.state.members.on(m.Node) == nil || right.state.members.on(m.Node) == nil {
				return plan{}, r.refusef(Invalid, "it and range %d must have voters on the same nodes, and no other replicas", right.id)
			}
		}
	}
	for i := range r.state.members {
		if m := &r.state.members[i]; !r.caughtUp(m) || h.unfitToLead(m) {
			return plan{}, r.refusef(Busy, "node %d is down, slow or behind", m.Node)
		}
	}
	begin := &command{kind: commandBeginMerge, generation: desc.Generation, right: versionOf(right.state.desc)}
	return plan{command: begin, outcome: func(now *topology.Range) (bool, error) {
		if now.Span.End > desc.Span.End {
			return true, nil
		}
		return r.state.merge.right != begin.right, r.refusef(Busy, "the merge was aborted")
	}}, nil
}

// pursueMerge needs canAdminister.
func (r *replica) pursueMerge() {
	merge, progress := r.state.merge, &r.leading.merge
	if merge.phase == notMerging {
		return
	}
	if progress.of != merge {
		*progress = mergeProgress{of: merge, deadline: r.host.now + mergeTimeout, reports: map[topology.NodeID]mergeReport{}}
	}
	var count [rightAbsent + 1]int
	for _, m := range r.state.members {
		count[progress.reports[m.Node]]++
	}
	decision := &command{right: merge.right}
	switch all := len(r.state.members); {
	case merge.phase == mergeBegun && count[rightLocked] == all:
		decision.kind = commandCommitMerge
	case merge.phase == mergeBegun && (count[rightMovedOn] > 0 || r.host.now >= progress.deadline ||
		slices.ContainsFunc(r.state.members, func(m member) bool { return !r.responsive(&m) })):
		decision.kind = commandAbortMerge
	case merge.phase == mergeAborted && (count[rightMovedOn] > 0 || count[rightAbsent] == all):
		decision.kind = commandEndMerge
	default:
		r.askRightSide()
		return
	}
	r.writes.administer(decision, nil)
}

func (r *replica) askRightSide() {
	h := r.host
	merge, progress := r.state.merge, &r.leading.merge
	if h.now < progress.askAt {
		return
	}
	progress.askAt = h.now + tickInterval/2
	r.activate()
	for _, m := range r.state.members {
		h.frames.send(m.Node, message{
			kind: kindMergeStep, rangeID: merge.right.id, from: r.self,
			index: uint64(r.id), number: merge.right.generation, flag: merge.phase == mergeAborted,
		})
	}
}

// handleMergeStep runs on every node of the right side. The leader proposes, and all report.
func (h *Host) handleMergeStep(m *message) {
	report := rightUndecided
	switch r := h.replicas[m.rangeID]; {
	case r == nil:
		report = rightAbsent
	case r.state.desc.Generation > m.number:
		report = rightMovedOn
	case !r.usable() || r.state.desc.Generation < m.number:
	case m.flag || !r.state.mergeLocked:
		if m.flag {
			r.abortedAt = m.number
		}
		r.proposeMergeStep(m.flag)
	case r.complete:
		report = rightLocked
	}
	node, answer := m.node, message{
		kind: kindMergeReport, rangeID: topology.RangeID(m.index), to: m.from,
		index: uint64(m.rangeID), number: m.number, term: uint64(report),
	}
	h.disk.afterSync(func() { h.frames.send(node, answer) })
}

// knowsOfAbort reports whether the merge that r may be locked for is known to be off.
func (r *replica) knowsOfAbort() bool {
	generation := r.state.desc.Generation
	return r.abortedAt == generation || slices.ContainsFunc(r.unapplied(commandMergeUnlock, r.log.lastIndex()), func(c command) bool { return c.generation == generation })
}

// mayAbsorb returns the right sides of the merges that r has begun, or that its unapplied entries begin.
func (r *replica) mayAbsorb() (rights []topology.RangeID) {
	if r.state.merge.phase == mergeBegun {
		rights = append(rights, r.state.merge.right.id)
	}
	for _, c := range r.unapplied(commandBeginMerge, r.log.lastIndex()) {
		rights = append(rights, c.right.id)
	}
	return rights
}

func (r *replica) proposeMergeStep(unlock bool) {
	r.activate()
	step := &command{kind: commandMergeLock, generation: r.state.desc.Generation}
	if unlock {
		step.kind = commandMergeUnlock
	}
	if r.canAdminister() && (unlock || !r.state.reshaping()) {
		r.writes.administer(step, nil)
	}
}

func (r *replica) handleMergeReport(m *message) {
	right, report := rangeVersion{id: topology.RangeID(m.index), generation: m.number}, mergeReport(m.term)
	if r.leading == nil || r.leading.merge.of.right != right || report == rightUndecided || report > rightAbsent {
		return
	}
	r.leading.merge.reports[m.node] = report
	r.pursueChanges()
}

// applyMergeStep reports whether the command took effect.
func (r *replica) applyMergeStep(c *command) bool {
	h := r.host
	s := &r.state
	at := func(phase mergePhase) bool { return s.merge == pendingMerge{phase, c.right} }
	switch {
	case c.kind == commandBeginMerge:
		s.merge = pendingMerge{mergeBegun, c.right}
	case c.kind == commandCommitMerge && at(mergeBegun):
		h.absorb(r, h.replicas[c.right.id])
	case c.kind == commandAbortMerge && at(mergeBegun):
		s.merge.phase = mergeAborted
	case c.kind == commandEndMerge && at(mergeAborted):
		s.merge = pendingMerge{}
	case c.kind == commandMergeLock:
		s.mergeLocked = true
	case c.kind == commandMergeUnlock && c.generation == s.desc.Generation:
		h.locals.republish(func() { s.mergeLocked = false; s.nextGeneration() }, r)
	default:
		return false
	}
	return true
}

// absorb joins the locked right neighbour to r.
func (h *Host) absorb(r, right *replica) {
	s := &r.state
	// After a restart, the right side may not have replayed its lock yet.
	if right != nil {
		right.applyNow()
	}
	if right == nil || right.condition != running || !right.state.mergeLocked || versionOf(right.state.desc) != s.merge.right {
		r.breakDown("the range that it merged with is missing here")
		return
	}
	h.locals.republish(func() {
		desc := s.nextGeneration()
		desc.Span.End, desc.Generation = right.state.desc.Span.End, max(desc.Generation, right.state.desc.Generation+1)
		// Readers of either side were promised that its closed stamps would not change.
		s.closed = max(s.closed, right.state.closed)
		s.last = max(s.last, right.state.last)
		s.oldest = max(s.oldest, right.state.oldest)
		s.uncertain = s.uncertain.with(right.state.uncertain)
		s.merge, s.lineage = pendingMerge{}, s.lineage.with(right.state.lineage...)
		s.leaps = s.leaps.withUpTo(maxLeaps, right.state.leaps.without(r.id)...)
		// Until the store has saved the merge, a restart needs the right side's log.
		r.data = r.data.Merge(right.data, s.part(), h.whenStored(func() { h.disk.recordTombstone(right.id, mergedAway) }))
		r.reviewHistory()
		r.readers.aheadUntil, r.readers.demand = max(r.readers.aheadUntil, right.readers.aheadUntil), r.readers.demand.Add(right.readers.demand)
		h.remove(right)
	}, r, right)
	refusal := &Refusal{Reason: WrongSpan, Range: s.desc, Leader: r.leader}
	right.writes.failAll(refusal, refusal)
	right.abandonWork("it was merged into its left neighbour")
}
