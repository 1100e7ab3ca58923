package replica

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/topology"
)

const (
	// minPatience is how long a watched peer may be silent. False alarms stretch it.
	minPatience = 60 * time.Millisecond
	maxPatience = time.Second
	// writePatience applies while no shared range is being read. Writers can wait, and a
	// bulk load is when links are most congested.
	writePatience = 400 * time.Millisecond
	// falseAlarmWithin is how soon a suspect must return for the alarm to count as false.
	falseAlarmWithin = 2 * time.Second
	// Peers that share only idle ranges exchange a frame every idleInterval.
	idleInterval = time.Second
	idlePatience = 3500 * time.Millisecond
	// suspectInterval paces the frames to a suspect.
	suspectInterval = 100 * time.Millisecond
	// watchInterval paces the frames of a peer that is watched, but not keenly.
	watchInterval = 100 * time.Millisecond
	// watchLinger is how long one request to be watched lasts.
	watchLinger = 250 * time.Millisecond
	// strangerLinger is how long a node that shares no range is remembered.
	strangerLinger = time.Minute
	// fullFrameBytes is the size at which a frame leaves before the step ends.
	fullFrameBytes = 1 << 20
)

// peer is another node. Liveness goes by node pair, not by range.
type peer struct {
	node topology.NodeID
	// outbox holds the messages of the next frame. owed sends it even if it is empty.
	outbox []byte
	owed   bool
	sentAt time.Duration

	// seen is this node's testimony about the peer.
	seen       testimony
	unrecorded bool
	// unknownRun is set while the peer has restarted and not yet checked seen.
	unknownRun bool
	// checked is the run in the peer's testimony about this node.
	checked   runID
	testified bool

	// heard is when a frame last came. reached is when one last showed that the peer
	// is serving, and hears this node. Both skip the time that this node was stalled.
	heard, reached time.Duration
	// silent says that this node does not hear the peer, and deaf the reverse.
	silent, deaf bool
	suspect      bool
	suspectedAt  time.Duration
	timedOut     bool
	patience     time.Duration

	// This node watches the peer from watchFrom to watchUntil, and the peer watches
	// this node until watchedUntil.
	watchFrom, watchUntil, watchedUntil time.Duration
	// keenUntil is how long this node's readers depend on the peer, and neededUntil the reverse.
	keenUntil, neededUntil time.Duration
	// quickest is the shortest round trip since the last review, and distance the
	// shortest before it. A stall on either side changes neither.
	quickest, distance time.Duration
	// sharedAt is when the peer was last found among the members of a local range.
	// claimedAt is when it last said the same of this node, which may not know it yet.
	sharedAt, claimedAt time.Duration

	// echoOffset turns this node's time into the echo for the peer.
	echoOffset time.Duration
	// roundTrips holds the newest few, or 0 where there have been fewer.
	roundTrips [3]time.Duration
	lag        time.Duration
	draining   bool
}

func (h *Host) findPeer(node topology.NodeID) (int, bool) {
	return slices.BinarySearchFunc(h.peers, node, func(p *peer, node topology.NodeID) int { return cmp.Compare(p.node, node) })
}

// peer returns the state of another node, which starts out trusted.
func (h *Host) peer(node topology.NodeID) *peer {
	i, found := h.findPeer(node)
	if !found {
		p := &peer{node: node, heard: h.now, reached: h.now, sharedAt: h.now, patience: minPatience, owed: true}
		h.peers = slices.Insert(slices.Clone(h.peers), i, p)
	}
	return h.peers[i]
}

func (h *Host) shares(p *peer) bool { return h.now-p.sharedAt <= idlePatience }

func (h *Host) live(node topology.NodeID) bool { return node == h.node || !h.peer(node).suspect }

// watch asks a node for frequent frames, so that its failure shows quickly.
func (h *Host) watch(node topology.NodeID) {
	if node == h.node {
		return
	}
	p := h.peer(node)
	if h.now >= p.watchUntil {
		p.watchFrom, p.owed = h.now, true
	}
	p.watchUntil = h.now + watchLinger
}

// watchKeenly asks a node for a frame at every tick. Its silence counts from since, unless it was
// being asked already.
func (h *Host) watchKeenly(node topology.NodeID, since time.Duration) {
	if node == h.node {
		return
	}
	h.watch(node)
	p := h.peer(node)
	if h.now >= p.keenUntil {
		p.watchFrom, p.owed = since, true
	}
	p.keenUntil = h.now + watchLinger
}

