package pgwire_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node/nodetest"
)

// The query arrives with the write, so the snapshot that was prefetched for both is too old for it.
func TestAQuerySeesTheWriteThatWasSentAheadOfIt(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	query := func(format string, args ...any) pgproto3.FrontendMessage {
		return &pgproto3.Query{String: fmt.Sprintf(format, args...)}
	}
	exchange(t, connection, query("ALTER SYSTEM SET shoal.lead = 0"))
	for i := range 20 {
		for table, row := range map[string]string{"readings": "'s', now(), 1", "equipment": "'model'"} {
			for way, write := range [][]pgproto3.FrontendMessage{
				{query("INSERT INTO %s VALUES ('p', 'l', '%d-0', %s)", table, i, row)},
				{query("BEGIN; INSERT INTO %s VALUES ('p', 'l', '%d-1', %s); COMMIT", table, i, row)},
				copyIn(table, fmt.Sprint(i, "-2")),
			} {
				count := query("SELECT count(*) FROM %s WHERE device = '%d-%d'", table, i, way)
				written := exchange(t, connection, append(write, count)...)
				if got := exchange(t, connection); got != `RowDescription ["1"] CommandComplete I` {
					t.Fatalf("after %v, which got %s, the count is %s", write[0], written, got)
				}
			}
		}
	}
}

func copyIn(table, device string) []pgproto3.FrontendMessage {
	columns, rest := "", ""
	if table == "readings" {
		columns, rest = ", sensor, ts, value", "\ts\t2024-01-01\t1"
	}
	return []pgproto3.FrontendMessage{
		&pgproto3.Query{String: fmt.Sprintf("COPY %s (plant, line, device%s) FROM STDIN", table, columns)},
		&pgproto3.CopyData{Data: []byte("p\tl\t" + device + rest + "\n")}, &pgproto3.CopyDone{},
	}
}
