// Package legacy keeps the history that releases up to 0.3.0 left in Pebble, until seals have migrated it. A range that is
// wholly sealed uses none of it.
//
// That history is blocks, keyed by device, on every voter. They hold only committed readings and are the same on every
// replica, so they may reach the disk ahead of a save, twice, or from a peer. The package reads them, adds to them, copies
// them to a new voter, and finds and mends their holes.
package legacy

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/chunks"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// Store is the parts of a node's store that its blocks need.
type Store struct {
	Options disk.Options
	Db      *disk.DB
	Writer  *writer.Writer
	Expired *expiry.List
	Closing <-chan struct{}
}

func (s *Store) transfer() *cpu.Task { return s.Options.CPU.Background(context.Background()) }

func (s *Store) raiseExpired(j *writer.Job, times expiry.Times) {
	s.Expired.Raise(times)
	j.Fills = append(j.Fills, s.Expired.Save)
}

// Range is the range that a History is of. Any goroutine may call it.
type Range interface {
	// Contents returns what the range has published.
	Contents() Contents
	// SealedSince returns the keys of a span that the range has sealed, or its successors have.
	SealedSince(keys.Span) keyspace.Runs
	// WithBlocks gives use an iterator that has all of a span's blocks, unless the range has ended.
	WithBlocks(span keys.Span, use func(*pebble.Iterator) error) error
	// EachArchived visits a span's sensors that have archived blocks and are not migrated.
	EachArchived(*cpu.Task, keys.Span, func(Archived) error) error
}

// Contents is a range's at one moment.
type Contents struct {
	Groups group.Index
	Tables []catalog.TableID
	Sealed *sealed.State
	// Appends rises with each write of readings. Of two replicas, the one with more has all of the other's.
	Appends uint64
}

// Archived is a slot of a column.
type Archived struct {
	Sensor
	Column series.Snapshot
	Slot   series.Slot
	// Blocks returns an iterator that has all that are written by now, and Dead the times that are deleted from the sensor.
	Blocks func() (*pebble.Iterator, error)
	Dead   func() (corrections.DeadTimes, error)
}

// flush has an archive take the blocks that a fold of each column would give it. between follows each group.
func (c Contents) flush(to *Archiver, archive series.Archive, state *sealed.State, between func()) (leaving []series.Snapshot) {
	var w series.Writer
	for _, e := range c.Groups {
		for _, t := range e.Layout.Load().Tables() {
			for i, column := range t.Columns {
				// The layout is loaded after the snapshot, so that it names all of its slots.
				snapshot := column.Snapshot()
				to.Point(state, e.Line, e.Layout.Load(), t.ID, t.Sensors[i])
				if w.Flush(snapshot, e.Line.Phase(t.Sensors[i]), archive); snapshot.Leaving() {
					leaving = append(leaving, snapshot)
				}
			}
		}
		between()
	}
	return leaving
}

// ExpireBlocks drops the partitions before the cutoff's, and that one's blocks that end
// before it.
func (s *Store) ExpireBlocks(ctx context.Context, table []byte, cutoff int64) error {
	partition := binary.BigEndian.AppendUint32(slices.Clip(table), keyspace.PartitionOf(cutoff))
	end := keyspace.PrefixEnd(partition)
	if cutoff == keyspace.PartitionStart(cutoff) {
		end = partition
	}
	found := false
	err := s.Db.Iterate(table, end, func(iterator *pebble.Iterator) error {
		found = iterator.First()
		return nil
	})
	if !found {
		return err
	}
	j, task := writer.NewJob(nil), s.Options.CPU.Background(ctx)
	err = j.Batch.DeleteRange(table, partition, nil)
	err = errors.Join(err, s.Db.Each(partition, end, func(key, _ []byte) error {
		if keyspace.BlockTime(key) < cutoff {
			disk.Remove(j.Batch, key)
		}
		if j.Batch.Len() < chunks.Bytes {
			return task.Yield()
		}
		task.Pause()
		j.Durable = false
		wait := s.Writer.Submit(j)
		j = writer.NewJob(nil)
		return wait()
	}))
	task.Pause()
	if err = errors.Join(err, s.Writer.Submit(j)()); err != nil {
		return err
	}
	return s.Db.Compact(ctx, table, end, false)
}
