package replica

import (
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/topology"
)

// snapshotReceiver decides which snapshots a node takes, pulls them, and installs them.
type snapshotReceiver struct {
	host *Host
	// active is replaced, never changed in place.
	active []*incomingSnapshot
}

// incomingSnapshot is the receiving end of an outgoingSnapshot.
//
// A snapshot is applied state, so it is committed whoever sends it. Raft never
// sees one: the replica gets a new Raft group, just as at a restart.
type incomingSnapshot struct {
	// offer says who sends it, and under which number.
	offer message
	// next is the chunk to pull. state and staged are set by chunk 0.
	next   uint64
	state  state
	staged statemachine.Import
	// busy is set while the store adds a chunk or saves the result.
	busy              bool
	heardAt, pulledAt time.Duration
}

func (rcv *snapshotReceiver) handleOffer(m *message) {
	h := rcv.host
	i := slices.IndexFunc(rcv.active, func(s *incomingSnapshot) bool { return s.offer.rangeID == m.rangeID })
	if i >= 0 && rcv.active[i].offer.number == m.number {
		return
	}
	if i >= 0 && !rcv.active[i].busy && h.now >= rcv.active[i].heardAt+rcv.patience(rcv.active[i], 2*repeatAfter) {
		// Its sender has gone quiet, and another has taken over.
		rcv.end(rcv.active[i])
		i = -1
	}
	offered, err := decodeState(m.payload)
	if err != nil || i >= 0 || len(rcv.active) >= maxSnapshots {
		h.frames.send(m.node, m.reply(kindDecline))
		return
	}
	if _, wanted := rcv.admit(m, &offered); wanted {
		s := &incomingSnapshot{offer: *m, heardAt: h.now}
		rcv.active = append(slices.Clip(rcv.active), s)
		rcv.pull(s)
		h.tickQuickly()
	}
}

// admit reports whether a snapshot should be installed, and in place of which
// replicas. If it should not, admit answers the sender.
func (rcv *snapshotReceiver) admit(offer *message, s *state) (replaces []*replica, wanted bool) {
	h := rcv.host
	h.learnLeaps(s, offer.node)
	h.learnSplits(s.lineage)
	self, r, l := s.members.on(h.node), h.replicas[s.desc.ID], h.disk.logs[s.desc.ID]
	answer := func(kinds ...messageKind) ([]*replica, bool) {
		for _, kind := range kinds {
			h.frames.send(offer.node, offer.reply(kind))
		}
		return nil, false
	}
	if self == nil || self.ID != offer.to || l.bars(self.ID) || r != nil && (r.self > self.ID || r.condition == installing) {
		return answer(kindDecline)
	}
	if self.epoch != h.identity.epoch {
		return answer(kindDecline, kindLost)
	}
	if r != nil && r.self == self.ID && r.usable() && r.contradicts(s.index, s.term) {
		r.diverge(offer.node)
	}
	if r != nil && r.keptFrom(s.desc) {
		return answer(kindDecline)
	}
	if r != nil && r.self == self.ID && r.condition == running && (s.index <= r.log.commit || r.log.matches(s.index, s.term)) {
		rcv.confirmInstalled(offer, s.index)
		return nil, false
	}
	if l != nil && l.replica == self.ID && l.baseIndex > s.index {
		// Entries that this node acknowledged would be lost. A newer snapshot will do.
		return answer(kindDecline)
	}
	if r != nil && r.condition == running && r.state.mergeLocked && r.state.desc.Generation == s.desc.Generation && !offer.flag {
		// The left side may count on this node to hold all of the merged range's history.
		return answer(kindDecline)
	}
	for _, other := range h.ordered {
		if other != r && !other.state.desc.Span.Overlaps(s.desc.Span) {
			continue
		}
		if other.condition != running && other.condition != broken || other.holdsSplit(other.log.commit) || other.keptFrom(s.desc) ||
			other != r && (!rcv.supersedes(s.desc, other) || other.mayBeChosen(s)) {
			return answer(kindDecline)
		}
		replaces = append(replaces, other)
	}
	slices.SortFunc(replaces, byStartKey)
	return replaces, true
}

// supersedes reports whether a snapshot may replace a replica of another range.
// One that merely overlaps it has a split still to apply, which will make the
// very replica that the snapshot is for.
func (rcv *snapshotReceiver) supersedes(desc *topology.Range, other *replica) bool {
	h := rcv.host
	if other.mergedInto(desc) {
		return desc.Span.Start < other.state.desc.Span.Start || !other.awaitedByLeft(desc)
	}
	if h.now >= other.election.probedAt+idleInterval {
		other.probeAll()
	}
	return false
}

func (rcv *snapshotReceiver) confirmInstalled(offer *message, index uint64) {
	node, installed := offer.node, offer.reply(kindInstalled)
	installed.index = index
	rcv.host.disk.afterSync(func() { rcv.host.frames.send(node, installed) })
}

