package legacy

import (
	"encoding/binary"
	"slices"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
)

// The audit cannot see every missing block, so it never decides what damage has cost. A rescue records the
// keys that it could not read, in the holes of their ranges. A key stops being lost only when it has been
// pulled over from a replica that has not lost it, and whoever pulls from one that has, has lost it too.

// blockKeys returns the keys that the unexpired blocks and rollups of some tables can have.
func blockKeys(tables []catalog.TableID, expired expiry.Times) (all keyspace.Runs) {
	for _, table := range tables {
		if table >= keyspace.LayerBit {
			continue
		}
		for _, id := range keyspace.BlockTables(table) {
			all = append(all, partitionsFrom(id, expired.Of(table))...)
		}
	}
	return all.Union(nil)
}

// partitionsFrom returns a table's keys in a time's partition and later ones.
func partitionsFrom(table catalog.TableID, time int64) keyspace.Runs {
	prefix := keyspace.AppendTablePrefix(nil, table)
	return keyspace.RunOf(binary.BigEndian.AppendUint32(slices.Clip(prefix), keyspace.PartitionOf(time)), keyspace.PrefixEnd(prefix))
}

// partitionsThrough returns a table's keys in a time's partition and earlier ones.
func partitionsThrough(table catalog.TableID, time int64) keyspace.Runs {
	prefix := keyspace.AppendTablePrefix(nil, table)
	return keyspace.RunOf(prefix, binary.BigEndian.AppendUint32(slices.Clip(prefix), keyspace.PartitionOf(time)+1))
}

// lastGap returns the range's hole, if it has one. No other gap has lost keys or is doubted.
func (h *History) lastGap() Gap {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.gaps); n > 0 {
		return h.gaps[n-1]
	}
	return Gap{}
}

// stillLost returns what stays lost of a gap's keys up to next, after a piece from a peer that has lost some.
func (g Gap) stillLost(next []byte, peer keyspace.Runs, tables []catalog.TableID) keyspace.Runs {
	if len(next) == 0 {
		next = []byte{keyspace.KindBlock + 1}
	}
	if g.hole {
		peer = peer.Intersect(g.lost)
	} else {
		// The range has its own copy of all that is older.
		since := expiry.Times{}
		for _, table := range tables {
			since[table] = g.since
		}
		peer = peer.Intersect(blockKeys(tables, since))
	}
	return peer.Intersect(keyspace.RunOf(g.from, next)).ForSpan(g.span)
}

// RecordLost gives a range its share of some keys. Replaying its log makes again the blocks of tables that it has had since its save.
func RecordLost(c *disk.Rescuer, record statemachine.Part, contents Contents, lost keyspace.Runs) error {
	if lost = lost.ForSpan(record.Span).Intersect(blockKeys(contents.Tables, nil)); len(lost) == 0 {
		return nil
	}
	earlier, err := readGaps(c.To, keyspace.KindHole, record.ID)
	hole := withHole(earlier, Gap{span: record.Span, appends: contents.Appends, hole: true, lost: lost})[0]
	disk.Set(c.Batch, keyspace.RangeKey(keyspace.KindHole, record.ID), hole.appendRecord(nil))
	return err
}
