package storage

import (
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStartThatCannotReadAFileDeletesNothing(t *testing.T) {
	saved := threePlants(t)
	reads := []errorfs.OpKind{errorfs.OpOpen, errorfs.OpList, errorfs.OpStat, errorfs.OpFileStat, errorfs.OpFileRead, errorfs.OpFileReadAt}
	for nth, failed := int64(1), true; failed; nth++ {
		var left atomic.Int64
		disk := saved.CrashClone(vfs.CrashCloneCfg{})
		s := must(openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains(reads, op.Kind) && left.Add(-1) == 0 {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.ENOMEM}
			}
			return nil
		})), "data"))
		left.Store(nth)
		_, _ = s.Recover()
		failed = left.Swap(0) <= 0
		_ = s.Close()
		found := recoverAll(t, disk)
		for plant := range 3 {
			expectWhole(t, found[plant])
		}
	}
}
