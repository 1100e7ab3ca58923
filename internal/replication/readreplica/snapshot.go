package readreplica

import (
	"errors"
	"io"
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
)

const (
	// snapshotShared is how long new read replicas start from the same snapshot. Making one costs far
	// more than sending it.
	snapshotShared = time.Second
	// chunksInFlight bounds those that a read replica has been sent and has not confirmed.
	chunksInFlight = 12
	// Up to chunksPerJob are made in one go, since each step of an overloaded voter waits behind its readers.
	// The first jobs are shorter, so that sending starts early.
	chunksPerJob = 8
	// resendAfter is how long chunks count as on their way. They are far more often slow than lost, and
	// sending them again slows them further, so it doubles each time.
	resendAfter = time.Second
	// pullTimeout is how long a read replica waits for a chunk before it asks again, and loadTimeout
	// how long before it gives up.
	pullTimeout = 250 * time.Millisecond
	loadTimeout = 5 * time.Second
	// urgentBacklog is the queue of reads at which a voter is of less use to readers than a copy that is
	// still loading.
	urgentBacklog = 10 * time.Millisecond
	// tooLargeFor is how long a range whose snapshot was too large is left alone.
	tooLargeFor = time.Minute
)

// snapshot is a range as of one entry. Its chunks are passed on as they are made or received, so a
// whole tree loads at once.
type snapshot struct {
	number uint64
	of     replica.Entry
	began  time.Duration
	chunks [][]byte
	bytes  int64
	// whole says that the last chunk, which is empty, is there.
	whole bool
	// urgent says that the voter which made it was overloaded.
	urgent bool
}

func (s *snapshot) entry() entryID { return entryID{s.of.Index, s.of.Term} }

// addChunk passes a chunk on to the read replicas that wait for it.
func (h *Host) addChunk(f *feed, s *snapshot, chunk []byte, last bool) {
	s.chunks, s.bytes, s.whole = append(s.chunks, chunk), s.bytes+int64(len(chunk)), last
	h.reviewUrgency(f, s)
	for _, c := range f.children {
		if c.snapshot == s {
			h.sendChunks(f, c)
		}
	}
}

// reviewUrgency makes a read replica's readers wait for an urgent snapshot, by showing them a copy that has
// closed nothing. Their requests would only be refused, and slow the voter that has to make it.
func (h *Host) reviewUrgency(f *feed, s *snapshot) {
	switch c := f.readReplica; {
	case c == nil:
		s.urgent = s.urgent || h.config.Backlog() >= urgentBacklog
	case s.urgent && c.local == nil && !c.dropped && c.wish.reads > 0:
		h.republish(c, func() { c.local = replica.NewLocal(replica.Entry{Range: s.of.Range}, nil) })
	}
}

// export begins a snapshot for the waiting subscriptions.
func (h *Host) export(f *feed) {
	if f.exporting {
		return
	}
	f.exporting = true
	if f.readReplica != nil {
		h.advance(f)
		return
	}
	h.jobs++
	h.config.Replicas.Export(f.id, func(e replica.Entry, export statemachine.Export) {
		h.post(func() {
			h.jobs--
			if export != nil && !f.removed {
				h.catchUp(f, e)
			}
			h.startSnapshot(f, e, export)
			h.checkIdle()
		})
	})
}

// startSnapshot takes an export, which is nil if the replica is gone.
func (h *Host) startSnapshot(f *feed, of replica.Entry, export statemachine.Export) {
	f.exporting = false
	s := &snapshot{number: h.random.Uint64(), of: of, began: h.now}
	if export != nil && !f.removed && f.holds(s.entry()) {
		f.snapshot = s
		h.admitWaiting(f)
		h.makeChunks(f, s, export)
		return
	}
	if export != nil {
		export.Close()
	}
	for _, m := range f.waiting {
		h.send(m.from, message{kind: kindGone, rangeID: f.id})
	}
	f.waiting = nil
}

