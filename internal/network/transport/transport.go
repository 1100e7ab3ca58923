// Package transport carries messages and requests between a cluster's nodes.
//
// Two nodes share at most a few connections: one for each lane, made on first
// use over mutual TLS and closed when idle. Delivery is at most once, and may be
// out of order across lanes and across a reconnection.
//
// Sending never blocks. The sender that finds a link idle writes to the socket
// itself, and frames that arrive meanwhile leave together in the next write, so
// a message wakes no goroutine on the sending side. Every queue is bounded.
//
// Any goroutine may call a Transport, except that handlers and hooks are
// registered before Listen. Handlers and callbacks run on a connection's reader,
// with no lock of this package held, and must not block.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/lobby"
	"shoal/internal/system/memory"
	"shoal/internal/values/topology"
)

// Kind selects a message's handler.
type Kind uint8

const kindsEach = 16

// Each subsystem numbers up to 16 kinds from its own base.
const (
	ClockKinds Kind = kindsEach * iota
	ReplicaKinds
	RouterKinds
	BalanceKinds
	MetaKinds
	GossipKinds
	RecoveryKinds
	SegmentKinds
)

// Bulk is added to a kind when sending, to select the lane for large transfers. That
// has its own connection, so it never delays the quick lane. A reply takes its
// request's lane.
const Bulk Kind = 0x80

// MaxPayload is the size of the largest message or reply.
const MaxPayload = 64 << 20

const (
	// maxQueuedBytes is how much may wait for one link before it refuses more.
	maxQueuedBytes = 32 << 20
	// maxServing bounds the running requests of one kind under Serve.
	maxServing = 4096
	// idleTimeout is how long a link may carry nothing. It closes within twice that.
	idleTimeout = 60 * time.Second
	// silenceTimeout ends a connection whose peer takes none of the data sent.
	silenceTimeout = 3 * time.Second
	connectTimeout = time.Second
	// handshakeTimeout allows for a machine on which hundreds of nodes start at once.
	handshakeTimeout = 10 * time.Second
)

var (
	// ErrNotSent means that the peer certainly never saw the message.
	ErrNotSent = errors.New("message not sent")
	// ErrLost means that a connection broke, so the peer may have seen the message.
	ErrLost = errors.New("connection lost")
)

// Identity is what a node tells its peers in a handshake.
type Identity struct {
	// Cluster and Node are zero while a node joins.
	Cluster string
	Node    topology.NodeID
	// Address is where peers reach the node.
	Address string
}

// Config describes one node's end of the network.
type Config struct {
	// Lobby, if set, bounds the connections that have not shown a certificate yet.
	Lobby *lobby.Lobby
	Identity
	// TLS proves membership in both directions.
	TLS *tls.Config
	// Resolve returns a node's address, or "" if it is unknown.
	Resolve func(topology.NodeID) string
	// Members, if set, says who belongs to the cluster. Nobody else is spoken to.
	Members Members
	// OnRemoved, if set, is called when a peer refuses this node as no member.
	OnRemoved func()
	// OnIDTaken is called when a peer with a newer list of members has another folder under this node's id.
	OnIDTaken func()
	Logger    *slog.Logger
	// Memory is what the queues draw on. It may be nil.
	Memory *memory.Budget
	// Faults is nil outside of fault tests.
	Faults Faults
}

// Faults lets a test damage the network. A dropped frame is lost silently.
type Faults interface {
	DropsTo(topology.NodeID) bool
	DropsFrom(topology.NodeID) bool
	// SendDelay is added to everything that the node sends.
	SendDelay() time.Duration
}

// Transport is one node's end of the network.
type Transport struct {
	// warnedOfMismatch is in Unix nanoseconds.
	warnedOfMismatch atomic.Int64

	config       Config
	handlers     [Bulk]func(Message)
	onDisconnect []func(topology.NodeID)
	peers        sync.Map // topology.NodeID to *peer
	sent         [Bulk / kindsEach]atomic.Uint64
	writes       atomic.Uint64
	departures   departures
	listening    chan struct{}
	lifetime     context.Context
	stop         context.CancelFunc
	failedDials  atomic.Uint64
	// certificateWarningDue is in nanoseconds since started.
	certificateWarningDue atomic.Int64

	// process and started tell this Transport from another with the same id.
	process    uint64
	started    time.Time
	superseded context.Context //nolint:containedctx // It is the Transport's state.
	supersede  context.CancelCauseFunc

	// mu orders the start of workers against Close.
	mu      sync.Mutex
	workers sync.WaitGroup
}

