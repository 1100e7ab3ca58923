package pgwire

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgproto3"
)

// pipeline is the sql.Lookahead of the extended protocol.
type pipeline struct {
	connection *connection
	running    *portal
}

// Repeats counts only unnamed portals, which is how drivers send their batches. Some parse the statement again for each.
func (p *pipeline) Repeats(most int) (count int) {
	bound := false
	for message := range p.arrived {
		repeats := true
		switch message := message.(type) {
		case *pgproto3.Parse:
			repeats = message.Name == p.running.statementName && p.running.statement.HasText(message.Query)
		case *pgproto3.Bind:
			repeats, bound = message.DestinationPortal == "" && message.PreparedStatement == p.running.statementName, true
		case *pgproto3.Execute:
			if repeats, bound = bound && message.Portal == "", false; repeats {
				count++
			}
		case *pgproto3.Describe, *pgproto3.Flush:
		default:
			repeats = false
		}
		if !repeats || count == most {
			break
		}
	}
	return count
}

// arrived yields the message that the connection has peeked at, and then the Parses, Binds and Executes that wait in its input.
// It passes over Describes and Flushes there, and ends at anything else.
func (p *pipeline) arrived(yield func(pgproto3.FrontendMessage) bool) {
	c := p.connection
	if c.peeked != nil && !yield(c.peeked) {
		return
	}
	for rest, end := c.in.buffer[c.in.start:c.in.end], 0; len(rest) > lengthBytes; rest = rest[end:] {
		if end = 1 + int(binary.BigEndian.Uint32(rest[1:])); end <= lengthBytes || end > len(rest) {
			return
		}
		var message pgproto3.FrontendMessage
		switch rest[0] {
		case 'P':
			message = &pgproto3.Parse{}
		case 'B':
			message = &pgproto3.Bind{}
		case 'E':
			message = &pgproto3.Execute{}
		case 'D', 'H':
			continue
		}
		if message == nil || message.Decode(rest[1+lengthBytes:end]) != nil || !yield(message) {
			return
		}
	}
}
