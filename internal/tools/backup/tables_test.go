package backup_test

import (
	"context"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func restoreInto(t *testing.T, c *nodetest.Cluster, dir string, tables ...string) error {
	_, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: tables})
	return err
}

func mustRestore(t *testing.T, c *nodetest.Cluster, dir string, tables ...string) {
	t.Helper()
	if err := restoreInto(t, c, dir, tables...); err != nil {
		t.Fatal(err)
	}
}

func TestATableWithASerialIsRestoredBesideItsOldSelfOrInItsPlace(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	const add = "INSERT INTO notes DEFAULT VALUES"
	mustRun(t, connection, "CREATE TABLE notes (id serial PRIMARY KEY)", add)
	dir := backUp(t, c)
	for _, story := range [][2]string{{"ALTER TABLE notes RENAME TO damaged", "{1,2}"}, {"DELETE FROM notes", "{1,3}"}} {
		mustRun(t, connection, story[0])
		mustRestore(t, c, dir, "notes")
		mustRun(t, connection, add)
		if got := valueOf(t, connection, "SELECT array_agg(id ORDER BY id) FROM notes"); got != story[1] {
			t.Errorf("after %s, the ids are %s", story[0], got)
		}
	}
}

func TestRestoringATableChangesTheMeaningOfNoView(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	const create = "CREATE TABLE limits (low int, warn int, high int)"
	mustRun(t, connection, create, "INSERT INTO limits VALUES (1, 50, 100)")
	dir := backUp(t, c)
	for query, kept := range map[string]bool{
		"SELECT low, high FROM limits":                                    true,
		"SELECT * FROM limits":                                            false,
		"SELECT a, b FROM limits AS l (a, b)":                             false,
		"SELECT 1, (SELECT warn FROM limits) FROM (SELECT 100 AS warn) w": false,
	} {
		mustRun(t, connection, "DROP TABLE limits CASCADE", create, "ALTER TABLE limits DROP warn", "CREATE VIEW alarms (below, above) AS "+query)
		if err := restoreInto(t, c, dir, "limits"); kept && (err != nil || valueOf(t, connection, "SELECT above FROM alarms") != "100") ||
			!kept && (err == nil || !strings.Contains(err.Error(), `"alarms"`) || answer(t, connection, "SELECT warn FROM limits") != "error 42703") {
			t.Errorf("beside %s, the restore gave %v", query, err)
		}
	}
}

func TestNoOtherClientUsesATableUntilItsRestoreHasEnded(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection, target := c.Connect(0), client.Target{c.SQLURL(0)}
	uses := []string{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)", "INSERT INTO jobs DEFAULT VALUES", "SELECT nextval('jobs_id_seq')",
		"TABLE jobs", "TABLE readings", "TABLE daily", "TABLE rejected_readings", "TABLE rejected_text_readings",
		"COPY jobs TO STDOUT", "CREATE TABLE copied AS TABLE jobs", "EXECUTE listing", "DECLARE c CURSOR WITH HOLD FOR TABLE jobs; FETCH c"}
	mustRun(t, connection, "CREATE TABLE jobs (id serial)", "PREPARE listing AS TABLE jobs", uses[0], uses[1],
		"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', ts), count(*) FROM readings GROUP BY 1")
	dir := backUp(t, c)
	mustRun(t, connection, "DROP TABLE readings, jobs CASCADE")
	_, err := backup.Restore(t.Context(), target, dir, backup.Options{Tables: []string{"readings", "jobs"}, Progress: func(int, int) {
		for _, use := range uses {
			if _, err := connection.Exec(t.Context(), use); client.Code(err) != "58000" {
				t.Errorf("during the restore, %s gave %v", use, err)
			}
		}
		if _, err := backup.Write(t.Context(), target, t.TempDir(), backup.Options{}); client.Code(err) != "55000" {
			t.Errorf("during the restore, a backup gave %v", err)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	mustRun(t, connection, uses...)
}

func TestARestoreThatIsRunAgainSetsNoSequenceBack(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	const add = "INSERT INTO notes DEFAULT VALUES"
	mustRun(t, connection, "CREATE TABLE notes (id serial PRIMARY KEY)", add)
	dir := backUp(t, c)
	mustRun(t, connection, add, "ALTER TABLE notes ADD added int", "TRUNCATE notes")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	if _, err := backup.Restore(ctx, client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: []string{"notes"}, Progress: func(int, int) { interrupt() }}); err == nil {
		t.Fatal("the restore was not interrupted")
	}
	mustRun(t, connection, "TRUNCATE notes")
	mustRestore(t, c, dir, "notes")
	mustRun(t, connection, add)
	if got := valueOf(t, connection, "SELECT max(id) FROM notes"); got != "3" {
		t.Errorf("the next id is %s", got)
	}
}

func TestARefusedRestoreOfATableCostsNothing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)", `CREATE MATERIALIZED VIEW by_model WITH (timescaledb.continuous) AS
		SELECT model, time_bucket('1 day', ts), count(*) FROM readings JOIN equipment USING (plant, line, device) GROUP BY 1, 2`)
	dir := backUp(t, c)
	if err := restoreInto(t, c, dir, "by_model"); err == nil || strings.Contains(err.Error(), "drop") {
		t.Errorf("no drop of the roll-up would help, and the restore gave %v", err)
	}
	mustRun(t, connection, "DROP TABLE readings, equipment CASCADE")
	if err := restoreInto(t, c, dir, "readings"); err == nil {
		t.Error("the roll-up was restored without the table that it joins")
	}
	if got := answer(t, connection, "TABLE readings"); got != "error 42P01" {
		t.Errorf("the table then gives %s", got)
	}
}

func TestATableWithARetentionIsRestoredWhateverItsValueIsCalled(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	mustRun(t, c.Connect(0), "ALTER TABLE readings RENAME value TO since", "ALTER TABLE readings SET (retention = '1 year')")
	mustRestore(t, c, backUp(t, c), "readings")
}