func nextChunks(export statemachine.Export, count int) (chunks [][]byte, _ error) {
	for range count {
		chunk, err := export.Next()
		if err != nil {
			return chunks, err
		}
		chunks = append(chunks, chunk)
	}
	return chunks, nil
}

func (h *Host) makeChunks(f *feed, s *snapshot, export statemachine.Export) {
	var chunks [][]byte
	var err error
	count := min(1+len(s.chunks), chunksPerJob)
	h.background(h.config.Scheduler.Go, func() { chunks, err = nextChunks(export, count) }, func() {
		for _, chunk := range chunks {
			h.addChunk(f, s, chunk, false)
		}
		loading := func(c *child) bool { return c.snapshot == s }
		tooLarge := s.bytes > h.config.Tuning.MaxBytes/2
		if err == nil && !tooLarge && slices.ContainsFunc(f.children, loading) {
			h.makeChunks(f, s, export)
			return
		}
		export.Close()
		if errors.Is(err, io.EOF) && !tooLarge {
			h.addChunk(f, s, nil, true)
			return
		}
		if f.snapshot == s {
			f.snapshot = nil
		}
		if tooLarge {
			f.tooLargeUntil = h.now + tooLargeFor
		}
		for _, c := range f.children {
			if loading(c) {
				h.send(c.node, message{kind: kindDecline, rangeID: f.id, flag: tooLarge})
			}
		}
		f.children = slices.DeleteFunc(f.children, loading)
	})
}

func (h *Host) offerSnapshot(f *feed, c *child) {
	s := f.snapshot
	c.snapshot, c.pulled = s, -chunksInFlight
	h.reviewUrgency(f, s)
	h.send(c.node, message{kind: kindOffer, rangeID: f.id, number: s.number, hops: f.depth(), urgent: s.urgent, payload: encodeEntry(&s.of, nil)})
	h.sendEntriesAfter(f, c, s.of.Index)
}

func (h *Host) handlePull(f *feed, c *child, m *message) {
	s := c.snapshot
	if s == nil || s.number != m.number || m.index > uint64(len(s.chunks)) {
		return
	}
	if int(m.index) > c.pulled {
		c.pulled, c.sentAt = int(m.index), h.now
	}
	if m.flag && h.now-c.sentAt >= resendAfter<<c.resends {
		c.sent, c.resends = c.pulled, c.resends+1
	}
	if s.whole && c.pulled == len(s.chunks) {
		c.snapshot = nil
		return
	}
	h.sendChunks(f, c)
}

func (h *Host) sendChunks(f *feed, c *child) {
	for s := c.snapshot; c.sent < min(len(s.chunks), c.pulled+chunksInFlight); c.sent++ {
		c.sentAt = h.now
		h.sendBulk(c.node, message{
			kind: kindChunk, rangeID: f.id, number: s.number, index: uint64(c.sent),
			flag: s.whole && c.sent == len(s.chunks)-1, urgent: s.urgent, payload: s.chunks[c.sent],
		})
	}
}

// load is a snapshot on its way into a copy.
type load struct {
	*snapshot
	staging statemachine.Import
	// staged counts the chunks that staging has.
	staged int
	// early holds the chunks that have overtaken another, by their index.
	early             map[uint64]*message
	chunkAt, pulledAt time.Duration
}

