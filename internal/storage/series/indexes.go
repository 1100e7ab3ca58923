package series

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// SweepInterval is how often Indexes.Sweep should be called. The other times count these ticks.
	SweepInterval = time.Second
	// idleTicks is how long a page outlives its last use, and demandTicks how long a miss counts.
	idleTicks, demandTicks = 64, 16
	// A page takes about as long to build as two or three reads without it. So it is built at the
	// miss numbered pagePrice, which doubles while memory is short.
	pagePrice, mostDoublings = 3, 6
	countMask                = 0xff
	demandBits               = 17
)

// Indexes decides which pages all the indexes of a node build and keep. It implements
// memory.Cache. Any goroutine may use it, and its zero value has no room for any page.
type Indexes struct {
	// bytes measures the pages, and lineBytes what is kept for whole lines.
	limit, bytes, lineBytes atomic.Int64
	tick                    atomic.Uint32
	// doublings raise the prices.
	doublings atomic.Uint32
	// demand counts misses, in the lowest byte, of the page whose hash the other bytes are from.
	// A collision only delays a page or hastens it.
	demand [1 << demandBits]atomic.Uint32

	mu sync.Mutex
	// all lists the indexes that may have pages. None of them keeps its column alive.
	all []*index
}

// Bytes returns the size of all that is kept.
func (x *Indexes) Bytes() int64 { return x.bytes.Load() + x.lineBytes.Load() }

// Tick returns how many sweeps there have been.
func (x *Indexes) Tick() uint32 { return x.tick.Load() }

// LineRoom returns how much more may be kept for whole lines. They can take half, and pages give way.
func (x *Indexes) LineRoom() int64 { return x.limit.Load()/2 - x.lineBytes.Load() }

// LinesAreCrowded reports whether half of that room is taken. The rest is for the hottest.
func (x *Indexes) LinesAreCrowded() bool { return x.LineRoom() <= x.lineBytes.Load() }

// AddLineBytes counts more that is kept for whole lines.
func (x *Indexes) AddLineBytes(bytes int) { x.lineBytes.Add(int64(bytes)) }

// SetLineBytes says how much that is in all.
func (x *Indexes) SetLineBytes(bytes int) { x.lineBytes.Store(int64(bytes)) }

// SetLimit bounds Bytes, from the next Sweep on if it is too high already.
func (x *Indexes) SetLimit(bytes int64) { x.limit.Store(bytes) }

// noteMiss counts a miss of the page with that hash, and forgets it within some ticks. It reports whether
// that is the first, and whether the caller, if it is able to, should build the page. Then the count starts over.
func (x *Indexes) noteMiss(hash uint64, ticks, price uint32, able bool) (first, due bool) {
	hash = mix(hash, uint64((x.tick.Load()+uint32(hash)%ticks)/ticks))
	entry, tag := &x.demand[hash>>(64-demandBits)], uint32(hash>>8)&^countMask
	old := entry.Load()
	next := old + 1
	if first = old&^countMask != tag; first {
		next = tag + 1
	}
	switch {
	case next-tag < min(price<<x.doublings.Load(), countMask):
		entry.CompareAndSwap(old, next)
	case able && x.Bytes() < x.limit.Load():
		due = entry.CompareAndSwap(old, tag)
	}
	return first, due
}

// recentCount counts events, and is halved every demandTicks. Any goroutine may use it, and those that do so at once may lose a few.
type recentCount struct{ periodAndCount atomic.Uint64 }

const mostRecentCount = 1 << 28

// add counts some events unless there are so many already, and returns how many there were.
func (c *recentCount) add(all *Indexes, events, most int) int {
	period, old := uint64(all.Tick()/demandTicks), c.periodAndCount.Load()
	count := int(uint32(old) >> (period - old>>32))
	if next := period<<32 | uint64(max(count, min(count+events, most))); next != old {
		c.periodAndCount.Store(next)
	}
	return count
}

func mix(hash, word uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash = (hash ^ word) * golden
	return (hash ^ hash>>32) * golden
}

// add keeps a page of a column's tile.
func (x *Indexes) add(c *Column, t *tile, p *page) {
	p.used.Store(x.tick.Load())
	if c.index.Load() == nil {
		c.index.CompareAndSwap(nil, new(index))
	}
	own := c.index.Load()
	own.add(t, p, x)
	x.mu.Lock()
	defer x.mu.Unlock()
	if !own.listed {
		own.listed, x.all = true, append(x.all, own)
	}
}

// Sweep drops the pages that have cooled. It drops more, least recently used first, to leave
// room for whatever gets hot next. One goroutine at a time may call it.
func (x *Indexes) Sweep() {
	// Each page is a cache miss, so while there is room they are seldom looked at.
	const roomyTicks = 8
	tick := x.tick.Add(1)
	if tick%roomyTicks != 0 && x.doublings.Load() == 0 && x.Bytes() < x.limit.Load()*3/4 {
		return
	}
	x.mu.Lock()
	all := slices.Clone(x.all)
	x.mu.Unlock()
	var bytesByAge [idleTicks + 1]int64
	oldest := make([]uint32, len(all))
	for i, own := range all {
		if s := own.pages.Load(); s != nil {
			for p := range s.all() {
				age := min(tick-p.used.Load(), idleTicks)
				bytesByAge[age], oldest[i] = bytesByAge[age]+p.size(), max(oldest[i], age)
			}
		}
	}
	// Pages younger than age stay. Those in use right now may take all of the room.
	age, kept, limit := uint32(0), int64(0), max(x.limit.Load()-x.lineBytes.Load(), 0)
	for ; age < idleTicks; age++ {
		kept += bytesByAge[age]
		if kept > limit*3/4 && (age > 1 || kept > limit*5/4) {
			break
		}
	}
	if doublings := x.doublings.Load(); age < demandTicks && doublings < mostDoublings {
		x.doublings.Store(doublings + 1)
	} else if age >= demandTicks && doublings > 0 {
		x.doublings.Store(doublings - 1)
	}
	for i, own := range all {
		if oldest[i] >= age {
			own.dropIdle(tick+1-min(age, tick+1), x)
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.all = slices.DeleteFunc(x.all, func(own *index) bool {
		own.listed = own.pages.Load() != nil
		return !own.listed
	})
}
