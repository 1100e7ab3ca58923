package replica

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

const (
	lagWindow = 400 * time.Millisecond
	// A node is slow if its lag is above slowLag, and slowFactor times another's.
	slowLag    = 20 * time.Millisecond
	slowFactor = 3
)

// lagMeter measures how slow this node is: its quickest round trip to any peer
// plus its quickest sync, over two windows. Taking the quickest ignores spikes, and
// peers that are slow themselves.
type lagMeter struct {
	current time.Duration
	// previous is the last window alone. Peers are told that, so that of nodes which slow down together none seems the first.
	previous time.Duration
	// network is the part of previous that is not the disk's.
	network time.Duration
	// roundTrip and sync are the lowest of the window that ends at ends, or 0.
	roundTrip, sync time.Duration
	ends            time.Duration
}

func lowest(known, sample time.Duration) time.Duration {
	sample = max(sample, 1)
	if known == 0 || sample < known {
		return sample
	}
	return known
}

func (m *lagMeter) noteRoundTrip(took time.Duration) { m.roundTrip = lowest(m.roundTrip, took) }

// noteSync ends a slow spell at once. Otherwise nodes that recover together would take each other for slow.
func (m *lagMeter) noteSync(took time.Duration) {
	if m.sync = lowest(m.sync, took); m.roundTrip != 0 {
		m.current = min(m.current, m.roundTrip+m.sync)
	}
}

func slowerThan(lag, other time.Duration) bool { return lag > slowLag && lag > slowFactor*other }

// isQuickerThanLeader reports whether a member should take over from this slow node. A disk that is not being written seems
// quick, and an election on slow disks stops readers. So if the leader's disk is the reason, the others must have just shown better.
func (r *replica) isQuickerThanLeader(m *member) bool {
	h, l := r.host, r.leading
	own, other := &h.liveness.lag, h.liveness.peer(m.Node).lag
	shown := h.now < l.releasedAt+lagWindow/2 && slowerThan(own.current, l.commitTook)
	return slowerThan(own.current, other) && (shown || slowerThan(own.network, other))
}

// unfitToLead reports whether a node should lead only if no other can.
func (h *Host) unfitToLead(m *member) bool {
	if m.Node == h.node {
		return h.draining || h.liveness.slow()
	}
	p := h.liveness.peer(m.Node)
	return p.draining || slowerThan(p.lag, h.liveness.lag.current)
}

// disksStalled reports whether a range can commit nothing until some stalled disk returns. Nothing
// that readers would have to wait for starts then.
func (r *replica) disksStalled() bool {
	h := r.host
	stalled := func(m member) bool { return m.Role.Votes() && h.isStalled(m.Node) }
	return slices.ContainsFunc(r.state.members, stalled) &&
		!r.state.members.majority(func(m *member) bool { return h.liveness.live(m.Node) && !stalled(*m) })
}

func (h *Host) isStalled(node topology.NodeID) bool {
	if node == h.node {
		return h.disk.stalled()
	}
	p := h.liveness.peer(node)
	return p.stalled && !p.down
}

func (p *peer) roundTrip() time.Duration { return slices.Min(p.roundTrips[:]) }

// leaderIsFar reports whether a follower could do better than its leader. The
// leader would find that out by itself, but only over its slow links.
func (e *elector) leaderIsFar() bool {
	r := e.replica
	return e.replica.host.liveness.isFar(r, r.leader) && r.role().Votes() && !e.replica.host.unfitToLead(r.state.members.withID(r.self))
}

// tickLag takes the time that the sync under way has lasted, or 0.
func (l *liveness) tickLag(syncing time.Duration) {
	m := &l.lag
	if *l.now < m.ends {
		return
	}
	if m.sync == 0 {
		m.sync = syncing
	}
	latest := m.roundTrip + m.sync
	*m = lagMeter{current: min(latest, m.previous), previous: latest, network: m.roundTrip, ends: *l.now + lagWindow}
}

// usualRoundTrip is seldom exceeded by an average one of the watched peers.
func (l *liveness) usualRoundTrip() time.Duration {
	return l.roundTrip.high() / time.Duration(max(l.watched, 1))
}

// meanRoundTrip is hardly moved by a few answers that were kept waiting.
func (l *liveness) meanRoundTrip() time.Duration {
	return l.roundTrip.mean / time.Duration(max(l.watched, 1))
}

// slow reports whether this node is much slower than some live peer.
func (l *liveness) slow() bool {
	if l.lag.current <= slowLag {
		return false
	}
	for _, p := range l.peers {
		if !p.down && p.lag != 0 && slowerThan(l.lag.current, p.lag) {
			return true
		}
	}
	return false
}

// isFar reports whether a node is much further from this one than a majority of a
// range's voters are.
func (l *liveness) isFar(r *replica, node topology.NodeID) bool {
	far := l.peer(node).roundTrip()
	return far > 2*slowLag && r.state.members.majority(func(m *member) bool {
		return m.Node == l.node || l.live(m.Node) && l.peer(m.Node).roundTrips[0] != 0 && slowerThan(far, l.peer(m.Node).roundTrip())
	})
}

// majorityRoundTrip returns the time in which a majority of the voters nearly always answers.
func (r *replica) majorityRoundTrip() time.Duration {
	return r.quickestMajority(maxSilenceTimeout, func(p *peer) time.Duration { return p.usualTrip.high() })
}

// quickestMajority returns the least time that a majority of the voters take at most, or else the longest.
func (r *replica) quickestMajority(longest time.Duration, takes func(*peer) time.Duration) time.Duration {
	roundTrip := func(m *member) time.Duration {
		if m.ID == r.self {
			return 0
		}
		return takes(r.host.liveness.peer(m.Node))
	}
	least := longest
	for i := range r.state.members {
		if limit := roundTrip(&r.state.members[i]); limit < least && r.state.members.majority(func(m *member) bool { return roundTrip(m) <= limit }) {
			least = limit
		}
	}
	return least
}
