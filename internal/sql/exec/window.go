package exec

import (
	"cmp"
	"slices"
	"sort"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// window sorts its input by partition and order, and then computes each call for all rows.
type window struct {
	// bytes is what the run holds so far.
	bytes int
	x     *execution
	pager
	sorter *sorter
	// ordered and keys hold the columns and the sort keys in sorted order. The first
	// partitionKeys of the keys are the partition's.
	ordered       copies
	keys          []*types.Vector
	partitionKeys int
	results       outputs
	calls         []*windowCall
	held          account
	// stops says that there are no keys, and that the reader may not want all the rows.
	stops bool

	// newPartition and newPeers mark the rows at which those keys change.
	newPartition, newPeers []bool
	// start and end bound the current partition. peers holds the first row of each of
	// its peer groups, and then end.
	start, end int
	peers      []int
	// sequence lists all the rows, and zeros is as long.
	sequence, zeros []int32
}

type windowCall struct {
	plan.WindowCall
	args      operands
	aggregate *aggregateCall
	offsets   [2]operand
	// values and bounds hold the values of args and offsets.
	values []*types.Vector
	bounds [2]*types.Vector
	one    types.Vector
	out    *types.Vector
	// An aggregate's state has the rows from heldFrom up to heldTo, or is stale if heldFrom is -1. A growing
	// string_agg shares the memory of its earlier results, of which shared bytes are counted.
	heldFrom, heldTo, shared int
}

func (b builder) window(n *plan.Window) operator {
	keys := plan.Map(n.Partition, func(e plan.Expr) plan.SortKey { return plan.SortKey{Expr: e} })
	w, input := &window{x: b.x, partitionKeys: len(keys)}, b.operator(n.Input)
	w.stops = len(keys)+len(n.Order) == 0 && b.stops
	if w.stops && b.changesSession && treeMayCallSession(n) {
		w.ordered.from = input
		b.addCalls(w, n.Calls)
		return newRunningWindow(w, input)
	}
	w.sorter = b.sorter(input, append(keys, n.Order...))
	w.ordered.from = w.sorter
	w.keys = plan.Map(w.sorter.keys.stored, func(key *types.Vector) *types.Vector { return &types.Vector{Kind: key.Kind} })
	b.addCalls(w, n.Calls)
	return w
}

func (b builder) addCalls(w *window, calls []plan.WindowCall) {
	for _, c := range calls {
		call := &windowCall{WindowCall: c, out: w.results.add(c.Result), one: *newVector(c.Result.Type)}
		if c.Aggregate != 0 {
			call.aggregate = b.aggregateCall(plan.AggregateCall{Result: c.Result, Func: c.Aggregate, Args: c.Args, Filter: c.Filter}, &w.ordered)
		} else {
			call.args = b.operands(c.Args, &w.ordered)
		}
		for side, bound := range []plan.Bound{c.Frame.Start, c.Frame.End} {
			if bound.Offset != nil {
				call.offsets[side] = b.expr(bound.Offset, &w.ordered)
			}
		}
		w.calls = append(w.calls, call)
	}
}

func (w *window) column(c plan.Column) *types.Vector {
	return sources{&w.results, &w.ordered}.column(c)
}

func (w *window) run(next sink) error {
	err := w.sorter.load()
	switch {
	case w.sorter.n == 0:
		return err
	case w.stops && isOfOneRow(err):
		return cmp.Or(w.pushKnown(next), err)
	case err != nil:
		return err
	}
	if err := w.computeAll(); err != nil {
		return err
	}
	return w.pushAll(w.x, w.sorter.n, next)
}

// pushKnown comes after the input has failed. It pushes the first rows, as far as their results do not depend on the rest.
func (w *window) pushKnown(next sink) error {
	if err := w.sorter.sort(); err != nil {
		return err
	}
	if err := w.computeAll(); err != nil {
		return err
	}
	n, known := w.sorter.n, 0
	w.end, w.peers = n+1, append(w.peers[:0], 0, n+1)
	for known < n && !slices.ContainsFunc(w.calls, func(c *windowCall) bool { return !w.isKnown(c, known, n) }) {
		known++
	}
	return w.x.pushPicked(w.sequence[:known], next)
}

// computeAll fills in the results of all the sorter's rows.
func (w *window) computeAll() error {
	n := w.sorter.n
	if err := w.arrange(); err != nil {
		return err
	}
	w.sequence, w.zeros = column.Sequence(w.sequence, n), column.Extended(w.zeros, n, 0)
	w.bytes = footprint(w.ordered.vectors) + footprint(w.keys)
	for _, call := range w.calls {
		if err := call.prepare(n); err != nil {
			return err
		}
		w.bytes += column.Footprint(call.out)
		if err := cmp.Or(w.x.charge(&w.held, w.bytes), w.x.pace(n)); err != nil {
			return err
		}
	}
	w.newPartition = w.markChanges(w.newPartition, w.keys[:w.partitionKeys])
	w.newPeers = w.markChanges(w.newPeers, w.keys[w.partitionKeys:])
	for w.end = 0; w.end < n; {
		w.nextPartition()
		for _, call := range w.calls {
			if err := w.compute(call); err != nil {
				return err
			}
		}
	}
	return nil
}

// arrange copies the columns and the keys in sorted order.
func (w *window) arrange() error {
	w.ordered.truncate()
	truncate(w.keys)
	for part := range slices.Chunk(w.sorter.sorted, batchRows) {
		w.ordered.append(pick(part))
		appendAll(w.keys, w.sorter.keys.stored, part)
		if err := w.x.pace(len(part)); err != nil {
			return err
		}
	}
	return nil
}

func (c *windowCall) prepare(n int) (err error) {
	c.out.Resize(c.out.Kind, n)
	clear(c.out.Strings)
	clear(c.out.Values)
	c.values, c.bounds, err = c.evalOperands(rows{n: n})
	return err
}

// evalOperands returns the arguments and the offsets of some rows.
func (c *windowCall) evalOperands(r rows) (values []*types.Vector, bounds [2]*types.Vector, err error) {
	if values, err = c.args.eval(r); err != nil {
		return nil, bounds, err
	}
	for side, offset := range c.offsets {
		if offset.evaluator == nil {
			continue
		}
		if bounds[side], err = offset.eval(r); err != nil {
			return nil, bounds, err
		}
		name := [...]string{"starting", "ending"}[side]
		switch first := bounds[side].Get(0); {
		case c.Frame.Unit == plan.RangeFrame:
		case first.IsNull():
			return nil, bounds, sqlstate.Errorf(pgerrcode.NullValueNotAllowedDataException, "frame %s offset must not be null", name)
		case first.Int() < 0:
			return nil, bounds, sqlstate.Errorf(pgerrcode.InvalidPrecedingOrFollowingSize, "frame %s offset must not be negative", name)
		}
	}
	return values, bounds, nil
}

func (w *window) markChanges(changed []bool, keys []*types.Vector) []bool {
	changed = column.Extended(changed[:0], w.sorter.n, false)
	for _, key := range keys {
		column.MarkChanges(changed, key)
	}
	return changed
}

func (w *window) nextPartition() {
	w.start, w.peers = w.end, append(w.peers[:0], w.end)
	for w.end++; w.end < len(w.newPartition) && !w.newPartition[w.end]; w.end++ {
		if w.newPeers[w.end] {
			w.peers = append(w.peers, w.end)
		}
	}
	w.peers = append(w.peers, w.end)
}

// compute fills in a call's results for the current partition.
func (w *window) compute(c *windowCall) error {
	if c.aggregate != nil {
		return w.computeAggregate(c)
	}
	if (c.Func == plan.Lag || c.Func == plan.Lead) && len(c.Args) == 1 {
		w.shift(c)
		return nil
	}
	for row, group := w.start, 0; row < w.end; row++ {
		if row == w.peers[group+1] {
			group++
		}
		value, err := w.function(c, row, group)
		if err == nil && row%batchRows == 0 {
			err = w.x.yield()
		}
		if err != nil {
			return err
		}
		c.out.Set(row, value)
	}
	return nil
}

// shift computes lag or lead by one row, a column at a time.
func (w *window) shift(c *windowCall) {
	from, to, edge := w.start, w.start+1, w.start
	if c.Func == plan.Lead {
		from, to, edge = to, from, w.end-1
	}
	n := w.end - w.start - 1
	values := c.values[0].Slice(from, from+n)
	column.Scatter(c.out, &values, w.sequence[to:to+n])
	c.out.SetNull(edge)
}

func (w *window) function(c *windowCall, row, group int) (types.Value, error) {
	args, size := c.values, w.end-w.start
	switch c.Func {
	case plan.RowNumber:
		return types.NewInt(int64(row - w.start + 1)), nil
	case plan.Rank:
		return types.NewInt(int64(w.peers[group] - w.start + 1)), nil
	case plan.DenseRank:
		return types.NewInt(int64(group + 1)), nil
	case plan.PercentRank:
		return types.NewFloat(float64(w.peers[group]-w.start) / float64(max(size-1, 1))), nil
	case plan.CumeDist:
		return types.NewFloat(float64(w.peers[group+1]-w.start) / float64(size)), nil
	case plan.Ntile:
		return tile(args[0].Get(w.start), int64(row-w.start), int64(size))
	case plan.Lag, plan.Lead:
		return w.neighbour(c, row), nil
	}
	from, to := w.frame(c, row, group)
	switch {
	case c.Func == plan.LastValue:
		from = max(from, to-1)
	case c.Func != plan.NthValue:
	case args[1].IsNull(row):
		return types.Null(), nil
	case args[1].Ints[row] <= 0:
		return types.Null(), sqlstate.Errorf(pgerrcode.InvalidArgumentForNthValueFunction, "argument of nth_value must be greater than zero")
	default:
		from += int(args[1].Ints[row]) - 1
	}
	if from >= to {
		return types.Null(), nil
	}
	return args[0].Get(from), nil
}

// tile returns the bucket of a row, when the first buckets take the rows left over.
func tile(buckets types.Value, position, size int64) (types.Value, error) {
	if buckets.IsNull() {
		return buckets, nil
	}
	if buckets.Int() <= 0 {
		return buckets, sqlstate.Errorf(pgerrcode.InvalidArgumentForNtileFunction, "argument of ntile must be greater than zero")
	}
	small, larger := size/buckets.Int(), size%buckets.Int()
	if position < larger*(small+1) {
		return types.NewInt(position/(small+1) + 1), nil
	}
	return types.NewInt((position-larger)/small + 1), nil
}

// neighbourOf returns the row that lag or lead reads, which need not exist. It is unknown if the distance is NULL.
func (c *windowCall) neighbourOf(row int) (_ int, known bool) {
	distance := 1
	if len(c.values) > 1 {
		if c.values[1].IsNull(row) {
			return row, false
		}
		distance = int(c.values[1].Ints[row])
	}
	if c.Func == plan.Lag {
		distance = -distance
	}
	return row + distance, true
}

func (w *window) neighbour(c *windowCall, row int) types.Value {
	args := c.values
	switch other, known := c.neighbourOf(row); {
	case !known:
	case w.start <= other && other < w.end:
		return args[0].Get(other)
	case len(args) > 2:
		return args[2].Get(row)
	}
	return types.Null()
}

// frame returns the rows that a row's call sees, with from <= to.
func (w *window) frame(c *windowCall, row, group int) (from, to int) {
	from = w.bound(c, c.Frame.Start.Kind, 0, row, group)
	return from, max(from, w.bound(c, c.Frame.End.Kind, 1, row, group))
}

// bound returns a frame's first row if side is 0, and the row after its last if side is 1.
func (w *window) bound(c *windowCall, kind plan.BoundKind, side, row, group int) int {
	distance := 0
	switch {
	case kind == plan.Unbounded:
		return [...]int{w.start, w.end}[side]
	case kind == plan.CurrentRow:
	case c.Frame.Unit == plan.RangeFrame:
		order, key := w.sorter.keys.order[w.partitionKeys:], w.keys[w.partitionKeys:]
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
	case kind == plan.Preceding:
		distance = -int(min(c.bounds[side].Ints[row], int64(w.end)))
	default:
		distance = int(min(c.bounds[side].Ints[row], int64(w.end)))
	}
	if c.Frame.Unit == plan.RowsFrame {
		return min(max(row+distance+side, w.start), w.end)
	}
	return w.peers[min(max(group+distance+side, 0), len(w.peers)-1)]
}

func (w *window) computeAggregate(c *windowCall) error {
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
	for part := range slices.Chunk(w.sequence[from:to], batchRows) {
		if err := c.aggregate.add(pick(part), w.zeros[:len(part)]); err != nil {
			return err
		}
		if err := w.x.pace(len(part)); err != nil {
			return err
		}
	}
	return c.aggregate.state.Result(&c.one)
}
