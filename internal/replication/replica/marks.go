package replica

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/values/topology"
)

const (
	// markReach is how far a mark may lie above a value that its leader has read from the clock.
	// A restarted node relies on it for the marks of every earlier version of this program.
	markReach topology.Stamp = 500
	// markSlack is how far a leader may close by itself beyond a mark that a majority holds, as long as it passes no write.
	// Its successor relies on that, whatever their versions.
	markSlack topology.Stamp = 50
	// maxWaitingMarks bounds the marks that wait for their majority, and those that wait for their entries.
	maxWaitingMarks = 16
)

// mark is the word of a term's leader that no entry after index is stamped at or below closed. It is
// never synced, and counts once a majority holds it in memory, or vouches for it. Within a term, closed only rises.
type mark struct {
	term, index uint64
	closed      topology.Stamp
}

func (m mark) newer(other mark) mark {
	if cmp.Or(cmp.Compare(other.term, m.term), cmp.Compare(other.closed, m.closed)) > 0 {
		return other
	}
	return m
}

// marking is a leader's side of the marks.
type marking struct {
	// closing is the highest stamp that it has marked, and closeTo the one that readers call for.
	closing, closeTo topology.Stamp
	// closeDue says that a beat has asked to close ahead.
	closeDue bool
	// closeAt, unless it is 0, is when the range closes ahead again before the next tick.
	closeAt time.Duration
	// uncounted holds the marks that wait for their majority, oldest first. counted is the newest that has had it.
	uncounted []mark
	counted   mark
	// offeredAt is when the newest of uncounted was made, and repeatedAt when any was last sent again.
	offeredAt, repeatedAt time.Duration
	// nudgeAt is when a member that lacks a mark's entries may next cause a heartbeat.
	nudgeAt time.Duration
}

// addBounded appends to a queue in which each element makes the earlier ones needless. A full queue keeps
// its oldest, so that it gets somewhere however far behind it is.
func addBounded[T any](queue []T, added T) []T {
	return append(queue[:min(len(queue), maxWaitingMarks-1)], added)
}

// closeStamps makes the mark that the leader's readers call for, as far as its writes in flight allow.
func (r *replica) closeStamps() {
	h, l, demand := r.host, r.leading, r.readers.demand.Stamp
	closed := max(l.closing, r.state.closed)
	if l.closeAt > h.now {
		h.wakeLeadersAt(l.closeAt)
	} else if l.closeAt != 0 {
		l.closeAt, l.closeDue = 0, true
	}
	if !r.isOpen() || l.administering || r.state.mergeLocked || !l.closeDue && max(demand, l.closeTo) <= closed {
		return
	}
	now, ahead := h.clock.Estimate(), r.readers.closesAhead()
	switch unmet := demand > max(closed, l.closeTo); {
	case ahead && (l.closeDue || unmet):
		l.closeTo = max(l.closeTo, r.readers.closeAheadTo(max(now, demand)))
		if r.readers.control.isWaitedFor() {
			l.closeAt = h.now + quickInterval
			h.wakeLeadersAt(l.closeAt)
		}
	case unmet:
		l.closeTo = max(now, demand)
	}
	l.closeDue = false
	stamp := r.closableUpTo(l.closeTo, now)
	if limit := h.clock.Reached() + markReach; stamp > limit {
		stamp = limit
		h.clock.read()
	}
	if !ahead && stamp >= demand {
		l.closeTo = stamp
	}
	if stamp > closed {
		r.makeMark(stamp)
	}
}

func (r *replica) makeMark(closed topology.Stamp) {
	l := r.leading
	made, spare := mark{l.term, r.log.commit, closed}, r.readers.spareTime(l.counted.closed)
	r.host.held.hold(r.id, made, true)
	if l.closing = closed; r.isVouchedFor(closed) {
		l.counted, l.uncounted = made, l.uncounted[:0]
		for i := range r.state.members {
			r.sendMark(&r.state.members[i], kindMarkCounts, made, spare)
		}
		r.readers.count(made)
		return
	}
	l.uncounted, l.offeredAt = addBounded(l.uncounted, made), r.host.now
	for i := range r.state.members {
		r.offerMark(&r.state.members[i], made)
	}
	r.countMarks()
}

// isVouchedFor reports whether the leader's newest mark counts though nobody else holds it. It does if the log alone
// stamps every entry in flight above it, and the next opening is sure to close that far.
func (r *replica) isVouchedFor(closed topology.Stamp) bool {
	l := r.leading
	postponing := len(l.unreleased) > 0 && l.unreleased[0].allowance != 0
	return !l.hasPassed() && !postponing && closed > markSlack && r.quorumHolds(closed-markSlack)
}

// quorumHolds reports whether a quorum holds marks of this term that close a stamp.
func (r *replica) quorumHolds(closed topology.Stamp) bool {
	return r.state.members.quorum(func(m *member) standing {
		marked := r.leading.follower(m.ID).marked
		if m.ID == r.self && r.counts() {
			marked.add(closed, r.isSuspect())
		}
		return marked.at(closed)
	})
}

// pairsWithLeader reports whether a member and the leader are a quorum unless the member is suspect, so that a mark counts once it is there.
func (r *replica) pairsWithLeader(to *member) bool {
	return to.Role.Votes() && !r.isSuspect() && r.state.members.majority(func(m *member) bool { return m.ID == r.self || m.ID == to.ID })
}

