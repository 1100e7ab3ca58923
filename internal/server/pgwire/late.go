package pgwire

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
)

// Past its peak a node's answers get only the time that its refusals leave. The usual requests are therefore
// refused as they lie in the input, before their session has done anything for them. The session refuses any other.

// mayBeGoneFrom is the wait in line from which it is worth a system call to ask whether the client has hung up.
const mayBeGoneFrom = 100 * time.Millisecond

// refuseIfLate follows the first byte of a message. It reports whether it has replied to the plain queries that the input starts with.
func (c *connection) refuseIfLate() bool {
	if c.session == nil || !c.idle || c.session.Lateness() == 0 {
		return false
	}
	late, canceled := backend.LateQueries{Waited: c.session.Lateness()}, c.canceledInLine()
	rest, replacesUnnamed := c.in.buffer[c.in.start-1:c.in.end], false
	for next := firstRequest(rest); c.isPlainQuery(next); next = firstRequest(rest) {
		late.Count, rest, replacesUnnamed = late.Count+1, rest[next.length:], replacesUnnamed || next.hasText
		if canceled != nil {
			break
		}
	}
	if late.Count == 0 {
		return false
	}
	late.Abandoned = canceled != nil || late.Waited >= mayBeGoneFrom && c.raw.HungUp()
	refusal := c.session.Shed(late)
	if refusal == nil {
		return false
	}
	if replacesUnnamed {
		c.session.CloseStatement("")
	}
	for range late.Count {
		c.sendError("ERROR", cmp.Or(canceled, refusal))
		c.out, _ = (&pgproto3.ReadyForQuery{TxStatus: byte(sql.Idle)}).Encode(c.out)
	}
	c.in.start = c.in.end - len(rest)
	return true
}

// canceledInLine returns the cause of a cancel that came after the input had been read, or nil.
func (c *connection) canceledInLine() error {
	_, read, _ := c.raw.InputTimes()
	c.mu.Lock()
	defer c.mu.Unlock()
	if read.IsZero() || !c.canceledAt.After(read) {
		return nil
	}
	return context.Cause(c.statement)
}

// request is one Query, or the messages that run one statement and end with Sync.
type request struct {
	// length is 0 if the input starts with neither.
	length int
	// statement is a text if hasText is set, and otherwise the name of a prepared one.
	statement []byte
	hasText   bool
}

func (c *connection) isPlainQuery(r request) bool {
	switch {
	case r.length == 0:
		return false
	case r.hasText:
		return c.session.IsPlainText(r.statement)
	}
	return c.session.IsPlainStatement(r.statement)
}

func firstRequest(input []byte) request {
	var kinds [5]byte
	var first []byte
	count, length := 0, 0
	for ; count == 0 || kinds[count-1] != 'Q' && kinds[count-1] != 'S'; count++ {
		message := input[length:]
		if len(message) <= lengthBytes || count == len(kinds) {
			return request{}
		}
		end := 1 + int(binary.BigEndian.Uint32(message[1:]))
		if end <= lengthBytes || end > len(message) {
			return request{}
		}
		if kinds[count], length = message[0], length+end; count == 0 {
			first = message[1+lengthBytes : end]
		}
	}
	// A Parse starts with its statement's name and text, and a Bind with its portal's name and its statement's.
	head, rest, _ := bytes.Cut(first, []byte{0})
	second, _, _ := bytes.Cut(rest, []byte{0})
	switch string(kinds[:count]) {
	case "Q":
		return request{length, head, true}
	case "PBES", "PBDES":
		if len(head) == 0 {
			return request{length, second, true}
		}
	case "BES", "BDES":
		return request{length, second, false}
	}
	return request{}
}
