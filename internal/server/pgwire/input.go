package pgwire

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"unsafe"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
)

const (
	// bufferBytes holds the usual messages. A longer one gets a buffer with room for it and trailerBytes more.
	bufferBytes, trailerBytes = 8 << 10, 512
	// copiesOfMessage is how many times a message is in memory while it is handled: as it arrived, as
	// text or arguments, and as its shape and literals.
	copiesOfMessage = 4
	lengthBytes     = 4
)

// input cuts a client's stream into messages. The protocol library's own reader would allocate a
// large one before the node has memory for it, and then copy it in a way that nothing can interrupt.
type input struct {
	// buffer[start:end] has arrived, and has not been returned.
	buffer     []byte
	start, end int
	// lent says that a statement's text lies in buffer[:start].
	lent bool
	// held is the memory of the largest message since the last reply.
	held memory.Reservation
	// refusedBytes is what the client has yet to send of a message that there was no memory for.
	refusedBytes int
	// canceled is the cause of a cancel that came while the last message waited to be read.
	canceled error
	// password is what a message of that type is decoded into, which depends on the step of the login.
	password pgproto3.FrontendMessage

	query    pgproto3.Query
	parse    pgproto3.Parse
	bind     pgproto3.Bind
	describe pgproto3.Describe
	execute  pgproto3.Execute
	copyData pgproto3.CopyData
}

// next returns the stream's next bytes, which are valid until the next call.
func (c *connection) next(count int) ([]byte, error) {
	in := &c.in
	if held := in.end - in.start; held < count {
		target := in.buffer
		if count > len(target) || in.lent {
			target, in.lent = make([]byte, max(count+trailerBytes, bufferBytes)), false
		}
		copy(target, in.buffer[in.start:in.end])
		in.buffer, in.start, in.end = target, 0, held
		n, err := io.ReadAtLeast(c, target[held:], count-held)
		in.end += n
		if err != nil {
			return nil, err
		}
	}
	in.start += count
	return in.buffer[in.start-count : in.start : in.start], nil
}

// nextBody returns a message's body, after its length.
func (c *connection) nextBody() ([]byte, error) {
	header, err := c.next(lengthBytes)
	if err != nil {
		return nil, err
	}
	length, limit := int(int32(binary.BigEndian.Uint32(header)))-lengthBytes, maxLoginMessageBytes
	if c.session != nil {
		limit = MaxMessageBytes
	}
	switch {
	case length < 0:
		return nil, errUnreadable("its length makes no sense")
	case length > limit:
		return nil, sqlstate.Errorf(sqlstate.PastLimit, "a message has %d bytes, and the limit is %d; load bulk data with COPY", length, limit)
	}
	if c.session != nil {
		c.in.canceled = c.session.AwaitInput(c.statement, int64(copiesOfMessage*length))
	}
	if err := c.in.held.Resize(max(int64(copiesOfMessage*length), c.in.held.Bytes())); err != nil {
		c.in.refusedBytes = length - (c.in.end - c.in.start)
		return nil, err
	}
	return c.next(length)
}

func errUnreadable(cause any) error {
	return sqlstate.Errorf(pgerrcode.ProtocolViolation, "cannot read a message: %v", cause)
}

// nextStartup returns one of the messages that have no type.
func (c *connection) nextStartup() (pgproto3.FrontendMessage, error) {
	body, err := c.nextBody()
	if err != nil {
		return nil, err
	}
	whole := append(binary.BigEndian.AppendUint32(nil, uint32(lengthBytes+len(body))), body...)
	// Any minor version of protocol 3 is negotiated down, and the library reads only those that it knows.
	if version := whole[lengthBytes:]; len(version) >= 4 && binary.BigEndian.Uint16(version) == 3 && binary.BigEndian.Uint16(version[2:]) > 0 {
		binary.BigEndian.PutUint32(version, pgproto3.ProtocolVersion32)
	}
	return pgproto3.NewBackend(bytes.NewReader(whole), io.Discard).ReceiveStartupMessage()
}

