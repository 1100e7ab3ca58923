package series

import (
	"sync/atomic"

	"shoal/internal/scan"
	"shoal/internal/storage/block"
)

const (
	cacheEntries = 1 << 16
	cacheBytes   = 128 << 20
	// mostRunBytes has room for a shift of a sensor that reports every five seconds.
	mostRunBytes = 32 << 10
	// runBytes and headerBytes are the sizes of a run and of a block.Header.
	runBytes, headerBytes = 80, 56
	// Only one miss in missesPerCopy fills an entry, so a scan that is not repeated evicts little.
	missesPerCopy = 4
)

// Cache keeps the newest archived blocks of the sensors that are read further back than their
// columns reach, and digests of the tiles that are read often. Neither blocks nor tiles ever
// change, so nothing in it goes stale. Any goroutine may use it, and the zero Cache is empty.
type Cache struct {
	digests [1 << digestBits]digestEntry
	entries [cacheEntries]atomic.Pointer[run]
	bytes   atomic.Int64
	// hand counts the entries that were emptied to make room.
	hand atomic.Uint32
}

// run is all of a sensor's archived blocks that overlap a window. It is immutable once cached.
type run struct {
	sensor   uint64
	window   scan.Window
	blocks   []block.Header
	payloads []byte
}

func (r *run) bytes() int64 {
	if r == nil {
		return 0
	}
	return int64(runBytes + headerBytes*len(r.blocks) + len(r.payloads))
}

// add copies a block, and reports whether the run is still small enough to keep.
func (r *run) add(b block.Block) bool {
	h := *b.Header
	h.Offset = uint32(len(r.payloads))
	r.blocks, r.payloads = append(r.blocks, h), append(r.payloads, b.Payload...)
	return r.bytes() <= mostRunBytes
}

// get returns what is kept of a sensor, or nil.
func (c *Cache) get(sensor uint64) *run {
	if r := c.entries[sensor%cacheEntries].Load(); r != nil && r.sensor == sensor {
		return r
	}
	return nil
}

func (c *Cache) put(r *run) {
	used := c.bytes.Add(r.bytes() - c.entries[r.sensor%cacheEntries].Swap(r).bytes())
	for used > cacheBytes {
		used = c.bytes.Add(-c.entries[c.hand.Add(1)%cacheEntries].Swap(nil).bytes())
	}
}
