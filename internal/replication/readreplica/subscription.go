package readreplica

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

const (
	// reportInterval is how often a read replica tells its feeder of its readers.
	reportInterval = 250 * time.Millisecond
	// A copy counts as read until unreadAfter its last reader.
	unreadAfter = time.Second
	// standbyInterval is how often a read replica that a voter feeds reminds the other voters.
	standbyInterval = time.Second
	// askInterval paces what a read replica sends because it is behind, while entries come unasked.
	askInterval = 20 * time.Millisecond
	// Once its readers have had nothing for stuckAfter, a standing copy tells of further ones only in its usual reports, and the pauses of its
	// search double up to stuckDoublings times. A hundred copies of each range would otherwise keep its voters from recovering.
	stuckAfter, stuckDoublings = 200 * time.Millisecond, 7
	// A read replica looks for another feeder once readers have waited for lateAfter, for each hop that it
	// is from a voter. So the top of a stalled subtree moves first, and the rest need not. That time
	// doubles with each search, up to maxDoublings, until the read replica has been calmFor without one.
	lateAfter    = 25 * time.Millisecond
	maxDoublings = 7
	calmFor      = 5 * time.Second
	// A search while entries still come counts for slowFeederDoublings more. While none come, only silentFeederDoublings count.
	slowFeederDoublings, silentFeederDoublings = 4, 1
	// Readers wait for a few round trips at least, since the range may have stopped closing ahead.
	mostHiddenSilence = lateAfter<<silentFeederDoublings - 8*time.Millisecond
	// The pause between the attempts of one search doubles from minSearchPause, and for a new read replica,
	// each of whose attempts may cost a snapshot, from firstSearchPause.
	minSearchPause   = 40 * time.Millisecond
	firstSearchPause = 250 * time.Millisecond
	// A server's own feeder is given feederPause to begin a snapshot.
	feederPause = 200 * time.Millisecond
	// A read replica that is only late takes a snapshot once it has had no entry for stalledAfter.
	stalledAfter = 500 * time.Millisecond
	// It gives up after maxDenials voters have said that they lack the range, or after searchTimeout with
	// no entry. That is long: a range that is too busy to close is in no state to make new snapshots.
	maxDenials    = 4
	searchTimeout = 15 * time.Second
)

// subscription is a read replica's place in the tree.
type subscription struct {
	// feeder is 0 while there is none.
	feeder topology.NodeID
	depth  int
	// wanted and wish say why the node subscribed. wanted counts only until the feed has started.
	wanted *topology.Range
	wish   wish
	// stands means that the copy is kept whatever its reads. It next looks for its own feeder at rehomeAt.
	stands   bool
	rehomeAt time.Duration

	// searchSince is when the read replica began to look for a feeder, or 0. It has made attempts since,
	// the last of them at candidate, and makes the next at searchAt.
	searchSince, searchAt         time.Duration
	attempts, denials, firstVoter int
	candidate, former             topology.NodeID

	// switches counts the recent searches for a quicker feeder, of which the last began at switchedAt.
	switches   int
	switchedAt time.Duration

	// demand is what the feeder has not been told yet. Its Stamp is the highest ever waited for.
	demand replica.Demand
	// askedAt is when it first asked for a stamp since anything last came, or 0. withheld means that it has since kept a higher one back.
	askedAt  time.Duration
	withheld bool
	// lateSince is when that stamp was first not closed, or 0.
	lateSince                      time.Duration
	reportedAt, standbyAt, entryAt time.Duration
	// A copy that may doze last stopped doing so at wokenAt, and gets marks until awakeUntil.
	wokenAt, awakeUntil time.Duration
}

