package httpapi

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
)

// A paused node finds posts in its sockets that their senders have given up, and have sent through another.
// If one has no deadline, the kernel tells: its connection is closed, or it came long ago.

// defaultPatience is how long such a post may have waited in its socket. Telegraf gives up after 5 s.
const defaultPatience = 4 * time.Second

var errStale = sqlstate.Errorf(sqlstate.Overloaded, "the request waited unread for over %v, so its sender may have given it up", defaultPatience)

// socketOf returns the socket below any TLS, or nil.
func socketOf(conn net.Conn) syscall.RawConn {
	switch outer := conn.(type) {
	case *tls.Conn:
		return socketOf(outer.NetConn())
	case *handshakeConn:
		return socketOf(outer.Conn)
	case *cpu.Conn:
		return outer.Raw
	}
	return nil
}

// state is that of an open connection that has just had input, if the kernel cannot be asked.
func (c *clientConn) state() unix.TCPInfo {
	info := unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED}
	if socket := socketOf(c.Conn); socket != nil && socket.Control(func(fd uintptr) { cpu.ReadTCPInfo(fd, &info) }) != nil {
		info.State = unix.BPF_TCP_CLOSE
	}
	return info
}

// Gone implements backend.Sender.
func (c *clientConn) Gone() bool { return c.state().State != unix.BPF_TCP_ESTABLISHED }

func (c *clientConn) sinceInput() time.Duration {
	return time.Duration(c.state().Last_data_recv) * time.Millisecond
}
