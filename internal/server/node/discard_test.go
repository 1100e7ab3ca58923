package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/server/node"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
)

// filledDisk takes no writes from fill until the node's data is gone, as if that were all it held.
type filledDisk struct {
	*vfs.MemFS
	full, emptied atomic.Bool
	room          atomic.Int64
}

// fill leaves that much for the node's ranges, were it to delete its replicas.
func (d *filledDisk) fill(room int64) {
	d.room.Store(room)
	d.full.Store(true)
}

// GetDiskUsage measures each time, since a node deletes files after it has started. A tenth of a disk is always kept free.
func (d *filledDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if !d.full.Load() {
		return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}, nil
	}
	var held func(path string) int64
	held = func(path string) (bytes int64) {
		if info, err := d.Stat(path); err == nil && !info.IsDir() {
			return info.Size()
		}
		names, _ := d.List(path)
		for _, name := range names {
			bytes += held(d.PathJoin(path, name))
		}
		return bytes
	}
	return vfs.DiskUsage{TotalBytes: uint64(10 * (held("node/data") + held("node/log") - d.room.Load()))}, nil
}

func (d *filledDisk) inject(op errorfs.Op) error {
	switch {
	case op.Kind == errorfs.OpRename && op.Path == "node/data":
		d.emptied.Store(true)
		d.full.Store(false)
	case d.full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt):
		return syscall.ENOSPC
	}
	return nil
}

func TestANodeThatItsOwnDataHasFilledComesBackOnceThatFitsAndIsHeldElsewhere(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			var last *node.Config
			s := startSessions(t, 3, func(c *node.Config) { last = c })
			const insert = "INSERT INTO readings SELECT 'p', 'l', 'd' || n, 's', to_timestamp(i), sin(i * n) FROM generate_series(1, 100) n, generate_series(1, 500) i"
			s.must(s.admin, insert)
			s.Stop(2)

			disk, lines, config := &filledDisk{MemFS: s.CopyDisk(2)}, make(logLines, 1000), *last
			config.FS, config.Logger = errorfs.Wrap(disk, errorfs.InjectorFunc(disk.inject)), slog.New(slog.NewTextHandler(lines, nil))
			// This stands for data that the other nodes have since dropped.
			dropped, err := disk.Create("node/data/dropped", vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = dropped.Write(make([]byte, 8<<20)) // Memory takes every write.
			_ = dropped.Close()
			if restarted {
				disk.fill(100 << 10)
			}
			ctx, stop := context.WithCancel(t.Context())
			ended := make(chan error, 1)
			go func() { ended <- node.Run(ctx, config) }()
			defer func() {
				stop()
				if err := <-ended; err != nil {
					t.Error(err)
				}
			}()
			if !restarted {
				lines.await(t, ended, "msg=started")
				disk.fill(100 << 10)
			}
			s.must(s.admin, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
			lines.await(t, ended, "drop or expire data")

			s.Stop(1)
			disk.fill(4 << 20)
			lines.await(t, ended, "not known to hold all of range")
			if disk.emptied.Load() {
				t.Fatal("the node discarded replicas that did not fit, or that a majority needed")
			}

			s.Restart(1)
			lines.await(t, ended, "discards its replicas")
			lines.await(t, ended, "msg=started")
			s.await(s.admin, "0", "SELECT count(*) FROM shoal.ranges WHERE problem IS NOT NULL")
			s.SetFaults(2, fault.Plan{OwnReplicas: true})
			s.await(s.Connect(2), "50001", "SELECT count(*) FROM readings")
		})
	}
}