// follow subscribes to a range and returns its feed, or nil if the node has a copy of it or no room for one.
func (h *Host) follow(described *topology.Range, why wish) *feed {
	if f := h.feed(described.ID); f != nil && !f.started() && f.readReplica != nil {
		f.readReplica.wish = why
	}
	if h.config.Store.Err() != nil && h.jobs == 0 && !slices.ContainsFunc(h.feeds, func(f *feed) bool { return f.readReplica != nil }) {
		h.config.Store.Reset()
	}
	_, member := described.ReplicaOn(h.config.Node)
	// One that is being read costs a busy server less than asking the voters does.
	stands := h.keeps(described) && (why.reads > 0 || h.place.HasRoom())
	if h.stopped || member || h.feed(described.ID) != nil || h.isSplitting(described) || !h.hasRoom(stands) {
		return nil
	}
	f := h.add(&feed{id: described.ID, readReplica: &readReplica{subscription: subscription{wanted: described, wish: why, stands: stands}}})
	h.search(f)
	return f
}

// described returns the range as the feed knows it, or nil if a replica's has not started.
func (f *feed) described() *topology.Range {
	if f.started() || f.readReplica == nil {
		return f.head.Range
	}
	return f.readReplica.wanted
}

func (f *feed) stands() bool { return f.readReplica != nil && f.readReplica.stands }

// isSplitting reports whether a copy has been sent the split which makes a piece, and has yet to apply it.
func (h *Host) isSplitting(piece *topology.Range) bool {
	return slices.ContainsFunc(h.feeds, func(f *feed) bool {
		c := f.readReplica
		return c != nil && f.started() && c.applied.Range.Span.Covers(piece.Span) && !f.head.Range.Span.Overlaps(piece.Span)
	})
}

// hasRoom leaves half of MaxBytes for the next snapshot. Standing copies have room of their own.
func (h *Host) hasRoom(stands bool) bool {
	var held int64
	for _, f := range h.feeds {
		if c := f.readReplica; c != nil && c.data != nil && !c.stands {
			bytes, _ := h.config.Store.Size(c.data)
			held += bytes
		}
	}
	return (stands || held < h.config.Tuning.MaxBytes/2) && h.config.Store.Err() == nil && !h.config.Crowded()
}

// search asks the next of the node's feeders, and then of the range's voters, for a place in the tree.
func (h *Host) search(f *feed) {
	c, described := f.readReplica, f.described()
	voters := votersExcept(described, h.config.Node)
	if len(voters) > 1 {
		voters = slices.DeleteFunc(voters, func(node topology.NodeID) bool { return node == c.feeder })
	}
	if len(voters) == 0 {
		h.remove(f)
		return
	}
	if c.searchSince == 0 {
		near := h.nearest(h.config.Node, slices.DeleteFunc(slices.Clone(voters), func(node topology.NodeID) bool { return node == c.former && len(voters) > 1 }))
		c.searchSince, c.attempts, c.denials, c.firstVoter = h.now, 0, 0, slices.Index(voters, near[h.random.IntN(len(near))])
	}
	feeders := slices.DeleteFunc(slices.Clone(h.feeders(described)), func(node topology.NodeID) bool { return node == cmp.Or(c.feeder, c.former) })
	pause := minSearchPause
	if tried := c.attempts - len(feeders); tried < 0 {
		h.askCandidate(f, feeders[c.attempts], 0)
		if !f.started() {
			pause = feederPause
		}
	} else {
		h.askCandidate(f, voters[(c.firstVoter+tried)%len(voters)], 0)
		if !f.started() {
			pause = firstSearchPause
		}
		if c.stands && c.feeder != 0 {
			pause <<= min(tried, stuckDoublings)
		} else {
			pause <<= min(tried, 4)
		}
	}
	c.searchAt = h.now + pause
	c.attempts++
	// If two servers have nothing newer, the range itself is late, and a hundred copies of each of its voters' ranges
	// would keep those from recovering. So such copies turn to the voters seldom, and all of a node's in one frame.
	belowServers := len(feeders) > 0 && !votes(described, feeders[0])
	if c.feeder != 0 && belowServers && c.attempts >= len(feeders) {
		c.searchAt = (h.now + 2*stalledAfter).Truncate(stalledAfter)
	}
}

