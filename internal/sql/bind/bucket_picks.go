package bind

import (
	"slices"

	"shoal/internal/sql/plan"
)

// A subquery, or a call such as min or lag, picks one row's bucket. This file picks the columns that shape it from the same row.

// picked replaces each column of a node that an ending uses.
func (p bucketEnds) picked(end ending, from plan.Node, pick func(plan.Expr) plan.Expr) ending {
	used, picks := plan.ExprTraits(end), map[plan.ColumnID]plan.Expr{}
	for _, c := range from.Output() {
		if used.Uses(c) {
			picks[c.ID] = pick(c)
		}
	}
	return p.charged(plan.Substitute(end, picks))
}

func (p bucketEnds) endingOfSubquery(e *plan.Subquery) ending {
	wide := p.narrowed[e.Input]
	if e.Kind == plan.ArraySubquery {
		return p.pooledOver(wide, e.Type, e.Input.Output()[0])
	}
	return p.picked(p.endingOf(e.Input.Output()[0]), wide, func(c plan.Expr) plan.Expr {
		return &plan.Subquery{Input: &plan.Project{Input: wide, Columns: []plan.Projection{p.project(c)}}, Type: c.ResultType()}
	})
}

// ofSameRow returns the aggregate, and its further arguments, that gives a value of the row which a call picks.
func ofSameRow(f plan.AggregateFunc, args []plan.Expr) (_ plan.AggregateFunc, order []plan.Expr, picks bool) {
	switch f {
	case plan.Min:
		return plan.First, args, true
	case plan.Max:
		return plan.Last, args, true
	case plan.First, plan.Last, plan.AnyValue:
		return f, args[1:], true
	default:
		return 0, nil, false
	}
}

func (p bucketEnds) followAggregateCalls(n *plan.Aggregate) {
	for _, call := range n.Calls {
		f, order, picks := ofSameRow(call.Func, call.Args)
		if !picks {
			operands := call.Args
			if call.Func.OrderedSet() {
				operands = []plan.Expr{call.Order[0].Expr}
			}
			p.endings[call.Result.ID] = p.pooledOver(n.Input, call.Result.Type, operands...)
			continue
		}
		p.endings[call.Result.ID] = p.picked(p.endingOf(call.Args[0]), n.Input, func(c plan.Expr) plan.Expr {
			twin := plan.AggregateCall{Result: p.newColumn(c.ResultType()), Func: f, Args: slices.Concat([]plan.Expr{c}, order), Filter: call.Filter, Order: call.Order}
			n.Calls = append(n.Calls, twin)
			return twin.Result
		})
	}
}

func (p bucketEnds) followWindowCalls(n *plan.Window) {
	const defaultArgument = 2
	for _, call := range n.Calls {
		f, further, picks := ofSameRow(call.Aggregate, call.Args)
		if call.Func >= plan.Lag {
			further = call.Args[1:min(len(call.Args), defaultArgument)]
		} else if !picks {
			p.endings[call.Result.ID] = p.pooledOver(n.Input, call.Result.Type, call.Args...)
			continue
		}
		pick := func(e plan.Expr) plan.Expr {
			twin := call
			twin.Result, twin.Aggregate, twin.Args = p.newColumn(e.ResultType()), f, slices.Concat([]plan.Expr{e}, further)
			n.Calls = append(n.Calls, twin)
			return twin.Result
		}
		end := p.picked(p.endingOf(call.Args[0]), n.Input, pick)
		if len(call.Args) > defaultArgument && (end != nil || p.endingOf(call.Args[defaultArgument]) != nil) {
			end = p.choose([]plan.Expr{pick(truth(true))}, []ending{end, p.endingOf(call.Args[defaultArgument])})
		}
		p.endings[call.Result.ID] = end
	}
}
