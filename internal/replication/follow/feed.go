package follow

import (
	"hash/crc32"
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// childTimeout is how long a follower is fed without a report.
	childTimeout = 5 * time.Second
	// maxKeptBytes bounds a feed's recent entries.
	maxKeptBytes = 8 << 20
	// fewFeeds is the most ranges whose entries a standing copy that voters feed passes on one by one.
	fewFeeds = 3
	// maxHops bounds the nodes that one subscription is passed through.
	maxHops = 8
	// hotLoad is the milliseconds a second of reads at which a voter is glad of any follower.
	hotLoad = 100
	// crowd is how many nodes that follow a range, or ask to, show that it is hot. Its voters' own reads
	// may not: they are few once copies serve, and while nodes hold theirs back.
	crowd = 6
	// These are about a line's. A larger range is copied only for more reads, and from twice
	// that size only if they last: its hot line is usually cut out first.
	lineBytes, lineSensors = 6 << 20, 10_000
)

// feed is one range's entries as they pass through this node, from its replica or from its feeder.
type feed struct {
	id topology.RangeID
	// follower is nil if the entries come from the node's replica.
	follower *follower
	// head is the newest entry, without its writes. Its Range is nil until the feed has started.
	head replica.Entry
	// recent holds the entries after base.
	base        entryID
	recent      []keptEntry
	recentBytes int

	children []*child
	// suitors holds when the last few nodes subscribed, or said that another voter feeds them.
	suitors [crowd]suitor
	// nextChild is the one that the next subscriber is sent on to.
	nextChild int
	// waiting holds the subscriptions that need the feed to start or to catch up, or a snapshot to begin.
	waiting []*message
	// snapshot, unless it is nil, is what new followers start from.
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

// child is a follower that this node feeds.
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
	// From readUntil the child is idle. It then has yet to be sent the last unsent entries.
	readUntil   time.Duration
	unsent      uint64
	unsentBytes int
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
		if h.keepsUp(c) {
			h.queue(c.node, f.closedMessage())
		}
	}
	h.flushFor(f, before, spare)
}

