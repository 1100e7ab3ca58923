package series

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/scan"
	"shoal/internal/storage/tally"
)

// index rearranges by time those of a column's readings that have left its log. A plain read
// finds each slot's readings in blocks of its own, where an index has all slots side by side.
//
// It is a set of immutable pages, each for a fixed stretch of time. Readers build the pages that
// they keep missing, and the writer knows nothing of them: a slot only ever gains newer readings,
// so the first reader of a new tile can tell which pages that has outdated.
type index struct {
	// pages is nil while there are none. mu is held to replace it.
	pages atomic.Pointer[pageSet]
	mu    sync.Mutex
	// listed says that Indexes.all has the index. Indexes.mu guards it.
	listed bool
}

// pageSet is the pages that are right for one tile. It is immutable.
type pageSet struct {
	// tile points into the tile, at a part that is small enough to outlive it.
	tile *uint32
	// newest holds the time of each slot's newest reading in that tile.
	newest []int64
	// shift is a tile's stepShift. It stays while the sensors' rates are much the same.
	shift uint8
	// entries are in the order of their keys.
	entries []pageEntry
	bytes   int64
}

type pageEntry struct {
	pageKey
	*page
}

// pageKey says what a page holds of the readings in a window.
type pageKey struct {
	window scan.Window
	// width is that of its buckets, or else one of the two constants. classes is a hash of
	// how the buckets divide the slots.
	width   int64
	classes uint64
}

const (
	// A step page has the readings themselves, for the edges of windows.
	stepPage = -1
	// A slot page has a cell for each slot.
	slotPage = 0
)

func (k *pageKey) compare(other *pageKey) int {
	switch {
	case k.window.From != other.window.From:
		return cmp.Compare(k.window.From, other.window.From)
	case k.window.To != other.window.To:
		return cmp.Compare(k.window.To, other.window.To)
	case k.width != other.width:
		return cmp.Compare(k.width, other.width)
	}
	return cmp.Compare(k.classes, other.classes)
}

type page struct {
	// used is the tick of Indexes in which the page was last read.
	used atomic.Uint32
	// A step page's readings are in time order, and their offsets count from its start.
	offsets []uint32
	slots   []Slot
	values  []float64
	// cells has a cell for each slot, or else for each bucket and each of the classes.
	cells   tally.Table
	classes *classMap
}

func (p *page) size() int64 {
	const overhead, readingBytes = 384, 13
	return int64(overhead + readingBytes*len(p.values) + p.cells.Bytes())
}

const (
	// A step has from half of stepReadings to all of them for each sensor.
	stepReadings = 8
	// maxStepShift lets an offset fit in 32 bits.
	maxStepShift = 32
	// maxPages bounds the cost of copying a pageSet.
	maxPages = 4096
)

// stepShift returns the logarithm of the width of step that suits the tile's rate of readings.
func (t *tile) stepShift() uint8 {
	var sensors, rate float64
	for slot := range Slot(len(t.archived)) {
		if blocks := t.blocksOf(slot); len(blocks) > 0 {
			gaps := -1
			for i := range blocks {
				gaps += int(blocks[i].Count)
			}
			sensors, rate = sensors+1, rate+float64(gaps)/float64(uint64(blocks[len(blocks)-1].Last-blocks[0].First)|1)
		}
	}
	return uint8(bits.Len64(uint64(min(stepReadings*max(sensors, 1)/rate, 1<<maxStepShift))|1) - 1)
}

// search returns where a key is or belongs. s may be nil.
func (s *pageSet) search(key *pageKey) (position int, found bool) {
	if s == nil {
		return 0, false
	}
	low, high := 0, len(s.entries)
	for low < high {
		if middle := (low + high) / 2; s.entries[middle].compare(key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(s.entries) && s.entries[low].pageKey == *key
}

func newPageSet(t *tile) *pageSet {
	s := &pageSet{tile: &t.starts[0], newest: make([]int64, len(t.archived)), shift: t.shift}
	for slot := range s.newest {
		s.newest[slot] = never
		if blocks := t.blocksOf(Slot(slot)); len(blocks) > 0 {
			s.newest[slot] = blocks[len(blocks)-1].Last
		}
	}
	return s
}

// with returns a set for the same tile that has other entries.
func (s *pageSet) with(entries []pageEntry) *pageSet {
	next := &pageSet{tile: s.tile, newest: s.newest, shift: s.shift, entries: entries}
	for _, e := range entries {
		next.bytes += e.size()
	}
	return next
}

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
		return next
	}
	next.shift = s.shift
	return next.with(slices.DeleteFunc(slices.Clone(s.entries), func(e pageEntry) bool {
		return slices.ContainsFunc(gains, func(gain scan.Window) bool { return gain.From <= e.window.To && gain.To >= e.window.From })
	}))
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
	if s := x.pages.Load(); s == nil || s.tile == &t.starts[0] {
		return s
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	s := x.pages.Load()
	if s != nil && s.tile != &t.starts[0] {
		if s = s.advance(t); s != nil {
			x.replace(s, all)
		}
	}
	return s
}

// add keeps a page that was built from a tile, unless the index is for another one by now.
func (x *index) add(t *tile, e pageEntry, all *Indexes) {
	x.mu.Lock()
	defer x.mu.Unlock()
	s := x.pages.Load()
	if s == nil {
		s = newPageSet(t)
	}
	if s.tile != &t.starts[0] {
		return
	}
	position, found := s.search(&e.pageKey)
	rest := s.entries[position:]
	if found {
		rest = rest[1:]
	}
	x.replace(s.with(slices.Concat(s.entries[:position], []pageEntry{e}, rest)), all)
}

// dropIdle drops the pages that were last read before a tick.
func (x *index) dropIdle(tick uint32, all *Indexes) {
	x.mu.Lock()
	defer x.mu.Unlock()
	idle := func(e pageEntry) bool { return e.used.Load() < tick }
	if s := x.pages.Load(); s != nil && (len(s.entries) == 0 || slices.ContainsFunc(s.entries, idle)) {
		x.replace(s.with(slices.DeleteFunc(slices.Clone(s.entries), idle)), all)
	}
}

// replace needs x.mu.
func (x *index) replace(s *pageSet, all *Indexes) {
	growth := s.bytes
	if len(s.entries) == 0 {
		s = nil
	}
	if old := x.pages.Swap(s); old != nil {
		growth -= old.bytes
	}
	all.bytes.Add(growth)
}
