package httpapi

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// Server is an http.Server that also ends the connections which have been taken over from it.
type Server struct {
	*http.Server

	mu        sync.Mutex
	repeaters map[*repeater]bool
	// drained is nil until the server stops, and is closed once no repeater is left.
	drained chan struct{}
}

// repeaterState is busy, idle or closed.
type repeaterState struct{ atomic.Int32 }

const (
	busy = iota
	idle
	closed
)

func (s *repeaterState) change(from, to int32) bool { return s.CompareAndSwap(from, to) }

// Shutdown is that of http.Server.
func (s *Server) Shutdown(ctx context.Context) error {
	drained := s.stopRepeaters(false)
	if err := s.Server.Shutdown(ctx); err != nil {
		return err
	}
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close is that of http.Server.
func (s *Server) Close() error {
	s.stopRepeaters(true)
	return s.Server.Close()
}

func (s *Server) stopRepeaters(evenBusy bool) (drained <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := range s.repeaters {
		if p.state.Swap(closed) == idle || evenBusy {
			p.cancel()
			go p.conn.Close() // TLS may wait for the client, and nothing depends on it.
		}
	}
	if s.drained == nil {
		if s.drained = make(chan struct{}); len(s.repeaters) == 0 {
			close(s.drained)
		}
	}
	return s.drained
}

// track reports false once the server has stopped.
func (s *Server) track(p *repeater) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.drained == nil {
		s.repeaters[p] = true
	}
	return s.drained == nil
}

func (s *Server) untrack(p *repeater) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.repeaters, p); s.drained != nil && len(s.repeaters) == 0 {
		close(s.drained)
	}
}

// takeBack has net/http serve a connection as a new one.
func (s *Server) takeBack(c *clientConn) {
	_ = s.Serve(&oneConn{conn: c, address: c.LocalAddr()}) // It always ends in an error.
}

// oneConn is a listener with one connection, which it closes unless that has been accepted.
type oneConn struct {
	conn    net.Conn
	address net.Addr
	taken   atomic.Bool
}

func (l *oneConn) Accept() (net.Conn, error) {
	if l.taken.Swap(true) {
		return nil, net.ErrClosed
	}
	return l.conn, nil
}

func (l *oneConn) Close() error {
	if l.taken.Swap(true) {
		return nil
	}
	return l.conn.Close()
}

func (l *oneConn) Addr() net.Addr { return l.address }
