package series

import (
	"math"
	"math/bits"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/system/stall"
)

// The commonest window slides with the clock and runs to the present. A front page has all that such windows need while
// they start within its own short window, which is the edge: the readings of the edge, and a cell for each slot's
// later ones, as far as the log went. So a read looks up nothing else, and adds only what has been logged since.

const (
	// An edge is a step shifted right by edgeShift.
	edgeShift, edgeBins = 3, 8
	// A front page is of use for seconds, and is built at the miss numbered frontPrice.
	frontPrice = 4 * pagePrice
)

// front is the part of a page that only a front page has.
type front struct {
	// The cells have a tile's readings, and so many of its log's.
	tile   tileID
	logged int
	// latest is at or after all their times.
	latest int64
	// The edge's readings are in bins by time, and edgeStarts holds where each starts.
	edgeStarts [edgeBins + 1]uint16
	edge       log
}

func frontKey(from int64, shift uint8) pageKey {
	length := max(int64(1)<<shift>>edgeShift, 1)
	return pageKey{window: scan.Window{From: from & -length, To: from | (length - 1)}, width: frontPage}
}

// frontAt returns a front page whose edge holds a time, or nil.
func (x *index) frontAt(from int64) *page {
	for i := range x.fronts {
		if p := x.fronts[i].Load(); p != nil && p.window.From <= from && from <= p.window.To {
			return p
		}
	}
	return nil
}

// offerFront puts a page in the place of the one that it follows, or else of the one that has been idle longer. It needs x.mu.
func (x *index) offerFront(p *page) {
	place := 0
	switch first, second := x.fronts[0].Load(), x.fronts[1].Load(); {
	case first == nil || first.window == p.window:
	case second == nil || second.window == p.window || second.window.To+1 == p.window.From:
		place = 1
	case first.window.To+1 != p.window.From && second.used.Load() < first.used.Load():
		place = 1
	}
	stall.Here()
	x.fronts[place].Store(p)
}

// frontFor returns a front page that can answer a read, or nil.
func (r *Reader) frontFor(window scan.Window, need scan.Need) *page {
	own := r.column.index.Load()
	if own == nil || r.limited {
		return nil
	}
	p := own.frontAt(window.From)
	if pages := own.pages.Load(); p == nil && pages != nil && own.fronts[len(own.fronts)-1].Load() != nil {
		// Windows of many lengths slide at once.
		p = pages.find(frontKey(window.From, pages.shift))
	}
	if p == nil || p.tile != r.tile.id || p.logged > len(r.log.slots) || p.latest > window.To || need&^p.cells.Keeps() != 0 {
		return nil
	}
	if tick := r.caches.Indexes.tick.Load(); p.used.Load() != tick {
		p.used.Store(tick)
	}
	return p
}

// edgeBefore returns a position in the edge before which all readings are earlier than a time in it.
func (p *page) edgeBefore(time int64) int { return int(p.edgeStarts[p.edgeBin(time)]) }

func (p *page) edgeBin(time int64) int64 {
	return (time - p.window.From) * edgeBins >> bits.Len64(uint64(p.window.To-p.window.From))
}

func (p *page) prefetchFront(s Snapshot, from int64, need scan.Need) {
	p.cells.Prefetch(0, slots, need)
	p.edge.prefetch(p.edgeBefore(from), len(p.edge.slots))
	if p.logged < s.filled {
		s.log.prefetch(p.logged, min(s.filled, p.logged+logStride))
	}
}

// addFront is addColumn for a front page.
func (r *Reader) addFront(f *frame, p *page, window scan.Window, present []int64) {
	f.cells.AddCells(0, &p.cells, f.members)
	first, end := p.edgeBefore(window.From), len(p.edge.slots)
	r.addPoints(f, &p.edge, first, end, window)
	r.addEntries(f, p.logged, len(r.log.slots), window)
	for i := 0; i < len(f.members) && present != nil; i++ {
		if m := f.members[i]; p.hasCell(m.From) || p.edge.has(first, end, m.From, window) || r.log.has(p.logged, len(r.log.slots), m.From, window) {
			present[m.To]++
		}
	}
}

// hasCell reports whether a slot has readings after a front page's edge.
func (p *page) hasCell(slot Slot) bool {
	return int(slot) < p.cells.Len() && p.cells.Count(int(slot)) > 0
}

// needFront is frontFor, but builds a page if it can.
func (r *Reader) needFront(window scan.Window, need scan.Need) *page {
	if p := r.frontFor(window, need); p != nil {
		return p
	}
	r.wide = true
	r.openIndex(slots, false)
	r.missFront(window, need, 1)
	r.coverer.close()
	return r.frontFor(window, need)
}

// missFront follows a read of a window that no front page could answer, and builds one at the miss with some number.
func (r *Reader) missFront(window scan.Window, need scan.Need, price uint32) {
	c, t := &r.coverer, r.tile
	key, latest := frontKey(window.From, c.shift), max(t.newest, r.logTo)
	if !c.open || c.builds == 0 || need&^needEnds == 0 || window.From < -farthest || latest > min(window.To, farthest) || key.window.To >= latest {
		return
	}
	if _, due := r.caches.Indexes.noteMiss(key.hash()^c.seed, 2, price, true); !due || !r.holdsFrom(key.window.From) {
		return
	}
	if c.pages != nil {
		// The queries that read the page before this one will read this one too.
		need |= c.pages.keeps(key) | c.pages.keeps(frontKey(key.window.From-1, c.shift))
	}
	p := &page{pageKey: key, front: front{tile: t.id, logged: len(r.log.slots), latest: latest}}
	if r.buildFront(p, keptFor(need)) {
		r.caches.Indexes.add(r.column, t, p)
	}
}

func (r *Reader) buildFront(p *page, need scan.Need) (built bool) {
	b, c := &r.builder, &r.coverer
	if !r.decodeAll(p.window, mostStepReadings) {
		return false
	}
	for i, slot := range r.log.slots {
		if time := r.log.time(i); time >= p.window.From && time <= p.window.To {
			b.slots, b.times, b.values = append(b.slots, slot), append(b.times, time), append(b.values, r.log.value(i))
		}
	}
	if len(b.slots) > math.MaxUint16 {
		return false
	}
	for _, time := range b.times {
		p.edgeStarts[p.edgeBin(time)]++
	}
	for bin := range edgeBins {
		p.edgeStarts[bin+1] += p.edgeStarts[bin]
	}
	// Each bin is filled from its end, which leaves edgeStarts as it should be.
	p.edge = newPoints(len(b.slots))
	for i, time := range b.times {
		at := &p.edgeStarts[p.edgeBin(time)]
		*at--
		p.edge.setPoint(int(*at), b.slots[i], point{time, b.values[i]})
	}

	count, later := len(r.tile.archived), scan.Window{From: p.window.To + 1, To: math.MaxInt64}
	if len(r.log.slots) > 0 {
		count = max(count, int(slices.Max(r.log.slots))+1)
	}
	var f frame
	f.setClasses(r.firstSlots(count), nil, count)
	f.start(&p.cells, count, scan.Buckets{}, need)
	c.close()
	r.openIndex(count, false)
	r.addEntries(&f, 0, len(r.log.slots), scan.Window{From: later.From, To: p.latest})
	return r.addTile(&f, later) == nil
}
