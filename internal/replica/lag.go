package replica

import (
	"slices"
	"time"

	"shoal/internal/topology"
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
	// previous is the last window alone.
	previous time.Duration
	// roundTrip and sync are the lowest of the window that ends at ends, or 0.
	roundTrip, sync time.Duration
	ends            time.Duration
}

func lowest(known, sample time.Duration) time.Duration {
	if sample = max(sample, 1); known == 0 || sample < known {
		return sample
	}
	return known
}

func (m *lagMeter) noteRoundTrip(took time.Duration) { m.roundTrip = lowest(m.roundTrip, took) }

func (m *lagMeter) noteSync(took time.Duration) { m.sync = lowest(m.sync, took) }

func (h *Host) tickLag() {
	m := &h.lag
	if h.now < m.ends {
		return
	}
	if m.sync == 0 && h.disk.writing {
		m.sync = h.now - h.disk.started
	}
	latest := m.roundTrip + m.sync
	*m = lagMeter{current: min(latest, m.previous), previous: latest, ends: h.now + lagWindow}
}

func slowerThan(lag, other time.Duration) bool { return lag > slowLag && lag > slowFactor*other }

// slow reports whether this node is much slower than some live peer.
func (h *Host) slow() bool {
	if h.lag.current <= slowLag {
		return false
	}
	for _, p := range h.peers {
		if !p.suspect && p.lag != 0 && slowerThan(h.lag.current, p.lag) {
			return true
		}
	}
	return false
}

// unfitToLead reports whether a node should lead only if no other can.
func (h *Host) unfitToLead(m *member) bool {
	if m.Node == h.node {
		return h.draining || h.slow()
	}
	p := h.peer(m.Node)
	return p.draining || slowerThan(p.lag, h.lag.current)
}

func (p *peer) roundTrip() time.Duration { return slices.Min(p.roundTrips[:]) }

// isFar reports whether a node is much further from this one than a majority of a
// range's voters are.
func (h *Host) isFar(r *replica, node topology.NodeID) bool {
	far := h.peer(node).roundTrip()
	return far > 2*slowLag && r.state.members.majority(func(m *member) bool {
		return m.Node == h.node || h.live(m.Node) && h.peer(m.Node).roundTrips[0] != 0 && slowerThan(far, h.peer(m.Node).roundTrip())
	})
}

// leaderIsFar reports whether a follower could do better than its leader. The
// leader would find that out by itself, but only over its slow links.
func (h *Host) leaderIsFar(r *replica) bool {
	return h.isFar(r, r.leader) && r.role().Votes() && !h.unfitToLead(r.state.members.withID(r.self))
}