// nextMessage returns a message that is valid until the next call, except for its strings.
func (c *connection) nextMessage() (pgproto3.FrontendMessage, error) {
	kind, err := c.next(1)
	for err == nil && c.refuseIfLate() {
		if err = c.flush(); err == nil {
			kind, err = c.next(1)
		}
	}
	if c.raw.MayRest = false; err != nil {
		return nil, err
	}
	message := c.in.messageOf(kind[0])
	if message == nil {
		return nil, errUnreadable("its type is unknown")
	}
	body, err := c.nextBody()
	if err != nil {
		return nil, err
	}
	// A text keeps the whole buffer in memory, so it stays only in one of about its own size.
	if len(body) > bufferBytes && len(c.in.buffer) <= 2*len(body) {
		switch message := message.(type) {
		case *pgproto3.Query:
			return message, c.in.decodeInPlace(message, &message.String, body, 0)
		case *pgproto3.Parse:
			return message, c.in.decodeInPlace(message, &message.Query, body, bytes.IndexByte(body, 0)+1)
		}
	}
	return message, message.Decode(body)
}

// decodeInPlace decodes a message whose text starts at an offset, and leaves that in the body's memory.
func (in *input) decodeInPlace(message pgproto3.FrontendMessage, text *string, body []byte, start int) error {
	length := max(bytes.IndexByte(body[start:], 0), 0)
	err := message.Decode(slices.Concat(body[:start], body[start+length:]))
	*text, in.lent = unsafe.String(unsafe.SliceData(body[start:]), length), true
	return err
}

func (in *input) messageOf(kind byte) pgproto3.FrontendMessage {
	switch kind {
	case 'Q':
		return &in.query
	case 'P':
		return &in.parse
	case 'B':
		return &in.bind
	case 'D':
		return &in.describe
	case 'E':
		return &in.execute
	case 'd':
		return &in.copyData
	case 'p':
		return in.password
	case 'S':
		return new(pgproto3.Sync)
	case 'H':
		return new(pgproto3.Flush)
	case 'C':
		return new(pgproto3.Close)
	case 'c':
		return new(pgproto3.CopyDone)
	case 'f':
		return new(pgproto3.CopyFail)
	case 'F':
		return new(pgproto3.FunctionCall)
	case 'X':
		return new(pgproto3.Terminate)
	}
	return nil
}

// executesBeforeSync counts the Executes that have arrived ahead of the next Sync, if that has arrived too.
// It looks only so far ahead, as it is asked at each statement of a pipeline.
func (in *input) executesBeforeSync() (count int, known bool) {
	const maxMessages = 64
	rest := in.buffer[in.start:in.end]
	for range maxMessages {
		if len(rest) <= lengthBytes {
			break
		}
		switch rest[0] {
		case 'S':
			return count, true
		case 'E':
			count++
		}
		rest = rest[min(1+int(binary.BigEndian.Uint32(rest[1:])), len(rest)):]
	}
	return 0, false
}

// onlySyncIsAhead reports whether a Sync has arrived, with nothing but Flushes and Closes before it.
func (in *input) onlySyncIsAhead() bool {
	rest := in.buffer[in.start:in.end]
	for len(rest) > lengthBytes && (rest[0] == 'H' || rest[0] == 'C') {
		rest = rest[min(1+int(binary.BigEndian.Uint32(rest[1:])), len(rest)):]
	}
	return len(rest) > lengthBytes && rest[0] == 'S'
}

// settle lets go of the messages that have been handled.
func (in *input) settle() {
	// A buffer that is less than half unread gives way to one that fits.
	if unread := in.buffer[in.start:in.end]; len(in.buffer) > bufferBytes && len(unread) < len(in.buffer)/2 {
		in.buffer, in.start, in.end, in.lent = nil, 0, len(unread), false
		if len(unread) > 0 {
			in.buffer = make([]byte, max(len(unread), bufferBytes))
			copy(in.buffer, unread)
		}
	}
	if in.held.Bytes() > copiesOfMessage*bufferBytes {
		in.query, in.parse, in.bind, in.copyData = pgproto3.Query{}, pgproto3.Parse{}, pgproto3.Bind{}, pgproto3.CopyData{}
		in.describe, in.execute = pgproto3.Describe{}, pgproto3.Execute{}
	}
	in.held.Release()
}
