package migrate_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

const (
	written, blockReadings = 5000, 128
	// Reading n is at firstTime + 5n seconds.
	firstTime, deletedReading = 1_500_000_000, 1000
	countByScan               = "SELECT count(*) FROM readings WHERE value + 0 * random() >= 0"
)

// oldCluster has three nodes of an earlier release, with readings in Pebble.
type oldCluster struct {
	*nodetest.Cluster
	t *testing.T
	// count is how many readings it has.
	count int
}

// startOld returns once each node has applied the readings.
func startOld(t *testing.T, deletes bool, adjust ...func(*node.Config)) *oldCluster {
	c := &oldCluster{nodetest.Start(t, 3, append([]func(*node.Config){nodetest.OfEarlierRelease}, adjust...)...), t, written}
	c.Await(0, "", fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(%d + 5 * i), i FROM generate_series(1, %d) i", firstTime, written))
	c.Await(0, "", "INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', 1) ON CONFLICT DO NOTHING")
	if deletes {
		// No count can then show that the block of this reading is missing.
		c.Await(0, "", fmt.Sprintf("DELETE FROM readings WHERE device = 'd' AND ts = to_timestamp(%d)", firstTime+5*deletedReading))
		c.count--
	}
	c.expectAll(0, 1, 2)
	return c
}

// expectAll asks each node's own replica, and fails at its first wrong answer.
func (c *oldCluster) expectAll(slots ...int) {
	c.t.Helper()
	for _, slot := range slots {
		c.Await(slot, "1", "SELECT count(*) FROM work_orders")
		c.SetFaults(slot, fault.Plan{OwnReplicas: true})
		connection, count := c.Connect(slot), 0
		c.Eventually(func(ctx context.Context) error { return connection.QueryRow(ctx, countByScan).Scan(&count) })
		if c.SetFaults(slot, fault.Plan{}); count != c.count {
			c.t.Fatalf("node %d counts %d of %d readings", slot+1, count, c.count)
		}
	}
}

// stopWithHoles stops all nodes, and leaves their folders as release 0.2.0 could. Each lacks some blocks, by their positions.
func (c *oldCluster) stopWithHoles(holes [3][]int) {
	stopAll(c.Cluster, 3)
	for slot, lacking := range holes {
		disk := c.CopyDisk(slot)
		// docs/internals/formats/storage.md has the keys.
		db, err := pebble.Open("node/data/pebble", &pebble.Options{FS: disk, ErrorIfNotExists: true})
		check(c.t, err)
		iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{'t'}, UpperBound: []byte{'t', 0x80}})
		check(c.t, err)
		var blocks [][]byte
		for iterator.First(); iterator.Valid(); iterator.Next() {
			blocks = append(blocks, bytes.Clone(iterator.Key()))
		}
		for _, position := range lacking {
			if position == blockOfDeleted {
				position = slices.IndexFunc(blocks, func(key []byte) bool {
					return int64(binary.BigEndian.Uint64(key[len(key)-8:])^1<<63)/1e6 >= firstTime+5*deletedReading
				})
			}
			check(c.t, db.Delete(blocks[position], pebble.Sync))
		}
		check(c.t, errors.Join(iterator.Close(), db.Delete([]byte{'f'}, pebble.Sync), db.Close()))
		c.RollBackVolume(slot, disk)
	}
}

// blockOfDeleted stands for the position of the block that has deletedReading.
const blockOfDeleted = -1

func (c *oldCluster) recover(lost ...topology.NodeID) (plan recovery.Plan) {
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	c.Eventually(func(ctx context.Context) (err error) {
		if plan, err = recovery.Send(ctx, network, c.Node(0).Addresses().Peer, recovery.Order{Lost: lost, Apply: true}); plan.Failure != "" {
			return errors.New(plan.Failure)
		}
		return err
	})
	return plan
}

func TestHolesAreFilledFromOtherVoters(t *testing.T) {
	t.Parallel()
	for name, holes := range map[string][3][]int{"two alike": {{9}, {9}, nil}, "each its own": {{7, 8}, {8, 9}, {7, 9}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOld(t, false)
			c.stopWithHoles(holes)
			c.Upgrade(0, 1, 2)
			c.expectAll(0, 1, 2)
			c.AddUpgraded()
			c.Await(3, "", "SELECT shoal.move(range_id, 1, 4) FROM shoal.ranges WHERE 1 = ANY (voters) AND NOT 4 = ANY (voters)")
			c.expectAll(3)
		})
	}
}

