package backup_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

// backUpHistory returns a backup of sealed readings in files of several pieces, and what allReadings gives for it.
func backUpHistory(t *testing.T) (dir, want string, bytes int64) {
	source, dir := nodetest.Start(t, 1, nodetest.SealSoon), t.TempDir()
	connection := source.Connect(0)
	mustRun(t, connection, `INSERT INTO readings SELECT 'p', 'l' || d % 2, 'd' || d, 's', timestamptz '2024-01-01' + n * interval '1 s', sin(n * d)
			FROM generate_series(1, 6) d, generate_series(1, 60000) n`,
		"INSERT INTO text_readings SELECT 'p', 'l', 'd', 't', to_timestamp(n), 'state ' || n % 100 FROM generate_series(1, 1000) n")
	source.Await(0, "t", "SELECT sum(bytes) > 2500000 FROM shoal.segments")
	manifest, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, dir, backup.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return dir, valueOf(t, connection, allReadings), manifest.Added
}

func TestARestoreAdoptsSegmentsThroughAPowerCutAndTheNextBackupSharesThem(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir, want, bytes := backUpHistory(t)
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.Await(0, "", "SELECT shoal.split('p', 'l0', 'd4')")
	target := client.Target{c.SQLURL(0), c.SQLURL(1), c.SQLURL(2)}
	cutPower := func() {
		c.Crash(0, 1, 2)
		for slot := range 3 {
			c.Restart(slot)
		}
	}
	once := sync.OnceFunc(cutPower)
	_, err := backup.Restore(t.Context(), target, dir, backup.Options{Streams: 2, Progress: func(done, of int) {
		if done > of/10 {
			once()
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	cutPower()
	c.Await(0, want, allReadings)
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
	c.Await(0, "", "INSERT INTO text_readings VALUES ('p', 'l', 'd', 't', now(), 'new'), ('p', 'l', 'd', 't', now() + interval '1 ms', 'state 0')")
	c.Await(1, "state 99,state 0,new,state 0", "SELECT string_agg(value, ',' ORDER BY ts) FROM text_readings WHERE ts >= to_timestamp(999)")

	manifest, err := backup.Write(t.Context(), target, dir, backup.Options{TakeOver: true})
	if err != nil || manifest.Added > bytes/2 {
		t.Fatalf("after a backup of %d bytes, one of the restored cluster gives %+v: %v", bytes, manifest, err)
	}
	if _, again, err := restoreNew(t, dir); err != nil || valueOf(t, again, allReadings) != valueOf(t, c.Connect(0), allReadings) {
		t.Errorf("that backup restores to something else: %v", err)
	}
}

func TestATableThatIsHalfRestoredTakesNoWritesUntilItIsEmptied(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir, _, _ := backUpHistory(t)
	c := nodetest.Start(t, 1)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	if _, err := backup.Restore(ctx, client.Target{c.SQLURL(0)}, dir, backup.Options{Progress: func(int, int) { interrupt() }}); err == nil {
		t.Fatal("the restore was not interrupted")
	}
	const insert = "INSERT INTO readings VALUES ('p', 'l0', 'd2', 's', now(), 1)"
	connection := c.Connect(0)
	if _, err := connection.Exec(t.Context(), insert); err == nil || !strings.Contains(err.Error(), "restore") {
		t.Fatalf("a write gives %v", err)
	}
	mustRun(t, connection, "TRUNCATE readings", insert)
	c.Await(0, "1", "SELECT count(*) FROM readings")
	mustRun(t, connection, "TABLE rejected_readings")
}

func TestManyLinesShareParts(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	source := nodetest.Start(t, 1, nodetest.SealSoon)
	connection := source.Connect(0)
	mustRun(t, connection, "SELECT shoal.split('p', 'l5')",
		"INSERT INTO readings SELECT 'p', 'l' || l, 'd', 's', to_timestamp(n), l + n FROM generate_series(1, 2100) l, generate_series(1, 5) n",
		"INSERT INTO text_readings VALUES ('p', 'l', 'd', 't', now(), 'on')")
	source.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
	manifest, restored := copyCluster(t, source)
	if got, want := valueOf(t, restored, allReadings), valueOf(t, connection, allReadings); got != want || len(manifest.Parts) > 600 {
		t.Errorf("%d parts restore to %s in place of %s", len(manifest.Parts), got, want)
	}
}
