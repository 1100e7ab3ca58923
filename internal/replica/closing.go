package replica

import (
	"slices"
	"time"

	"shoal/internal/topology"
)

const (
	// readLinger is how long a range goes on closing after its last read.
	readLinger = 3 * time.Second
	// remindInterval is how often a follower tells its leader of readers, and
	// askInterval how often it repeats a request that readers wait for.
	remindInterval = 500 * time.Millisecond
	askInterval    = 2 * tickInterval
	// A range is unhurried only if its lead is at least minUnhurriedLead, and no
	// reader has had to wait for hurryAfterWait.
	minUnhurriedLead = 3 * tickInterval
	hurryAfterWait   = time.Second
	// parkTimeout bounds AwaitClosed.
	parkTimeout = time.Second
	// maxClosingAhead is how many entries may be unapplied before a leader stops
	// making entries that only close.
	maxClosingAhead = 64
)

type waiter struct {
	stamp    topology.Stamp
	deadline time.Duration
	done     func()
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
		r.waiters = append(r.waiters, waiter{stamp: stamp, deadline: h.now + parkTimeout, done: done})
		h.waits++
		isNews := stamp > r.asked
		h.noteReader(r, stamp)
		if isNews {
			h.askToClose(r)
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

func (h *Host) noteReader(r *replica, stamp topology.Stamp) {
	r.asked, r.readUntil = max(r.asked, stamp), h.now+readLinger
	h.activate(r)
}

func (h *Host) askToClose(r *replica) {
	switch {
	case r.leading != nil && len(r.waiters) > 0:
		h.closeNow(r)
	case r.leading == nil && r.leader != 0:
		r.askedAt = h.now
		h.tell(r, r.leader, message{kind: kindClose, number: uint64(r.asked), flag: len(r.waiters) > 0})
	}
}

// closeNow serves a reader that is waiting. If its stamp is in an entry already,
// that entry, or word of its commit, may be waiting for the next tick.
func (h *Host) closeNow(r *replica) {
	if r.asked > r.leading.closing || h.unhurried(r) {
		h.proposeSoon(r)
		r.leading.closing = 0
	}
	r.leading.hurryUntil = h.now + hurryAfterWait
}

// unhurried reports whether nobody is waiting for a range's entries: readers are
// served by older ones, and writers have the lead to wait out. Followers then take
// their time to sync, and learn of each commit with the next entry.
func (h *Host) unhurried(r *replica) bool {
	if r.leading == nil {
		return r.leaderUnhurried
	}
	return h.now >= r.leading.hurryUntil && h.now+tickInterval < r.readUntil && h.settings.Lead >= minUnhurriedLead
}

// hurry sees the next entry through without delay.
func (h *Host) hurry(r *replica) {
	r.leading.hurryUntil = max(r.leading.hurryUntil, h.now+tickInterval)
}

func (h *Host) handleClose(r *replica, m *message) {
	if r.state.members.withID(m.from) == nil {
		h.sendNews(r, m.node)
	}
	if r.leading == nil {
		h.send(m.node, m.reply(kindNotLeader))
		return
	}
	if h.noteReader(r, topology.Stamp(m.number)); m.flag {
		h.closeNow(r)
	}
}

func (h *Host) tickReaders(r *replica) {
	if len(r.waiters) > 0 {
		r.releaseWaiters(func(w waiter) bool { return h.now >= w.deadline })
	}
	switch {
	case len(r.waiters) > 0:
		h.noteReader(r, 0)
		if h.now >= r.askedAt+askInterval {
			h.askToClose(r)
		}
	case r.local.read.Load() && (r.leading != nil || h.now >= r.askedAt+remindInterval):
		r.local.read.Store(false)
		h.noteReader(r, 0)
		h.askToClose(r)
	}
}

// stampToClose returns what the leader's next entry closes, or 0. A range that
// nobody reads closes nothing, so its writes are not pushed into the future.
func (h *Host) stampToClose(r *replica) topology.Stamp {
	if h.now >= r.readUntil || r.state.frozen || r.log.lastIndex()-r.state.index >= maxClosingAhead {
		return 0
	}
	return max(h.config.Clock(), r.asked) + topology.Stamp(h.settings.Lead/h.config.ClockTick)
}
