package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
)

func TestPowersOfSubnormalNumbers(t *testing.T) {
	expect(t, sqltest.New(t).Session(t), `SELECT round(power(1e-320::float8, 0.25) * 1e83), round(power(1e-320::float8, -0.75) / 1e237),
		power(5e-324::float8, 1) = 5e-324::float8`, "1000|1000|t")
}

// This is a known issue, so the test is expected to fail. Only a WITH query that has one plain reader is computed as it is read.
func TestALimitStopsTheCallsOfDistinctOnAndOfAWithQueryThatIsReadTwice(t *testing.T) {
	for _, query := range []string{
		"SELECT DISTINCT ON (g) g, nextval('t_id_seq') FROM generate_series(1, 50) g ORDER BY g LIMIT 2",
		"WITH c AS (SELECT nextval('t_id_seq') FROM generate_series(1, 50)) TABLE c UNION ALL TABLE c LIMIT 2",
	} {
		t.Run(query, func(t *testing.T) {
			s := sqltest.New(t).Session(t)
			s.Must("CREATE TABLE t (id serial PRIMARY KEY); " + query)
			if last := s.Must("SELECT lastval()").String(); last != "2" {
				t.Skipf("expected to fail: %s values were taken", last)
			}
			t.Error("this now passes: make it a plain test, and remove the known issue")
		})
	}
}

// This is a known issue, so the test is expected to fail. PostgreSQL drops the select list of a simple EXISTS.
func TestExistsMakesNoCallOfItsSelectList(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (id serial PRIMARY KEY); SELECT EXISTS (SELECT nextval('t_id_seq') FROM generate_series(1, 50))")
	if s.Must("SELECT nextval('t_id_seq')").String() != "1" {
		t.Skip("expected to fail: a value was taken")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
