package readreplica

import (
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

const (
	// childTimeout is how long a read replica is fed without a report.
	childTimeout = 5 * time.Second
	// maxKeptBytes bounds a feed's recent entries.
	maxKeptBytes = 8 << 20
	// fewFeeds is the most ranges whose entries a node passes on to standing copies one by one.
	fewFeeds = 3
)

// feed is one range's entries as they pass through this node, from its replica or from its feeder.
type feed struct {
	id topology.RangeID
	// readReplica is nil if the entries come from the node's replica.
	readReplica *readReplica
	// head is the newest entry, without its writes. Its Range is nil until the feed has started.
	head replica.Entry
	// recent holds the entries after base.
	base        entryID
	recent      []keptEntry
	recentBytes int

	children []*child
	// suitors holds when the last few nodes subscribed, or said that another voter feeds them.
	suitors [crowd]suitor
	// Until servedUntil, the range is known to have a standing copy, which another voter may feed.
	servedUntil time.Duration
	// nextChild is the one that the next subscriber is sent on to.
	nextChild int
	// waiting holds the subscriptions that need the feed to start or to catch up, or a snapshot to begin.
	waiting []*message
	// unhelped holds those of late copies for which the feed had nothing newer.
	unhelped []*message
	// snapshot, unless it is nil, is what new read replicas start from.
	snapshot  *snapshot
	exporting bool
	// tooLargeUntil is set when a snapshot had to be given up for its size.
	tooLargeUntil time.Duration

	// usedAt is when the feed was last needed, and renewAt when the replica is next told so.
	usedAt, renewAt time.Duration
	// awaited is the highest stamp that a reader here or below has waited for.
	awaited topology.Stamp
	removed bool
}

type entryID struct{ index, term uint64 }

type keptEntry struct {
	term    uint64
	encoded []byte
	at      time.Duration
}

// child is a read replica that this node feeds.
type child struct {
	node    topology.NodeID
	heardAt time.Duration
	// due is the feed's head at the child's last report. By the next, it should have that entry.
	due uint64
	// snapshot is set while the child loads it. It has pulled chunks, and has been sent sent. Either last rose at sentAt.
	snapshot     *snapshot
	pulled, sent int
	sentAt       time.Duration
	// resends counts the times that chunks were sent again.
	resends int
	// stands means that it is a standing copy.
	stands bool
	// One that may doze wants marks until awakeUntil, and until they have closed awaited. owesMark means that it was woken before this feed had one.
	mayDoze, owesMark bool
	awakeUntil        time.Duration
	awaited           topology.Stamp
}

func (f *feed) started() bool { return f.head.Range != nil }

// restartAt makes e the feed's only entry.
func (f *feed) restartAt(e replica.Entry) {
	e.Writes, e.Pieces, e.OnlyCloses = nil, nil, false
	f.head, f.base, f.recent, f.recentBytes, f.snapshot = e, entryID{e.Index, e.Term}, nil, 0, nil
}

// holds reports whether the feed has every entry after the given one.
func (f *feed) holds(id entryID) bool {
	return id == f.base || id.index > f.base.index && id.index <= f.head.Index && f.recent[id.index-f.base.index-1].term == id.term
}

// isBehind reports whether an entry is newer than the head. A recovery gives out the indexes of lost entries again.
func (f *feed) isBehind(e replica.Entry) bool {
	return replica.MayBeRecoveredBetween(f.head.Term, e.Term) || e.Index > f.head.Index && !replica.MayBeRecoveredBetween(e.Term, f.head.Term)
}

// isUndercutBy reports whether the next entry has a write under what the feed has closed. Only restarts
// of most of the range's voters lead to that.
func (f *feed) isUndercutBy(e *replica.Entry) bool {
	return len(e.Writes) > 0 && e.Writes[0].Stamp <= f.head.Closed
}

// isAheadOf reports whether the feed has more entries than a subscriber, or has closed more.
func (f *feed) isAheadOf(m *message) bool {
	return f.head.Index > m.index || f.head.Index == m.index && f.head.Closed > topology.Stamp(m.number)
}

func (f *feed) closedMessage() message {
	head := &f.head
	return message{kind: kindClosed, rangeID: f.id, index: head.Index, term: head.Term, number: uint64(head.Closed), node: head.Leader, flag: head.Ahead}
}

// raiseClosed passes on that the head closes more than it did.
func (h *Host) raiseClosed(f *feed, closed topology.Stamp, spare time.Duration) {
	before := f.head.Closed
	f.head.Closed = closed
	for _, c := range f.children {
		if !c.dozes(h.now, before) {
			h.queue(c.node, f.closedMessage(), false)
		}
	}
	h.flushFor(f, before, spare)
	for _, c := range f.children {
		c.owesMark = false
	}
}

// flushFor hurries what a feed has queued since it had closed before, if a reader may gain from that.
// Anything else leaves with the next frame or tick.
func (h *Host) flushFor(f *feed, before topology.Stamp, spare time.Duration) {
	switch {
	case !slices.ContainsFunc(f.children, func(c *child) bool { return !c.dozes(h.now, before) }) || f.head.Closed <= before || !f.head.Ahead && f.awaited <= before:
	case f.awaited <= before && f.readReplica == nil && f.children[0].stands && len(h.feeds) > fewFeeds:
		h.flushTogether()
	case f.awaited <= before:
		h.flushWithin(spare)
	default:
		h.flushSoon()
	}
}

// extend passes on the entry that follows the head.
func (h *Host) extend(f *feed, e replica.Entry, encoded []byte) {
	if e.Range.Span != f.head.Range.Span || replica.MayBeRecoveredBetween(f.head.Term, e.Term) {
		f.snapshot = nil
	}
	before := f.head
	e.Writes, e.Pieces, e.Closed = nil, nil, max(e.Closed, f.head.Closed)
	f.head, f.recent, f.recentBytes = e, append(f.recent, keptEntry{e.Term, encoded, h.now}), f.recentBytes+len(encoded)
	for _, c := range f.children {
		h.queue(c.node, message{kind: kindEntry, rangeID: f.id, payload: encoded}, c.dozes(h.now, before.Closed) && e.Range == before.Range)
	}
	if h.flushFor(f, before.Closed, 0); e.Range != before.Range || e.Ahead != before.Ahead {
		h.flushSoon()
	}
	for len(f.recent) > 0 && (f.recentBytes > maxKeptBytes || h.now-f.recent[0].at > h.config.Tuning.KeepEntries && !f.exporting) {
		f.base, f.recentBytes = entryID{f.base.index + 1, f.recent[0].term}, f.recentBytes-len(f.recent[0].encoded)
		f.recent[0] = keptEntry{}
		f.recent = f.recent[1:]
	}
}

// sendEntriesAfter needs index to be the base or a later entry.
func (h *Host) sendEntriesAfter(f *feed, c *child, index uint64) {
	for _, kept := range f.recent[index-f.base.index:] {
		h.send(c.node, message{kind: kindEntry, rangeID: f.id, payload: kept.encoded})
	}
	h.send(c.node, f.closedMessage())
}

func (f *feed) child(node topology.NodeID) *child {
	if i := slices.IndexFunc(f.children, func(c *child) bool { return c.node == node }); i >= 0 {
		return f.children[i]
	}
	return nil
}

func (f *feed) removeChild(node topology.NodeID) {
	f.children = slices.DeleteFunc(f.children, func(c *child) bool { return c.node == node })
}

func (h *Host) dismissChildren(f *feed) {
	for _, c := range f.children {
		h.send(c.node, message{kind: kindGone, rangeID: f.id})
	}
	f.children = nil
}

// depth is how many hops the feed is from a voter.
func (f *feed) depth() int {
	if f.readReplica == nil {
		return 0
	}
	return f.readReplica.depth
}

// data returns the replica's or the copy's data, or nil. Only its goroutine-safe methods may be used.
func (h *Host) data(f *feed) statemachine.Range {
	if f.readReplica != nil {
		return f.readReplica.data
	}
	if local := h.config.Replicas.LookupID(f.id); local != nil {
		return local.Data
	}
	return nil
}

func (h *Host) addReplicaFeed(id topology.RangeID) *feed {
	f := h.add(&feed{id: id})
	h.renew(f)
	return f
}

func (h *Host) handleFromChild(f *feed, m *message) {
	var c *child
	if f != nil {
		c = f.child(m.from)
	}
	switch {
	case c == nil && m.kind != kindLeave:
		h.send(m.from, message{kind: kindGone, rangeID: m.rangeID})
	case c == nil:
	case m.kind == kindLeave:
		f.removeChild(m.from)
	case m.kind == kindPull:
		c.heardAt = h.now
		h.handlePull(f, c, m)
	default:
		h.handleReport(f, c, m)
	}
}

func (h *Host) handleReport(f *feed, c *child, m *message) {
	h.addDemand(f, m.demand)
	h.noteDozing(f, c, m)
	if m.demand.Stamp > topology.Stamp(m.number) {
		// What its readers wait for may be queued.
		h.flushSoon()
	}
	lost := m.flag
	if h.now-c.heardAt >= reportInterval/2 && (!c.mayDoze || h.now-c.heardAt > dozeInterval+tickInterval) {
		lost, c.due, c.heardAt = lost || m.index < c.due, f.head.Index, h.now
	}
	switch closed := topology.Stamp(m.number); {
	case m.index == f.head.Index && closed < min(m.demand.Stamp, f.head.Closed):
		h.send(c.node, f.closedMessage())
	case !lost || m.index >= f.head.Index:
	case m.index >= f.base.index:
		h.sendEntriesAfter(f, c, m.index)
	default:
		f.removeChild(c.node)
		h.send(c.node, message{kind: kindGone, rangeID: f.id})
	}
}

func (h *Host) tickChildren(f *feed) {
	f.children = slices.DeleteFunc(f.children, func(c *child) bool { return h.now-c.heardAt > childTimeout })
	if s := f.snapshot; s != nil && s.whole && h.now-s.began > snapshotShared {
		f.snapshot = nil
	}
}
