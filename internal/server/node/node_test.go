package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"

	"shoal/internal/control/meta"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func quickRepair(config *node.Config) { config.DeadAfter = 500 * time.Millisecond }

// write adds one reading for each of some devices. Doing so again changes nothing.
func write(t *testing.T, c *nodetest.Cluster, slot, second int) {
	t.Helper()
	connection := c.Connect(slot)
	c.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, fmt.Sprintf(`INSERT INTO readings VALUES
			('p1', 'l1', 'd1', 'heat', '2026-01-01 00:00:%02[1]d+00', 1), ('p2', 'l1', 'd1', 'heat', '2026-01-01 00:00:%02[1]d+00', 1)`, second))
		return err
	})
}

// expectWrites fails at once on a wrong answer, and waits out refusals.
func expectWrites(t *testing.T, c *nodetest.Cluster, slot, writes int) {
	t.Helper()
	connection := c.Connect(slot)
	var count int
	c.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT count(*) FROM readings").Scan(&count)
	})
	if count != 2*writes {
		t.Fatalf("slot %d counts %d readings, want %d", slot, count, 2*writes)
	}
}

func TestOneNodeKeepsItsDataThroughStopsAndCrashes(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	write(t, c, 0, 1)
	c.Stop(0)
	c.Restart(0)
	write(t, c, 0, 2)
	c.Crash(0)
	c.Restart(0)
	expectWrites(t, c, 0, 2)
}

func TestMajorityRestartsWithNoOperator(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	if _, err := c.Node(1).Admin().Split(t.Context(), keys.Device("p2", "l1", "d1")); err != nil {
		t.Fatal(err)
	}
	write(t, c, 2, 1)
	c.Kill(0, 1, 2)
	c.Restart(1)
	// A node that lacked the CPU for part of its wait has no evidence yet. The simulation checks the first answer.
	c.Eventually(func(ctx context.Context) error {
		var err error
		stalled := nodetest.Stalled(func() { _, err = c.Node(1).Router().Snapshot(ctx) })
		if stalled && sqlstate.Is(err, sqlstate.Overloaded) {
			return err
		} else if !sqlstate.Is(err, sqlstate.Unavailable) {
			t.Fatalf("a minority gave %v", err)
		}
		return nil
	})
	c.Restart(2)
	expectWrites(t, c, 1, 1)
	write(t, c, 1, 2)
	c.Restart(0)
	expectWrites(t, c, 0, 2)
}

