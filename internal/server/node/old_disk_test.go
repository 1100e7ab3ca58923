package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestAnOldDiskRejoinsThoughEveryNodeThatItKnowsHasBeenReplaced(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	first := c.CopyDisk(2)
	for _, slot := range []int{2, 0, 1} {
		c.Stop(slot)
		c.RestoreFiles(slot, vfs.NewCrashableMem())
		c.Restart(slot)
		c.AwaitReplication()
		c.Eventually(c.Node(slot).Ready)
	}
	c.Stop(2)
	c.RollBackVolume(2, first)
	c.Restart(2)
	c.AwaitReplication()
	c.Eventually(c.Node(2).Ready)
}
