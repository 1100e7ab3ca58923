package series

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sort"

	"shoal/internal/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/prefetch"
)

// This file covers a window with pages of the index. Whole buckets come from bucket pages. What is
// left is covered by slot pages, the widest that fit first, and its edges by step pages. Where a
// page is missing, the blocks are read.

const (
	// A slot page is a step long, or 1<<levelShift times as long as a shorter one.
	levelShift = 2
	// A bucket page spans bucketPageSteps or more, unless it would pass bucketPageCells.
	bucketPageSteps, bucketPageCells = 4, 2048
	// mostStepsOfBuckets bounds a stretch of buckets that shorter pages may cover.
	mostStepsOfBuckets = 32
	// mostStepReadings bounds a step page, should it be from a time of faster readings.
	mostStepReadings = 8 * stepReadings * slots
	// buildsPerRead keeps one read from paying for a whole index.
	buildsPerRead = 4
	// Times and widths beyond farthest are not indexed, so that their sums cannot overflow.
	farthest = 1 << 60
)

// piece is a part of a window, with the page that has its readings, or nil.
type piece struct {
	window scan.Window
	page   *page
	// key is the page's.
	key pageKey
	// The piece is a step page's readings from position first up to end.
	first, end int
}

// coverer is a reader's state while it covers one window.
type coverer struct {
	pages *pageSet
	shift uint8
	// builds is how many more pages the read may build. While it is building one, it only uses others.
	builds   int
	building bool
	// seed stands for the column in hashes.
	seed uint64
	// pieces is a stack: a build adds its own above floor, and takes them off again.
	pieces []piece
	floor  int
	// The rest is for building pages.
	frame      frame
	allSlots   [slots]Slot
	order      []uint64
	stepSlots  []Slot
	stepValues []float64
}

var hashSeed = maphash.MakeSeed()

// addTile adds the readings in a window that have left the log.
func (r *Reader) addTile(f *frame, window scan.Window) error {
	t := r.tile
	window = scan.Window{From: max(window.From, t.oldest), To: min(window.To, t.newest)}
	if len(t.blocks) == 0 || window.From > window.To {
		return nil
	}
	indexed := window
	for slot := 0; r.limited && slot < len(t.archived); slot++ {
		indexed.To = min(indexed.To, r.limits[slot])
	}
	if !r.wide || f.need&^needEnds == 0 || indexed.From > indexed.To ||
		indexed.From < -farthest || t.newest > farthest || f.buckets.Width > farthest {
		return r.addBlocksOf(f, window)
	}
	c := &r.coverer
	c.pages, c.shift, c.builds, c.seed = nil, t.shift, 0, maphash.Comparable(hashSeed, r.column)
	if own := r.column.index.Load(); own != nil {
		c.pages = own.pagesFor(t, &r.caches.Indexes)
	}
	if c.pages != nil {
		c.shift = c.pages.shift
	}
	// A page holds every slot, and all that the tile has.
	if !r.limited && len(t.archived) <= r.history.Slots() && (c.pages == nil || len(c.pages.entries) < maxPages) {
		c.builds = buildsPerRead
	}
	c.pieces, c.floor, c.building = c.pieces[:0], 0, false
	r.coverBuckets(f, indexed)
	r.coverPlainly(scan.Window{From: indexed.To + 1, To: window.To})
	c.pages = nil
	return r.addPieces(f)
}

// coverBuckets covers a window that lies within the tile's times.
func (r *Reader) coverBuckets(f *frame, window scan.Window) {
	width, c := f.buckets.Width, &r.coverer
	if width == 0 {
		r.coverWidest(f, window)
		return
	}
	first, end := f.startOf(window.From+width-1), f.startOf(window.To+1)
	if window.To == r.tile.newest {
		end = f.startOf(window.To + width)
	}
	if first >= end {
		r.coverWidest(f, window)
		return
	}
	r.coverWidest(f, scan.Window{From: window.From, To: first - 1})
	length := width
	for cells := 2 * f.classes.count; length < bucketPageSteps<<c.shift && cells <= bucketPageCells; cells *= 2 {
		length *= 2
	}
	classes := maphash.Bytes(hashSeed, f.classes.of[:])
	for start := first - floorMod(first-floorMod(first, width), length); start < end; start += length {
		key := pageKey{scan.Window{From: start, To: start + length - 1}, width, classes}
		part := scan.Window{From: max(start, first), To: min(start+length, end) - 1}
		if p := r.find(f, key); p != nil {
			c.pieces = append(c.pieces, piece{window: part, page: p, key: key})
			continue
		}
		if part.To = min(part.To, window.To); c.pages != nil && (width >= 1<<c.shift || length>>c.shift <= mostStepsOfBuckets) {
			r.coverWidest(f, part)
		} else {
			r.coverPlainly(part)
		}
	}
	r.coverWidest(f, scan.Window{From: end, To: window.To})
}

