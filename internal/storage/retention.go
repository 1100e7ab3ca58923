package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// ExpiryStep returns how much time's readings are deleted at once. A step rewrites one
// partition. If it would be longer than one, partitions go whole instead.
func ExpiryStep(retention time.Duration) time.Duration {
	return min(retention/16, time.Microsecond<<keyspace.PartitionShift)
}

// ExpiryPoint rounds a cutoff down to where a step of a retention ends.
func ExpiryPoint(cutoff int64, retention time.Duration) int64 {
	step := max(ExpiryStep(retention).Microseconds(), 1)
	return cutoff - (cutoff%step+step)%step
}

// expiredTimes holds, for each series table that has one, the time below which its readings may
// have been deleted. Under its keyspace.LayerTable is the stamp of the newest deletion that has been
// purged. It is immutable once published.
type expiredTimes map[catalog.TableID]int64

func (x expiredTimes) of(table catalog.TableID) int64 {
	if time, ok := x[table]; ok {
		return time
	}
	return math.MinInt64
}

func (x expiredTimes) append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(x))
	for _, table := range slices.Sorted(maps.Keys(x)) {
		dst = wire.AppendInt(wire.AppendUint(dst, table), x[table])
	}
	return dst
}

func readExpiredTimes(in *wire.Reader) expiredTimes {
	x := expiredTimes{}
	for range in.Count() {
		table := catalog.TableID(in.Uint())
		x[table] = in.Int()
	}
	return x
}

// Expire frees the disk that a series table's archived readings before cutoff take. From then
// on, a view that asks for earlier times fails with ErrTooOld. It goes by time and not by
// range, so splits and moves do not concern it. It may take long. Any one goroutine may call it.
func (s *Store) Expire(ctx context.Context, table catalog.TableID, cutoff int64) error {
	p := diskPin(keyspace.Everything)
	if err := s.pins.add(p, nil); err != nil {
		return err
	}
	defer s.pins.remove(p)
	j := newJob(nil)
	s.raiseExpired(j, expiredTimes{table: cutoff})
	err := s.writer.submit(j)()
	for _, id := range keyspace.BlockTables(table) {
		if err == nil {
			err = s.expireBlocks(ctx, keyspace.AppendTablePrefix(nil, id), cutoff)
		}
	}
	return err
}

// noteExpired is raiseExpired for an applier. Its range's next save stores the time, as every save does.
func (s *Store) noteExpired(table catalog.TableID, time int64) {
	if time > s.expired.Load().of(table) {
		s.showExpired(expiredTimes{table: time})
	}
}

// raiseExpired makes views refuse the readings before some times, and has j save that.
func (s *Store) raiseExpired(j *job, times expiredTimes) {
	s.showExpired(times)
	s.saveExpired(j)
}

func (s *Store) showExpired(times expiredTimes) {
	for {
		old, risen := s.expired.Load(), false
		next := maps.Clone(*old)
		for table, time := range times {
			if time > next.of(table) {
				next[table], risen = time, true
			}
		}
		if !risen || s.expired.CompareAndSwap(old, &next) {
			return
		}
	}
}

// saveExpired must be in every job that frees something. That a time is in memory does not mean that it was saved.
func (s *Store) saveExpired(j *job) {
	j.fills = append(j.fills, func(batch *pebble.Batch) error {
		disk.Set(batch, []byte{keyspace.KindExpired}, s.expired.Load().append(nil))
		return nil
	})
}

func (s *Store) loadExpired() error {
	times := expiredTimes{}
	record, err := s.db.Lookup([]byte{keyspace.KindExpired})
	in := wire.NewReader(record)
	if record != nil {
		times = readExpiredTimes(&in)
	}
	s.expired.Store(&times)
	return errors.Join(err, in.Err(), s.loadAnyTable())
}

// checkUnexpired fails if the times that the view last asked of a table may have been deleted,
// or purged after its stamp. A deletion is announced first, so an iterator that was opened before the check is whole.
func (v *View) checkUnexpired(table catalog.TableID) error {
	expired, table := *v.store.expired.Load(), keyspace.LayerOwner(table)
	if len(expired) > 0 && (v.from < expired.of(table) || v.isPurged(table)) {
		return ErrTooOld
	}
	return nil
}

// isPurged reports whether readings of a table that the view should show may have been deleted for good.
func (v *View) isPurged(table catalog.TableID) bool {
	return v.stamp < topology.Stamp((*v.store.expired.Load())[keyspace.LayerTable(table)])
}

// expireBlocks drops the partitions before the cutoff's, and that one's blocks that end
// before it.
func (s *Store) expireBlocks(ctx context.Context, table []byte, cutoff int64) error {
	partition := binary.BigEndian.AppendUint32(slices.Clip(table), keyspace.PartitionOf(cutoff))
	end := keyspace.PrefixEnd(partition)
	if cutoff == keyspace.PartitionStart(cutoff) {
		end = partition
	}
	found := false
	err := s.db.Iterate(table, end, func(iterator *pebble.Iterator) error {
		found = iterator.First()
		return nil
	})
	if !found {
		return err
	}
	j, task := newJob(nil), s.options.CPU.Background(ctx)
	err = j.batch.DeleteRange(table, partition, nil)
	err = errors.Join(err, s.db.Each(partition, end, func(key, _ []byte) error {
		if keyspace.BlockTime(key) < cutoff {
			disk.Remove(j.batch, key)
		}
		if j.batch.Len() < chunkBytes {
			return task.Yield()
		}
		task.Pause()
		j.durable = false
		wait := s.writer.submit(j)
		j = newJob(nil)
		return wait()
	}))
	task.Pause()
	if err = errors.Join(err, s.writer.submit(j)()); err != nil {
		return err
	}
	return s.db.Compact(ctx, table, end, false)
}
