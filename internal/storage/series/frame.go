package series

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/tally"
)

// unwanted is the class of a slot that is not read. No real class has its top bit.
const unwanted = 0xff

var noClasses = [slots]uint8(bytes.Repeat([]byte{unwanted}, slots))

// classMap gives each slot a class.
type classMap struct {
	of    [slots]uint8
	count int
}

// selection is the slots that are read, with their classes.
type selection struct {
	classes classMap
	// members pairs the slots that have a class with it. They lie from lowest to highest.
	members         []tally.Move
	lowest, highest int
}

// frame gathers the readings of many slots into a cell for each bucket and class.
type frame struct {
	selection
	cells   *tally.Table
	need    scan.Need
	buckets scan.Buckets
	// reciprocal is the largest uint64 divided by the buckets' width, or 0 for just one bucket.
	reciprocal uint64
}

// setClasses gives wanted[i] class of[i], or class i if of is nil.
func (f *selection) setClasses(wanted []Slot, of []uint8, count int) {
	f.classes.count, f.members = count, slices.Grow(f.members[:0], len(wanted))[:len(wanted)]
	f.classes.of = noClasses
	lowest, highest := Slot(slots), Slot(0)
	for i, slot := range wanted {
		class := uint8(i)
		if of != nil {
			class = of[i]
		}
		f.classes.of[slot%slots], f.members[i] = class, tally.Move{From: slot, To: class}
		lowest, highest = min(lowest, slot), max(highest, slot)
	}
	f.lowest, f.highest = int(lowest), int(highest)
}

func (f *selection) slots(room *[slots]Slot) []Slot {
	for i, m := range f.members {
		room[i] = m.From
	}
	return room[:len(f.members)]
}

func (f *selection) copy(from *selection) {
	f.classes, f.lowest, f.highest, f.members = from.classes, from.lowest, from.highest, append(f.members[:0], from.members...)
}

// start empties a table for the frame to fill. The classes must have been set.
func (f *frame) start(cells *tally.Table, size int, buckets scan.Buckets, need scan.Need) {
	f.cells, f.need, f.buckets, f.reciprocal = cells, need, buckets, 0
	if buckets.Width > 0 {
		f.reciprocal, f.need = math.MaxUint64/uint64(buckets.Width), need|scan.NeedCount
	}
	cells.Reset(size, need)
}

// bucketOf returns the number of a time's bucket. It multiplies, which is quicker than dividing.
func (f *frame) bucketOf(time int64) int {
	elapsed, width := uint64(time-f.buckets.Start), uint64(f.buckets.Width)
	bucket, _ := bits.Mul64(elapsed, f.reciprocal)
	if elapsed-bucket*width > width-1 {
		bucket++
	}
	return int(bucket)
}

// firstCell returns the cell of class 0 in a time's bucket.
func (f *frame) firstCell(time int64) int { return f.bucketOf(time) * f.classes.count }

// startOf returns the start of a time's bucket.
func (f *frame) startOf(time int64) int64 {
	return f.buckets.Start + int64(f.bucketOf(time))*f.buckets.Width
}

// SummarizeClasses is scan.ClassBatch.SummarizeClasses, with slots for devices. If classes.Of is nil, wanted[i] has class i.
func (r *Reader) SummarizeClasses(wanted []Slot, classes scan.Classes, window scan.Window, buckets scan.Buckets, need scan.Need, out []scan.Summary) error {
	f := &r.frame
	f.setClasses(wanted, classes.Of, classes.Count)
	f.start(&r.cells, len(out), buckets, need)
	clear(classes.Present)
	err := r.addColumn(f, window, classes.Present)
	r.cells.Summaries(out)
	return err
}

// addColumn adds all the readings in a window. If present is not nil, it counts there each class's slots that have some.
func (r *Reader) addColumn(f *frame, window scan.Window, present []int64) error {
	r.wide = len(f.members) > fewSlots
	if f.buckets.Width == 0 {
		if f.need == scan.NeedLast {
			return r.addLasts(f, window, present)
		}
		if front := r.frontFor(window, f.need); front != nil {
			r.addFront(f, front, window, present)
			return nil
		}
	}
	if present == nil {
		return r.addCovered(f, window)
	}
	var room [slots]Slot
	apart, wanted := &r.apart, f.slots(&room)
	apart.setClasses(wanted, nil, len(wanted))
	apart.start(&r.slotCells, len(wanted), f.buckets, f.need)
	err := r.addCovered(apart, window)
	moves := apart.members[:len(wanted)]
	for i, m := range f.members {
		moves[i] = tally.Move{From: uint8(i), To: m.To}
		present[m.To] += min(r.slotCells.Count(i), 1)
	}
	f.cells.AddCells(0, &r.slotCells, moves)
	return err
}

