package pgwire

import (
	"encoding/binary"

	"shoal/internal/system/memory"
)

// copiesOfMessage is how many times a message is in memory while it is handled: as it arrived, as
// text or arguments, and as its shape and literals.
const copiesOfMessage = 4

// framing follows the messages in a client's stream, so that a large one gets its memory before the
// protocol library allocates it.
type framing struct {
	// header holds the part of the next header that has arrived, and left is what the current body lacks.
	header []byte
	left   int
	// last is the length of the newest message.
	last int
	held memory.Reservation
}

const headerBytes = 5

// note takes the next bytes of the stream.
func (f *framing) note(input []byte) error {
	for {
		skipped := min(f.left, len(input))
		f.left, input = f.left-skipped, input[skipped:]
		taken := min(headerBytes-len(f.header), len(input))
		f.header, input = append(f.header, input[:taken]...), input[taken:]
		if len(f.header) < headerBytes {
			return nil
		}
		// The length counts its own four bytes. The library refuses one that makes no sense.
		f.last = max(int(int32(binary.BigEndian.Uint32(f.header[1:])))-4, 0)
		f.header, f.left = f.header[:0], f.last
		if bytes := int64(copiesOfMessage * f.last); bytes > f.held.Bytes() && f.last <= MaxMessageBytes {
			if err := f.held.Resize(bytes); err != nil {
				return err
			}
		}
	}
}

// settle gives back the memory of the messages that have been handled.
func (f *framing) settle() {
	if f.left == 0 {
		f.held.Release()
	}
}
