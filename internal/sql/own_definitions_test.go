package sql_test

import (
	"fmt"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestALimitToPlantsReachesEveryAccountOfItsName(t *testing.T) {
	const limits = "SELECT concat((SELECT plants FROM shoal.users WHERE name = 'supplier'), '/', (SELECT plants FROM shoal.tokens WHERE name = 'supplier'))"
	limit := func(plant string) string { return "SELECT shoal.limit_to_plants('supplier', ARRAY['" + plant + "'])" }
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"CREATE USER supplier PASSWORD 'secret'; SELECT shoal.create_token('supplier', 'ingest'); " + limit("a"), "", "t"},
		{limits, "", "{a}/{a}"},
		// Only a user that the transaction has changed waits for its commit.
		{"BEGIN; CREATE TABLE other (n int); " + limit("b") + "; ROLLBACK", "", ""},
		{limits, "", "{b}/{b}"},
		{"BEGIN; GRANT write TO supplier; " + limit("c") + "; COMMIT", "", ""},
		{limits, "", "{c}/{c}"},
		{"DROP USER supplier; CREATE USER supplier PASSWORD 'secret'; " + limit("d"), "", "t"},
		{limits, "", "{d}/{d}"},
		{"CREATE TABLE kept AS SELECT shoal.export_accounts() AS accounts", "", ""},
		{"DROP USER supplier; SELECT shoal.import_accounts(accounts) FROM kept", "", "25001"},
		{"DROP USER supplier; " + limit("e"), "", "t"},
		{limits, "", "/{e}"},
	})
}

func TestReadingsGoByTheirTransactionsChoiceOfLateReadings(t *testing.T) {
	const (
		store, reject = "ALTER TABLE readings SET (late_readings = 'store'); ", "ALTER TABLE readings SET (late_readings = 'reject'); "
		stored        = "SELECT string_agg(value::text, ' ' ORDER BY ts) FROM readings"
	)
	insert := func(day, value int) string {
		return fmt.Sprintf("INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-%02d', %d)", day, value)
	}
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{insert(20, 0), "", ""},
		{store + insert(20, 20) + " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value; " + insert(1, 1), "", ""},
		{stored, "", "1 20"},
		{insert(2, 2) + "; " + reject, "", ""},
		{insert(3, 3) + "; " + store, "", ""},
		{reject + insert(4, 4), "", ""},
		{store + insert(5, 5) + "; " + reject, "", "25001"},
		{insert(6, 6) + "; " + store + insert(7, 7), "", "25001"},
		{"BEGIN; SAVEPOINT s; " + store + insert(8, 8) + "; ROLLBACK TO s; " + insert(9, 9) + "; " + store + "COMMIT", "", ""},
		{stored, "", "1 2 20"},
		{"SELECT string_agg(value::text, ' ' ORDER BY ts) FROM rejected_readings", "", "3 4 9"},
	})
}

func TestARollupGoesByTheRetentionsInATransactionThatWritesItsTable(t *testing.T) {
	const total = "SELECT sum(n) FROM yearly"
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"CREATE MATERIALIZED VIEW yearly WITH (timescaledb.continuous) AS SELECT time_bucket('1 year', ts), count(*) AS n FROM readings GROUP BY 1", "", ""},
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2001-01-01', 1); ALTER MATERIALIZED VIEW yearly SET (retention = '10 years')", "", ""},
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2002-01-01', 1), ('p', 'l', 'd', 's', now(), 1); " + total, "", "1"},
		{"ALTER MATERIALIZED VIEW yearly RESET (retention); " + total, "", "3"},
		{"ALTER TABLE readings SET (retention = '1 year'); INSERT INTO readings VALUES ('p', 'l', 'd', 't', '2003-01-01', 1); " + total, "", "25001"},
	})
}

func TestAnUncommittedRollupShowsNoBucketsOfAnother(t *testing.T) {
	cluster := nodetest.Start(t, 1, nodetest.SealSoon)
	cluster.SealHistory(0, "readings", "d", "2024-01-01")
	cluster.SealHistory(0, "readings", "d", "2024-01-03")
	connection := cluster.Connect(0)
	for _, least := range []int{10, 10, 10, 9000} {
		runKeptSteps(t, connection, []keptStep{
			{fmt.Sprintf("BEGIN; CREATE MATERIALIZED VIEW above WITH (timescaledb.continuous) AS SELECT device, time_bucket('1 hour', ts), count(*) AS n FROM readings WHERE value > %d GROUP BY 1, 2", least), "", ""},
			{fmt.Sprintf("SELECT (SELECT sum(n) FROM above) - (SELECT count(*) FROM readings WHERE value > %d)", least), "", "0"},
			{"ROLLBACK", "", ""},
		})
	}
}

func TestARetentionThatFollowsALoadRejectsNoneOfIt(t *testing.T) {
	const load = "INSERT INTO t SELECT 'p', 'l', 'd', 's', now() - n * interval '1 day', n FROM generate_series(1, 20) n; "
	keep := func(days int) string { return fmt.Sprintf("ALTER TABLE t SET (retention = '%d days'); ", days) }
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"CREATE TABLE t (LIKE readings INCLUDING ALL); " + load + keep(10), "", "25001"},
		{"CREATE TABLE t (LIKE readings INCLUDING ALL); " + load + keep(30), "", ""},
		{"TRUNCATE t; " + load + keep(10), "", "25001"},
		{"TRUNCATE t; " + keep(10), "", ""},
		{keep(30) + load + keep(10), "", "25001"},
		{keep(30), "", ""},
		{load + keep(10), "", ""},
		{keep(30) + "SELECT count(*) FROM t", "", "20"},
	})
}