// flushFor hurries what a feed has queued since it had closed before, if a reader may gain from that.
// Anything else leaves with the next frame or tick.
func (h *Host) flushFor(f *feed, before topology.Stamp, spare time.Duration) {
	switch {
	case len(f.children) == 0 || f.head.Closed <= before || !f.head.Ahead && f.awaited <= before:
	case f.awaited <= before && f.stands() && f.depth() == 1 && len(h.feeds) > fewFeeds:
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
		h.passOn(f, c, encoded, e.Range != before.Range)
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
	c.unsent, c.unsentBytes = 0, 0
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
	if f.follower == nil {
		return 0
	}
	return f.follower.depth
}

// data returns the replica's or the copy's data, or nil. Only its goroutine-safe methods may be used.
func (h *Host) data(f *feed) statemachine.Range {
	if f.follower != nil {
		return f.follower.data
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

// handleSubscriber takes a subscription, or word that one may come.
func (h *Host) handleSubscriber(f *feed, m *message) {
	if f == nil && h.config.Replicas.LookupID(m.rangeID) != nil {
		f = h.addReplicaFeed(m.rangeID)
	}
	if in := wire.NewReader(m.payload); f == nil && in.Len() > 0 {
		wanted := topology.ReadRange(&in)
		if in.Err() != nil {
			return
		}
		if c := h.splitting(wanted); c != nil {
			c.early = append(c.early, m)
			return
		}
		h.follow(wanted, wish{reads: float64(m.demand.Reads), lasting: m.flag, forStanding: m.urgent})
		f = h.feed(m.rangeID)
	}
	if f != nil && f.follower == nil && (m.kind == kindStandby || m.index == 0 && m.hops == 0) {
		f.usedAt = h.now
		f.noteSuitor(suitor{m.from, h.now + 2*askAgainAfter})
	}
	switch {
	case f == nil && m.kind == kindSubscribe:
		h.send(m.from, message{kind: kindGone, rangeID: m.rangeID})
	case f != nil && m.kind == kindSubscribe:
		h.subscribe(f, m)
	}
}

func (h *Host) subscribe(f *feed, m *message) {
	if c := f.child(m.from); c != nil && (c.snapshot != nil && c.pulled >= 0 || m.demand.Stamp != 0) {
		// The subscription was under way twice, and the follower is being fed already.
		return
	}
	f.removeChild(m.from)
	f.waiting = slices.DeleteFunc(f.waiting, func(other *message) bool { return other.from == m.from })
	switch {
	case !f.started(), m.index != 0 && m.demand.Stamp == 0 && !f.improvesOn(m):
		f.waiting = append(f.waiting, m)
	case f.follower == nil && !votes(f.head.Range, h.config.Node):
		h.send(m.from, message{kind: kindGone, rangeID: f.id})
	case m.index == 0 && m.hops == 0 && !h.worthCopying(f, m), h.now < f.tooLargeUntil:
		h.send(m.from, message{kind: kindDecline, rangeID: f.id, flag: h.now < f.tooLargeUntil})
	case m.index != 0 && !f.improvesOn(m):
		h.addDemand(f, replica.Demand{Stamp: m.demand.Stamp})
	case h.redirect(f, m):
	case m.index != 0 && f.holds(entryID{m.index, m.term}):
		h.send(m.from, message{kind: kindResume, rangeID: f.id, index: m.index, hops: f.depth()})
		h.sendEntriesAfter(f, h.addChild(f, m.from), m.index)
	case m.urgent && m.index != 0 && m.demand.Reads == 0:
		// After a partition, all of a node's standing copies would load at once. It loads idle ones again in turn.
		h.send(m.from, message{kind: kindDecline, rangeID: f.id})
	case m.demand.Stamp != 0 && !m.flag:
		// A follower that is only late is not worth a snapshot.
	case f.snapshot != nil && f.holds(f.snapshot.entry()):
		h.offerSnapshot(f, h.addChild(f, m.from))
	default:
		f.waiting = append(f.waiting, m)
		h.export(f)
	}
}

func (h *Host) addChild(f *feed, node topology.NodeID) *child {
	c := &child{node: node, heardAt: h.now, readUntil: h.now + idleAfter}
	f.children = append(f.children, c)
	return c
}

// inheritChildren gives a piece of a split the same tree as the range had. A follower that is still
// loading ignores the piece's entries, and asks for them again once it has applied the split.
func (h *Host) inheritChildren(piece, whole *feed) {
	piece.suitors = whole.suitors
	for _, c := range whole.children {
		h.addChild(piece, c.node)
	}
}

// admitWaiting looks at the waiting subscriptions again.
func (h *Host) admitWaiting(f *feed) {
	waiting := f.waiting
	f.waiting = nil
	for _, m := range waiting {
		h.subscribe(f, m)
	}
}

// worthCopying reports whether a new follower would save more than it costs. It would always be
// behind if the range did not close ahead, which only a crowd makes up for.
func (h *Host) worthCopying(f *feed, m *message) bool {
	if m.number != spanDigest(f.head.Range.Span) {
		return false
	}
	data := h.data(f)
	if m.urgent || data == nil || f.follower != nil && !f.stands() {
		// A voter has agreed to the tree that this follower is in.
		return m.urgent || f.follower != nil
	}
	bytes, _ := h.config.Store.Size(data)
	size := max(float64(bytes)/lineBytes, float64(h.config.Store.Sensors(data))/lineSensors, 1)
	load := h.config.ReadLoad(f.id)
	queued, profitable := h.config.Backlog() >= urgentBacklog, float64(m.demand.Reads) >= size*h.config.Tuning.ProfitableReads
	if f.stands() {
		// A hot spot's first second is its hardest. So its readers' copies come after that, and one by one unless they queue.
		loading := slices.ContainsFunc(f.children, func(c *child) bool { return c.snapshot != nil })
		return m.flag && f.head.Ahead && (queued || !loading) && (profitable || load >= hotLoad/2)
	}
	hot := load >= hotLoad || load >= hotLoad/4 && queued
	return (size <= 2 || m.flag) && (f.isCrowded(h.now) || f.head.Ahead && (hot || profitable))
}

type suitor struct {
	node  topology.NodeID
	until time.Duration
}

func (f *feed) noteSuitor(newest suitor) {
	i := max(slices.IndexFunc(f.suitors[:], func(s suitor) bool { return s.node == newest.node }), 0)
	copy(f.suitors[i:], f.suitors[i+1:])
	f.suitors[crowd-1] = newest
}

func (f *feed) isCrowded(now time.Duration) bool {
	count := len(f.children)
	for _, s := range f.suitors {
		if s.until > now && f.child(s.node) == nil {
			count++
		}
	}
	return count >= crowd
}

// spanDigest lets a voter tell that a subscriber has not heard of a split or a merge.
func spanDigest(span keys.Span) uint64 { return uint64(crc32.ChecksumIEEE(keys.AppendSpan(nil, span))) }

// improvesOn reports whether a follower would gain by taking its entries from this feed. A replica
// is never below it in the tree, so one that is level will do if the follower has no feeder.
func (f *feed) improvesOn(m *message) bool {
	switch {
	case replica.MayBeRecoveredBetween(m.term, f.head.Term):
		return true
	case replica.MayBeRecoveredBetween(f.head.Term, m.term):
		return false
	case f.follower == nil && m.demand.Stamp == 0:
		return f.head.Index >= m.index
	}
	return f.isAheadOf(m) && f.head.Closed >= m.demand.Stamp
}

// redirect sends a subscriber on if this node has followers enough, and reports whether it did.
// A leader leaves snapshots to the other voters, since every copy is late if it is. A voter that lacks
// a follower's last entry may be new, and another may have it.
func (h *Host) redirect(f *feed, m *message) bool {
	var others []topology.NodeID
	needsSnapshot := m.index == 0 || !f.holds(entryID{m.index, m.term})
	if f.follower == nil && m.hops == 0 && needsSnapshot && (m.index != 0 || f.head.Leader == h.config.Node && !m.urgent) {
		others = votersExcept(f.head.Range, h.config.Node)
	}
	// A follower that has no feeder is level with all others while the range is quiet.
	if len(others) == 0 && len(f.children) >= h.fanOut(f, m) && m.hops < maxHops && f.isAheadOf(m) {
		for _, c := range f.children {
			others = append(others, c.node)
		}
	}
	others = slices.DeleteFunc(others, func(node topology.NodeID) bool { return node == m.node })
	if len(others) == 0 {
		return false
	}
	f.nextChild++
	h.send(m.from, message{kind: kindRedirect, rangeID: f.id, node: others[f.nextChild%len(others)], hops: m.hops})
	return true
}

// fanOut allows more followers in a tree of standing copies, which do not all load at once.
func (h *Host) fanOut(f *feed, subscription *message) int {
	if f.stands() && subscription.hops == 0 || subscription.urgent {
		return 3 * h.config.Tuning.FanOut
	}
	return h.config.Tuning.FanOut
}

func votes(described *topology.Range, node topology.NodeID) bool {
	member, listed := described.ReplicaOn(node)
	return listed && member.Role.Votes()
}

func votersExcept(described *topology.Range, except topology.NodeID) (nodes []topology.NodeID) {
	for _, member := range described.Replicas {
		if member.Role.Votes() && member.Node != except {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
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
	if m.demand.Stamp > topology.Stamp(m.number) {
		// What its readers wait for may be queued.
		h.flushSoon()
	}
	lost := m.flag
	if h.now-c.heardAt >= reportInterval/2 {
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
		return
	}
	h.answerIdle(f, c, m)
}

func (h *Host) tickChildren(f *feed) {
	f.children = slices.DeleteFunc(f.children, func(c *child) bool { return h.now-c.heardAt > childTimeout })
	if s := f.snapshot; s != nil && s.whole && h.now-s.began > snapshotShared {
		f.snapshot = nil
	}
}
