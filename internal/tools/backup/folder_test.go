package backup_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestARemoteAddressIsNeverTakenForAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	noKeys := backup.Options{Env: func(string) string { return "" }}
	for _, address := range []string{"s3://127.0.0.1:1/nightly", "S3://bucket", "gs://bucket/x", "s3:bucket", "backup@vault:/srv/shoal"} {
		_, writeErr := backup.Write(t.Context(), client.Target{}, address, noKeys)
		_, restoreErr := backup.Restore(t.Context(), client.Target{}, address, noKeys)
		for _, err := range []error{writeErr, restoreErr} {
			if err == nil || !strings.Contains(strings.ToLower(err.Error()), "s3") {
				t.Errorf("%s gave %v", address, err)
			}
		}
	}
	if made, err := os.ReadDir("."); len(made) > 0 || err != nil {
		t.Errorf("made %v, %v", made, err)
	}
}

func TestTheFolderOfManifestsIsNoPlaceOfBackups(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1)
	inner := backUp(t, source) + "/backups"
	if _, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, inner, backup.Options{}); err == nil || !strings.Contains(err.Error(), "other files") {
		t.Errorf("a backup gives %v", err)
	}
	if _, err := backup.Prune(t.Context(), inner, time.Now(), backup.Options{}); err == nil || !strings.Contains(err.Error(), "no manifest") {
		t.Errorf("a pruning gives %v", err)
	}
}
