package storage

import (
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
)

// addSpilled adds a row whose version at the view's stamp is no longer in its own chain.
func (b *batch) addSpilled(builder *rows.Builder, device int32, id keyspace.RowID) error {
	from, end := id.SpilledAt(b.view.stamp+1).DiskKey(b.group.Shelf), id.SpilledAt(noStamp).DiskKey(b.group.Shelf)
	return b.view.scanChains(from, end, func(_, chain []byte) (bool, error) {
		return false, builder.AddSpilled(device, []byte(id.Key), chain)
	})
}
