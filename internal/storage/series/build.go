package series

import (
	"math"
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
	// These hold the readings of some steps, slot by slot.
	slots  []Slot
	times  []int64
	values []float64
}

// build makes a page of cells for a frame, and adds it to the index. It returns nil if it cannot read
// all of the page's window. The read that wanted the page may not need that part, and reports the
// error if it does.
func (r *Reader) build(wanting *frame, key pageKey, need scan.Need) *page {
	need |= needTotals
	if need&needEnds != 0 {
		need |= needEnds
	}
	if key.width != logPage && !r.holdsFrom(key.window.From) {
		return nil
	}
	p := &page{pageKey: key}
	r.coverer.builds--
	if key.width == logPage {
		r.buildLog(p, need)
	} else if r.buildCells(p, wanting, need) != nil {
		return nil
	}
	r.caches.Indexes.add(r.column, r.tile, p)
	return p
}

// holdsFrom reports whether every slot can be read from a time on. Trying otherwise would have a
// follower pull history that no query has asked for.
func (r *Reader) holdsFrom(time int64) bool {
	return time >= r.history.HeldFrom() || !slices.ContainsFunc(r.tile.archived, func(last int64) bool { return last >= time })
}

// buildCells sums up whatever shorter pages there are, and reads the blocks for the rest.
func (r *Reader) buildCells(p *page, wanting *frame, need scan.Need) error {
	c, f := &r.coverer, &r.builder.frame
	c.borrowing = true
	defer func() { c.borrowing, f.cells = false, nil }()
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
	r.coverParts(f, &p.pageKey, window)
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

// buildSteps is build for the step pages of a window, from one pass over the blocks. It returns the
// one with a key.
func (r *Reader) buildSteps(window scan.Window, wanted pageKey) *page {
	c, b := &r.coverer, &r.builder
	for window.From < wanted.window.From && !r.holdsFrom(window.From) {
		window.From += 1 << c.shift
	}
	if !r.holdsFrom(window.From) {
		return nil
	}
	c.builds--
	var room [1 << stretchShift]*page
	pages := room[:(min(window.To, max(r.tile.newest, wanted.window.To))-window.From)>>c.shift+1]
	window.To = window.From + int64(len(pages))<<c.shift - 1
	if !r.decodeAll(window, len(pages)*mostStepReadings) {
		return nil
	}
	// Bins are numbered through all the pages. A step has at least one microsecond.
	var next [stepBins << stretchShift]int32
	binOf := func(time int64) int64 { return (time - window.From) * stepBins >> (c.shift & 63) }
	for _, time := range b.times {
		next[binOf(time)]++
	}
	for i := range pages {
		p, n := &page{pageKey: stepKey(window.From+int64(i)<<c.shift, c.shift)}, int32(0)
		for bin := range stepBins {
			next[i*stepBins+bin], n = n, n+next[i*stepBins+bin]
			p.bins[bin+1] = uint16(n)
		}
		if n > mostStepReadings {
			return nil
		}
		pages[i], p.offsets, p.slots, p.values = p, make([]uint32, n), make([]Slot, n), make([]float64, n)
	}
	for i, time := range b.times {
		bin := binOf(time)
		p, at := pages[bin/stepBins], next[bin]
		p.offsets[at], p.slots[at], p.values[at] = uint32(time-p.window.From), b.slots[i], b.values[i]
		next[bin]++
	}
	r.caches.Indexes.add(r.column, r.tile, pages...)
	return pages[(wanted.window.From-window.From)>>c.shift]
}

// decodeAll gives the builder all the readings in a window, and reports whether it could read them
// and they were no more than a limit.
func (r *Reader) decodeAll(window scan.Window, limit int) bool {
	b := &r.builder
	b.slots, b.times, b.values = b.slots[:0], b.times[:0], b.values[:0]
	b.frame.setClasses(r.firstSlots(len(r.tile.archived)), nil, len(r.tile.archived))
	for i, m := range b.frame.members {
		r.prefetchAhead(b.frame.members, i, window, wholeBlocks)
		whole, _ := r.blocks(Slot(m.From), window, false, func(held block.Block, i, j int) bool {
			from, to := len(b.slots), len(b.slots)+j-i
			b.slots, b.times, b.values = slices.Grow(b.slots, j-i)[:to], slices.Grow(b.times, j-i)[:to], slices.Grow(b.values, j-i)[:to]
			held.DecodeTimes(i, b.times[from:])
			held.DecodeValues(i, b.values[from:])
			for k := from; k < to; k++ {
				b.slots[k] = Slot(m.From)
			}
			return to <= limit
		})
		if !whole {
			return false
		}
	}
	return true
}