func (h *Host) askCandidate(f *feed, node topology.NodeID, hops int) {
	c := f.readReplica
	m := message{kind: kindSubscribe, rangeID: f.id, hops: hops, node: c.former, index: f.head.Index, term: f.head.Term, number: uint64(f.head.Closed)}
	m.urgent = c.stands
	if h.now-max(c.readAt, c.readBelowAt) < unreadAfter {
		m.demand.Reads = 1
	}
	switch {
	case !f.started():
		m.number, m.flag, m.demand.Reads = spanDigest(c.wanted.Span), c.wish.lasting, uint64(c.wish.reads)
	case c.feeder != 0:
		m.node, m.demand.Stamp, m.flag = c.feeder, c.demand.Stamp, h.now-c.entryAt > stalledAfter
	}
	c.candidate = node
	h.send(node, m)
}

func (h *Host) loseFeeder(f *feed) {
	c := f.readReplica
	if c.load != nil && !c.load.whole {
		h.interests.postpone(f.id, h.now)
		h.giveUp(f, "its feeder was lost during the snapshot")
		return
	}
	c.former, c.feeder, c.searchSince = c.feeder, 0, 0
	h.search(f)
}

// handleDenial takes a candidate's word that it has nothing to feed the copy from.
func (h *Host) handleDenial(f *feed) {
	c := f.readReplica
	if !slices.Contains(h.feeders(f.described()), c.candidate) {
		c.denials++
	}
	c.candidate = 0
	switch {
	case c.feeder != 0:
		// It is only late, and the others may have yet to apply a split.
	case c.denials >= maxDenials:
		h.giveUp(f, "no voter can feed it")
	default:
		h.search(f)
	}
}

func (h *Host) tellFeeder(f *feed, m message) {
	m.rangeID = f.id
	if f.readReplica.feeder != 0 {
		h.send(f.readReplica.feeder, m)
	}
}

// adoptFeeder ends the search at the sender of m.
func (h *Host) adoptFeeder(f *feed, m *message) {
	c := f.readReplica
	if c.feeder != m.from {
		h.tellFeeder(f, message{kind: kindLeave})
	}
	f.removeChild(m.from)
	c.feeder, c.depth, c.searchSince, c.lateSince, c.candidate = m.from, m.hops+1, 0, 0, 0
}

func (h *Host) handleFromFeeder(f *feed, m *message) {
	var c *readReplica
	if f != nil {
		c = f.readReplica
	}
	fed := c != nil && c.feeder == m.from
	// An entry ends a search, but its last attempt may yet find a quicker feeder.
	searching := c != nil && c.candidate != 0
	switch {
	case m.kind == kindEntry && fed:
		h.handleEntry(f, m.payload)
	case m.kind == kindClosed && fed:
		h.handleClosed(f, m)
	case m.kind == kindChunk && fed:
		h.handleChunk(f, m)
	case m.kind == kindOffer && searching && !fed:
		h.acceptOffer(f, m)
	case m.kind == kindResume && searching && f.started() && m.index <= f.head.Index:
		if m.from != c.feeder && c.former+c.feeder != 0 {
			h.counters.switches.Add(1)
		}
		h.adoptFeeder(f, m)
	case m.kind == kindRedirect && m.node == m.from:
		if searching && !fed && c.searchSince != 0 && c.lateSince != 0 {
			h.askCandidate(f, m.from, 0)
		}
	case m.kind == kindRedirect && searching && c.candidate == m.from && m.node != h.config.Node:
		h.askCandidate(f, m.node, m.hops+1)
	case m.kind == kindGone && fed:
		h.loseFeeder(f)
	case searching && c.candidate == m.from && (m.kind == kindGone || m.kind == kindDecline && !m.flag && c.stands && c.data != nil):
		// Another may have the entries that a standing copy lacks.
		h.handleDenial(f)
	case m.kind == kindDecline && (fed && c.load != nil || searching && c.feeder == 0):
		if m.flag {
			h.interests.postpone(f.id, h.now+tooLargeFor)
		}
		for _, waiting := range f.waiting {
			h.send(waiting.from, message{kind: kindDecline, rangeID: f.id, flag: m.flag})
		}
		f.waiting = nil
		h.giveUp(f, "the feeder declined")
	case (m.kind == kindOffer || m.kind == kindResume) && !fed:
		h.send(m.from, message{kind: kindLeave, rangeID: m.rangeID})
	}
}

