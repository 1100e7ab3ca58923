package storage

import (
	"encoding/binary"
	"slices"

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
func (h *history) lastGap() gap {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.gaps); n > 0 {
		return h.gaps[n-1]
	}
	return gap{}
}

// Damaged implements statemachine.Mender.
func (h *history) Damaged() bool { return h.damaged.Load() }

// stillLost returns what stays lost of a gap's keys up to next, after a piece from a peer that has lost some.
func (g gap) stillLost(next []byte, peer keyspace.Runs, tables []catalog.TableID) keyspace.Runs {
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
