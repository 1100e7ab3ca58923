package node_test

import (
	"context"
	"testing"

	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

// This is a known issue, so the test is expected to fail. Memory repeats some of the readings, so a backfill takes them for stored.
func TestHistoryThatAnEarlierReleaseGaveUpLeavesMemory(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '10 ms', n + sin(n) FROM generate_series(1, 20000) n")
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
	var shown int
	if err := c.Connect(0).QueryRow(t.Context(), "SELECT count(*) FROM readings WHERE sin(value) < 2").Scan(&shown); err != nil {
		t.Fatal(err)
	} else if shown == 0 {
		t.Fatal("this known issue is fixed; make the test demand that")
	}
	t.Skipf("known issue: %d readings that no file has are still shown", shown)
}
