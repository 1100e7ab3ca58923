package node_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

// unreplaceable refuses to rename anything over some paths.
type unreplaceable struct {
	vfs.FS
	paths []string
}

func (u unreplaceable) Rename(from, to string) error {
	if slices.Contains(u.paths, to) {
		return syscall.EBADMSG
	}
	return u.FS.Rename(from, to)
}

func TestANodeWithADamagedInodeOfASmallFileGetsReady(t *testing.T) {
	t.Parallel()
	paths := []string{"node/clock", "node/meta", "node/view", "node/identity", "node/anchor", "node/lock"}
	var last *node.Config
	c := nodetest.Start(t, 3, func(config *node.Config) { last = config })
	c.Stop(2)
	config := *last
	config.FS = errorfs.Wrap(unreplaceable{c.CopyDisk(2), paths}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(paths, op.Path) {
			return syscall.EBADMSG
		}
		return nil
	}))
	damaged, err := node.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := damaged.Close(); err != nil {
			t.Error(err)
		}
	}()
	if c.Eventually(damaged.Ready); damaged.ID() != 3 {
		t.Errorf("it has become node %d", damaged.ID())
	}
}
