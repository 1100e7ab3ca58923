package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// damageSegments changes a byte in the middle of each copy of a slot that is down.
func damageSegments(t *testing.T, c *nodetest.Cluster, slot int) {
	disk := c.CopyDisk(slot)
	for name := range c.SegmentCopies(slot) {
		file, err := disk.OpenReadWrite(disk.PathJoin(nodetest.SegmentsDir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		all, readErr := io.ReadAll(file)
		_, err = file.WriteAt([]byte{^all[len(all)/2]}, int64(len(all)/2))
		if err = errors.Join(readErr, err, file.Sync(), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	c.RollBackVolume(slot, disk)
}

func TestTheScrubFindsADamagedSegmentSoonAfterAStart(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.ScrubAfter = time.Millisecond })
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Crash(0, 1, 2)
	for slot := range 3 {
		damageSegments(t, c, slot)
		c.Restart(slot)
	}
	c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.weak_segments WHERE cardinality(holders) = 0 AND segment_id IS NOT NULL")
}

func TestADrainSaysThatEveryCopyOfASegmentIsDamaged(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Crash(0, 1, 2)
	for slot := range 3 {
		damageSegments(t, c, slot)
		c.Restart(slot)
	}
	connection := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		_, _ = connection.Exec(ctx, "SELECT sum(sin(value)) FROM readings") // It finds the damage.
		if _, err := c.Node(0).Admin().Relieved(ctx, 3); err == nil || !strings.Contains(err.Error(), "damaged") {
			return fmt.Errorf("the drain ends with %w", err)
		}
		return nil
	})
}

func TestDeletedReadingsLeaveAFileThatAnotherRangeShares(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.KeepRetired = time.Second })
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', d, 's', timestamptz '2024-01-01' + n * interval '1 s', sin(n) FROM generate_series(1, 3000) n, unnest('{a,b}'::text[]) d")
	var shared string
	connection := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT segment_id FROM shoal.segments WHERE start_key LIKE '/p/l/a%' AND end_key LIKE '/p/l/b%'").Scan(&shared)
	})
	c.Await(0, "", "SELECT shoal.split('p', 'l', 'b')")
	c.Await(0, "", "DELETE FROM readings WHERE device = 'a'")
	c.Eventually(func(context.Context) error {
		for name := range c.SegmentCopies(0, 1, 2) {
			if strings.HasSuffix(name, shared) {
				return fmt.Errorf("%s is still there", name)
			}
		}
		return nil
	})
	c.Await(1, "3000", "SELECT count(*) FROM readings WHERE sin(value) <> 2")
}

func TestARepairCopiesNoHistoryToADiskThatHasNoRoom(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Stop(2)
	c.LoseSegments(2)
	c.SetFreeDisk(2, 80<<20)
	c.Restart(2)
	c.Eventually(func(ctx context.Context) error {
		if err := c.Node(2).Ready(ctx); err == nil || !strings.Contains(err.Error(), "the disk has no room") {
			return fmt.Errorf("its readiness is %w", err)
		}
		return nil
	})
	c.Eventually(func(ctx context.Context) error {
		if _, err := c.Node(0).Admin().Relieved(ctx, 1); err == nil || !strings.Contains(err.Error(), "has room") {
			return fmt.Errorf("a census has found %w", err)
		}
		return nil
	})
	if copies := c.SegmentCopies(2); len(copies) > 0 {
		t.Errorf("the node has fetched %v", copies)
	}
	c.SetFreeDisk(2, 500<<20)
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
}

func TestANodeThatIsNoLongerAVoterGivesUpItsCopies(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Add()
	c.AwaitReplication()
	c.Await(0, "", "SELECT shoal.move(range_id, 3, 4) FROM shoal.ranges WHERE start_key = '/' AND 3 = ANY (voters)")
	c.Await(0, "t", "SELECT bool_and(holders::text = '{1,2,4}') FROM shoal.segments")
}

func TestAReplicaThatHasDivergedKeepsItsSegments(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.KeepRetired, config.DeadAfter = time.Second, 2*time.Second })
	awaitGone := func(slot int, gone func(map[string]int) bool) {
		c.Eventually(func(context.Context) error {
			if held := c.SegmentCopies(slot); !gone(held) {
				return fmt.Errorf("slot %d still has %v", slot, held)
			}
			return nil
		})
	}
	c.Crash(2)
	old := c.CopyDisk(1)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Crash(0, 1)
	c.RollBackVolume(1, old)
	c.Restart(1)
	c.Restart(2)
	c.Vouch(1, 2)
	c.Add()
	c.Await(1, "0", "SELECT count(*) FROM shoal.ranges WHERE 1 = ANY (voters)")
	c.AwaitReplication()
	// Once a later file has gone, those of the first history are past their deadlines.
	c.SealHistory(1, "readings", "d", "2024-02-01")
	c.Await(1, "", "DELETE FROM readings")
	awaitGone(1, func(held map[string]int) bool { return len(held) == 0 })
	disk := c.CopyDisk(0)
	unnamed := disk.PathBase(addUnnamedSegment(t, disk))
	c.RollBackVolume(0, disk)
	c.Restart(0)
	awaitGone(0, func(held map[string]int) bool { return held[unnamed] == 0 })
	if c.Stop(0); len(c.SegmentCopies(0)) == 0 {
		t.Error("a census has deleted the first history")
	}
}
