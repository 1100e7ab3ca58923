package backup_test

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// interrupted returns a way to a cluster on which a statement runs just before a client sends the last of some texts, in their order.
// The channel then has its outcome.
func interrupted(t *testing.T, c *nodetest.Cluster, other *pgx.Conn, statement string, texts ...string) (client.Target, chan error) {
	t.Helper()
	return interruptedBy(t, c, func() error {
		_, err := other.Exec(t.Context(), statement)
		return err
	}, texts...)
}

func interruptedBy(t *testing.T, c *nodetest.Cluster, work func() error, texts ...string) (client.Target, chan error) {
	t.Helper()
	var seen atomic.Int32
	outcome := make(chan error, 1)
	return watched(t, c.SQLURL(0), func(sent []byte) bool {
		if n := seen.Load(); int(n) < len(texts) && bytes.Contains(sent, []byte(texts[n])) && seen.CompareAndSwap(n, n+1) && int(n) == len(texts)-1 {
			outcome <- work()
		}
		return false
	}), outcome
}

func TestAnEmptiedTableTakesNoWriteBetweenItsLockAndItsRestore(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)")
	dir := backUp(t, c)
	mustRun(t, connection, "TRUNCATE orders")
	target, outcome := interrupted(t, c, connection, "INSERT INTO orders VALUES (3)", "commit\x00", "")
	if _, err := backup.Restore(t.Context(), target, dir, backup.Options{Tables: []string{"orders"}}); err != nil || len(outcome) == 0 {
		t.Fatal(err, len(outcome))
	}
	if err := <-outcome; client.Code(err) != sqlstate.Unavailable {
		t.Errorf("the insert gave %v", err)
	}
	if got := valueOf(t, connection, "SELECT sum(id)::text FROM orders"); got != "3" {
		t.Errorf("the ids add up to %s", got)
	}
}

func TestABackupsUsersAreThoseOfItsSnapshot(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const change = "DROP USER contractor; INSERT INTO recipes VALUES ('secret')"
	for before, want := range map[string]string{"BEGIN ISOLATION": "0 1", "shoal.definitions": "1 0"} {
		source := nodetest.Start(t, 1)
		connection, dir := source.Connect(0), t.TempDir()
		mustRun(t, connection, "CREATE TABLE recipes (name text PRIMARY KEY)", "CREATE USER contractor PASSWORD 'a long secret'")
		target, outcome := interrupted(t, source, connection, change, before)
		if _, err := backup.Write(t.Context(), target, dir, backup.Options{}); err != nil || len(outcome) == 0 {
			t.Fatal(err, len(outcome))
		} else if err := <-outcome; err != nil {
			t.Fatal(err)
		}
		_, restored, err := restoreNew(t, dir)
		if err != nil {
			t.Fatal(err)
		}
		if got := valueOf(t, restored, "SELECT count(*) || ' ' || (SELECT count(*) FROM recipes) FROM shoal.users WHERE name = 'contractor'"); got != want {
			t.Errorf("after a change just before %s, the users and rows are %s, and not %s", before, got, want)
		}
	}
}

func TestARestoreUndoesNoChangeToAView(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE VIEW a AS SELECT count(*) FROM readings", "CREATE VIEW b AS SELECT 1")
	dir := backUp(t, c)
	for change, holds := range map[string]string{
		"CREATE VIEW c AS TABLE a": "SELECT count(*) FROM shoal.definitions WHERE name = 'c'",
		"DROP VIEW b":              "SELECT 1 - count(*) FROM shoal.definitions WHERE name = 'b'",
		"CREATE OR REPLACE VIEW a AS SELECT count(*) + 1 AS count FROM readings": "TABLE a",
	} {
		target, outcome := interrupted(t, c, connection, change, "LOCK TABLE")
		_, err := backup.Restore(t.Context(), target, dir, backup.Options{Tables: []string{"readings"}})
		if len(outcome) == 0 || <-outcome != nil || valueOf(t, connection, holds) != "1" {
			t.Errorf("%s does not hold after a restore that gave %v", change, err)
		}
		mustRestore(t, c, dir, "readings")
	}
}

func TestATableThatIsBeingRestoredKeepsNoStrays(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE power (LIKE readings INCLUDING ALL)", "SELECT shoal.begin_restore('readings')")
	if status := post(t, c, "power,plant=p,line=l,device=d kw=1\npowr,plant=p,line=l,device=d kw=1"); status != http.StatusBadRequest {
		t.Fatalf("a post that must not be sent again got %d", status)
	}
	c.Await(0, "stray:powr.kw", "SELECT sensor FROM rejected_power")
}

func TestOfTwoRestoresOfATableOnlyOneLoadsIt(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection, notes := c.Connect(0), backup.Options{Tables: []string{"notes"}}
	mustRun(t, connection, "CREATE TABLE notes (id serial)", "INSERT INTO notes DEFAULT VALUES")
	dir := backUp(t, c)
	// One overtakes the other just before that sends the last of some texts.
	for _, texts := range [][]string{{"FROM STDIN"}, {"commit\x00", ""}} {
		mustRun(t, connection, "TRUNCATE notes")
		slow, outcome := interruptedBy(t, c, func() error {
			_, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, notes)
			return err
		}, texts...)
		if _, err := backup.Restore(t.Context(), slow, dir, notes); err == nil || !strings.Contains(err.Error(), "another restore") || len(outcome) == 0 {
			t.Fatalf("the restore that was overtaken at %q gave %v", texts, err)
		}
		if err, got := <-outcome, valueOf(t, connection, "SELECT count(*) FROM notes"); err != nil || got != "1" {
			t.Errorf("the other gave %v, and the table has %s rows", err, got)
		}
	}
}

func TestARestoreThatIsOvertakenSetsNoSequenceBack(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection, notes := c.Connect(0), backup.Options{Tables: []string{"notes"}}
	mustRun(t, connection, "CREATE TABLE notes (id serial PRIMARY KEY)", "INSERT INTO notes DEFAULT VALUES")
	dir := backUp(t, c)
	mustRun(t, connection, "TRUNCATE notes")
	// Its operator takes the first for dead once that has loaded the table.
	slow, outcome := interruptedBy(t, c, func() error {
		_, truncating := connection.Exec(t.Context(), "TRUNCATE notes")
		_, restoring := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, notes)
		_, using := connection.Exec(t.Context(), "INSERT INTO notes SELECT FROM generate_series(1, 10)")
		return errors.Join(truncating, restoring, using)
	}, "FROM STDIN", "SELECT setval")
	if _, err := backup.Restore(t.Context(), slow, dir, notes); err == nil || !strings.Contains(err.Error(), "another restore") {
		t.Errorf("the restore that was overtaken gave %v", err)
	}
	if len(outcome) == 0 || <-outcome != nil {
		t.Fatal("nothing overtook it")
	}
	if got := valueOf(t, connection, "SELECT (nextval('notes_id_seq') > (SELECT max(id) FROM notes))::text"); got != "true" {
		t.Error("the sequence is behind its rows")
	}
}

func TestATableTakesNoPartOfAPostWhileItsRejectedReadingsAreClosed(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "INSERT INTO readings VALUES ('p', 'l', 'd', 'late', now(), 1)", "SELECT shoal.begin_restore('rejected_readings')")
	status := post(t, c, "readings,plant=p,line=l,device=d kw=1\nreadings,plant=p,line=l,device=d late=2 1700000000000000000")
	if got := valueOf(t, connection, "SELECT count(*) FROM readings"); status != http.StatusServiceUnavailable || got != "1" {
		t.Errorf("the post got %d, and the table has %s readings", status, got)
	}
}
