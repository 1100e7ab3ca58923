package disk

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Lookup returns a copy of a key's value, or nil if there is none.
func (d *DB) Lookup(key []byte) ([]byte, error) {
	value, closer, err := d.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// Seek is get through an iterator.
func Seek(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) || !bytes.Equal(iterator.Key(), key) {
		return nil, iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	return bytes.Clone(value), err
}

// Iterate runs use with an iterator over the keys from from up to end.
func (d *DB) Iterate(from, end []byte, use func(*pebble.Iterator) error, filters ...pebble.BlockPropertyFilter) error {
	iterator, err := d.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end, PointKeyFilters: filters})
	if err != nil {
		return err
	}
	return errors.Join(use(iterator), iterator.Close())
}

// Each visits the keys from from up to end, and stops at the first error.
func (d *DB) Each(from, end []byte, visit func(key, value []byte) error, filters ...pebble.BlockPropertyFilter) error {
	return d.Iterate(from, end, walk((*pebble.Iterator).First, (*pebble.Iterator).Next, visit), filters...)
}

func (d *DB) eachBackward(from, end []byte, visit func(key, value []byte) error) error {
	return d.Iterate(from, end, walk((*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit))
}

func walk(start, step func(*pebble.Iterator) bool, visit func(key, value []byte) error) func(*pebble.Iterator) error {
	return func(iterator *pebble.Iterator) error {
		for valid := start(iterator); valid; valid = step(iterator) {
			value, err := iterator.ValueAndErr()
			if err == nil {
				err = visit(iterator.Key(), value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// EachPrefix visits the distinct prefixes of one length among the keys that start with
// stem. A visit may move the iterator.
func (d *DB) EachPrefix(stem []byte, length int, visit func(*pebble.Iterator, []byte) error) error {
	return d.Iterate(stem, keyspace.PrefixEnd(stem), func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; {
			if len(iterator.Key()) < length {
				return wire.ErrMalformed
			}
			prefix := bytes.Clone(iterator.Key()[:length])
			if err := visit(iterator, prefix); err != nil {
				return err
			}
			valid = iterator.SeekGE(keyspace.PrefixEnd(prefix))
		}
		return nil
	})
}

// EachRun visits the runs of a span's keys that are not empty, under the prefixes of
// one length that start with stem. The iterator is at the run's first key.
func (d *DB) EachRun(stem []byte, length int, span keys.Span, visit func(at *pebble.Iterator, from, end []byte) error) error {
	return d.EachPrefix(stem, length, func(iterator *pebble.Iterator, prefix []byte) error {
		if from, end := keyspace.Bounds(prefix, span); iterator.SeekGE(from) && bytes.Compare(iterator.Key(), end) < 0 {
			return visit(iterator, from, end)
		}
		return iterator.Error()
	})
}

// Set and remove add to a batch. That can fail only for batches with an index, and
// the store makes none.
func Set(batch *pebble.Batch, key, value []byte) { _ = batch.Set(key, value, nil) }

// Remove is like Set.
func Remove(batch *pebble.Batch, key []byte) { _ = batch.Delete(key, nil) }

// DeleteRuns deletes a span's keys under the prefixes of one length that start with stem.
func (d *DB) DeleteRuns(stem []byte, length int, span keys.Span) error {
	batch := d.NewBatch()
	var deleted keyspace.Runs
	err := d.EachRun(stem, length, span, func(_ *pebble.Iterator, from, end []byte) error {
		deleted = append(deleted, keyspace.RunOf(from, end)...)
		return batch.DeleteRange(from, end, nil)
	})
	err = errors.Join(err, d.Commit(batch, pebble.NoSync))
	for _, run := range deleted {
		d.NoteFreed([]byte(run.Start), []byte(run.End), WholeRun)
	}
	return err
}
