package series

import (
	"math/bits"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/prefetch"
)

// This file builds and reads step pages. One holds a single step, as suits an edge that slides
// with the clock, or a whole stretch of them, as suits windows that start and end anywhere.

const (
	// stepBins is how many equal parts of a step's time a page keeps apart.
	stepBins = 64
	// A stretch is 1<<stretchShift steps, which is about one block.
	stretchShift = 4
)

// timeOrdered is a step page's readings.
type timeOrdered struct {
	// The readings of bin b lie from position bins[b] up to bins[b+1].
	bins     []uint16
	slots    []Slot
	readings block.Mixed
}

// stepKey returns the key of the step page of length 1<<shift that holds a time.
func stepKey(time int64, shift uint8) pageKey {
	return pageKey{window: scan.Window{From: time >> shift << shift, To: time | (1<<shift - 1)}, width: stepPage}
}

// binOf returns the bin of a time in a step page.
func (p *page) binOf(time int64) int {
	return int((time - p.window.From) * int64(len(p.bins)-1) >> bits.Len64(uint64(p.window.To-p.window.From)))
}

// binsOf returns the positions at which the first and the last bin of a window start and end.
func (p *page) binsOf(window scan.Window) (first, firstEnd, last, end int) {
	from, to := p.binOf(window.From), p.binOf(window.To)
	return int(p.bins[from]), int(p.bins[from+1]), int(p.bins[to]), int(p.bins[to+1])
}

// ignoresTimes reports whether it is all the same to a frame when in a window a reading is.
func (f *frame) ignoresTimes(window scan.Window) bool {
	return f.need&needEnds == 0 && f.bucketOf(window.From) == f.bucketOf(window.To)
}

func (p *page) prefetchSteps(f *frame, window scan.Window) {
	first, firstEnd, last, end := p.binsOf(window)
	if first == end {
		return
	}
	prefetch.Slice(p.slots[first:end])
	prefetch.Slice(p.readings.ValueBytes(first, end))
	prefetch.Slice(p.readings.TimeBytes(0, 1))
	if firstEnd < last && f.ignoresTimes(window) {
		prefetch.Slice(p.readings.TimeBytes(first, firstEnd))
		first = last
	}
	prefetch.Slice(p.readings.TimeBytes(first, end))
}

// addSteps adds the readings in a part of a step page's window.
func (r *Reader) addSteps(f *frame, p *page, window scan.Window) {
	first, firstEnd, last, end := p.binsOf(window)
	// Between its first bin and its last, a window has every reading.
	if firstEnd < last && f.ignoresTimes(window) {
		cells, _, values := r.scratch(last - firstEnd)
		p.readings.DecodeValues(firstEnd, values)
		if owners, base := p.slots[firstEnd:last], f.firstCell(window.From); !f.place(owners, base, cells) {
			cells = f.placeSome(owners, base, cells, values)
		}
		f.cells.AddReadings(cells, nil, values)
		r.addTested(f, p, first, firstEnd, window)
		first = last
	}
	r.addTested(f, p, first, end, window)
}

// placeSome is place for slots of which some have no class. It leaves those out of cells and values.
func (f *frame) placeSome(owners []Slot, base int, cells []int32, values []float64) []int32 {
	n, classOf := 0, &f.classes.of
	for i, slot := range owners {
		class := classOf[slot%slots]
		cells[n], values[n] = int32(base)+int32(class), values[i]
		n += int(1 - class>>7)
	}
	return cells[:n]
}

// addTested adds those of a step page's readings, from position first up to end, that are wanted.
func (r *Reader) addTested(f *frame, p *page, first, end int, window scan.Window) {
	if first == end {
		return
	}
	cells, times, values := r.scratch(end - first)
	p.readings.DecodeTimes(first, times)
	p.readings.DecodeValues(first, values)
	n, classOf, length := 0, &f.classes.of, uint64(window.To-window.From)
	for i, slot := range p.slots[first:end] {
		class, time := classOf[slot%slots], times[i]
		cells[n], times[n], values[n] = int32(class), time, values[i]
		if uint64(time-window.From) > length {
			class = unwanted
		}
		n += int(1 - class>>7)
	}
	f.addToBuckets(window, cells[:n], times, values)
}

