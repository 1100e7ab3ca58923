package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// target is a column, as the keys of its archived blocks name it.
type target struct {
	line   *group.Line
	layout *group.Layout
	table  catalog.TableID
	sensor string
}

// appendSeriesKey appends what the keys of one device's blocks in a partition share.
func (t target) appendSeriesKey(dst []byte, partition uint32, name string) []byte {
	dst = binary.BigEndian.AppendUint32(keyspace.AppendTablePrefix(dst, t.table), partition)
	return wire.AppendBytes(t.line.AppendDevice(dst, name), t.sensor)
}

// rollups returns the target that names the column's rollups.
func (t target) rollups() target {
	t.table = keyspace.RollupTable(t.table)
	return t
}

// eachPrefix visits the distinct prefixes of one length among the keys that start with
// stem. A visit may move the iterator.
func (s *Store) eachPrefix(stem []byte, length int, visit func(*pebble.Iterator, []byte) error) error {
	return s.iterate(stem, keyspace.PrefixEnd(stem), func(iterator *pebble.Iterator) error {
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

// eachRun visits the runs of a span's keys that are not empty, under the prefixes of
// one length that start with stem. The iterator is at the run's first key.
func (s *Store) eachRun(stem []byte, length int, span keys.Span, visit func(at *pebble.Iterator, from, end []byte) error) error {
	return s.eachPrefix(stem, length, func(iterator *pebble.Iterator, prefix []byte) error {
		if from, end := keyspace.Bounds(prefix, span); iterator.SeekGE(from) && bytes.Compare(iterator.Key(), end) < 0 {
			return visit(iterator, from, end)
		}
		return iterator.Error()
	})
}
