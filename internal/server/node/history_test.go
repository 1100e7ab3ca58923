package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// deviceRange returns the leader and the voters of the first range of devices, as slots.
func deviceRange(c *nodetest.Cluster, slot int) (leader int, voters []int) {
	connection := c.Connect(slot)
	c.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT leader, voters FROM shoal.ranges WHERE start_key = '/' AND problem IS NULL").Scan(&leader, &voters)
	})
	for i := range voters {
		voters[i]--
	}
	return leader - 1, voters
}

func TestTheListOfSegmentsLeavesOutNoRangeInSilence(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.SealHistory(0, "readings", "d", "2024-01-01")
	leader, _ := deviceRange(c, 0)
	asked := c.Add()
	c.AwaitReplication()
	connection, cut := c.Connect(asked), []topology.NodeID{c.Node(leader).ID()}
	c.SetFaults(asked, fault.Plan{DropTo: cut, DropFrom: cut})
	var count int
	var err error
	began := time.Now()
	stalled := nodetest.Stalled(func() { err = connection.QueryRow(t.Context(), "SELECT count(*) FROM shoal.segments").Scan(&count) })
	if took := time.Since(began); err != nil && took > backend.RefusalLimit && !stalled {
		t.Errorf("it was refused after %v", took)
	}
	if err == nil && count == 0 || err != nil && !strings.Contains(err.Error(), sqlstate.Unavailable) {
		t.Fatalf("the view has %d rows, and the error %v", count, err)
	}
	c.Crash(0, 1, 2)
	c.Await(asked, "unknown, since no leader answers", "SELECT problem FROM shoal.weak_segments")
}

func TestADeadNodeWithTheLastCopyOfANewSegmentIsNotRelieved(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.Lifetime = time.Hour })
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Crash(0, 1, 2)
	for slot := range 2 {
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	c.Vouch(0, 1)
	c.Eventually(func(ctx context.Context) error {
		done, err := c.Node(0).Admin().Relieved(ctx, 3)
		if done {
			t.Fatal("the node may be removed")
		} else if err == nil || !strings.Contains(err.Error(), "last copy") {
			return fmt.Errorf("its drain ends with %w", err)
		}
		return nil
	})
}

func TestCopiesOnADeadDiskDoNotCount(t *testing.T) {
	t.Parallel()
	var last *node.Config
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { last = config })
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Stop(2)
	var dead atomic.Bool
	config := *last
	config.FS = errorfs.Wrap(c.CopyDisk(2), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if dead.Load() && strings.Contains(op.Path, nodetest.SegmentsDir) {
			return syscall.EIO
		}
		return nil
	}))
	failing, err := node.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = failing.Abort() }() // Its disk has failed.
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
	c.Eventually(failing.Ready)
	dead.Store(true)
	c.Await(0, "2 of 3 copies", "SELECT DISTINCT problem FROM shoal.segments")
	if err := failing.Ready(t.Context()); !errors.Is(err, syscall.EIO) {
		t.Errorf("the node's readiness is %v", err)
	}
}

func TestAZoneIsNotReadyBeforeItHasItsVoters(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	zones := []string{"a", "a", "b", "c"}
	c := nodetest.Start(t, 3, func(config *node.Config) { config.Zone, zones = zones[0], zones[1:] })
	added := c.Node(c.Add())
	c.Eventually(added.Ready)
	ranges, err := added.Admin().Ranges(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range ranges {
		if own, found := r.Range.ReplicaOn(added.ID()); !found || !own.Role.Votes() {
			t.Errorf("the zone is ready, and range %d has the replicas %v", r.Range.ID, r.Range.Replicas)
		}
	}
}
