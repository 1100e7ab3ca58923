package optimize

import (
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// pushBarrier lets through a barrier only comparisons of stored columns, in forms that cannot fail.
func (o *optimizer) pushBarrier(barrier *plan.Limit, conditions []plan.Expr) plan.Node {
	o.metBarrier = true
	var below, above []plan.Expr
	for _, condition := range conditions {
		harmless := weaken(condition, func(e plan.Expr) plan.Expr { return o.harmlessTest(e, barrier) })
		if harmless != nil {
			below = appendNew(below, plan.Conjuncts(harmless)...)
		}
		if !same(harmless, condition) {
			above = append(above, condition)
		}
	}
	return filtered(plan.Barrier(o.push(barrier.Input, below)), above)
}

// harmlessTest returns a test that cannot fail, and that passes all the rows below a barrier which e passes, or nil.
func (o *optimizer) harmlessTest(e plan.Expr, barrier *plan.Limit) plan.Expr {
	scope := barrier.Output()
	own, _ := partition(plan.ExprTraits(e).Free, func(c plan.Column) bool { return plan.Has(scope, c.ID) })
	if len(own) != 1 {
		return nil
	}
	origins := originsOf(barrier.Input, own[0])
	if origins == nil {
		return nil
	}
	test := timeBoundsOf(e, own[0])
	if test == nil && comparesOnly(e, own[0], scope) && hasOnlyCatchableFailures(e) {
		test = trueOnFailure(e, own[0])
	}
	if test != nil && !o.testsHiddenRows {
		hidden := smallColumns(barrier.Input)
		o.testsHiddenRows = slices.ContainsFunc(origins, func(c plan.Column) bool { return plan.Has(hidden, c.ID) })
	}
	return test
}

// smallColumns returns the columns of the small tables below n, and those that its conditions make equal to them.
func smallColumns(n plan.Node) (small []plan.Column) {
	var defined []plan.Column
	var conditions []plan.Expr
	plan.Visitor{Node: func(n plan.Node) {
		defined = append(defined, plan.Defined(n)...)
		if scan, ok := n.(*plan.Scan); ok && scan.Table.Kind == catalog.GlobalTable {
			small = append(small, scan.Columns...)
		}
		conditions = append(conditions, plan.Conjuncts(conditionOf(n))...)
	}}.WalkNode(n)
	for _, class := range equalColumns(conditions, defined) {
		if slices.ContainsFunc(class, func(c plan.Column) bool { return plan.Has(small, c.ID) }) {
			small = append(small, class...)
		}
	}
	return small
}

func conditionOf(n plan.Node) plan.Expr {
	switch n := n.(type) {
	case *plan.Filter:
		return n.Where
	case *plan.Join:
		return n.On
	}
	return nil
}

// hasOnlyCatchableFailures reports whether trueOnFailure can keep a comparison from failing.
func hasOnlyCatchableFailures(comparison plan.Expr) bool {
	if like, isCall := comparison.(*plan.Call); isCall && like.Args[1].ResultType() != types.Text {
		return false
	}
	catchable := true
	plan.Rewriter{Expr: func(operand plan.Expr) plan.Expr {
		catchable = catchable && (!hasCall(operand) || plan.ExprTraits(operand).Constant())
		return operand
	}}.InExpr(comparison)
	return catchable
}

// timeBoundsOf returns the bounds that a comparison of a time, or of its date, with a constant sets. They are infinite if that fails.
// It returns nil for any other condition.
func timeBoundsOf(e plan.Expr, time plan.Column) plan.Expr {
	compare, ok := e.(*plan.Compare)
	if !ok || time.Type != types.Timestamptz || compare.Op == plan.NotEqual || compare.Op >= plan.Distinct {
		return nil
	}
	if uses(compare.Right, time) {
		compare = &plan.Compare{Op: compare.Op.Swapped(), Left: compare.Right, Right: compare.Left}
	}
	cast, isCall := compare.Left.(*plan.Call)
	isDate := isCall && cast.Func.Name == builtin.CastName && cast.Type == types.Date && isColumn(cast.Args[0], time)
	if !isDate && !isColumn(compare.Left, time) || !plan.ExprTraits(compare.Right).Constant() || hasFallibleSubquery(compare.Right) {
		return nil
	}
	if !hasCall(compare.Right) {
		return e
	}
	bound := func(op plan.CompareOp) plan.Expr {
		return switchedBound(&plan.Compare{Op: op, Left: compare.Left, Right: compare.Right}, []plan.Expr{&plan.Fails{Arg: compare.Right}})
	}
	if compare.Op == plan.Equal {
		return plan.Conjoin(bound(plan.GreaterOrEqual), bound(plan.LessOrEqual))
	}
	return bound(compare.Op)
}

// hasFallibleSubquery reports whether e has any subquery but the least or greatest of stored values, under plain conditions.
func hasFallibleSubquery(e plan.Expr) (found bool) {
	plan.Visitor{
		Node: func(n plan.Node) {
			switch n := n.(type) {
			case *plan.Aggregate:
				found = found || !all(n.Calls, func(call plan.AggregateCall) bool { return call.Func == plan.Min || call.Func == plan.Max })
			case *plan.Project, *plan.Filter, *plan.Scan:
			default:
				found = true
			}
			found = found || slices.ContainsFunc(plan.Exprs(n), hasCall)
		},
		Expr: func(e plan.Expr) {
			if subquery, ok := e.(*plan.Subquery); ok {
				item, isProject := subquery.Input.(*plan.Project)
				found = found || !isProject || !isOneRow(item.Input)
			}
		},
	}.WalkExpr(e)
	return found
}

// originsOf returns the columns of tables that give a column of n, or the time of which it is a rounding. It returns nil if the column is computed
// otherwise, since a test of it would then have that done for rows which n leaves out.
func originsOf(n plan.Node, c plan.Column) []plan.Column {
	switch n := n.(type) {
	case *plan.Scan:
		return []plan.Column{c}
	case *plan.Project, *plan.Aggregate:
		through, _ := transparent(n)
		e := replacementsOf(through)[c.ID]
		if rounded := roundedTime(e); rounded != nil {
			e = rounded
		}
		if below, isColumn := e.(plan.Column); isColumn {
			return originsOf(plan.Inputs(n)[0], below)
		}
		return nil
	case *plan.SetOp:
		at := slices.Index(n.Columns, c)
		if at < 0 {
			return nil
		}
		if left, right := originsOf(n.Left, n.Left.Output()[at]), originsOf(n.Right, n.Right.Output()[at]); left != nil && right != nil {
			return append(left, right...)
		}
		return nil
	}
	for _, input := range plan.Inputs(n) {
		if plan.Has(input.Output(), c.ID) {
			return originsOf(input, c)
		}
	}
	return nil
}

// liftBarriers follows the last move of a condition. All that still moves below a join is the work of aggregates, and the buckets
// that their conditions on time need. So the barriers can go, unless an error in that could tell whether a hidden row has matched.
func (o *optimizer) liftBarriers(root plan.Node) plan.Node {
	mayFail := false
	plan.Visitor{Node: func(n plan.Node) {
		mayFail = mayFail || o.testsHiddenRows && hasCall(conditionOf(n))
		if _, ok := n.(*plan.Aggregate); ok {
			mayFail = mayFail || slices.ContainsFunc(plan.Exprs(n), func(e plan.Expr) bool {
				_, isPlainRounding := roundedTime(e).(plan.Column)
				return hasCall(e) && (!isPlainRounding || o.testsHiddenRows)
			})
		}
	}}.WalkNode(root)
	if mayFail {
		return root
	}
	return o.everywhere(root, func(n plan.Node) plan.Node {
		if limit, ok := n.(*plan.Limit); ok && limit.IsBarrier() {
			return limit.Input
		}
		return n
	})
}
