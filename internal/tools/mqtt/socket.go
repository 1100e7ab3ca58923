package mqtt

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/eclipse/paho.golang/packets"

	"shoal/internal/server/ingest"
)

// mostPacketBytes is the largest packet that is read into memory. MQTT allows 256 MiB.
//
// MQTT 5's Maximum Packet Size would keep a larger one away too, but the broker then drops it and tells no one. Here it is recorded.
const mostPacketBytes = 96 << 20

// socket buffers reads, stops them while the queue is full, and cuts a message that is too large. Paho locks it around each packet that it writes.
type socket struct {
	net.Conn
	sync.Mutex
	reader *bufio.Reader
	queue  *queue
	closed chan struct{}
	once   sync.Once

	hasProperties bool
	// left is how much of the current packet is still to be read, and standIn is the rest of one that takes its place.
	left    int
	standIn []byte
	// mark starts the payload of such a one. No sender can know it.
	mark []byte
}

func newSocket(conn net.Conn, q *queue, hasProperties bool) *socket {
	return &socket{Conn: conn, reader: bufio.NewReaderSize(conn, 256<<10), queue: q, closed: make(chan struct{}), hasProperties: hasProperties, mark: []byte(rand.Text())}
}

func (s *socket) Read(into []byte) (int, error) {
	if s.reader.Buffered() == 0 {
		s.queue.awaitRoom(s.closed)
	}
	if s.left == 0 && len(s.standIn) == 0 {
		if err := s.beginPacket(); err != nil {
			return 0, err
		}
	}
	if len(s.standIn) > 0 {
		count := copy(into, s.standIn)
		s.standIn = s.standIn[count:]
		return count, nil
	}
	count, err := s.reader.Read(into[:min(len(into), s.left)])
	s.left -= count
	return count, err
}

var errNoPacket = errors.New("the broker has sent something that is no packet of MQTT, or is too large")

func (s *socket) beginPacket() error {
	const longestHead = 5
	for size := 2; size <= longestHead; size++ {
		head, err := s.reader.Peek(size)
		if err != nil {
			return err
		}
		switch length, taken := binary.Uvarint(head[1:]); {
		case taken == 0:
		case length <= mostPacketBytes:
			s.left = size + int(length)
			return nil
		case head[0]>>4 == packets.PUBLISH:
			return s.cutMessage(size, int(length))
		}
	}
	return errNoPacket
}

// cutMessage passes over a PUBLISH. Its stand-in has the same topic and id, no properties, and for a payload the mark, the size and the start of the rest.
func (s *socket) cutMessage(headBytes, length int) error {
	const qosBits, longestIDs = 0b110, 2 + 0xFFFF + 2
	start := make([]byte, headBytes+longestIDs+ingest.KeptLineBytes)
	if _, err := io.ReadFull(s.reader, start); err != nil {
		return err
	}
	end := headBytes + 2 + int(binary.BigEndian.Uint16(start[headBytes:]))
	if start[0]&qosBits != 0 {
		end += 2
	}
	body := slices.Clone(start[headBytes:end])
	if s.hasProperties {
		body = append(body, 0)
	}
	body = append(binary.BigEndian.AppendUint32(append(body, s.mark...), uint32(length)), start[end:end+ingest.KeptLineBytes]...)
	if _, err := s.reader.Discard(headBytes + length - len(start)); err != nil {
		return err
	}
	s.standIn = append(binary.AppendUvarint(start[:1:1], uint64(len(body))), body...)
	return nil
}

// unwrap tells a message that it is a stand-in, if it is one.
func (s *socket) unwrap(m *message) {
	if rest, isStandIn := bytes.CutPrefix(m.payload, s.mark); isStandIn {
		m.excessBytes, m.payload = int(binary.BigEndian.Uint32(rest)), rest[4:]
	}
}

func (s *socket) Close() error {
	s.once.Do(func() { close(s.closed) })
	return s.Conn.Close()
}
