package storage

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
)

// Pebble frees what is deleted only when it compacts that, and it compacts only as more is written. A node with
// a full disk writes nothing. So the store counts what it deletes, and asks for the compactions itself.

const (
	// A run of keys is compacted once it has lost leastFreedBytes, and one in freedShare of its size or one in
	// roomShare of the free disk. Until then its deletions only take more room.
	leastFreedBytes, freedShare, roomShare = 1 << 20, 8, 64
	// wholeRun is what a run has lost if all of it is deleted.
	wholeRun = math.MaxInt32 << 16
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
	// wake has room for one signal.
	wake chan struct{}
}

// offer is for a deletion that has been committed.
func (c *compactor) offer(from, end []byte, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.freed == nil {
		c.freed = map[runBounds]int64{}
	}
	run := runBounds{string(from), string(end)}
	if c.freed[run] = min(c.freed[run]+bytes, wholeRun); c.freed[run] >= leastFreedBytes {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

// freedRows holds the bytes of deleted rows, by the prefix of their keys.
type freedRows map[string]int64

// add leaves out the store's own tables, whose rows are small, and come and go all the time. Staged writes are large.
func (f freedRows) add(key []byte, bytes int) {
	if table := keyspace.TableOfRow(key); table < keyspace.LayerBit || table == keyspace.StagedTable {
		f[string(key[:keyspace.RowPrefixLength])] += int64(len(key) + bytes)
	}
}

func (c *compactor) offerRows(freed freedRows, span keys.Span) {
	for prefix, bytes := range freed {
		from, end := keyspace.Bounds([]byte(prefix), span)
		c.offer(from, end, bytes)
	}
}

// compactFreed runs until the store closes.
func (s *Store) compactFreed() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s.scrubbing.Go(func() {
		<-s.closing
		cancel()
	})
	for {
		select {
		case <-s.compactor.wake:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(compactionPause):
		case <-ctx.Done():
			return
		}
		if err := s.compactDue(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("cannot free the disk that deleted data takes", "error", err)
		}
	}
}

func (s *Store) compactDue(ctx context.Context) error {
	c := &s.compactor
	c.mu.Lock()
	freed := maps.Clone(c.freed)
	c.mu.Unlock()
	for run, bytes := range freed {
		if bytes < leastFreedBytes || s.Err() != nil {
			continue
		}
		size, err := s.diskUsage([]byte(run.from), []byte(run.end))
		if err != nil {
			return err
		}
		if usage, err := s.options.FS.GetDiskUsage(s.options.Dir); bytes < int64(size)/freedShare && (err != nil || bytes < int64(usage.AvailBytes/roomShare)) {
			continue
		}
		c.mu.Lock()
		delete(c.freed, run)
		c.mu.Unlock()
		if size < leastFreedBytes/freedShare {
			continue
		}
		if err := s.compactRun(ctx, []byte(run.from), []byte(run.end)); err != nil {
			if errors.Is(err, errPutOff) {
				c.offer([]byte(run.from), []byte(run.end), wholeRun)
				continue
			}
			return err
		}
	}
	return nil
}

// diskUsage estimates what the keys from from up to end take in Pebble's tables. Pebble's own
// EstimateDiskUsage races with its compactions, over the totals that both cache beside the tables.
func (s *Store) diskUsage(from, end []byte) (total uint64, _ error) {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(from, end), pebble.WithApproximateSpanBytes())
	for _, level := range levels {
		for i := range level {
			total += level[i].ApproximateSpanBytes
		}
	}
	return total, err
}

// compactRun goes a few of the lowest tables at a time, so that each piece makes room for the next.
func (s *Store) compactRun(ctx context.Context, from, end []byte) error {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(from, end))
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
			if err := s.db.Compact(ctx, from, last, false); err != nil {
				return err
			}
			from, size = append(bytes.Clone(last), 0), 0
		}
	}
	if bytes.Compare(from, end) >= 0 {
		return nil
	}
	return s.db.Compact(ctx, from, end, false)
}
