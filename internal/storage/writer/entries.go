package writer

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A range with years of history names thousands of segments, of which only the newest and the oldest change. So
// their entries lie apart from its record, in pages by table and time, and a save writes only the pages that differ.

// pageShift gives a page the entries that start within about 13 days.
const pageShift = 40

// pageOf rises with the order of entries.
func pageOf(e *sealed.Entry) uint64 {
	return uint64(e.Table)<<32 | (uint64(e.Window.From)^1<<63)>>pageShift
}

func pages(entries []sealed.Entry) map[uint64][]sealed.Entry {
	all := map[uint64][]sealed.Entry{}
	for len(entries) > 0 {
		page := pageOf(&entries[0])
		n := sort.Search(len(entries), func(i int) bool { return pageOf(&entries[i]) > page })
		all[page], entries = entries[:n], entries[n:]
	}
	return all
}

// SaveEntries has a batch change a range's pages from those of saved to those of entries.
func SaveEntries(batch *pebble.Batch, id topology.RangeID, saved, entries []sealed.Entry) {
	key := func(page uint64) []byte {
		return binary.BigEndian.AppendUint64(keyspace.RangeKey(keyspace.KindEntries, id), page)
	}
	old, next := pages(saved), pages(entries)
	for _, page := range slices.Sorted(maps.Keys(next)) {
		if !slices.Equal(old[page], next[page]) {
			disk.Set(batch, key(page), sealed.AppendEntries(nil, next[page]))
		}
		delete(old, page)
	}
	for _, page := range slices.Sorted(maps.Keys(old)) {
		disk.Remove(batch, key(page))
	}
}

// LoadEntries completes the state of a range's record.
func LoadEntries(db *disk.DB, id topology.RangeID, state *sealed.State) error {
	prefix := keyspace.RangeKey(keyspace.KindEntries, id)
	return db.Each(prefix, keyspace.PrefixEnd(prefix), func(_, page []byte) error {
		if state == nil {
			return wire.ErrMalformed
		}
		in := wire.NewReader(page)
		state.Entries = append(state.Entries, sealed.ReadEntries(&in)...)
		return in.Err()
	})
}
