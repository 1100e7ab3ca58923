package sql_test

import (
	"context"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
)

func TestPowersOfSubnormalNumbers(t *testing.T) {
	expect(t, sqltest.New(t).Session(t), `SELECT round(power(1e-320::float8, 0.25) * 1e83), round(power(1e-320::float8, -0.75) / 1e237),
		power(5e-324::float8, 1) = 5e-324::float8`, "1000|1000|t")
}

func TestAWithQueryThatIsGivenUpLeavesNothingRunning(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE t (id serial PRIMARY KEY);
		INSERT INTO readings SELECT 'p', 'l', 'd' || d, 's', to_timestamp(i), i FROM generate_series(1, 20) d, generate_series(1, 500) i`)
	const with = "WITH c AS (SELECT value, nextval('t_id_seq') n FROM readings) "
	for _, want := range []string{"3|4", "3|10", "3|16"} {
		expect(t, s, with+"SELECT count(*), sum(n) FROM ((TABLE c LIMIT 1) UNION ALL (TABLE c LIMIT 2)) s", want)
	}
	if _, err := s.Run(with + "SELECT 1 / (n - n) FROM c UNION ALL SELECT n FROM c LIMIT 5"); err == nil {
		t.Error("a division by zero passed")
	}
	expect(t, s, "SELECT lastval()", "7")
	var stacks strings.Builder
	if err := pprof.Lookup("goroutine").WriteTo(&stacks, 1); err != nil || strings.Contains(stacks.String(), "withRows") {
		t.Errorf("%v\n%s", err, &stacks)
	}
}

func TestALimitStopsTheCallsBelowAWindowAndInAnUpsert(t *testing.T) {
	const numbers = "(SELECT nextval('t_id_seq') n FROM generate_series(1, 50))"
	for _, query := range []string{
		"SELECT n, row_number() OVER () FROM " + numbers + " s LIMIT 2",
		"WITH c AS " + numbers + " INSERT INTO t VALUES (0) ON CONFLICT (id) DO UPDATE SET m = (SELECT n FROM c LIMIT 1 OFFSET 1)",
		"WITH c AS " + numbers + " INSERT INTO t SELECT 0 * n FROM c LIMIT 1 ON CONFLICT (id) DO UPDATE SET m = (SELECT n FROM c LIMIT 1 OFFSET 1)",
	} {
		s := sqltest.New(t).Session(t)
		s.Must("CREATE TABLE t (id serial PRIMARY KEY, m bigint); INSERT INTO t VALUES (0)")
		s.Must(query)
		expect(t, s, "SELECT lastval(), nextval('t_id_seq')", "2|3")
	}
	var stacks strings.Builder
	if err := pprof.Lookup("goroutine").WriteTo(&stacks, 1); err != nil || strings.Contains(stacks.String(), "computeKept") {
		t.Errorf("%v\n%s", err, &stacks)
	}
}

// A window that may be cut short takes its rows one at a time, and one that may not takes them all at once.
func TestAWindowGivesTheSameUnderALimit(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (id serial PRIMARY KEY)")
	calls := []string{"row_number()", "rank()", "dense_rank()", "percent_rank()", "cume_dist()", "ntile(3)", "lag(v)", "lead(v)", "lead(v, g % 4 - 1, 'none')",
		"lag(g, nullif(g % 3, 1))", "first_value(v)", "last_value(v)", "nth_value(v, nullif(g % 4, 0))", "count(*)", "sum(g) FILTER (WHERE g <> 3)", "string_agg(v, '-')", "array_agg(g)", "lag(NULL::int)"}
	frames := []string{"", "ROWS UNBOUNDED PRECEDING", "ROWS 2 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING", "ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING",
		"ROWS BETWEEN 30 PRECEDING AND 2 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING", "ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING",
		"ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING", "ROWS BETWEEN CURRENT ROW AND 30 FOLLOWING", "RANGE CURRENT ROW"}
	for _, call := range calls {
		for _, frame := range frames {
			query := "SELECT g, n > 0, " + call + " OVER (" + frame + ") FROM (SELECT g, nullif(g, 2)::text v, nextval('t_id_seq') n FROM generate_series(1, 9) g) s"
			expect(t, s, query+" LIMIT 20", s.Must(query).String())
		}
	}
}

func TestALimitStopsTheCallsThatChangeTheCluster(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("SELECT 1 FROM (SELECT shoal.create_token('t' || g, 'read') k FROM generate_series(1, 5) g) s WHERE k <> '' LIMIT 2")
	expect(t, s, "SELECT count(*) FROM shoal.tokens", "2")
}

// holdWatcher notes whether a read's snapshot was held.
type holdWatcher struct {
	*sqltest.Cluster
	held *bool
}

func (w holdWatcher) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	*w.held = w.Engine.OldestSnapshot(time.Now()).Stamp == read.Snapshot.Stamp
	return w.Cluster.Read(ctx, read, consume)
}

func TestAReadThatWaitsForItsCallsKeepsItsSnapshot(t *testing.T) {
	c, held := sqltest.New(t), new(bool)
	c.Engine = sql.NewEngine(sql.Config{Reader: holdWatcher{c, held}, Writer: c, Schema: c})
	s := c.Session(t)
	s.Must("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 1)")
	s.Must("WITH c AS (SELECT value, nextval('t_id_seq') FROM readings) TABLE c UNION ALL TABLE c LIMIT 5")
	if after := c.Engine.OldestSnapshot(time.Now()).Stamp; !*held || after != 0 {
		t.Errorf("the snapshot was held during the read: %v, and %d is held after it", *held, after)
	}
}
