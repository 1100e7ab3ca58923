package transport

import (
	"errors"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"shoal/internal/system/cpu"
)

// socket lies under TLS, and gathers its records so that a batch costs one system
// call and a writer can stop where the kernel would make it wait.
type socket struct {
	*cpu.Conn

	// mu guards the writing side from TLS's alerts, which come from the reader.
	mu        sync.Mutex
	gathering bool
	// unsent[sent:] has yet to reach the kernel.
	unsent   []byte
	sent     int
	flushed  bool
	writeErr error

	// The callbacks are bound once, so that writes allocate nothing.
	tryWrite, writeOnce func(fd uintptr) bool
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	wrapped, err := cpu.NewConn(conn)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: wrapped}
	s.tryWrite = s.writeNow
	s.writeOnce = func(fd uintptr) bool {
		s.flushed = s.writeNow(fd)
		return true
	}
	return s, limitSilence(s.Raw)
}

// gather makes Write keep its data for flush or drain.
func (s *socket) gather() { s.gathering = true }

func (s *socket) Write(data []byte) (int, error) {
	if !s.gathering {
		return s.Conn.Write(data)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent = append(s.unsent, data...)
	return len(data), nil
}

// flush sends what the kernel takes at once, and reports whether that was all.
func (s *socket) flush() bool {
	return s.Raw.Write(s.writeOnce) == nil && s.flushed && s.writeErr == nil
}

// drain waits until the kernel has taken everything.
func (s *socket) drain() error {
	if err := s.Raw.Write(s.tryWrite); err != nil {
		return err
	}
	return s.writeErr
}

func (s *socket) writeNow(fd uintptr) (finished bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := cpu.WriteNow(fd, s.unsent[s.sent:])
	s.sent += n
	if errors.Is(err, syscall.EAGAIN) {
		return false
	} else if err != nil {
		s.writeErr = err
		return true
	}
	s.unsent, s.sent = s.unsent[:0], 0
	return true
}

// limitSilence has the kernel end a connection whose data goes unacknowledged.
// Otherwise its retransmissions back off, and a healed partition lingers.
func limitSilence(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
