package pgwire_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node/nodetest"
)

func TestAResultDescribesItsColumnsLengthsAndPrecisions(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, `CREATE TABLE t (s varchar(12), n numeric(8, 3), at timestamp(0), free text);
		CREATE TABLE r (plant text, line text, device text, sensor varchar(3), ts timestamptz(0), value float8, PRIMARY KEY (plant, line, device, sensor, ts))`)
	const none, s, n = -1, 16, 524295
	for query, want := range map[string][]int32{
		"SELECT * FROM t": {s, n, 0, none},
		"SELECT n, s FROM (SELECT s, n FROM t) u ORDER BY 1":                                      {n, s},
		"SELECT s, sum(n) FROM t GROUP BY s":                                                      {s, none},
		"SELECT s || 'x', n * 10, s::text FROM t":                                                 {none, none, none},
		"SELECT n FROM t UNION ALL SELECT 0.12345":                                                {none},
		"SELECT n FROM t FULL JOIN (SELECT 0.12345 AS n) u USING (n)":                             {none},
		"WITH RECURSIVE u AS (SELECT n FROM t UNION ALL SELECT n / 7 FROM u WHERE n > 1) TABLE u": {none},
		// Line protocol ignores these limits.
		"SELECT sensor, ts FROM r":          {none, none},
		"SELECT sensor, ts FROM rejected_r": {none, none},
	} {
		description, err := connection.PgConn().Prepare(t.Context(), "", query, nil)
		if err != nil {
			t.Fatal(err)
		}
		var got []int32
		for _, field := range description.Fields {
			got = append(got, field.TypeModifier)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s has the modifiers %v, want %v", query, got, want)
		}
	}
}

// This is a known issue, so the test is expected to fail. PostgreSQL has the change wait for the Sync.
func TestAQueryThatIsPreparedAndRunAtOnceOutlastsAChangeOfType(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection, migration := cluster.Connect(0), cluster.Connect(0)
	must(t, migration, "CREATE TABLE jobs (id int PRIMARY KEY, hours int)")
	// The Flush only shows when the Parse is done.
	frontend := connection.PgConn().Frontend()
	frontend.Send(&pgproto3.Parse{Query: "SELECT hours FROM jobs"})
	frontend.Send(&pgproto3.Flush{})
	if err := frontend.Flush(); err != nil {
		t.Fatal(err)
	}
	if _, err := frontend.Receive(); err != nil {
		t.Fatal(err)
	}
	must(t, migration, "ALTER TABLE jobs ALTER hours TYPE numeric")
	got := exchange(t, connection, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{})
	if strings.Contains(got, "0A000") {
		t.Skip("expected to fail: the replies are " + got)
	}
	t.Errorf("this now gives %s: make it a plain test, and remove the known issue", got)
}
