package transport

import (
	"crypto/tls"
	"encoding/binary"
	"io"

	"shoal/internal/network/pki"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// frameForm says what a frame is. docs/internals/formats/peer.md gives the layout.
type frameForm uint8

const (
	handshakeFrame frameForm = iota
	// requestFrame with id 0 is a one-way message.
	requestFrame
	replyFrame
	failureFrame
	// idleFrame says that its sender will start nothing more on the link.
	idleFrame
)

const (
	headerBytes = 4 + 1 + 1 + 8
	// minBufferBytes keeps an idle connection small.
	minBufferBytes = 4 << 10
	// keptBufferBytes is the largest buffer that a connection holds on to. The chunks of a
	// snapshot fit, so that a transfer reuses one buffer.
	keptBufferBytes = 8 << 20
)

type frame struct {
	form    frameForm
	kind    Kind
	id      uint64
	payload []byte
}

func appendHeader(dst []byte, f frame) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(f.payload)))
	dst = append(dst, byte(f.form), byte(f.kind))
	return wire.AppendFixed(dst, f.id)
}

// connection is a TLS session. It has one reader and one writer at a time.
type connection struct {
	socket *socket
	secure *tls.Conn
	// peer is the node at the other end, and eras what it said of itself.
	peer topology.NodeID
	eras Eras
	// key is that end's, once it has been looked up.
	key pki.Fingerprint
	// buffer[start:end] has been received and not yet returned.
	buffer     []byte
	start, end int
}

// close skips TLS's closing alert, which would race with the writer. Frames have
// lengths, so a stream that is cut short is noticed anyway.
func (c *connection) close() { _ = c.socket.Close() }

// readFrame returns a frame that is valid until the next call.
func (c *connection) readFrame() (frame, error) {
	header, err := c.read(headerBytes)
	if err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > MaxPayload {
		return frame{}, wire.ErrMalformed
	}
	f := frame{form: frameForm(header[4]), kind: Kind(header[5]), id: binary.LittleEndian.Uint64(header[6:])}
	f.payload, err = c.read(int(size))
	return f, err
}

func (c *connection) read(size int) ([]byte, error) {
	if held := c.end - c.start; held < size {
		target := c.buffer
		if size > len(target) || len(target) > keptBufferBytes {
			target = make([]byte, max(size+size/4, minBufferBytes))
		}
		copy(target, c.buffer[c.start:c.end])
		for pacer := (cpu.Pacer{}); held < size; {
			n, err := io.ReadAtLeast(c.secure, target[held:], 1)
			if err != nil {
				return nil, err
			}
			held += n
			pacer.Add(n)
		}
		c.buffer, c.start, c.end = target, 0, held
	}
	c.start += size
	return c.buffer[c.start-size : c.start : c.start], nil
}
