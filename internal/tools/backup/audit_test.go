package backup_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestABackupHasTheAuditLogUntilItIsPruned(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	mustRun(t, c.Connect(0), "TRUNCATE equipment")
	dir := backUp(t, c)
	logs, _ := filepath.Glob(filepath.Join(dir, "audit", "*.csv.gz"))
	if len(logs) != 1 {
		t.Fatalf("the backup has the logs %v", logs)
	}
	compressed, _ := os.ReadFile(logs[0])
	log, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		t.Fatal(err)
	}
	if text, err := io.ReadAll(log); err != nil || !strings.Contains(string(text), ",truncate,TRUNCATE equipment,") {
		t.Errorf("the log is %q, %v", text, err)
	}
	if _, err := backup.Write(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{NoUsers: true}); err != nil {
		t.Fatal(err)
	}
	if _, err := backup.Prune(t.Context(), dir, time.Now().Add(time.Hour), backup.Options{}); err != nil {
		t.Fatal(err)
	}
	if logs, _ := filepath.Glob(filepath.Join(dir, "audit", "*")); logs != nil {
		t.Errorf("beside a backup with no users, pruning has left %v", logs)
	}
}

func TestABackupCountsItsAuditLogAsNewAndStoresItCompressed(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	const entries, entryBytes = 20, 800
	admin := c.Connect(0)
	for range entries {
		mustRun(t, admin, "DELETE FROM readings WHERE sensor = '"+strings.Repeat("x", entryBytes)+"'")
	}
	dir := t.TempDir()
	manifest, err := backup.Write(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{})
	if err != nil {
		t.Fatal(err)
	}
	stored := map[string]int64{}
	for _, folder := range []string{"audit", "backups", "parts"} {
		names, _ := filepath.Glob(filepath.Join(dir, folder, "*"))
		for _, name := range names {
			info, err := os.Stat(name)
			if err != nil {
				t.Fatal(err)
			}
			stored[folder], stored["all"] = stored[folder]+info.Size(), stored["all"]+info.Size()
		}
	}
	if manifest.Added != stored["all"] || stored["audit"] > entries*entryBytes/4 {
		t.Errorf("%d bytes are said to be new, and the folders have %v", manifest.Added, stored)
	}
}