// handleEntry passes an entry on before it applies it.
func (h *Host) handleEntry(f *feed, encoded []byte) {
	c := f.readReplica
	e, err := decodeEntry(encoded, f.head.Range)
	switch {
	case err != nil || !f.isBehind(e):
		return
	case replica.MayBeRecoveredBetween(f.head.Term, e.Term):
		h.giveUp(f, "the range was recovered, and may have lost entries that the copy has")
		return
	case e.Index > f.head.Index+1:
		h.reportGap(f)
		return
	case f.isUndercutBy(&e):
		h.interests.postpone(f.id, h.now)
		h.giveUp(f, "restarts have lost what the copy had closed")
		return
	}
	merged, moved := e.Range.Span.End > f.head.Range.Span.End, e.Range != f.head.Range && e.Range.Span == f.head.Range.Span
	if h.extend(f, e, encoded); moved {
		// All three voters may be replaced within a second, and a new one keeps entries only from when it is asked to.
		h.remindVoters(f)
	}
	e.Closed = f.head.Closed
	c.queued, c.queuedBytes = append(c.queued, queuedEntry{e, len(encoded)}), c.queuedBytes+len(encoded)
	if merged || c.queuedBytes > maxQueuedBytes {
		h.interests.postpone(f.id, h.now)
		h.giveUp(f, "the range merged, or is written too fast")
		return
	}
	h.noteProgress(f)
}

// handleClosed is handleEntry for a mark.
func (h *Host) handleClosed(f *feed, m *message) {
	switch closed := topology.Stamp(m.number); {
	case m.index > f.head.Index:
		h.reportGap(f)
	case m.index == f.head.Index && m.term == f.head.Term && closed > f.head.Closed:
		f.head.Ahead, f.head.Leader = m.flag, m.node
		h.raiseClosed(f, closed, 0)
		f.readReplica.queued = append(f.readReplica.queued, queuedEntry{Entry: f.head})
		h.noteProgress(f)
	}
}

func (h *Host) reportGap(f *feed) {
	if h.now-f.readReplica.reportedAt >= askInterval {
		h.report(f, true)
	}
}

func (h *Host) noteProgress(f *feed) {
	c := f.readReplica
	if f.head.Closed >= c.demand.Stamp {
		c.lateSince = 0
	}
	c.entryAt, c.searchSince, c.askedAt = h.now, 0, 0
	if c.withheld && f.head.Closed < c.demand.Stamp {
		h.report(f, false)
	}
	h.admitWaiting(f)
	h.advance(f)
}

// addDemand passes what readers have asked toward the range's leader. A reader that waits is
// reported at once only if the entry that it needs would not come anyway.
func (h *Host) addDemand(f *feed, demand replica.Demand) {
	c := f.readReplica
	f.awaited = max(f.awaited, demand.Stamp)
	if c == nil {
		h.config.Replicas.AddDemand(f.id, demand)
		return
	}
	unasked := demand.Stamp > max(c.demand.Stamp, f.head.Closed)
	if c.demand = c.demand.Add(demand); unasked || demand.Reads > 0 {
		c.readBelowAt = h.now
	}
	switch {
	case !unasked:
	case c.stands && c.askedAt != 0 && h.now-c.askedAt > stuckAfter:
		c.withheld = true
	case h.wake(f, nudgeFor) || !f.head.Ahead || h.now-max(c.entryAt, c.reportedAt) >= askInterval:
		c.askedAt = cmp.Or(c.askedAt, h.now)
		h.report(f, false)
	}
	h.checkLate(f)
}

