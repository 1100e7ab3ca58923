package transport

import (
	"slices"
	"time"

	"shoal/internal/topology"
	"shoal/internal/wire"
)

// In a large cluster most pairs of nodes speak seldom, and a hot range is wanted by all
// of them at once. So a message to a peer with no connection takes a detour over links
// that are open anyway, and the pair connects only once it has kept up a message a second.
// A node's connections then follow its traffic, and not the size of the cluster.

const (
	// Each detour adds detourCharge to a pair's debt, which time pays off. The pair
	// connects at maxDebt, or a little later from one side so that only one dials.
	detourCharge = time.Second
	maxDebt      = 16 * time.Second
	// wayBackLife is how long the path on which a peer's message came is used for answers.
	wayBackLife = 250 * time.Millisecond
)

// detours is what a peer remembers of them. It is guarded by peer.mu.
type detours struct {
	paidAt time.Time
	// wayBack leads from this node to the peer, and worked at cameAt.
	wayBack []topology.NodeID
	cameAt  time.Time
}

// mayDetour excludes bulk data, and the subsystems that judge the link itself.
func mayDetour(kind Kind) bool {
	base := kind - kind%kindsEach
	return base == ClockKinds || base == RouterKinds || base == BalanceKinds || base == MetaKinds
}

// detour returns the path for a message, from this node to the peer, or nil if the
// message should go straight there.
func (p *peer) detour(kind Kind) []topology.NodeID {
	t := p.transport
	if l := p.links[quickLane].Load(); l != nil && l.established.Load() || !mayDetour(kind) || t.config.Route == nil {
		return nil
	}
	select {
	case <-t.listening:
	default:
		return nil
	}
	limit := maxDebt
	if t.Self() < p.id {
		limit += maxDebt / 4
	}
	p.mu.Lock()
	now, d := time.Now(), &p.detours
	debt := min(max(d.paidAt.Sub(now), 0)+detourCharge, limit)
	path, fresh := d.wayBack, now.Sub(d.cameAt) < wayBackLife
	d.paidAt = now.Add(debt)
	p.mu.Unlock()
	if !fresh {
		path = t.config.Route(p.id)
	}
	// A node's clock keeps asking the same few, so its detours only bridge a handshake.
	if path != nil && (debt == limit || kind == ClockKinds && !fresh) {
		_, _ = p.link(quickLane) // The detours go on until a dial succeeds.
	}
	return path
}

func appendDetour(dst []byte, kind Kind, path []topology.NodeID, payload []byte) []byte {
	dst = wire.AppendUint(append(dst, byte(kind)), len(path))
	for _, node := range path {
		dst = wire.AppendUint(dst, node)
	}
	return append(dst, payload...)
}

// passOn takes a message one step along its path. An answer retraces the steps.
func (t *Transport) passOn(m Message) {
	in := wire.NewReader(m.Payload)
	kind, path := Kind(in.Byte()), make([]topology.NodeID, in.Count())
	for i := range path {
		path[i] = topology.NodeID(in.Uint())
	}
	switch here := slices.Index(path, t.Self()); {
	case in.Err() != nil || here < 1 || !mayDetour(kind) || slices.Contains(path[here+1:], t.Self()):
		m.Fail(errBadDetour)
	case here < len(path)-1:
		t.forward(path[here+1], m)
	default:
		m.From, m.Payload = path[0], in.Take(in.Len())
		slices.Reverse(path)
		p := t.peer(m.From)
		p.mu.Lock()
		p.detours.wayBack, p.detours.cameAt = path, time.Now()
		p.mu.Unlock()
		t.dispatch(kind, m)
	}
}

func (t *Transport) forward(next topology.NodeID, m Message) {
	var done func([]byte, error)
	if m.id != 0 {
		done = func(reply []byte, err error) {
			if err != nil {
				m.Fail(err)
			} else {
				m.Reply(reply)
			}
		}
	}
	if _, err := t.Go(next, DetourKinds, m.Payload, done); err != nil {
		m.Fail(err)
	}
}
