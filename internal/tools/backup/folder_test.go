package backup_test

import (
	"os"
	"strings"
	"testing"

	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestARemoteAddressIsNeverTakenForAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, address := range []string{"s3://127.0.0.1:1/nightly", "S3://bucket", "gs://bucket/x", "s3:bucket", "backup@vault:/srv/shoal"} {
		_, writeErr := backup.Write(t.Context(), client.Target{}, address, backup.Options{})
		_, restoreErr := backup.Restore(t.Context(), client.Target{}, address, backup.Options{})
		for _, err := range []error{writeErr, restoreErr} {
			if err == nil || !strings.Contains(err.Error(), "remote") {
				t.Errorf("%s gave %v", address, err)
			}
		}
	}
	if made, err := os.ReadDir("."); len(made) > 0 || err != nil {
		t.Errorf("made %v, %v", made, err)
	}
}
