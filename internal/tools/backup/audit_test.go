package backup_test

import (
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
	logs, _ := filepath.Glob(filepath.Join(dir, "audit", "*.csv"))
	if len(logs) != 1 {
		t.Fatalf("the backup has the logs %v", logs)
	}
	if text, err := os.ReadFile(logs[0]); err != nil || !strings.Contains(string(text), ",truncate,TRUNCATE equipment,") {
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
