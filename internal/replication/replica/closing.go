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
	// maxClosingAhead is how many entries may be unapplied before a leader stops
	// making entries that only close.
	maxClosingAhead = 64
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
		r.waiters = append(r.waiters, waiter{stamp: stamp, since: h.now, done: done})
		h.waits++
		demand := Demand{Stamp: stamp}
		if h.closesAhead(r) {
			demand.Waits = 1
		}
		h.addDemand(r, demand)
	})
}

// AddDemand counts the readers of a range's followers as the local replica's own.
func (h *Host) AddDemand(id topology.RangeID, demand Demand) {
	h.post(func() {
		if r := h.replicas[id]; r != nil && r.local != nil {
			h.addDemand(r, demand)
		}
	})
}

func (r *replica) releaseWaiters(ready func(waiter) bool) {
	r.waiters = slices.DeleteFunc(r.waiters, func(w waiter) bool {
		if !ready(w) {
			return false
		}
		w.done()
		return true
	})
}

// addDemand acts at once on a stamp that nobody has waited for, unless the entry that closes it
// comes unasked.
func (h *Host) addDemand(r *replica, demand Demand) {
	unasked := demand.Stamp > max(r.demand.Stamp, r.state.closed)
	if !r.unmet() {
		r.unmetSince = h.now
	}
	r.demand = r.demand.Add(demand)
	if r.unmet() || demand.Reads > 0 {
		h.activate(r)
	}
	switch {
	case r.leading != nil && r.demand.Stamp > r.leading.closing:
		h.proposeSoon(r)
	case r.leading == nil && unasked && (!h.closesAhead(r) || h.settings.Lead < tickInterval):
		h.reportDemand(r)
	}
}

// unmet reports whether some reader has waited for a stamp that is still not closed.
func (r *replica) unmet() bool { return r.demand.Stamp > r.state.closed }

func (h *Host) reportDemand(r *replica) {
	if r.leader != 0 {
		h.tell(r, r.leader, message{kind: kindClose, number: uint64(r.demand.Stamp), index: r.demand.Reads, term: r.demand.Waits})
		r.demand, r.reportedAt = Demand{Stamp: r.demand.Stamp}, h.now
	}
}

func (h *Host) handleClose(r *replica, m *message) {
	if r.state.members.withID(m.from) == nil {
		h.sendNews(r, m.node)
	}
	switch {
	case r.leading != nil:
		h.addDemand(r, Demand{Stamp: topology.Stamp(m.number), Reads: m.index, Waits: m.term})
	case m.flag:
		h.noteStall(r, h.now-tickInterval)
	default:
		h.frames.send(m.node, m.reply(kindNotLeader))
	}
}

// noteStall watches a range's members keenly, because readers have been waiting since the given time.
func (h *Host) noteStall(r *replica, since time.Duration) {
	r.stalledUntil = h.now + watchLinger
	h.activate(r)
	if r.leading == nil && r.leader != 0 {
		h.liveness.watchKeenly(r.leader, since)
	}
}

func (h *Host) tickReaders(r *replica) {
	r.releaseWaiters(func(w waiter) bool { return h.now >= w.since+parkTimeout })
	if reads := r.local.TakeReads(); reads > 0 {
		r.demand.Reads += reads
		h.activate(r)
	}
	stalled := r.unmet() && h.now-r.unmetSince >= tickInterval && (len(r.waiters) > 0 || h.now-r.unmetSince < parkTimeout)
	if stalled {
		h.warnVoters(r)
		h.noteStall(r, h.now-tickInterval)
	}
	switch {
	case r.leading != nil:
		h.reviewLead(r)
	case stalled || r.demand.Reads > 0 && h.now >= r.reportedAt+reportInterval:
		h.reportDemand(r)
	}
}

// warnVoters has the other voters watch a leader that readers have begun to wait for, so that they
// are ready to vote if it has failed. Those of a range that closes ahead always do.
func (h *Host) warnVoters(r *replica) {
	if r.leading != nil || h.keen(r) {
		return
	}
	for _, m := range r.state.members {
		if m.Role.Votes() && m.Node != h.node && m.Node != r.leader {
			h.tell(r, m.Node, message{kind: kindClose, flag: true})
		}
	}
}

// keen reports whether readers depend on a range's members from moment to moment.
func (h *Host) keen(r *replica) bool { return h.closesAhead(r) || h.now < r.stalledUntil }

// stampToClose returns what the leader's next entry closes, or 0. Only a tick closes ahead, and only
// a waiting reader closes the present, so writes are pushed no further into the future than readers need.
func (h *Host) stampToClose(r *replica) topology.Stamp {
	l := r.leading
	switch {
	case r.state.frozen || r.log.lastIndex()-r.state.index >= maxClosingAhead:
		return 0
	case h.closesAhead(r) && (l.closeDue || r.demand.Stamp > l.closing):
		l.closeDue = false
		return max(h.config.Clock(), r.demand.Stamp) + topology.Stamp(h.lead(r)/h.config.ClockTick)
	case r.demand.Stamp > l.closing:
		return max(h.config.Clock(), r.demand.Stamp)
	}
	return 0
}
