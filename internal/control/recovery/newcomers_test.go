package recovery_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/meta"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/system/wait"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

func TestAReplacementThatWaitsToJoinDoesNotStopARecovery(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var config node.Config
	c := scene{nodetest.Start(t, 3, func(each *node.Config) { config = *each }), t}
	c.run(0, insertOrder)
	c.expectCount(2, "work_orders", 1)
	c.Crash(0, 1)

	survivor := c.Node(2).Addresses().Peer
	config.FS, config.Join, config.Machine = vfs.NewMem(), []string{survivor}, "new"
	config.Faults, config.Logger = new(fault.Injector), slog.New(slog.DiscardHandler)
	// Slow syncs stretch the time in which it is a member, and does not answer yet.
	config.Faults.Set(fault.Plan{SyncDelayMillis: 100})
	started := make(chan *node.Node, 1)
	go func() {
		replacement, _ := node.Start(t.Context(), config)
		started <- replacement
	}()
	t.Cleanup(func() {
		if replacement := <-started; replacement != nil {
			_ = replacement.Abort()
		}
	})
	c.Eventually(func(context.Context) error {
		plan, err := c.apply(2, 1, 2)
		if strings.Contains(plan.Failure, "node 4") {
			t.Fatalf("the recovery stopped: %s", plan.Failure)
		}
		if err == nil && plan.Failure != "" {
			err = errors.New(plan.Failure)
		}
		return err
	})
	c.expectCount(2, "work_orders", 1)
}

func TestAReplacementThatDiedBeforeItWasAdmittedDoesNotStopARecovery(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	c.run(0, insertOrder)
	c.expectCount(2, "work_orders", 1)
	dead := meta.Node{Folder: "new", Node: topology.Node{Machine: "new", PeerAddress: c.Node(0).Addresses().Peer}}
	c.Crash(0, 1)

	// Its request is still open when the meta range comes back.
	survivor := c.Node(2).Meta()
	ctx, cancel := context.WithCancel(t.Context())
	var admitting sync.WaitGroup
	defer admitting.Wait()
	defer cancel()
	admitting.Go(func() {
		for wait.Sleep(ctx, time.Millisecond) {
			if survivor.View().Era != 0 && survivor.Register(ctx, dead) == nil {
				return
			}
		}
	})
	c.Eventually(func(context.Context) error {
		// An order that comes after the node has joined must name it.
		lost := []topology.NodeID{1, 2, 4}[:len(survivor.View().Nodes)-1]
		plan, err := c.apply(2, lost...)
		if strings.Contains(plan.Failure, "node 4") {
			t.Fatalf("the recovery stopped: %s", plan.Failure)
		}
		if err == nil && plan.Failure != "" {
			err = errors.New(plan.Failure)
		}
		return err
	})
	c.expectCount(2, "work_orders", 1)
}
