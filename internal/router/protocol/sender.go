package protocol

import (
	"sync"
	"time"

	"shoal/internal/values/topology"
)

// Network carries messages to the Receive of other Routers. It may lose, delay
// and reorder them, but never repeats one. Its methods must not block, nor keep
// the message. An error means that the message certainly will not arrive.
type Network interface {
	Send(to topology.NodeID, message []byte) error
	// SendWithin may keep a message for so long, for it to share a packet with others.
	SendWithin(to topology.NodeID, message []byte, delay time.Duration) error
	// SendBulk is for large messages, which must not delay the others.
	SendBulk(to topology.NodeID, message []byte) error
}

// BulkBytes is the size from which a message takes the network's bulk lane.
const BulkBytes = 64 << 10

// TransitLimit is how long a large message may take to a node that answers probes.
const TransitLimit = time.Second

// MaxPooledBuffer keeps one huge message from pinning its memory.
const MaxPooledBuffer = 4 << 20

// Sender sends messages to any node, this one included. Any goroutine may use it.
type Sender struct {
	Node    topology.NodeID
	Network Network
	// Loopback takes the messages that the node sends to itself.
	Loopback func(from topology.NodeID, message []byte)

	buffers sync.Pool
}

// Send returns an error if the message will not arrive. Its code is 54000 if no message of that
// size ever will. Send does not keep the message.
func (s *Sender) Send(to topology.NodeID, message []byte) error { return s.SendWithin(to, message, 0) }

// SendWithin is Send for a message that may wait so long to share a packet.
func (s *Sender) SendWithin(to topology.NodeID, message []byte, delay time.Duration) error {
	switch {
	case to == s.Node:
		s.Loopback(to, message)
		return nil
	case len(message) >= BulkBytes:
		return s.Network.SendBulk(to, message)
	case delay > 0:
		return s.Network.SendWithin(to, message, delay)
	default:
		return s.Network.Send(to, message)
	}
}

// TakeBuffer returns an empty buffer for a message.
func (s *Sender) TakeBuffer() *[]byte {
	buffer, pooled := s.buffers.Get().(*[]byte)
	if !pooled {
		return new([]byte)
	}
	*buffer = (*buffer)[:0]
	return buffer
}

// ReturnBuffer ends the use of a buffer.
func (s *Sender) ReturnBuffer(buffer *[]byte) {
	if cap(*buffer) <= MaxPooledBuffer {
		s.buffers.Put(buffer)
	}
}
