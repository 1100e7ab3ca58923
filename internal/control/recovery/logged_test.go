package recovery_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/control/meta"
	"shoal/internal/control/recovery"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// The survivor cannot tell whether the others committed the entry, and the node joined.
func TestANodeThatOnlyTheMetaLogKnowsOfMustBeNamed(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	c.run(0, insertOrder)
	var leader topology.NodeID
	var lost []topology.NodeID
	// A leader that has noticed the cut takes no entry, so this may need another try.
	c.Eventually(func(ctx context.Context) error {
		for slot := range 3 {
			c.SetFaults(slot, fault.Plan{})
		}
		for slot := range 3 {
			c.expectCount(slot, "work_orders", 1)
		}
		if err := c.Connect(0).QueryRow(ctx, "SELECT leader FROM shoal.ranges WHERE range_id = $1", topology.MetaRange).Scan(&leader); err != nil {
			return err
		}
		lost = slices.DeleteFunc([]topology.NodeID{1, 2, 3}, func(id topology.NodeID) bool { return id == leader })
		c.SetFaults(int(leader)-1, fault.Plan{DropTo: lost, DropFrom: lost})
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = c.Node(int(leader)-1).Meta().Register(brief, meta.Node{Folder: "new", Node: topology.Node{Machine: "new", PeerAddress: "new.invalid:7402"}})
		plan, err := c.order(int(leader)-1, recovery.Order{Lost: lost})
		if err == nil || !strings.Contains(err.Error(), "node 4 at new.invalid:7402 may have joined") {
			return fmt.Errorf("the order gave %+v, %w", plan, err)
		}
		return nil
	})
	survivor := int(leader) - 1
	c.Crash(int(lost[0])-1, int(lost[1])-1)
	c.SetFaults(survivor, fault.Plan{})
	if plan, err := c.apply(survivor, lost...); err == nil {
		t.Fatalf("the order was applied: %+v", plan)
	}
	c.recover(survivor, append(lost, 4)...)
	c.expectCount(survivor, "work_orders", 1)
}
