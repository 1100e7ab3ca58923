package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// pushBarrier lets through a barrier only comparisons of stored columns, in forms that cannot fail.
func (o *optimizer) pushBarrier(barrier *plan.Limit, conditions []plan.Expr) plan.Node {
	columns := barrier.Output()
	var below, above []plan.Expr
	for _, condition := range conditions {
		harmless := weaken(condition, func(e plan.Expr) plan.Expr {
			i := slices.IndexFunc(columns, func(c plan.Column) bool { return comparesOnly(e, c, columns) })
			if i < 0 || hasUnsoundPattern(e) || !isNeverComputed(barrier.Input, columns[i]) {
				return nil
			}
			return trueOnFailure(e, columns[i])
		})
		if harmless != nil {
			below = appendNew(below, plan.Conjuncts(harmless)...)
		}
		if !same(harmless, condition) {
			above = append(above, condition)
		}
	}
	return filtered(plan.Barrier(o.push(barrier.Input, below)), above)
}

// hasUnsoundPattern reports whether a comparison is a LIKE that withSoundPattern leaves as it is.
func hasUnsoundPattern(comparison plan.Expr) bool {
	like, isCall := comparison.(*plan.Call)
	return isCall && like.Args[1].ResultType() != types.Text
}

// isNeverComputed reports whether a column of n is that of a table or a rounding of its time, wherever a test of it is pushed to.
func isNeverComputed(n plan.Node, c plan.Column) bool {
	switch n := n.(type) {
	case *plan.Scan:
		return true
	case *plan.Project, *plan.Aggregate:
		through, _ := transparent(n)
		e := replacementsOf(through)[c.ID]
		if rounded := roundedTime(e); rounded != nil {
			e = rounded
		}
		below, isColumn := e.(plan.Column)
		return isColumn && isNeverComputed(plan.Inputs(n)[0], below)
	case *plan.SetOp:
		at := slices.Index(n.Columns, c)
		return at >= 0 && all(plan.Inputs(n), func(side plan.Node) bool { return isNeverComputed(side, side.Output()[at]) })
	}
	return slices.ContainsFunc(plan.Inputs(n), func(input plan.Node) bool {
		return plan.Has(input.Output(), c.ID) && isNeverComputed(input, c)
	})
}
