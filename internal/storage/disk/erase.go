package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/keyspace"
)

// A deleted row leaves more than its old versions: undo records have those too, and its key is in its marker, in Pebble's
// tombstones, and in the manifest if a table ever began or ended with it. The key of a rejected reading holds its value.

// erasePeriod is how often all of that is taken off the disk. The first time is sooner, so that restarts cannot keep putting it off.
const erasePeriod, firstErase = 20 * time.Minute, time.Minute

// EraseFreed leaves in no file any of what NoteFreed was told of.
func (d *DB) EraseFreed(ctx context.Context) error {
	if !d.compactor.unerased.Load() {
		return nil
	}
	for _, kind := range []byte{keyspace.KindUnsettled, keyspace.KindUndo} {
		d.NoteFreed([]byte{kind}, []byte{kind + 1}, 0)
	}
	d.compactor.unerased.Store(false)
	for _, step := range []func(context.Context) error{d.flush, d.compactAll, d.dropTombstones, d.awaitElisions, d.renewManifest} {
		if err := step(ctx); err != nil {
			d.compactor.unerased.Store(true)
			return err
		}
	}
	return nil
}

// noteEarlierDeletions allows for the rows that the last run deleted, which only tables above the lowest level can hide.
func (d *DB) noteEarlierDeletions() error {
	d.compactor.unerased.Store(true)
	levels, err := d.SSTables(pebble.WithKeyRangeFilter([]byte{keyspace.KindRow}, []byte{keyspace.KindRow + 1}))
	if err != nil {
		return err
	}
	for _, level := range levels[:len(levels)-1] {
		for i := range level {
			d.NoteFreed(level[i].Smallest.UserKey, endOf(&level[i]), 0)
		}
	}
	return nil
}

func endOf(table *pebble.SSTableInfo) []byte { return append(bytes.Clone(table.Largest.UserKey), 0) }

func (d *DB) flush(ctx context.Context) error {
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		// As in Settle, the log must have a commit.
		return d.Commit(d.NewBatch(), pebble.Sync)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// movedTables returns those that Pebble has moved to the lowest level as they were, with their tombstones.
func (d *DB) movedTables() ([]pebble.SSTableInfo, error) {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter([]byte{keyspace.KindUnsettled}, []byte{keyspace.KindRow + 1}), pebble.WithProperties())
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(levels[len(levels)-1], func(table pebble.SSTableInfo) bool { return table.Properties.NumDeletions == 0 }), nil
}

// dropTombstones rewrites the movedTables. Pebble does so on request only for one that a newer key overlaps.
func (d *DB) dropTombstones(ctx context.Context) error {
	moved, err := d.movedTables()
	for i := 0; i < len(moved) && err == nil; i++ {
		if err = d.writeAgain(moved[i].Smallest.UserKey); err == nil {
			err = d.Compact(ctx, moved[i].Smallest.UserKey, endOf(&moved[i]), false)
		}
	}
	return err
}

// awaitElisions is for when Pebble has dropped one of those by itself, and moved the newer tombstone there in turn.
// It drops a table of only tombstones after some later flush.
func (d *DB) awaitElisions(ctx context.Context) error {
	for pause := time.Millisecond; pause < time.Second; pause *= 2 {
		moved, err := d.movedTables()
		if !slices.ContainsFunc(moved, func(table pebble.SSTableInfo) bool {
			return table.Properties.NumDeletions == table.Properties.NumEntries
		}) {
			return err
		}
		if err := d.addTable(ctx); err != nil {
			return err
		}
		time.Sleep(pause)
	}
	d.compactor.unerased.Store(true)
	return nil
}

func (d *DB) addTable(ctx context.Context) error {
	return errors.Join(d.writeAgain(commitKey(0)), d.flush(ctx))
}

// writeAgain gives a key the value that it has, or deletes it if it has none. That changes nothing, so it needs no number.
func (d *DB) writeAgain(key []byte) error {
	d.chain.mu.Lock()
	defer d.chain.mu.Unlock()
	value, closer, err := d.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return d.Delete(key, pebble.NoSync)
	} else if err != nil {
		return d.ReadFailed(err)
	}
	return errors.Join(d.Set(key, value, pebble.NoSync), closer.Close())
}

// renewManifest has Pebble start two, since it keeps the one before the last. It has no call for that,
// but starts one whenever as many tables have come and gone as it has. Since it does not promise that, this fails if it stops.
func (d *DB) renewManifest(ctx context.Context) (err error) {
	const spareTables = 64
	first, most := d.manifests.Load(), 4*d.Metrics().Total().TablesCount+spareTables
	for added := int64(0); d.manifests.Load() < first+2 && err == nil; added++ {
		if added == most {
			return fmt.Errorf("the store has kept its manifest through %d new tables, so that may still name deleted keys", added)
		}
		err = d.addTable(ctx)
	}
	return err
}
