package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

func TestANewNodeWaitsForTheRepairOfHistoryAfterARestartToo(t *testing.T) {
	t.Parallel()
	var last *node.Config
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { last = config })
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Stop(2)
	disk := c.CopyDisk(2)
	if err := disk.RemoveAll(nodetest.SegmentsDir); err != nil {
		t.Fatal(err)
	}
	var mended atomic.Bool
	config := *last
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !mended.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, nodetest.SegmentsDir) {
			return syscall.EMFILE
		}
		return nil
	}))
	lacking, err := node.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = lacking.Abort() }() // Its disk is thrown away.
	c.Await(0, "2 of 3 copies", "SELECT DISTINCT problem FROM shoal.segments")
	slot := c.Add()
	for restarts := range 2 {
		c.Eventually(func(ctx context.Context) error {
			err := c.Node(slot).Ready(ctx)
			if err == nil {
				t.Fatalf("it is ready after %d restarts, though history lacks a copy", restarts)
			} else if !strings.Contains(err.Error(), "yet to be made") {
				return fmt.Errorf("it waits for something else: %w", err)
			}
			return nil
		})
		c.Crash(slot)
		c.Restart(slot)
	}
	mended.Store(true)
	c.Eventually(c.Node(slot).Ready)
}
