package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

const allReadings = `SELECT (SELECT count(*) || ' ' || sum((value * 1000)::int8) FROM readings) || ' ' ||
	(SELECT count(*) || ' ' || md5(string_agg(left(value, 9), '' ORDER BY ts)) FROM text_readings)`

func TestABackupOutlastsCorrectionsADropAndANodesDeath(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	source := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.Lifetime = time.Second })
	source.AwaitReplication()
	source.SealHistory(1, "readings", "d", "2024-01-01")
	connection := source.Connect(1)
	mustRun(t, connection, "ALTER TABLE readings SET (late_readings = 'store')",
		"INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01 00:00:00.5' + n * interval '1 s', sin(n) FROM generate_series(1, 9000) n",
		"DELETE FROM readings WHERE ts BETWEEN '2024-01-01 01:00' AND '2024-01-01 01:10'",
		// These texts are several pages.
		"INSERT INTO text_readings SELECT 'p', 'l', 'd', 't', to_timestamp(n), n || repeat('x', 1000) FROM generate_series(1, 6000) n")
	want, dir := valueOf(t, connection, allReadings), t.TempDir()
	manifest, err := backup.Write(t.Context(), client.Target{source.SQLURL(0), source.SQLURL(1)}, dir, backup.Options{Progress: func(done, _ int) {
		if done > 1 {
			return
		}
		mustRun(t, connection, "DELETE FROM readings WHERE value > 100", "DROP TABLE readings")
		// Without the backup, a census would delete the files by then.
		time.Sleep(3 * time.Second)
		source.Crash(0)
	}})
	if err != nil {
		t.Fatal(err)
	}
	if _, restored, err := restoreNew(t, dir); err != nil || valueOf(t, restored, allReadings) != want {
		t.Errorf("restored %s in place of %s: %v", valueOf(t, restored, allReadings), want, err)
	}

	files, _ := filepath.Glob(filepath.Join(dir, "segments", "*"))
	if len(files) == 0 {
		t.Fatalf("there is no segment in %+v", manifest.Parts)
	}
	data, _ := os.ReadFile(files[0])
	data[len(data)/2]++
	if err := os.WriteFile(files[0], data, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := backup.Verify(t.Context(), dir, backup.Options{}); err == nil || !strings.Contains(err.Error(), filepath.Base(files[0])) {
		t.Errorf("a damaged segment gives %v", err)
	}
}

func TestABackupStoresNoReadingAgainThatHasOnlyBeenSealedOrAddedTo(t *testing.T) {
	t.Parallel()
	source, dir := nodetest.Start(t, 1, nodetest.SealSoon), t.TempDir()
	connection := source.Connect(0)
	added := func() int64 {
		manifest, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, dir, backup.Options{})
		if err != nil {
			t.Fatal(err)
		}
		return manifest.Added
	}
	const insert = "INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '100 ms', sin(n) FROM generate_series(%d, %d) n"
	mustRun(t, connection, fmt.Sprintf(insert, 1, 100_000))
	first := added()
	source.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
	if again := added(); again > first/50 {
		t.Errorf("the first backup stored %d bytes, and one of the same readings %d", first, again)
	}
	mustRun(t, connection, fmt.Sprintf(insert, 100_001, 100_002))
	added()
	mustRun(t, connection, fmt.Sprintf(insert, 100_003, 100_004))
	if more := added(); more > first/50 {
		t.Errorf("the first backup stored %d bytes, and one of two more readings %d", first, more)
	}
	if _, restored, err := restoreNew(t, dir); err != nil || valueOf(t, restored, "SELECT count(*) FROM readings") != "100004" {
		t.Errorf("the restore gives %v", err)
	}
}

func TestABackupWaitsForItsOnlyNodeToRestart(t *testing.T) {
	t.Parallel()
	source, restarted := nodetest.Start(t, 1, nodetest.SealSoon), make(chan struct{})
	source.SealHistory(0, "readings", "d", "2024-01-01")
	_, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, t.TempDir(), backup.Options{Progress: func(done, _ int) {
		if done == 1 {
			source.Crash(0)
			time.AfterFunc(time.Second, func() {
				defer close(restarted)
				source.Restart(0)
			})
		}
	}})
	if <-restarted; err != nil {
		t.Fatal(err)
	}
}
