package series

import (
	"math"
	"math/bits"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
)

// mostStepReadings bounds a step page, should it be from a time of faster readings.
const mostStepReadings = 8 * stepReadings * slots

// pageBuilder is a reader's scratch memory for building pages.
type pageBuilder struct {
	frame    frame
	allSlots [slots]Slot
	slots    []Slot
	points   []point
}

// build makes a page for a frame, and adds it to the index. It returns nil if it cannot read all
// of the page's window. The read that wanted the page may not need that part, and reports the
// error if it does.
func (r *Reader) build(wanting *frame, key pageKey, need scan.Need) *page {
	need |= needTotals
	if need&needEnds != 0 {
		need |= needEnds
	}
	p, whole := &page{pageKey: key}, true
	switch from := key.window.From; {
	case key.width == logPage:
		r.buildLog(p, need)
	case from < r.history.HeldFrom() && slices.ContainsFunc(r.tile.archived, func(last int64) bool { return last >= from }):
		// Trying would have a follower pull history that no query has asked for.
		return nil
	case key.width == stepPage:
		whole = r.buildStep(p)
	default:
		whole = r.buildCells(p, wanting, need) == nil
	}
	r.coverer.builds--
	if !whole {
		return nil
	}
	r.caches.Indexes.add(r.column, r.tile, p)
	return p
}

// buildCells sums up whatever shorter pages there are, and reads the blocks for the rest.
func (r *Reader) buildCells(p *page, wanting *frame, need scan.Need) error {
	c, f := &r.coverer, &r.builder.frame
	c.building = true
	defer func() { c.building, f.cells = false, nil }()
	first, window := len(c.pieces), scan.Window{From: p.window.From, To: min(p.window.To, r.tile.newest)}
	if p.width > 0 {
		f.classes, f.lowest, f.highest = wanting.classes, wanting.lowest, wanting.highest
		f.members, p.classes = append(f.members[:0], wanting.members...), new(wanting.classes)
		buckets := int((p.window.To - p.window.From + 1) / p.width)
		f.start(&p.cells, buckets*f.classes.count, scan.Buckets{Start: p.window.From, Width: p.width}, need)
	} else {
		f.setClasses(r.firstSlots(len(r.tile.archived)), nil, len(r.tile.archived))
		f.start(&p.cells, f.classes.count, scan.Buckets{}, need)
	}
	if p.width == slotPage {
		r.cover(f, window, bits.TrailingZeros64(uint64(p.window.To-p.window.From+1)>>c.shift)/levelShift-1)
	} else {
		r.coverWidest(f, window)
	}
	return r.addPieces(f, first)
}

func (r *Reader) buildLog(p *page, need scan.Need) {
	f, chunk := &r.builder.frame, int(p.window.From)
	count := int(slices.Max(r.log.slots[chunk*logChunk:][:logChunk])) + 1
	p.extent = scan.Window{From: math.MaxInt64, To: never}
	for _, reading := range r.log.points[chunk*logChunk:][:logChunk] {
		p.extent = scan.Window{From: min(p.extent.From, reading.time), To: max(p.extent.To, reading.time)}
	}
	f.setClasses(r.firstSlots(count), nil, count)
	f.start(&p.cells, count, scan.Buckets{}, need)
	r.addChunk(f, chunk, p.extent)
	f.cells = nil
}

func (r *Reader) firstSlots(count int) []Slot {
	all := r.builder.allSlots[:count]
	for i := range all {
		all[i] = Slot(i)
	}
	return all
}

// buildStep sorts the page's readings into its bins, and reports whether it could read them all.
func (r *Reader) buildStep(p *page) bool {
	b := &r.builder
	b.slots, b.points = b.slots[:0], b.points[:0]
	b.frame.setClasses(r.firstSlots(len(r.tile.archived)), nil, len(r.tile.archived))
	for i, m := range b.frame.members {
		r.prefetchAhead(b.frame.members, i, p.window, wholeBlocks)
		whole, _ := r.blocks(Slot(m.From), p.window, false, func(held block.Block, i, j int) bool {
			times, values := r.decode(held, i, j)
			for k, time := range times {
				b.slots, b.points = append(b.slots, Slot(m.From)), append(b.points, point{time, values[k]})
				p.bins[p.binOf(time)+1]++
			}
			return len(b.slots) <= mostStepReadings
		})
		if !whole {
			return false
		}
	}
	for bin := range stepBins {
		p.bins[bin+1] += p.bins[bin]
	}
	n, next := len(b.slots), p.bins
	p.offsets, p.slots, p.values = make([]uint32, n), make([]Slot, n), make([]float64, n)
	for i, reading := range b.points {
		at := &next[p.binOf(reading.time)]
		p.offsets[*at], p.slots[*at], p.values[*at] = uint32(reading.time-p.window.From), b.slots[i], reading.value
		*at++
	}
	return true
}
