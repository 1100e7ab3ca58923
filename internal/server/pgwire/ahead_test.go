package pgwire

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAPipelinesLengthIsKnownOnceItsSyncHasArrived(t *testing.T) {
	var stream []byte
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "SELECT 'S'"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
	} {
		stream, _ = message.Encode(stream)
	}
	whole := len(stream)
	stream, _ = new(pgproto3.Execute).Encode(stream)
	for end := range len(stream) + 1 {
		in := input{buffer: stream, end: end}
		if count, known := in.executesBeforeSync(); known != (end >= whole) || known && count != 2 {
			t.Errorf("%d bytes of %d show %d statements, known: %v", end, whole, count, known)
		}
	}
}
