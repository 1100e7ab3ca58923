package pgwire

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/sql/sqltest"
)

func TestOnlyRepeatsThatHaveArrivedAndFollowAtOnceAreCounted(t *testing.T) {
	statement, err := sqltest.New(t).Session(t).Prepare(t.Context(), "", "SELECT 1;", nil)
	if err != nil {
		t.Fatal(err)
	}
	type messages = []pgproto3.FrontendMessage
	encode := func(stream []byte, all messages) []byte {
		for _, message := range all {
			stream, _ = message.Encode(stream)
		}
		return stream
	}
	run := messages{&pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}}
	once := encode(nil, run)
	twice := encode(encode(once, messages{&pgproto3.Parse{Query: "SELECT 1;"}}), run)
	for _, other := range (messages{&pgproto3.Sync{}, &pgproto3.Parse{Query: "SELECT 2"}, &pgproto3.Bind{PreparedStatement: "other"}, &pgproto3.Execute{}}) {
		stream := encode(encode(twice, messages{other}), run)
		for end, want := 0, 0; end <= len(stream); end++ {
			if end == len(once) || end == len(twice) {
				want++
			}
			if got := (&pipeline{&connection{in: input{buffer: stream, end: end}}, &portal{statement: statement}}).Repeats(9); got != want {
				t.Errorf("%d bytes with a %T show %d repeats, want %d", end, other, got, want)
			}
		}
	}
	peeking := connection{peeked: run[0], in: input{buffer: twice, start: len(encode(nil, run[:1])), end: len(twice)}}
	if got := (&pipeline{&peeking, &portal{statement: statement}}).Repeats(9); got != 2 {
		t.Errorf("with the first Bind already read, there are %d repeats, want 2", got)
	}
}