// New returns a Transport that holds its messages until Listen is called.
func New(config Config) *Transport {
	t := &Transport{config: config, listening: make(chan struct{}), process: rand.Uint64(), started: time.Now()}
	t.superseded, t.supersede = context.WithCancelCause(context.Background())
	t.lifetime, t.stop = context.WithCancel(context.Background())
	return t
}

// Self returns this node's id.
func (t *Transport) Self() topology.NodeID { return t.config.Node }

// Cluster returns the id of this node's cluster.
func (t *Transport) Cluster() string { return t.config.Cluster }

// Handle registers the handler of a kind.
func (t *Transport) Handle(kind Kind, handler func(Message)) {
	if t.handlers[kind] != nil {
		panic("BUG: two handlers for one kind of message")
	}
	t.handlers[kind] = handler
}

// OnDisconnect registers a hook for when a quick link breaks or cannot be made.
// It does not run for a link that was closed for being idle.
func (t *Transport) OnDisconnect(hook func(topology.NodeID)) {
	t.onDisconnect = append(t.onDisconnect, hook)
}

// Listen accepts peers in the background, and closes listener with t.
func (t *Transport) Listen(listener net.Listener) {
	released := make(chan struct{})
	context.AfterFunc(t.lifetime, func() {
		_ = listener.Close()
		close(released)
	})
	close(t.listening)
	t.spawn(t.closeIdleLinks)
	t.spawn(func() {
		for t.lifetime.Err() == nil {
			socket, err := listener.Accept()
			if err == nil {
				guest := t.config.Lobby.Enter(socket.RemoteAddr(), func() { _ = socket.Close() })
				t.spawn(func() { t.accept(socket, guest) })
			} else if t.lifetime.Err() == nil {
				t.config.Logger.Warn("cannot accept a peer", "error", err)
				time.Sleep(100 * time.Millisecond)
			}
		}
		// Accept may end before the port is free.
		<-released
	})
}

// Close ends every connection, and waits for running handlers.
func (t *Transport) Close() {
	t.mu.Lock()
	t.stop()
	t.mu.Unlock()
	t.workers.Wait()
	t.departures.close()
}

// Connections returns how many links are open or being made.
func (t *Transport) Connections() int {
	count := 0
	t.eachLink(func(*link) { count++ })
	return count
}

// IsLinked reports whether a message of some kind would need no new link to reach a node.
func (t *Transport) IsLinked(to topology.NodeID, kind Kind) bool {
	return to == t.Self() || t.peer(to).links[laneOf(kind)].Load() != nil
}

// Sent counts the messages, requests and replies that the subsystem of a kind has sent to others.
func (t *Transport) Sent(kind Kind) uint64 { return t.sent[kind/kindsEach].Load() }

// Writes counts the batches in which messages were handed to the kernel.
func (t *Transport) Writes() uint64 { return t.writes.Load() }

func (t *Transport) count(kind Kind) { t.sent[kind&^Bulk/kindsEach].Add(1) }

// Send queues a copy of a one-way message. Its errors wrap ErrNotSent.
func (t *Transport) Send(to topology.NodeID, kind Kind, payload []byte) error {
	_, err := t.Go(to, kind, payload, nil)
	return err
}

// Go queues a copy of a request, which has no timeout. Unless Go returns an error,
// which wraps ErrNotSent, or the request is cancelled, done runs exactly once. The
// reply is valid only during that call.
//
// A request to this node itself is handled, and possibly done, before Go returns.
func (t *Transport) Go(to topology.NodeID, kind Kind, payload []byte, done func(reply []byte, err error)) (Pending, error) {
	if len(payload) > MaxPayload {
		return Pending{}, errTooLarge
	}
	if to == t.Self() {
		t.dispatch(kind&^Bulk, Message{From: to, Payload: payload, local: done})
		return Pending{}, nil
	}
	l, err := t.peer(to).link(laneOf(kind))
	if err != nil {
		return Pending{}, err
	}
	t.count(kind)
	return l.request(kind&^Bulk, payload, done)
}

// spawn runs work on a goroutine that Close waits for, unless t is closed.
func (t *Transport) spawn(work func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lifetime.Err() != nil {
		return false
	}
	t.workers.Go(work)
	return true
}

func (t *Transport) closeIdleLinks() {
	ticker := time.NewTicker(idleTimeout)
	defer ticker.Stop()
	for {
		select {
		case <-t.lifetime.Done():
			return
		case <-ticker.C:
			t.eachLink((*link).retireIfIdle)
		}
	}
}