func floorMod(n, by int64) int64 {
	if n %= by; n < 0 {
		return n + by
	}
	return n
}

// coverWidest covers a window with slot pages and step pages.
func (r *Reader) coverWidest(f *frame, window scan.Window) {
	if window.From > window.To {
		return
	}
	longest := window.To - window.From + 1
	if f.buckets.Width > 0 {
		longest = min(longest, f.buckets.Width)
	}
	levels := (bits.Len64(uint64(longest>>r.coverer.shift)) + levelShift - 1) / levelShift
	r.cover(f, window, levels-1)
}

// cover covers a window with slot pages up to a level, counted from 0, and step pages.
func (r *Reader) cover(f *frame, window scan.Window, level int) {
	c := &r.coverer
	if window.From > window.To {
		return
	}
	if level < 0 {
		r.coverBySteps(f, window)
		return
	}
	length := int64(1) << (int(c.shift) + level*levelShift)
	for start := (window.From + length - 1) & -length; start <= window.To; start += length {
		// The newest page may reach past the window, where the tile has nothing.
		part := scan.Window{From: start, To: min(start+length-1, r.tile.newest)}
		if part.To > window.To || f.bucketOf(part.From) != f.bucketOf(part.To) {
			continue
		}
		r.cover(f, scan.Window{From: window.From, To: start - 1}, level-1)
		key := pageKey{window: scan.Window{From: start, To: start + length - 1}, width: slotPage}
		if p := r.find(f, key); p != nil {
			p.cells.Prefetch(f.lowest, f.highest+1, f.need)
			c.pieces = append(c.pieces, piece{window: part, page: p, key: key})
		} else {
			r.coverPlainly(part)
		}
		window.From = part.To + 1
	}
	r.cover(f, window, level-1)
}

func (r *Reader) coverBySteps(f *frame, window scan.Window) {
	c, length := &r.coverer, int64(1)<<r.coverer.shift
	for start := window.From & -length; start <= window.To; start += length {
		key := pageKey{window: scan.Window{From: start, To: start + length - 1}, width: stepPage}
		part := scan.Window{From: max(start, window.From), To: min(key.window.To, window.To)}
		p := r.find(f, key)
		if p == nil {
			r.coverPlainly(part)
			continue
		}
		first, end := p.before(part.From-start), p.before(part.To-start+1)
		prefetch.Slice(p.slots[first:end])
		prefetch.Slice(p.values[first:end])
		c.pieces = append(c.pieces, piece{part, p, key, first, end})
	}
}

// before returns how many of a step page's readings are less than some time after its start.
func (p *page) before(offset int64) int {
	n := len(p.offsets)
	if offset <= 0 || n == 0 {
		return 0
	} else if offset > int64(p.offsets[n-1]) {
		return n
	}
	return sort.Search(n, func(i int) bool { return int64(p.offsets[i]) >= offset })
}

// coverPlainly adds a piece with no page, or lengthens the last one.
func (r *Reader) coverPlainly(window scan.Window) {
	c := &r.coverer
	if window.From > window.To {
		return
	}
	if n := len(c.pieces); n > c.floor && c.pieces[n-1].page == nil {
		c.pieces[n-1].window.To = window.To
	} else {
		c.pieces = append(c.pieces, piece{window: window})
	}
}

// addPieces adds the readings of the pieces above the floor, and takes those off the stack.
func (r *Reader) addPieces(f *frame) (err error) {
	c := &r.coverer
	for i := c.floor; i < len(c.pieces) && err == nil; i++ {
		switch p := &c.pieces[i]; {
		case p.page == nil:
			err = r.addBlocksOf(f, p.window)
		case p.key.width == stepPage:
			r.addStep(f, p)
		case p.key.width == slotPage:
			f.cells.AddCells(f.firstCell(p.window.From), &p.page.cells, f.members)
		default:
			cellsUpTo := func(time int64) int { return int((time-p.key.window.From)/p.key.width) * f.classes.count }
			f.cells.AddRun(f.firstCell(p.window.From), &p.page.cells, cellsUpTo(p.window.From), cellsUpTo(p.window.To+1))
		}
	}
	clear(c.pieces[c.floor:])
	c.pieces = c.pieces[:c.floor]
	return err
}