// pull also tells the sender that a busy receiver is still there.
func (rcv *snapshotReceiver) pull(s *incomingSnapshot) {
	s.pulledAt = rcv.host.now
	request := s.offer.reply(kindPull)
	request.index = s.next
	if s.busy {
		request.index = ^uint64(0)
	}
	rcv.host.frames.send(s.offer.node, request)
}

// awaiting returns the snapshot that waits for the chunk which m names, or nil.
func (rcv *snapshotReceiver) awaiting(m *message) *incomingSnapshot {
	i := slices.IndexFunc(rcv.active, func(s *incomingSnapshot) bool { return s.offer.number == m.number })
	if i < 0 || rcv.active[i].busy || rcv.active[i].next != m.index {
		return nil
	}
	return rcv.active[i]
}

func (rcv *snapshotReceiver) handleSent(m *message) {
	if rcv.awaiting(m) != nil {
		again := m.reply(kindPull)
		again.index, again.term = m.index, m.term
		rcv.host.frames.send(m.node, again)
	}
}

func (rcv *snapshotReceiver) handleWithdrawn(m *message) {
	for _, s := range rcv.active {
		if s.offer.number == m.number && !s.busy {
			rcv.end(s)
		}
	}
}

func (rcv *snapshotReceiver) handleChunk(m *message) {
	h, s := rcv.host, rcv.awaiting(m)
	if s == nil {
		return
	}
	s.heardAt = h.now
	s.next++
	switch {
	case m.index == 0:
		var err error
		if s.state, err = decodeState(m.payload); err != nil {
			rcv.fail(s, err)
			return
		}
		s.staged = h.config.Store.Import(s.state.desc.ID, s.state.desc.Span)
		rcv.pull(s)
	case m.flag:
		rcv.install(s)
	default:
		var err error
		chunk := m.payload
		s.busy = true
		h.background(func() { err = s.staged.Add(chunk) }, func() { rcv.finishAdd(s, err) })
	}
}

func (rcv *snapshotReceiver) finishAdd(s *incomingSnapshot, err error) {
	s.busy, s.heardAt = false, rcv.host.now
	switch {
	case !slices.Contains(rcv.active, s):
		s.staged.Abort()
	case err != nil:
		rcv.fail(s, err)
	default:
		rcv.pull(s)
	}
}

func (rcv *snapshotReceiver) fail(s *incomingSnapshot, err error) {
	rcv.host.logger.Warn("could not take a snapshot", "range", s.offer.rangeID, "from", s.offer.node, "error", err)
	rcv.host.frames.send(s.offer.node, s.offer.reply(kindDecline))
	rcv.end(s)
}

func (rcv *snapshotReceiver) end(s *incomingSnapshot) {
	rcv.active = slices.DeleteFunc(slices.Clone(rcv.active), func(other *incomingSnapshot) bool { return other == s })
	if s.staged != nil && !s.busy {
		s.staged.Abort()
	}
}

func (rcv *snapshotReceiver) install(s *incomingSnapshot) {
	h := rcv.host
	replaces, wanted := rcv.admit(&s.offer, &s.state)
	if !wanted {
		rcv.end(s)
		return
	}
	r := h.newReplica(s.state, nil)
	stored := h.whenStored(func() {
		for _, old := range replaces {
			if old.id != r.id {
				h.disk.recordTombstone(old.id, mergedAway)
			}
		}
		r.finishInstall()
		rcv.confirmInstalled(&s.offer, s.state.index)
		rcv.end(s)
	})
	h.locals.republish(func() {
		var data []statemachine.Range
		h.leftovers.clear(s.state.desc.Span)
		for _, old := range replaces {
			h.remove(old)
			h.leftovers.keepRest(old, &s.state, func() {})
			if (old.id != r.id || old.self != r.self) && MayBeRecoveredSince(old.state.desc, s.state.desc) {
				old.data.Drop(h.whenStored(func() {}))
			} else {
				data = append(data, old.data)
			}
		}
		r.data = s.staged.Install(s.state.encode(), data, stored)
		h.add(r)
	}, replaces...)
	s.staged, s.busy = nil, true
	for _, old := range replaces {
		old.abandonWork("its replica on this node fell behind")
	}
}

// patience is how long a snapshot may bring nothing. A sender that is down is given no extra time.
func (rcv *snapshotReceiver) patience(s *incomingSnapshot, least time.Duration) time.Duration {
	if h := rcv.host; h.liveness.live(s.offer.node) {
		return h.bulk.patience(least)
	}
	return least
}

func (rcv *snapshotReceiver) tick() {
	h := rcv.host
	for _, s := range rcv.active {
		h.tickQuickly()
		switch {
		case !s.busy && h.now >= s.heardAt+rcv.patience(s, snapshotTimeout):
			rcv.end(s)
		case h.now >= s.pulledAt+repeatAfter:
			rcv.pull(s)
		}
	}
}