func TestCatalogChangeIsSeenAtOnceEverywhere(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 4)
	creator, user := c.Connect(0), c.Connect(3)
	for i := range 10 {
		if _, err := creator.Exec(t.Context(), fmt.Sprintf("CREATE TABLE t%d (id bigint PRIMARY KEY)", i)); err != nil {
			t.Fatal(err)
		}
		if _, err := user.Exec(t.Context(), fmt.Sprintf("SELECT * FROM t%d", i)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEmptiedFolderIsANewNodeThatTakesOver(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	write(t, c, 0, 1)
	// In the end no original node, keeper or replica is left.
	for slot := range 3 {
		c.Crash(slot)
		c.RestoreFiles(slot, vfs.NewCrashableMem())
		c.Restart(slot)
		if id := c.Node(slot).ID(); id != topology.NodeID(4+slot) {
			t.Fatalf("the emptied node has id %d", id)
		}
		c.AwaitReplication()
		write(t, c, slot, 2+slot)
	}
	expectWrites(t, c, 0, 4)
}

func TestDeadKeeperIsReplaced(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 4, quickRepair)
	write(t, c, 3, 1)
	c.Crash(0)
	c.AwaitReplication()
	c.Crash(1)
	write(t, c, 3, 2)
	expectWrites(t, c, 2, 2)
}

func TestRestoredFilesCannotUndoAWrite(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	checkOldDisk(t, (*nodetest.Cluster).RestoreFiles, 0)
}

// Only a witness can expose a rolled-back volume, and two followers speak once a second.
func TestWitnessedRollbackCannotUndoAWrite(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	checkOldDisk(t, (*nodetest.Cluster).RollBackVolume, 3*time.Second)
}

// checkOldDisk has two nodes write while the third is cut off, which has seen them work
// for the given time since b's disk was copied. Then a fails, and b returns with the copy.
func checkOldDisk(t *testing.T, restore func(*nodetest.Cluster, int, *vfs.MemFS), witnessed time.Duration) {
	const a, b, cutOff = 0, 1, 2
	c := nodetest.Start(t, 3)
	write(t, c, a, 1)
	old := c.CopyDisk(b)
	write(t, c, a, 2)
	time.Sleep(witnessed)
	c.SetFaults(cutOff, fault.Plan{Isolate: true})
	write(t, c, a, 3)
	c.Crash(a, b)
	restore(c, b, old)
	c.SetFaults(cutOff, fault.Plan{})
	c.Restart(b)
	// A replica whose machine has restarted waits for A without limit, whatever it knows of its disk.
	for _, pause := range []time.Duration{0, 0, 10 * time.Second} {
		time.Sleep(pause)
		var count int
		if err := c.Connect(cutOff).QueryRow(t.Context(), "SELECT count(*) FROM readings").Scan(&count); err == nil {
			t.Fatalf("counted %d readings without the only node that has them all", count)
		}
	}
	c.Restart(a)
	expectWrites(t, c, b, 3)
	c.AwaitReplication()
}

func TestSteppedWallClockChangesNothing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3)
	connection := c.Connect(0)
	for _, step := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		c.SetFaults(0, fault.Plan{WallOffsetMillis: step.Milliseconds()})
		for end := time.Now().Add(400 * time.Millisecond); time.Now().Before(end); {
			var now time.Time
			if err := connection.QueryRow(t.Context(), "SELECT now()").Scan(&now); err != nil || time.Since(now).Abs() > time.Minute {
				t.Fatalf("after a step of %v, now() gave %v, %v", step, now, err)
			}
		}
	}
}

func TestDrainedNodeLeavesForGood(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 4)
	write(t, c, 0, 1)
	if err := c.Node(1).Admin().Drain(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	<-c.Node(0).Failed()
	if keepers := c.Node(1).Meta().View().Keepers.Nodes(); c.Node(0).Err() != node.ErrRemoved || slices.Contains(keepers, 1) { //nolint:errorlint // It is not wrapped.
		t.Fatalf("the node ended with %v, and the keepers are %v", c.Node(0).Err(), keepers)
	}
	c.Stop(0)
	c.Crash(1)
	expectWrites(t, c, 2, 1)
}

func TestNoNodeShowsADrainThatHasReturned(t *testing.T) {
	t.Parallel()
	const staying = 6
	c := nodetest.Start(t, staying+1)
	c.AwaitReplication()
	var sessions []*pgx.Conn
	for slot := range staying {
		sessions = append(sessions, c.Connect(slot))
	}
	drained := c.Node(staying).ID()
	c.Eventually(func(ctx context.Context) error { return c.Node(0).Meta().SetNodeState(ctx, drained, meta.Draining) })
	query := fmt.Sprint("SELECT state FROM shoal.nodes WHERE node_id = ", int(drained))
	for slot := range staying {
		c.Await(slot, "draining", query)
	}
	c.Eventually(func(context.Context) error { return c.Node(0).Admin().Drain(t.Context(), drained) })
	for slot, session := range sessions {
		var state string
		began := time.Now()
		c.Eventually(func(context.Context) error { return session.QueryRow(t.Context(), query).Scan(&state) })
		// A node that has waited this long may have given up on the meta range's voters.
		if state != "removed" && time.Since(began) < meta.DrainNewsTimeout {
			t.Errorf("node %d shows it as %s", slot+1, state)
		}
	}
}
