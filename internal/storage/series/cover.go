package series

import (
	"hash/maphash"
	"math"
	"math/bits"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
)

// This file covers a window with pages of the index. Whole buckets come from bucket pages. What is
// left is covered by slot pages, the widest that fit first, and its edges by step pages. Where a
// page is missing, the blocks are read.
//
// All the keys are listed before any page is looked up, and all the pages found before any is
// read, so that their cache misses overlap.

const (
	// A slot page is a step long, or 1<<levelShift times as long as a shorter one.
	levelShift = 2
	// A bucket page spans bucketPageSteps or more, unless it would pass bucketPageCells.
	bucketPageSteps, bucketPageCells = 4, 2048
	// buildsPerRead keeps one read from paying for a whole index.
	buildsPerRead = 2
	// Times and widths beyond farthest are not indexed, so that their sums cannot overflow.
	farthest = 1 << 60
)

// piece is a part of a window, and the page that would have its readings.
type piece struct {
	window scan.Window
	key    pageKey
	hash   uint64
	// page is nil if it is missing.
	page *page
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
	// pieces is a stack. Whoever lists some has addPieces take them off again.
	pieces []piece
}

var hashSeed = maphash.MakeSeed()

// openIndex prepares to cover a window. Only a read of many slots uses the index.
func (r *Reader) openIndex() {
	c, t := &r.coverer, r.tile
	*c = coverer{shift: t.shift, seed: maphash.Comparable(hashSeed, r.column), pieces: c.pieces[:0]}
	if !r.wide || len(t.blocks) == 0 {
		return
	}
	if own := r.column.index.Load(); own != nil {
		c.pages = own.pagesFor(t, &r.caches.Indexes)
	}
	if c.pages != nil {
		c.shift = c.pages.shift
	}
	// A page holds every slot, and all that the tile has.
	if !r.limited && len(t.archived) <= r.history.Slots() {
		c.builds = buildsPerRead
	}
}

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
	r.coverBuckets(f, indexed)
	if err := r.addPieces(f, 0); err != nil {
		return err
	}
	return r.addBlocksOf(f, scan.Window{From: indexed.To + 1, To: window.To})
}

// coverBuckets lists the pieces of a window that lies within the tile's times.
func (r *Reader) coverBuckets(f *frame, window scan.Window) {
	width := f.buckets.Width
	if step := int64(1) << r.coverer.shift; width == 0 && window.To == r.tile.newest && window.To-window.From >= step {
		tail := (window.From + step - 1) & -step
		r.coverWidest(f, scan.Window{From: window.From, To: tail - 1})
		r.list(scan.Window{From: tail, To: window.To}, pageKey{window: scan.Window{From: tail, To: math.MaxInt64}, width: tailPage})
		return
	}
	first, end := f.startOf(window.From+width-1), f.startOf(window.To+1)
	if window.To == r.tile.newest {
		end = f.startOf(window.To + width)
	}
	if width == 0 || first >= end {
		r.coverWidest(f, window)
		return
	}
	r.coverWidest(f, scan.Window{From: window.From, To: first - 1})
	length := width
	for cells := 2 * f.classes.count; length < bucketPageSteps<<r.coverer.shift && cells <= bucketPageCells; cells *= 2 {
		length *= 2
	}
	classes := maphash.Bytes(hashSeed, f.classes.of[:])
	for start := first - floorMod(first-floorMod(first, width), length); start < end; start += length {
		r.list(scan.Window{From: max(start, first), To: min(start+length-1, end-1, window.To)}, pageKey{scan.Window{From: start, To: start + length - 1}, width, classes})
	}
	r.coverWidest(f, scan.Window{From: end, To: window.To})
}

func floorMod(n, by int64) int64 {
	n %= by
	if n < 0 {
		return n + by
	}
	return n
}

// coverWidest lists slot pages and step pages.
func (r *Reader) coverWidest(f *frame, window scan.Window) {
	longest := max(window.To-window.From+1, 0)
	if f.buckets.Width > 0 {
		longest = min(longest, f.buckets.Width)
	}
	levels := (bits.Len64(uint64(longest>>r.coverer.shift)) + levelShift - 1) / levelShift
	r.cover(f, window, levels-1)
}

// cover lists slot pages up to a level, counted from 0, and step pages.
func (r *Reader) cover(f *frame, window scan.Window, level int) {
	if window.From > window.To {
		return
	}
	length := int64(1) << (int(r.coverer.shift) + max(level, 0)*levelShift)
	if level < 0 {
		for start := window.From & -length; start <= window.To; start += length {
			whole := scan.Window{From: start, To: start + length - 1}
			r.list(scan.Window{From: max(start, window.From), To: min(whole.To, window.To)}, pageKey{window: whole, width: stepPage})
		}
		return
	}
	for start := (window.From + length - 1) & -length; start <= window.To; start += length {
		// The newest page may reach past the window, where the tile has nothing.
		part := scan.Window{From: start, To: min(start+length-1, r.tile.newest)}
		if part.To <= window.To && f.bucketOf(part.From) == f.bucketOf(part.To) {
			r.cover(f, scan.Window{From: window.From, To: start - 1}, level-1)
			r.list(part, pageKey{window: scan.Window{From: start, To: start + length - 1}, width: slotPage})
			window.From = part.To + 1
		}
	}
	r.cover(f, window, level-1)
}

func (r *Reader) list(window scan.Window, key pageKey) {
	c, hash := &r.coverer, key.hash()
	c.pieces = append(c.pieces, piece{window: window, key: key, hash: hash})
	if c.pages != nil {
		prefetch.Value(c.pages.home(hash))
	}
}