func (h *Host) report(f *feed, gap bool) {
	c := f.readReplica
	m := message{kind: kindReport, index: f.head.Index, number: uint64(f.head.Closed), flag: gap, demand: c.demand}
	if length := h.awakeFor(f); f.mayDoze() {
		m.urgent, m.hops = true, int(length/time.Millisecond)
	}
	h.tellFeeder(f, m)
	if c.demand.Reads >= hotReport {
		c.rehomeAt = max(c.rehomeAt, h.now+2*reportInterval)
	}
	c.demand, c.reportedAt, c.withheld = replica.Demand{Stamp: c.demand.Stamp}, h.now, false
}

// checkLate is all the failure detection there is. Whether its feeder is dead, cut off or slow, a
// read replica whose readers wait moves to one that has what they need.
func (h *Host) checkLate(f *feed) {
	c := f.readReplica
	if c.demand.Stamp <= f.head.Closed || c.load != nil {
		return
	}
	c.lateSince = cmp.Or(c.lateSince, h.now)
	if h.now-c.switchedAt > calmFor {
		c.switches = 0
	}
	switch patience := time.Duration(c.depth) * lateAfter; {
	case c.searchSince != 0:
		if h.now >= c.searchAt {
			h.search(f)
		}
	case h.now-c.lateSince >= patience<<c.switches || h.now-f.silentSince() >= patience<<silentFeederDoublings:
		if c.entryAt > c.lateSince {
			// Its feeder is only slow, and so are most others if that is the network's doing.
			c.switches += slowFeederDoublings
		}
		c.switches, c.switchedAt, c.lateSince = min(c.switches+1, maxDoublings), h.now, h.now
		h.search(f)
	}
}

// silentSince returns from when a late copy has lacked word of its feeder. A range that closes ahead sends a mark at
// every beat, so the silence that its lead has hidden counts too.
func (f *feed) silentSince() time.Duration {
	c := f.readReplica
	if !f.head.Ahead {
		return max(c.lateSince, c.entryAt)
	}
	return max(c.lateSince-mostHiddenSilence, c.entryAt, c.wokenAt)
}

func (h *Host) tickSubscription(f *feed) {
	c := f.readReplica
	switch timedOut := c.searchSince != 0 && h.now-c.searchSince > searchTimeout; {
	case timedOut && c.stands && c.feeder != 0 && c.data != nil:
		// Its range is stuck, and all its servers would load it again from voters that are in no state for that.
		c.searchSince, c.lateSince, c.askedAt, c.demand.Stamp = 0, 0, 0, 0
	case timedOut:
		h.giveUp(f, "no feeder has newer entries")
		return
	case c.feeder == 0 && h.now >= c.searchAt:
		h.search(f)
	case c.feeder != 0:
		h.checkLate(f)
	}
	if f.removed || c.feeder == 0 {
		return
	}
	// All of a node's copies report at once, so that they share frames.
	if h.now.Truncate(h.reportPause(f)) > c.reportedAt {
		h.report(f, false)
	}
	if h.now >= c.standbyAt {
		h.remindVoters(f)
	}
}

// remindVoters has the other voters keep their entries for a read replica that a voter feeds.
func (h *Host) remindVoters(f *feed) {
	c := f.readReplica
	if c.depth != 1 {
		return
	}
	c.standbyAt = (h.now + standbyInterval).Truncate(standbyInterval)
	for _, voter := range votersExcept(f.head.Range, c.feeder) {
		h.send(voter, message{kind: kindStandby, rangeID: f.id, urgent: c.stands})
	}
}
