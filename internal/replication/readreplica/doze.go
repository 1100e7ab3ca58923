package readreplica

import (
	"slices"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Most standing copies are seldom read, and a mark at every beat would be nearly all that they cost. So such a copy dozes: it gets its
// entries in bulk, and no marks. A read wakes it for a moment, which takes no longer than getting the read's stamp.

const (
	// A read wakes a copy for nudgeFor. It gets at least one mark, however long that takes.
	nudgeFor = 4 * time.Millisecond
	// One with steadyReads a second stays awake for steadyFor.
	steadyReads, steadyFor = 20, 4 * reportInterval
	// A copy that dozes reports only every dozingReportInterval.
	dozingReportInterval = 4 * reportInterval
	// What is queued for copies that doze leaves every dozeInterval, or once it is dozeBytes.
	dozeInterval, dozeBytes = 3 * tickInterval, 32 << 10
)

// Expect says that a read of a key is about to get a stamp, which will probably be no higher than the given one.
// A range that closes on demand is asked for that meanwhile.
func (h *Host) Expect(key keys.Key, stamp topology.Stamp) {
	rest := h.copies.Load().from(key)
	if len(rest) == 0 || rest[0].Range.Span.Start > key {
		return
	}
	id := rest[0].Range.ID
	h.config.Scheduler.Run(func() {
		h.now = h.config.Scheduler.Now()
		switch f := h.feed(id); {
		case f == nil || !f.stands() || f.head.Closed >= stamp:
		case !f.head.Ahead:
			h.addDemand(f, replica.Demand{Stamp: stamp})
		case h.wake(f, nudgeFor):
			h.report(f, false)
		}
	})
}

// mayDoze reports whether the feed's reports ask for marks only for a while.
func (f *feed) mayDoze() bool {
	return f.stands() && !slices.ContainsFunc(f.children, func(c *child) bool { return !c.mayDoze })
}

// wake keeps a copy awake for about so long, and reports whether its feeder must be told.
func (h *Host) wake(f *feed, length time.Duration) bool {
	c := f.readReplica
	if !f.mayDoze() || c.awakeUntil-h.now >= length/2 {
		return false
	}
	if h.now > c.awakeUntil {
		c.wokenAt = h.now
	}
	c.awakeUntil = h.now + length
	return true
}

// awakeFor returns how long a report asks for marks.
func (h *Host) awakeFor(f *feed) time.Duration {
	c := f.readReplica
	if c.reads.add(h.now, 0) >= steadyReads || !f.mayDoze() {
		c.awakeUntil = h.now + steadyFor
	}
	return max(c.awakeUntil-h.now, 0)
}

// reportPause returns the time between a copy's usual reports.
func (h *Host) reportPause(f *feed) time.Duration {
	if f.mayDoze() && h.now >= f.readReplica.awakeUntil && f.readReplica.reads.add(h.now, 0) < steadyReads {
		return dozingReportInterval
	}
	return reportInterval
}

// noteDozing takes that part of a child's report.
func (h *Host) noteDozing(f *feed, c *child, m *message) {
	dozed, length := c.mayDoze && h.now >= c.awakeUntil, time.Duration(m.hops)*time.Millisecond
	c.mayDoze, c.awakeUntil, c.awaited = m.urgent, h.now+length, m.demand.Stamp
	if length > 0 && f.head.Ahead && h.wake(f, length) {
		h.report(f, false)
	}
	// One that waits for a stamp has a use only for what closes that. Any other may wake for a mark, or for a subscriber that is ahead of it.
	behind, unmet := m.index < f.head.Index, topology.Stamp(m.number) < c.awaited
	fresh := f.head.Ahead && (f.readReplica == nil || !f.readReplica.isWaking())
	c.owesMark = c.owesMark || dozed && length > 0 && f.head.Ahead && !fresh
	if c.mayDoze && behind && unmet && c.awaited <= f.head.Closed || dozed && length > 0 && (fresh || behind && !unmet) {
		// This takes along the entries that are queued for it.
		h.send(c.node, f.closedMessage())
	}
}

// isWaking reports whether a copy has had nothing from its feeder since it dozed. That its readers wait then says nothing of the lead.
func (c *readReplica) isWaking() bool { return c.entryAt < c.wokenAt }

// dozes reports whether a child has no use yet for what raises its feed from before.
func (c *child) dozes(now time.Duration, before topology.Stamp) bool {
	return c.mayDoze && !c.owesMark && now >= c.awakeUntil && c.awaited <= before
}
