package pgwire_test

import (
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

// isAnyInLine looks at the goroutines of this process, which has the node.
func isAnyInLine(t *testing.T) bool {
	var stacks strings.Builder
	if err := pprof.Lookup("goroutine").WriteTo(&stacks, 1); err != nil {
		t.Fatal(err)
	}
	return strings.Contains(stacks.String(), "growth.(*Line).await")
}

func TestACancelEndsAStatementThatWaitsToBeRead(t *testing.T) {
	padding := "/*" + strings.Repeat(" ", 1<<20) + "*/"
	text := "SELECT pg_sleep(60)" + padding
	for name, messages := range map[string][]pgproto3.FrontendMessage{
		"simple":   {&pgproto3.Query{String: text}},
		"extended": {&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := nodetest.Start(t, 1, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
			victim, admin := cluster.Connect(0), cluster.Connect(0)
			for range 8 {
				// With no Sync, it keeps its place.
				holder := cluster.Connect(0).PgConn().Frontend()
				holder.Send(&pgproto3.Parse{Query: "SELECT 1" + padding})
				holder.Send(&pgproto3.Flush{})
				if err := holder.Flush(); err != nil {
					t.Fatal(err)
				}
				if reply, err := holder.Receive(); err != nil {
					t.Fatal(reply, err)
				}
			}
			ended := make(chan string)
			go func() { ended <- exchange(t, victim, messages...) }()
			// After a long stall the holders count as idle, and the statement runs.
			for runs := false; !runs && !isAnyInLine(t); time.Sleep(5 * time.Millisecond) {
				if err := admin.QueryRow(t.Context(), "SELECT count(*) > 0 FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sleep%'").Scan(&runs); err != nil {
					t.Fatal(err)
				}
			}
			if err := victim.PgConn().CancelRequest(t.Context()); err != nil {
				t.Error(err)
			}
			if got := <-ended; !strings.HasSuffix(got, "57014 I") {
				t.Errorf("it ended with %s", got)
			}
			if got := exchange(t, victim, &pgproto3.Query{String: "SELECT 1"}); got != `RowDescription ["1"] CommandComplete I` {
				t.Errorf("the next statement gave %s", got)
			}
		})
	}
}
