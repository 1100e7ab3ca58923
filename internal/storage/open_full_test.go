package storage

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
)

// Opening flushes what Pebble's log holds, and Pebble tries that again until it works.
func TestOpeningOnAFullDiskFailsAndLosesNothing(t *testing.T) {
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
