package series

import (
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
)

const (
	hour = int64(time.Hour / time.Microsecond)
	// A rollup ends on the first full hour at which it has rollupCount readings. So buckets
	// of whole hours need no blocks. The rule is part of the stored format.
	rollupCount = 256
	// rollupWindow is the shortest stretch for which rollups save more than the seeks
	// for its ends cost.
	rollupWindow = uint64(5 * hour)
)

// rollupEnd returns how many of a block's readings belong to the unfinished rollup. If that
// is not all, the rollup ends with them.
func rollupEnd(rollup *scan.Summary, b block.Block) int {
	last := rollup.LastTime
	if lacking := rollupCount - rollup.Count; lacking >= int64(b.Count) {
		return int(b.Count)
	} else if lacking > 0 {
		last = b.Time(int(lacking) - 1)
	}
	hours := bucketer{width: hour}
	hours.moveTo(hours.startOf(last))
	return b.Through(hours.last)
}

// suitsRollups reports whether most rollups lie within one bucket.
func suitsRollups(origin, width int64) bool {
	return width%hour == 0 && origin%hour == 0 || uint64(width) >= rollupWindow
}

// pieces is blocks, oldest first, except that a rollup for which usable returns true is
// visited in place of its blocks. With no usable, none is.
func (r *Reader) pieces(slot Slot, window scan.Window, usable func(*scan.Summary) bool, visitRollup func(*scan.Summary), visit blockVisitor) (err error) {
	r.rollups = r.rollups[:0]
	older, hasOlder := r.older(slot, r.visible(slot, window))
	if hasOlder && usable != nil && uint64(older.To-older.From) >= rollupWindow && (older.To == window.To || !r.fitsCache(slot, older)) {
		if r.rollups, err = r.history.Rollups(slot, older, r.rollups); err != nil {
			return err
		}
	}
	for k, adjoins := 0, false; k < len(r.rollups); k++ {
		rollup := &r.rollups[k]
		if !usable(rollup) {
			adjoins = false
			continue
		}
		if !adjoins {
			if _, err := r.blocks(slot, scan.Window{From: window.From, To: rollup.FirstTime - 1}, false, visit); err != nil {
				return err
			}
		}
		visitRollup(rollup)
		window.From, adjoins = rollup.LastTime+1, true
	}
	_, err = r.blocks(slot, window, false, visit)
	return err
}
