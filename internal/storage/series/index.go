package series

import (
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/tally"
)

// index rearranges a column's readings by time. A plain read
// finds each slot's readings in blocks of its own, where an index has all slots side by side.
//
// It is a set of immutable pages, each for a fixed stretch of time. Readers build the pages that
// they keep missing, and the writer knows nothing of them: a slot only ever gains newer readings,
// so the first reader of a new tile can tell which pages that has outdated.
type index struct {
	// pages is nil while there are none. mu is held to replace it.
	pages atomic.Pointer[pageSet]
	// fronts holds the newest of those pages, which may be of another tile.
	fronts [2]atomic.Pointer[page]
	mu     sync.Mutex
	// listed says that Indexes.all has the index. Indexes.mu guards it.
	listed bool
}

// pageSet is the pages that are right for one tile. It only ever gains pages.
type pageSet struct {
	tile tileID
	// newest holds the time of each slot's newest reading in that tile.
	newest []int64
	// shift is a tile's. It stays while the sensors' rates are much the same.
	shift uint8
	// table is a hash table with linear probing. Its length is a power of two.
	table []atomic.Pointer[page]
	// count and bytes measure the pages. index.mu guards them.
	count int
	bytes int64
}

// pageKey says what a page holds of the readings in a window.
type pageKey struct {
	window scan.Window
	// width is that of its buckets, or else one of the constants. classes is a hash of
	// how the buckets divide the slots.
	width   int64
	classes uint64
}

const (
	// A front page is described in front.go.
	frontPage = -4
	// A tail page is a slot page for all that the tile has from the start of a step on. Most windows
	// run to the present, and one of these stands for several slot pages.
	tailPage = -3
	// A log page has a cell for each slot in a chunk of the log. Its window is the chunk's positions.
	logPage = -2
	// A step page has the readings themselves, for the edges of windows.
	stepPage = -1
	// A slot page has a cell for each slot.
	slotPage = 0
)

func (k *pageKey) hash() uint64 {
	return mix(mix(uint64(k.window.From), k.classes), uint64(k.window.To^k.width))
}

// page is immutable, except for used.
type page struct {
	pageKey
	// used is the tick of Indexes in which the page was last read.
	used atomic.Uint32
	// cells has a cell for each slot, or else for each bucket and each of the classes.
	cells   tally.Table
	classes *classMap
	// extent is a log page's earliest and latest time.
	extent scan.Window
	front
	timeOrdered
}

func (p *page) size() int64 {
	const overhead = 512
	return int64(overhead + 2*len(p.bins) + len(p.slots) + p.readings.Bytes() + p.cells.Bytes() + 17*len(p.edge.slots))
}

const (
	// A step has from half of stepReadings to all of them for each sensor.
	stepReadings = 8
	// maxStepShift makes a step of about an hour.
	maxStepShift = 32
)

// home returns where the search for a key with that hash starts.
func (s *pageSet) home(hash uint64) *atomic.Pointer[page] {
	return &s.table[hash>>32&uint64(len(s.table)-1)]
}

// place returns where the page with a key is or belongs, and that page or nil.
func (s *pageSet) place(key *pageKey, hash uint64) (*atomic.Pointer[page], *page) {
	for ; ; hash += 1 << 32 {
		if p := s.home(hash).Load(); p == nil || p.pageKey == *key {
			return s.home(hash), p
		}
	}
}

func (s *pageSet) find(key pageKey) *page {
	_, p := s.place(&key, key.hash())
	return p
}

// keeps returns what the page with a key can tell, if there is one.
func (s *pageSet) keeps(key pageKey) scan.Need {
	if p := s.find(key); p != nil {
		return p.cells.Keeps()
	}
	return 0
}

// put adds a page, in place of any with its key. The table must have room.
func (s *pageSet) put(p *page) {
	place, old := s.place(&p.pageKey, p.hash())
	if old != nil {
		s.count, s.bytes = s.count-1, s.bytes-old.size()
	}
	s.count, s.bytes = s.count+1, s.bytes+p.size()
	place.Store(p)
}

func (s *pageSet) all() iter.Seq[*page] {
	return func(yield func(*page) bool) {
		for i := range s.table {
			if p := s.table[i].Load(); p != nil && !yield(p) {
				return
			}
		}
	}
}

