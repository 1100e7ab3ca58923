package cpu

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Conn is a TCP connection that moves its data with ReadNow and WriteNow. Deadlines hold as usual.
type Conn struct {
	*net.TCPConn
	// Raw is the socket.
	Raw         syscall.RawConn
	read, write ioCall
}

// ioCall is the state of one Read or Write. try is bound once, so that a call allocates nothing.
type ioCall struct {
	mu    sync.Mutex
	try   func(fd uintptr) (finished bool)
	data  []byte
	count int
	err   error
}

func (c *ioCall) bind(move func(fd uintptr, data []byte) (int, error)) {
	c.try = func(fd uintptr) bool {
		var n int
		n, c.err = move(fd, c.data[c.count:])
		c.count += n
		return !errors.Is(c.err, syscall.EAGAIN)
	}
}

// NewConn wraps a connection.
func NewConn(conn *net.TCPConn) (*Conn, error) {
	raw, err := conn.SyscallConn()
	c := &Conn{TCPConn: conn, Raw: raw}
	c.read.bind(ReadNow)
	c.write.bind(WriteNow)
	return c, err
}

func (c *Conn) Read(into []byte) (int, error) {
	n, err := c.run(&c.read, "read", into, c.Raw.Read)
	if n == 0 && err == nil && len(into) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(data []byte) (int, error) { return c.run(&c.write, "write", data, c.Raw.Write) }

// run fails with a *net.OpError, as a *net.TCPConn does.
func (c *Conn) run(call *ioCall, op string, data []byte, await func(func(uintptr) bool) error) (int, error) {
	call.mu.Lock()
	defer call.mu.Unlock()
	call.data, call.count = data, 0
	if err := await(call.try); err != nil {
		call.err = errors.Unwrap(err)
	}
	call.data = nil
	if call.err != nil {
		return call.count, &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: call.err}
	}
	return call.count, nil
}

// Acceptor is a source of TCP connections, such as a *net.TCPListener.
type Acceptor interface {
	AcceptTCP() (*net.TCPConn, error)
	Addr() net.Addr
	Close() error
}

// Listener accepts connections as Conns.
type Listener struct{ Acceptor }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return NewConn(conn)
}

// SinceInput returns how long ago a socket last got data, or 0. The kernel counts in its own ticks, so a few milliseconds may be none at all.
func SinceInput(fd uintptr) time.Duration {
	var info unix.TCPInfo
	ReadTCPInfo(fd, &info)
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

// ReadTCPInfo asks the kernel about a socket, and leaves info alone if that fails. An ordinary call would wake the runtime's monitor thread.
func ReadTCPInfo(fd uintptr, info *unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
}
