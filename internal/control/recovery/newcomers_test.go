package recovery_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
)

func TestAReplacementThatWaitsToJoinDoesNotStopARecovery(t *testing.T) {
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
