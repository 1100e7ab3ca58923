package sql_test

import (
	"runtime/pprof"
	"strings"
	"testing"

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

// This is a known issue, so the test is expected to fail. A window takes its whole partition, and an upsert keeps a WITH query for its retries.
func TestALimitStopsTheCallsBelowAWindowAndInAnUpsert(t *testing.T) {
	const numbers = "(SELECT nextval('t_id_seq') n FROM generate_series(1, 50))"
	for _, query := range []string{
		"SELECT n, row_number() OVER () FROM " + numbers + " s LIMIT 2",
		"WITH c AS " + numbers + " INSERT INTO t VALUES (0) ON CONFLICT (id) DO UPDATE SET m = (SELECT n FROM c LIMIT 1 OFFSET 1)",
	} {
		t.Run(query, func(t *testing.T) {
			s := sqltest.New(t).Session(t)
			s.Must("CREATE TABLE t (id serial PRIMARY KEY, m bigint); INSERT INTO t VALUES (0); " + query)
			if last := s.Must("SELECT lastval()").String(); last != "2" {
				t.Skipf("expected to fail: %s values were taken", last)
			}
			t.Error("this now passes: make it a plain test, and remove the known issue")
		})
	}
}