// watchFor watches a member of a range, keenly if readers depend on it.
func (h *Host) watchFor(r *replica, node topology.NodeID) {
	if h.keen(r) {
		h.watchKeenly(node, h.now)
	} else {
		h.watch(node)
	}
}

// silenceLimit is how long a watched peer may be silent.
func (h *Host) silenceLimit(p *peer) time.Duration {
	limit := min(p.patience+p.distance, maxPatience)
	if h.now >= p.keenUntil {
		return max(limit, writePatience)
	}
	return limit
}

// send queues a message for the node's next frame.
func (h *Host) send(node topology.NodeID, m message) {
	if node == h.node {
		m.node = node
		h.post(func() { h.handle(&m) })
		return
	}
	p := h.peer(node)
	if p.outbox = m.append(p.outbox); len(p.outbox) >= fullFrameBytes {
		h.sendFrame(p)
	}
	h.flushSoon()
}

func (h *Host) sendBulk(node topology.NodeID, m message) {
	if h.muted == 0 {
		head := h.headerFor(h.peer(node))
		h.scratch = m.append(head.append(h.scratch[:0]))
		h.config.Network.SendBulk(node, h.scratch)
	}
}

func (h *Host) sendFrame(p *peer) {
	if h.muted == 0 {
		head := h.headerFor(p)
		h.scratch = append(head.append(h.scratch[:0]), p.outbox...)
		h.config.Network.Send(p.node, h.scratch)
		p.owed, p.sentAt = false, h.now
	}
	p.outbox = p.outbox[:0]
}

func (h *Host) headerFor(p *peer) header {
	head := header{
		own:  testimony{epoch: h.identity.epoch, run: h.identity.run(), position: h.disk.synced},
		seen: p.seen, checked: p.checked, sentAt: h.now, lag: h.lag.current,
		flags: flagIf(h.verified, flagServing) | flagIf(p.silent, flagDeaf) | flagIf(h.now < p.watchUntil, flagWatching) |
			flagIf(h.draining, flagDraining) | flagIf(p.unknownRun, flagUnknownRun) | flagIf(h.shares(p), flagSharing) |
			flagIf(h.now < p.keenUntil, flagKeen),
	}
	if p.echoOffset != 0 {
		head.echo = h.now + p.echoOffset
	}
	return head
}

func flagIf(condition bool, flag frameFlags) frameFlags {
	if condition {
		return flag
	}
	return 0
}

// receiveHeader reports whether the frame's messages may be acted on. They may
// not until each side has checked its disk against what the other remembers.
func (h *Host) receiveHeader(p *peer, head *header) bool {
	h.checkTestimony(head.seen)
	if !p.testified || head.flags&flagUnknownRun != 0 {
		p.owed = true
	}
	p.testified, p.checked = true, head.seen.run
	if !h.witness(p, head) {
		return false
	}
	if p.silent {
		p.silent, p.owed = false, true
	}
	p.heard, p.echoOffset = h.now, head.sentAt-h.now
	p.lag, p.draining = head.lag, head.flags&flagDraining != 0
	if head.echo != 0 && head.seen.run == h.identity.run() {
		h.lag.noteRoundTrip(h.now - head.echo)
		p.roundTrips = [...]time.Duration{p.roundTrips[1], p.roundTrips[2], h.now - head.echo}
		p.quickest = lowest(p.quickest, h.now-head.echo)
	}
	if head.flags&flagSharing != 0 {
		p.claimedAt = h.now
	}
	if head.flags&flagWatching != 0 {
		p.owed = p.owed || h.now >= p.watchedUntil
		p.watchedUntil = h.now + watchLinger
		h.rouse()
	}
	deaf := head.flags&flagDeaf != 0
	if deaf && !p.deaf {
		// The peer took a while to notice, so its last frames showed less than they seemed to.
		p.reached -= minPatience / 2
	}
	p.deaf = deaf
	if head.flags&flagKeen != 0 {
		p.owed = p.owed || h.now >= p.neededUntil
		p.neededUntil = h.now + watchLinger
	}
	if head.flags&(flagServing|flagDeaf|flagUnknownRun) == flagServing {
		h.learnFromSilence(p)
		p.reached = h.now
		h.clearSuspicion(p)
	}
	return h.verified
}

