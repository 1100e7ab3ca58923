package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/system/lobby"
	"shoal/internal/system/wait"
)

// maxHeaderLines bounds a request's headers, each of which takes about a hundred bytes however short it is.
const maxHeaderLines = 300

var errTooManyHeaders = errors.New("the request has too many headers")

// NewListener gives each connection a place in a lobby. It goes outside any TLS.
func NewListener(listener net.Listener, waiting *lobby.Lobby, cores *cpu.Scheduler) net.Listener {
	return lobbyListener{listener, waiting, cores}
}

type lobbyListener struct {
	net.Listener
	lobby *lobby.Lobby
	cores *cpu.Scheduler
}

func (l lobbyListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	raw := socket
	if secured, ok := socket.(*tls.Conn); ok {
		raw = secured.NetConn() // Closing the TLS stream would wait for the client.
	}
	if checked, ok := raw.(*handshakeConn); ok {
		raw = checked.Conn
	}
	tcp, _ := raw.(syscall.Conn)
	return &clientConn{Conn: socket, tcp: tcp, cores: l.cores, guest: l.lobby.Enter(socket.RemoteAddr(), func() { _ = raw.Close() })}, nil
}

// clientConn is one connection to the HTTP port.
type clientConn struct {
	net.Conn
	// tcp is the socket under any TLS, or nil.
	tcp   syscall.Conn
	guest *lobby.Guest
	cores *cpu.Scheduler
	// queued is how long the present request waited before its headers were decoded.
	queued time.Duration
	// unreadFor is how long it lay in the socket before that.
	unreadFor time.Duration
	// answeredAt is when the last request ended, if there has been one.
	answeredAt time.Time
	rhythm     wait.Rhythm
	// serving is set from the end of a request's headers to the end of its reply. Otherwise lines counts what is read.
	serving atomic.Bool
	lines   atomic.Int64
	// ahead is what is read before the socket.
	ahead []byte
	streak
	admitted admission
}

// noticedWait is from when a request's time in the socket is told. No shorter one makes a post slow.
const noticedWait = 50 * time.Millisecond

// waitInSocket returns how long a request, which the node began to read at a time, had been on the machine before.
func (c *clientConn) waitInSocket(read time.Time) (waited time.Duration) {
	if c.tcp == nil || read.Sub(c.answeredAt) < noticedWait {
		return 0
	}
	if raw, err := c.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { waited = -time.Since(read) + cpu.SinceInput(fd) }) // Fails only if it is closed.
	}
	if waited < noticedWait {
		return 0
	}
	// A request that was sent ahead has waited for the client's own last one.
	return min(waited, read.Sub(c.answeredAt))
}

// unread takes back what a reader of the connection has buffered.
func (c *clientConn) unread(reader *bufio.Reader) {
	buffered, _ := reader.Peek(reader.Buffered())
	c.ahead = slices.Concat(buffered, c.ahead)
}

func (c *clientConn) readOn(into []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.Conn.Read(into)
	}
	n := copy(into, c.ahead)
	c.ahead = append([]byte(nil), c.ahead[n:]...)
	return n, nil
}

func (c *clientConn) Read(into []byte) (int, error) {
	if c.serving.Load() {
		return c.readOn(into)
	}
	// The read that ends the headers may bring lines of the body too, but no other follows it.
	if c.lines.Load() > maxHeaderLines {
		return 0, errTooManyHeaders
	}
	n, err := c.readOn(into)
	if c.lines.Load() == 0 && isPost(into[:n]) {
		c.queued = c.cores.AwaitEntry()
	}
	c.lines.Add(int64(bytes.Count(into[:n], []byte("\n"))))
	return n, err
}

// isPost is given the start of a request. The console's queries wait in the line of SQL instead, so that no post waits behind them.
func isPost(start []byte) bool {
	return bytes.HasPrefix(start, []byte(http.MethodPost)) && !bytes.HasPrefix(start, []byte("POST /console/"))
}

// CloseWrite lets net/http end a reply without resetting the connection.
func (c *clientConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *clientConn) Close() error {
	defer c.guest.Leave()
	return c.Conn.Close()
}

type connKey struct{}

func withConn(ctx context.Context, socket net.Conn) context.Context {
	if c, ok := socket.(*clientConn); ok {
		ctx = wait.WithRhythm(ctx, &c.rhythm)
	}
	return context.WithValue(ctx, connKey{}, socket)
}

// connOf returns a connection with no limits for a request that came by another listener.
func connOf(r *http.Request) *clientConn {
	if c, ok := r.Context().Value(connKey{}).(*clientConn); ok {
		return c
	}
	return new(clientConn)
}

// noteRequests tells each connection when its headers have ended. noteState tells it when the next ones begin.
func noteRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connOf(r).serving.Store(true)
		next.ServeHTTP(w, r)
	})
}

func noteState(socket net.Conn, state http.ConnState) {
	if c, ok := socket.(*clientConn); ok && (state == http.StateIdle || state == http.StateNew) {
		c.queued = 0
		c.lines.Store(0)
		c.serving.Store(false)
	}
}
