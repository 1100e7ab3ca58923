package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/meta"
	"shoal/internal/server/node"
	"shoal/internal/tests/tier"
)

// joinUnheard returns a cluster in which node 4 joined while node 3 was down. Only node 3 is up.
func joinUnheard(t *testing.T, beforeTheEnd func(scene)) scene {
	c := start(t, 3)
	c.run(0, insertOrder)
	c.expectCount(2, "work_orders", 1)
	c.Stop(2)
	c.Add()
	beforeTheEnd(c)
	c.Crash(0, 1, 3)
	c.Restart(2)
	return c
}

func (c scene) expectShutOut(slot int) {
	c.t.Helper()
	c.Restart(slot)
	c.Eventually(func(context.Context) error {
		if err := c.Node(slot).Err(); !errors.Is(err, node.ErrRemoved) {
			return fmt.Errorf("a node of the lost history goes on, with the error %w", err)
		}
		return nil
	})
	c.Crash(slot)
}

func (c scene) expectHealthy(slots ...int) {
	c.t.Helper()
	for _, slot := range slots {
		c.expectCount(slot, "work_orders", 1)
		if err := c.Node(slot).Err(); err != nil {
			c.t.Fatalf("node %d of the recovered cluster ended with %v", c.Node(slot).ID(), err)
		}
	}
}

func TestANodeThatNoSurvivorHeardOfIsShutOut(t *testing.T) {
	tier.Long(t)
	c := joinUnheard(t, func(scene) {})
	c.recover(2, 1, 2)
	c.expectShutOut(3)
	// Its id goes to another folder.
	added := c.Add()
	c.expectShutOut(3)
	c.expectHealthy(2, added)
}

func TestANodeThatNoSurvivorHeardOfMayBeNamedAsLost(t *testing.T) {
	tier.Long(t)
	c := joinUnheard(t, func(scene) {})
	c.recover(2, 1, 2, 4)
	c.expectShutOut(3)
	if id := c.Node(c.Add()).ID(); id != 5 {
		t.Errorf("a new node got the id %d", id)
	}
	if _, err := c.apply(2, 9); err == nil {
		t.Error("an id that a meta range with a majority never gave out was accepted")
	}
}

func TestALostHistoryThatRemovedTheSurvivorCannotEvictIt(t *testing.T) {
	tier.Long(t)
	c := joinUnheard(t, func(c scene) {
		c.Eventually(func(ctx context.Context) error { return c.Node(3).Meta().SetNodeState(ctx, 3, meta.Removed) })
		c.Stop(3)
		c.Restart(3)
	})
	c.recover(2, 1, 2)
	for _, slot := range []int{0, 3} {
		c.expectShutOut(slot)
	}
	c.expectHealthy(2)
}

func TestARestoreOfEveryNodeShutsOutThoseThatJoinedLater(t *testing.T) {
	tier.Long(t)
	for _, recoveredMeanwhile := range []bool{false, true} {
		t.Run(fmt.Sprint("recovered meanwhile ", recoveredMeanwhile), func(t *testing.T) {
			c := start(t, 1)
			c.run(0, insertOrder)
			restore := func(snapshot *vfs.MemFS) {
				c.RestoreFiles(0, snapshot)
				c.Restart(0)
				c.recover(0)
			}
			c.Stop(0)
			snapshot := c.CopyDisk(0)
			if recoveredMeanwhile {
				restore(c.CopyDisk(0))
			} else {
				c.Restart(0)
			}
			later := c.Add()
			c.AwaitReplication()
			c.Crash(0, later)
			restore(snapshot)
			c.expectShutOut(later)
			c.expectHealthy(0)
		})
	}
}

// To the lost nodes, the survivor is only down.
func TestALostMajorityThatRebootsAndMeetsNoRecoveredNodeTakesNoWrites(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	// Nodes that were only isolated could still hear of the recovery in a handshake.
	c.Crash(0, 1)
	c.recover(2, 1, 2)
	c.Crash(2)
	c.Restart(0)
	c.Restart(1)
	// That is longer than a timeout would be.
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if _, err := c.Connect(0).Exec(t.Context(), insertOrder); err == nil {
			t.Fatal("the lost nodes have acknowledged a write")
		}
	}
	c.Await(0, "waits for node 3", "SELECT problem FROM shoal.nodes WHERE node_id = 1")
}