func TestOnlyAnOperatorGivesUpAHoleThatAllVotersHave(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := startOld(t, false)
	c.stopWithHoles([3][]int{{7, 8}, {7}, {7, 9}})
	c.Upgrade(0, 1, 2)
	for slot := range 3 {
		awaitClosed(t, c.Cluster, slot, "shoal recover to give up some archived readings")
	}
	if plan := c.recover(); len(plan.Revive) != 1 || plan.Revive[0].Complete {
		t.Fatalf("the recovery gave %+v", plan)
	}
	c.count -= blockReadings
	c.AwaitReplication()
	c.expectAll(0, 1, 2)
}

const awaitsThird = "node 3, which may have the only copy"

// The others may know what they lack, or only doubt that they have all.
func TestNoAnswerLacksABlockThatOnlyASilentVoterHas(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, block := range map[string]int{"known": 7, "doubted": blockOfDeleted} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOld(t, block == blockOfDeleted, func(config *node.Config) { config.DeadAfter = 3 * time.Second })
			c.stopWithHoles([3][]int{{block}, {block}, nil})
			c.Upgrade(0, 1)
			c.Vouch(0, 1)
			// No time ends the wait, nor a node that could take the silent one's place, nor a restart.
			c.AddUpgraded()
			for until := time.Now().Add(15 * time.Second); time.Now().Before(until); time.Sleep(time.Second) {
				awaitClosed(t, c.Cluster, 0, awaitsThird)
			}
			awaitClosed(t, c.Cluster, 3, awaitsThird)
			c.Stop(1)
			c.Restart(1)
			c.Vouch(1)
			awaitClosed(t, c.Cluster, 1, awaitsThird)
			c.Upgrade(2)
			c.expectAll(0, 1)
		})
	}
}

func TestAnOperatorCanGiveUpASilentVoter(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := startOld(t, true)
	c.stopWithHoles([3][]int{})
	c.Upgrade(0, 1)
	c.Vouch(0, 1)
	awaitClosed(t, c.Cluster, 0, awaitsThird)
	c.recover(3)
	c.expectAll(0, 1)
}

func TestAClusterWhoseMajorityNeverReturnsIsRecoveredAndThenMigrated(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := startOld(t, true)
	c.stopWithHoles([3][]int{})
	c.Upgrade(0)
	awaitClosed(t, c.Cluster, 0, "a majority")
	c.recover(2, 3)
	c.expectAll(0)
	c.Await(0, "6", versionQuery)
}

// Release 0.5.0 could be finalized before it had sealed all old history.
func TestAMajorityThatIsSureOfItsHistoryMigratesAlone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, active := range []version.Cluster{version.V5, version.V6} {
		t.Run(fmt.Sprint(active), func(t *testing.T) {
			t.Parallel()
			c := startOld(t, true, func(config *node.Config) { config.FoundAt = active })
			stopAll(c.Cluster, 3)
			c.Upgrade(0)
			awaitClosed(t, c.Cluster, 0, "a majority")
			c.Upgrade(1)
			c.Vouch(0, 1)
			c.expectAll(0, 1)
			c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
			c.Await(0, "", "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2026-01-01', 1)")
			c.count++
			c.Upgrade(2)
			c.expectAll(2)
		})
	}
}

func TestAMigrationSurvivesPowerCutsAtEveryStep(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := startOld(t, true)
	for _, device := range []string{"a", "b", "c", "e"} {
		c.Await(0, "", fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', '%s', 's', to_timestamp(%d + 5 * i), i FROM generate_series(1, 1000) i", device, firstTime))
		c.count += 1000
	}
	loseColumn(t, c.Cluster)
	c.expectAll(0, 1, 2)
	c.stopWithHoles([3][]int{{1, 10, 20, 30}, {1, 11, 21, 30}, {10, 11, 22}})
	// A life counts from when the clock runs, and grows until one sees the end. Every other cut takes only one node.
	cuts, down := 0, []int{0, 1, 2}
	for ended := false; !ended; cuts++ {
		c.Upgrade(down...)
		c.Eventually(func(ctx context.Context) error {
			_, err := c.Node(0).Router().Snapshot(ctx)
			return err
		})
		time.Sleep(time.Duration(cuts) * 15 * time.Millisecond)
		ended, down = c.Node(0).Meta().Catalog().ClusterVersion == version.V6, []int{0, 1, 2}
		if cuts%2 == 1 && !ended {
			down = []int{rand.N(3)}
		}
		if c.Crash(down...); cuts == 100 {
			t.Fatal("the migration does not end")
		}
	}
	t.Logf("it took %d cuts", cuts)
	c.Upgrade(down...)
	c.expectAll(0, 1, 2)
	c.Await(0, "", "ALTER TABLE pumps ADD COLUMN hottest float8 NOT NULL DEFAULT 80")
	c.Await(0, "80", "SELECT hottest FROM pumps")
}
