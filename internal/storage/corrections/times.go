package corrections

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
)

// Earliest is where a tombstone starts if its layer has no reading before it.
const Earliest = math.MinInt64 + 1

// DeadTimes is windows in order, with a gap between any two.
type DeadTimes []scan.Window

// EveryTime holds the time of any reading.
var EveryTime = scan.Window{From: math.MinInt64, To: math.MaxInt64}

// NoTimes is an empty window. No reading or tombstone reaches either of its ends.
var NoTimes = scan.Window{From: math.MaxInt64, To: math.MinInt64}

// Joined puts any windows in order and joins those that touch, in their own memory.
func (d DeadTimes) Joined() DeadTimes {
	slices.SortFunc(d, func(a, b scan.Window) int { return cmp.Compare(a.From, b.From) })
	merged := d[:0]
	for _, w := range d {
		if last := len(merged) - 1; last >= 0 && w.From <= min(merged[last].To, math.MaxInt64-1)+1 {
			merged[last].To = max(merged[last].To, w.To)
		} else {
			merged = append(merged, w)
		}
	}
	return merged
}

// Covering returns the window that holds a time, if one does.
func (d DeadTimes) Covering(time int64) (scan.Window, bool) {
	if i := d.firstReaching(time); i < len(d) && d[i].From <= time {
		return d[i], true
	}
	return scan.Window{}, false
}

// Leading returns the time up to which all are dead, or math.MinInt64.
func (d DeadTimes) Leading() int64 {
	if w, dead := d.Covering(Earliest); dead {
		return w.To
	}
	return math.MinInt64
}

func (d DeadTimes) firstReaching(time int64) int {
	return sort.Search(len(d), func(i int) bool { return d[i].To >= time })
}

// NextLive returns the first stretch of rest that is not dead, or its last if backward is set, and
// takes that off rest. It reports false if there is none.
func (d DeadTimes) NextLive(rest *scan.Window, backward bool) (live scan.Window, found bool) {
	live, *rest = *rest, NoTimes
	if backward {
		if w, dead := d.Covering(live.To); dead {
			live.To = w.From - 1
		}
		if i := d.firstReaching(live.To) - 1; i >= 0 && d[i].To >= live.From {
			*rest, live.From = scan.Window{From: live.From, To: d[i].From - 1}, d[i].To+1
		}
	} else {
		if w, dead := d.Covering(live.From); dead {
			live.From = w.To + 1
		}
		if i := d.firstReaching(live.From); i < len(d) && d[i].From <= live.To {
			*rest, live.To = scan.Window{From: d[i].To + 1, To: live.To}, d[i].From-1
		}
	}
	return live, live.From <= live.To
}

// Without returns the times of d that others does not have.
func (d DeadTimes) Without(others DeadTimes) (left DeadTimes) {
	for _, rest := range d {
		for w, found := others.NextLive(&rest, false); found; w, found = others.NextLive(&rest, false) {
			left = append(left, w)
		}
	}
	return left
}

// Touches reports whether any time of a window is dead.
func (d DeadTimes) Touches(w scan.Window) bool {
	i := d.firstReaching(w.From)
	return w.From <= w.To && i < len(d) && d[i].From <= w.To
}

// Outside yields the stretches of some readings that are not dead.
func (d DeadTimes) Outside(times []int64, values []float64) iter.Seq2[[]int64, []float64] {
	return func(yield func([]int64, []float64) bool) {
		for i := d.firstReaching(times[0]); len(times) > 0; i++ {
			live, dead := len(times), len(times)
			if i < len(d) {
				live = sort.Search(len(times), func(k int) bool { return times[k] >= d[i].From })
				dead = sort.Search(len(times), func(k int) bool { return times[k] > d[i].To })
			}
			if live > 0 && !yield(times[:live], values[:live]) {
				return
			}
			times, values = times[dead:], values[dead:]
		}
	}
}

// Count returns how many of the dead windows touch one.
func (d DeadTimes) Count(w scan.Window) int {
	rest := d[d.firstReaching(w.From):]
	return sort.Search(len(rest), func(i int) bool { return rest[i].From > w.To })
}