// find returns the page with a key, if it has what a frame needs. It builds one that is in demand.
func (r *Reader) find(f *frame, key pageKey) *page {
	c, all, need := &r.coverer, &r.caches.Indexes, f.need
	if position, found := c.pages.search(&key); found {
		p := c.pages.entries[position].page
		if key.width == stepPage || need&^p.cells.Keeps() == 0 && (p.classes == nil || *p.classes == f.classes) {
			if tick := all.tick.Load(); p.used.Load() != tick {
				p.used.Store(tick)
			}
			return p
		}
		need |= p.cells.Keeps()
	}
	if c.building || !all.noteMiss(mix(mix(mix(c.seed, uint64(key.window.From)), uint64(key.window.To^key.width)), key.classes), c.builds > 0) {
		return nil
	}
	c.builds--
	p := r.build(f, key, need)
	if p != nil {
		all.add(r.column, r.tile, pageEntry{key, p})
	}
	return p
}

// build returns nil if it cannot read all of the page's window. The read that wanted the page
// may not need that part, and reports the error if it does.
func (r *Reader) build(wanting *frame, key pageKey, need scan.Need) *page {
	if key.width == stepPage {
		return r.buildStep(key.window)
	}
	c, f, p := &r.coverer, &r.coverer.frame, new(page)
	if need |= needTotals; need&needEnds != 0 {
		need |= needEnds
	}
	if key.width == slotPage {
		f.setClasses(r.allSlots(), nil, len(r.tile.archived))
		f.start(&p.cells, f.classes.count, scan.Buckets{}, need)
	} else {
		f.wanted, f.lowest, f.highest, f.classes = wanting.wanted, wanting.lowest, wanting.highest, wanting.classes
		f.members, p.classes = append(f.members[:0], wanting.members...), new(wanting.classes)
		buckets := int((key.window.To - key.window.From + 1) / key.width)
		f.start(&p.cells, buckets*f.classes.count, scan.Buckets{Start: key.window.From, Width: key.width}, need)
	}
	floor, window := c.floor, scan.Window{From: key.window.From, To: min(key.window.To, r.tile.newest)}
	c.floor, c.building = len(c.pieces), true
	switch {
	case c.pages == nil:
		r.coverPlainly(window)
	case key.width == slotPage:
		r.cover(f, window, (bits.Len64(uint64(key.window.To-key.window.From))-int(c.shift))/levelShift-1)
	default:
		r.coverWidest(f, window)
	}
	err := r.addPieces(f)
	c.floor, c.building, f.cells = floor, false, nil
	if err != nil {
		return nil
	}
	return p
}

func (r *Reader) allSlots() []Slot {
	all := r.coverer.allSlots[:len(r.tile.archived)]
	for i := range all {
		all[i] = Slot(i)
	}
	return all
}

func (r *Reader) buildStep(window scan.Window) *page {
	c, all := &r.coverer, r.allSlots()
	c.order, c.stepSlots, c.stepValues = c.order[:0], c.stepSlots[:0], c.stepValues[:0]
	r.prefetchTile(all, window, false)
	for _, slot := range all {
		whole, _ := r.blocks(slot, window, false, func(b block.Block, i, j int) bool {
			times, values := r.decode(b, i, j)
			for _, time := range times {
				c.order, c.stepSlots = append(c.order, uint64(time-window.From)<<32|uint64(len(c.order))), append(c.stepSlots, slot)
			}
			c.stepValues = append(c.stepValues, values...)
			return len(c.order) <= mostStepReadings
		})
		if !whole {
			return nil
		}
	}
	slices.Sort(c.order)
	n := len(c.order)
	p := &page{offsets: make([]uint32, n), slots: make([]Slot, n), values: make([]float64, n)}
	for i, entry := range c.order {
		p.offsets[i], p.slots[i], p.values[i] = uint32(entry>>32), c.stepSlots[uint32(entry)], c.stepValues[uint32(entry)]
	}
	return p
}