// buildSteps is build for a step page.
func (r *Reader) buildSteps(key pageKey, need scan.Need) *page {
	c, b := &r.coverer, &r.builder
	if !r.holdsFrom(key.window.From) {
		return nil
	}
	steps := int((key.window.To - key.window.From + 1) >> c.shift)
	c.builds -= min(steps, buildsPerRead)
	if !r.decodeAll(key.window, min(steps*mostStepReadings, block.MaxMixed)) {
		return nil
	}
	p := &page{pageKey: key}
	p.bins, p.slots = make([]uint16, steps*stepBins+1), make([]Slot, len(b.slots))
	bins, times, values := r.scratch(len(b.slots))
	starts, shift := p.bins, c.shift&63
	for i, time := range b.times[:len(bins)] {
		bins[i] = int32((time - key.window.From) * stepBins >> shift)
		starts[bins[i]]++
	}
	for bin := range steps * stepBins {
		starts[bin+1] += starts[bin]
	}
	// Each bin is filled from its end, which leaves bins with their starts.
	b.order = slices.Grow(b.order[:0], len(bins))[:len(bins)]
	for i := len(bins) - 1; i >= 0; i-- {
		at := &starts[bins[i]]
		*at--
		b.order[*at] = uint16(i)
	}
	permute(p.slots, b.slots, b.order)
	permute(times, b.times, b.order)
	permute(values, b.values, b.order)
	p.readings = b.encoder.Mix(times, values)
	r.caches.Indexes.add(r.column, r.tile, p)
	if steps > 1 {
		r.buildQuarters(key.window, bins, need)
	}
	return p
}

// permute sets dst[i] to from[order[i]]. Scattered reads overlap, where scattered writes would wait for each other.
func permute[T any](dst, from []T, order []uint16) {
	dst = dst[:len(order)]
	for i, at := range order {
		dst[i] = from[at]
	}
}

// buildQuarters makes the slot pages of a stretch and of its quarters, from the builder's readings,
// whose bins it is given and overwrites.
func (r *Reader) buildQuarters(stretch scan.Window, bins []int32, need scan.Need) {
	const quarters = 1 << levelShift
	b, count := &r.builder, len(r.tile.archived)
	for i, bin := range bins {
		bins[i] = bin/(stepBins<<stretchShift/quarters)*int32(count) + int32(b.slots[i])
	}
	b.quarters.Reset(quarters*count, need)
	b.quarters.AddReadings(bins, b.times, b.values)
	whole, length := &page{pageKey: pageKey{window: stretch, width: slotPage}}, (stretch.To-stretch.From+1)/quarters
	whole.cells.Reset(count, need)
	for i := range quarters {
		from := stretch.From + int64(i)*length
		part := &page{pageKey: pageKey{window: scan.Window{From: from, To: from + length - 1}, width: slotPage}}
		part.cells.Reset(count, need)
		part.cells.AddRun(0, &b.quarters, i*count, (i+1)*count)
		whole.cells.AddRun(0, &part.cells, 0, count)
		r.caches.Indexes.add(r.column, r.tile, part)
	}
	r.caches.Indexes.add(r.column, r.tile, whole)
}

// decodeAll gives the builder all the readings in a window, and reports whether it could read them
// and they were no more than a limit.
func (r *Reader) decodeAll(window scan.Window, limit int) bool {
	b := &r.builder
	b.slots, b.times, b.values = b.slots[:0], b.times[:0], b.values[:0]
	b.frame.setClasses(r.firstSlots(len(r.tile.archived)), nil, len(r.tile.archived))
	for i, m := range b.frame.members {
		r.prefetchAhead(b.frame.members, i, window, wholeBlocks)
		whole, _ := r.blocks(m.From, window, false, func(held block.Block, i, j int) bool {
			from, to := len(b.slots), len(b.slots)+j-i
			b.slots, b.times, b.values = slices.Grow(b.slots, j-i)[:to], slices.Grow(b.times, j-i)[:to], slices.Grow(b.values, j-i)[:to]
			held.DecodeTimes(i, b.times[from:])
			held.DecodeValues(i, b.values[from:])
			owners, slot := b.slots[from:], m.From
			for k := range owners {
				owners[k] = slot
			}
			return to <= limit
		})
		if !whole {
			return false
		}
	}
	return true
}
