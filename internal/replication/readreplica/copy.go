package readreplica

import (
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
)

const (
	// maxQueuedBytes bounds the entries that wait to be applied. A copy that is further behind is dropped.
	maxQueuedBytes = 32 << 20
	// Entries of up to inlineBytes are applied within a step. Up to jobBytes of larger ones make a
	// job, so that a flood into one range delays no other.
	inlineBytes = 16 << 10
	jobBytes    = 256 << 10
	// saveInterval is how often a copy lets the store tidy its rows away.
	saveInterval = 30 * time.Second
	// pieceGrace is how long a piece of a split has to show that it is read.
	pieceGrace = time.Second
)

// readReplica is this node's copy of a range.
type readReplica struct {
	subscription
	// load is set until data is. local is set from then on, and has no data if it is set before.
	load  *load
	data  statemachine.Range
	local *replica.Local
	// applied is the last entry that data holds, and queued those that follow it.
	applied     replica.Entry
	queued      []queuedEntry
	queuedBytes int
	// busy is set while a job uses the data.
	busy, dropped bool

	waiters []waiter
	savedAt time.Duration
	reads   rate
	// readAt is when the copy last had a reader, and readBelowAt when it last heard of a read replica's.
	readAt, readBelowAt time.Duration
}

type queuedEntry struct {
	replica.Entry
	bytes int
}

// startJob lends a copy's data to background work. finish runs only if the copy is still wanted.
func (h *Host) startJob(f *feed, work, finish func()) {
	c := f.readReplica
	c.busy = true
	h.background(h.config.Scheduler.Compute, work, func() {
		c.busy = false
		if c.dropped {
			h.leaving = slices.DeleteFunc(h.leaving, func(other *readReplica) bool { return other == c })
			c.release()
			return
		}
		finish()
		h.advance(f)
	})
}

// advance gives an idle copy its next work.
func (h *Host) advance(f *feed) {
	c := f.readReplica
	if c.load != nil && !c.busy && !c.dropped {
		h.continueLoad(f)
		return
	}
	for c.data != nil && !c.busy && !c.dropped {
		switch {
		case f.exporting && (len(c.queued) == 0 || c.applied.Index > f.base.index):
			h.startSnapshot(f, c.applied, c.data.Export())
		case c.applied.Oldest > c.local.Oldest() && c.local.RaiseOldest(c.applied.Oldest):
			// A copy that is dropped loses its Local at once, even during a job.
			oldest := c.local.Oldest()
			h.startJob(f, func() { c.data.Forget(oldest) }, func() {})
		case len(c.queued) == 0:
			return
		case c.queued[0].Range != c.applied.Range:
			h.applyChange(f)
		default:
			h.applyWrites(f)
		}
	}
}

// take removes entries from the queue, once the data holds them.
func (c *readReplica) take(count int) {
	// A voter that took over as feeder may have forgotten less than the one before.
	oldest := c.applied.Oldest
	c.applied = c.queued[count-1].Entry
	c.applied.Oldest, c.applied.Writes, c.applied.Pieces = max(oldest, c.applied.Oldest), nil, nil
	for _, e := range c.queued[:count] {
		c.queuedBytes -= e.bytes
	}
	c.queued = slices.Delete(c.queued, 0, count)
}

func applyEntries(data statemachine.Range, entries []queuedEntry) {
	for i := range entries {
		for _, w := range entries[i].Writes {
			data.Apply(w.Stamp, w.Command)
		}
	}
}

func (h *Host) applyWrites(f *feed) {
	c := f.readReplica
	count, size := 0, 0
	for count < len(c.queued) && size < jobBytes && c.queued[count].Range == c.applied.Range {
		size += c.queued[count].bytes
		count++
	}
	entries, data := c.queued[:count], c.data
	work := func() { applyEntries(data, entries) }
	finish := func() {
		c.take(count)
		c.local.Advance(c.applied)
		c.releaseWaiters(func(w waiter) bool { return w.stamp <= c.applied.Closed })
	}
	if size > inlineBytes {
		h.startJob(f, work, finish)
		return
	}
	work()
	finish()
}

// applyChange applies an entry that gives the range a new description. After a split the node
// follows every piece, until it is clear which are read.
func (h *Host) applyChange(f *feed) {
	c := f.readReplica
	e := c.queued[0].Entry
	for _, piece := range e.Pieces {
		if early := h.feed(piece.ID); early != nil {
			h.remove(early)
		}
	}
	c.take(1)
	e.Oldest = c.applied.Oldest
	h.republish(c, func() {
		if len(e.Pieces) > 0 {
			h.split(f, e)
		}
		c.local = replica.NewLocal(c.applied, c.data)
	})
}

