// Package keyspace lays out the keys of a store's Pebble database, and holds every table number that the store
// reserves for itself. docs/internals/formats/storage.md describes the keys and their values.
package keyspace

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// The first byte of each key in Pebble.
const (
	KindStore     = 'a'
	KindRange     = 'b'
	KindMissing   = 'c'
	KindCommit    = 'd'
	KindExpired   = 'e'
	KindChecked   = 'f'
	KindDamaged   = 'g'
	KindHole      = 'h'
	KindAhead     = 'i'
	KindEntries   = 'j'
	KindUnsettled = 'q'
	KindRow       = 'r'
	KindBlock     = 't'
	KindUndo      = 'u'
	KindSpare     = 'z'
)

// Keys of rows and blocks have a prefix of fixed length, and then a device's key. So
// a span is one run of keys under each prefix.
const (
	ShelfPrefixLength = 1 + 8
	RowPrefixLength   = ShelfPrefixLength + 4
	TablePrefixLength = 1 + 4
	BlockPrefixLength = TablePrefixLength + 4
	TimeLength        = 8
)

// PartitionShift divides blocks by the time of their last reading, into partitions of
// about 19 hours. Compaction leaves past partitions alone, and retention drops them
// whole.
const PartitionShift = 36

// Shelf sets apart one copy of some devices' rows. A snapshot is received onto a new
// shelf, so that installing it moves no rows.
type Shelf uint64

// RangeKey returns the key of one of a range's records.
func RangeKey(kind byte, id topology.RangeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, uint64(id))
}

// ShelfPrefix returns what a shelf's keys of one kind start with.
func ShelfPrefix(kind byte, s Shelf) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), kind), uint64(s))
}

// RowPrefix returns what the keys of a table's rows on a shelf start with.
func RowPrefix(s Shelf, table catalog.TableID) []byte {
	return binary.BigEndian.AppendUint32(ShelfPrefix(KindRow, s), uint32(table))
}

// RowID names a row.
type RowID struct {
	Table  catalog.TableID
	Device keys.Key
	Key    string
}

// DiskKey returns the row's key on a shelf.
func (id RowID) DiskKey(s Shelf) []byte { return id.AppendDiskKey(nil, s) }

// AppendDiskKey appends DiskKey.
func (id RowID) AppendDiskKey(dst []byte, s Shelf) []byte {
	dst = slices.Grow(dst, RowPrefixLength+len(id.Device)+len(id.Key))
	return append(append(append(dst, RowPrefix(s, id.Table)...), id.Device...), id.Key...)
}

// SpilledAt names the chain of a row's versions that the one with the given stamp ended.
func (id RowID) SpilledAt(stamp topology.Stamp) RowID {
	key := wire.AppendBytes(binary.BigEndian.AppendUint32(nil, uint32(id.Table)), id.Key)
	return RowID{Table: SpillTable, Device: id.Device, Key: string(binary.BigEndian.AppendUint64(key, uint64(stamp)))}
}

// ParseRowKey undoes RowID.diskKey. The device is empty if the key is malformed.
func ParseRowKey(key []byte) RowID {
	if len(key) < RowPrefixLength {
		return RowID{}
	}
	rest := string(key[RowPrefixLength:])
	n := DeviceLength(rest)
	return RowID{catalog.TableID(binary.BigEndian.Uint32(key[ShelfPrefixLength:])), keys.Key(rest[:n]), rest[n:]}
}

// DeviceOfRow is ParseRowKey for the device alone. It copies no more, since a rejected text is a part of its key.
func DeviceOfRow(key []byte) keys.Key {
	if len(key) < RowPrefixLength {
		return ""
	}
	rest := key[RowPrefixLength:]
	return keys.Key(rest[:DeviceLength(unsafe.String(unsafe.SliceData(rest), len(rest)))])
}

// WithKind returns a copy of a key with another first byte.
func WithKind(kind byte, key []byte) []byte { return append([]byte{kind}, key[1:]...) }

// AppendTablePrefix appends what the keys of a table's blocks start with.
func AppendTablePrefix(dst []byte, table catalog.TableID) []byte {
	return binary.BigEndian.AppendUint32(append(dst, KindBlock), uint32(table))
}

// orderedTime maps times to unsigned numbers in the same order.
func orderedTime(time int64) uint64 { return uint64(time) ^ 1<<63 }

// PartitionOf returns the number of a time's partition.
func PartitionOf(time int64) uint32 { return uint32(orderedTime(time) >> PartitionShift) }

// PartitionStart returns the first time of a time's partition.
func PartitionStart(time int64) int64 { return time >> PartitionShift << PartitionShift }

// AppendTime appends the time that ends a block's key.
func AppendTime(dst []byte, time int64) []byte {
	return binary.BigEndian.AppendUint64(dst, orderedTime(time))
}

// BlockPartition returns the partition in a block's key.
func BlockPartition(key []byte) uint32 { return binary.BigEndian.Uint32(key[TablePrefixLength:]) }

// BlockTime returns the time that ends a block's key.
func BlockTime(key []byte) int64 {
	return int64(binary.BigEndian.Uint64(key[len(key)-TimeLength:]) ^ 1<<63)
}

// DeviceLength returns the length of the device's key that s starts with, or 0.
func DeviceLength(s string) (length int) {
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

// AppendBound appends a span's bound in a form that also orders rightly against
// devices' keys that have more after them.
func AppendBound(dst []byte, bound keys.Key) []byte {
	n := DeviceLength(string(bound))
	if n == 0 || n == len(bound) {
		return append(dst, bound...)
	}
	dst = append(dst, bound[:n]...)
	dst[len(dst)-1]++
	return dst
}

// Bounds returns the run of a span's keys under a prefix.
func Bounds(prefix []byte, span keys.Span) (from, end []byte) {
	prefix = slices.Clip(prefix)
	return AppendBound(prefix, span.Start), AppendBound(prefix, span.End)
}

// PrefixEnd returns the lowest key above all that start with prefix.
func PrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// TableOfRow returns the table of a row's key, or of a bound on such keys.
func TableOfRow(key []byte) catalog.TableID {
	return catalog.TableID(binary.BigEndian.Uint32(key[ShelfPrefixLength:]))
}

// Less orders rows as their keys are.
func (id RowID) Less(other RowID) bool {
	switch {
	case id.Device != other.Device:
		return id.Device < other.Device
	case id.Table != other.Table:
		return id.Table < other.Table
	}
	return id.Key < other.Key
}

// Everything holds every key.
var Everything = keys.Span{Start: keys.Min, End: keys.Max}
