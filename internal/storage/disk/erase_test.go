package disk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
)

const deletedName, liveName = "a row that must go", "a row that stays"

func rowKey(name string) []byte {
	return keyspace.RowID{Table: 1, Device: keys.Device("p", "l", "d"), Key: name}.DiskKey(1)
}

func openIn(t *testing.T, files vfs.FS) *DB {
	check(t, files.MkdirAll("data", 0o700))
	return must(Open(Options{FS: files, Dir: "data", Logger: slog.New(slog.DiscardHandler)}))
}

// withDeletedRow returns a database whose lowest table has two rows, of which one is deleted. That counts as some bytes.
func withDeletedRow(t *testing.T, files vfs.FS, freed int64) *DB {
	d := openIn(t, files)
	added, removed := d.NewBatch(), d.NewBatch()
	Set(added, rowKey(deletedName), []byte(deletedName))
	Set(added, rowKey(liveName), []byte(liveName))
	Remove(removed, rowKey(deletedName))
	check(t, errors.Join(d.Commit(added, pebble.Sync), d.Compact(t.Context(), []byte{0}, []byte{0xff}, false), d.Commit(removed, pebble.Sync)))
	d.NoteFreed(rowKey("a"), rowKey("b"), freed)
	return d
}

// expectErased closes a database.
func expectErased(t *testing.T, d *DB) {
	t.Helper()
	if live, deleted := must(d.Lookup(rowKey(liveName))), must(d.Lookup(rowKey(deletedName))); string(live) != liveName || deleted != nil {
		t.Errorf("the rows are %q and %q", live, deleted)
	}
	d.StopUpkeep()
	check(t, d.Close())
	for _, name := range must(d.options.FS.List("data/pebble")) {
		file := must(d.options.FS.Open("data/pebble/" + name))
		if bytes.Contains(must(io.ReadAll(file)), []byte(deletedName)) {
			t.Errorf("%s has the deleted row", name)
		}
		check(t, file.Close())
	}
}

func TestAStoreThatRunsOnlyForMinutesErases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := withDeletedRow(t, vfs.NewMem(), 1)
		time.Sleep(2 * time.Minute)
		expectErased(t, d)
	})
}

func TestARunThatWasTooSmallToCompactIsStillErased(t *testing.T) {
	d := withDeletedRow(t, vfs.NewMem(), WholeRun)
	check(t, errors.Join(d.compactWorthwhile(t.Context()), d.EraseFreed(t.Context())))
	expectErased(t, d)
}

func TestARunWhoseCompactionFailedIsStillErased(t *testing.T) {
	d := withDeletedRow(t, vfs.NewMem(), 1)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_ = d.compactAll(ended) // It fails, unless Pebble is done before it notices.
	check(t, d.EraseFreed(t.Context()))
	expectErased(t, d)
}

func TestAPowerCutAtAnyMomentOfErasingLosesNothingAndKeepsNothing(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var mu sync.Mutex
	var cuts []vfs.FS
	take := func() (all []vfs.FS) {
		mu.Lock()
		defer mu.Unlock()
		all, cuts = cuts, nil
		return all
	}
	d := withDeletedRow(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		// Before a folder's sync, any of its new names may be missing.
		tries := map[errorfs.OpKind]int{errorfs.OpFileSync: 6, errorfs.OpFileSyncData: 1, errorfs.OpCreate: 1, errorfs.OpRemove: 1}
		for range tries[op.Kind] {
			cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), 1)
	take()
	check(t, d.EraseFreed(t.Context()))
	expectErased(t, d)
	for _, cut := range take() {
		d = openIn(t, cut)
		check(t, d.EraseFreed(t.Context()))
		expectErased(t, d)
	}
}