func (h *Host) split(f *feed, e replica.Entry) {
	c := f.readReplica
	parts := []statemachine.Part{{ID: f.id, Span: e.Range.Span}}
	for _, piece := range e.Pieces {
		parts = append(parts, statemachine.Part{ID: piece.ID, Span: piece.Span})
	}
	data := c.data.Split(parts, func(error) {})
	unproven := h.now - h.config.Tuning.CoolAfter + pieceGrace
	c.data, f.usedAt = data[0], unproven
	for i, described := range e.Pieces {
		first := e.FirstOf(described)
		piece := h.add(&feed{id: described.ID, readReplica: &readReplica{
			subscription: subscription{feeder: c.feeder, depth: c.depth, wish: c.wish, stands: c.stands},
			data:         data[i+1], local: replica.NewLocal(first, data[i+1]), applied: first, savedAt: h.now,
		}})
		piece.restartAt(first)
		piece.usedAt = unproven
		h.inheritChildren(piece, f)
	}
}

// republish runs change while no reader has the copy pinned, and shows readers the Local that it sets, if any.
func (h *Host) republish(c *readReplica, change func()) {
	publish := func() {
		c.local = nil
		change()
		h.publishCopies()
	}
	if c.local == nil {
		publish()
	} else {
		c.local.Retire(publish)
	}
	c.releaseWaiters(func(waiter) bool { return true })
}

func (h *Host) dropCopy(c *readReplica) {
	c.dropped = true
	h.republish(c, func() {})
	if c.busy {
		h.leaving = append(h.leaving, c)
	} else {
		c.release()
	}
}

func (c *readReplica) release() {
	if c.load != nil {
		c.load.staging.Abort()
	} else if c.data != nil {
		c.data.Drop(func(error) {})
	}
}

func (h *Host) tickReadReplica(f *feed) {
	c := f.readReplica
	if c.local != nil {
		reads := c.local.TakeReads()
		if reads > 0 {
			c.demand.Reads, c.readAt = c.demand.Reads+reads, h.now
			c.reads.add(h.now, reads)
		}
		// Each read pays for a while, so that a chance burst does not keep a copy that is seldom read.
		keepAbove := max(h.config.Tuning.FewestReads*2, min(c.wish.reads, h.config.Tuning.ProfitableReads)) / 3
		f.usedAt = min(f.usedAt+time.Duration(float64(reads)/keepAbove*float64(time.Second)), h.now)
		c.releaseWaiters(func(w waiter) bool { return h.now >= w.deadline })
	}
	if reason := h.unwanted(f); reason != "" {
		h.giveUp(f, reason)
		return
	}
	h.tickSubscription(f)
	switch {
	case f.removed:
	case c.load != nil:
		h.tickLoad(f)
	case c.data != nil:
		if !c.busy && h.now-c.savedAt >= saveInterval {
			c.savedAt = h.now
			h.startJob(f, func() { c.data.Save(nil, func(error) {}) }, func() {})
		}
	}
}

// maxDiskBytes bounds what a copy keeps on disk, where nothing expires. Past that it is dropped, and loaded anew.
const maxDiskBytes = 1 << 30

// unwanted returns why a copy should go, or "".
func (h *Host) unwanted(f *feed) string {
	tuning, idle := &h.config.Tuning, h.now-f.usedAt
	// The nodes of a tree grow alike, and must not all start again at once.
	diskLimit := maxDiskBytes + int64(h.config.Node.Hash(0)%(maxDiskBytes/2))
	switch {
	case f.stands() && idle > pieceGrace && h.config.Crowded():
		return "the node is short of memory"
	case !f.stands() && len(f.children) == 0 && (idle > tuning.CoolAfter || idle > pieceGrace && h.config.Crowded()):
		return "it has cooled"
	case h.diskBytes(f.readReplica) > diskLimit:
		return "its history has grown too large"
	case h.config.Store.Err() != nil:
		return "its store has failed"
	case f.started() && len(h.config.Replicas.Overlapping(f.head.Range.Span, nil)) > 0:
		return "the node has a replica now"
	}
	return ""
}

// giveUp ends a read replica.
func (h *Host) giveUp(f *feed, reason string) {
	if f.started() {
		h.config.Logger.Info("drops the copy of a range", "range", f.id, "reason", reason)
	}
	h.remove(f)
}

func (h *Host) diskBytes(c *readReplica) int64 {
	if c.data == nil {
		return 0
	}
	_, bytes := h.config.Store.Size(c.data)
	return bytes
}
