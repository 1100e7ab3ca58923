// Package handover lets the nodes of one host pass the connections that they accept to a few among them.
//
// A request that wakes a sleeping process, whose caches are cold, costs several times what it does in a busy one.
// A socket is passed before anything is read from it, so its client cannot tell, and any node could have served it.
//
// Any goroutine may call a Listener.
package handover

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	usualPatience = 100 * time.Millisecond
	// maxPending bounds the connections that are being passed, which no lobby counts.
	maxPending = 32
)

// Config describes one port of a node.
type Config struct {
	// Name is where the port takes others' connections. It is unique on the host.
	Name string
	// Taker returns the Name of the port that should have a new connection, or "" for this one.
	Taker func() string
	// HasRoom reports whether the port can take another's connection.
	HasRoom func() bool
	// Passes, if set, says from a connection's first bytes whether it may be passed.
	Passes func(start []byte) bool
	// Patience bounds each wait for the client or the other node, after which the node serves the connection itself. 0 means 100 ms.
	Patience time.Duration
}

// Listener accepts the connections that a port keeps, and those that it is passed.
type Listener struct {
	config   Config
	own      *net.TCPListener
	others   *net.UnixListener
	accepted chan accepted
	pending  chan struct{}
	closed   chan struct{}
	closing  sync.Once
	// sentOffAt is when an HTTP client was last asked to connect again, in Unix seconds.
	sentOffAt atomic.Int64
}

type accepted struct {
	conn *net.TCPConn
	err  error
}

// Listen takes a port over.
func Listen(own *net.TCPListener, config Config) (*Listener, error) {
	others, err := net.ListenUnix("unix", address(config.Name))
	if err != nil {
		return nil, err
	}
	config.Patience = cmp.Or(config.Patience, usualPatience)
	l := &Listener{config: config, own: own, others: others, accepted: make(chan accepted), pending: make(chan struct{}, maxPending), closed: make(chan struct{})}
	go l.acceptOwn()
	go l.acceptOthers()
	return l, nil
}

// address is in Linux's abstract namespace, so it ends with the process. Both ends check the other's user instead of a file's mode.
func address(name string) *net.UnixAddr { return &net.UnixAddr{Net: "unix", Name: "@shoal/" + name} }

// AcceptTCP returns the next connection to serve.
func (l *Listener) AcceptTCP() (*net.TCPConn, error) {
	select {
	case next := <-l.accepted:
		return next.conn, next.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Addr returns the port's own address.
func (l *Listener) Addr() net.Addr { return l.own.Addr() }

// Close closes the port. Connections that it has passed on stay open.
func (l *Listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return errors.Join(l.others.Close(), l.own.Close())
}

func (l *Listener) deliver(conn *net.TCPConn, err error) {
	select {
	case l.accepted <- accepted{conn, err}:
	case <-l.closed:
		if conn != nil {
			conn.Close()
		}
	}
}

func (l *Listener) acceptOwn() {
	for {
		conn, err := l.own.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		taker := l.config.Taker()
		if err != nil || taker == "" || len(l.pending) == maxPending {
			l.deliver(conn, err)
			continue
		}
		l.pending <- struct{}{}
		go func() {
			defer func() { <-l.pending }()
			if (l.config.Passes == nil || l.config.Passes(peek(conn, l.config.Patience))) && pass(conn, taker, l.config.Patience) == nil {
				conn.Close()
			} else {
				l.deliver(conn, nil)
			}
		}()
	}
}

func (l *Listener) acceptOthers() {
	for {
		giver, err := l.others.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(usualPatience)
			continue
		}
		go func() {
			defer giver.Close()
			if !l.config.HasRoom() {
				return
			}
			if conn, err := take(giver); err == nil {
				l.deliver(conn, nil)
			}
		}()
	}
}
