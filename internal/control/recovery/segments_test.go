package recovery_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/segment"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

func sendOrder(t *testing.T, c *nodetest.Cluster, slot int, order recovery.Order) (plan recovery.Plan) {
	t.Helper()
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	c.Eventually(func(ctx context.Context) (err error) {
		plan, err = recovery.Send(ctx, network, c.Node(slot).Addresses().Peer, order)
		return err
	})
	if plan.Failure != "" {
		t.Fatal(plan.Failure)
	}
	return plan
}

const countAll = "SELECT count(*) FROM readings WHERE value <> 0.5"

func TestARecoveryGivesUpOnlyTheSegmentsThatNoNodeHas(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Crash(0, 1, 2)
	for slot := range 3 {
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	c.SealHistory(0, "readings", "d", "2025-01-01")
	for _, apply := range []bool{false, true} {
		if _, err := c.Connect(0).Exec(t.Context(), countAll); err == nil {
			t.Fatal("a read of lost history was answered")
		}
		if plan := sendOrder(t, c, 1, recovery.Order{Apply: apply}); len(plan.LostHistory) != 1 || plan.LostHistory[0].TableName != "readings" || plan.Revive != nil {
			t.Fatalf("with apply %t, the plan is %+v", apply, plan)
		}
	}
	c.Await(0, fmt.Sprint(nodetest.HistoryReadings), countAll)
}

func TestARecoveryGivesUpDamagedCopiesOnlyIfTheyCannotMendEachOther(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	for _, apart := range []int{1, 0} {
		c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
		c.Crash(0, 1, 2)
		for slot := range 3 {
			disk := c.CopyDisk(slot)
			for name := range c.SegmentCopies(slot) {
				file, err := disk.OpenReadWrite(path.Join(nodetest.SegmentsDir, name), vfs.WriteCategoryUnspecified)
				if err != nil {
					t.Fatal(err)
				}
				_, _ = file.WriteAt([]byte("damage"), int64(slot*apart*segment.FrameBytes)) // Memory takes every write.
				_, _ = file.Sync(), file.Close()
			}
			c.RollBackVolume(slot, disk)
			c.Restart(slot)
		}
		c.AwaitReplication()
		if apart == 0 {
			c.Eventually(func(ctx context.Context) error {
				connection, problem := c.Connect(0), ""
				_, _ = connection.Exec(ctx, "SELECT sum(sin(value)) FROM readings") // It finds the damage.
				return connection.QueryRow(ctx, "SELECT problem FROM shoal.segments WHERE problem = 'every copy is damaged'").Scan(&problem)
			})
		}
		if plan := sendOrder(t, c, 0, recovery.Order{Apply: true}); len(plan.LostHistory) != 1-apart {
			t.Fatalf("with damage %d frames apart, the plan is %+v", apart, plan)
		}
	}
	if aside, _ := c.CopyDisk(0).List(path.Join(nodetest.SegmentsDir, segment.AsideName)); len(aside) != 1 {
		t.Errorf("%v is set aside", aside)
	}
	c.Await(0, "", "SELECT sum(sin(value)) FROM readings")
}

func TestSegmentsThatARevivedReplicaMissedAreSetAside(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.Crash(2)
	old := c.CopyDisk(2)
	c.Restart(2)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
	c.Crash(0, 1, 2)
	var names []string
	for name := range c.SegmentCopies(2) {
		names, name = append(names, name), path.Join(nodetest.SegmentsDir, name)
		if err := vfs.CopyAcrossFS(c.CopyDisk(2), name, old, name); err != nil {
			t.Fatal(err)
		}
	}
	c.RollBackVolume(2, old)
	c.Restart(2)
	if plan := sendOrder(t, c, 2, recovery.Order{Lost: []topology.NodeID{1, 2}, Apply: true}); !slices.Equal(plan.SetAside, []topology.NodeID{3}) {
		t.Fatalf("the plan is %+v", plan)
	}
	c.Eventually(func(context.Context) error {
		if left := c.SegmentCopies(2); len(left) > 0 {
			return fmt.Errorf("no census has deleted %v", left)
		}
		return nil
	})
	aside, _ := c.CopyDisk(2).List(path.Join(nodetest.SegmentsDir, segment.AsideName))
	if slices.Sort(aside); !slices.Equal(aside, slices.Sorted(slices.Values(names))) {
		t.Errorf("of %v, %v is set aside", names, aside)
	}
}

func TestHistoryThatIsGivenUpGoesAtOnceAndStaysWhenItIsLoadedAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// Readings that are so close together stay in memory after their seal.
	const each = 20_000
	source := func(day string) string {
		return fmt.Sprintf("SELECT 'p', 'l', d, 's', timestamptz '%s' + n * interval '10 ms', n + sin(n) FROM (VALUES ('goes on'), ('stops')) v(d), generate_series(1, %d) n", day, each)
	}
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	seal := func(year string) {
		c.Await(0, "", "INSERT INTO readings "+source(year+"-01-01"))
		c.SealHistory(0, "readings", "marker", year+"-06-01")
	}
	expect := func(want int) {
		t.Helper()
		for slot := range 3 {
			var count int
			c.SetFaults(slot, fault.Plan{OwnReplicas: true})
			connection := c.Connect(slot)
			c.Eventually(func(ctx context.Context) error {
				return connection.QueryRow(ctx, countAll+" AND ts < '2024-02-01'").Scan(&count)
			})
			if count != want {
				t.Fatalf("node %d counts %d readings, and not %d", slot+1, count, want)
			}
		}
	}
	c.Await(0, "", "ALTER TABLE readings SET (backfill = on)")
	seal("2024")
	c.Await(0, "", "INSERT INTO readings VALUES ('p', 'l', 'goes on', 's', '2024-01-01 00:04', 0.5)")
	c.Crash(0, 1, 2)
	for slot := range 3 {
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	c.AwaitReplication()
	sendOrder(t, c, 1, recovery.Order{Apply: true})
	expect(0)
	c.Eventually(func(ctx context.Context) error {
		var lines bytes.Buffer
		connection := c.Connect(0).PgConn()
		_, err := connection.CopyTo(ctx, &lines, "COPY ("+source("2024-01-01")+") TO STDOUT")
		if err == nil {
			_, err = connection.CopyFrom(ctx, &lines, "COPY readings FROM STDIN (BACKFILL)")
		}
		return err
	})
	expect(2 * each)
	seal("2025")
	c.Crash(0, 1, 2)
	for slot := range 3 {
		c.Restart(slot)
	}
	expect(2 * each)
}
