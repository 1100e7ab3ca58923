package readreplica

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// A full node takes up to farChildren more subscribers, if none of its children is near them.
	farChildren = 2
	// maxHops bounds the nodes that one subscription is passed through.
	maxHops = 8
	// hotLoad is the milliseconds a second of reads at which a voter is glad of any read replica.
	hotLoad = 100
	// crowd is how many nodes that follow a range, or ask to, show that it is hot. Its voters' own reads
	// may not: they are few once copies serve, and while nodes hold theirs back.
	crowd = 6
	// These are about a line's. A larger range is copied only for more reads, and from twice
	// that size only if they last: its hot line is usually cut out first.
	lineBytes, lineSensors = 6 << 20, 10_000
)

// handleSubscriber takes a subscription, or word that one may come.
func (h *Host) handleSubscriber(f *feed, m *message) {
	if f == nil && h.config.Replicas.LookupID(m.rangeID) != nil {
		f = h.addReplicaFeed(m.rangeID)
	}
	if f == nil && m.kind == kindSubscribe && m.urgent && m.index == 0 {
		f = h.loadFor(m)
	}
	if f != nil && f.readReplica == nil && (m.kind == kindStandby || m.index == 0 && m.hops == 0) {
		f.usedAt = h.now
		f.noteSuitor(suitor{m.from, h.now + 2*askAgainAfter})
		if m.urgent {
			f.servedUntil = h.now + 2*standbyInterval
		}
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
		// The subscription was under way twice, and the read replica is being fed already.
		return
	}
	f.removeChild(m.from)
	isEarlier := func(other *message) bool { return other.from == m.from }
	f.waiting, f.unhelped = slices.DeleteFunc(f.waiting, isEarlier), slices.DeleteFunc(f.unhelped, isEarlier)
	switch {
	case m.urgent && m.hops == 0 && m.index != 0 && m.demand.Stamp == 0 && f.readReplica != nil && !f.isNearVoter() && !f.improvesOn(m):
		// Its readers would wait for this copy to get ahead, and it has others to ask.
		h.send(m.from, message{kind: kindGone, rangeID: f.id})
	case !f.started(), m.index != 0 && m.demand.Stamp == 0 && !f.improvesOn(m):
		if f.waiting = append(f.waiting, m); f.started() && h.wake(f, nudgeFor) {
			h.report(f, false)
		}
	case f.readReplica == nil && (!votes(f.head.Range, h.config.Node) || m.urgent && m.index == 0 && h.isOutOfTouch(f)):
		h.send(m.from, message{kind: kindGone, rangeID: f.id})
	case m.index == 0 && m.hops == 0 && !h.worthCopying(f, m), h.now < f.tooLargeUntil:
		h.send(m.from, message{kind: kindDecline, rangeID: f.id, flag: h.now < f.tooLargeUntil})
	case m.index != 0 && !f.improvesOn(m):
		f.unhelped = append(f.unhelped, m)
		h.addDemand(f, replica.Demand{Stamp: m.demand.Stamp})
	case h.redirect(f, m):
	case m.index != 0 && f.holds(entryID{m.index, m.term}):
		h.send(m.from, message{kind: kindResume, rangeID: f.id, index: m.index, hops: f.depth()})
		h.sendEntriesAfter(f, h.addChild(f, m.from, m.urgent), m.index)
	case m.urgent && m.index != 0 && m.demand.Reads == 0:
		// After a partition, all of a node's standing copies would load at once. It loads unread ones again in turn.
		h.send(m.from, message{kind: kindDecline, rangeID: f.id})
	case m.demand.Stamp != 0 && !m.flag:
		// A read replica that is only late is not worth a snapshot.
	case f.snapshot != nil && f.holds(f.snapshot.entry()):
		h.offerSnapshot(f, h.addChild(f, m.from, m.urgent))
	default:
		f.waiting = append(f.waiting, m)
		h.export(f)
	}
}

// isOutOfTouch reports whether a replica may be far behind its range, as one is whose zone has just returned. A copy of it would have to be loaded again.
func (h *Host) isOutOfTouch(f *feed) bool {
	local := h.config.Replicas.LookupID(f.id)
	return local == nil || local.Leader() == 0 || local.Stranded() || local.Lagging()
}

func (h *Host) addChild(f *feed, node topology.NodeID, stands bool) *child {
	// A standing one is awake until its first report, and wakes this one if it needs to.
	c := &child{node: node, heardAt: h.now, stands: stands, mayDoze: stands, awakeUntil: h.now + steadyFor}
	f.children = append(f.children, c)
	return c
}

// inheritChildren gives a piece of a split the same tree as the range had. A read replica that is still
// loading ignores the piece's entries, and asks for them again once it has applied the split.
func (h *Host) inheritChildren(piece, whole *feed) {
	piece.suitors, piece.servedUntil = whole.suitors, whole.servedUntil
	for _, c := range whole.children {
		h.addChild(piece, c.node, c.stands)
	}
}

