package exec

import (
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// runningWindow is a window with nothing to sort by. It hands on each row once the rows that its calls
// need have come, so that a reader who stops early also stops the session's calls below it.
type runningWindow struct {
	*window
	input operator
	next  sink
	// Of the n rows that have come, done have been handed on. Until the input ends, window.end counts one more than n.
	n, done int
	// stored lists the calls' values and bounds.
	stored []*types.Vector
	one    [1]int32
	// sequence lists all the rows.
	sequence []int32
}

func newRunningWindow(w *window, input operator) *runningWindow {
	r := &runningWindow{window: w, input: input}
	for _, c := range w.calls {
		if c.aggregate == nil {
			c.values = vectorsFor(c.Args)
		}
		r.stored = append(r.stored, c.values...)
		for side, bound := range []plan.Bound{c.Frame.Start, c.Frame.End} {
			if bound.Offset != nil {
				c.bounds[side] = newVector(bound.Offset.ResultType())
				r.stored = append(r.stored, c.bounds[side])
			}
		}
	}
	return r
}

func (w *runningWindow) run(next sink) error {
	w.begin(next)
	if err := w.input.run(w); err != nil {
		return err
	}
	return w.handOn(w.n)
}

// replay goes through the rows that a window has loaded, after it or its input has failed. So the error counts only if the reader gets that far.
func (w *runningWindow) replay(next sink, whole bool) error {
	w.begin(next)
	for row := range int32(w.sorter.n) {
		if err := w.push(pick([]int32{row})); err != nil {
			return err
		}
	}
	if whole {
		return w.handOn(w.n)
	}
	return nil
}

func (w *runningWindow) begin(next sink) {
	w.ordered.truncate()
	w.results.truncate()
	truncate(w.stored)
	w.next, w.n, w.done, w.bytes, w.sequence = next, 0, 0, 0, w.sequence[:0]
	for _, c := range w.calls {
		c.heldFrom = -1
	}
}

func (w *runningWindow) push(r rows) error {
	w.ordered.append(r)
	for range r.n {
		w.sequence = append(w.sequence, int32(w.n))
		w.n++
	}
	for _, c := range w.calls {
		values, bounds, err := c.evalOperands(pick(w.sequence[w.n-r.n:]))
		if err != nil {
			return err
		}
		appendAll(c.values, values, nil)
		for side, bound := range bounds {
			if bound != nil {
				column.Append(c.bounds[side], bound, nil)
			}
		}
	}
	// The texts of results are those of the rows, or moveFrame counts them.
	const bookkeeping, resultBytes = 8, 32
	if err := w.x.charge(&w.running, footprint(w.ordered.vectors)+footprint(w.stored)+(bookkeeping+resultBytes*len(w.calls))*w.n); err != nil {
		return err
	}
	return w.handOn(w.n + 1)
}

// handOn pushes the rows whose results are known, taking the partition to have the given size.
func (w *runningWindow) handOn(size int) error {
	w.end, w.peers = size, append(w.peers[:0], 0, size)
	for ; w.done < w.n; w.done++ {
		for _, c := range w.calls {
			if size > w.n && !w.isKnown(c, w.done, w.n) {
				return nil
			}
		}
		for _, c := range w.calls {
			value, err := w.result(c, w.done)
			if err != nil {
				return err
			}
			c.out.Append(value)
		}
		w.one[0] = int32(w.done)
		if err := w.x.pushPicked(w.one[:], w.next); err != nil {
			return err
		}
	}
	return nil
}

// isKnown reports whether no input after the first n rows can change a call's result for a row. The
// window must have no keys, and be taken to have one more row.
func (w *window) isKnown(c *windowCall, row, n int) bool {
	switch c.Func {
	case plan.RowNumber, plan.Rank, plan.DenseRank:
		return true
	case plan.PercentRank, plan.CumeDist, plan.Ntile, plan.LagKnown, plan.LeadKnown:
		return false
	case plan.Lag, plan.Lead:
		other, _ := c.neighbourOf(row)
		return other < n
	}
	switch from, to := w.frame(c, row, 0); {
	case c.aggregate != nil:
		// As in PostgreSQL, an aggregate looks at the row after its frame.
		return to < n
	case c.Func == plan.NthValue:
		// These look at their row even if it lies past the frame.
		return c.values[1].IsNull(row) || from+int(c.values[1].Ints[row]) <= n
	case c.Func == plan.FirstValue:
		return from < n
	default:
		return to <= n
	}
}

func (w *runningWindow) result(c *windowCall, row int) (types.Value, error) {
	if c.aggregate == nil {
		return w.function(c, row, 0)
	}
	if from, to := w.frame(c, row, 0); from != c.heldFrom || to != c.heldTo {
		if err := w.moveFrame(c, from, to); err != nil {
			return types.Null(), err
		}
	}
	return c.one.Get(0), nil
}
