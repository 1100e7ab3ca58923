package storage

import (
	"encoding/binary"

	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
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
