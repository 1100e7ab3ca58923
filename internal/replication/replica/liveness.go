package replica

import (
	"slices"
	"time"

	"shoal/internal/system/life"
	"shoal/internal/values/topology"
)

const (
	// minSilenceTimeout is how long a watched peer may be silent. False alarms stretch it.
	minSilenceTimeout = 60 * time.Millisecond
	maxSilenceTimeout = time.Second
	// writeSilenceTimeout applies while no shared range is being read. Writers can wait, and a
	// bulk load is when links are most congested.
	writeSilenceTimeout = 400 * time.Millisecond
	// falseAlarmWithin is how soon a peer that seems down must return for the alarm to count as false.
	falseAlarmWithin = 2 * time.Second
	// missingAfter is how long a peer is suspected before clients may be told that it is gone.
	missingAfter = 600 * time.Millisecond
	// Peers that share only idle ranges exchange a frame every idleInterval.
	idleInterval       = time.Second
	idleSilenceTimeout = 3500 * time.Millisecond
	// downInterval paces the frames to a peer that seems down.
	downInterval = 100 * time.Millisecond
	// watchInterval paces the frames of a peer that is watched, but not keenly.
	watchInterval = 100 * time.Millisecond
	// watchLinger is how long one request to be watched lasts.
	watchLinger = 250 * time.Millisecond
	// unsharedLinger is how long a node that shares no range is remembered.
	unsharedLinger = time.Minute
)

// liveness judges which of the nodes that share ranges with this one are up, and which are slow. It
// also decides when each is owed a frame. It knows nothing of Raft.
type liveness struct {
	node topology.NodeID
	// now is the time of the current step.
	now *time.Duration
	// stalledNow returns for how long this node has not run since the last tick.
	stalledNow func() time.Duration
	// onDown and onReturned report each change of its mind.
	onDown, onReturned func(topology.NodeID)

	// peers is sorted by node. It is replaced, never changed in place.
	peers       []*peer
	lag         lagMeter
	falseAlarms uint64
	// These are as of the last tick: how many peers are watched, and the sum of their round trips.
	watched    int
	roundTrip  usualTime
	anyMissing bool
	// unreached lists, as of the last tick, the peers that share a range and are out of touch.
	unreached []topology.NodeID
}

// peer is another node. Liveness goes by node pair, not by range.
type peer struct {
	node topology.NodeID
	// outbox holds the messages of the next frame. owed sends it even if it is empty, and prompt
	// before the next tick.
	outbox       []byte
	owed, prompt bool
	// within, unless it is 0, is how long the frame may wait for a packet that leaves anyway.
	within time.Duration
	// The last frame was sent at sentAt, and the last that could not wait at timedAt.
	sentAt, timedAt time.Duration

	// seen is the furthest that this node has seen the peer sync.
	seen       syncPoint
	unrecorded bool
	// unknownRun is set while the peer has restarted and not yet checked seen.
	unknownRun bool
	// checked is the run in the peer's sync point for this node.
	checked  runID
	reported bool
	// life and vouched are from the peer's last frame.
	life    Life
	vouched bool

	// heard is when a frame last came. reached is when one last showed that the peer
	// is serving, and hears this node. Both skip the time that this node was stalled.
	heard, reached time.Duration
	// silent says that this node does not hear the peer, and deaf the reverse.
	silent, deaf bool
	down         bool
	downAt       time.Duration
	timedOut     bool
	timeout      time.Duration

	// This node watches the peer from watchFrom to watchUntil, and the peer watches
	// this node until watchedUntil.
	watchFrom, watchUntil, watchedUntil time.Duration
	// keenUntil is how long this node's readers depend on the peer, and neededUntil the reverse.
	keenUntil, neededUntil time.Duration
	// allowed is how long the peer lets this node be silent.
	allowed time.Duration
	// quickest is the shortest round trip since the last review, and distance the
	// shortest before it. A stall on either side changes neither.
	quickest, distance time.Duration
	// sharedAt is when the peer was last found among the members of a local range.
	// claimedAt is when it last said the same of this node, which may not know it yet.
	sharedAt, claimedAt time.Duration

	// echoOffset turns this node's time into the echo for the peer.
	echoOffset time.Duration
	timer      life.PeerTimer
	// roundTrips holds the newest few, or 0 where there have been fewer.
	roundTrips        [3]time.Duration
	usualTrip         usualTime
	lag               time.Duration
	draining, stalled bool
	// unreached is from the peer's last frame.
	unreached []topology.NodeID
}

