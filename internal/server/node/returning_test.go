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

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

func TestALostFileLeavesNodesReadyWhileAnotherIsDown(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Crash(0, 1, 2)
	for slot := range 3 {
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	c.Await(0, "no copy", "SELECT DISTINCT problem FROM shoal.segments")
	c.AwaitReplication()
	c.Crash(2)
	time.Sleep(time.Second) // It looks for the file again several times.
	c.Eventually(c.Node(0).Ready)
}

func TestARebootedNodeIsNotReadyWhileMarksThatItForgotAreAhead(t *testing.T) {
	t.Parallel()
	// A keeper of the clock waits for longer anyway, and the fourth node is none.
	c := nodetest.Start(t, 3)
	slot := c.Add()
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.Await(0, "", "SELECT shoal.move(range_id, 3, 4) FROM shoal.ranges WHERE start_key = '/' AND NOT 4 = ANY (voters)")
	c.Eventually(c.Node(slot).Ready)
	c.Crash(slot)
	c.Restart(slot)
	rebooted := c.Node(slot)
	var forgotten topology.Stamp
	c.Eventually(func(ctx context.Context) error {
		status, err := rebooted.Host().Status(ctx)
		if forgotten = status.Forgotten; err == nil && (forgotten == 0 || forgotten > 2*rebooted.ReachedStamp()+1000) {
			err = errors.New("the node has yet to find out what it may have forgotten")
		}
		return err
	})
	if c.Eventually(rebooted.Ready); rebooted.ReachedStamp() < forgotten {
		t.Errorf("it is ready at stamp %d, and may have forgotten marks up to %d", rebooted.ReachedStamp(), forgotten)
	}
}

func TestANodeThatWasCutOffIsNotReadyBeforeItHearsOfTheHistoryThatItMissed(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.DeadAfter = time.Hour })
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.Eventually(c.Node(2).Ready)
	c.SetFaults(2, fault.Plan{Isolate: true})
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Await(2, "2", "SELECT count(*) FROM shoal.nodes WHERE state <> 'live'")
	// It hears heartbeats long before it has saved the entries.
	c.SetFaults(2, fault.Plan{SyncDelayMillis: 300})
	c.Eventually(c.Node(2).Ready)
	if len(c.SegmentCopies(2)) == 0 {
		t.Error("the node is ready, and has no history")
	}
}

func TestARepairDoesNotTakeTheVoterOfAZoneThatHasReturned(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	returnDuringRepair(t, func(c *nodetest.Cluster) { c.Restart(2) })
}

func TestALeaderThatIsElectedAfterAZoneHasReturnedLeavesItItsVoter(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	returnDuringRepair(t, func(c *nodetest.Cluster) {
		c.Crash(0, 1)
		for _, slot := range []int{2, 1, 0} {
			c.Restart(slot)
		}
	})
}

// returnDuringRepair expects the repair of slot 2 to be given up, once that is back.
func returnDuringRepair(t *testing.T, bringBack func(*nodetest.Cluster)) {
	var last *node.Config
	zones := []string{"a", "b", "c", "a"}
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) {
		config.Zone, zones, config.DeadAfter, last = zones[0], zones[1:], 2*time.Second, config
	})
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.SealHistory(0, "readings", "d", "2024-01-01")
	spare := c.Add()
	c.Stop(spare)
	// The spare node's copying of history never ends.
	var started atomic.Bool
	var tries atomic.Int32
	config := *last
	config.FS = errorfs.Wrap(c.CopyDisk(spare), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if started.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, nodetest.SegmentsDir) {
			tries.Add(1)
			return syscall.EMFILE
		}
		return nil
	}))
	slow, err := node.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = slow.Abort() }() // Its disk is a copy.
	started.Store(true)
	c.Crash(2)
	c.Eventually(func(context.Context) error {
		if tries.Load() < 12 {
			return errors.New("the repair is not yet well under way")
		}
		return nil
	})
	bringBack(c)
	c.Await(0, "t", fmt.Sprintf("SELECT count(*) > 0 FROM shoal.events WHERE range_id = %d AND reason LIKE '%%node 3 has returned%%'", topology.FirstDeviceRange))
	c.Await(0, "{1,2,3}", "SELECT voters FROM shoal.ranges WHERE start_key = '/'")
}
