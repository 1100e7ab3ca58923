package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// canSplit reports whether a call can be computed from results for parts of its group.
func canSplit(c plan.AggregateCall) bool {
	return c.Origin == 0 && !c.Distinct && len(c.Order) == 0 && c.Func != plan.ArrayAgg && c.Func != plan.StringAgg && !c.Func.OverTime()
}

// partials collects the calls of the lower half of a split aggregate.
type partials struct {
	o     *optimizer
	calls []plan.AggregateCall
	// notNull holds columns that are never NULL.
	notNull []plan.Column
}

func (p *partials) add(f plan.AggregateFunc, result types.Type, filter plan.Expr, args ...plan.Expr) plan.Expr {
	if f == plan.Count && len(args) == 1 && slices.ContainsFunc(p.notNull, func(c plan.Column) bool { return isColumn(args[0], c) }) {
		args = nil
	}
	if !plan.ExprTraits(append([]plan.Expr{filter}, args...)...).Volatile {
		for _, other := range p.calls {
			if other.Func == f && other.Result.Type == result && slices.EqualFunc(other.Args, args, same) && same(other.Filter, filter) {
				return other.Result
			}
		}
	}
	call := plan.AggregateCall{Result: p.o.newColumn(result), Func: f, Args: args, Filter: filter}
	p.calls = append(p.calls, call)
	return call.Result
}

// split adds what a call needs of each part, and returns the call that merges the parts.
func (p *partials) split(c plan.AggregateCall) plan.AggregateCall {
	merge := plan.AggregateCall{Result: c.Result, Func: c.Func}
	own := func(f plan.AggregateFunc, args ...plan.Expr) plan.Expr {
		return p.add(f, c.Result.Type, c.Filter, args...)
	}
	// sumAndCount suits both forms of the call, given where the merging one has its sum.
	sumAndCount := func(position int) []plan.Expr {
		if len(c.Args) == 1 {
			return []plan.Expr{own(plan.Sum, c.Args[0]), p.add(plan.Count, types.Int8, c.Filter, c.Args[0])}
		}
		return []plan.Expr{own(plan.Sum, c.Args[position]), p.add(plan.SumCounts, types.Int8, c.Filter, c.Args[position+1])}
	}
	if c.Func.Regression() {
		merge.Args = []plan.Expr{p.add(plan.PairMoments, types.Float8Array, c.Filter, c.Args...)}
		return merge
	}
	switch c.Func {
	case plan.Count:
		merge.Func, merge.Args = plan.SumCounts, []plan.Expr{own(plan.Count, c.Args...)}
	case plan.Avg:
		merge.Args = sumAndCount(0)
	case plan.VarSamp, plan.VarPop, plan.StddevSamp, plan.StddevPop, plan.Spread:
		merge.Args = append([]plan.Expr{own(plan.Spread, c.Args...)}, sumAndCount(1)...)
	case plan.First:
		merge.Args = []plan.Expr{own(c.Func, c.Args...), p.add(plan.Min, c.Args[1].ResultType(), c.Filter, c.Args[1])}
	case plan.Last:
		merge.Args = []plan.Expr{own(c.Func, c.Args...), p.add(plan.Max, c.Args[1].ResultType(), c.Filter, c.Args[1])}
	case plan.TimeWeight, plan.CounterAgg, plan.StateAgg:
		// Only a roll-up does this, as no two of its parts of a signal overlap.
		merge.Func, merge.Args = plan.JoinSummaries, []plan.Expr{own(c.Func, c.Args...)}
	default:
		merge.Args = []plan.Expr{own(c.Func, c.Args...)}
	}
	return merge
}

// splitAggregate returns two aggregates that do what n does when the upper reads the lower.
// The upper has no input yet.
func (o *optimizer) splitAggregate(n *plan.Aggregate) (lower, upper *plan.Aggregate) {
	p := &partials{o: o}
	upper = &plan.Aggregate{Groups: plan.Map(plan.Map(n.Groups, plan.Projection.Column), passThrough), Calls: plan.Map(n.Calls, p.split)}
	return &plan.Aggregate{Input: n.Input, Groups: n.Groups, Calls: p.calls}, upper
}

// groupDistinct computes f(DISTINCT x) by grouping on x first, which can be done in parts.
// It returns nil unless all DISTINCT calls have one argument in common, whose equal values are spelled alike.
func (o *optimizer) groupDistinct(n *plan.Aggregate) (lower, upper *plan.Aggregate) {
	distinct, others := partition(n.Calls, func(c plan.AggregateCall) bool { return c.Distinct })
	if len(distinct) == 0 || !all(others, canSplit) || !all(distinct, func(c plan.AggregateCall) bool {
		c.Distinct = false
		return canSplit(c) && c.Filter == nil && len(c.Args) == 1 && same(c.Args, distinct[0].Args) && !isVolatile(c.Args[0]) &&
			!plan.IsPadded(c.Args[0].ResultType())
	}) {
		return nil, nil
	}
	lower, upper = o.splitAggregate(&plan.Aggregate{Input: n.Input, Groups: n.Groups, Calls: others})
	arg := o.group(lower, distinct[0].Args[0])
	for _, c := range distinct {
		call := plan.AggregateCall{Result: c.Result, Func: c.Func, Args: []plan.Expr{arg}}
		if c.Func == plan.Count && isNeverNull(arg, n.Input) {
			call.Args = nil
		}
		upper.Calls = append(upper.Calls, call)
	}
	return lower, upper
}

// group makes n group by e too, and returns its column.
func (o *optimizer) group(n *plan.Aggregate, e plan.Expr) plan.Column {
	if i := indexOf(plan.Projected(n.Groups), e); i >= 0 {
		return n.Groups[i].Column()
	}
	c, ok := e.(plan.Column)
	if !ok || !plan.Has(n.Input.Output(), c.ID) {
		c = o.newColumn(e.ResultType())
	}
	n.Groups = append(slices.Clip(n.Groups), plan.Projection{ID: c.ID, Expr: e})
	return c
}
