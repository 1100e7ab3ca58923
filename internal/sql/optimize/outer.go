package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// narrowByOuterRows gives a small table that is searched for each row of n's input what is known of all those rows. Less of it is then fetched.
func (o *optimizer) narrowByOuterRows(n plan.Node) plan.Node {
	if !o.readsSmallTable {
		return n
	}
	inputs := plan.Inputs(n)
	narrow := func(inner plan.Node) plan.Node {
		return o.everywhere(inner, func(n plan.Node) plan.Node {
			filter, ok := n.(*plan.Filter)
			if !ok {
				return n
			}
			scan, ok := filter.Input.(*plan.Scan)
			if !ok || scan.Table.Kind != catalog.GlobalTable || !uses(filter.Where, inputs[0].Output()...) {
				return n
			}
			conditions := plan.Conjuncts(filter.Where)
			inferred, _ := partition(inferAcross(inputs[0], conditions, scan.Columns), func(e plan.Expr) bool {
				return usesOnly(e, scan.Columns, plan.ExprTraits(e).Free) && !hasCall(e)
			})
			return filtered(scan, appendNew(slices.Clip(conditions), inferred...))
		})
	}
	switch n := n.(type) {
	case *plan.Join:
		if n.Lateral {
			return withInputs(n, n.Left, narrow(n.Right))
		}
	case *plan.Project, *plan.Filter, *plan.Aggregate:
		return plan.Rewriter{Expr: inSubqueries(narrow)}.InNode(n)
	}
	return n
}
