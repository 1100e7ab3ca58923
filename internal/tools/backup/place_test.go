package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

func TestACopyFromBeforeTheNewestBackupMustTakeItsPlaceOver(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	dir, target := backUp(t, c), client.Target{c.SQLURL(0)}
	copied := c.Node(0).Meta().Catalog().BackupTimes
	// Backups to other places must not make a cluster a stranger to this one.
	for range 40 {
		mustRun(t, c.Connect(0), "SELECT shoal.note_backup(now())")
	}
	if _, err := backup.Write(t.Context(), target, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	if err := c.Node(0).Meta().ChangeCatalog(t.Context(), func(edited *catalog.Catalog) error {
		edited.BackupTimes = copied
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	for i, takeOver := range []bool{false, true, false} {
		if _, err := backup.Write(t.Context(), target, dir, backup.Options{TakeOver: takeOver}); (err != nil) != (i == 0) {
			t.Errorf("the copy's backup %d gave %v", i, err)
		}
	}
}

func TestVerifyNamesEveryDamagedObject(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	mustRun(t, c.Connect(0), "INSERT INTO readings SELECT 'p', 'l' || n, 'd', 's', now(), 1 FROM generate_series(1, 12) n")
	dir := backUp(t, c)
	parts, _ := filepath.Glob(filepath.Join(dir, "parts", "*"))
	for _, part := range parts {
		if err := os.WriteFile(part, []byte("damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	_, err := backup.Verify(t.Context(), dir, backup.Options{})
	if err == nil || len(parts) < 12 || strings.Count(err.Error(), "parts/") != len(parts) {
		t.Errorf("with %d damaged parts, it gave %v", len(parts), err)
	}
}

func TestABackupUnderAFastClockDoesNotStayTheNewest(t *testing.T) {
	t.Parallel()
	c, dir := nodetest.Start(t, 1), t.TempDir()
	fast := nodetest.Start(t, 1)
	fast.SetFaults(0, fault.Plan{WallOffsetMillis: (30 * 24 * time.Hour).Milliseconds()})
	fast.Stop(0)
	fast.Restart(0)
	fast.Await(0, "t", fmt.Sprintf("SELECT now() > to_timestamp(%d) + interval '29 days'", time.Now().Unix()))
	var taken []time.Time
	for i, source := range []*nodetest.Cluster{fast, c, c} {
		mustRun(t, source.Connect(0), fmt.Sprintf("INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', '%d')", i))
		manifest, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, dir, backup.Options{TakeOver: i == 1})
		if err != nil {
			t.Fatal(err)
		}
		taken = append(taken, manifest.TakenAt)
	}
	expect := func(at time.Time, want string) {
		t.Helper()
		to := nodetest.Start(t, 1)
		if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{At: at}); err != nil {
			t.Fatal(err)
		} else if got := valueOf(t, to.Connect(0), "SELECT max(device) FROM equipment"); got != want {
			t.Errorf("a restore at %v took backup %s, and not %s", at, got, want)
		}
	}
	expect(taken[1], "1")
	if done, err := backup.Prune(t.Context(), dir, taken[2].Add(time.Hour), backup.Options{}); err != nil || done.Removed != 1 {
		t.Errorf("the pruning gave %+v, %v", done, err)
	}
	expect(time.Time{}, "2")
}

func TestABackupThatAnEarlierReleaseNamesAfterAFastClockIsTheNewest(t *testing.T) {
	t.Parallel()
	c, dir := nodetest.Start(t, 1), t.TempDir()
	var last time.Time
	// That release names a manifest for the cluster's time, wherever that sorts.
	for _, clockAhead := range []*time.Duration{new(30 * 24 * time.Hour), nil, new(time.Duration(0))} {
		before, _ := filepath.Glob(filepath.Join(dir, "backups", "*"))
		manifest, err := backup.Write(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if last = manifest.TakenAt; clockAhead != nil {
			added, _ := filepath.Glob(filepath.Join(dir, "backups", "*"))
			added = slices.DeleteFunc(added, func(name string) bool { return slices.Contains(before, name) })
			if err := os.Rename(added[0], filepath.Join(dir, "backups", last.Add(*clockAhead).UTC().Format("20060102T150405.000000Z"))); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, err := backup.Prune(t.Context(), dir, last.Add(time.Hour), backup.Options{}); err != nil {
		t.Fatal(err)
	}
	var kept []time.Time
	if err := backup.List(t.Context(), dir, backup.Options{}, func(m *backup.Manifest) { kept = append(kept, m.TakenAt) }); err != nil || len(kept) != 2 || !kept[1].Equal(last) {
		t.Errorf("the last backup is of %v, and a pruning has kept %v, %v", last, kept, err)
	}
}
