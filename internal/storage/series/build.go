package series

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/tally"
)

// mostStepReadings bounds a step page, should it be from a time of faster readings.
const mostStepReadings = 8 * stepReadings * slots

// pageBuilder is a reader's scratch memory for building pages.
type pageBuilder struct {
	frame    frame
	allSlots [slots]Slot
	// These hold the readings of some steps, slot by slot.
	slots    []Slot
	times    []int64
	values   []float64
	order    []uint16
	encoder  block.Encoder
	quarters tally.Table
}

// build makes a page for a frame, and adds it to the index. It returns nil if it cannot read
// all of the page's window. The read that wanted the page may not need that part, and reports the
// error if it does.
func (r *Reader) build(wanting *frame, key pageKey, need scan.Need) *page {
	need = keptFor(need)
	if key.width == stepPage {
		return r.buildSteps(key, need)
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

// keptFor returns what a page keeps that is built for a need.
func keptFor(need scan.Need) scan.Need {
	if need&needEnds != 0 {
		need |= needEnds
	}
	return need | needTotals
}

// holdsFrom reports whether every slot can be read from a time on. Trying otherwise would have a
// read replica pull history that no query has asked for.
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
		f.copy(&wanting.selection)
		p.classes = new(wanting.classes)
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
	f, first, end := &r.builder.frame, int(p.window.From), int(p.window.To)+1
	count := int(slices.Max(r.log.slots[first:end])) + 1
	p.extent = r.log.extent(first, end)
	f.setClasses(r.firstSlots(count), nil, count)
	f.start(&p.cells, count, scan.Buckets{}, need)
	r.addEntries(f, first, end, p.extent)
	f.cells = nil
}

func (r *Reader) firstSlots(count int) []Slot {
	all := r.builder.allSlots[:count]
	for i := range all {
		all[i] = Slot(i)
	}
	return all
}