// newPageSet returns a set with no table.
func newPageSet(t *tile) *pageSet {
	s := &pageSet{tile: t.id, newest: make([]int64, len(t.archived)), shift: t.shift}
	for slot := range s.newest {
		s.newest[slot] = never
		if blocks := t.blocksOf(Slot(slot)); len(blocks) > 0 {
			s.newest[slot] = blocks[len(blocks)-1].Last
		}
	}
	return s
}

// fill gives the set the pages of another that are to be kept, and room for more.
func (s *pageSet) fill(from *pageSet, keep func(*page) bool) *pageSet {
	const leastRoom = 15
	s.table = make([]atomic.Pointer[page], 4<<bits.Len(uint(max(from.count, leastRoom)/2)))
	for p := range from.all() {
		if keep(p) {
			s.put(p)
		}
	}
	return s
}

// blank returns a set for the same tile with no table.
func (s *pageSet) blank() *pageSet { return &pageSet{tile: s.tile, newest: s.newest, shift: s.shift} }

// advance returns the set for a later tile, without the pages whose windows have gained readings.
// It returns nil for an earlier tile.
func (s *pageSet) advance(t *tile) *pageSet {
	next := newPageSet(t)
	if len(next.newest) < len(s.newest) {
		return nil
	}
	gains := make([]scan.Window, 0, slots)
	for slot, newest := range next.newest {
		old := int64(never)
		if slot < len(s.newest) {
			old = s.newest[slot]
		}
		if newest < old {
			return nil
		} else if newest > old {
			gains = append(gains, scan.Window{From: t.firstAfter(Slot(slot), old), To: newest})
		}
	}
	if max(s.shift, t.shift)-min(s.shift, t.shift) > 1 {
		return next.fill(s, func(*page) bool { return false })
	}
	next.shift = s.shift
	return next.fill(s, func(p *page) bool {
		return p.width != logPage && p.width != frontPage && !slices.ContainsFunc(gains, func(gain scan.Window) bool { return gain.From <= p.window.To && gain.To >= p.window.From })
	})
}

// firstAfter returns a time at or before that of a slot's first reading after another time.
func (t *tile) firstAfter(slot Slot, time int64) int64 {
	if time >= t.archivedOf(slot) {
		blocks := t.blocksOf(slot)
		for i := range blocks {
			if b := t.block(&blocks[i]); b.Last > time {
				return b.Time(b.Through(time))
			}
		}
	}
	return time + 1
}

// pagesFor returns the pages that are right for a tile, or nil if there are none.
func (x *index) pagesFor(t *tile, all *Indexes) *pageSet {
	if s := x.pages.Load(); s == nil || s.tile == t.id {
		return s
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	s := x.pages.Load()
	if s != nil && s.tile != t.id {
		s = s.advance(t)
		if s != nil {
			x.replace(s, all)
		}
	}
	return s
}

// add keeps a page that was built from a tile, unless the index is for another one by now.
func (x *index) add(t *tile, p *page, all *Indexes) {
	x.mu.Lock()
	defer x.mu.Unlock()
	s, every := x.pages.Load(), func(*page) bool { return true }
	switch {
	case s == nil:
		s = newPageSet(t).fill(new(pageSet), every)
		x.pages.Store(s)
	case s.tile != t.id:
		return
	case 2*s.count >= len(s.table):
		s = s.blank().fill(s, every)
		x.pages.Store(s)
	}
	before := s.bytes
	s.put(p)
	all.bytes.Add(s.bytes - before)
	if p.width == frontPage {
		x.offerFront(p)
	}
}

// dropIdle drops the pages that were last read before a tick.
func (x *index) dropIdle(tick uint32, all *Indexes) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if s := x.pages.Load(); s != nil {
		x.replace(s.blank().fill(s, func(p *page) bool { return p.used.Load() >= tick }), all)
	}
}

// replace needs x.mu.
func (x *index) replace(s *pageSet, all *Indexes) {
	growth := s.bytes
	for i := range x.fronts {
		if p := x.fronts[i].Load(); p != nil && s.find(p.pageKey) != p {
			x.fronts[i].Store(nil)
		}
	}
	if s.count == 0 {
		s = nil
	}
	if old := x.pages.Swap(s); old != nil {
		growth -= old.bytes
	}
	all.bytes.Add(growth)
}