// addPieces adds the readings of the pieces from a position on, and takes those off the stack.
func (r *Reader) addPieces(f *frame, first int) error {
	c := &r.coverer
	end := len(c.pieces)
	defer func() {
		clear(c.pieces[first:])
		c.pieces = c.pieces[:first]
	}()
	r.findPages(f, first)
	for i := first; i < end; i++ {
		p := c.pieces[i]
		var err error
		switch {
		case p.page != nil:
			r.addPage(f, p.page, p.window)
		case c.divides(&p):
			r.coverWidest(f, p.window)
			err = r.addPieces(f, end)
		default:
			i = c.lastPlain(i, end)
			err = r.addBlocksOf(f, scan.Window{From: p.window.From, To: c.pieces[i].window.To})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// divides reports whether shorter pages may stand in for a piece's, should that be missing.
func (c *coverer) divides(p *piece) bool {
	return c.pages != nil && (p.key.width > 0 || p.key.width == tailPage)
}

// lastPlain returns the last piece before end to read plainly together with a missing one. Each
// plain read visits every slot, so one goes across pages that hold less than a block of each.
func (c *coverer) lastPlain(missing, end int) int {
	const stepsPerBlock = minCount / stepReadings
	for i := missing + 1; i < end; i++ {
		switch p := &c.pieces[i]; {
		case c.divides(p), p.page != nil && p.window.To-c.pieces[missing].window.To > stepsPerBlock<<c.shift:
			return missing
		case p.page == nil:
			missing = i
		}
	}
	return missing
}

// findPages gives the pieces from a position on their pages. It builds those that are in demand.
func (r *Reader) findPages(f *frame, first int) {
	c, all := &r.coverer, &r.caches.Indexes
	for i := first; i < len(c.pieces); i++ {
		var p *page
		if c.pages != nil {
			p = c.pages.home(c.pieces[i].hash).Load()
		}
		if p != nil {
			prefetch.Value(p)
		} else {
			demand, _ := all.demandFor(c.pieces[i].hash ^ c.seed)
			prefetch.Value(demand)
		}
	}
	for i, tick := first, all.tick.Load(); i < len(c.pieces); i++ {
		key, hash := c.pieces[i].key, c.pieces[i].hash
		var p *page
		if c.pages != nil {
			_, p = c.pages.place(&key, hash)
		}
		need := f.need
		if p != nil && !p.serves(f) {
			need, p = need|p.cells.Keeps(), nil
		}
		if p == nil && !c.building && all.noteMiss(hash^c.seed, c.builds > 0) {
			p = r.build(f, key, need)
		}
		c.pieces[i].page = p
		if p == nil {
			continue
		}
		if p.used.Load() != tick {
			p.used.Store(tick)
		}
		p.prefetch(f, c.pieces[i].window)
	}
}

// serves reports whether a page has what a frame needs.
func (p *page) serves(f *frame) bool {
	return p.width == stepPage || f.need&^p.cells.Keeps() == 0 && (p.classes == nil || *p.classes == f.classes)
}

// part returns the positions of the readings or cells that hold a part of the page's window.
func (p *page) part(f *frame, window scan.Window) (first, end int) {
	switch p.width {
	case stepPage:
		return int(p.bins[p.binOf(window.From)]), int(p.bins[p.binOf(window.To)+1])
	case slotPage, tailPage, logPage:
		return f.lowest, f.highest + 1
	}
	return int((window.From-p.window.From)/p.width) * f.classes.count, int((window.To-p.window.From)/p.width+1) * f.classes.count
}

func (p *page) prefetch(f *frame, window scan.Window) {
	first, end := p.part(f, window)
	if p.width != stepPage {
		p.cells.Prefetch(first, end, f.need)
		return
	}
	prefetch.Slice(p.offsets[first:end])
	prefetch.Slice(p.slots[first:end])
	prefetch.Slice(p.values[first:end])
}

// addPage adds the readings in a part of a page's window.
func (r *Reader) addPage(f *frame, p *page, window scan.Window) {
	switch first, end := p.part(f, window); p.width {
	case slotPage, tailPage:
		f.cells.AddCells(f.firstCell(window.From), &p.cells, f.members)
	case stepPage:
		// Between its first bin and its last, a window has every reading.
		from, to := int(p.bins[p.binOf(window.From)+1]), int(p.bins[p.binOf(window.To)])
		if from < to && f.need&needEnds == 0 && f.firstCell(window.From) == f.firstCell(window.To) {
			if cells, _, _ := r.scratch(to - from); f.place(p.slots[from:to], f.firstCell(window.From), cells) {
				f.cells.AddReadings(cells, nil, p.values[from:to])
				r.addStep(f, p, first, from, window)
				first = to
			}
		}
		r.addStep(f, p, first, end, window)
	default:
		f.cells.AddRun(f.firstCell(window.From), &p.cells, first, end)
	}
}

// addStep adds those of a step page's readings, from position first up to end, that are wanted.
func (r *Reader) addStep(f *frame, p *page, first, end int, window scan.Window) {
	offsets, owners, held := p.offsets[first:end], p.slots[first:end], p.values[first:end]
	cells, times, values := r.scratch(len(offsets))
	start, classOf := p.window.From, &f.classes.of
	n, from, length := 0, uint32(window.From-start), uint32(window.To-window.From)
	for i, offset := range offsets {
		class := classOf[owners[i]%slots]
		cells[n], times[n], values[n] = int32(class), start+int64(offset), held[i]
		if offset-from > length {
			class = unwanted
		}
		n += int(1 - class>>7)
	}
	f.addToBuckets(window, cells[:n], times, values)
}
