package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
)

// narrowWith leaves out of a With the rows that none of its scans lets pass. It comes after push.
func (o *optimizer) narrowWith(n plan.Node) plan.Node {
	with, ok := n.(*plan.With)
	if !ok || plan.NodeTraits(with.Definition).Volatile {
		return n
	}
	var filters []*plan.Filter
	scans := 0
	plan.Visitor{Node: func(n plan.Node) {
		if scanOf(n, with) != nil {
			scans++
		} else if filter, ok := n.(*plan.Filter); ok && scanOf(filter.Input, with) != nil {
			filters = append(filters, filter)
		}
	}}.WalkNode(with.Body)
	if scans == 0 || len(filters) < scans {
		return with
	}
	var conditions []plan.Expr
	for i, own := range with.Definition.Output() {
		if tests := testsOfColumn(filters, i, own); tests != nil {
			conditions = append(conditions, plan.Conjuncts(factor(&plan.Or{Args: tests}))...)
		}
	}
	if conditions != nil {
		with.Definition = o.push(with.Definition, conditions)
	}
	return with
}

// testsOfColumn takes the filters of all a With's scans. It returns tests of its column own, at position i,
// one of which holds for each row that a scan needs. It returns nil if there are none such.
func testsOfColumn(filters []*plan.Filter, i int, own plan.Column) (tests []plan.Expr) {
	for _, filter := range filters {
		columns := filter.Output()
		test := weaken(filter.Where, func(e plan.Expr) plan.Expr {
			if traits := plan.ExprTraits(e); len(traits.Free) == 1 && comparesOnly(e, columns[i], columns) {
				return e
			}
			return nil
		})
		if test != nil {
			tests = append(tests, renamed([]plan.Expr{test}, columns[i:i+1], []plan.Column{own})...)
		} else if !followsOuterScan(filter, filters, i) {
			return nil
		}
	}
	return tests
}

// followsOuterScan reports whether a scan wants only rows that equal, in column i, the current row of an enclosing scan.
// Whatever tests kept that row in the With keep those too.
func followsOuterScan(filter *plan.Filter, filters []*plan.Filter, i int) bool {
	inner := filter.Output()[i]
	return slices.ContainsFunc(plan.Conjuncts(filter.Where), func(e plan.Expr) bool {
		compare := comparisonOn(e, inner, filter.Output())
		return compare != nil && compare.Op == plan.Equal && slices.ContainsFunc(filters, func(outer *plan.Filter) bool {
			return isColumn(compare.Right, outer.Output()[i])
		})
	})
}
