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
	// A bucket page spans bucketPageSteps or more.
	bucketPageSteps, bucketPageCells = 4, 2048
	// buildsPerRead keeps one read from paying for a whole index.
	// Bucket pages of readings that it would otherwise sum up from memory cost it little more, so it builds up to spareBuilds of those too.
	buildsPerRead, spareBuilds = 2, 32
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
	// open says that the read uses the index, though that may have no pages yet.
	open  bool
	pages *pageSet
	shift uint8
	// builds is how many more times the read may build. While it is standing in for a page, or
	// building one, it only uses others.
	builds, spare int
	borrowing     bool
	// pagesRead counts the pages whose readings have been added.
	pagesRead int
	// seed stands for the column in hashes.
	seed uint64
	// pieces is a stack. Whoever lists some has addPieces take them off again.
	pieces []piece
}

var hashSeed = maphash.MakeSeed()

// openIndex prepares to cover a window. A page holds every slot, so only a read of a good share of
// them uses the index. A cold one does not.
func (r *Reader) openIndex(wanted int, isCold bool) {
	const leastShare = 8
	c, t := &r.coverer, r.tile
	*c = coverer{shift: t.shift, seed: maphash.Comparable(hashSeed, r.column), pieces: c.pieces[:0]}
	if isCold || !r.wide || leastShare*wanted < len(t.archived) || len(t.blocks) == 0 {
		return
	}
	c.open = true
	if own := r.column.index.Load(); own != nil {
		c.pages = own.pagesFor(t, &r.caches.Indexes)
	}
	if c.pages != nil {
		c.shift = c.pages.shift
	}
	// A page must have every slot, and all that the tile has.
	if !r.limited && len(t.archived) <= r.history.Slots() {
		c.builds, c.spare = buildsPerRead, spareBuilds
	}
}

// close lets go of the pages.
func (c *coverer) close() {
	clear(c.pieces)
	c.pages, c.pieces = nil, c.pieces[:0]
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
	if !r.coverer.open || f.need&^needEnds == 0 || indexed.From > indexed.To ||
		indexed.From < -farthest || t.newest > farthest || f.buckets.Width > farthest {
		return r.addBlocksOf(f, window)
	}
	first := len(r.coverer.pieces)
	r.coverBuckets(f, indexed)
	if err := r.addPieces(f, first); err != nil {
		return err
	}
	return r.addBlocksOf(f, scan.Window{From: indexed.To + 1, To: window.To})
}

