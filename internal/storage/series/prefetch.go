package series

import (
	"bytes"

	"shoal/internal/storage/prefetch"
)

// Prefetch starts to load what Reader.Reset needs. Any goroutine may call it.
func (c *Column) Prefetch() { prefetch.Value(c.shared.Load()) }

// PrefetchForAppend starts to load what Writer.Append and Publish use of some columns.
func PrefetchForAppend(columns []*Column) {
	const entries = 32
	for _, c := range columns {
		prefetch.Value(c)
	}
	for _, c := range columns {
		prefetch.Slice(c.newest)
		prefetch.Value(&c.shared.Load().length)
		from, to := len(c.log.slots), min(len(c.log.slots)+entries, c.capacity)
		if from < to {
			prefetch.Slice(c.log.slots[from:to])
			prefetch.Slice(c.log.points[from:to])
			prefetch.Slice(c.log.stamps[from:to])
		}
	}
}

// PrefetchSlot starts to load one slot's readings from a time on, in each of some columns.
// Each pass needs what the one before it loaded. Any goroutine may call it.
func PrefetchSlot(columns []*Column, slot Slot, from int64) {
	for _, c := range columns {
		c.Prefetch()
	}
	for _, c := range columns {
		s := c.Snapshot()
		prefetch.Slice(s.log.slots[:min(s.filled, mostPrefetchedBytes)])
		prefetch.Slice(s.blocksOf(slot))
	}
	for _, c := range columns {
		s := c.Snapshot()
		s.prefetchPayloads(slot, from, true)
		for i, logged := 0, s.log.slots[:min(s.filled, mostPrefetchedBytes)]; ; i++ {
			skipped := bytes.IndexByte(logged[i:], slot)
			if i += skipped; skipped < 0 {
				break
			}
			prefetch.Value(&s.log.points[i])
		}
	}
}

// mostPrefetchedBytes bounds one run of memory. The processor follows a longer one by itself.
const mostPrefetchedBytes = 1024

// prefetchPayloads starts to load the slot's block that straddles a time, and if asked the
// trailers of the later ones.
func (t *tile) prefetchPayloads(slot Slot, time int64, trailers bool) {
	recent := t.blocksOf(slot)
	for len(recent) > 0 && recent[0].Last < time {
		recent = recent[1:]
	}
	if len(recent) == 0 {
		return
	}
	edge := t.block(&recent[0]).Payload
	prefetch.Slice(edge[:min(len(edge), mostPrefetchedBytes)])
	for k := 1; trailers && k < len(recent); k++ {
		prefetch.Value(&t.payloads[recent[k].Offset+uint32(recent[k].Size)-1])
	}
}

// prefetchLog starts to load the visible log.
func (r *Reader) prefetchLog() {
	const mostEntries = 1024
	log := r.log.prefix(min(len(r.log.slots), mostEntries))
	prefetch.Slice(log.slots)
	prefetch.Slice(log.points)
}

// prefetchTile is prefetchPayloads for several slots.
func (r *Reader) prefetchTile(wanted []Slot, time int64, trailers bool) {
	for _, slot := range wanted {
		r.tile.prefetchPayloads(slot, time, trailers)
	}
	if cached := r.column.cached.Load(); cached != nil && len(wanted) > 0 && time <= r.tile.archivedOf(wanted[0]) {
		cached.prefetch(wanted)
	}
}
