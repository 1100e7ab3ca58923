package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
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
