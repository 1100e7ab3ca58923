package series

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
)

const (
	// mostRunBytes has room for a shift of a sensor that reports every five seconds.
	mostRunBytes = 32 << 10
	// The run of a faster sensor may be larger while it spans no more than fastSpan, up to a share of the cache.
	fastSpan, fastShare = uint64(2 * time.Hour / time.Microsecond), 64
	// runBytes and headerBytes are the sizes of a run and of a block.Header.
	runBytes, headerBytes = 80, 56
	// runSetBytes is what the allocator gives a runSet.
	runSetBytes = 1152
	// A read of a few sensors fills the cache at one miss in missesPerCopy, since most single devices
	// are not asked for again. It does so sooner while there is room, and so does a read of many.
	missesPerCopy, fewMissesPerCopy = 16, 3
	// mostHits bounds how long past use can keep a column's runs.
	mostHits = 8 * slots
)

// Caches is what the readers of all a node's columns share.
type Caches struct {
	Blocks  BlockCache
	Indexes Indexes
}

// BlockCache keeps the newest archived blocks of the sensors that are read further back than their
// columns reach. Blocks never change, so none goes stale. It implements memory.Cache.
// Any goroutine may use it.
type BlockCache struct {
	mu                    sync.Mutex
	limitBytes, usedBytes int
	// queue holds the runSets. They are evicted from its front, but one
	// that has been of use goes to the back. None of them keeps its column alive.
	queue []*runSet
	// reach is how far before the blocks in memory the reads that fill the cache have lately started.
	reach uint64
	// roomy says that the cache is less than half full.
	roomy atomic.Bool
}

// runSet is what a BlockCache keeps of one column.
type runSet struct {
	runs [slots]atomic.Pointer[run]
	// hits counts the reads that it has served. It is halved at each turn in the queue.
	hits atomic.Int32
	// filled is set while a reader fetches many slots, and is closed when it has.
	filled atomic.Pointer[chan struct{}]
	column weak.Pointer[Column]
	// BlockCache.mu guards these. bytes is 0 once the set is evicted.
	count, bytes int
}

// run is all of a sensor's archived blocks that overlap a window. It is immutable once cached.
type run struct {
	window   scan.Window
	blocks   []block.Header
	payloads []byte
	// first is where the first block starts, and perBlock the mean time from one's start to the next's.
	first    int64
	perBlock uint64
}

// newRun copies a run, but takes the memory of a large one that fills it.
func newRun(window scan.Window, from *run) *run {
	r := &run{window: window, blocks: slices.Clone(from.blocks), payloads: from.payloads, perBlock: 1}
	if cap(from.payloads) > mostRunBytes && cap(from.payloads) < len(from.payloads)+len(from.payloads)/8 {
		from.payloads = nil
	} else {
		r.payloads = slices.Clone(r.payloads)
	}
	if n := len(r.blocks); n > 0 {
		r.first = r.blocks[0].First
		r.perBlock = uint64(r.blocks[n-1].Last-r.first)/uint64(n) + 1
	}
	return r
}

// holds reports whether the run, which may be nil, has all of a window.
func (r *run) holds(window scan.Window) bool {
	return r != nil && r.window.From <= window.From && r.window.To >= window.To
}

// near guesses which block holds a time, without looking at any. It may return their number.
func (r *run) near(time int64) int {
	return int(min(uint64(max(time, r.first)-r.first)/r.perBlock, uint64(len(r.blocks))))
}

// from returns the blocks from the first that ends at or after a time.
func (r *run) from(time int64) []block.Header {
	i := r.near(time)
	for i > 0 && r.blocks[i-1].Last >= time {
		i--
	}
	for i < len(r.blocks) && r.blocks[i].Last < time {
		i++
	}
	return r.blocks[i:]
}

func (r *run) bytes() int { return runBytes + headerBytes*len(r.blocks) + len(r.payloads) }

// add copies a block.
func (r *run) add(b block.Block) {
	h := *b.Header
	h.Offset = uint32(len(r.payloads))
	r.blocks, r.payloads = append(r.blocks, h), append(r.payloads, b.Payload...)
}

// roomFor returns how large a column's run of a window may be. One column cannot take most of the cache.
func (c *BlockCache) roomFor(column *Column, window scan.Window) int {
	if uint64(window.To-window.From) > fastSpan {
		return mostRunBytes
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if set := column.cached.Load(); set != nil && set.bytes > c.limitBytes/2 {
		return mostRunBytes
	}
	return max(c.limitBytes/fastShare, mostRunBytes)
}

// get returns what is kept of a sensor, or nil. s may be nil.
func (s *runSet) get(slot Slot) *run {
	if s == nil {
		return nil
	}
	return s.runs[slot%slots].Load()
}

func (s *runSet) noteHit() {
	if s.hits.Load() < mostHits {
		s.hits.Add(1)
	}
}

// Bytes returns the size of the blocks that are kept.
func (c *BlockCache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.usedBytes)
}

// SetLimit bounds Bytes.
func (c *BlockCache) SetLimit(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.limitBytes = int(bytes); c.usedBytes > c.limitBytes; {
		c.turn()
	}
	c.roomy.Store(2*c.usedBytes < c.limitBytes)
}

// noteReach notes how far back a read starts. It returns how far such reads lately
// have, or no more than this one does once room is scarce.
func (c *BlockCache) noteReach(reach uint64) uint64 {
	const fading = 256
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reach = max(reach, c.reach-c.reach/fading)
	if !c.roomy.Load() {
		return reach
	}
	return c.reach
}

// runsOf returns what is cached of a column. The set may be evicted at any time, and then takes no more.
func (c *BlockCache) runsOf(column *Column) *runSet {
	if set := column.cached.Load(); set != nil {
		return set
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	set := column.cached.Load()
	if set == nil {
		set = &runSet{column: weak.Make(column)}
		column.cached.Store(set)
		c.queue = append(c.queue, set)
		c.grow(set, runSetBytes)
	}
	return set
}

func (c *BlockCache) put(set *runSet, slot Slot, r *run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if set.bytes == 0 {
		return
	}
	grown := r.bytes()
	if old := set.runs[slot%slots].Swap(r); old != nil {
		grown -= old.bytes()
	} else {
		set.count++
	}
	c.grow(set, grown)
}

func (c *BlockCache) grow(set *runSet, grown int) {
	set.bytes += grown
	for c.usedBytes += grown; c.usedBytes > c.limitBytes; {
		c.turn()
	}
	c.roomy.Store(2*c.usedBytes < c.limitBytes)
}

// turn evicts the oldest runSet, or sends it to the back.
func (c *BlockCache) turn() {
	oldest := c.queue[0]
	c.queue[0], c.queue = nil, c.queue[1:]
	if hits := oldest.hits.Load(); int(hits) >= max(oldest.count, 1) {
		oldest.hits.Store(hits / 2)
		c.queue = append(c.queue, oldest)
		return
	}
	if column := oldest.column.Value(); column != nil {
		column.cached.Store(nil)
	}
	c.usedBytes -= oldest.bytes
	oldest.count, oldest.bytes = 0, 0
}
