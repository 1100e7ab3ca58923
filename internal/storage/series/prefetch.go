package series

import (
	"bytes"
	"math"

	"shoal/internal/scan"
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
		s.prefetchPayloads(slot, scan.Window{From: from, To: math.MaxInt64}, true)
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

// prefetchPayloads starts to load the slot's first block in a window and one that straddles its
// end, and if asked the trailers of the others.
func (t *tile) prefetchPayloads(slot Slot, window scan.Window, trailers bool) {
	recent := t.blocksOf(slot)
	for len(recent) > 0 && recent[0].Last < window.From {
		recent = recent[1:]
	}
	for k := 0; k < len(recent) && recent[k].First <= window.To; k++ {
		if payload := t.block(&recent[k]).Payload; k == 0 || recent[k].Last > window.To {
			prefetch.Slice(payload[:min(len(payload), mostPrefetchedBytes)])
		} else if trailers {
			prefetch.Value(&payload[len(payload)-1])
		}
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
func (r *Reader) prefetchTile(wanted []Slot, window scan.Window, trailers bool) {
	for _, slot := range wanted {
		r.tile.prefetchPayloads(slot, window, trailers)
	}
	if cached := r.column.cached.Load(); cached != nil && len(wanted) > 0 && window.From <= r.tile.archivedOf(wanted[0]) {
		cached.prefetch(wanted)
	}
}
