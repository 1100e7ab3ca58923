package backup_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

const allGrants = "SELECT coalesce(string_agg(table_name || ' ' || grantee, ', ' ORDER BY table_name, grantee), '') FROM information_schema.table_privileges"

func TestADroppedTablesGrantsGoToNoLaterAccountOfTheSameName(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE notes (n int)", "CREATE USER ann PASSWORD 'a'", "CREATE USER bob PASSWORD 'b'",
		"SELECT shoal.create_token('gate', 'read')", "SELECT shoal.create_token('wall', 'read')", "GRANT SELECT ON notes TO ann, bob, gate, wall")
	dir := backUp(t, c)
	mustRun(t, connection, "DROP TABLE notes", "DROP USER ann", "CREATE USER ann PASSWORD 'a'", "ALTER USER bob PASSWORD 'other'",
		"SELECT shoal.drop_token('gate')", "SELECT shoal.create_token('gate', 'read')")
	mustRestore(t, c, dir, "notes")
	if got := valueOf(t, connection, allGrants); got != "notes bob, notes wall" {
		t.Errorf("the grants are %s", got)
	}
	// Another cluster may have given a stranger the same id.
	to := nodetest.Start(t, 1)
	mustRun(t, to.Connect(0), "CREATE TABLE other (n int)", "CREATE USER ann PASSWORD 'a'")
	_, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{Tables: []string{"notes"}})
	if got := valueOf(t, to.Connect(0), allGrants); got != "" || err == nil || !strings.Contains(err.Error(), "TO ann") {
		t.Errorf("in another cluster, the grants are %q: %v", got, err)
	}
}

func TestAWholeRestoreGrantsNothingToAStrangerOfTheSameName(t *testing.T) {
	t.Parallel()
	c, to := nodetest.Start(t, 1), nodetest.Start(t, 1)
	mustRun(t, c.Connect(0), "CREATE TABLE notes (n int)", "CREATE USER ann PASSWORD 'a'", "CREATE USER bob PASSWORD 'b'", "GRANT SELECT ON notes TO ann, bob")
	mustRun(t, to.Connect(0), "CREATE USER ann PASSWORD 'a'")
	_, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, backUp(t, c), backup.Options{})
	if got := valueOf(t, to.Connect(0), allGrants); got != "notes bob" || err == nil || !strings.Contains(err.Error(), "TO ann") {
		t.Errorf("the grants are %q: %v", got, err)
	}
}

func TestARestoreBringsBackNoRevokedGrantAndNoneOfAMissingUser(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE notes (n int)", "CREATE VIEW shown AS TABLE notes", "CREATE USER ann PASSWORD 'a'", "CREATE USER bob PASSWORD 'b'",
		"GRANT SELECT ON notes TO ann, PUBLIC", "GRANT SELECT ON shown TO ann")
	dir := backUp(t, c)
	for _, story := range [][2]string{
		{"REVOKE SELECT ON notes FROM ann, PUBLIC; GRANT SELECT ON notes TO bob", "notes bob, shown ann"},
		{"ALTER TABLE notes ADD COLUMN m int", "notes bob, shown ann"},
		{"DROP TABLE notes CASCADE", "notes PUBLIC, notes ann"},
	} {
		mustRun(t, connection, story[0])
		mustRestore(t, c, dir, "notes")
		if got := valueOf(t, connection, allGrants); got != story[1] {
			t.Errorf("after %s, the grants are %s", story[0], got)
		}
	}
	to := nodetest.Start(t, 1)
	if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{NoUsers: true}); err != nil {
		t.Fatal(err)
	}
	if got := valueOf(t, to.Connect(0), allGrants); got != "notes PUBLIC" {
		t.Errorf("with no users, the grants are %s", got)
	}
}

func TestATableRestoredOverItsNamesakeIsByPlantIfThatWas(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE shifts (plant text PRIMARY KEY) WITH (by_plant)", "CREATE TABLE wages (plant text PRIMARY KEY)")
	dir := backUp(t, c)
	for _, story := range [][2]string{
		{"ALTER TABLE shifts RESET (by_plant); ALTER TABLE wages SET (by_plant)", "wages.by_plant"},
		{"ALTER TABLE shifts ADD n int; ALTER TABLE wages ADD n int", "wages.by_plant"},
		{"DROP TABLE shifts, wages", "shifts.by_plant"},
	} {
		mustRun(t, connection, story[0])
		mustRestore(t, c, dir, "shifts", "wages")
		if got := valueOf(t, connection, "SELECT string_agg(name, ', ') FROM shoal.definitions WHERE name LIKE '%.by_plant'"); got != story[1] {
			t.Errorf("after %s, there is %s", story[0], got)
		}
	}
}

func TestOnlyABackupFromBeforeGrantsOpensSmallTablesToLimitedUsers(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.AtVersion6)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE notes (n int)", "CREATE TABLE report (plant text)", "CREATE USER ann PASSWORD 'a'", "SELECT shoal.limit_to_plants('ann', ARRAY['p'])")
	if _, restored := copyCluster(t, c); valueOf(t, restored, allGrants) != "notes ann" {
		t.Errorf("the earlier release's backup gives the grants %s", valueOf(t, restored, allGrants))
	}
	c.Finalize(0)
	mustRun(t, connection, "REVOKE SELECT ON notes FROM ann")
	if _, restored := copyCluster(t, c); valueOf(t, restored, allGrants) != "" {
		t.Errorf("a backup with no grants gives %s", valueOf(t, restored, allGrants))
	}
}

func TestAViewThatAnEarlierReleaseTookWithAnotherDatabaseIsRestored(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	mustRun(t, c.Connect(0), "CREATE TABLE notes AS SELECT 7 AS n", "CREATE VIEW shown AS TABLE notes")
	err := c.Node(0).Meta().ChangeCatalog(t.Context(), func(stored *catalog.Catalog) error {
		stored.Views["shown"].Query = "TABLE tsdb.public.notes"
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, restored := copyCluster(t, c); valueOf(t, restored, "TABLE shown") != "7" {
		t.Error("the view shows something else")
	}
}
