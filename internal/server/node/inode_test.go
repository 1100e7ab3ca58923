package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// unreplaceable refuses to rename some paths, or anything over them.
type unreplaceable struct {
	vfs.FS
	paths []string
}

func (u unreplaceable) Rename(from, to string) error {
	if slices.Contains(u.paths, to) || slices.Contains(u.paths, from) {
		return syscall.EBADMSG
	}
	return u.FS.Rename(from, to)
}

func (u unreplaceable) RemoveAll(dir string) error {
	for _, path := range u.paths {
		if _, err := u.Stat(path); err == nil && strings.HasPrefix(path, dir+"/") {
			return syscall.EBADMSG
		}
	}
	return u.FS.RemoveAll(dir)
}

func withDamagedInodes(disk vfs.FS, paths []string) vfs.FS {
	return errorfs.Wrap(unreplaceable{disk, paths}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(paths, op.Path) {
			return syscall.EBADMSG
		}
		return nil
	}))
}

func TestANodeWithADamagedInodeOfASmallFileGetsReady(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	paths := []string{"node/clock", "node/meta", "node/view", "node/identity", "node/anchor", "node/lock"}
	var last *node.Config
	c := nodetest.Start(t, 3, func(config *node.Config) { last = config })
	c.Stop(2)
	config := *last
	config.FS = withDamagedInodes(c.CopyDisk(2), paths)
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

func TestANodeWithDamagedInodesOfBothIdentitiesJoinsAsANewOne(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	paths := []string{"node/clock", "node/identity", "node/identity.spare"}
	var last *node.Config
	c := nodetest.Start(t, 3, func(config *node.Config) { last = config })
	c.Stop(2)
	config := *last
	config.FS = withDamagedInodes(c.CopyDisk(2), paths)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- node.Run(ctx, config) }()
	defer func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}()
	c.Await(0, "1", "SELECT count(*) FROM shoal.nodes WHERE node_id = 4 AND state = 'live'")
}

func TestANodeStartsWithDamagedInodesOfFilesThatNothingNeeds(t *testing.T) {
	t.Parallel()
	paths := []string{"node/copies/pebble/MANIFEST-000001", "node/data/recent/00000000ffffffff", "node/log/0000000000000000.seal"}
	var last *node.Config
	c := nodetest.Start(t, 3, func(config *node.Config) { last = config })
	c.Stop(2)
	config, disk := *last, c.CopyDisk(2)
	for _, path := range paths {
		if err := errors.Join(disk.MkdirAll(disk.PathDir(path), 0o700), vfs.Copy(disk, "node/view", path)); err != nil {
			t.Fatal(err)
		}
	}
	config.FS = withDamagedInodes(disk, paths)
	damaged, err := node.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = damaged.Abort() }() // Its disk is a copy.
	c.Eventually(damaged.Ready)
}
