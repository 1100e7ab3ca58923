package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

type scene struct {
	*nodetest.Cluster
	t *testing.T
}

func start(t *testing.T, nodes int) scene {
	t.Parallel()
	return scene{nodetest.Start(t, nodes), t}
}

func (c scene) run(slot int, statement string) {
	c.t.Helper()
	connection := c.Connect(slot)
	c.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, statement)
		return err
	})
}

func (c scene) expectCount(slot int, table string, want int) {
	c.t.Helper()
	var count int
	connection := c.Connect(slot)
	c.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT count(*) FROM "+table).Scan(&count)
	})
	if count != want {
		c.t.Fatalf("counted %d in %s, want %d", count, table, want)
	}
}

func (c scene) apply(slot int, lost ...topology.NodeID) (recovery.Plan, error) {
	return c.order(slot, recovery.Order{Lost: lost, Apply: true})
}

func (c scene) order(slot int, order recovery.Order) (recovery.Plan, error) {
	network := c.dial()
	defer network.Close()
	return recovery.Send(c.t.Context(), network, c.Node(slot).Addresses().Peer, order)
}

func (c scene) dial() *transport.Transport {
	return transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
}

// recover repeats the order while nodes are starting or too slow, as an operator would.
func (c scene) recover(slot int, lost ...topology.NodeID) {
	c.t.Helper()
	c.Eventually(func(context.Context) error {
		plan, err := c.apply(slot, lost...)
		if err == nil && plan.Failure != "" {
			return fmt.Errorf("stopped: %s", plan.Failure)
		}
		return err
	})
}

const insertOrder = "INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', 1) ON CONFLICT DO NOTHING"

func TestANodeWhoseDiskHasFailedIsNotTakenToHoldNothing(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	c.SetFaults(0, fault.Plan{Isolate: true})
	c.run(1, insertOrder)
	c.Crash(2)
	c.SetFaults(1, fault.Plan{DiskFull: true})
	<-c.Node(1).Failed()
	c.SetFaults(0, fault.Plan{})
	c.Eventually(func(context.Context) error {
		plan, err := c.apply(0, 3)
		if len(plan.Revive) > 0 {
			t.Fatalf("ranges were revived: %+v", plan)
		}
		// Node 2's replicas go on, and are listed, until their next write.
		if err == nil || !strings.Contains(err.Error(), "node 2 cannot tell what it holds") {
			return fmt.Errorf("the order gave %+v, %w", plan, err)
		}
		return nil
	})
	c.Crash(1)
	c.Restart(1)
	c.Vouch(1)
	c.expectCount(0, "work_orders", 1)
}

func TestTheClockRestartsWhenASurvivingKeeperHasForgotten(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	c.run(0, insertOrder)
	c.expectCount(0, "work_orders", 1)
	c.Crash(1, 2)
	c.RestoreFiles(1, c.CopyDisk(1))
	c.Restart(1)
	c.recover(0, 3)
	c.expectCount(0, "work_orders", 1)
}

func TestAClockThatWasSealedWithNoSuccessorIsRestarted(t *testing.T) {
	c := start(t, 3)
	c.run(0, insertOrder)
	clock := c.Node(0).Meta().Clock()
	c.Eventually(func(ctx context.Context) error {
		_, err := clock.Seal(ctx, clock.Keepers())
		return err
	})
	c.recover(0)
	c.expectCount(1, "work_orders", 1)
}

func TestARecoveredCatalogPassesEveryIDAndVersionThatWasLost(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	c.SetFaults(2, fault.Plan{Isolate: true})
	c.run(0, "CREATE TABLE IF NOT EXISTS lost (id int PRIMARY KEY)")
	lost := c.Node(0).Meta().Catalog()
	c.Crash(0, 1)
	c.SetFaults(2, fault.Plan{})
	c.recover(2, 1, 2)
	c.run(2, "CREATE TABLE IF NOT EXISTS fresh (id int PRIMARY KEY)")
	if now := c.Node(2).Meta().Catalog(); now.Tables["fresh"].ID < lost.NextTableID || now.Version <= lost.Version {
		t.Fatalf("a new table has id %d at version %d, and the lost one had %d at %d", now.Tables["fresh"].ID, now.Version, lost.Tables["lost"].ID, lost.Version)
	}
}

func TestOfTwoOrdersAtOnceOnlyOneRevivesEachRange(t *testing.T) {
	c := start(t, 3)
	c.run(0, insertOrder)
	// Only a refusal shows that two orders met, so the loss is repeated until there is one.
	c.Eventually(func(context.Context) error {
		c.AwaitReplication()
		for slot := range 3 {
			c.expectCount(slot, "work_orders", 1)
		}
		c.Crash(0, 1, 2)
		for slot := range 3 {
			c.RestoreFiles(slot, c.CopyDisk(slot))
			c.Restart(slot)
		}
		if !c.recoverTwiceAtOnce() {
			return errors.New("no order was refused while another revived ranges")
		}
		return nil
	})
	c.expectCount(0, "work_orders", 1)
	network := c.dial()
	defer network.Close()
	if err := recovery.HaltUnclaimed(t.Context(), network, c.Node(0).Addresses().Peer); err == nil || !strings.Contains(err.Error(), "another recovery") {
		t.Errorf("a step of an order that has not claimed the node gave %v", err)
	}
}

// recoverTwiceAtOnce repeats a pair of orders until one ends. It reports whether one was refused for another that revived ranges.
func (c scene) recoverTwiceAtOnce() (refused bool) {
	revivals := map[topology.RangeID]int{}
	c.Eventually(func(context.Context) error {
		var plans [2]recovery.Plan
		var failures [2]error
		var orders sync.WaitGroup
		for i := range plans {
			orders.Go(func() { plans[i], failures[i] = c.apply(1 + i) })
		}
		orders.Wait()
		for _, survivor := range slices.Concat(plans[0].Revive, plans[1].Revive) {
			revivals[survivor.Range.ID]++
		}
		for i, plan := range plans {
			refused = refused || len(plan.Revive) > 0 && sqlstate.Is(failures[1-i], pgerrcode.ObjectInUse)
			if failures[i] == nil && plan.Failure == "" {
				return nil
			}
		}
		return fmt.Errorf("neither order ended: %+v, %w", plans, errors.Join(failures[:]...))
	})
	for id, count := range revivals {
		if count != 1 {
			c.t.Errorf("range %d was revived %d times", id, count)
		}
	}
	return refused
}
