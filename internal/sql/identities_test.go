package sql_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/version"
)

func TestATableKeepsItsOIDThroughATruncation(t *testing.T) {
	const oids = "SELECT relname, oid FROM pg_class WHERE relname IN ('orders', 'orders_pkey', 'readings', 'rejected_readings') ORDER BY 1"
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE orders (id serial PRIMARY KEY, n int); CREATE TABLE other (n int)")
	before := s.Must(oids).String()
	for _, text := range []string{
		"TRUNCATE orders; INSERT INTO other VALUES (1)", "TRUNCATE orders, readings, rejected_readings", "BEGIN; TRUNCATE orders RESTART IDENTITY", "COMMIT", "ALTER TABLE orders ALTER n TYPE text",
	} {
		s.Must(text)
		expect(t, s, oids, before)
	}
}

func TestATableCannotTakeTheNameOfASequence(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE other (n int)")
	for _, text := range []string{"CREATE TABLE orders_id_seq (n int)", "CREATE OR REPLACE VIEW orders_id_seq AS SELECT 1", "ALTER TABLE other RENAME TO orders_id_seq"} {
		if _, err := s.Run(text); err == nil {
			t.Errorf("%s succeeded", text)
		}
	}
	expectFailure(t, s, "CREATE TABLE orders_id_seq AS SELECT 1", pgerrcode.DuplicateTable)
}

func TestARecoveryKnowsOfARewriteFromBeforeFinalizingWhoseTableWasRenamed(t *testing.T) {
	c := sqltest.New(t)
	var reasons []string
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Record: func(events ...backend.Event) {
		for _, event := range events {
			reasons = append(reasons, event.Reason)
		}
	}})
	s := c.Session(t)
	setClusterVersion(t, c, version.V7)
	s.Must("CREATE TABLE jobs (id int PRIMARY KEY, hours int); INSERT INTO jobs VALUES (1, 1)")
	former := c.Catalog().Tables["jobs"].ID
	s.Must("ALTER TABLE jobs ALTER hours TYPE numeric")
	s.Must("ALTER TABLE jobs RENAME TO old; ALTER TABLE old RENAME TO tasks; CREATE TABLE jobs (n int)")
	recalled := c.Catalog().WithRewrites(reasons)
	if table, _ := recalled.KeepFormer(former); table != "tasks" || !slices.Contains(recalled.FormerIDs(), former) {
		t.Errorf("the rewrite is taken for one of %q, by the events %q", table, reasons)
	}
}
