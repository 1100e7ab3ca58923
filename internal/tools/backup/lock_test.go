package backup

import (
	"cmp"
	"context"
	"io"
	"syscall"
	"testing"

	"shoal/internal/system/objects"
)

// unconfirmed stores each object, and then lets outcome say how the Put ends.
type unconfirmed struct {
	objects.Store
	outcome func(context.Context) error
}

func (u unconfirmed) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	return cmp.Or(u.Store.Put(ctx, name, data, size), u.outcome(ctx))
}

func TestABackupThatEndsAsItStartsLeavesNoLock(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	failed := func(context.Context) error { return syscall.EIO }
	interrupted := func(ctx context.Context) error {
		interrupt()
		return ctx.Err()
	}
	for _, outcome := range []func(context.Context) error{failed, interrupted} {
		store, err := objects.Open(t.TempDir(), nil)
		if err != nil {
			t.Fatal(err)
		}
		_, failure := lockForBackup(ctx, unconfirmed{store, outcome})
		if left, err := store.List(t.Context(), locksDir); failure == nil || err != nil || len(left) > 0 {
			t.Errorf("it ended with %v, and left %v: %v", failure, left, err)
		}
	}
}
