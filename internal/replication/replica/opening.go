package replica

import (
	"math"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// openingWait is how long a new leader waits for a live voter whose memory could make up for a restart.
const openingWait = time.Second

// opening is a new leader's search for its predecessors' marks. It ends with an entry that logs them.
type opening struct {
	since, askedAt time.Duration
	memories       map[topology.ReplicaID]memory
}

// memory is what a voter knows of a range's marks.
type memory struct {
	held mark
	// forgotten is at or above every mark that the voter has taken and lost.
	forgotten topology.Stamp
	// own says that the voter made held, which is thus the last mark of its term.
	own bool
	// commit is the last entry that it knows to be released.
	commit uint64
}

// isOpen reports whether the leader has applied all that its predecessors left, and its opening.
func (r *replica) isOpen() bool {
	return r.state.opened == r.leading.term || r.id == topology.MetaRange
}

// beginOpening holds back the entries that an earlier leader's marks may have passed. The meta range is not read
// by stamps, and must work without the clock.
func (r *replica) beginOpening() {
	if r.id == topology.MetaRange {
		return
	}
	l := r.leading
	boundary, _ := r.lastBoundary()
	l.opening = &opening{since: r.host.now, memories: map[topology.ReplicaID]memory{}}
	l.unreleased = []inFlight{{first: max(boundary, r.log.commit) + 1, last: math.MaxUint64, floor: never, pinned: never, proposedAt: r.host.now}}
	r.askMemories()
}

// lastBoundary returns the last entry that no mark can have passed: one that is applied, a change or an opening.
// It also returns the term of the last opening.
func (r *replica) lastBoundary() (index, opened uint64) {
	index, opened = r.state.index, r.state.opened
	for _, entry := range r.log.entries[index-r.log.baseIndex:] {
		if kindOf(entry) == commandOpen {
			index, opened = entry.GetIndex(), entry.GetTerm()
		} else if kindOf(entry).isChange() {
			index = entry.GetIndex()
		}
	}
	return index, opened
}

func (r *replica) askMemories() {
	l := r.leading
	l.opening.askedAt = r.host.now
	for _, m := range r.state.members {
		if _, answered := l.opening.memories[m.ID]; m.Role.Votes() && !answered {
			r.tell(m.Node, message{kind: kindAskMemory, term: l.term})
		}
	}
}

// answerMemory waits until the asker's term is on disk, so that the voter takes no older mark afterwards.
func (r *replica) answerMemory(m *message) {
	h, node, term := r.host, m.node, m.term
	forgotten, known := h.held.forgottenUpTo()
	if !known || r.log.term < term {
		return
	}
	answer := func() {
		if held := h.held.byRange[r.id]; r.usable() {
			payload := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, held.term), held.index), held.closed)
			r.tell(node, message{kind: kindMemory, term: term, index: r.log.commit, number: uint64(forgotten), flag: held.own, payload: payload})
		}
	}
	if h.disk.synced >= r.log.termAtPosition {
		answer()
	} else {
		h.disk.afterSync(answer)
	}
}

func (r *replica) handleMemory(m *message) {
	in := wire.NewReader(m.payload)
	held := mark{in.Uint(), in.Uint(), topology.Stamp(in.Uint())}
	// A voter that knows of a later leader is of no use to this one.
	if l := r.leading; l != nil && l.opening != nil && l.term == m.term && in.Err() == nil && held.term <= l.term && m.index <= r.log.lastIndex() {
		l.opening.memories[m.from] = memory{held, topology.Stamp(m.number), m.flag, m.index}
		r.markDirty()
	}
}

// lowestForgotten returns the lowest stamp above which some majority has forgotten no mark, if one has answered.
func (r *replica) lowestForgotten() (lowest topology.Stamp, found bool) {
	memories := r.leading.opening.memories
	for _, candidate := range memories {
		if (!found || candidate.forgotten < lowest) && r.state.members.majority(func(m *member) bool {
			known, answered := memories[m.ID]
			return answered && known.forgotten <= candidate.forgotten
		}) {
			lowest, found = candidate.forgotten, true
		}
	}
	return lowest, found
}