func TestAStatementThatFailsSetsNoRetention(t *testing.T) {
	const retentions = "SELECT string_agg(retention, ', ' ORDER BY table_name) FROM shoal.retention WHERE table_name IN ('a', 'b')"
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"CREATE TABLE a (LIKE readings INCLUDING ALL); CREATE TABLE b (LIKE readings INCLUDING ALL) WITH (retention = '20 days')", "", ""},
		{"SELECT add_retention_policy(name, interval '10 days') FROM (VALUES ('a'), ('b')) v (name)", "", "42710"},
		{"SELECT remove_retention_policy('b') + add_retention_policy('b', interval '30 days')", "", "0"},
		{retentions, "", "0, 30d"},
	})
}

func TestABucketThatATransactionSetsIsUsed(t *testing.T) {
	c := sqltest.New(t)
	for _, address := range []string{"s3://first/shoal", "s3://second/shoal"} {
		c.Session(t).Must("BEGIN; ALTER SYSTEM SET shoal.archive = '" + address + "'; COMMIT")
		if places := c.Catalog().Archives; len(places) == 0 || places[len(places)-1].Address != address {
			t.Errorf("%s is not the last of %+v", address, places)
		}
	}
}

func TestAViewThatIsMadeDuringASwapReadsNoNamesake(t *testing.T) {
	const (
		rollup    = "CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS SELECT device, time_bucket('1 hour', ts), count(*) FROM power GROUP BY 1, 2"
		swapTable = "ALTER TABLE power RENAME TO old; CREATE TABLE power (LIKE readings INCLUDING ALL)"
		view      = "CREATE VIEW w AS SELECT x FROM v"
		swapView  = "ALTER VIEW v RENAME TO old; CREATE VIEW v AS SELECT 2 AS x"
	)
	for _, pair := range [][2]string{{rollup, swapTable}, {view, swapView}, {swapView, view}} {
		c := sqltest.New(t)
		first, second := c.Session(t), c.Session(t)
		first.Must("CREATE TABLE power (LIKE readings INCLUDING ALL); CREATE VIEW v AS SELECT 1 AS x")
		first.Must("BEGIN; " + pair[0])
		second.Must(pair[1])
		if _, err := first.Run("COMMIT"); !sqlstate.Is(err, sqlstate.Conflict) {
			t.Errorf("%s, around %s: got %v", pair[0], pair[1], err)
		}
	}
}

func TestACursorCallsNothingUnderOutdatedDefinitions(t *testing.T) {
	for _, call := range []string{"remove_retention_policy('readings')", "shoal.free_expired('readings')", "shoal.limit_to_plants('planner', ARRAY['p'])"} {
		s := sqltest.New(t).Session(t)
		s.Must("CREATE USER planner PASSWORD 'secret'; ALTER TABLE readings SET (retention = '3 days')")
		s.Must("BEGIN; DECLARE c CURSOR FOR SELECT " + call + "; ALTER TABLE readings SET (retention = '30 days')")
		_, err := s.Run("FETCH c")
		expectCode(t, err, "25001")
		s.Must("ROLLBACK; BEGIN; CREATE TABLE notes (n int); DECLARE c CURSOR FOR SELECT " + call + "; FETCH c; COMMIT; TABLE notes")
	}
}

func TestOnlyTheFetchedRowsSetARetention(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE a (LIKE readings INCLUDING ALL); CREATE TABLE b (LIKE readings INCLUDING ALL)")
	s.Must("BEGIN; DECLARE c CURSOR FOR SELECT add_retention_policy(name, interval '10 days') FROM (VALUES ('a'), ('b')) v (name); FETCH c; COMMIT")
	expect(t, s, "SELECT string_agg(retention, ', ' ORDER BY table_name) FROM shoal.retention WHERE table_name IN ('a', 'b')", "10d, 0")
}

func TestViewsThatAreReplacedAtOnceFormNoCycle(t *testing.T) {
	for _, through := range []string{"", "over_"} {
		c := sqltest.New(t)
		first, second := c.Session(t), c.Session(t)
		first.Must("CREATE VIEW v AS SELECT 1 AS x; CREATE VIEW w AS SELECT 2 AS x; CREATE VIEW over_v AS TABLE v; CREATE VIEW over_w AS TABLE w")
		first.Must("BEGIN; CREATE OR REPLACE VIEW v AS TABLE " + through + "w")
		second.Must("CREATE OR REPLACE VIEW w AS TABLE " + through + "v")
		_, err := first.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)
		expect(t, second, "TABLE w", "1")
	}
}

func TestATransactionReadsNoLateReadingThatItsCommitRejects(t *testing.T) {
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)", "", ""},
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '1 day', 2); ALTER TABLE readings SET (late_readings = 'store'); SELECT count(*) FROM readings", "", "25001"},
	})
}

func TestACursorDrawsFromNoCounterThatItsTransactionHasReplaced(t *testing.T) {
	const declare = "BEGIN; DECLARE c CURSOR FOR SELECT nextval('notes_id_seq') FROM generate_series(1, 5); FETCH c; "
	runKeptSteps(t, nodetest.Start(t, 1).Connect(0), []keptStep{
		{"CREATE TABLE notes (id serial)", "", ""},
		{declare + "CREATE TABLE other (n int); FETCH c", "", "2"},
		{"ROLLBACK", "", ""},
		{declare + "TRUNCATE notes RESTART IDENTITY; FETCH c", "", "25001"},
	})
}
