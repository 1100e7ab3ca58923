package pgwire

import (
	"bytes"
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/sql"
)

// Past its peak a node refuses most of what it is asked, so its answers get only the time that refusals leave. The usual
// request is therefore refused as it lies in the input, before its session has done anything for it. The session refuses any other.

// refuseIfLate follows the first byte of a message. It reports whether it has replied to all the input.
func (c *connection) refuseIfLate() bool {
	if c.session == nil || !c.idle || !c.session.IsLate() {
		return false
	}
	refusal := c.shedInput(c.in.buffer[c.in.start-1 : c.in.end])
	if refusal == nil {
		return false
	}
	c.in.start = c.in.end
	c.sendError("ERROR", refusal)
	c.out, _ = (&pgproto3.ReadyForQuery{TxStatus: byte(sql.Idle)}).Encode(c.out)
	return true
}

// shedInput judges input that is just one Query, or the messages that run one statement and end with Sync.
func (c *connection) shedInput(input []byte) error {
	var kinds [5]byte
	var first []byte
	count := 0
	for end := 0; len(input) > 0; input, count = input[end:], count+1 {
		if len(input) <= lengthBytes || count == len(kinds) {
			return nil
		}
		if end = 1 + int(binary.BigEndian.Uint32(input[1:])); end <= lengthBytes || end > len(input) {
			return nil
		}
		if kinds[count] = input[0]; count == 0 {
			first = input[1+lengthBytes : end]
		}
	}
	// A Parse starts with its statement's name and text, and a Bind with its portal's name and its statement's.
	head, rest, _ := bytes.Cut(first, []byte{0})
	second, _, _ := bytes.Cut(rest, []byte{0})
	switch string(kinds[:count]) {
	case "Q":
		return c.session.ShedText(string(head))
	case "PBES", "PBDES":
		if len(head) == 0 {
			return c.session.ShedText(string(second))
		}
	case "BES", "BDES":
		return c.session.ShedStatement(string(second))
	}
	return nil
}
