package series

import (
	"math"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
)

// This file fills the BlockCache. A run goes on to where memory begins, so that it serves every later
// window too.

// seekBlocks is how many blocks take as long to read on as a seek does.
const seekBlocks = 16

// runSize guesses, from a slot's oldest block in memory, how large the run of a window is. It errs upwards.
func (r *Reader) runSize(slot Slot, window scan.Window) int {
	h := &r.tile.blocksOf(slot)[0]
	blocks := uint64(window.To-window.From) / (uint64(h.Last-h.First) | 1)
	return int(min(blocks, math.MaxInt32)+1) * (headerBytes + int(h.Size)) * 4 / 3
}

// fitsCache guesses whether the cache would take all of a slot's blocks in a window.
func (r *Reader) fitsCache(slot Slot, window scan.Window) bool {
	size := r.runSize(slot, window)
	return size <= mostRunBytes || size <= r.caches.Blocks.roomFor(r.column, window)
}

// runFrom returns the window of a slot's run that starts at a time, and whether there can be one.
func (r *Reader) runFrom(slot Slot, from int64) (_ scan.Window, possible bool) {
	window, found := r.older(slot, scan.Window{From: from, To: math.MaxInt64})
	return window, found && r.fitsCache(slot, window)
}

// hasPaidFor counts some reads of slots' segments. It reports whether those of its column have lately cost as much as making every slot's run would.
// A read takes summaries and a few readings, whatever its window, and a run has all the readings.
func (r *Reader) hasPaidFor(slot Slot, run scan.Window, reads int) bool {
	const bytesPerRead = 256
	price := min(len(r.tile.archived)*(1+r.runSize(slot, run)/bytesPerRead), mostRecentCount)
	return r.column.sealedMisses.add(&r.caches.Indexes, reads, 2*price) >= price
}

// worthCaching counts a miss of the cache, and reports whether it should be filled.
func (r *Reader) worthCaching(slot Slot, window scan.Window, kept *run) bool {
	whole, possible := r.runFrom(slot, window.From)
	if isOutgrown := kept != nil && kept.window.From <= whole.From; r.sealed.of(slot) != never && !isOutgrown && (!possible || !r.hasPaidFor(slot, whole, 1)) {
		return false
	}
	r.misses++
	// Reading on costs little if the window is a good part of the run.
	cheap := uint64(window.To-window.From) >= uint64(whole.To-whole.From)/4
	if possible && !cheap && r.runSize(slot, whole) > mostRunBytes {
		return kept != nil && kept.window.From <= whole.From
	}
	period := uint(missesPerCopy)
	if r.wide || r.caches.Blocks.roomy.Load() {
		period = fewMissesPerCopy
	}
	// A long run takes many times as long, so it waits for as many more misses.
	const longRunBytes, readBytes = 12 << 10, 1 << 10
	if possible && r.wide && r.runSize(slot, whole) > longRunBytes {
		period *= uint(r.runSize(slot, whole) / readBytes)
	}
	return possible && (kept != nil || r.wide && cheap || r.misses%period == 0)
}

// fillCache fetches a slot's run, and in a read of many slots also those to come. Such a reader waits for another at the same
// column, as both would fetch the same pages. It does not wait long, since the other may have lost its core.
func (r *Reader) fillCache(slot Slot, window scan.Window) error {
	const patience = 50 * time.Millisecond
	if set := r.caches.Blocks.runsOf(r.column); r.wide {
		own := make(chan struct{})
		if set.filled.CompareAndSwap(nil, &own) {
			defer func() {
				set.filled.Store(nil)
				close(own)
			}()
		} else if other := set.filled.Load(); other != nil {
			if r.history.Await(*other, patience); set.get(slot).holds(window) {
				return nil
			}
		}
	}
	whole, _ := r.runFrom(slot, window.From)
	reach := r.caches.Blocks.noteReach(uint64(whole.To - whole.From))
	err := r.fillRun(slot, window, reach)
	for i := 0; r.wide && i < len(r.coming) && err == nil; i++ {
		next := r.coming[i].From
		if older, found := r.older(next, scan.Window{From: window.From, To: r.passing.To}); found {
			err = r.fillRun(next, older, reach)
		}
	}
	r.coming = nil
	return err
}

// fillRun makes a slot's run hold a window, if it can. Windows start at various times, so it goes on
// toward the reach of other reads, and a run that proved too short doubles.
func (r *Reader) fillRun(slot Slot, window scan.Window, reach uint64) error {
	set := r.caches.Blocks.runsOf(r.column)
	whole, possible := r.runFrom(slot, window.From)
	kept := set.get(slot)
	if !possible || kept.holds(window) {
		return nil
	}
	h, length := &r.tile.blocksOf(slot)[0], uint64(whole.To-whole.From)
	reach = min(reach, length+seekBlocks*uint64(h.Last-h.First))
	if kept != nil && kept.window.From <= whole.From {
		reach = max(reach, uint64(kept.window.To-kept.window.From))
	} else if kept != nil {
		reach = max(reach, 2*uint64(kept.window.To-kept.window.From))
	}
	from := whole.To - int64(reach)
	// A segment's chunk is decoded from its start, which is on the hour unless the sensor is fast.
	if r.sealed.of(slot) != never && from > -farthest && uint64(h.Last-h.First)/uint64(h.Count) >= uint64(hour)/block.MaxCount {
		from = min(from, whole.From)
		from -= floorMod(from, hour)
	}
	if longer, possible := r.runFrom(slot, max(from, r.history.HeldFrom())); possible && longer.From < whole.From {
		whole = longer
	}
	r.copied.blocks, r.copied.payloads = r.copied.blocks[:0], r.copied.payloads[:0]
	room, missing := r.caches.Blocks.roomFor(r.column, whole), whole
	if kept != nil && kept.window.From <= whole.From && whole.From <= kept.window.To && kept.window.To < whole.To {
		// A fast sensor's run gains a block every few seconds.
		held := kept.from(whole.From)
		if size := len(kept.payloads); size > mostRunBytes {
			r.copied.payloads = make([]byte, 0, size+size/16)
		}
		for i := range held {
			r.copied.add(held[i].In(kept.payloads))
		}
		missing.From = kept.window.To + 1
	}
	keep := func(b block.Block, _, _ int) bool {
		r.copied.add(b)
		return r.copied.bytes() <= room
	}
	// Blocks that are made of segments end with their window, so a run can grow backward without decoding its readings again.
	extends := kept != nil && kept.window.To == whole.To && r.sealed.of(slot) != never && len(kept.blocks) > 0 && kept.blocks[0].First >= kept.window.From
	if extends {
		missing.To = kept.window.From - 1
	}
	fits, err := r.storedBlocks(slot, missing, false, keep)
	if fits && extends {
		fits = visitBlocks(kept.blocks, &payloads{own: kept.payloads}, kept.window, false, keep)
	}
	if fits {
		r.caches.Blocks.put(set, slot, newRun(whole, &r.copied))
	}
	if r.copied.bytes() > mostRunBytes || cap(r.copied.payloads) > 2*mostRunBytes {
		r.copied = run{}
	}
	return err
}
