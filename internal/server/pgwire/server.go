// Package pgwire serves SQL sessions over the PostgreSQL protocol.
//
// One goroutine at a time reads a connection's messages, runs them and writes the
// replies. An idle connection has none. Other goroutines touch a connection only to cancel its statement
// or to end it. No statement runs before SCRAM has succeeded.
package pgwire

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/poller"
	"shoal/internal/sql"
	"shoal/internal/sql/audit"
	"shoal/internal/system/cpu"
	"shoal/internal/system/lobby"
)

const (
	// MaxMessageBytes bounds one message, and so one statement or parameter list.
	MaxMessageBytes = 64 << 20

	acceptRetryDelay = 50 * time.Millisecond
)

// Config is what a Server needs.
type Config struct {
	// Audit may be nil.
	Audit *audit.Log
	// Intake must be open until Shutdown has returned.
	Intake *poller.Intake
	Engine *sql.Engine
	Reader backend.Reader
	Schema backend.Schema
	// Closed, if set, returns why the node serves no client yet, or nil.
	Closed func() error
	// Lobby bounds the connections.
	Lobby *lobby.Lobby
	// TLS, if set, is required of every client.
	TLS *tls.Config
	Log *slog.Logger
}

// Server accepts connections.
type Server struct {
	config Config
	// decoySecret makes the salt of a user who does not exist as steady as a real one.
	decoySecret string
	running     sync.WaitGroup

	mu          sync.Mutex
	listener    cpu.Acceptor
	connections map[*connection]struct{}
	closing     bool
}

// NewServer returns a server that is not listening yet.
func NewServer(config Config) *Server {
	return &Server{config: config, decoySecret: rand.Text(), connections: map[*connection]struct{}{}}
}

// Serve accepts connections until Shutdown, which closes the listener.
func (s *Server) Serve(listener cpu.Acceptor) {
	s.mu.Lock()
	s.listener = listener
	if s.closing {
		listener.Close()
	}
	s.mu.Unlock()
	for {
		err := s.accept(listener)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.config.Log.Warn("cannot accept an SQL connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) accept(listener cpu.Acceptor) error {
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return err
	}
	socket, err := s.config.Intake.Adopt(accepted)
	if err == nil {
		s.start(socket, s.config.Lobby.Enter(socket.RemoteAddr(), socket.Break))
	}
	return err
}

func (s *Server) start(socket *poller.Conn, guest *lobby.Guest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing {
		socket.Close()
		guest.Leave()
		return
	}
	c := newConnection(s, socket)
	c.guest, s.connections[c] = guest, struct{}{}
	s.running.Add(1)
	go c.serve()
}

// remove follows a connection's end.
func (s *Server) remove(c *connection) {
	defer s.running.Done()
	c.guest.Leave()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.connections, c)
}

// Connections returns the number of open connections.
func (s *Server) Connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.connections)
}

// Shutdown stops accepting, and ends each connection once it is between
// transactions. When ctx ends, it cuts off the rest.
func (s *Server) Shutdown(ctx context.Context) {
	s.mu.Lock()
	s.closing = true
	if s.listener != nil {
		s.listener.Close()
	}
	s.mu.Unlock()

	s.forEachConnection((*connection).closeWhenIdle)
	stop := context.AfterFunc(ctx, func() { s.forEachConnection((*connection).cutOff) })
	defer stop()
	s.running.Wait()
}

func (s *Server) forEachConnection(do func(*connection)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.connections {
		do(c)
	}
}
