package storage

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// The first byte of each key in Pebble. docs/internals/formats/storage.md has the rest.
const (
	kindStore     = 'a'
	kindRange     = 'b'
	kindMissing   = 'c'
	kindCommit    = 'd'
	kindExpired   = 'e'
	kindChecked   = 'f'
	kindDamaged   = 'g'
	kindHole      = 'h'
	kindAhead     = 'i'
	kindUnsettled = 'q'
	kindRow       = 'r'
	kindBlock     = 't'
	kindUndo      = 'u'
	kindSpare     = 'z'
)

// Keys of rows and blocks have a prefix of fixed length, and then a device's key. So
// a span is one run of keys under each prefix.
const (
	shelfPrefixLength = 1 + 8
	rowPrefixLength   = shelfPrefixLength + 4
	tablePrefixLength = 1 + 4
	blockPrefixLength = tablePrefixLength + 4
	timeLength        = 8
)

// partitionShift divides blocks by the time of their last reading, into partitions of
// about 19 hours. Compaction leaves past partitions alone, and retention drops them
// whole.
const partitionShift = 36

// requestTable is the row table that holds the records of requests.
const requestTable catalog.TableID = math.MaxUint32

// rollupTable returns the number under which a series table's rollups are kept. To all
// but their reader and writer, they are the blocks of another table.
func rollupTable(table catalog.TableID) catalog.TableID { return table | 1<<31 }

// blockTables lists the numbers under which a series table keeps blocks.
func blockTables(table catalog.TableID) []catalog.TableID {
	return []catalog.TableID{table, rollupTable(table), layerTable(table), rollupTable(layerTable(table))}
}

// shelf sets apart one copy of some devices' rows. A snapshot is received onto a new
// shelf, so that installing it moves no rows.
type shelf uint64

func rangeKey(kind byte, id topology.RangeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, uint64(id))
}

func shelfPrefix(kind byte, s shelf) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), kind), uint64(s))
}

func rowPrefix(s shelf, table catalog.TableID) []byte {
	return binary.BigEndian.AppendUint32(shelfPrefix(kindRow, s), uint32(table))
}

// rowID names a row.
type rowID struct {
	table  catalog.TableID
	device keys.Key
	key    string
}

func (id rowID) diskKey(s shelf) []byte { return id.appendDiskKey(nil, s) }

func (id rowID) appendDiskKey(dst []byte, s shelf) []byte {
	dst = slices.Grow(dst, rowPrefixLength+len(id.device)+len(id.key))
	return append(append(append(dst, rowPrefix(s, id.table)...), id.device...), id.key...)
}

// parseRowKey undoes rowID.diskKey. The device is empty if the key is malformed.
func parseRowKey(key []byte) rowID {
	if len(key) < rowPrefixLength {
		return rowID{}
	}
	rest := string(key[rowPrefixLength:])
	n := deviceLength(rest)
	return rowID{catalog.TableID(binary.BigEndian.Uint32(key[shelfPrefixLength:])), keys.Key(rest[:n]), rest[n:]}
}

// withKind returns a copy of a key with another first byte.
func withKind(kind byte, key []byte) []byte { return append([]byte{kind}, key[1:]...) }

func appendTablePrefix(dst []byte, table catalog.TableID) []byte {
	return binary.BigEndian.AppendUint32(append(dst, kindBlock), uint32(table))
}

// orderedTime maps times to unsigned numbers in the same order.
func orderedTime(time int64) uint64 { return uint64(time) ^ 1<<63 }

func partitionOf(time int64) uint32 { return uint32(orderedTime(time) >> partitionShift) }

func partitionStart(time int64) int64 { return time >> partitionShift << partitionShift }

// target is a column, as the keys of its archived blocks name it.
type target struct {
	line   *line
	layout *layout
	table  catalog.TableID
	sensor string
}

// appendSeriesKey appends what the keys of one device's blocks in a partition share.
func (t target) appendSeriesKey(dst []byte, partition uint32, name string) []byte {
	dst = binary.BigEndian.AppendUint32(appendTablePrefix(dst, t.table), partition)
	return wire.AppendBytes(t.line.appendDevice(dst, name), t.sensor)
}

// rollups returns the target that names the column's rollups.
func (t target) rollups() target {
	t.table = rollupTable(t.table)
	return t
}

func appendTime(dst []byte, time int64) []byte {
	return binary.BigEndian.AppendUint64(dst, orderedTime(time))
}

func blockPartition(key []byte) uint32 { return binary.BigEndian.Uint32(key[tablePrefixLength:]) }

func blockTime(key []byte) int64 {
	return int64(binary.BigEndian.Uint64(key[len(key)-timeLength:]) ^ 1<<63)
}

// deviceLength returns the length of the device's key that s starts with, or 0.
func deviceLength(s string) (length int) {
	if strings.HasPrefix(s, string(keys.Global)) {
		return len(keys.Global)
	}
	for range 3 {
		end := strings.IndexByte(s[length:], 0)
		if end < 0 {
			return 0
		}
		length += end + 1
	}
	return length
}

// appendBound appends a span's bound in a form that also orders rightly against
// devices' keys that have more after them.
func appendBound(dst []byte, bound keys.Key) []byte {
	n := deviceLength(string(bound))
	if n == 0 || n == len(bound) {
		return append(dst, bound...)
	}
	dst = append(dst, bound[:n]...)
	dst[len(dst)-1]++
	return dst
}

// bounds returns the run of a span's keys under a prefix.
func bounds(prefix []byte, span keys.Span) (from, end []byte) {
	prefix = slices.Clip(prefix)
	return appendBound(prefix, span.Start), appendBound(prefix, span.End)
}

// prefixEnd returns the lowest key above all that start with prefix.
func prefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// eachPrefix visits the distinct prefixes of one length among the keys that start with
// stem. A visit may move the iterator.
func (s *Store) eachPrefix(stem []byte, length int, visit func(*pebble.Iterator, []byte) error) error {
	return s.iterate(stem, prefixEnd(stem), func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; {
			if len(iterator.Key()) < length {
				return wire.ErrMalformed
			}
			prefix := bytes.Clone(iterator.Key()[:length])
			if err := visit(iterator, prefix); err != nil {
				return err
			}
			valid = iterator.SeekGE(prefixEnd(prefix))
		}
		return nil
	})
}

// eachRun visits the runs of a span's keys that are not empty, under the prefixes of
// one length that start with stem. The iterator is at the run's first key.
func (s *Store) eachRun(stem []byte, length int, span keys.Span, visit func(at *pebble.Iterator, from, end []byte) error) error {
	return s.eachPrefix(stem, length, func(iterator *pebble.Iterator, prefix []byte) error {
		if from, end := bounds(prefix, span); iterator.SeekGE(from) && bytes.Compare(iterator.Key(), end) < 0 {
			return visit(iterator, from, end)
		}
		return iterator.Error()
	})
}
