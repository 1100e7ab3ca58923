package exec

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/aggregate"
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
	// partitionKeys of the keys are the partition's. They are in arranged, unless the rows came in order.
	ordered        copies
	keys, arranged []*types.Vector
	partitionKeys  int
	results        outputs
	calls          []*windowCall
	// running is the memory of a runningWindow.
	held, running account
	// stops says that there are no keys, and that the reader may not want all the rows.
	stops bool

	// newPartition and newPeers mark the rows at which those keys change.
	newPartition, newPeers []bool
	// start and end bound the current partition. peers holds the first row of each of
	// its peer groups, and then end.
	start, end int
	peers      []int
	// usesPeers says that some call needs those. Otherwise a partition counts as one group.
	usesPeers bool
	// from and to hold the frames of a batch of rows.
	from, to, picked []int32
}

type windowCall struct {
	plan.WindowCall
	args      operands
	aggregate *aggregateCall
	// slider is nil unless it can stand in for aggregate. slides says that it does in this run, with the argument in values.
	// slid computes that apart from aggregate's own, which are overwritten for each partition that the slider declines.
	slider *aggregate.Slider
	slid   operands
	slides bool
	// guesses holds the last frame's bounds.
	guesses [2]int
	// known lists the rows before scanned whose value is not NULL, for LagKnown and LeadKnown.
	known   []int32
	scanned int
	offsets [2]operand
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
	w.arranged = plan.Map(w.sorter.keys.stored, func(key *types.Vector) *types.Vector { return &types.Vector{Kind: key.Kind} })
	b.addCalls(w, n.Calls)
	if behind, ahead, ok := reachOf(n.Calls); ok && !b.splits && isScanOrder(n.Input, append(keys, n.Order...), b.x.replica) {
		return &slidingWindow{window: w, behind: behind, ahead: ahead}
	}
	return w
}

func (b builder) addCalls(w *window, calls []plan.WindowCall) {
	for _, c := range calls {
		call := &windowCall{WindowCall: c, out: w.results.add(c.Result), one: *newVector(c.Result.Type)}
		if c.Aggregate != 0 {
			whole := plan.AggregateCall{Result: c.Result, Func: c.Aggregate, Args: c.Args, Filter: c.Filter}
			call.aggregate = b.aggregateCall(whole, &w.ordered)
			if traits := plan.ExprTraits(c.Args...); c.Filter == nil && !traits.Volatile && !traits.HasSubquery {
				call.slider = aggregate.NewSlider(c.Aggregate, plan.Map(c.Args, plan.Expr.ResultType), c.Result.Type)
			}
			if call.slider != nil {
				call.slid = b.operands(quickArgs(whole), &w.ordered)
			}
		} else {
			call.args = b.operands(c.Args, &w.ordered)
		}
		for side, bound := range []plan.Bound{c.Frame.Start, c.Frame.End} {
			if bound.Offset != nil {
				call.offsets[side] = b.expr(bound.Offset, &w.ordered)
			}
		}
		w.calls, w.usesPeers = append(w.calls, call), w.usesPeers || usesPeers(c)
	}
}

func usesPeers(c plan.WindowCall) bool {
	switch c.Func {
	case plan.RowNumber, plan.Ntile, plan.Lag, plan.Lead, plan.LagKnown, plan.LeadKnown:
		return false
	case plan.Rank, plan.DenseRank, plan.PercentRank, plan.CumeDist:
		return true
	}
	return c.Frame.Unit != plan.RowsFrame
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
		return cmp.Or(newRunningWindow(w, nil).replay(next, false), err)
	case err != nil:
		return err
	}
	if err := w.computeAll(); w.stops && isOfOneRow(err) {
		return newRunningWindow(w, nil).replay(next, true)
	} else if err != nil {
		return err
	}
	return w.pushAll(w.x, w.sorter.n, next)
}

// computeAll fills in the results of all the sorter's rows.
func (w *window) computeAll() error {
	n := w.sorter.n
	if err := w.arrange(); err != nil {
		return err
	}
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
	if w.usesPeers {
		w.newPeers = w.markChanges(w.newPeers, w.keys[w.partitionKeys:])
	}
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
	if w.keys, w.bytes = w.sorter.keys.stored, 0; w.sorter.inOrder {
		w.ordered.share()
		return nil
	}
	w.keys = w.arranged
	truncate(w.keys)
	for part := range slices.Chunk(w.sorter.sorted, batchRows) {
		w.ordered.append(pick(part))
		appendAll(w.keys, w.sorter.keys.stored, part)
		if err := w.x.pace(len(part)); err != nil {
			return err
		}
	}
	w.bytes = footprint(w.ordered.vectors) + footprint(w.keys)
	return nil
}

func (c *windowCall) prepare(n int) (err error) {
	c.out.Resize(c.out.Kind, n)
	clear(c.out.Strings)
	clear(c.out.Values)
	if c.values, c.bounds, err = c.evalOperands(rows{n: n}); err != nil || c.slider == nil {
		return err
	}
	// The cause of an error may be a row that is in no frame.
	c.values, err = c.slid.eval(rows{n: n})
	if c.slides = err == nil; isOfItsArguments(err) {
		return nil
	}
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
	w.end += 1 + column.FirstSet(w.newPartition[w.end+1:])
	for row := w.start + 1; row < w.end && w.usesPeers; row++ {
		if w.newPeers[row] {
			w.peers = append(w.peers, row)
		}
	}
	w.peers = append(w.peers, w.end)
}

// compute fills in a call's results for the current partition.
func (w *window) compute(c *windowCall) error {
	if c.aggregate != nil {
		return w.computeAggregate(c)
	}
	if (c.Func == plan.Lag || c.Func == plan.Lead) && (len(c.Args) == 1 || c.args.list[1].variation != perRow) {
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

// shift computes lag or lead by a fixed distance, a column at a time.
func (w *window) shift(c *windowCall) {
	first, end := w.end, w.end
	if other, known := c.neighbourOf(w.start); known && max(other-w.start, w.start-other) < w.end-w.start {
		distance := other - w.start
		first, end = w.start-min(distance, 0), w.end-max(distance, 0)
		values := c.values[0].Slice(first+distance, end+distance)
		column.Copy(c.out, first, &values)
	}
	for row := w.start; row < first; row++ {
		c.out.Set(row, w.neighbour(c, row))
	}
	for row := end; row < w.end; row++ {
		c.out.Set(row, w.neighbour(c, row))
	}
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
	case plan.LagKnown, plan.LeadKnown:
		return w.knownNeighbour(c, row), nil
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
	if c.Func == plan.Lag || c.Func == plan.LagKnown {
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

// knownNeighbour is neighbour, if the rows with a NULL value do not count. It is called for each row in turn.
func (w *window) knownNeighbour(c *windowCall, row int) types.Value {
	args := c.values
	if row == 0 {
		c.known, c.scanned = c.known[:0], 0
	}
	for ; c.scanned < min(w.end, args[0].Len()); c.scanned++ {
		if !args[0].IsNull(c.scanned) {
			c.known = append(c.known, int32(c.scanned))
		}
	}
	other, ok := c.neighbourOf(row)
	place, isKnown := slices.BinarySearch(c.known, int32(row))
	if other > row && !isKnown {
		place--
	}
	switch place += other - row; {
	case !ok:
	case other == row:
		return args[0].Get(row)
	case place >= 0 && place < len(c.known) && w.start <= int(c.known[place]) && int(c.known[place]) < w.end:
		return args[0].Get(int(c.known[place]))
	case len(args) > 2:
		return args[2].Get(row)
	}
	return types.Null()
}
