package storage

import (
	"context"
	"errors"
	"time"

	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/storage/writer"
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

// Expire frees the disk that a series table's archived readings before cutoff take. From then
// on, a view that asks for earlier times fails with ErrTooOld. It goes by time and not by
// range, so splits and moves do not concern it. It may take long. Any one goroutine may call it.
func (s *Store) Expire(ctx context.Context, table catalog.TableID, cutoff int64) error {
	p := diskPin(keyspace.Everything)
	if err := s.pins.add(p, nil); err != nil {
		return err
	}
	defer s.pins.remove(p)
	j := writer.NewJob(nil)
	s.raiseExpired(j, expiry.Times{table: cutoff})
	err := s.writer.Submit(j)()
	for _, id := range keyspace.BlockTables(table) {
		if err == nil {
			err = s.old.ExpireBlocks(ctx, keyspace.AppendTablePrefix(nil, id), cutoff)
		}
	}
	return err
}

// Expired returns the time before which a table's readings can no longer be read here.
func (s *Store) Expired(table catalog.TableID) int64 { return s.expired.Load().Of(table) }

// noteExpired is raiseExpired for an applier. Its range's next save stores the time, as every save does.
func (s *Store) noteExpired(table catalog.TableID, time int64) {
	if time > s.expired.Load().Of(table) {
		s.expired.Raise(expiry.Times{table: time})
	}
}

// raiseExpired makes views refuse the readings before some times, and has j save that.
func (s *Store) raiseExpired(j *writer.Job, times expiry.Times) {
	s.expired.Raise(times)
	s.saveExpired(j)
}

// saveExpired must be in every job that frees something. That a time is in memory does not mean that it was saved.
func (s *Store) saveExpired(j *writer.Job) { j.Fills = append(j.Fills, s.expired.Save) }

func (s *Store) loadExpired() error {
	times := expiry.Times{}
	record, err := s.db.Lookup([]byte{keyspace.KindExpired})
	in := wire.NewReader(record)
	if record != nil {
		times = expiry.Read(&in)
	}
	s.expired.Store(&times)
	return errors.Join(err, in.Err(), legacy.LoadAnyTable(s.db, &s.expired))
}

// checkUnexpired fails if the times that the view last asked of a table may have been deleted,
// or purged after its stamp. A deletion is announced first, so an iterator that was opened before the check is whole.
func (v *View) checkUnexpired(table catalog.TableID) error {
	expired, table := *v.store.expired.Load(), keyspace.LayerOwner(table)
	if len(expired) > 0 && (v.from < expired.Of(table) || v.isPurged(table)) {
		return ErrTooOld
	}
	return nil
}

// isPurged reports whether readings of a table that the view should show may have been deleted for good.
func (v *View) isPurged(table catalog.TableID) bool { return v.stamp < v.store.purgedThrough(table) }

func (s *Store) purgedThrough(table catalog.TableID) topology.Stamp {
	return topology.Stamp((*s.expired.Load())[keyspace.LayerTable(table)])
}
