package pgwire

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgproto3"
)

// pipeline is the sql.Lookahead of the extended protocol.
type pipeline struct {
	in      *input
	running *portal
}

// Repeats counts only unnamed portals, which is how drivers send their batches. Some parse the statement again for each.
func (p *pipeline) Repeats(most int) (count int) {
	var parse pgproto3.Parse
	var bind pgproto3.Bind
	var execute pgproto3.Execute
	rest, bound := p.in.buffer[p.in.start:p.in.end], false
	for repeats := true; repeats && count < most && len(rest) > lengthBytes; {
		end := 1 + int(binary.BigEndian.Uint32(rest[1:]))
		if end <= lengthBytes || end > len(rest) {
			break
		}
		switch body := rest[1+lengthBytes : end]; rest[0] {
		case 'P':
			repeats = parse.Decode(body) == nil && parse.Name == p.running.statementName && p.running.statement.HasText(parse.Query)
		case 'B':
			repeats, bound = bind.Decode(body) == nil && bind.DestinationPortal == "" && bind.PreparedStatement == p.running.statementName, true
		case 'E':
			if repeats, bound = bound && execute.Decode(body) == nil && execute.Portal == "", false; repeats {
				count++
			}
		case 'D', 'H':
		default:
			repeats = false
		}
		rest = rest[end:]
	}
	return count
}
