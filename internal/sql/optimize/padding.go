package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
)

// ignorePadding makes n group, sort and choose values of char(n) without their trailing spaces. It
// still returns them with those. Set operations and DISTINCT in a call do the same by themselves.
func (o *optimizer) ignorePadding(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Sort:
		n.Keys = plan.UnpaddedOrder(n.Keys)
	case *plan.DistinctOn:
		n.Keys, n.Order = plan.Map(n.Keys, plan.Unpadded), plan.UnpaddedOrder(n.Order)
	case *plan.Window:
		n.Partition, n.Order = plan.Map(n.Partition, plan.Unpadded), plan.UnpaddedOrder(n.Order)
		for i, call := range n.Calls {
			n.Calls[i].Aggregate, n.Calls[i].Args = chooseUnpadded(call.Aggregate, call.Args)
		}
	case *plan.Aggregate:
		return o.groupUnpadded(n)
	}
	return n
}

// chooseUnpadded rewrites an aggregate that picks one row by comparing.
func chooseUnpadded(f plan.AggregateFunc, args []plan.Expr) (plan.AggregateFunc, []plan.Expr) {
	by, chooses := map[plan.AggregateFunc]plan.AggregateFunc{plan.Min: plan.First, plan.First: plan.First, plan.Max: plan.Last, plan.Last: plan.Last}[f]
	if !chooses || !plan.IsPadded(args[len(args)-1].ResultType()) {
		return f, args
	}
	return by, []plan.Expr{args[0], plan.Unpadded(args[len(args)-1])}
}

func (o *optimizer) groupUnpadded(n *plan.Aggregate) plan.Node {
	// Each argument is now read twice.
	o.computeAhead(n)
	for i, call := range n.Calls {
		n.Calls[i].Func, n.Calls[i].Args = chooseUnpadded(call.Func, call.Args)
		if !call.Func.OrderedSet() {
			n.Calls[i].Order = plan.UnpaddedOrder(call.Order)
		}
	}
	columns := n.Output()
	if !slices.ContainsFunc(n.Groups, func(p plan.Projection) bool { return plan.IsPadded(p.Expr.ResultType()) }) {
		return n
	}
	result := &plan.Project{Input: n, Columns: plan.Map(columns, passThrough)}
	for i, group := range n.Groups {
		if plan.IsPadded(columns[i].Type) {
			key, spelling := plan.Unpadded(group.Expr), o.newColumn(columns[i].Type)
			n.Groups[i], result.Columns[i].Expr = plan.Projection{ID: o.newColumn(key.ResultType()).ID, Expr: key}, spelling
			n.Calls = append(n.Calls, plan.AggregateCall{Result: spelling, Func: plan.Min, Args: []plan.Expr{group.Expr}})
		}
	}
	return result
}

// computeAhead moves the padded arguments and keys of n that are not plain into its input.
func (o *optimizer) computeAhead(n *plan.Aggregate) {
	var computed []plan.Projection
	*n = *plan.Rewriter{Expr: func(e plan.Expr) plan.Expr {
		if !plan.IsPadded(e.ResultType()) || isPlain(e) {
			return e
		}
		computed = append(computed, plan.Projection{ID: o.newColumn(e.ResultType()).ID, Expr: e})
		return computed[len(computed)-1].Column()
	}}.InNode(n).(*plan.Aggregate)
	if computed != nil {
		n.Input = &plan.Project{Input: n.Input, Columns: append(plan.Map(n.Input.Output(), passThrough), computed...)}
	}
}
