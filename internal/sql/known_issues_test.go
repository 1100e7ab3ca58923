package sql_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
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

func TestAFunctionAndAConditionThroughAGrantedViewReadSummaries(t *testing.T) {
	const query = "EXPLAIN SELECT time_bucket('1 hour', ts), avg(value) FROM named WHERE name = 'press' GROUP BY 1"
	_, admin, contractor := withContractor(t, `CREATE TABLE names (device text PRIMARY KEY, name text);
		CREATE VIEW named AS SELECT * FROM readings JOIN names USING (device); GRANT SELECT ON named TO contractor`)
	if plan := admin.Must(query).String(); !strings.Contains(plan, "Summarize") {
		t.Fatalf("the admin's plan is\n%s", plan)
	}
	expectToFail(t, !strings.Contains(contractor.Must(query).String(), "Summarize"), "it reads single readings")
}

func TestAFeedsNewColumnIsStoredBeforeItsValuesIfANodeGoesBackMeanwhile(t *testing.T) {
	c := sqltest.New(t)
	c.Program.Newest = version.V8
	setClusterVersion(t, c, version.V7)
	s := c.Session(t)
	s.Must(ordersWithFeed)
	s.Must("BEGIN; ALTER TABLE orders ADD owner text; UPDATE orders SET owner = 'ann'")
	isHidden := false
	c.BeforeWrite = func() error {
		if isHidden = slices.ContainsFunc(c.Catalog().Tables["orders"].Columns, func(c catalog.Column) bool { return c.Hidden }); isHidden {
			c.Program.Newest = version.V7
		}
		return nil
	}
	s.Must("COMMIT")
	expectToFail(t, isHidden, "that node's feed takes the update for one that changes nothing")
}

func TestAnIndexWhoseBuilderHasDiedRefusesNoDuplicate(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE parts (id int PRIMARY KEY, number int); CREATE UNIQUE INDEX ON parts (number)")
	noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		parts := c.Tables["parts"]
		c.EmptyIndexes(parts)
		parts.Rules.Indexes[0].Building = true
		return nil
	}))
	_, err := s.Run("INSERT INTO parts VALUES (1, 7), (2, 7)")
	expectToFail(t, sqlstate.Is(err, pgerrcode.UniqueViolation), "nothing shows that nobody builds it")
}

func TestARecoveryKnowsOfARewriteThatLeftNoEvent(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	setClusterVersion(t, c, version.V7)
	s.Must("CREATE TABLE jobs (id int PRIMARY KEY, hours int); INSERT INTO jobs VALUES (1, 1)")
	former := c.Catalog().Tables["jobs"].ID
	s.Must("ALTER TABLE jobs ALTER hours TYPE numeric")
	expectToFail(t, !slices.Contains(c.Catalog().WithRewrites(nil).FormerIDs(), former), "a survivor that missed the rewrite would free the rows as a dropped table's")
}
