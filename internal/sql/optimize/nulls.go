package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// dropNullTests removes from a node's condition what it says about NULLs that cannot occur. BI tools
// join on (a = b OR a IS NULL AND b IS NULL), which would otherwise hide that the sides are tied.
func dropNullTests(n plan.Node) plan.Node {
	switch n.(type) {
	case *plan.Filter, *plan.Join:
	default:
		return n
	}
	inputs := plan.Inputs(n)
	known := func(e plan.Expr) bool {
		return slices.ContainsFunc(inputs, func(input plan.Node) bool { return isNeverNull(unlabelled(e), input) })
	}
	isFalse := func(e plan.Expr) bool {
		test, ok := e.(*plan.IsNull)
		return ok && known(test.Arg)
	}
	// Under AND and OR alone, a condition that is NULL is as good as false.
	var simplify func(plan.Expr) plan.Expr
	simplify = func(e plan.Expr) plan.Expr {
		switch e := e.(type) {
		case *plan.And:
			return &plan.And{Args: plan.Map(e.Args, simplify)}
		case *plan.Or:
			_, possible := partition(e.Args, func(branch plan.Expr) bool { return slices.ContainsFunc(plan.Conjuncts(branch), isFalse) })
			if len(possible) == 1 {
				return simplify(possible[0])
			}
		case *plan.Not:
			if isFalse(e.Arg) {
				return plan.Const{Value: types.NewBool(true), Type: types.Bool}
			}
		case *plan.Compare:
			if e.Op == plan.NotDistinct && (known(e.Left) || known(e.Right)) {
				return equals(e.Left, e.Right)
			}
		}
		return e
	}
	return plan.Rewriter{Expr: simplify}.InNode(n)
}

// findUnmatched turns a left join of which only the unmatched rows are kept into an anti join.
func findUnmatched(n plan.Node) plan.Node {
	filter, ok := n.(*plan.Filter)
	if !ok {
		return n
	}
	join, ok := filter.Input.(*plan.Join)
	if !ok || join.Kind != plan.LeftJoin || join.Lateral {
		return n
	}
	tests, rest := partition(plan.Conjuncts(filter.Where), func(e plan.Expr) bool {
		test, ok := e.(*plan.IsNull)
		return ok && isNeverNull(test.Arg, join.Right)
	})
	if len(tests) == 0 {
		return n
	}
	nulls := plan.Map(join.Right.Output(), func(c plan.Column) plan.Projection {
		return plan.Projection{ID: c.ID, Expr: plan.Const{Type: c.Type}}
	})
	anti := &plan.Join{Kind: plan.AntiJoin, Left: join.Left, Right: join.Right, On: join.On}
	return filtered(redefined(anti, n.Output(), nulls), rest)
}

// isNeverNull reports whether e is a column of n that is known to have no NULLs.
func isNeverNull(e plan.Expr, n plan.Node) bool {
	c, ok := e.(plan.Column)
	if !ok || !plan.Has(n.Output(), c.ID) {
		return false
	}
	switch n := n.(type) {
	case *plan.Scan:
		return readsSeries(n) || slices.ContainsFunc(n.Table.PrimaryKey, func(i int) bool { return n.Columns[i].ID == c.ID })
	case *plan.ReadingScan:
		return true
	case *plan.RowScan:
		return plan.Has(n.Devices.Columns(), c.ID)
	case *plan.Join:
		return n.Kind != plan.FullJoin && isNeverNull(c, n.Left) || n.Kind == plan.InnerJoin && isNeverNull(c, n.Right)
	case *plan.Filter, *plan.Project, *plan.Aggregate, *plan.DistinctOn, *plan.Window, *plan.Sort, *plan.Limit:
		return !plan.Has(plan.Defined(n), c.ID) && isNeverNull(c, plan.Inputs(n)[0])
	default:
		return false
	}
}
