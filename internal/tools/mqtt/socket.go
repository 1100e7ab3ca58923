package mqtt

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/bridge"
)

// socket buffers reads, and stops them while the queue is full. Paho locks it around each packet that it writes.
type socket struct {
	net.Conn
	sync.Mutex
	reader *bufio.Reader
	queue  *queue
	closed chan struct{}
	once   sync.Once
	// hasReader is set from the first Read on.
	hasReader atomic.Bool
}

func newSocket(conn net.Conn, q *queue) *socket {
	return &socket{Conn: conn, reader: bufio.NewReaderSize(conn, 256<<10), queue: q, closed: make(chan struct{})}
}

func (s *socket) Read(into []byte) (int, error) {
	if s.hasReader.Store(true); s.reader.Buffered() == 0 {
		s.queue.awaitRoom(s.closed)
	}
	return s.reader.Read(into)
}

// Write looks for the cause if the greeting fails. With TLS 1.3, a broker that refuses a client's certificate can
// send its alert and reset the connection before that is written.
func (s *socket) Write(data []byte) (int, error) {
	n, err := s.Conn.Write(data)
	if err != nil && !s.hasReader.Load() && s.SetReadDeadline(time.Now().Add(time.Second)) == nil {
		if _, cause := s.Conn.Read(make([]byte, 1)); bridge.IsAlert(cause) {
			return n, cause
		}
	}
	return n, err
}

func (s *socket) Close() error {
	s.once.Do(func() { close(s.closed) })
	return s.Conn.Close()
}