// planOpening returns the entry that the answers so far call for, or nil.
func (r *replica) planOpening() *command {
	forgotten, found := r.lowestForgotten()
	if !found {
		return nil
	}
	after, opened := r.lastBoundary()
	newest, knowsAll := mark{}, false
	for _, known := range r.leading.opening.memories {
		if after = max(after, known.commit); known.held.term >= opened {
			newest = newest.newer(known.held)
		}
		// Nobody else has made marks since the last opening.
		knowsAll = knowsAll || known.own && known.held.term == opened
	}
	unheard := max(forgotten, newest.closed)
	if knowsAll {
		forgotten, unheard = 0, 0
	} else if unheard > 0 {
		unheard += markSlack
	}
	c := &command{kind: commandOpen, after: max(after, newest.index, r.log.commit), above: newest.closed, close: unheard}
	for index := c.after + 1; index <= r.log.lastIndex() && !r.host.stopped; index++ {
		if entry := r.log.entryAt(index); kindOf(entry) == commandWrites {
			if writes := r.mustDecode(entry).writes; len(writes) > 0 {
				// These keep their stamps, since they may have been applied. But a forgotten mark may have passed them.
				if floor := max(writes[0].floor, newest.closed, r.state.closed); floor < forgotten {
					c.uncertain = Uncertain{{floor, forgotten}}
				}
				break
			}
		}
	}
	return c
}

// pursueOpening proposes the opening once enough voters have answered.
func (r *replica) pursueOpening() {
	h, l := r.host, r.leading
	c := r.planOpening()
	if c == nil {
		return
	}
	uncertain, reached := len(c.uncertain) > 0, h.clock.Reached()
	awaited := slices.ContainsFunc(r.state.members, func(m member) bool {
		_, answered := l.opening.memories[m.ID]
		return m.Role.Votes() && !answered && r.responsive(&m) && !l.follower(m.ID).absent
	})
	switch {
	case (uncertain || c.close > max(reached, c.above+markSlack)) && awaited && h.now < l.opening.since+openingWait:
	case uncertain && reached <= c.close:
		// Nobody may learn of a write while a replica that is cut off can still answer a fresh read without it.
		h.clock.Raise(c.close+1, 0)
		h.clock.read()
	case r.writes.proposeEntry(c, pendingEntry{}):
		if uncertain {
			h.logger.Warn("restarts have lost what a range had closed, so the snapshots of that moment cannot read it", "range", r.id)
		}
		l.opening, l.unreleased[0].last, l.unreleased[0].proposedAt = nil, l.proposed, h.now
	}
}

// hostClock is the cluster clock, as the steps use it.
type hostClock struct {
	Clock
	host    *Host
	reading bool
	// outdated says that the read under way may be older than a lost mark.
	outdated bool
	// nextAt is the earliest that a read can find a new value.
	nextAt time.Duration
	// estimate is that of the step at estimatedAt.
	estimate    topology.Stamp
	estimatedAt time.Duration
}

// Estimate asks the clock once in a step.
func (c *hostClock) Estimate() topology.Stamp {
	if c.estimatedAt != c.host.now {
		c.estimate, c.estimatedAt = c.Clock.Estimate(), c.host.now
	}
	return c.estimate
}

// read starts a read unless one is under way. The leaders that wait for the clock go on once it has succeeded.
func (c *hostClock) read() {
	if c.reading {
		return
	}
	if c.host.now < c.nextAt {
		c.host.wakeLeadersAt(c.nextAt)
		return
	}
	c.reading, c.outdated, c.nextAt = true, false, c.host.now+clock.Tick
	c.ReadFunc(func(read clock.Reading, err error) {
		c.host.post(func() {
			if c.reading = false; err != nil {
				return
			}
			if !c.outdated {
				c.host.held.bound(read.Stamp + markReach)
			}
			c.host.wakeLeaders()
		})
	})
}
