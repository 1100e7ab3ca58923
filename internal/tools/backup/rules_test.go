package backup_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestARestoredTableHasItsRulesOrSaysWhichItLacks(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE crews (id int CONSTRAINT crew_key PRIMARY KEY)", "INSERT INTO crews VALUES (1)",
		"CREATE TABLE jobs (id int PRIMARY KEY, code text UNIQUE CHECK (code <> ''), crew int REFERENCES crews, next int REFERENCES jobs)",
		"INSERT INTO jobs VALUES (1, 'a', 1, 2), (2, 'b', 1, 1)")
	dir := backUp(t, c)
	expectRules := func(when string) {
		t.Helper()
		for statement, want := range map[string]string{
			"SELECT id FROM jobs WHERE code = 'b'": answer(t, connection, "SELECT 2 AS id"), "INSERT INTO jobs VALUES (3, 'a')": "error 23505",
			"INSERT INTO jobs VALUES (3, '')": "error 23514", "INSERT INTO jobs VALUES (3, 'c', 9)": "error 23503", "DELETE FROM jobs WHERE id = 1": "error 23503",
		} {
			if got := answer(t, connection, statement); got != want {
				t.Errorf("%s, %s gives %s", when, statement, got)
			}
		}
	}
	mustRun(t, connection, "TRUNCATE crews CASCADE")
	if err := restoreInto(t, c, dir, "crews"); err == nil || !strings.Contains(err.Error(), "jobs_crew_fkey") {
		t.Errorf("restoring only the parent gave %v", err)
	}
	mustRestore(t, c, dir, "crews", "jobs")
	expectRules("in its own place")
	mustRun(t, connection, "ALTER TABLE jobs RENAME TO damaged")
	mustRestore(t, c, dir, "jobs")
	expectRules("beside its old self")
	mustRun(t, connection, "TRUNCATE crews CASCADE")
	if err := restoreInto(t, c, dir, "jobs"); err == nil || !strings.Contains(err.Error(), "jobs_crew_fkey") || valueOf(t, connection, "SELECT count(*) FROM jobs") != "2" {
		t.Errorf("restoring rows whose parents are gone gave %v", err)
	}
}