// coverBuckets lists the pieces of a window that lies within the tile's times.
func (r *Reader) coverBuckets(f *frame, window scan.Window) {
	width := f.buckets.Width
	if step := int64(1) << r.coverer.shift; width == 0 && window.To == r.tile.newest && window.To-window.From >= step {
		r.coverTail(f, window)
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
	short, long := r.bucketPageLength(f, bucketPageSteps), r.bucketPageLength(f, 1<<stretchShift)
	classes, phase := maphash.Bytes(hashSeed, f.classes.of[:]), floorMod(first, width)
	for from := first; from < end; {
		// Old pages are longer: they last, and each takes a pass over all the slots.
		start, length := from-floorMod(from-phase, long), long
		if start+length > max(r.tile.blocks[0].First, r.tile.newest-2*long) {
			start, length = from-floorMod(from-phase, short), short
		}
		r.list(scan.Window{From: from, To: min(start+length-1, end-1, window.To)}, pageKey{scan.Window{From: start, To: start + length - 1}, width, classes})
		from = start + length
	}
	r.coverWidest(f, scan.Window{From: end, To: window.To})
}

// coverTail lists the pieces of a window that runs to the end of the tile.
func (r *Reader) coverTail(f *frame, window scan.Window) {
	step := int64(1) << r.coverer.shift
	key := pageKey{window: scan.Window{From: (window.From + step - 1) & -step, To: math.MaxInt64}, width: tailPage}
	r.coverWidest(f, scan.Window{From: window.From, To: min(key.window.From-1, window.To)})
	if key.window.From <= window.To {
		r.list(scan.Window{From: key.window.From, To: window.To}, key)
	}
}

// bucketPageLength returns a power of two times the buckets' width that spans some steps, unless
// that would pass bucketPageCells.
func (r *Reader) bucketPageLength(f *frame, steps int64) int64 {
	length := f.buckets.Width
	for cells := 2 * f.classes.count; length < steps<<r.coverer.shift && cells <= bucketPageCells; cells *= 2 {
		length *= 2
	}
	return length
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
	// pageless counts the missing bucket pages since one had a shorter page to stand in for it.
	pageless := 0
	for i := first; i < end; i++ {
		p, before := c.pieces[i], c.pagesRead
		var err error
		switch {
		case p.page != nil:
			r.addPage(f, p.page, p.window)
			c.pagesRead++
		case !p.plain:
			err = r.addParts(f, &p)
			if c.pagesRead > before {
				pageless = 0
			} else if p.key.width > 0 {
				// Each search for parts that finds none costs a pass over all the slots. Skipping as
				// many pages as have had none makes those passes logarithmic in the window's length.
				pageless += 1 + skipParts(c.pieces[i+1:min(i+1+pageless, end)])
			}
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

// skipParts marks the missing bucket pages among some pieces plain, and returns their number.
func skipParts(pieces []piece) (skipped int) {
	for i := range pieces {
		if p := &pieces[i]; p.page == nil && p.key.width > 0 {
			p.plain = true
			skipped++
		}
	}
	return skipped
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
func (r *Reader) hasParts(key *pageKey) bool {
	c := &r.coverer
	switch {
	case c.pages == nil || key.width == stepPage || key.width == logPage:
		return false
	case key.width > 0 && key.window.To < r.tile.blocks[0].First && r.sealed.of(0) != never:
		// Shorter pages would cut the cells of segments, which most buckets do not.
		return c.pages.find(stepKey(key.window.From, c.shift+stretchShift)) != nil && c.pages.find(stepKey(key.window.To, c.shift+stretchShift)) != nil
	case key.width != slotPage:
		return true
	}
	from, length := key.window.From, (key.window.To-key.window.From+1)>>levelShift
	return c.pages.find(stepKey(from, c.shift+stretchShift)) != nil || c.pages.find(stepKey(from, c.shift)) != nil ||
		c.pages.find(pageKey{window: scan.Window{From: from, To: from + length - 1}, width: slotPage}) != nil
}

// findPages gives the pieces from a position on their pages, or marks them plain. Steps come first,
// since the read of a missing one takes in the slot pages around it, which then are not in demand.
func (r *Reader) findPages(f *frame, first int) {
	c, end := &r.coverer, len(r.coverer.pieces)
	for i := first; i < end && c.pages != nil; i++ {
		if p := c.pages.home(c.pieces[i].hash).Load(); p != nil {
			prefetch.Value(p)
		} else if key := &c.pieces[i].key; key.width == stepPage {
			stretch := stepKey(key.window.From, c.shift+stretchShift)
			prefetch.Value(c.pages.home(stretch.hash()).Load())
		}
	}
	for i := first; i < end; i++ {
		if c.pieces[i].key.width == stepPage {
			r.findPage(f, i)
		}
	}
	for i := first; i < end; i++ {
		if p := &c.pieces[i]; p.key.width == stepPage && p.page == nil {
			widenPlain(c.pieces[first:end], i-first, r.plainReach(f, p.window))
		}
	}
	for i := first; i < end; i++ {
		if c.pieces[i].key.width != stepPage && !c.pieces[i].plain {
			r.findPage(f, i)
		}
	}
	for i := first; i < end; i++ {
		if p := &c.pieces[i]; p.page != nil && p.key.width != logPage {
			p.page.prefetch(f, p.window)
		}
	}
}

// plainReach returns how far a plain read of an edge goes on. Segments have summaries of any length, and each further edge would cost as much again.
func (r *Reader) plainReach(f *frame, edge scan.Window) int64 {
	if r.suitsSums(f, edge) && !r.column.cached.Load().get(f.sample()).holds(edge) {
		return 2 * farthest
	}
	return plainSteps << r.coverer.shift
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
		if p == nil && key.width == stepPage {
			p = c.pages.find(stepKey(key.window.From, c.shift+stretchShift))
		}
	}
	if p != nil && !p.serves(f) {
		need, p = need|p.cells.Keeps(), nil
	}
	if p == nil && c.open && !c.borrowing {
		spared := c.spare > 0 && key.width > 0 && c.pieces[position].window == key.window && key.window.From >= r.tile.blocks[0].First
		if spared {
			c.builds++
		}
		if p = r.noteMiss(f, key, hash, need); spared && p != nil {
			c.spare--
		} else if spared {
			c.builds--
		}
	}
	found := &c.pieces[position]
	if p == nil {
		found.plain = !r.hasParts(&key)
		return
	}
	found.page = p
	if tick := all.tick.Load(); p.used.Load() != tick {
		p.used.Store(tick)
	}
	if p.width == stepPage {
		prefetch.Slice(p.bins[p.binOf(found.window.From) : p.binOf(found.window.To)+2])
	}
}

// noteMiss counts a miss of a page, and returns one that serves if that was enough to have it built.
func (r *Reader) noteMiss(f *frame, key pageKey, hash uint64, need scan.Need) *page {
	c, all := &r.coverer, &r.caches.Indexes
	first, due := all.noteMiss(hash^c.seed, demandTicks, pagePrice, c.builds > 0)
	if due {
		return r.build(f, key, need)
	}
	// A stretch counts different steps, of which an edge that slides with the clock misses few.
	if key.width != stepPage || !first {
		return nil
	}
	// Columns that are read together differ in price, so that no query builds for them all. Blocks
	// that are still in the tile are the cheaper to do without.
	const spread, inTile = 3, 6
	stretch, price := stepKey(key.window.From, c.shift+stretchShift), pagePrice+uint32(c.seed%spread)
	switch inMemory := r.tile.blocks[0].First; {
	case stretch.window.From >= inMemory || r.tile.archived[0] == never:
		price += inTile
	case key.window.From >= inMemory:
		// Only reads of the archive may lead to more of them.
		return nil
	case c.pages != nil && (c.pages.find(stepKey(stretch.window.From-1, c.shift+stretchShift)) != nil || c.pages.find(stepKey(stretch.window.To+1, c.shift+stretchShift)) != nil):
		// The next stretch has shown that windows start all over.
		price = 1 + uint32(c.seed%2)
	}
	if _, due = all.noteMiss(stretch.hash()^c.seed, idleTicks, price, c.builds == buildsPerRead); due {
		return r.build(f, stretch, need)
	}
	return nil
}

// serves reports whether a page has what a frame needs.
func (p *page) serves(f *frame) bool {
	return p.width == stepPage || f.need&^p.cells.Keeps() == 0 && (p.classes == nil || *p.classes == f.classes)
}

// part returns the positions of the cells that hold a part of the page's window.
func (p *page) part(f *frame, window scan.Window) (first, end int) {
	if p.width <= 0 {
		return f.lowest, f.highest + 1
	}
	return int((window.From-p.window.From)/p.width) * f.classes.count, int((window.To-p.window.From)/p.width+1) * f.classes.count
}

func (p *page) prefetch(f *frame, window scan.Window) {
	if p.width == stepPage {
		p.prefetchSteps(f, window)
		return
	}
	first, end := p.part(f, window)
	p.cells.Prefetch(first, end, f.need)
}

// addPage adds the readings in a part of a page's window.
func (r *Reader) addPage(f *frame, p *page, window scan.Window) {
	switch p.width {
	case slotPage, tailPage:
		f.cells.AddCells(f.firstCell(window.From), &p.cells, f.members)
	case stepPage:
		r.addSteps(f, p, window)
	default:
		first, end := p.part(f, window)
		f.cells.AddRun(f.firstCell(window.From), &p.cells, first, end)
	}
}
