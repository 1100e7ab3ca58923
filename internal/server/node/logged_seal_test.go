package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"shoal/internal/control/recovery"
	"shoal/internal/control/segments"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/storage/segment"
	"shoal/internal/system/fault"
	"shoal/internal/values/topology"
)

func TestARecoverysPlanListsALostSegmentThatOnlyTheLogNames(t *testing.T) {
	t.Parallel()
	const id = topology.FirstDeviceRange
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	var order recovery.Order
	var leader topology.NodeID
	absent := segment.NewID()
	// A leader that has noticed the cut takes no entry, so this may need another try.
	c.Eventually(func(ctx context.Context) error {
		for slot := range 3 {
			c.SetFaults(slot, fault.Plan{})
		}
		c.AwaitReplication()
		if err := c.Connect(0).QueryRow(ctx, "SELECT leader FROM shoal.ranges WHERE range_id = $1", id).Scan(&leader); err != nil {
			return err
		}
		host := c.Node(int(leader) - 1).Host()
		local := host.LookupID(id)
		added := segments.LiveEntries(local.Data)[:1]
		added[0].ID = absent
		seal := (&command.Sealing{Kind: command.Seal, Span: local.Range.Span, Added: added}).Encode(nil)
		order.Lost = slices.DeleteFunc([]topology.NodeID{1, 2, 3}, func(id topology.NodeID) bool { return id == leader })
		c.SetFaults(int(leader)-1, fault.Plan{DropTo: order.Lost, DropFrom: order.Lost})
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _, outcome := host.Write(brief, replica.Proposal{Range: id, Command: seal})
		logged, err := host.Unapplied(ctx, id)
		if err == nil && !slices.ContainsFunc(logged.Writes, func(w []byte) bool { return slices.Equal(w, seal) }) {
			return fmt.Errorf("the seal is not in the log: %w", outcome)
		}
		return err
	})
	c.Crash(int(order.Lost[0])-1, int(order.Lost[1])-1)
	var plan recovery.Plan
	c.Eventually(func(ctx context.Context) (err error) {
		plan, err = recovery.Send(ctx, network, c.Node(int(leader)-1).Addresses().Peer, order)
		return err
	})
	if !slices.ContainsFunc(plan.LostHistory, func(l recovery.LostHistory) bool { return l.ID == absent.String() }) {
		t.Errorf("the plan gives up %v, and not %s", plan.LostHistory, absent)
	}
}
