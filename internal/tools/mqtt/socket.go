package mqtt

import (
	"bufio"
	"net"
	"sync"
)

// socket buffers reads, and stops them while the queue is full. Paho locks it around each packet that it writes.
type socket struct {
	net.Conn
	sync.Mutex
	reader *bufio.Reader
	queue  *queue
	closed chan struct{}
	once   sync.Once
}

func newSocket(conn net.Conn, q *queue) *socket {
	return &socket{Conn: conn, reader: bufio.NewReaderSize(conn, 256<<10), queue: q, closed: make(chan struct{})}
}

func (s *socket) Read(into []byte) (int, error) {
	if s.reader.Buffered() == 0 {
		s.queue.awaitRoom(s.closed)
	}
	return s.reader.Read(into)
}

func (s *socket) Close() error {
	s.once.Do(func() { close(s.closed) })
	return s.Conn.Close()
}
