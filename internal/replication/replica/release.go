package replica

import (
	"math"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

// A committed entry is applied only once its leader has released it. That is at once, unless a mark has passed its
// stamp because it was late. The leader then logs a postponement, which stamps it above the mark, and releases both
// together. Members never hear of a commit that is not released, so for them the two are the same.

const (
	// lateAfter is the least time for which readers wait for a write in flight.
	lateAfter = 4 * time.Millisecond
	// maxAllowance bounds how far ahead of the clock a postponement goes.
	maxAllowance = 4 * time.Second
	// never is a floor that no mark passes.
	never topology.Stamp = math.MaxUint64
)

// postponement is the entry at index. It closes above for the entries between after and itself, so they
// are all applied in one job.
type postponement struct {
	after, index uint64
	above        topology.Stamp
}

// inFlight is some entries that the leader has not released.
type inFlight struct {
	first, last uint64
	// All their writes are stamped above floor. No mark goes above pinned.
	floor, pinned topology.Stamp
	proposedAt    time.Duration
	// allowance is what a postponement was given to commit in, or 0.
	allowance time.Duration
}

// releasing is a leader's account of its entries.
type releasing struct {
	// unreleased is in the order of the log, and so of the floors.
	unreleased []inFlight
	// committed <= onMajority <= proposed. Raft takes onMajority for committed, which may have no quorum.
	proposed, onMajority, committed uint64
	// The last entry was released at releasedAt, commitTook after it was proposed.
	releasedAt, commitTook time.Duration
	// floor is the highest that it has given a write.
	floor topology.Stamp
}

// hasPassed reports whether a mark has passed a write, and the log does not say so yet.
func (l *leadership) hasPassed() bool {
	return len(l.unreleased) > 0 && l.unreleased[0].floor < l.closing
}

// leastFloor returns the floor for the writes of the next entry. In a range that closes ahead, that leaves
// them time to commit before readers get there.
func (r *replica) leastFloor() topology.Stamp {
	l := r.leading
	floor := max(l.floor, l.closing, r.state.closed)
	if !r.readers.closesAhead() {
		return floor
	}
	now, margin := r.host.clock.Estimate(), min(r.readers.control.writeMargin(), r.host.settings.Lead)
	wanted := now + clock.Ticks(margin)
	if !r.readers.control.isWaitedFor() && margin > 0 {
		wanted--
	}
	// A floor that is only just above the last mark would call for one more.
	if floor+1 < wanted {
		return wanted
	}
	return floor
}

// closableUpTo returns how much of a stamp a mark may close. It passes a write only if that is late, and readers wait or are about to.
func (r *replica) closableUpTo(stamp, now topology.Stamp) topology.Stamp {
	h, l := r.host, r.leading
	if len(l.unreleased) == 0 || stamp <= l.unreleased[0].floor {
		return stamp
	}
	first, control, demand := &l.unreleased[0], &r.readers.control, r.readers.demand.Stamp
	reached, passAt := max(first.floor, l.closing), h.now
	switch {
	case demand > reached && !l.hasPassed():
		passAt = first.proposedAt + lateAfter + control.roundTrip
	case demand > reached:
	case r.readers.closesAhead():
		passAt += time.Duration(int64(reached-now))*clock.Tick + clock.Tick/2 - control.markAllowance()
		if control.isWaitedFor() {
			passAt = max(passAt, first.proposedAt+control.currentMargin())
		}
	default:
		return reached
	}
	if h.now < passAt {
		h.wakeLeadersAt(passAt)
		return reached
	}
	if h.now < first.proposedAt+2*tickInterval && r.readers.closesAhead() {
		// Most late writes are only just so, and will wait for whatever is closed meanwhile.
		stamp = min(stamp, max(now, demand)+clock.Ticks(quickInterval+control.markAllowance()))
		h.wakeLeadersAt(h.now + quickInterval)
	}
	for i := range l.unreleased {
		stamp = min(stamp, l.unreleased[i].pinned)
	}
	return stamp
}

// wakeLeadersAt has the leaders look again at the marks that they have had to put off.
func (h *Host) wakeLeadersAt(at time.Duration) {
	if h.wakeAt > h.now && h.wakeAt <= at {
		return
	}
	h.wakeAt = at
	h.scheduler.After(at-h.now, h.step(func() {
		if h.wakeAt == at {
			h.wakeAt = 0
			h.wakeLeaders()
		}
	}))
}

func (h *Host) wakeLeaders() {
	for _, r := range h.ordered {
		if l := r.leading; l != nil && (l.closeTo > l.closing || l.closeAt != 0 || l.opening != nil || r.answers.askAt != 0) {
			r.markDirty()
		}
	}
}

// commit takes Raft's commit index, or 0 if that has not changed.
func (r *replica) commit(onMajority uint64) {
	l := r.leading
	raised := onMajority > l.onMajority
	l.onMajority = max(l.onMajority, onMajority)
	if r.commitWithQuorum() && !raised {
		// Raft has already told the members what it could.
		r.heartbeat()
	}
	r.releaseCommitted()
}

// releaseCommitted lets the committed entries be applied, up to the first that a mark has passed.
func (r *replica) releaseCommitted() {
	l, done := r.leading, 0
	for ; done < len(l.unreleased) && l.unreleased[done].last <= l.committed && l.unreleased[done].floor >= l.closing; done++ {
		l.releasedAt, l.commitTook = r.host.now, r.host.now-l.unreleased[done].proposedAt
		r.readers.control.timeCommit(l.unreleased[done].proposedAt, r.host.now)
	}
	l.unreleased = slices.Delete(l.unreleased, 0, done)
	released := l.committed
	if len(l.unreleased) > 0 {
		released = min(released, l.unreleased[0].first-1)
	}
	r.released = max(r.released, released)
	r.log.commit = r.released
}

// postponePassed logs a postponement once the first write that was passed has committed, which shows that the disks work again.
func (r *replica) postponePassed() {
	h, l := r.host, r.leading
	if !l.hasPassed() || l.unreleased[0].last > l.committed {
		return
	}
	all, control := l.unreleased[0], &r.readers.control
	took := h.now - all.proposedAt
	if all.allowance == 0 {
		all.allowance = control.currentMargin()
	} else {
		all.allowance = min(max(2*took, 2*all.allowance), 4*all.allowance, maxAllowance)
	}
	all.floor = max(l.closing, l.floor, h.clock.Estimate()+clock.Ticks(all.allowance))
	if !r.writes.proposeEntry(&command{kind: commandPostpone, after: all.first - 1, above: all.floor}, pendingEntry{}) {
		return
	}
	for _, later := range l.unreleased {
		all.pinned = min(all.pinned, later.pinned)
	}
	control.timeCommit(all.proposedAt, h.now)
	h.postponements.Add(1)
	all.last, all.proposedAt = l.proposed, h.now
	l.unreleased, l.floor = append(l.unreleased[:0], all), all.floor
}

// releasedUpTo returns the highest index, up to the given one, that a member may take as committed.
func (l *rangeLog) releasedUpTo(index uint64) uint64 {
	index = min(index, l.commit)
	for _, p := range slices.Backward(l.postponements) {
		if p.after < index && index < p.index && p.index <= l.commit {
			index = p.after
		}
	}
	if index < l.baseIndex {
		// A postponement may have left the log.
		return 0
	}
	return index
}
