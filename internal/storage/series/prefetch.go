package series

import (
	"bytes"
	"math"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/tally"
)

// PrefetchForRead starts to load what a read of many slots from a time on needs first. Any goroutine may call it.
func PrefetchForRead(columns []*Column, from int64, need scan.Need) {
	for _, c := range columns {
		prefetch.Value(c.shared.Load())
		prefetch.Value(c.index.Load())
	}
	for _, c := range columns {
		if own := c.index.Load(); own != nil {
			prefetch.Value(own.pages.Load())
			for i := range own.fronts {
				prefetch.Value(own.fronts[i].Load())
			}
		}
	}
	for _, c := range columns {
		own := c.index.Load()
		if own == nil {
			continue
		}
		if p := own.frontAt(from); p != nil {
			p.prefetchFront(c.Snapshot(), from, need)
		} else if pages := own.pages.Load(); pages != nil {
			prefetch.Slice(pages.table[:min(len(pages.table), mostPrefetchedBytes/8)])
		}
	}
}

// PrefetchForAppend starts to load what PrefetchLog uses.
func (c *Column) PrefetchForAppend() { prefetch.Field(c, 0, unsafe.Offsetof(c.phase)) }

// PrefetchLog starts to load what appending and publishing some readings uses, whatever their slots.
func (c *Column) PrefetchLog(readings int) {
	const mostEntries = 64
	v, l := c.shared.Load(), &c.log
	prefetch.Value(&v.length)
	if from, to := len(l.slots), min(len(l.slots)+min(readings, mostEntries), c.capacity); !c.borrowed {
		prefetch.Slice(l.slots[from:to])
		prefetch.Slice(l.words[len(l.words) : to*l.width()])
		prefetch.Slice(l.stamps[len(l.stamps) : to*l.width()])
	}
}

// NewestAddress returns where the rest of what an Append to a slot uses is, if the slot has readings.
func (c *Column) NewestAddress(slot Slot) uintptr { return prefetch.Address(c.newest, int(slot)) }

// PrefetchLast is PrefetchSlot for a read of only the slot's last readings.
func PrefetchLast(columns []*Column, slot Slot) {
	newest := func(s Snapshot) (int, []Slot) {
		first := max(s.filled-2*slots, 0)
		return first, s.log.slots[first:s.filled]
	}
	for _, c := range columns {
		prefetch.Value(c.shared.Load())
	}
	for _, c := range columns {
		_, logged := newest(c.Snapshot())
		prefetch.Slice(logged)
	}
	for _, c := range columns {
		s := c.Snapshot()
		first, logged := newest(s)
		if i := bytes.LastIndexByte(logged, slot); i >= 0 {
			s.log.prefetchPoints(first+i, first+i+1)
		} else {
			prefetch.Slice(s.blocksOf(slot))
		}
	}
}

// PrefetchSlot starts to load one slot's readings from a time on, in each of some columns.
// Each pass needs what the one before it loaded. Any goroutine may call it.
func PrefetchSlot(columns []*Column, slot Slot, from int64) {
	for _, c := range columns {
		prefetch.Value(c.shared.Load())
	}
	for _, c := range columns {
		s := c.Snapshot()
		prefetch.Slice(s.log.slots[:min(s.filled, mostPrefetchedBytes)])
		prefetch.Slice(s.blocksOf(slot))
	}
	for _, c := range columns {
		s := c.Snapshot()
		prefetchPayloads(s.blocksOf(slot), &s.payloads, scan.Window{From: from, To: math.MaxInt64}, edgesAndTrailers)
		for i, logged := 0, s.log.slots[:min(s.filled, mostPrefetchedBytes)]; ; i++ {
			skipped := bytes.IndexByte(logged[i:], slot)
			i += skipped
			if skipped < 0 {
				break
			}
			s.log.prefetchPoints(i, i+1)
		}
	}
}

// mostPrefetchedBytes bounds one run of memory. The processor follows a longer one by itself.
const mostPrefetchedBytes = 1024

// blockParts says what a read uses of the blocks in its window.
type blockParts uint8

const (
	headers blockParts = iota
	// edges are the blocks that straddle an end of the window.
	edges
	edgesAndTrailers
	wholeBlocks
)

// prefetchPayloads starts to load parts of one sensor's blocks.
func prefetchPayloads(blocks []block.Header, payloads *payloads, window scan.Window, parts blockParts) {
	for k := 0; k < len(blocks) && blocks[k].First <= window.To && parts != headers; k++ {
		switch h := &blocks[k]; {
		case h.Last < window.From:
		case parts == wholeBlocks || h.First < window.From || h.Last > window.To:
			prefetch.Slice(payloads.block(h).Payload[:min(h.Size, mostPrefetchedBytes)])
		case parts == edgesAndTrailers:
			prefetch.Value(&payloads.block(h).Payload[h.Size-1])
		}
	}
}

// prefetchLog starts to load the visible log.
func (r *Reader) prefetchLog() {
	const mostEntries = 1024
	r.log.prefetch(0, min(len(r.log.slots), mostEntries))
}

// prefetchAhead is called before each of some slots is read, in order. It starts to load later ones,
// a few slots ahead for each link of the chain that leads to their readings.
func (r *Reader) prefetchAhead(members []tally.Move, position int, window scan.Window, parts blockParts) {
	const lead = 4
	t, cached := r.tile, r.column.cached.Load()
	r.coming, r.passing = members[position+1:], window
	if position == 0 {
		prefetch.Slice(t.starts)
		prefetch.Slice(t.archived)
	}
	ahead := func(links int) []tally.Move {
		end := min(position+links*lead+1, len(members))
		if position == 0 {
			return members[:end]
		}
		return members[min(position+links*lead, end):end]
	}
	kept := func(m tally.Move) *run {
		if cached == nil || window.From > t.archivedOf(m.From) {
			return nil
		}
		return cached.get(m.From)
	}
	for _, m := range ahead(3) {
		if blocks := kept(m); blocks != nil {
			prefetch.Value(blocks)
		}
	}
	for _, m := range ahead(2) {
		prefetch.Slice(t.blocksOf(m.From))
		if run := kept(m); run != nil {
			prefetch.Slice(run.blocks[max(run.near(window.From)-1, 0):min(run.near(window.To)+2, len(run.blocks))])
		}
	}
	for _, m := range ahead(1) {
		prefetchPayloads(t.blocksOf(m.From), &t.payloads, window, parts)
		if run := kept(m); run != nil {
			prefetchPayloads(run.from(window.From), &payloads{own: run.payloads}, window, parts)
		}
	}
}
