package backup_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// interrupted returns a way to a cluster on which a statement runs just before a client sends the last of some texts, in their order.
// The channel then has its outcome.
func interrupted(t *testing.T, c *nodetest.Cluster, other *pgx.Conn, statement string, texts ...string) (client.Target, chan error) {
	t.Helper()
	var seen atomic.Int32
	outcome := make(chan error, 1)
	return watched(t, c.SQLURL(0), func(sent []byte) bool {
		if n := seen.Load(); int(n) < len(texts) && bytes.Contains(sent, []byte(texts[n])) && seen.CompareAndSwap(n, n+1) && int(n) == len(texts)-1 {
			_, err := other.Exec(t.Context(), statement)
			outcome <- err
		}
		return false
	}), outcome
}

func TestAnEmptiedTableTakesNoWriteBetweenItsLockAndItsRestore(t *testing.T) {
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
