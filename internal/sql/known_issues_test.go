package sql_test

import (
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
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

func TestARecoveryKnowsOfARewriteFromBeforeFinalizingWhoseTableWasRenamed(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	setClusterVersion(t, c, version.V7)
	s.Must("CREATE TABLE jobs (id int PRIMARY KEY, hours int); INSERT INTO jobs VALUES (1, 1)")
	former := c.Catalog().Tables["jobs"]
	noted := c.Catalog().Clone()
	noted.NoteFormer(former)
	isKnown := func() bool {
		recalled := c.Catalog().WithRewrites([]string{noted.Events[len(noted.Events)-1].Reason})
		return slices.Contains(recalled.FormerIDs(), former.ID)
	}
	if s.Must("ALTER TABLE jobs ALTER hours TYPE numeric"); !isKnown() {
		t.Fatal("the rewrite is unknown even under the table's own name")
	}
	s.Must("ALTER TABLE jobs RENAME TO tasks")
	expectToFail(t, !isKnown(), "a survivor that missed the rewrite would free the rows as a dropped table's")
}

func TestAnOldRollUpOfMonthsWithFrozenPartsAgreesWithItsAuthorsText(t *testing.T) {
	const months = "SELECT time_bucket('1 month', ts, origin => '2026-01-15'), count(*) FROM readings GROUP BY 1"
	c := sqltest.New(t)
	s := c.Session(t)
	setClusterVersion(t, c, version.V6)
	s.Must("INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2026-02-03Z', 1); CREATE MATERIALIZED VIEW kept WITH (timescaledb.continuous) AS " + months)
	noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.SetFreeze(c.FrozenTable("kept").ID, catalog.Freeze{Source: c.Tables["readings"].ID})
		return nil
	}))
	finalize(t, c)
	expectToFail(t, s.Must("TABLE kept").String() != s.Must(months).String(), "its months start on the 1st")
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