func (l *liveness) findPeer(node topology.NodeID) (int, bool) {
	// A search through a function would take several times as long, and each tick of a replica has several.
	low, high := 0, len(l.peers)
	for low < high {
		if middle := (low + high) / 2; l.peers[middle].node < node {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(l.peers) && l.peers[low].node == node
}

// peer returns the state of another node, which starts out trusted.
func (l *liveness) peer(node topology.NodeID) *peer {
	i, found := l.findPeer(node)
	if !found {
		p := &peer{node: node, heard: *l.now, reached: *l.now, sharedAt: *l.now, timeout: minSilenceTimeout, owed: true}
		l.peers = slices.Insert(slices.Clone(l.peers), i, p)
	}
	return l.peers[i]
}

func (l *liveness) shares(p *peer) bool { return *l.now-p.sharedAt <= idleSilenceTimeout }

func (l *liveness) live(node topology.NodeID) bool { return node == l.node || !l.peer(node).down }

// lacksMajority reports whether most voters have been suspected for longer than a busy node is.
func (l *liveness) lacksMajority(voters members) bool {
	return l.anyMissing && !voters.majority(func(m *member) bool { return m.Node == l.node || !l.missing(l.peer(m.Node)) })
}

func (l *liveness) missing(p *peer) bool { return p.down && *l.now-p.downAt >= missingAfter }

// watch asks a node for frequent frames, so that its failure shows quickly.
func (l *liveness) watch(node topology.NodeID) {
	if node == l.node {
		return
	}
	p := l.peer(node)
	if *l.now >= p.watchUntil {
		p.watchFrom, p.owed = *l.now, true
	}
	p.watchUntil = *l.now + watchLinger
}

// watchKeenly asks a node for frames so often that a short silence counts. Its silence counts from since, unless it was
// being asked already.
func (l *liveness) watchKeenly(node topology.NodeID, since time.Duration) {
	if node == l.node {
		return
	}
	l.watch(node)
	p := l.peer(node)
	if *l.now >= p.keenUntil {
		p.watchFrom, p.owed = since, true
	}
	p.keenUntil = *l.now + watchLinger
}

// silenceLimit is how long a watched peer may be silent.
func (l *liveness) silenceLimit(p *peer) time.Duration {
	limit := min(p.timeout+p.distance, maxSilenceTimeout)
	if *l.now >= p.keenUntil {
		return max(limit, writeSilenceTimeout)
	}
	return limit
}

// silence is how long a watched peer has shown nothing, beyond its distance.
func (l *liveness) silence(p *peer) time.Duration {
	if *l.now >= p.watchUntil {
		return 0
	}
	return *l.now - max(p.reached, p.watchFrom) - p.distance
}

// isLessSteady reports whether a peer that readers depend on has been silent for much longer than this node ever
// is. False alarms stretch its time limit, so it would otherwise lead on through all its stalls.
func (l *liveness) isLessSteady(p *peer) bool {
	var own time.Duration
	for _, other := range l.peers {
		if *l.now < other.neededUntil+falseAlarmWithin && other.allowed != 0 {
			own = lowest(own, other.allowed)
		}
	}
	return own != 0 && *l.now < p.keenUntil && l.silence(p) > own*5/4
}

// hear takes in the header of a frame. echoIsOurs says that its echo is of a time in this run.
func (l *liveness) hear(p *peer, head *header, echoIsOurs bool) {
	if p.silent {
		p.silent, p.owed = false, true
	}
	if p.heard = *l.now; head.sentAt != 0 {
		p.echoOffset = head.sentAt - *l.now
	}
	p.lag, p.draining, p.unreached = head.lag, head.flags&flagDraining != 0, head.unreached
	p.stalled = head.stalled
	if head.echo != 0 && echoIsOurs {
		l.lag.noteRoundTrip(*l.now - head.echo)
		p.roundTrips = [...]time.Duration{p.roundTrips[1], p.roundTrips[2], *l.now - head.echo}
		p.usualTrip.add(*l.now - head.echo)
		p.quickest = lowest(p.quickest, *l.now-head.echo)
	}
	if head.flags&flagSharing != 0 {
		p.claimedAt = *l.now
	}
	if head.flags&flagWatching != 0 {
		p.owed = p.owed || *l.now >= p.watchedUntil
		p.watchedUntil = *l.now + watchLinger
	}
	deaf := head.flags&flagDeaf != 0
	if deaf && !p.deaf {
		// The peer took a while to notice, so its last frames showed less than they seemed to.
		p.reached -= minSilenceTimeout / 2
	}
	p.deaf = deaf
	if head.flags&flagKeen != 0 {
		p.owed = p.owed || *l.now >= p.neededUntil
		p.neededUntil, p.allowed = *l.now+watchLinger, head.allowed
	}
	if head.flags&(flagServing|flagDeaf|flagUnknownRun) == flagServing {
		l.learnFromSilence(p)
		p.reached = *l.now
		l.markUp(p)
	}
}

// learnFromSilence stretches the time limit of a peer that has nearly run out of it. A load that makes
// frames late builds up, so this spares most false alarms, each of which moves all the peer's leadership.
func (l *liveness) learnFromSilence(p *peer) {
	silence := l.silence(p) - l.stalledNow()
	if !p.down && *l.now < p.keenUntil && silence <= p.timeout {
		p.timeout = min(max(p.timeout, silence*3/2), maxSilenceTimeout)
	}
}

func (l *liveness) markDown(p *peer) {
	if p.down {
		return
	}
	p.down, p.downAt, p.timedOut = true, *l.now, false
	l.onDown(p.node)
}

func (l *liveness) markUp(p *peer) {
	if !p.down {
		return
	}
	p.down = false
	if p.timedOut && *l.now-p.downAt < falseAlarmWithin {
		l.falseAlarms++
		p.timeout = min(p.timeout*3/2, maxSilenceTimeout)
	}
	l.onReturned(p.node)
}

// tick judges the peers' silence, and decides who is owed a frame. A node
// that was itself stalled does not count that time against anyone.
func (l *liveness) tick(stalled time.Duration, starting bool) {
	l.watched, l.roundTrip, l.anyMissing, l.unreached = 0, usualTime{}, false, l.unreached[:0]
	for _, p := range l.peers {
		p.heard, p.reached = min(p.heard+stalled, *l.now), min(p.reached+stalled, *l.now)
		p.watchFrom, p.downAt = min(p.watchFrom+stalled, *l.now), min(p.downAt+stalled, *l.now)
		l.anyMissing = l.anyMissing || l.missing(p)
		if l.outOfTouch(p) {
			l.unreached = append(l.unreached, p.node)
		}
		watching := *l.now < p.watchUntil
		if watching {
			l.watched++
			l.roundTrip = usualTime{l.roundTrip.mean + p.usualTrip.mean, l.roundTrip.deviation + p.usualTrip.deviation}
		}
		overdue := func(since time.Duration) bool {
			return *l.now-since > idleSilenceTimeout || watching && *l.now-max(since, p.watchFrom) > l.silenceLimit(p)
		}
		p.silent = p.silent || overdue(p.heard)
		if !p.down && overdue(p.reached) {
			l.markDown(p)
			p.timedOut = l.shares(p)
		}
		interval := idleInterval
		switch {
		case p.down && *l.now-p.downAt > falseAlarmWithin && watching:
			interval = downInterval
		case starting:
			interval = tickInterval / 2
		case *l.now < p.neededUntil:
			// A frame leaves at the first tick after that, which is before half the allowance has passed.
			interval = min(max(p.allowed/2-3*tickInterval/2, tickInterval/2), watchInterval)
		case watching || *l.now < p.watchedUntil:
			interval = watchInterval
		case !l.shares(p) && *l.now-p.claimedAt > idleSilenceTimeout:
			continue
		}
		p.owed = p.owed || *l.now-p.sentAt >= interval
	}
}

// review runs once a second, with the node's replicas.
func (l *liveness) review(replicas []*replica) {
	for _, r := range replicas {
		for _, m := range r.state.members {
			if m.Node != l.node {
				l.peer(m.Node).sharedAt = *l.now
			}
		}
	}
	l.peers = slices.DeleteFunc(slices.Clone(l.peers), func(p *peer) bool {
		return *l.now-max(p.sharedAt, p.heard, p.watchUntil) > unsharedLinger
	})
	for _, p := range l.peers {
		p.timeout -= (p.timeout - minSilenceTimeout) / 8
		p.distance, p.quickest = p.quickest, 0
		if cap(p.outbox) > maxSpareBytes && len(p.outbox) == 0 {
			p.outbox = nil
		}
	}
}
