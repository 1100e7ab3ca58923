package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"shoal/internal/system/cpu"
)

// socket lies under TLS, and gathers its records so that a batch costs one system
// call and a writer can stop where the kernel would make it wait.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// mu guards the writing side from TLS's alerts, which come from the reader.
	mu        sync.Mutex
	gathering bool
	// unsent[sent:] has yet to reach the kernel.
	unsent   []byte
	sent     int
	flushed  bool
	writeErr error

	readInto  []byte
	readCount int
	readErr   error

	// The callbacks are bound once, so that reads and writes allocate nothing.
	tryRead, tryWrite, writeOnce func(fd uintptr) bool
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, raw: raw}
	s.tryRead, s.tryWrite = s.readNow, s.writeNow
	s.writeOnce = func(fd uintptr) bool {
		s.flushed = s.writeNow(fd)
		return true
	}
	return s, limitSilence(raw)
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
	return s.raw.Write(s.writeOnce) == nil && s.flushed && s.writeErr == nil
}

// drain waits until the kernel has taken everything.
func (s *socket) drain() error {
	if err := s.raw.Write(s.tryWrite); err != nil {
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

func (s *socket) Read(into []byte) (int, error) {
	s.readInto = into
	if err := s.raw.Read(s.tryRead); err != nil {
		return 0, err
	}
	switch {
	case s.readErr != nil:
		return 0, s.readErr
	case s.readCount == 0:
		return 0, io.EOF
	}
	return s.readCount, nil
}

func (s *socket) readNow(fd uintptr) (finished bool) {
	s.readCount, s.readErr = cpu.ReadNow(fd, s.readInto)
	return !errors.Is(s.readErr, syscall.EAGAIN)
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
