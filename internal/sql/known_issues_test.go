package sql_test

import (
	"strings"
	"testing"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
)

// Each test of this file shows a known issue, and is expected to fail.

// expectToFail skips a test while its bug shows, and fails it once the bug has gone.
func expectToFail(t *testing.T, shows bool, symptom string) {
	t.Helper()
	if shows {
		t.Skip("expected to fail: " + symptom)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestANodeThatIsCutOffShowsNoCatalogToAUserWhoMayHaveBeenDropped(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE recipes (id int PRIMARY KEY)")
	c.Engine = sql.NewEngine(sql.Config{Reader: cutOffReader{c}, Writer: c, Schema: c, Admin: c})
	got, err := c.Session(t).Run("SELECT relname FROM pg_class WHERE relname = 'recipes'")
	expectToFail(t, err == nil && got.String() == "recipes", "it answers from its own copy")
}

func TestDroppingASerialsDefaultKeepsItsSequence(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE orders (id serial PRIMARY KEY)")
	s.Must("ALTER TABLE orders ALTER id DROP DEFAULT")
	_, err := s.Run("SELECT nextval('orders_id_seq')")
	expectToFail(t, err != nil, "the sequence is gone")
}

func TestATableKeepsItsOIDThroughATruncation(t *testing.T) {
	const oid = "SELECT oid FROM pg_class WHERE relname = 'orders'"
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE orders (id int PRIMARY KEY)")
	before := s.Must(oid).String()
	s.Must("TRUNCATE orders")
	expectToFail(t, s.Must(oid).String() != before, "it has another")
}

func TestATableCannotTakeTheNameOfASequence(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE orders (id serial PRIMARY KEY)")
	_, err := s.Run("CREATE TABLE orders_id_seq (n int)")
	expectToFail(t, err == nil, "both have it")
}

func TestAFunctionAndAConditionThroughAGrantedViewReadSummaries(t *testing.T) {
	const query = "EXPLAIN SELECT time_bucket('1 hour', ts), avg(value) FROM named WHERE name = 'press' GROUP BY 1"
	_, admin, contractor := withContractor(t, `CREATE TABLE names (device text PRIMARY KEY, name text);
		CREATE VIEW named AS SELECT * FROM readings JOIN names USING (device); GRANT SELECT ON named TO contractor`)
	if plan := admin.Must(query).String(); !strings.Contains(plan, "Summarize") {
		t.Fatalf("the admin's plan is\n%s", plan)
	}
	expectToFail(t, !strings.Contains(contractor.Must(query).String(), "Summarize"), "it reads single readings")
}