// admitWaiting looks at the waiting subscriptions again. A late copy is only told to ask anew, since its own feeder may have helped it too.
func (h *Host) admitWaiting(f *feed) {
	waiting := f.waiting
	f.waiting = nil
	for _, m := range waiting {
		h.subscribe(f, m)
	}
	f.unhelped = slices.DeleteFunc(f.unhelped, func(m *message) bool {
		helps := f.improvesOn(m)
		if helps {
			h.send(m.from, message{kind: kindRedirect, rangeID: f.id, node: h.config.Node})
		}
		return helps
	})
}

// worthCopying reports whether a new read replica would save more than it costs. It would always be
// behind if the range did not close ahead, which only a crowd makes up for.
func (h *Host) worthCopying(f *feed, m *message) bool {
	if m.number != spanDigest(f.head.Range.Span) {
		return false
	}
	data := h.data(f)
	if m.urgent || data == nil || f.readReplica != nil {
		// A voter has agreed to the tree that this read replica is in.
		return m.urgent || f.readReplica != nil
	}
	bytes, _ := h.config.Store.Size(data)
	size := max(float64(bytes)/lineBytes, float64(h.config.Store.Sensors(data))/lineSensors, 1)
	load := h.config.ReadLoad(f.id)
	queued, profitable := h.config.Backlog() >= urgentBacklog, float64(m.demand.Reads) >= size*h.config.Tuning.ProfitableReads
	if h.now < f.servedUntil || slices.ContainsFunc(f.children, func(c *child) bool { return c.stands }) {
		// Its servers carry a hot spot. Only a node that goes on reading very much gains from a copy of its own.
		return m.flag && f.head.Ahead && profitable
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

// improvesOn reports whether a read replica would gain by taking its entries from this feed. A replica, or a
// copy that one feeds, is never below it in the tree. So one that is level will do if the read replica has no feeder.
func (f *feed) improvesOn(m *message) bool {
	switch {
	case replica.MayBeRecoveredBetween(m.term, f.head.Term):
		return true
	case replica.MayBeRecoveredBetween(f.head.Term, m.term):
		return false
	case (f.readReplica == nil || m.urgent && f.isNearVoter()) && m.demand.Stamp == 0:
		return f.head.Index >= m.index
	}
	return f.isAheadOf(m) && f.head.Closed >= m.demand.Stamp
}

// isNearVoter reports whether the feed is a copy's that a replica feeds.
func (f *feed) isNearVoter() bool { return f.depth() == 1 && f.readReplica.feeder != 0 }

// redirect sends a subscriber on if this node has read replicas enough, and reports whether it did.
// A leader leaves snapshots to the other voters, since every copy is late if it is. A voter that lacks
// a read replica's last entry may be new, and another may have it.
func (h *Host) redirect(f *feed, m *message) bool {
	var others []topology.NodeID
	needsSnapshot := m.index == 0 || !f.holds(entryID{m.index, m.term})
	if f.readReplica == nil && m.hops == 0 && needsSnapshot && (m.index != 0 || f.head.Leader == h.config.Node && !m.urgent) {
		others = votersExcept(f.head.Range, h.config.Node)
	}
	// A read replica that has no feeder is level with all others while the range is quiet.
	if len(others) == 0 && len(f.children) >= h.fanOut(m) && m.hops < maxHops && (f.isAheadOf(m) || m.urgent) {
		for _, c := range f.children {
			// So each zone's copies hang together, and the loss of another breaks few of their links.
			if h.config.Distance(m.from, c.node) == 0 || len(f.children) >= h.fanOut(m)+farChildren {
				others = append(others, c.node)
			}
		}
	}
	others = slices.DeleteFunc(others, func(node topology.NodeID) bool { return node == m.node })
	if len(others) == 0 {
		return false
	}
	others = h.nearest(m.from, others)
	f.nextChild++
	h.send(m.from, message{kind: kindRedirect, rangeID: f.id, node: others[f.nextChild%len(others)], hops: m.hops})
	return true
}

// nearest leaves of some nodes those that are best placed to feed a read replica.
func (h *Host) nearest(readReplica topology.NodeID, nodes []topology.NodeID) []topology.NodeID {
	least := math.MaxInt
	for _, node := range nodes {
		least = min(least, h.config.Distance(readReplica, node))
	}
	return slices.DeleteFunc(nodes, func(node topology.NodeID) bool { return h.config.Distance(readReplica, node) > least })
}

// fanOut leaves room for a few standing copies whose own feeders have failed.
func (h *Host) fanOut(subscription *message) int {
	if subscription.urgent {
		return 2 * h.config.Tuning.FanOut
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
