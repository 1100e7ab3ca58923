package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/wire"
)

// ExpiryStep returns how much time's readings are deleted at once, at most. A step rewrites one
// partition. If it would be longer than one, partitions go whole instead, each in its turn.
func ExpiryStep(retention time.Duration) time.Duration { return retention / 16 }

// Expire frees the disk that archived readings before cutoff take, once there are enough
// of them. From then on views hide those readings, whatever cutoff they are given. It
// goes by time and not by range, so splits and moves do not concern it. It may take long.
// Any one goroutine may call it, and calling it often is cheap.
func (s *Store) Expire(ctx context.Context, cutoff int64, retention time.Duration) error {
	p := diskPin(everything)
	if err := s.pins.add(p, nil); err != nil {
		return err
	}
	defer s.pins.remove(p)
	// Statements that are running, or about to, have slightly earlier cutoffs.
	step := ExpiryStep(retention).Microseconds()
	cutoff -= min(step, time.Minute.Microseconds())
	s.pins.each(everything, func(view *pin) { cutoff = min(cutoff, view.cutoff) })
	if step >= 1<<partitionShift {
		cutoff, step = partitionStart(cutoff), 1<<partitionShift
	}
	if cutoff <= s.expired.Load() || uint64(cutoff-s.expired.Load()) < uint64(step) {
		return nil
	}
	j := newJob(nil)
	s.raiseExpired(j, cutoff)
	// A view that opened in the last instant may count on what is about to go.
	s.pins.each(everything, func(view *pin) {
		if view.cutoff < cutoff {
			view.revoked.Store(true)
		}
	})
	if err := s.writer.submit(j)(); err != nil {
		return err
	}
	return s.eachPrefix([]byte{kindBlock}, tablePrefixLength, func(_ *pebble.Iterator, table []byte) error {
		return s.expireTable(ctx, table, cutoff)
	})
}

// Expired returns the time below which readings are gone, or math.MinInt64.
func (s *Store) Expired() int64 { return s.expired.Load() }

// raiseExpired makes new views hide the readings before a time, and has j save that.
func (s *Store) raiseExpired(j *job, time int64) {
	for old := s.expired.Load(); old < time; old = s.expired.Load() {
		if s.expired.CompareAndSwap(old, time) {
			j.fills = append(j.fills, func(batch *pebble.Batch) error {
				s.setSettings(batch)
				return nil
			})
		}
	}
}

func (s *Store) setSettings(batch *pebble.Batch) {
	set(batch, []byte{kindStore}, wire.AppendInt([]byte{formatVersion}, s.expired.Load()))
}

// expireTable drops the partitions before the cutoff's, and that one's blocks that end
// before it.
func (s *Store) expireTable(ctx context.Context, table []byte, cutoff int64) error {
	partition := binary.BigEndian.AppendUint32(table[:len(table):len(table)], partitionOf(cutoff))
	j := newJob(nil)
	err := j.batch.DeleteRange(table, partition, nil)
	end := prefixEnd(partition)
	if cutoff == partitionStart(cutoff) {
		end = partition
	}
	err = errors.Join(err, s.each(partition, end, func(key, _ []byte) error {
		if blockTime(key) < cutoff {
			remove(j.batch, key)
		}
		if j.batch.Len() < chunkBytes {
			return ctx.Err()
		}
		j.durable = false
		wait := s.writer.submit(j)
		j = newJob(nil)
		return wait()
	}))
	if err = errors.Join(err, s.writer.submit(j)()); err != nil {
		return err
	}
	return s.db.Compact(ctx, table, end, false)
}
