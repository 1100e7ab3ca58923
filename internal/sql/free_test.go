package sql_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestFreeingAndBackfillingFollowTheSearchPath(t *testing.T) {
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"ALTER TABLE readings SET (retention = '3 days')", "", ""},
		{"SET search_path = shoal", "", ""},
		{"SELECT shoal.free_expired('readings')", "", "does not exist"},
		{"SELECT shoal.backfill('readings', 'late')", "", "does not exist"},
		{"SELECT count(shoal.free_expired('public.readings'))", "", "1"},
		{"ALTER TABLE public.readings SET (backfill = on)", "", ""},
		{"SELECT shoal.backfill('public.readings', 'true')", "", "0"},
	})
}

func TestNothingIsFreedByARetentionThatTheTransactionHasReplaced(t *testing.T) {
	const free = "SELECT count(shoal.free_expired('readings'))"
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '10 days', 1)", "", ""},
		{"CREATE TABLE like_it (LIKE readings INCLUDING ALL)", "", ""},
		{"ALTER TABLE readings SET (retention = '3 days')", "", ""},
		{"ALTER TABLE readings SET (retention = '30 days'); " + free, "", "25001"},
		{"ALTER TABLE readings RESET (retention); " + free, "", "25001"},
		{"ALTER SYSTEM SET shoal.retention = '30 days'; SELECT shoal.free_expired('public.text_readings')", "", "25001"},
		{"DROP TABLE readings CASCADE; " + free, "", "25001"},
		{"DROP TABLE readings CASCADE; CREATE TABLE readings (LIKE like_it INCLUDING ALL) WITH (retention = '3 days'); " + free, "", "25001"},
		{"TRUNCATE readings; " + free, "", "25001"},
		{"BEGIN READ ONLY; " + free, "", "25006"},
		{"ROLLBACK", "", ""},
		{"ALTER TABLE readings SET (retention = '30 days')", "", ""},
		{"CREATE TABLE other (LIKE readings INCLUDING ALL); TRUNCATE rejected_readings; " + free, "", "1"},
		{"SELECT count(*) FROM readings", "", "1"},
	})
}

func TestNothingIsFreedByARollupThatTheTransactionHasChanged(t *testing.T) {
	const (
		query     = " WITH (timescaledb.continuous) AS SELECT device, time_bucket('1 day', ts), count(*) AS n FROM readings GROUP BY 1, 2; "
		freeDaily = "SELECT count(shoal.free_expired('daily'))"
	)
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '10 days', 1)", "", ""},
		{"ALTER TABLE readings SET (retention = '3 days', backfill = on)", "", ""},
		{"CREATE MATERIALIZED VIEW daily" + query + "SELECT shoal.free_expired('readings')", "", "25001"},
		{"ALTER TABLE readings RESET (retention); SELECT shoal.backfill('readings', 'true')", "", "25001"},
		{"CREATE MATERIALIZED VIEW daily" + query + "ALTER MATERIALIZED VIEW daily SET (retention = '5 days')", "", ""},
		{"ALTER MATERIALIZED VIEW daily SET (retention = '5 years'); " + freeDaily, "", "25001"},
		{"SELECT remove_retention_policy('daily'); " + freeDaily, "", "25001"},
		{"DROP MATERIALIZED VIEW daily; CREATE MATERIALIZED VIEW daily" + query + "ALTER MATERIALIZED VIEW daily SET (retention = '5 days'); " + freeDaily, "", "25001"},
		{"ALTER MATERIALIZED VIEW daily RENAME TO kept; " + freeDaily, "", "25001"},
		{"ALTER MATERIALIZED VIEW daily SET (retention = '5 years')", "", ""},
		{"CREATE TABLE other (n int); " + freeDaily, "", "1"},
		{"SELECT sum(n) FROM daily", "", "1"},
	})
}

// disputedTime is a node that hears a bare majority of the keepers, of which one has a slow wall clock.
type disputedTime struct {
	*sqltest.Cluster
	behind time.Duration
}

func (c *disputedTime) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	s, err := c.Cluster.Snapshot(ctx)
	s.SafeNow -= c.behind.Microseconds()
	return s, err
}

func TestFreeingIsRefusedWhileASlowClockWouldLeaveHiddenReadings(t *testing.T) {
	const free = "SELECT shoal.free_expired('readings')"
	c := sqltest.New(t)
	node := &disputedTime{Cluster: c, behind: 11 * time.Hour}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: c, Schema: c, Admin: c})
	s := c.Session(t)
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'd', 's', now() - hours * interval '1 hour', 1 FROM unnest('{5,1}'::int[]) hours")
	s.Must("ALTER TABLE readings SET (retention = '4 hours')")
	expectFailure(t, s, free, sqlstate.Unavailable)
	node.behind = time.Second
	s.Must(free)
	s.Must("ALTER TABLE readings RESET (retention)")
	expect(t, s, "SELECT count(*) FROM readings", "1")
}
