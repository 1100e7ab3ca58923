package storage

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A volatile range wants history once it has missed missesToWant reads within missesWithin, if those
	// were one in leastMissedShare of the store's reads. A range that is only warm waits until its
	// misses have cost about as much as a pull does.
	missesToWant                    = 32
	missesWithin                    = 8 * time.Second
	leastMissedShare, missesPerPull = 8, 4096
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
	mu   sync.Mutex
	last [missesToWant]miss
	// count is of those since the last pull ended.
	count int
}

type miss struct {
	from int64
	at   time.Time
	// reads is the store's count of them by then.
	reads int64
}

func (m *misses) add(from, reads int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last[m.count%missesToWant] = miss{from, time.Now(), reads}
	m.count++
}

func (m *misses) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count = 0
}

// reach reports whether the misses are worth a pull of history, and returns a time
// that such reads seldom pass. Each pull costs its source a pass over all the sensors, so one should be enough.
func (m *misses) reach() (from int64, worthwhile bool) {
	// The later half of the misses tells how far windows differ, whatever a few long ones ask for.
	const spreads, mostExtra = 2, int64(8 * time.Hour / time.Microsecond)
	m.mu.Lock()
	defer m.mu.Unlock()
	first, last := m.last[m.count%missesToWant], m.last[(m.count+missesToWant-1)%missesToWant]
	if m.count < missesToWant || time.Since(first.at) > missesWithin ||
		m.count < missesPerPull && last.reads-first.reads > leastMissedShare*missesToWant {
		return 0, false
	}
	sorted := m.last
	slices.SortFunc(sorted[:], func(a, b miss) int { return cmp.Compare(a.from, b.from) })
	median := sorted[missesToWant/2-1].from
	extra := spreads * int64(min(uint64(sorted[missesToWant-1].from-median), uint64(mostExtra/spreads)))
	return max(median, math.MinInt64+extra) - extra, true
}

// NeedsHistory reports whether the reads of a volatile store's range keep reaching back past what it
// holds. Its History then wants the blocks from where they usually start, and not all of them, so an
// hour's windows on a line with a year of readings cost an hour's worth. Any goroutine may call it.
func (r *Range) NeedsHistory() bool {
	h := &r.history
	h.mu.Lock()
	defer h.mu.Unlock()
	// The last gap is the whole of what the snapshot left out, and one before it is the part that is being pulled.
	if len(h.gaps) != 1 || h.wantsAll {
		return len(h.gaps) > 0
	}
	from, worthwhile := h.misses.reach()
	if !worthwhile || from >= h.heldFrom() {
		return false
	}
	h.wantsAll = from <= math.MinInt64+2*historyGrid
	if !h.wantsAll {
		part := h.gaps[0]
		part.since, part.from = from-(from%historyGrid+historyGrid)%historyGrid, nil
		h.gaps = []gap{part, h.gaps[0]}
	}
	return true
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
