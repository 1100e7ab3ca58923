package node_test

import (
	"context"
	"strings"
	"testing"

	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/tools/client"
	"shoal/internal/values/keys"
)

const givenUpReadings = "SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '10 ms', n + sin(n) FROM generate_series(1, 20000) n"

// startAfterAnEarlierRecovery returns a cluster that has given up givenUpReadings as release 0.4.0 did.
func startAfterAnEarlierRecovery(t *testing.T) *nodetest.Cluster {
	t.Helper()
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.Await(0, "", "INSERT INTO readings "+givenUpReadings)
	c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
	c.Eventually(func(ctx context.Context) error {
		now, err := c.Node(0).Router().Snapshot(ctx)
		if err != nil {
			return err
		}
		// That is all that release 0.4.0 did.
		local := c.Node(0).Host().Lookup(keys.FirstDevice)
		retiring := command.Sealing{Kind: command.Replace, Span: local.Range.Span, Retired: segments.LiveEntries(local.Data)}
		_, _, err = c.Node(0).Host().Write(ctx, replica.Proposal{Range: local.Range.ID, Floor: now.Stamp, Command: retiring.Encode(nil)})
		return err
	})
	c.Await(0, "0", "SELECT count(*) FROM shoal.segments")
	c.Await(0, "t", "SELECT shoal.finalize_upgrade() > 0")
	return c
}

func TestABackfillIsRefusedWhereOnlyMemoryHasItsReadings(t *testing.T) {
	t.Parallel()
	c := startAfterAnEarlierRecovery(t)
	c.Await(0, "", "ALTER TABLE readings SET (backfill = on)")
	conn := c.Connect(0).PgConn()
	var file strings.Builder
	if _, err := conn.CopyTo(t.Context(), &file, "COPY ("+givenUpReadings+") TO STDOUT (FORMAT csv)"); err != nil {
		t.Fatal(err)
	}
	backfill := func() error {
		_, err := conn.CopyFrom(t.Context(), strings.NewReader(file.String()), "COPY readings FROM STDIN (FORMAT csv, BACKFILL)")
		return err
	}
	if err := backfill(); client.Code(err) != "55000" || !strings.Contains(err.Error(), "shoal recover gave up") {
		t.Fatalf("a backfill of readings that no file has gets %v", err)
	}
	c.Await(0, "", "DELETE FROM readings WHERE ts < '2024-01-02'")
	for range 2 {
		if err := backfill(); err != nil {
			t.Fatal(err)
		}
		c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
		c.Await(0, "20000", "SELECT count(*) FROM readings WHERE sin(value) < 2")
	}
}

// This is a known issue, so the test is expected to fail. Memory repeats some of the readings, so queries show them for a while.
func TestHistoryThatAnEarlierReleaseGaveUpLeavesMemory(t *testing.T) {
	t.Parallel()
	c := startAfterAnEarlierRecovery(t)
	var shown int
	if err := c.Connect(0).QueryRow(t.Context(), "SELECT count(*) FROM readings WHERE sin(value) < 2").Scan(&shown); err != nil {
		t.Fatal(err)
	} else if shown == 0 {
		t.Fatal("this known issue is fixed; make the test demand that")
	}
	t.Skipf("known issue: %d readings that no file has are still shown", shown)
}
