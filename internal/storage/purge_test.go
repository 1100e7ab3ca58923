package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// purgeAsBefore leaves a range as release 0.3.0 may have. That deleted the blocks whose readings were all deleted at or
// below a stamp, and the rollups that ended among those.
func purgeAsBefore(r *Range, through topology.Stamp) error {
	s, v := r.store, openAt(r, noStamp)
	defer v.Close()
	batch, err := s.db.NewBatch(), s.writer.Submit(writer.NewJob(nil))()
	for _, table := range v.contents.tables {
		err = errors.Join(err, eachCorrectedLayer(v, table, func(id layerID, row *corrections.Row, layer int) {
			if r.sealed.Holds(id.device) || !r.OldHistory().Complete() {
				return
			}
			for _, dead := range row.Dead(layer, through) {
				s.noteExpired(keyspace.LayerTable(table), int64(row.NewestThrough(layer, through)))
				for _, kept := range []catalog.TableID{table, keyspace.RollupTable(table)} {
					prefix, name := keyspace.AppendTablePrefix(nil, kept), wire.AppendBytes([]byte(id.device), id.sensor)
					must(0, s.db.Each(prefix, keyspace.PrefixEnd(prefix), func(key, value []byte) error {
						in, last := wire.NewReader(value), keyspace.BlockTime(key)
						if bytes.HasPrefix(key[keyspace.BlockPrefixLength:], name) && dead.From <= last && last <= dead.To &&
							(kept != table || block.Read(&in, last, new(block.Header)).First >= dead.From) {
							disk.Remove(batch, key)
						}
						return nil
					}))
				}
			}
		}))
	}
	return errors.Join(err, s.expired.Save(batch), s.db.Commit(batch, pebble.Sync))
}
