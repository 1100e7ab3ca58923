package storage

import (
	"errors"
	"math"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
)

// Opening flushes what Pebble's log holds, and Pebble tries that again until it works.
func TestOpeningOnAFullDiskFailsAndLosesNothing(t *testing.T) {
	tier.Long(t)
	disk := vfs.NewMem()
	store := must(openOn(disk, "data"))
	check(t, await(func(done func(error)) {
		store.Create(statemachine.Part{ID: 3, Span: keys.Span{Start: keys.Min, End: keys.Max}}, done)
	}))
	check(t, store.Close())

	opened := make(chan error, 1)
	go func() {
		_, err := openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && filepath.Ext(op.Path) == ".sst" {
				return syscall.ENOSPC
			}
			return nil
		})), "data")
		opened <- err
	}()
	select {
	case err := <-opened:
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Fatalf("opening gave %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("opening never ends")
	}
	store = must(openOn(disk, "data"))
	if ranges := must(store.Recover()); len(ranges) != 1 {
		t.Errorf("%d ranges are left", len(ranges))
	}
	check(t, store.Close())
}

func TestAFolderThatCannotBeListedFailsTheOpeningAndNothingElse(t *testing.T) {
	saved := vfs.NewCrashableMem()
	r := newWhole(t, saved)
	appendReadings(r, 1, steady(deviceA, epoch, 5000))
	check(t, save(r))
	for nth := int64(1); ; nth++ {
		var lists atomic.Int64
		disk := saved.CrashClone(vfs.CrashCloneCfg{})
		store, err := openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case op.Kind == errorfs.OpList && lists.Add(1) == nth:
				time.Sleep(5 * time.Millisecond)
				return syscall.EIO
			case op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == ".sst":
				// Pebble is then still reading its new table.
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})), "data")
		if err == nil {
			check(t, store.Close())
		} else if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
			t.Fatalf("with listing %d refused, opening gave %v", nth, err)
		}
		if count, err := countFrom(reopen(t, disk)[0], 1, math.MinInt64); err != nil || count != 5000 {
			t.Fatalf("after listing %d was refused, %d readings are left: %v", nth, count, err)
		}
		if lists.Load() < nth {
			return
		}
	}
}