// acceptOffer starts the read replica afresh from a snapshot.
func (h *Host) acceptOffer(f *feed, m *message) {
	of, err := decodeEntry(m.payload, nil)
	if err != nil || f.started() && !f.isBehind(of) {
		h.send(m.from, message{kind: kindLeave, rangeID: f.id})
		return
	}
	staging, err := h.config.Store.Import(of.Range)
	if err != nil {
		h.config.Logger.Warn("cannot keep a copy of a hot range", "range", f.id, "error", err)
		h.interests.postpone(f.id, h.now+tooLargeFor)
		h.remove(f)
		return
	}
	// Copies share the blocks of their store, so even a split that is still to be applied is in the way.
	for _, other := range h.feeds {
		if other != f && other.readReplica != nil && other.started() && other.readReplica.applied.Range.Span.Overlaps(of.Range.Span) {
			h.remove(other)
		}
	}
	h.adoptFeeder(f, m)
	h.dismissChildren(f)
	old := f.readReplica
	h.dropCopy(old)
	f.restartAt(of)
	f.exporting, f.usedAt, f.snapshot = false, h.now, &snapshot{number: m.number, of: of, began: h.now, urgent: m.urgent}
	f.readReplica = &readReplica{subscription: old.subscription, applied: of, load: &load{snapshot: f.snapshot, staging: staging, early: map[uint64]*message{}, chunkAt: h.now}}
	h.reviewUrgency(f, f.snapshot)
	h.pull(f, false)
	h.admitWaiting(f)
}

func (h *Host) pull(f *feed, again bool) {
	l := f.readReplica.load
	l.pulledAt = h.now
	h.tellFeeder(f, message{kind: kindPull, number: l.number, index: uint64(len(l.chunks)), flag: again})
}

func (h *Host) handleChunk(f *feed, m *message) {
	l := f.readReplica.load
	if l == nil || l.whole || l.number != m.number || m.index-uint64(len(l.chunks)) >= chunksInFlight {
		return
	}
	l.chunkAt, l.urgent = h.now, l.urgent || m.urgent
	if m.index > uint64(len(l.chunks)) {
		l.early[m.index] = m
		return
	}
	for ; m != nil; m = l.early[uint64(len(l.chunks))] {
		delete(l.early, m.index)
		h.addChunk(f, l.snapshot, m.payload, m.flag)
	}
	h.pull(f, false)
	h.advance(f)
}

// continueLoad stages the chunks that have come, and installs the copy after the last.
func (h *Host) continueLoad(f *feed) {
	c := f.readReplica
	l := c.load
	chunks := l.chunks[l.staged:]
	if l.whole {
		chunks = chunks[:len(chunks)-1]
	}
	// Dropping an older copy deletes the span's history, so that comes first.
	inTheWay := func(old *readReplica) bool { return old.applied.Range.Span.Overlaps(l.of.Range.Span) }
	switch {
	case len(chunks) > 0:
		var err error
		h.startJob(f, func() {
			for i := 0; i < len(chunks) && err == nil; i++ {
				err = l.staging.Add(chunks[i])
			}
		}, func() {
			l.staged += len(chunks)
			if err != nil {
				h.config.Logger.Warn("cannot load a copy of a hot range", "range", f.id, "error", err)
				h.remove(f)
			}
		})
	case l.whole && !slices.ContainsFunc(h.leaving, inTheWay):
		c.data, c.load, c.savedAt = l.staging.Install(nil, nil, func(error) {}), nil, h.now
		h.counters.snapshots.Add(1)
		h.config.Logger.Info("follows a range", "range", f.id, "feeder", c.feeder, "depth", c.depth, "bytes", l.bytes, "took", h.now-l.began)
		// The entries that came meanwhile go first, so that readers do not find the new copy late.
		for len(c.queued) > 0 && c.queuedBytes <= jobBytes && c.queued[0].Range == c.applied.Range {
			applyEntries(c.data, c.queued[:1])
			c.take(1)
		}
		h.republish(c, func() { c.local = replica.NewLocal(c.applied, c.data) })
		h.advance(f)
	}
}

func (h *Host) tickLoad(f *feed) {
	switch l := f.readReplica.load; {
	case l.whole:
		h.advance(f)
	case h.now-l.chunkAt > loadTimeout:
		h.giveUp(f, "the snapshot stalled")
	case h.now-l.pulledAt > pullTimeout:
		h.pull(f, true)
	}
}
