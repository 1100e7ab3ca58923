package series

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"

	"shoal/internal/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/prefetch"
)

const (
	digestBits = 11
	// A slice of time has from half of sliceReadings to all of them for each sensor.
	sliceReadings = 4
	// mostEdgeReadings bounds a digest, should its slice be from a time of faster readings.
	mostEdgeReadings = 2 * sliceReadings * slots
	// digestCost is how many plain reads of a whole tile take as long as making a digest.
	digestCost = 3
)

// digest is a tile rearranged for the windows that start in one slice of time and reach its
// end. A plain read finds each slot's edge in a block of its own, which is about eight cache
// misses a slot. A digest is read in sequence. It is immutable.
type digest struct {
	digestKey
	// edge holds the readings in the slice, oldest first.
	edge []edgeReading
	// One of totals and rest has each slot's readings after the slice.
	totals *totals
	rest   []scan.Summary
}

type digestKey struct {
	// tile points into the tile, at a part that is small enough to outlive it.
	tile  *uint32
	slice int64
	need  scan.Need
}

type edgeReading struct {
	point
	slot Slot
}

// digestEntry is a place for one digest in a Cache.
type digestEntry struct {
	digest atomic.Pointer[digest]
	// demand is the top of a missing digest's hash, plus the slots that were read without it.
	demand atomic.Uint64
}

// sliceShift returns the logarithm of the width of the tile's slices.
func (t *tile) sliceShift() uint8 {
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
	const widest = 1 << 40
	return uint8(bits.Len64(uint64(min(sliceReadings*max(sensors, 1)/rate, widest))|1) - 1)
}

// digest returns the one that serves a window, or nil. It makes it once reading some slots
// plainly has cost as much.
func (r *Reader) digest(wanted int, window scan.Window, need scan.Need) *digest {
	t := r.tile
	if r.limited || len(t.blocks) == 0 || window.To < t.newest || window.From > t.newest {
		return nil
	}
	key := digestKey{&t.starts[0], window.From >> t.shift, need}
	const golden, countMask = 0x9e3779b97f4a7c15, 1<<16 - 1
	hash := (((uint64(t.newest)*golden+uint64(len(t.payloads)))*golden+uint64(key.slice))*golden + uint64(need)) * golden
	entry := &r.cache.digests[hash>>(64-digestBits)]
	if d := entry.digest.Load(); d != nil && d.digestKey == key {
		prefetch.Slice(d.edge)
		return d
	}
	demand := entry.demand.Load()
	if demand&^countMask != hash&^countMask {
		demand = hash &^ countMask
	}
	if demand&countMask < digestCost*uint64(len(t.archived)) {
		entry.demand.Store(demand + uint64(wanted))
		return nil
	}
	entry.demand.Store(0)
	d := r.makeDigest(key)
	if d != nil {
		entry.digest.Store(d)
	}
	return d
}

// makeDigest returns nil if it cannot read the tile's history. A plain read may not need
// that part, and reports the error if it does.
func (r *Reader) makeDigest(key digestKey) *digest {
	t, d := r.tile, &digest{digestKey: key}
	slice := scan.Window{From: key.slice << t.shift, To: key.slice<<t.shift | (1<<t.shift - 1)}
	all := r.allSlots[:len(t.archived)]
	r.edge = r.edge[:0]
	for i := range all {
		all[i] = Slot(i)
	}
	r.prefetchTile(all, slice.From, false)
	for _, slot := range all {
		whole, _ := r.blocks(slot, slice, false, func(b block.Block, i, j int) bool {
			times, values := r.decode(b, i, j)
			for k := range times {
				r.edge = append(r.edge, edgeReading{point{times[k], values[k]}, slot})
			}
			return len(r.edge) <= mostEdgeReadings
		})
		if !whole {
			return nil
		}
	}
	slices.SortFunc(r.edge, func(a, b edgeReading) int { return cmp.Compare(a.time, b.time) })
	d.edge = slices.Clone(r.edge)

	var err error
	after := scan.Window{From: slice.To + 1, To: t.newest}
	if slice.To >= t.newest {
		all = nil
	}
	if key.need&^needTotals == 0 {
		d.totals = new(totals)
		err = r.totalTile(all, after, key.need, d.totals)
	} else {
		d.rest = make([]scan.Summary, len(all))
		err = r.summarizeTile(all, after, key.need, d.rest)
	}
	if err != nil {
		return nil
	}
	return d
}

// since returns the edge's readings from a time on.
func (d *digest) since(time int64) []edgeReading {
	i, _ := slices.BinarySearchFunc(d.edge, time, func(e edgeReading, time int64) int { return cmp.Compare(e.time, time) })
	return d.edge[i:]
}
