package exec

import (
	"cmp"
	"slices"
	"sort"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
)

// frame returns the rows that a row's call sees, with from <= to.
func (w *window) frame(c *windowCall, row, group int) (from, to int) {
	from = w.bound(c, c.Frame.Start.Kind, 0, row, group)
	return from, max(from, w.bound(c, c.Frame.End.Kind, 1, row, group))
}

// bound returns a frame's first row if side is 0, and the row after its last if side is 1.
func (w *window) bound(c *windowCall, kind plan.BoundKind, side, row, group int) int {
	switch {
	case kind == plan.Unbounded:
		return [...]int{w.start, w.end}[side]
	case kind == plan.CurrentRow:
	case c.Frame.Unit == plan.RangeFrame:
		order, key := w.sorter.keys.order[w.partitionKeys:], w.keys[w.partitionKeys:]
		if values := key[0]; len(values.Ints) > 0 && len(values.Nulls)+len(c.bounds[side].Nulls) == 0 && !order[0].Descending {
			c.guesses[side] = w.start + searchNear(values.Ints[w.start:w.end], c.bounds[side].Ints[row], side == 1, c.guesses[side]-w.start)
			return c.guesses[side]
		}
		// Such a frame starts after every number, or ends before them all.
		beyond := c.bounds[side].IsNull(row) && !key[0].IsNull(row)
		return w.start + sort.Search(w.end-w.start, func(i int) bool {
			if beyond && !key[0].IsNull(w.start+i) {
				return side == 1
			} else if beyond {
				return w.start+i > row
			}
			return order.Compare(key, w.start+i, c.bounds[side:], row) >= side
		})
	}
	distance := w.distance(c, kind, side, row)
	if c.Frame.Unit == plan.RowsFrame {
		return min(max(row+distance+side, w.start), w.end)
	}
	return w.peers[min(max(group+distance+side, 0), len(w.peers)-1)]
}

// distance returns how many rows or groups a bound lies after its row's.
func (w *window) distance(c *windowCall, kind plan.BoundKind, side, row int) int {
	if kind == plan.CurrentRow {
		return 0
	}
	distance := int(min(c.bounds[side].Ints[row], int64(w.end)))
	if kind == plan.Preceding {
		return -distance
	}
	return distance
}

// searchNear returns how many of some ascending values are below a limit, or also at it. That is most likely near a guess.
func searchNear(values []int64, limit int64, inclusive bool, guess int) int {
	const fewSteps = 4
	isBelow := func(i int) bool { return values[i] < limit || inclusive && values[i] == limit }
	if guess >= 0 && guess <= len(values) && (guess == 0 || isBelow(guess-1)) {
		for end := guess + fewSteps; guess < end; guess++ {
			if guess == len(values) || !isBelow(guess) {
				return guess
			}
		}
	}
	return sort.Search(len(values), func(i int) bool { return !isBelow(i) })
}

// bounds is bound for the rows from first on, of which the first is in a group.
func (w *window) bounds(dst []int32, c *windowCall, kind plan.BoundKind, side, first, group int) {
	switch {
	case kind == plan.Unbounded:
		column.Extended(dst[:0], len(dst), int32(w.bound(c, kind, side, first, group)))
	case c.Frame.Unit == plan.RowsFrame && (kind == plan.CurrentRow || c.offsets[side].variation != perRow):
		from := first + w.distance(c, kind, side, first) + side
		for i := range dst {
			dst[i] = int32(min(max(from+i, w.start), w.end))
		}
	default:
		for i := range dst {
			if first+i == w.peers[group+1] {
				group++
			}
			dst[i] = int32(w.bound(c, kind, side, first+i, group))
		}
	}
}

// slide is computeAggregate in time that does not grow with the frames' length. It may decline.
func (w *window) slide(c *windowCall) (done bool, _ error) {
	c.slider.Start(c.values, c.out)
	for first := w.start; first < w.end; first += batchRows {
		n := min(batchRows, w.end-first)
		group, _ := slices.BinarySearch(w.peers, first+1)
		w.from, w.to = column.Resized(w.from, n), column.Resized(w.to, n)
		w.bounds(w.from, c, c.Frame.Start.Kind, 0, first, group-1)
		w.bounds(w.to, c, c.Frame.End.Kind, 1, first, group-1)
		if !c.slider.Slide(first, w.from, w.to) {
			return false, nil
		}
		if err := cmp.Or(w.x.charge(&w.held, w.bytes+c.slider.Footprint()), w.x.pace(n)); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (w *window) computeAggregate(c *windowCall) error {
	if c.slides {
		if done, err := w.slide(c); done || err != nil {
			return err
		}
	}
	c.heldFrom = -1
	for row, group := w.start, 0; row < w.end; row++ {
		if row == w.peers[group+1] {
			group++
		}
		if from, to := w.frame(c, row, group); from != c.heldFrom || to != c.heldTo {
			if err := w.moveFrame(c, from, to); err != nil {
				return err
			}
		}
		c.out.Set(row, c.one.Get(0))
	}
	return nil
}

// moveFrame leaves a frame's aggregate in c.one. It adds to the state while the frame only grows, and otherwise starts over.
func (w *window) moveFrame(c *windowCall, from, to int) error {
	if from != c.heldFrom || to < c.heldTo {
		c.aggregate.reset()
		c.aggregate.state.Resize(1)
		c.heldFrom, c.heldTo, c.shared = from, from, 0
	}
	if err := w.extend(c, c.heldTo, to); err != nil {
		return err
	}
	c.heldTo = to
	made := len(c.one.Get(0).Text())
	w.bytes += made - c.shared
	if c.Aggregate == plan.StringAgg {
		c.shared = made
	}
	return w.x.charge(&w.held, w.bytes)
}

func (w *window) extend(c *windowCall, from, to int) error {
	for ; from < to; from += batchRows {
		w.picked = column.Consecutive(w.picked, from, min(from+batchRows, to))
		if err := cmp.Or(c.aggregate.add(pick(w.picked), c.aggregate.asOneGroup(len(w.picked))), w.x.pace(len(w.picked))); err != nil {
			return err
		}
	}
	return c.aggregate.state.Result(&c.one)
}