// addCovered adds the readings in a window from any pages but a front page.
func (r *Reader) addCovered(f *frame, window scan.Window) error {
	r.openIndex(len(f.members), r.isColdHistory(f, window))
	defer r.coverer.close()
	if f.buckets.Width == 0 {
		defer r.missFront(window, f.need, frontPrice)
	}
	r.coverLog(f, window)
	if err := r.addTile(f, window); err != nil {
		return err
	}
	r.addLog(f, window)
	return nil
}

// scratch returns lists for n readings on their way to cells.
func (r *Reader) scratch(n int) (cells []int32, times []int64, values []float64) {
	r.placed, r.times, r.values = slices.Grow(r.placed[:0], n), slices.Grow(r.times[:0], n), slices.Grow(r.values[:0], n)
	return r.placed[:n], r.times[:n], r.values[:n]
}

const (
	// The log has a page for each chunk of logChunk entries, and one for what it has of the next, in
	// whole logStrides.
	logChunk, logStride = 1024, 128
)

// coverLog lists the log's pieces, and starts to load what a read of a window needs of them.
func (r *Reader) coverLog(f *frame, window scan.Window) {
	c, paged := &r.coverer, len(r.log.slots)/logStride*logStride
	if max(window.From, r.logFrom) > window.To {
		return
	}
	for first := 0; first < paged; first += logChunk {
		r.list(window, pageKey{window: scan.Window{From: int64(first), To: int64(min(first+logChunk, paged) - 1)}, width: logPage})
	}
	r.log.prefetch(paged, len(r.log.slots))
	r.findPages(f, 0)
	for i := range c.pieces {
		switch piece, p := &c.pieces[i], c.pieces[i].page; {
		case p != nil && (p.extent.To < window.From || p.extent.From > window.To):
			piece.page = nil
		case p != nil && p.extent.From >= window.From && p.extent.To <= window.To && f.bucketOf(p.extent.From) == f.bucketOf(p.extent.To):
			p.prefetch(f, window)
		default:
			piece.page, piece.plain = nil, true
			if i == 0 {
				r.prefetchLog()
			}
		}
	}
}

// addLog passes over the log once for all the slots.
func (r *Reader) addLog(f *frame, window scan.Window) {
	if max(window.From, r.logFrom) > window.To {
		return
	}
	for i := range r.coverer.pieces {
		if piece := &r.coverer.pieces[i]; piece.plain {
			r.addEntries(f, int(piece.key.window.From), int(piece.key.window.To)+1, window)
		} else if p := piece.page; p != nil {
			f.cells.AddCells(f.firstCell(p.extent.From), &p.cells, f.members)
		}
	}
	r.addEntries(f, len(r.log.slots)/logStride*logStride, len(r.log.slots), window)
}

// addEntries adds the log's readings in a window, from position first up to end.
func (r *Reader) addEntries(f *frame, first, end int, window scan.Window) {
	r.addPoints(f, &r.log, first, end, window)
}

// addPoints is addEntries for any log.
func (r *Reader) addPoints(f *frame, l *log, first, end int, window scan.Window) {
	cells, times, values := r.scratch(end - first)
	n := l.choose(first, &f.classes.of, window, cells, times, values)
	f.addToBuckets(window, cells[:n], times, values)
}

// place sets each of cells to base plus the class of that one of some slots, and reports whether
// all have a class. That is far quicker than leaving some out, so it gives up at once if the wanted slots have gaps.
func (f *frame) place(owners []Slot, base int, cells []int32) bool {
	if f.lowest > 0 || len(f.members) <= f.highest {
		return false
	}
	var all uint8
	classOf, cells := &f.classes.of, cells[:len(owners)]
	for i, slot := range owners {
		class := classOf[slot%slots]
		cells[i], all = int32(base)+int32(class), all|class
	}
	return all != unwanted
}

// addToBuckets adds readings from a window. It overwrites their classes.
func (f *frame) addToBuckets(window scan.Window, classes []int32, times []int64, values []float64) {
	if first := f.firstCell(window.From); first == f.firstCell(window.To) {
		for i := 0; first > 0 && i < len(classes); i++ {
			classes[i] += int32(first)
		}
	} else {
		for i, time := range times[:len(classes)] {
			classes[i] += int32(f.firstCell(time))
		}
	}
	f.cells.AddReadings(classes, times, values)
}

