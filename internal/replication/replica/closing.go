package replica

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

const (
	// reportInterval is how often a replica tells its leader of readers.
	reportInterval = 8 * tickInterval
	// parkTimeout bounds AwaitClosed.
	parkTimeout = time.Second
)

// Demand is what readers have asked of a range since it was last passed on.
type Demand struct {
	// Waits counts the Reads that found their stamp not yet closed, though the range closes ahead.
	Reads, Waits uint64
	// Stamp is the highest that a reader has waited for.
	Stamp topology.Stamp
}

// Add returns the sum of two demands.
func (d Demand) Add(other Demand) Demand {
	return Demand{Reads: d.Reads + other.Reads, Waits: d.Waits + other.Waits, Stamp: max(d.Stamp, other.Stamp)}
}

type waiter struct {
	stamp topology.Stamp
	since time.Duration
	done  func()
}

// closer gets the stamps closed that a replica's readers need.
type closer struct {
	replica *replica
	waiters []waiter
	// demand is what the leader has not taken in yet, since reportedAt. Its Stamp is the highest ever
	// waited for. While that is not closed, unmetSince is when closed last rose or the wait began.
	demand                 Demand
	reportedAt, unmetSince time.Duration
	// unmetWaits counts the reads that have waited since none had to.
	unmetWaits uint64
	control    leadControl
	// The range closes ahead until aheadUntil. Readers have been held up shortly before stalledUntil.
	aheadUntil, stalledUntil time.Duration
	// marked is the highest stamp of the marks that count and whose entries are applied. unapplied holds the others that count.
	marked    topology.Stamp
	unapplied []mark
	// answered is the last mark that the leader has been told of.
	answered mark
}

// AwaitClosed asks a range's leader to close a stamp. It calls done once the
// local replica has closed it, or has changed, or after a second. The caller
// then looks the replica up again.
func (h *Host) AwaitClosed(id topology.RangeID, stamp topology.Stamp, done func()) {
	h.postAlways(func() {
		r := h.replicas[id]
		if r == nil || r.local == nil || r.local.Closed() >= stamp {
			done()
			return
		}
		r.readers.waiters = append(r.readers.waiters, waiter{stamp: stamp, since: h.now, done: done})
		h.waits++
		demand := Demand{Stamp: stamp}
		if r.readers.closesAhead() {
			demand.Waits = 1
		}
		r.readers.addDemand(demand)
	})
}

// AddDemand counts the readers of a range's followers as the local replica's own.
func (h *Host) AddDemand(id topology.RangeID, demand Demand) {
	h.post(func() {
		if r := h.replicas[id]; r != nil && r.local != nil {
			r.readers.addDemand(demand)
		}
	})
}

func (c *closer) release(ready func(waiter) bool) {
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		if !ready(w) {
			return false
		}
		w.done()
		return true
	})
}

// addDemand acts at once on a stamp that nobody has waited for, unless the mark that closes it
// comes unasked.
func (c *closer) addDemand(demand Demand) {
	r := c.replica
	unasked := demand.Stamp > max(c.demand.Stamp, r.closed())
	if !c.unmet() {
		c.unmetSince, c.unmetWaits = c.replica.host.now, 0
	}
	c.demand, c.unmetWaits = c.demand.Add(demand), c.unmetWaits+demand.Waits
	r.resting = r.resting && !c.unmet()
	if c.unmet() && c.unmetWaits >= hastyWaits {
		r.election.hasten()
	}
	if c.unmet() || demand.Reads > 0 {
		r.activate()
	}
	switch {
	case r.leading != nil && c.demand.Stamp > r.leading.closing:
		r.markDirty()
	case r.leading == nil && unasked && (!c.closesAhead() || c.replica.host.settings.Lead < leastLead):
		c.reportDemand()
	}
}

// unmet reports whether some reader has waited for a stamp that is still not closed.
func (c *closer) unmet() bool { return c.demand.Stamp > c.replica.closed() }

func (c *closer) reportDemand() {
	r := c.replica
	if r.leader != 0 {
		report := message{kind: kindClose, number: uint64(c.demand.Stamp), index: c.demand.Reads, term: c.demand.Waits, flag: c.unmet()}
		r.tellWhen(r.leader, report, report.flag)
		c.demand, c.reportedAt = Demand{Stamp: c.demand.Stamp}, c.replica.host.now
	}
}

func (c *closer) handleClose(m *message) {
	r := c.replica
	from := r.state.members.withID(m.from)
	if from == nil {
		r.sendNews(m.node)
	}
	if r.leading == nil {
		r.host.frames.send(m.node, m.reply(kindNotLeader))
		return
	}
	stamp := topology.Stamp(m.number)
	if m.flag && from != nil && stamp <= r.closed() {
		// What closes it was lost, or is a commit that waits for company.
		r.repeatMarks(from)
		r.host.liveness.peer(m.node).prompt = true
	}
	if p := r.host.liveness.peer(m.node); m.flag && r.host.now-p.sentAt >= hastySilence {
		// It would take any more silence for the reason.
		p.owed = true
	}
	c.addDemand(Demand{Stamp: stamp, Reads: m.index, Waits: m.term})
}

// noteStall watches a range's members keenly, because readers have been waiting since the given time.
func (c *closer) noteStall(since time.Duration) {
	r := c.replica
	c.stalledUntil, r.resting = c.replica.host.now+watchLinger, false
	r.activate()
	if r.leading == nil && r.leader != 0 {
		c.replica.host.liveness.watchKeenly(r.leader, since)
	}
}

func (c *closer) tick() {
	r, h := c.replica, c.replica.host
	c.release(func(w waiter) bool { return h.now >= w.since+parkTimeout })
	if reads := r.local.TakeReads(); reads > 0 {
		c.demand.Reads += reads
		r.activate()
	}
	stalled := c.unmet() && h.now-c.unmetSince >= tickInterval && (len(c.waiters) > 0 || h.now-c.unmetSince < parkTimeout)
	if stalled {
		c.warnVoters()
		c.noteStall(h.now - tickInterval)
		r.election.hasten()
	}
	switch {
	case r.leading != nil:
		c.reviewLead()
	case stalled && r.isOverdue(c.reportedAt) || c.demand.Reads > 0 && h.now >= c.reportedAt+reportInterval:
		c.reportDemand()
	}
}

// warnVoters has the other voters watch a leader that readers have begun to wait for, so that they
// are ready to vote if it has failed. Those of a range that closes ahead always do.
func (c *closer) warnVoters() {
	r := c.replica
	if r.leading != nil || c.keen() {
		return
	}
	for _, m := range r.state.members {
		if m.Role.Votes() && m.Node != c.replica.host.node && m.Node != r.leader {
			r.tell(m.Node, message{kind: kindWatchLeader})
		}
	}
}

// keen reports whether readers depend on a range's members from moment to moment.
func (c *closer) keen() bool { return c.closesAhead() || c.replica.host.now < c.stalledUntil }