func (r *replica) offerMark(to *member, offered mark) {
	if to.Role.Votes() {
		r.sendMark(to, kindMark, offered, 0)
	}
}

// closesAheadNote is the payload of a mark whose range closes ahead.
var closesAheadNote = []byte{1}

func (r *replica) sendMark(to *member, kind messageKind, sent mark, within time.Duration) {
	if to.ID == r.self {
		return
	}
	m := message{kind: kind, term: sent.term, index: sent.index, number: uint64(sent.closed), flag: r.pairsWithLeader(to)}
	if r.readers.closesAhead() {
		m.payload = closesAheadNote
	}
	r.tellWhen(to.Node, m, false)
	r.host.frames.sendWithin(to.Node, within)
}

// repeatMarks sends a member the newest marks again. The members have not changed since any that the log does not cover.
func (r *replica) repeatMarks(to *member) {
	l := r.leading
	if l.counted.closed > r.state.closed {
		r.sendMark(to, kindMarkCounts, l.counted, 0)
	}
	if last := len(l.uncounted) - 1; last >= 0 && l.uncounted[last].closed > r.state.closed {
		r.offerMark(to, l.uncounted[last])
	}
}

// repeatLostMarks runs at each tick.
func (r *replica) repeatLostMarks() {
	l := r.leading
	if len(l.uncounted) == 0 || r.host.now < l.offeredAt+tickInterval {
		return
	}
	if r.activate(); !r.isOverdue(max(l.offeredAt, l.repeatedAt)) {
		return
	}
	l.repeatedAt = r.host.now
	for i := range r.state.members {
		if m := &r.state.members[i]; r.host.liveness.live(m.Node) {
			r.repeatMarks(m)
		}
	}
}

// countMarks shows readers the newest mark that a majority holds.
func (r *replica) countMarks() {
	l := r.leading
	held := 0
	for held < len(l.uncounted) && r.quorumHolds(l.uncounted[held].closed) {
		held++
	}
	if held == 0 {
		return
	}
	l.counted = l.uncounted[held-1]
	l.uncounted = slices.Delete(l.uncounted, 0, held)
	for i := range r.state.members {
		m := &r.state.members[i]
		if f := l.follower(m.ID); !r.pairsWithLeader(m) || f.partial || f.marked.trusted < f.marked.answered {
			r.sendMark(m, kindMarkCounts, l.counted, 0)
		}
	}
	r.readers.count(l.counted)
}

// handleMark takes a mark from the replica's leader.
func (r *replica) handleMark(m *message) {
	if m.term != r.log.term || r.leader != m.node || !r.mayFollow(m.term) {
		// A heartbeat settles who leads.
		if r.host.now >= r.election.probedAt+tickInterval && r.isOverdue(r.election.probedAt) {
			r.probe(m.node)
		}
		return
	}
	taken := mark{m.term, m.index, topology.Stamp(m.number)}
	r.host.held.hold(r.id, taken, false)
	r.hearLeader(len(m.payload) > 0)
	r.activate()
	if m.kind == kindMarkCounts || m.flag && r.counts() && !r.isSuspect() {
		r.readers.count(taken)
	}
	answer := message{kind: kindMarkHeld, term: m.term, number: m.number, index: r.state.index, flag: r.released < m.index, suspect: r.isSuspect()}
	// The leader needs only so many answers as keep its marks vouched for.
	needed, last := m.kind == kindMark || answer.flag, &r.readers.answered
	if r.counts() && (needed || taken.term != last.term || taken.closed >= last.closed+markSlack/4) {
		*last = taken
		r.tellWhen(m.node, answer, needed)
	}
}

func (r *replica) handleMarkHeld(m *message) {
	l := r.leading
	if l == nil || l.term != m.term || r.state.members.withID(m.from) == nil {
		return
	}
	f := l.follower(m.from)
	f.marked.add(topology.Stamp(m.number), m.suspect)
	f.applied = max(f.applied, m.index)
	if m.flag && r.host.now >= l.nudgeAt {
		l.nudgeAt = r.host.now + tickInterval
		r.heartbeat()
	}
	r.countMarks()
}

// closed returns the stamp at or below which the replica holds every write.
func (r *replica) closed() topology.Stamp { return max(r.state.closed, r.readers.marked) }

// count takes a mark that a majority holds.
func (c *closer) count(counted mark) {
	c.unapplied = addBounded(c.unapplied, counted)
	c.publishClosed()
}

// lagsBehind needs a mark that is not applied. A range that closes on demand is far behind its next mark as a rule.
func (c *closer) lagsBehind() bool {
	const lag = 100
	r, newest := c.replica, c.unapplied[len(c.unapplied)-1]
	return newest.closed > r.closed()+lag && newest.index > r.state.index+2
}

// publishClosed lets readers and followers see what has been applied and marked.
func (c *closer) publishClosed() {
	r := c.replica
	before := r.closed()
	c.unapplied = slices.DeleteFunc(c.unapplied, func(m mark) bool {
		if m.index > r.state.index {
			return false
		}
		c.marked = max(c.marked, m.closed)
		return true
	})
	closed := r.closed()
	if closed > before {
		r.feedClosed(before)
	}
	if r.local == nil {
		return
	}
	r.local.lagging.Store(len(c.unapplied) > 0 && c.lagsBehind())
	shown := r.local.Closed()
	if r.local.Advance(r.lastEntry()); closed > shown {
		c.unmetSince = r.host.now
		c.release(func(w waiter) bool { return w.stamp <= closed })
	}
}
