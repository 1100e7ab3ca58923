package disk

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
)

// peakFS notes the most that Pebble's tables have taken.
type peakFS struct {
	vfs.FS
	peak *atomic.Int64
}

func (f peakFS) tableBytes() (total int64) {
	names, _ := f.List("data/pebble")
	for _, name := range names {
		if info, err := f.Stat("data/pebble/" + name); err == nil && filepath.Ext(name) == ".sst" {
			total += info.Size()
		}
	}
	return total
}

func (f peakFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.peak.Store(max(f.peak.Load(), f.tableBytes()))
	return f.FS.Create(name, category)
}

func TestFreeingPartOfATableNeedsNoRoomForAllTheRest(t *testing.T) {
	files := peakFS{vfs.NewMem(), new(atomic.Int64)}
	check(t, files.MkdirAll("data", 0o700))
	s := must(Open(Options{FS: files, Dir: "data", Logger: slog.New(slog.DiscardHandler)}))
	defer s.Close()
	defer s.StopUpkeep()
	from, end := keyspace.Bounds(keyspace.RowPrefix(99, 1), keys.Span{Start: keys.Min, End: keys.Max})
	key := func(i int) []byte { return append(from[:len(from):len(from)], 1, byte(i>>8), byte(i)) }
	const rows, rowBytes = 20_000, 10_000
	for i := range rows {
		check(t, s.Set(key(i), make([]byte, rowBytes), nil))
	}
	check(t, s.Compact(t.Context(), from, end, false))
	for i := 0; i < rows; i += 4 {
		check(t, s.Delete(key(i), nil))
	}
	s.TestOnlyWaitForCleaning()
	files.peak.Store(0)
	s.compactor.freed = map[runBounds]int64{{string(from), string(end)}: WholeRun}
	check(t, s.compactWorthwhile(t.Context()))
	const mostLeft = rows * rowBytes * 8 / 10
	if peak, left := files.peak.Load(), s.Metrics().Total().TablesSize; peak > rows*rowBytes*13/10 || left > mostLeft {
		t.Fatalf("tables of %d bytes grew to %d, and ended at %d", rows*rowBytes, peak, left)
	}
	// Pebble's own readers may hold the replaced tables a little longer.
	for files.tableBytes() > mostLeft {
		time.Sleep(10 * time.Millisecond)
	}
}
