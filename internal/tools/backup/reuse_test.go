package backup_test

import (
	"fmt"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestABackupAfterARollbackHasTheReadingsThatWereLoadedAgain(t *testing.T) {
	t.Parallel()
	// The loads differ only in which readings are odd, so their counts, ends, extremes and sums are the same.
	const (
		load = `INSERT INTO readings SELECT 'p', 'sealed', 'd', 's', to_timestamp(n), CASE WHEN n = %[1]d THEN 0.5 WHEN n < 9 THEN 0 ELSE sin(n) END FROM generate_series(1, 100000) n;
			INSERT INTO readings SELECT 'p', 'small', 'd', 's', to_timestamp(n), (n = %[1]d)::int FROM generate_series(1, 9) n;
			INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', to_timestamp(1), 'load %[1]d')`
		odd = "SELECT string_agg(extract(epoch FROM ts)::int::text, ' ') || (SELECT ' of ' || value FROM text_readings) FROM readings WHERE value > 0 AND ts < to_timestamp(9)"
	)
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.Stop(0)
	before := c.CopyDisk(0)
	c.Restart(0)
	mustRun(t, c.Connect(0), fmt.Sprintf(load, 4))
	c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
	dir := backUp(t, c)
	c.Stop(0)
	c.RollBackVolume(0, before)
	c.Restart(0)
	c.Await(0, "0", "SELECT count(*) FROM readings")
	mustRun(t, c.Connect(0), fmt.Sprintf(load, 5))
	if _, err := backup.Write(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{TakeOver: true}); err != nil {
		t.Fatal(err)
	}
	_, restored, err := restoreNew(t, dir)
	if err != nil {
		t.Fatal(err)
	} else if got := valueOf(t, restored, odd); got != "5 5 of load 5" {
		t.Errorf("the odd readings are %s", got)
	}
}
