package balance_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
)

func diesSoon(config *node.Config) { config.DeadAfter = 3 * time.Second }

func TestANodeIsReadyOnlyOnceItsReplicasAreBack(t *testing.T) {
	tier.Long(t)
	for name, disk := range map[string]func(*nodetest.Cluster) *vfs.MemFS{
		"copied": func(c *nodetest.Cluster) *vfs.MemFS { return c.CopyDisk(3) },
		"empty":  func(*nodetest.Cluster) *vfs.MemFS { return vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, 4)
			connection := cluster.Connect(0)
			run(t, connection, "ALTER SYSTEM SET shoal.balancing = off")
			await(cluster, connection, "SELECT 4 = ANY (voters) OR shoal.move(3, voters[1], 4) FROM shoal.ranges WHERE range_id = 3")
			cluster.Crash(3)
			cluster.RestoreFiles(3, disk(cluster))
			// Slow syncs make the rebuilding last, as much data would.
			for slot := range 3 {
				cluster.SetFaults(slot, fault.Plan{SyncDelayMillis: 100})
			}
			cluster.Restart(3)
			cluster.Eventually(cluster.Node(3).Ready)
			ranges, err := cluster.Node(0).Admin().Ranges(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range ranges {
				_, listed := r.Range.ReplicaOn(4)
				if len(r.Lacking) > 0 || listed && cluster.Node(3).ID() != 4 && len(r.Range.Replicas) == 3 {
					t.Errorf("range %d has the members %v, of which %v lack it", r.Range.ID, r.Range.Replicas, r.Lacking)
				}
			}
		})
	}
}

func TestALearnerThatReceivesNothingIsGivenUp(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	nodes := 0
	cluster := nodetest.Start(t, 4, diesSoon, func(config *node.Config) {
		if nodes++; nodes == 5 {
			config.Advertise.Peer = "127.0.0.1:1"
		}
	})
	connection := cluster.Connect(0)
	run(t, connection, "ALTER SYSTEM SET shoal.balancing = off")
	cluster.Add()
	await(cluster, connection, "SELECT count(*) = 5 FROM shoal.nodes WHERE state = 'live'")
	cluster.Eventually(func(ctx context.Context) error {
		if _, err := connection.Exec(ctx, "SELECT shoal.move(3, voters[1], 5) FROM shoal.ranges WHERE range_id = 3"); err == nil {
			t.Fatal("a node that cannot be reached took a replica")
		}
		return holds(ctx, connection, "SELECT count(*) > 0 FROM shoal.events WHERE kind = 'given_up'")
	})
	await(cluster, connection, "SELECT learners = '{}' AND problem IS NULL FROM shoal.ranges WHERE range_id = 3")
}

func TestADeadKeeperOfFiveIsDrained(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	cluster := nodetest.Start(t, 5, diesSoon)
	cluster.Crash(4)
	await(cluster, cluster.Connect(0), "SELECT state = 'dead' FROM shoal.nodes WHERE node_id = 5")
	cluster.Eventually(func(ctx context.Context) error { return cluster.Node(0).Admin().Drain(ctx, 5) })
	if keepers := cluster.Node(0).Meta().View().Keepers; keepers.Contains(5) || len(keepers.Nodes()) != 3 {
		t.Fatalf("the keepers are %v", keepers.Nodes())
	}
}

func TestOfTwoDrainsAtOnceThatLeaveTooFewOneIsRefused(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	cluster := nodetest.Start(t, 4)
	for slot := range 4 {
		cluster.SetFaults(slot, fault.Plan{SyncDelayMillis: 20})
	}
	cluster.Eventually(func(ctx context.Context) error {
		var drains errgroup.Group
		var results [2]error
		drains.Go(func() error { results[0] = cluster.Node(0).Admin().Drain(ctx, 2); return nil })
		drains.Go(func() error { results[1] = cluster.Node(3).Admin().Drain(ctx, 3); return nil })
		_ = drains.Wait()
		if results[0] == nil && results[1] == nil {
			t.Fatal("both nodes were drained")
		}
		if results[0] != nil && results[1] != nil {
			return errors.Join(results[:]...)
		}
		return nil
	})
	await(cluster, cluster.Connect(0), "SELECT count(*) = 3 AND bool_and(state = 'live' AND keeper) FROM shoal.nodes WHERE state <> 'removed'")
}
