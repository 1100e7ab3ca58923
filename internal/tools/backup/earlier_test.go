package backup_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/durable"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func backUp(t *testing.T, from *nodetest.Cluster) (dir string) {
	t.Helper()
	dir = t.TempDir()
	if _, err := backup.Write(t.Context(), client.Target{from.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	return dir
}

func restoreNew(t *testing.T, dir string) (*backup.Manifest, *pgx.Conn, error) {
	t.Helper()
	to := nodetest.Start(t, 1)
	manifest, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{})
	return manifest, to.Connect(0), err
}

// editManifest replaces some of a manifest's text, and gives it the right checksum.
func editManifest(t *testing.T, dir, old, replacement string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, "backups", "*"))
	file := durable.File{FS: vfs.Default, Path: append(paths, filepath.Join(dir, "manifest"))[0], Version: 99}
	text, err := file.Read()
	if err != nil || !bytes.Contains(text, []byte(old)) {
		t.Fatalf("%v, or no %s in %s", err, old, text)
	}
	file.Version = 2
	if err := file.Write(bytes.ReplaceAll(text, []byte(old), []byte(replacement))); err != nil {
		t.Fatal(err)
	}
}

// The release before format 3 wrote this backup. testdata/format-2.sql made its cluster.
func TestAllDataIsRestoredEvenIfAViewOrADefaultCannotBe(t *testing.T) {
	manifest, restored, err := restoreNew(t, "testdata/format-2")
	for _, name := range []string{"ambiguous", "above", "unreadable", "zoned"} {
		if err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("the error does not name %s: %v", name, err)
		}
	}
	if manifest == nil {
		t.Fatal("nothing was restored")
	}
	mustRun(t, restored, "INSERT INTO zoned (n) VALUES (2)")
	for query, want := range map[string]string{
		"SELECT count(*) FROM equipment JOIN work_orders USING (plant, line, device)":       "1",
		"SELECT count(*) || ' ' || max(sensor) || ' ' || max(ts)::text FROM power":          "2 active_power 2026-01-05 10:00:00.2+00",
		"SELECT value FROM text_readings":                                                   "B-17",
		"SELECT string_agg(id || note, ' ' ORDER BY id) FROM zoned":                         "1a) DEFAULT (b 2a) DEFAULT (b",
		"SELECT model || id FROM qualified":                                                 "press7",
		"SELECT model || last FROM shifted":                                                 "press1",
		"SELECT status FROM own_with":                                                       "open",
		"SELECT retention FROM shoal.retention WHERE table_name = 'rejected_text_readings'": "3650d",
	} {
		if got := valueOf(t, restored, query); got != want {
			t.Errorf("%s gives %s", query, got)
		}
	}
}

func TestOnlyAnEarlierBackupsTablesTakeAnyStatusForGood(t *testing.T) {
	t.Parallel()
	const lenient = "SELECT coalesce(string_agg(name, ' ' ORDER BY name), '') FROM shoal.definitions WHERE statement LIKE '%good_statuses = ''*''%'"
	// The backup command of release 0.6.0 does not write the cluster's version.
	byLastRelease := backUp(t, nodetest.Start(t, 1))
	editManifest(t, byLastRelease, `"version": 8`, `"version": 0`)
	for dir, want := range map[string]string{
		backUp(t, nodetest.Start(t, 1, nodetest.Unfinalized)): "readings.good_statuses text_readings.good_statuses",
		backUp(t, nodetest.Start(t, 1)):                       "",
		byLastRelease:                                         "",
	} {
		manifest, restored, err := restoreNew(t, dir)
		if got := valueOf(t, restored, lenient); err != nil || got != want || (len(manifest.Advice) > 0) != (want != "") {
			t.Fatalf("got %q and %v, want %q; the restore advises %q", got, err, want, manifest.Advice)
		}
		for _, advice := range manifest.Advice {
			mustRun(t, restored, advice.Statement)
		}
		if got := valueOf(t, restored, lenient); got != "" {
			t.Errorf("the advice leaves %q", got)
		}
	}
}

func TestARestoreNamesTheOldViewsWhoseMonthsItChanges(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1, nodetest.AtVersion6)
	mustRun(t, source.Connect(0), "CREATE VIEW billed AS SELECT time_bucket('1 month', ts, origin => '2026-01-15') FROM readings",
		"CREATE VIEW hourly AS SELECT time_bucket('1 hour', ts) FROM readings")
	manifest, _, err := restoreNew(t, backUp(t, source))
	if err != nil || len(manifest.OldViews) != 1 || !strings.HasPrefix(manifest.OldViews[0], "billed was made by") {
		t.Errorf("got %v, and the warnings %q", err, manifest.OldViews)
	}
}

func TestARestoreCountsItsReadings(t *testing.T) {
	source := nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), n FROM generate_series(1, 77) n")
	dir := backUp(t, source)
	editManifest(t, dir, `"rows": 77`, `"rows": 78`)
	if _, _, err := restoreNew(t, dir); err == nil || !strings.Contains(err.Error(), "has 77") {
		t.Errorf("got %v", err)
	}
}

func TestAKindOfDefinitionThatIsNotKnownIsRefused(t *testing.T) {
	dir := backUp(t, nodetest.Start(t, 1))
	editManifest(t, dir, `"kind": "text"`, `"kind": "images"`)
	if _, _, err := restoreNew(t, dir); err == nil || !strings.Contains(err.Error(), "images") {
		t.Errorf("got %v", err)
	}
}

// The first release's backup skips the tables of text. These are the statements that it starts with.
func TestTheFirstReleasesBackupIsRefused(t *testing.T) {
	const begin, list = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", `SELECT kind, name, coalesce(statement, '') FROM shoal.definitions ORDER BY position`
	connection := nodetest.Start(t, 1).Connect(0)
	mustRun(t, connection, list, begin, "SELECT now()", "SELECT * FROM shoal.definitions")
	if _, err := connection.Exec(t.Context(), list); err == nil || !strings.Contains(err.Error(), "text readings") {
		t.Errorf("got %v", err)
	}
}

func TestAFinalizedClusterRefusesTheLastReleasesBackupAndRestore(t *testing.T) {
	const list = `SELECT kind, name, coalesce(statement, '') FROM shoal.definitions ORDER BY position`
	cluster := nodetest.Start(t, 1, nodetest.AtVersion6)
	for _, isFinalized := range []bool{false, true} {
		if isFinalized {
			cluster.Finalize(0)
		}
		// An import begins with neither.
		for begin, isRefused := range map[string]bool{"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY": isFinalized, "SELECT shoal.join_restore()": isFinalized, "SELECT 1": false} {
			connection := cluster.Connect(0)
			mustRun(t, connection, "SET idle_in_transaction_session_timeout = 0", begin)
			if _, err := connection.Exec(t.Context(), list); isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "the program that the nodes run") {
				t.Errorf("after %s, finalized %t: %v", begin, isFinalized, err)
			}
		}
	}
}
