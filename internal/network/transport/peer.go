package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/lobby"
	"shoal/internal/values/topology"
)

type lane uint8

const (
	quickLane lane = iota
	bulkLane
	laneCount
)

func laneOf(kind Kind) lane {
	if kind&Bulk != 0 {
		return bulkLane
	}
	return quickLane
}

// The pause after a failed dial doubles between these bounds. A peer that comes
// back ends the pause by dialling us.
const (
	minRedialPause = 10 * time.Millisecond
	// MaxRedialPause is the longest that a peer is not dialed after a failure.
	MaxRedialPause = 250 * time.Millisecond
)

// peer holds the links on which this node sends to another. When two nodes dial
// each other at once, each sends on its own link and still reads the other.
type peer struct {
	transport *Transport
	id        topology.NodeID
	// links are read without mu, and written with it.
	links [laneCount]atomic.Pointer[link]

	mu sync.Mutex
	// spares are links that the peer made while this node had its own. One stands in for a link whose dial fails.
	spares [laneCount]*link
	// address is from the peer's last handshake. It is forgotten when it fails.
	address string
	// learned is the last such address, or one that another node passed on. Once dials have failed,
	// it and the address on record are tried in turn.
	learned      string
	triesLearned bool
	dialFailure  error
	redialAt     time.Time
	redialPause  time.Duration
}

func (t *Transport) peer(id topology.NodeID) *peer {
	p, ok := t.peers.Load(id)
	if !ok {
		p, _ = t.peers.LoadOrStore(id, &peer{transport: t, id: id})
	}
	return p.(*peer)
}

func (t *Transport) eachLink(visit func(*link)) {
	for _, p := range t.peers.Range {
		for lane := range laneCount {
			if l := p.(*peer).links[lane].Load(); l != nil {
				visit(l)
			}
		}
	}
}

// link returns the lane's link, which queues frames while it is being dialled.
func (p *peer) link(lane lane) (*link, error) {
	if l := p.links[lane].Load(); l != nil {
		return l, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.links[lane].Load(); l != nil {
		return l, nil
	}
	if time.Now().Before(p.redialAt) {
		return nil, p.dialFailure
	}
	l, address := newLink(p, lane), p.address
	if address == "" && p.triesLearned {
		address = p.learned
	}
	if !p.transport.spawn(func() { p.dial(l, address) }) {
		return nil, errClosed
	}
	p.links[lane].Store(l)
	return l, nil
}

func (p *peer) dial(l *link, address string) {
	t := p.transport
	select {
	case <-t.listening:
	case <-t.lifetime.Done():
		// What Resolve needs may never have been made.
		l.fail(fmt.Errorf("%w: %w", ErrNotSent, net.ErrClosed))
		return
	}
	if address == "" {
		address = t.config.Resolve(p.id)
	}
	c, err := t.connect(t.lifetime, address, greeting{Wanted: p.id, Lane: l.lane})
	if err != nil {
		err = fmt.Errorf("%w: cannot reach node %d at %q: %w", ErrNotSent, p.id, address, err)
		t.config.Logger.Debug("dial failed", "error", err)
		t.noteCertificate(err)
		p.mu.Lock()
		p.redialPause = min(max(2*p.redialPause, minRedialPause), MaxRedialPause)
		p.address, p.dialFailure, p.redialAt = "", err, time.Now().Add(p.redialPause)
		p.triesLearned = address != p.learned
		p.mu.Unlock()
		t.failedDials.Add(1)
		l.fail(err)
		return
	}
	p.reached(address)
	l.run(c)
}

// noteCertificate warns, once a minute, of dials that fail because either end refuses the other's
// certificate. That would otherwise look like any node that is down.
func (t *Transport) noteCertificate(err error) {
	_, refusedHere := errors.AsType[*tls.CertificateVerificationError](err)
	alert, _ := errors.AsType[*net.OpError](err)
	// A node that has yet to join answers with an internal error. crypto/tls does not export the type of a peer's alert.
	const internalError = tls.AlertError(80)
	if !refusedHere && !errors.Is(err, errOwnKey) && (alert == nil || alert.Op != "remote error" || alert.Err.Error() == internalError.Error()) {
		return
	}
	now, due := int64(time.Since(t.started)), t.certificateWarningDue.Load()
	if now >= due && t.certificateWarningDue.CompareAndSwap(due, now+int64(time.Minute)) {
		t.config.Logger.Warn("this node and a peer do not accept each other's certificates; each node.crt must be valid now, and its authority be in the other's ca.crt", "error", err)
	}
}

func (p *peer) reached(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.address, p.learned, p.redialAt, p.redialPause = address, address, time.Time{}, 0
}

// adopt sends on a link that the peer made, or keeps it as a spare if its lane has one.
func (p *peer) adopt(l *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.links[l.lane].CompareAndSwap(nil, l) {
		p.spares[l.lane] = l
	}
}

// drop keeps later messages off a link, and reports whether they would have taken it.
func (p *peer) drop(l *link, dialFailed bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	var next *link
	switch spare := &p.spares[l.lane]; {
	case *spare == l:
		*spare = nil
	case dialFailed:
		next, *spare = *spare, nil
	}
	return p.links[l.lane].CompareAndSwap(l, next)
}

func (t *Transport) accept(socket net.Conn, guest *lobby.Guest) {
	defer guest.Leave()
	c, greeting, err := t.welcome(socket)
	if err != nil {
		t.config.Logger.Debug("refused a peer", "address", socket.RemoteAddr(), "error", err)
		return
	}
	guest.TakeSeat() // Peers are not counted. If this one has just been evicted, its link breaks.
	if greeting.Node == 0 || greeting.Node == t.Self() {
		newLink(&peer{transport: t}, greeting.Lane).run(c)
		return
	}
	p := t.peer(greeting.Node)
	p.reached(greeting.Address)
	l := newLink(p, greeting.Lane)
	// The dialler of an introduction hangs up at once, and would lose what was sent.
	if greeting.Introduction == nil {
		p.adopt(l)
	}
	l.run(c)
}

// CallAddress sends one request to whichever node is at address, over a
// connection of its own. It is how a node that has no id yet joins.
func (t *Transport) CallAddress(ctx context.Context, address string, kind Kind, payload []byte) ([]byte, error) {
	c, err := t.connect(ctx, address, greeting{Lane: quickLane})
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrNotSent, address, err)
	}
	defer c.close()
	l := newLink(&peer{transport: t}, quickLane)
	if !t.spawn(func() { l.run(c) }) {
		return nil, errClosed
	}
	return await(ctx, func(done func([]byte, error)) (Pending, error) { return l.request(kind, payload, done) })
}
