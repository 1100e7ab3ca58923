package storage

import (
	"encoding/binary"

	"shoal/internal/storage/rows"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// spillTable is the row table that holds the older versions that rows have spilled.
const spillTable = requestTable - 1

// spilledAt names the chain of a row's versions that the one with the given stamp ended.
func (id rowID) spilledAt(stamp topology.Stamp) rowID {
	key := wire.AppendBytes(binary.BigEndian.AppendUint32(nil, uint32(id.table)), id.key)
	return rowID{spillTable, id.device, string(binary.BigEndian.AppendUint64(key, uint64(stamp)))}
}

// addSpilled adds a row whose version at the view's stamp is no longer in its own chain.
func (b *batch) addSpilled(builder *rows.Builder, device int32, id rowID) error {
	from, end := id.spilledAt(b.view.stamp+1).diskKey(b.group.shelf), id.spilledAt(noStamp).diskKey(b.group.shelf)
	return b.view.scanChains(from, end, func(_, chain []byte) (bool, error) {
		_, err := builder.Add(device, chain)
		return false, err
	})
}
