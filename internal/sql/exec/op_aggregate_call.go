package exec

import (
	"cmp"
	"slices"

	"shoal/internal/sql/exec/aggregate"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// aggregateCall feeds one accumulator.
type aggregateCall struct {
	x            *execution
	state        aggregate.State
	args         operands
	filter       operand
	kept         subset
	groups, ends []int32
	whole        [2]int32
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
	spec := aggregate.Spec{Func: c.Func, Result: c.Result.Type, InOrder: c.Origin != 0, Rising: c.Rising, Yield: b.x.yield}
	var held account
	spec.Hold = func(bytes int) error { return b.x.charge(&held, bytes) }
	if c.Func.OrderedSet() {
		spec.Descending = c.Order[0].Descending
		c.Args, c.Order = append([]plan.Expr{c.Order[0].Expr}, c.Args...), nil
	}
	c.Args = quickArgs(c)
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
		call.distinct = b.keys(plan.AsExprs(call.given.columns), &call.given)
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

// asOneGroup returns the grouping of n rows that are all in group 0.
func (c *aggregateCall) asOneGroup(n int) grouping {
	c.whole[1] = int32(n)
	return grouping{c.whole[:1], c.whole[1:]}
}

// keep narrows some rows and their groups to those that pass the filter.
func (c *aggregateCall) keep(r rows, groups grouping) (rows, grouping, error) {
	outcomes, err := c.filter.eval(r)
	if err != nil {
		return r, groups, err
	}
	kept := truePositions(c.kept.positions, outcomes, r.n)
	c.kept.whole, c.kept.positions = r, kept
	if groups.ends == nil {
		c.groups = column.Gathered(c.groups, groups.numbers, kept)
		return c.kept.rows(), grouping{numbers: c.groups}, nil
	}
	c.ends = c.ends[:0]
	for _, end := range groups.ends {
		before, _ := slices.BinarySearch(kept, end)
		c.ends = append(c.ends, int32(before))
	}
	return c.kept.rows(), grouping{groups.numbers, c.ends}, nil
}

func (c *aggregateCall) add(r rows, groups grouping) (err error) {
	if c.filter.evaluator != nil {
		if r, groups, err = c.keep(r, groups); err != nil || r.n == 0 {
			return err
		}
	}
	args, err := c.args.eval(r)
	switch {
	case err != nil:
		return err
	case c.waiting == nil && groups.ends == nil:
		return c.state.Add(groups.numbers, args)
	case c.waiting == nil:
		from := 0
		for i := 0; i < len(groups.ends) && err == nil; i++ {
			err, from = c.state.AddRun(groups.numbers[i], args, from, int(groups.ends[i])), int(groups.ends[i])
		}
		return err
	case groups.ends == nil:
		return c.hold(r, groups.numbers, args)
	}
	c.groups = c.groups[:0]
	for i, end := range groups.ends {
		c.groups = column.Extended(c.groups, int(end), groups.numbers[i])
	}
	return c.hold(r, c.groups, args)
}

// hold is add for a call with DISTINCT or ORDER BY.
func (c *aggregateCall) hold(r rows, groups []int32, args []*types.Vector) error {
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
