package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sqlstate"
	"shoal/internal/topology"
	"shoal/internal/wire"
)

// In a large cluster most pairs of nodes speak seldom, and a hot range is wanted by all
// of them at once. So a message to a peer with no connection takes a detour over links
// that are open anyway, and only a busy node connects to those that it asks often. A node's
// connections then follow its traffic, and not the size of the cluster.

const (
	// A node connects once it has kept up a detour every pairGap to that peer, and one every
	// nodeGap in all, for the length of a burst. The probes of a node in trouble must stay
	// below that, or thousands would dial the very peer that is slow.
	pairGap, pairBurst = time.Second, 8
	nodeGap, nodeBurst = 50 * time.Millisecond, 200
	// wayBackLife is how long the path on which a peer's message came is used for answers.
	wayBackLife = time.Second
)

// debt measures a rate. It is the time by which the events so far are paid for.
type debt struct{ paidAt time.Time }

// add counts an event, and reports whether they have outrun one every gap by a whole burst.
func (d *debt) add(now time.Time, gap, burst time.Duration) bool {
	owed := min(max(d.paidAt.Sub(now), 0)+gap, burst*gap)
	d.paidAt = now.Add(owed)
	return owed == burst*gap
}

// detours is what a peer remembers of them. It is guarded by peer.mu.
type detours struct {
	debt debt
	// wayBack leads from this node to the peer, and worked at cameAt.
	wayBack []topology.NodeID
	cameAt  time.Time
}

// envelope is a message on a detour.
type envelope struct {
	kind Kind
	// answer says that path retraces that of a message from the receiver.
	answer bool
	// path leads from the sender to the receiver.
	path    []topology.NodeID
	payload []byte
}

func (e envelope) encode() []byte {
	dst := wire.AppendUint(wire.AppendBool([]byte{byte(e.kind)}, e.answer), len(e.path))
	for _, node := range e.path {
		dst = wire.AppendUint(dst, node)
	}
	return append(dst, e.payload...)
}

func decodeEnvelope(encoded []byte) (envelope, error) {
	in := wire.NewReader(encoded)
	e := envelope{kind: Kind(in.Byte()), answer: in.Bool(), path: make([]topology.NodeID, in.Count())}
	for i := range e.path {
		e.path[i] = topology.NodeID(in.Uint())
	}
	e.payload = in.Take(in.Len())
	return e, in.Err()
}

// mayDetour excludes bulk data, and the subsystems that judge the link itself.
func mayDetour(kind Kind) bool {
	base := kind - kind%kindsEach
	return base == ClockKinds || base == RouterKinds || base == BalanceKinds || base == MetaKinds
}

// detour reports whether a message for the peer should take one.
func (p *peer) detour(kind Kind, payload []byte) (envelope, bool) {
	t := p.transport
	if l := p.links[quickLane].Load(); l != nil && l.established.Load() || !mayDetour(kind) || t.config.Route == nil {
		return envelope{}, false
	}
	select {
	case <-t.listening:
	default:
		return envelope{}, false
	}
	p.mu.Lock()
	now, d := time.Now(), &p.detours
	e := envelope{kind, now.Sub(d.cameAt) < wayBackLife, d.wayBack, payload}
	often := !e.answer && d.debt.add(now, pairGap, pairBurst)
	p.mu.Unlock()
	if e.answer {
		return e, true
	}
	if e.path = t.config.Route(p.id); e.path == nil {
		return envelope{}, false
	}
	t.mu.Lock()
	busy := t.detourDebt.add(now, nodeGap, nodeBurst)
	t.mu.Unlock()
	// A node's clock keeps asking the same few, so its detours only bridge a handshake.
	if busy && often || kind == ClockKinds {
		_, _ = p.link(quickLane) // The detours go on until a dial succeeds.
	}
	return e, true
}

// passOn takes a message one step along its path. A reply retraces the steps.
func (t *Transport) passOn(m Message) {
	e, err := decodeEnvelope(m.Payload)
	switch here := slices.Index(e.path, t.Self()); {
	case err != nil || here < 1 || !mayDetour(e.kind) || slices.Contains(e.path[here+1:], t.Self()):
		m.Fail(errBadDetour)
	case here < len(e.path)-1:
		t.forward(e.path[here+1], m)
	default:
		m.From, m.Payload = e.path[0], e.payload
		if p := t.peer(m.From); !e.answer {
			slices.Reverse(e.path)
			p.mu.Lock()
			p.detours.wayBack, p.detours.cameAt = e.path, time.Now()
			p.mu.Unlock()
		}
		t.dispatch(e.kind, m)
	}
}

func (t *Transport) forward(next topology.NodeID, m Message) {
	var done func([]byte, error)
	if m.id != 0 {
		done = func(reply []byte, err error) {
			if err != nil {
				m.Fail(encodeBreak(err))
			} else {
				m.Reply(reply)
			}
		}
	}
	if _, err := t.Go(next, DetourKinds, m.Payload, done); err != nil {
		m.Fail(encodeBreak(err))
	}
}

// These codes carry ErrNotSent and ErrLost back along a detour. No handler gives them.
const (
	codeNotSent = pgerrcode.SQLClientUnableToEstablishSQLConnection
	codeLost    = pgerrcode.ConnectionFailure
)

func encodeBreak(err error) error {
	switch {
	case errors.Is(err, ErrNotSent):
		return sqlstate.Errorf(codeNotSent, "%v", err)
	case errors.Is(err, ErrLost):
		return sqlstate.Errorf(codeLost, "%v", err)
	}
	return err
}

func decodeBreak(err *sqlstate.Error) error {
	switch err.Code {
	case codeNotSent:
		return fmt.Errorf("%w on a detour: %s", ErrNotSent, err.Message)
	case codeLost:
		return fmt.Errorf("%w on a detour: %s", ErrLost, err.Message)
	}
	return err
}
