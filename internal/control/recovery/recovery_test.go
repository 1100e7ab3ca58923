package recovery_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/topology"
)

func TestOneNodeOfThreeBringsTheClusterBack(t *testing.T) {
	c := nodetest.Start(t, 3)
	run := func(slot int, statement string) {
		t.Helper()
		c.Eventually(func(ctx context.Context) error {
			_, err := c.Connect(slot).Exec(ctx, statement)
			return err
		})
	}
	expectOrders := func(slot, want int) {
		t.Helper()
		var count int
		c.Eventually(func(ctx context.Context) error {
			return c.Connect(slot).QueryRow(ctx, "SELECT count(*) FROM work_orders").Scan(&count)
		})
		if count != want {
			t.Fatalf("counted %d work orders, want %d", count, want)
		}
	}
	run(0, "INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', 1)")
	// A node answers from its own replica, so the survivor has the row.
	expectOrders(2, 1)
	c.Crash(0, 1)

	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	send := func(apply bool, lost ...topology.NodeID) (recovery.Plan, error) {
		return recovery.Send(t.Context(), network, c.Node(2).Addresses().Peer, recovery.Order{Lost: lost, Apply: apply})
	}
	for _, wrong := range [][]topology.NodeID{{1}, {1, 2, 3}, {1, 2, 90_000}} {
		if _, err := send(true, wrong...); err == nil {
			t.Fatalf("an order that named %v was obeyed", wrong)
		}
	}
	for _, apply := range []bool{false, true} {
		if plan, err := send(apply, 1, 2); err != nil || len(plan.Revive) != 3 || !plan.RestartClock || plan.Gone != nil {
			t.Fatalf("with apply %v: %+v, %v", apply, plan, err)
		}
	}
	expectOrders(2, 1)
	run(2, "INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', 2)")

	c.Restart(0)
	<-c.Node(0).Failed()
	if !errors.Is(c.Node(0).Err(), node.ErrRemoved) {
		t.Fatalf("a lost node that returned ended with %v", c.Node(0).Err())
	}
	c.Crash(0)
	c.Add()
	added := c.Add()
	c.AwaitReplication()
	c.Crash(2)
	expectOrders(added, 2)
}
