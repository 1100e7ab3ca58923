package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble frees what is deleted only when it compacts that, and it compacts only as more is written. A node with
// a full disk writes nothing. So the store counts what it deletes, and asks for the compactions itself.

const (
	// LeastFreedBytes is what a run of keys must lose to be compacted, and also one in freedShare of its size or one
	// in roomShare of the free disk. Until then its deletions only take more room.
	LeastFreedBytes       = 1 << 20
	freedShare, roomShare = 8, 64
	// WholeRun is what a run has lost if all of it is deleted.
	WholeRun = math.MaxInt32 << 16
	// compactionBytes is how much of a run is compacted at once. A piece needs its room twice until it is done.
	compactionBytes = 8 << 20
	// compactionPause lets the deletions of neighbouring ranges gather.
	compactionPause = time.Second
)

type runBounds struct{ from, end string }

// compactor holds how many bytes have been deleted from some runs of keys. Any goroutine may call it.
type compactor struct {
	mu    sync.Mutex
	freed map[runBounds]int64
	// unerased says that something has been deleted since the last EraseFreed began.
	unerased atomic.Bool
	// wake has room for one signal.
	wake chan struct{}
}

// NoteFreed is for a deletion that has been committed.
func (d *DB) NoteFreed(from, end []byte, bytes int64) {
	c := &d.compactor
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.freed == nil {
		c.freed = map[runBounds]int64{}
	}
	c.unerased.Store(true)
	run := runBounds{string(from), string(end)}
	if c.freed[run] = min(c.freed[run]+bytes, WholeRun); c.freed[run] >= LeastFreedBytes {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

// compactFreed runs until the store closes.
func (d *DB) compactFreed() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	d.tending.Go(func() {
		<-d.closing
		cancel()
	})
	erase := time.NewTicker(cmp.Or(d.options.ErasePeriod, firstErase))
	defer erase.Stop()
	for {
		compact := d.compactWorthwhile
		select {
		case <-d.compactor.wake:
		case <-erase.C:
			compact = d.EraseFreed
			erase.Reset(cmp.Or(d.options.ErasePeriod, erasePeriod))
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(compactionPause):
		case <-ctx.Done():
			return
		}
		if err := compact(ctx); err != nil && ctx.Err() == nil {
			d.options.Logger.Warn("cannot free the disk that deleted data takes", "error", err)
		}
	}
}

func (d *DB) compactAll(ctx context.Context) error { return d.compactDue(ctx, true) }

func (d *DB) compactWorthwhile(ctx context.Context) error { return d.compactDue(ctx, false) }

func (d *DB) compactDue(ctx context.Context, all bool) error {
	c := &d.compactor
	c.mu.Lock()
	freed := maps.Clone(c.freed)
	c.mu.Unlock()
	for run, bytes := range freed {
		if !all && bytes < LeastFreedBytes || d.Err() != nil {
			continue
		}
		size, err := d.Usage([]byte(run.from), []byte(run.end))
		if err != nil {
			return err
		}
		if usage, err := d.options.FS.GetDiskUsage(d.options.Dir); !all && bytes < int64(size)/freedShare && (err != nil || bytes < int64(usage.AvailBytes/roomShare)) {
			continue
		}
		c.mu.Lock()
		delete(c.freed, run)
		c.mu.Unlock()
		if !all && size < LeastFreedBytes/freedShare {
			d.NoteFreed([]byte(run.from), []byte(run.end), 0)
			continue
		}
		if err := d.compactRun(ctx, []byte(run.from), []byte(run.end)); err != nil {
			if d.NoteFreed([]byte(run.from), []byte(run.end), WholeRun); !errors.Is(err, errPutOff) {
				return err
			}
		}
	}
	return nil
}

// Usage estimates what the keys from from up to end take in Pebble's tables. Pebble's own
// EstimateDiskUsage races with its compactions, over the totals that both cache beside the tables.
func (d *DB) Usage(from, end []byte) (total uint64, _ error) {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(from, end), pebble.WithApproximateSpanBytes())
	for _, level := range levels {
		for i := range level {
			total += level[i].ApproximateSpanBytes
		}
	}
	return total, err
}

// compactRun goes a few of the lowest tables at a time, so that each piece makes room for the next.
func (d *DB) compactRun(ctx context.Context, from, end []byte) error {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(from, end))
	if err != nil {
		return err
	}
	var lowest []pebble.SSTableInfo
	// The tables of the first level overlap.
	for _, level := range levels[1:] {
		if len(level) > 0 {
			lowest = level
		}
	}
	size := uint64(0)
	for i := range len(lowest) - 1 {
		last := lowest[i].Largest.UserKey
		if size += lowest[i].Size; size >= compactionBytes && bytes.Compare(from, last) < 0 && bytes.Compare(last, end) < 0 {
			if err := d.Compact(ctx, from, last, false); err != nil {
				return err
			}
			from, size = append(bytes.Clone(last), 0), 0
		}
	}
	if bytes.Compare(from, end) >= 0 {
		return nil
	}
	return d.Compact(ctx, from, end, false)
}