// witness updates this node's testimony, unless that would erase evidence that
// the peer has not seen.
func (h *Host) witness(p *peer, head *header) bool {
	own, first := head.own, p.seen.run == 0
	switch {
	case own.run == p.seen.run && own.position <= p.seen.position:
		p.unknownRun = false
		return own.epoch == p.seen.epoch
	case own.run != p.seen.run && !first && head.checked != p.seen.run:
		p.owed, p.unknownRun = p.owed || !p.unknownRun || head.checked == 0, true
		return false
	}
	restarted := !first && (own.run != p.seen.run || own.epoch != p.seen.epoch)
	p.owed = p.owed || p.unknownRun
	p.seen, p.unrecorded, p.unknownRun = own, true, false
	if restarted {
		h.suspect(p)
		p.timedOut = false
	}
	return true
}

// learnFromSilence stretches the time limit of a peer that has nearly run out of it. A load that makes
// frames late builds up, so this spares most false alarms, each of which moves all the peer's leadership.
func (h *Host) learnFromSilence(p *peer) {
	silence := h.now - max(p.reached, p.watchFrom) - p.distance
	if !p.suspect && h.now < p.keenUntil && silence <= p.patience {
		p.patience = min(max(p.patience, silence*3/2), maxPatience)
	}
}

func (h *Host) suspect(p *peer) {
	if p.suspect {
		return
	}
	p.suspect, p.suspectedAt, p.timedOut = true, h.now, false
	h.rouse()
	for _, r := range h.ordered {
		m := r.state.members.on(p.node)
		switch {
		case !h.usable(r):
		case r.leader == p.node:
			h.dropLeader(r)
		case r.leading != nil && m != nil:
			r.raft.ReportUnreachable(uint64(m.ID))
		}
	}
}

func (h *Host) clearSuspicion(p *peer) {
	if !p.suspect {
		return
	}
	p.suspect = false
	if p.timedOut && h.now-p.suspectedAt < falseAlarmWithin {
		h.falseAlarms++
		p.patience = min(p.patience*3/2, maxPatience)
	}
	h.rouse()
	for _, r := range h.ordered {
		switch {
		case !h.usable(r) || r.state.members.on(p.node) == nil:
		case r.leading != nil:
			h.heartbeat(r)
		case r.leader == 0:
			h.awaitLeader(r)
		default:
			// The leader may have changed while the two were apart.
			r.auditAt = min(r.auditAt, h.now+idleInterval)
		}
	}
}

// tickPeers judges the peers' silence, and decides who is owed a frame. A node
// that was itself stalled does not count that time against anyone.
func (h *Host) tickPeers(stalled time.Duration) {
	for _, p := range h.peers {
		p.heard, p.reached = min(p.heard+stalled, h.now), min(p.reached+stalled, h.now)
		p.watchFrom = min(p.watchFrom+stalled, h.now)
		watching := h.now < p.watchUntil
		overdue := func(since time.Duration) bool {
			return h.now-since > idlePatience || watching && h.now-max(since, p.watchFrom) > h.silenceLimit(p)
		}
		p.silent = p.silent || overdue(p.heard)
		if !p.suspect && overdue(p.reached) {
			h.suspect(p)
			p.timedOut = h.shares(p)
		}
		interval := idleInterval
		switch {
		case p.suspect && h.now-p.suspectedAt > falseAlarmWithin && watching:
			interval = suspectInterval
		case h.now < max(p.keenUntil, p.neededUntil) || !h.verified:
			interval = tickInterval / 2
		case watching || h.now < p.watchedUntil:
			interval = watchInterval
		case !h.shares(p) && h.now-p.claimedAt > idlePatience:
			continue
		}
		p.owed = p.owed || h.now-p.sentAt >= interval
	}
}

// reviewPeers runs once a second.
func (h *Host) reviewPeers() {
	for _, r := range h.ordered {
		for _, m := range r.state.members {
			if m.Node != h.node {
				h.peer(m.Node).sharedAt = h.now
			}
		}
	}
	h.peers = slices.DeleteFunc(slices.Clone(h.peers), func(p *peer) bool {
		return h.now-max(p.sharedAt, p.heard, p.watchUntil) > strangerLinger
	})
	for _, p := range h.peers {
		p.patience -= (p.patience - minPatience) / 8
		p.distance, p.quickest = p.quickest, 0
		if cap(p.outbox) > maxSpareBytes && len(p.outbox) == 0 {
			p.outbox = nil
		}
	}
}
