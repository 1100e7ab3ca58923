package node_test

import (
	"context"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

// unreplaceable refuses to rename anything over a path.
type unreplaceable struct {
	vfs.FS
	path string
}

func (u unreplaceable) Rename(from, to string) error {
	if to == u.path {
		return syscall.EBADMSG
	}
	return u.FS.Rename(from, to)
}

// This is a known issue, so the test is expected to fail. The clock's file has one name, and a damaged inode cannot be replaced.
func TestANodeWhoseClockFileHasADamagedInodeGetsReady(t *testing.T) {
	t.Parallel()
	const path = "node/clock"
	var last *node.Config
	c := nodetest.Start(t, 3, func(config *node.Config) { last = config })
	c.Stop(2)
	config := *last
	config.FS = errorfs.Wrap(unreplaceable{c.CopyDisk(2), path}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == path {
			return syscall.EBADMSG
		}
		return nil
	}))
	damaged, err := node.Start(t.Context(), config)
	if err == nil {
		defer func() { _ = damaged.Abort() }() // Its disk may have failed.
		c.Eventually(func(ctx context.Context) error {
			if err = damaged.Err(); err != nil {
				return nil
			}
			return damaged.Ready(ctx)
		})
	}
	if err != nil {
		t.Skipf("expected to fail: %v", err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
