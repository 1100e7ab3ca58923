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
	// A stretch is 1<<stretchShift steps, which is about one block. Where windows start and end all
	// over one, its steps are built together.
	stretchShift = 4
	// A plain read visits every slot, which costs as much as going on through plainSteps.
	plainSteps = 16 << stretchShift
	// Times and widths beyond farthest are not indexed, so that their sums cannot overflow.
	farthest = 1 << 60
)

// piece is a part of a window, and the page that would have its readings.
type piece struct {
	window scan.Window
	key    pageKey
	hash   uint64
	// page is nil if it is missing, or if the piece is to be read plainly with its neighbours.
	page  *page
	plain bool
}

// coverer is a reader's state while it covers one window.
type coverer struct {
	pages *pageSet
	shift uint8
	// builds is how many more times the read may build. While it is standing in for a page, or
	// building one, it only uses others.
	builds    int
	borrowing bool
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
			r.list(scan.Window{From: max(start, window.From), To: min(start+length-1, window.To)}, stepKey(start, r.coverer.shift))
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
		case !p.plain:
			err = r.addParts(f, &p)
		default:
			for i+1 < end && c.pieces[i+1].plain {
				i++
			}
			err = r.addBlocksOf(f, scan.Window{From: p.window.From, To: c.pieces[i].window.To})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addParts adds a piece's readings from shorter pages than its own.
func (r *Reader) addParts(f *frame, p *piece) error {
	c := &r.coverer
	first, was := len(c.pieces), c.borrowing
	defer func() { c.borrowing = was }()
	// A tail page lasts only until the next fold, so its parts are worth building too.
	c.borrowing = was || p.key.width != tailPage
	r.coverParts(f, &p.key, p.window)
	return r.addPieces(f, first)
}

// coverParts lists the next shorter pages for a part of a page's window.
func (r *Reader) coverParts(f *frame, key *pageKey, window scan.Window) {
	if key.width == slotPage {
		r.cover(f, window, bits.TrailingZeros64(uint64(key.window.To-key.window.From+1)>>r.coverer.shift)/levelShift-1)
	} else {
		r.coverWidest(f, window)
	}
}

// hasParts guesses whether shorter pages can stand in for one that is missing.
func (c *coverer) hasParts(key *pageKey) bool {
	switch {
	case c.pages == nil || key.width == stepPage || key.width == logPage:
		return false
	case key.width != slotPage:
		return true
	}
	from, length := key.window.From, (key.window.To-key.window.From+1)>>levelShift
	return c.pages.has(stepKey(from, c.shift)) || c.pages.has(pageKey{window: scan.Window{From: from, To: from + length - 1}, width: slotPage})
}

func stepKey(time int64, shift uint8) pageKey {
	return pageKey{window: scan.Window{From: time >> shift << shift, To: time | (1<<shift - 1)}, width: stepPage}
}

// findPages gives the pieces from a position on their pages, or marks them plain. Steps come first,
// since the read of a missing one takes in the slot pages around it, which then are not in demand.
func (r *Reader) findPages(f *frame, first int) {
	c, end := &r.coverer, len(r.coverer.pieces)
	for i := first; i < end && c.pages != nil; i++ {
		if p := c.pages.home(c.pieces[i].hash).Load(); p != nil {
			prefetch.Value(p)
		}
	}
	for i := first; i < end; i++ {
		if c.pieces[i].key.width == stepPage {
			r.findPage(f, i)
		}
	}
	for i := first; i < end; i++ {
		if p := &c.pieces[i]; p.key.width == stepPage && p.page == nil {
			widenPlain(c.pieces[first:end], i-first, plainSteps<<c.shift)
		}
	}
	for i := first; i < end; i++ {
		if c.pieces[i].key.width != stepPage && !c.pieces[i].plain {
			r.findPage(f, i)
		}
	}
}

// widenPlain marks a piece plain, and its neighbours as far as a distance or a bucket page.
func widenPlain(pieces []piece, missing int, distance int64) {
	at := pieces[missing].window
	for i := missing; i < len(pieces) && pieces[i].key.width <= 0 && pieces[i].window.To-at.To <= distance; i++ {
		pieces[i].plain, pieces[i].page = true, nil
	}
	for i := missing; i >= 0 && pieces[i].key.width <= 0 && at.From-pieces[i].window.From <= distance; i-- {
		pieces[i].plain, pieces[i].page = true, nil
	}
}

// findPage looks up a piece's page, and builds it if it is in demand.
func (r *Reader) findPage(f *frame, position int) {
	c, all := &r.coverer, &r.caches.Indexes
	key, hash, need := c.pieces[position].key, c.pieces[position].hash, f.need
	var p *page
	if c.pages != nil {
		_, p = c.pages.place(&key, hash)
	}
	if p != nil && !p.serves(f) {
		need, p = need|p.cells.Keeps(), nil
	}
	if p == nil && !c.borrowing {
		p = r.noteMiss(f, key, hash, need)
	}
	found := &c.pieces[position]
	if p == nil {
		found.plain = !c.hasParts(&key)
		return
	}
	found.page = p
	if tick := all.tick.Load(); p.used.Load() != tick {
		p.used.Store(tick)
	}
	p.prefetch(f, found.window)
}

// noteMiss counts a miss of a page, and returns it if that was enough to have it built.
func (r *Reader) noteMiss(f *frame, key pageKey, hash uint64, need scan.Need) *page {
	c, all := &r.coverer, &r.caches.Indexes
	if key.width == stepPage {
		stretch := stepKey(key.window.From, c.shift+stretchShift)
		if all.noteMiss(stretch.hash()^c.seed, stretchPrice, c.builds > 0) {
			return r.buildSteps(stretch.window, key)
		}
	}
	switch {
	case !all.noteMiss(hash^c.seed, pagePrice, c.builds > 0):
		return nil
	case key.width == stepPage:
		return r.buildSteps(key.window, key)
	}
	return r.build(f, key, need)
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
