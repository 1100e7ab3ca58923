package readreplica

import (
	"time"

	"shoal/internal/values/topology"
)

// A copy with no readers, of its own or below it, is idle. It gets its entries in answer to its reports, which
// all of a node's copies make together, and applies them in bulk. Its first reader waits one round trip for each idle feeder.

const (
	// A feeder takes a copy for idle once it has reported no reader for idleAfter. The copy assumes so a report earlier.
	idleAfter = time.Second
	// wakeTime is how long a copy that was idle may keep readers waiting, before that says anything of the lead or its feeder.
	wakeTime = 75 * time.Millisecond
	// maxUnsentBytes is well short of what a feed keeps.
	maxUnsentBytes = maxKeptBytes / 8
)

func (m *message) tellsOfReaders() bool {
	return m.demand.Reads > 0 || m.demand.Stamp > topology.Stamp(m.number)
}

// keepsUp reports whether a child is sent each entry and mark as it comes.
func (h *Host) keepsUp(c *child) bool { return h.now < c.readUntil && c.unsent == 0 }

// passOn gives a child the feed's newest entry, or leaves it for later.
func (h *Host) passOn(f *feed, c *child, encoded []byte, urgent bool) {
	if h.keepsUp(c) {
		h.queue(c.node, message{kind: kindEntry, rangeID: f.id, payload: encoded})
		return
	}
	c.unsent, c.unsentBytes = c.unsent+1, c.unsentBytes+len(encoded)
	if urgent || c.unsentBytes > maxUnsentBytes {
		h.sendUnsent(f, c)
	}
}

// sendUnsent leaves a gap, which the child reports, if the feed no longer has them all.
func (h *Host) sendUnsent(f *feed, c *child) {
	h.sendEntriesAfter(f, c, max(f.head.Index-c.unsent, f.base.index))
}

// answerIdle takes a child's report, and sends what the child has missed by being idle.
func (h *Host) answerIdle(f *feed, c *child, report *message) {
	if c.unsent > 0 || report.tellsOfReaders() && !h.keepsUp(c) {
		h.sendUnsent(f, c)
	}
	if report.tellsOfReaders() {
		c.readUntil = h.now + idleAfter
	}
}

// defersWrites reports whether a copy should gather more entries before it applies them.
func (h *Host) defersWrites(f *feed) bool {
	c := f.readReplica
	return c.stands && h.now-c.readAt > idleAfter && c.queuedBytes < jobBytes && len(c.queued) < maxDeferred && f.head.Range == c.applied.Range && !f.exporting
}

// maxDeferred bounds the small entries and marks that an idle copy gathers.
const maxDeferred = 256