// addBlocksOf is the plain read: it adds each slot's readings in a window from its blocks.
func (r *Reader) addBlocksOf(f *frame, window scan.Window) error {
	if window.From > window.To {
		return nil
	}
	base := f.firstCell(window.From)
	oneBucket, parts := base == f.firstCell(window.To), wholeBlocks
	if oneBucket && r.suitsSums(f, window) {
		if done, err := r.addSums(f, base, window); done || err != nil {
			return err
		}
	}
	switch {
	case !oneBucket:
	case f.need&^needEnds == 0:
		parts = headers
	case f.need&^(needTotals|needEnds) == 0:
		parts = edges
	default:
		parts = edgesAndTrailers
	}
	for i, m := range f.members {
		r.prefetchAhead(f.members, i, window, parts)
		var err error
		if oneBucket {
			err = r.addWholeOf(f, m.From, base+int(m.To), window)
		} else {
			err = r.addBucketsOf(f, m.From, int(m.To), window)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) addWholeOf(f *frame, slot Slot, cell int, window scan.Window) error {
	var s scan.Summary
	err := r.summarizeTile(slot, window, f.need, &s)
	f.cells.AddSummary(cell, &s)
	return err
}

func (r *Reader) addBucketsOf(f *frame, slot Slot, class int, window scan.Window) error {
	inOneBucket := func(rollup *scan.Summary) bool { return f.bucketOf(rollup.FirstTime) == f.bucketOf(rollup.LastTime) }
	if !suitsRollups(f.buckets.Start, f.buckets.Width) {
		inOneBucket = nil
	}
	addRollup := func(rollup *scan.Summary) { f.AddPart(class, rollup) }
	// Summing a bucket from the packed bits costs about as much as decoding manyReadings.
	manyReadings := uint64(14)
	if f.need&^needTotals == 0 {
		manyReadings = 7
	}
	sealed, err := r.uncachedSealed(slot, window)
	if sealed {
		window, err = r.readSealed(slot, window, f.buckets, f.need, func(part *scan.Summary) { f.AddPart(class, part) },
			func(times []int64, values []float64) { f.AddRun(class, times, values) })
	}
	if err != nil {
		return err
	}
	return r.pieces(slot, window, inOneBucket, addRollup, func(b block.Block, i, j int) bool {
		if uint64(b.Last-b.First)/uint64(b.Count) > uint64(f.buckets.Width)/manyReadings {
			cells, times, values := r.scratch(j - i)
			b.DecodeTimes(i, times)
			b.DecodeValues(i, values)
			for k, time := range times {
				cells[k] = int32(f.firstCell(time) + class)
			}
			f.cells.AddReadings(cells, times, values)
			return true
		}
		f.addPacked(b, i, j, class)
		return true
	})
}

// AddPart adds a summary of readings that lie in one bucket.
func (f *frame) AddPart(class int, part *scan.Summary) {
	f.cells.AddSummary(f.firstCell(part.FirstTime)+class, part)
}

// addPacked adds a block's readings from position i up to j, a bucket at a time.
func (f *frame) addPacked(b block.Block, i, j, class int) {
	final, width := f.bucketOf(b.Time(j-1)), f.buckets.Width
	for bucket, length := f.bucketOf(b.Time(i)), 0; i < j; bucket++ {
		end := j
		if bucket < final {
			end = b.ThroughNear(f.buckets.Start+int64(bucket+1)*width-1, i+length)
		}
		switch cell := bucket*f.classes.count + class; {
		case end == i:
			bucket = f.bucketOf(b.Time(i)) - 1
		case f.need&^needTotals == 0:
			f.cells.AddTotal(cell, end-i, b.SumRange(i, end))
		default:
			var s scan.Summary
			b.AddTo(&s, i, end, f.need)
			f.cells.AddSummary(cell, &s)
		}
		i, length = end, end-i
	}
}

// Extent is scan.ClassBatch.Extent, for a reader at any stamp.
func (s Snapshot) Extent() scan.Window {
	extent := scan.Window{From: s.oldest, To: s.newest}
	if len(s.blocks) == 0 {
		extent = scan.Window{From: math.MaxInt64, To: never}
	}
	if s.filled > 0 {
		extent.From, extent.To = min(extent.From, s.earliest.Load()), max(extent.To, s.latest.Load())
	}
	return extent
}
