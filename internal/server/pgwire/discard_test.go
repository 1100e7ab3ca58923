package pgwire_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node/nodetest"
)

func TestDiscardAllIsRefusedAfterAWriteInItsPipeline(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "CREATE TABLE t (id int PRIMARY KEY)")
	pipeline := func(queries ...string) string {
		var messages []pgproto3.FrontendMessage
		for _, query := range queries {
			messages = append(messages, &pgproto3.Parse{Query: query}, &pgproto3.Bind{}, &pgproto3.Execute{})
		}
		return exchange(t, connection, slices.Concat(messages, []pgproto3.FrontendMessage{&pgproto3.Sync{}})...)
	}
	for _, got := range []string{
		pipeline("INSERT INTO t VALUES (1)", "DISCARD ALL"),
		pipeline("INSERT INTO t VALUES (2)", "DISCARD ALL", "SELECT 1 / 0"),
		exchange(t, connection, &pgproto3.Query{String: "INSERT INTO t VALUES (3); DISCARD ALL"}),
	} {
		if !strings.HasSuffix(got, "25001 I") {
			t.Errorf("got %s", got)
		}
	}
	pipeline("DISCARD ALL", "INSERT INTO t VALUES (4)")
	if got := pipeline("SELECT string_agg(id::text, ' ' ORDER BY id) FROM t"); !strings.Contains(got, `["4"]`) {
		t.Errorf("the table has %s", got)
	}
}
