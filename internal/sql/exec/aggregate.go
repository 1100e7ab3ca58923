package exec

import (
	"cmp"
	"slices"

	"shoal/internal/sql/exec/aggregate"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// grouper is the operator for plan.Aggregate.
type grouper struct {
	x *execution
	outputs
	pager
	input  operator
	keys   operands
	groups *column.Table
	calls  []*aggregateCall
	// zeros is each row's group when there is only one.
	zeros []int32
	held  account
}

func (b builder) aggregate(n *plan.Aggregate) operator {
	input, keys := b.operator(n.Input), exprsOf(n.Groups)
	g := &grouper{x: b.x, outputs: newOutputs(n.Output()), input: input, keys: b.operands(keys, input), groups: tableFor(keys)}
	for i := range keys {
		g.vectors[i] = &g.groups.Keys[i]
	}
	g.calls = plan.Map(n.Calls, func(c plan.AggregateCall) *aggregateCall { return b.aggregateCall(c, input) })
	return g
}

func (g *grouper) count() int {
	if len(g.keys.list) == 0 {
		return 1
	}
	return g.groups.Len()
}

func (g *grouper) run(next sink) error {
	g.groups.Reset()
	for _, call := range g.calls {
		call.reset()
	}
	if err := g.input.run(g); err != nil || g.count() == 0 {
		return err
	}
	for i, call := range g.calls {
		if err := call.finish(g.x, g.count(), g.vectors[len(g.keys.list)+i]); err != nil {
			return err
		}
	}
	return g.pushAll(g.x, g.count(), next)
}

func (g *grouper) push(r rows) error {
	keys, err := g.keys.eval(r)
	if err != nil {
		return err
	}
	var groups []int32
	if len(keys) == 0 {
		g.zeros = column.Extended(g.zeros, r.n, 0)
		groups = g.zeros[:r.n]
	} else {
		if err := g.x.paceKeys(keys...); err != nil {
			return err
		}
		groups = g.groups.Add(keys, r.n)
	}
	bytes := g.groups.Footprint()
	const callsPerCheck = 16
	for i, call := range g.calls {
		call.state.Resize(g.count())
		if err := call.add(r, groups); err != nil {
			return err
		}
		bytes += call.footprint()
		if (i+1)%callsPerCheck == 0 || call.seen != nil {
			if err := cmp.Or(g.x.charge(&g.held, bytes), g.x.pace(r.n)); err != nil {
				return err
			}
		}
	}
	return g.x.charge(&g.held, bytes)
}

// aggregateCall feeds one accumulator.
type aggregateCall struct {
	x      *execution
	state  aggregate.Accumulator
	args   operands
	filter operand
	kept   subset
	groups []int32
	// seen holds each group's distinct arguments. It is nil without DISTINCT.
	seen     *column.Table
	seenKeys []*types.Vector
	// distinct are the arguments as they are told apart. They read the vectors of given.
	distinct  operands
	given     outputs
	groupKeys types.Vector
	// With ORDER BY, rows wait until the end. chosen is scratch space for some of them.
	order         sortKeys
	waiting       []*types.Vector
	waitingGroups []int32
	chosen        []*types.Vector
	positions     []int32
}

func (b builder) aggregateCall(c plan.AggregateCall, from source) *aggregateCall {
	spec := aggregate.Spec{Func: c.Func, Result: c.Result.Type, Yield: b.x.yield}
	var held account
	spec.Hold = func(bytes int) error { return b.x.charge(&held, bytes) }
	if c.Func.OrderedSet() {
		spec.Descending = c.Order[0].Descending
		c.Args, c.Order = append([]plan.Expr{c.Order[0].Expr}, c.Args...), nil
	}
	spec.Args = plan.Map(c.Args, plan.Expr.ResultType)
	call := &aggregateCall{x: b.x, state: aggregate.New(spec), args: b.operands(c.Args, from), order: b.sortKeys(c.Order, from)}
	if c.Filter != nil {
		call.filter = b.expr(c.Filter, from)
	}
	if c.Distinct {
		call.seen = tableFor(append([]plan.Expr{plan.Const{Type: types.Int8}}, c.Args...))
		call.groupKeys.Kind = types.KindInt
		for i, arg := range spec.Args {
			call.given.add(plan.Column{ID: plan.ColumnID(i + 1), Type: arg})
		}
		call.distinct = b.keys(asExprs(call.given.columns), &call.given)
	}
	if c.Distinct || len(c.Order) > 0 {
		call.waiting, call.chosen = vectorsFor(c.Args), vectorsFor(c.Args)
	}
	if c.Distinct && len(c.Order) == 0 && (c.Func == plan.ArrayAgg || c.Func == plan.StringAgg) {
		// PostgreSQL finds distinct values by sorting, and users see that order.
		call.order = b.sortKeys([]plan.SortKey{{Expr: plan.Unpadded(c.Args[0])}}, from)
	}
	return call
}

func (c *aggregateCall) reset() {
	c.state.Resize(0)
	if c.waiting == nil {
		return
	}
	if c.seen != nil {
		c.seen.Reset()
	}
	truncate(c.waiting)
	truncate(c.order.stored)
	c.waitingGroups = c.waitingGroups[:0]
}

func (c *aggregateCall) footprint() int {
	bytes := c.state.Footprint() + footprint(c.waiting) + footprint(c.order.stored)
	if c.seen != nil {
		bytes += c.seen.Footprint()
	}
	return bytes
}

func (c *aggregateCall) add(r rows, groups []int32) error {
	if c.filter.evaluator != nil {
		outcomes, err := c.filter.eval(r)
		if err != nil {
			return err
		}
		c.kept.whole, c.kept.positions = r, c.kept.positions[:0]
		for i := range r.n {
			if isTrue(outcomes, i) {
				c.kept.positions = append(c.kept.positions, int32(i))
			}
		}
		if len(c.kept.positions) == 0 {
			return nil
		}
		c.groups = gatherInts(c.groups[:0], groups, c.kept.positions)
		r, groups = c.kept.rows(), c.groups
	}
	args, err := c.args.eval(r)
	if err != nil {
		return err
	}
	if c.waiting == nil {
		return c.state.Add(groups, args)
	}
	if err := c.choose(groups, args); err != nil || len(c.positions) == 0 {
		return err
	}
	if len(c.order.order) == 0 {
		return c.addChosen(groups, args)
	}
	keys, err := c.order.exprs.eval(r)
	if err != nil {
		return err
	}
	appendAll(c.order.stored, keys, c.positions)
	appendAll(c.waiting, args, c.positions)
	c.waitingGroups = gatherInts(c.waitingGroups, groups, c.positions)
	return nil
}

// gatherInts appends the elements of from at the given positions.
func gatherInts(dst, from, positions []int32) []int32 {
	for _, position := range positions {
		dst = append(dst, from[position])
	}
	return dst
}

// choose sets c.positions to the rows that DISTINCT keeps.
func (c *aggregateCall) choose(groups []int32, args []*types.Vector) error {
	if c.seen == nil {
		c.positions = column.Sequence(c.positions, len(groups))
		return nil
	}
	for i, arg := range args {
		column.Share(c.given.vectors[i], arg)
	}
	keys, err := c.distinct.eval(rows{n: len(groups)})
	if err != nil {
		return err
	}
	c.groupKeys.Ints = widen(c.groupKeys.Ints, groups)
	c.seenKeys = append(append(c.seenKeys[:0], &c.groupKeys), keys...)
	c.positions = c.positions[:0]
	known := int32(c.seen.Len())
	if err := c.x.paceKeys(c.seenKeys...); err != nil {
		return err
	}
	for row, number := range c.seen.Add(c.seenKeys, len(groups)) {
		if number == known {
			known++
			c.positions = append(c.positions, int32(row))
		}
	}
	return nil
}

func widen(dst []int64, from []int32) []int64 {
	dst = column.Resized(dst, len(from))
	for i, value := range from {
		dst[i] = int64(value)
	}
	return dst
}

// addChosen gives the accumulator the rows at c.positions, which ascend if groups is c.groups.
func (c *aggregateCall) addChosen(groups []int32, args []*types.Vector) error {
	truncate(c.chosen)
	appendAll(c.chosen, args, c.positions)
	c.groups = gatherInts(c.groups[:0], groups, c.positions)
	return c.state.Add(c.groups, c.chosen)
}

func (c *aggregateCall) finish(x *execution, groups int, out *types.Vector) error {
	c.state.Resize(groups)
	if n := len(c.waitingGroups); n > 0 {
		sorted, err := c.order.order.Sorted(c.order.stored, column.Sequence(c.positions, n), n, x.yield)
		if err != nil {
			return err
		}
		for c.positions = range slices.Chunk(sorted, batchRows) {
			if err := cmp.Or(c.addChosen(c.waitingGroups, c.waiting), x.pace(len(c.positions))); err != nil {
				return err
			}
		}
		c.positions = sorted
	}
	return c.state.Result(out)
}
