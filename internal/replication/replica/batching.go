package replica

import "time"

// In a large cluster a node holds few ranges, so a frame or a sync seldom serves more than one. There
// a range that closes ahead is batched: its appends, answers and commits wait for each node's next
// tick, which makes one sync and then sends one frame to each peer. An entry then takes up to two
// ticks to be known everywhere, so the range's lead is the limit.
const (
	// minBatchedLead covers the tick that an entry closes, and those two.
	minBatchedLead = 4 * tickInterval
	// A range with promptReads a second is not batched, since its followers need part of the lead.
	promptReads = 3 * aheadAloneReads
	// batchedSaving is how many times fewer packets a batched tick takes.
	batchedSaving = 4
	// promptLinger is how long a range stays prompt after a large write.
	promptLinger = time.Second
)

// mayBatch reports whether the settings and this node's speed leave time for batching.
func (h *Host) mayBatch() bool {
	return h.settings.Batch && h.settings.Lead >= minBatchedLead+h.liveness.lag.current && h.ledBefore.ahead+h.ledBefore.batched <= closesPerTick
}

// chooseBatching is the leader's decision, which its appends carry to the other members.
func (c *closer) chooseBatching() {
	r, control := c.replica, &c.control
	c.batched = r.host.mayBatch() && c.closesAhead() && !r.leading.administering && r.host.now >= c.promptUntil &&
		control.reads < promptReads && control.urgentWrites < waitedForWrites
}

// isBatched reports whether the replica's appends and answers may wait for the tick.
func (c *closer) isBatched() bool { return c.batched && c.closesAhead() }

// sendDue starts the write and sends the frames that may not wait any longer. After a tick that is
// all of them, but they wait for the tick's own sync, so as to take its answers along.
func (h *Host) sendDue() {
	d, f := &h.disk, &h.frames
	if d.awaited || h.ticked || !h.settings.Batch {
		started := d.startWrite()
		f.held = f.held || started && h.ticked && h.settings.Batch
	}
	f.due, h.ticked = f.due || h.ticked, false
	for _, p := range h.liveness.peers {
		if p.prompt || !f.held && (p.owed || f.due && len(p.outbox) > 0) {
			f.sendFrame(p)
		}
	}
	f.due = f.due && f.held
}
