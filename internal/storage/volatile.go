package storage

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A volatile range wants history once it has missed missesToWant reads within missesWithin.
	missesToWant = 8
	missesWithin = 2 * time.Second
	// historyGrid rounds the time from which it does, so that its peers mostly want the same.
	historyGrid = int64(15 * time.Minute / time.Microsecond)
)

// SizeByPlace divides Size's bytes into recent readings, and the rows and history on disk. Any goroutine may call it.
func (r *Range) SizeByPlace() (recentBytes, diskBytes int64) {
	diskBytes = r.pebbleBytes.Load()
	return r.Size().Bytes - diskBytes, diskBytes
}

// misses holds the last reads that reached back past a range's history. Any goroutine may use it.
type misses struct {
	mu    sync.Mutex
	from  [missesToWant]int64
	at    [missesToWant]time.Time
	count int
}

func (m *misses) add(from int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.from[m.count%missesToWant], m.at[m.count%missesToWant] = from, time.Now()
	m.count++
}

// usual returns the time that half of them reached back to, and one that such reads seldom pass, if they
// are recent. Each pull of history costs its source a pass over all the sensors, so one should be enough.
func (m *misses) usual() (median, farthest int64, recent bool) {
	// The later half of the misses tells how far windows differ, whatever a few long ones ask for.
	const spreads, mostExtra = 3, int64(8 * time.Hour / time.Microsecond)
	m.mu.Lock()
	defer m.mu.Unlock()
	sorted := m.from
	slices.Sort(sorted[:])
	median = sorted[missesToWant/2-1]
	extra := spreads * int64(min(uint64(sorted[missesToWant-1]-median), uint64(mostExtra/spreads)))
	return median, max(median, math.MinInt64+extra) - extra, m.count >= missesToWant && time.Since(m.at[m.count%missesToWant]) < missesWithin
}

// NeedsHistory reports whether the reads of a volatile store's range keep reaching back past what it
// holds. Its History then wants the blocks from where they usually start, and not all of them, so an
// hour's windows on a line with a year of readings cost an hour's worth. Any goroutine may call it.
func (r *Range) NeedsHistory() bool {
	h := &r.history
	median, from, recent := h.misses.usual()
	if !recent || median >= h.heldFrom() {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	// The last gap is the whole of what the snapshot left out.
	if len(h.gaps) == 1 && from > math.MinInt64+2*historyGrid {
		part := h.gaps[0]
		part.since, part.from = from-(from%historyGrid+historyGrid)%historyGrid, nil
		h.gaps = []gap{part, h.gaps[0]}
	}
	return len(h.gaps) > 0
}

// heldFrom returns the time from which the range has every archived reading.
func (h *history) heldFrom() int64 {
	if h.Complete() {
		return math.MinInt64
	}
	if from := h.partFrom.Load(); from != nil {
		return *from
	}
	return math.MaxInt64
}

// unsyncedFS is the disk of a volatile store.
type unsyncedFS struct{ vfs.FS }

func (f unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return unsyncedFile{file}, err
}

func (f unsyncedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	return unsyncedFile{dir}, err
}

func (f unsyncedFS) Unwrap() vfs.FS { return f.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return true, nil }
