package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// A condition stays where it is if one step down would make it maxGrowth larger, or if all steps together would add maxCopied
// to the plan. Otherwise it could double at each level.
const maxGrowth, maxCopied = 1 << 10, 1 << 18

// affords reports whether a condition may add so much to the plan, and if so counts that.
func (o *optimizer) affords(growth int) bool {
	if o.copied+growth > maxCopied {
		return false
	}
	o.copied += growth
	return true
}

// push returns the rows of n that meet the conditions, with those and n's own tested as
// early as they can be. A condition stays after those that were already below it.
func (o *optimizer) push(n plan.Node, conditions []plan.Expr) plan.Node {
	o.effort.Step(1 + size(conditions...))
	if slices.ContainsFunc(conditions, isVolatile) {
		staying, movable := partition(conditions, isVolatile)
		return filtered(o.push(n, movable), staying)
	}
	switch n := (plan.Rewriter{Expr: inSubqueries(o.pushOwn)}).InNode(n).(type) {
	case *plan.Filter:
		return o.push(n.Input, appendNew(plan.Conjuncts(n.Where), conditions...))
	case *plan.Join:
		return o.pushJoin(n, conditions)
	case *plan.SetOp:
		below, above := partition(conditions, func(e plan.Expr) bool { return o.affords(size(e)) })
		n.Left = o.push(n.Left, renamed(below, n.Columns, n.Left.Output()))
		n.Right = o.push(n.Right, renamed(below, n.Columns, n.Right.Output()))
		return filtered(n, above)
	default:
		if limit, ok := n.(*plan.Limit); ok && limit.IsBarrier() {
			return o.pushBarrier(limit, conditions)
		}
		through, ok := transparent(n)
		if !ok {
			return filtered(plan.Rewriter{Node: o.pushOwn}.InNode(n), conditions)
		}
		allowed, replacements := plan.Map(through, plan.Projection.Column), replacementsOf(through)
		var below, above []plan.Expr
		for _, e := range conditions {
			if usesOnly(e, allowed, n.Output()) {
				lower := plan.Substitute(e, replacements)
				if growth := size(lower) - size(e); growth <= maxGrowth && o.affords(growth) {
					below = append(below, lower)
					continue
				}
			}
			above = append(above, e)
		}
		return filtered(plan.Rewriter{Node: func(input plan.Node) plan.Node { return o.push(input, below) }}.InNode(n), above)
	}
}

func (o *optimizer) pushOwn(n plan.Node) plan.Node { return o.push(n, nil) }

func replacementsOf(projections []plan.Projection) map[plan.ColumnID]plan.Expr {
	replacements := map[plan.ColumnID]plan.Expr{}
	for _, p := range projections {
		replacements[p.ID] = p.Expr
	}
	return replacements
}

func renamed(conditions []plan.Expr, from, to []plan.Column) []plan.Expr {
	replacements := map[plan.ColumnID]plan.Expr{}
	for i, c := range from {
		replacements[c.ID] = to[i]
	}
	return plan.Map(conditions, func(e plan.Expr) plan.Expr { return plan.Substitute(e, replacements) })
}

// transparent returns the columns of a node with one input on which a condition can as
// well be tested below it, if any condition can.
func transparent(n plan.Node) ([]plan.Projection, bool) {
	plain := func(projections []plan.Projection) []plan.Projection {
		kept, _ := partition(projections, func(p plan.Projection) bool { return isPlain(p.Expr) && size(p.Expr) <= maxInlined })
		return kept
	}
	columnsAmong := func(exprs []plan.Expr) (columns []plan.Projection) {
		for _, e := range exprs {
			if c, ok := e.(plan.Column); ok {
				columns = append(columns, passThrough(c))
			}
		}
		return columns
	}
	switch n := n.(type) {
	case *plan.Project:
		return plain(n.Columns), true
	case *plan.Aggregate:
		return plain(n.Groups), len(n.Groups) > 0
	case *plan.Sort:
		return plan.Map(n.Output(), passThrough), true
	case *plan.DistinctOn:
		return columnsAmong(n.Keys), true
	case *plan.Window:
		return columnsAmong(n.Partition), true
	case *plan.GapFill:
		return plan.Map(n.Groups, passThrough), len(n.Groups) > 0
	default:
		return nil, false
	}
}

// pushJoin may change join.
func (o *optimizer) pushJoin(join *plan.Join, conditions []plan.Expr) plan.Node {
	strengthen(join, conditions)
	if join.Kind == plan.InnerJoin && !join.Lateral {
		return o.orderJoins(join, conditions)
	}
	if join.Kind == plan.FullJoin {
		return filtered(plan.Rewriter{Node: o.pushOwn}.InNode(join), conditions)
	}
	left, right, on := join.Left.Output(), join.Right.Output(), plan.Conjuncts(join.On)
	toLeft, above := partition(conditions, func(e plan.Expr) bool { return !uses(e, right...) })
	if join.Kind == plan.InnerJoin {
		on, above = append(on, above...), nil
	}
	if join.Kind == plan.InnerJoin || join.Kind == plan.SemiJoin {
		var leftOnly []plan.Expr
		leftOnly, on = partition(on, func(e plan.Expr) bool { return isFixed(e, right) })
		toLeft = appendNew(toLeft, leftOnly...)
	}
	if join.Kind == plan.SemiJoin && !join.Lateral {
		toLeft = appendNew(toLeft, inferAcross(join.Right, on, left)...)
	}
	join.Left = o.push(join.Left, toLeft)
	join.Lateral = join.Lateral || prefersLookup(join.Left, join.Right, on)
	toRight, on := partition(on, func(e plan.Expr) bool { return isFixed(e, left) || join.Lateral && !isVolatile(e) })
	if !join.Lateral {
		toRight = appendNew(toRight, inferAcross(join.Left, on, right)...)
	}
	join.Right, join.On = o.push(join.Right, toRight), plan.Conjoin(on...)
	return filtered(join, above)
}

// inferAcross returns conditions on the columns of one side of a join that follow from the other.
func inferAcross(other plan.Node, on []plan.Expr, own []plan.Column) []plan.Expr {
	known := slices.Concat(facts(other), on)
	inferred := infer(known, slices.Concat(other.Output(), own))
	return behindSwitches(known, slices.DeleteFunc(inferred, func(e plan.Expr) bool { return uses(e, other.Output()...) }))
}

// behindSwitches returns the conditions that go to one side of a join. If they can fail, it puts before them
// those of all that use no column, since such a one may be there to switch them off.
func behindSwitches(all, moved []plan.Expr) []plan.Expr {
	if !slices.ContainsFunc(moved, hasCall) {
		return moved
	}
	switches, _ := partition(all, func(e plan.Expr) bool {
		traits := plan.ExprTraits(e)
		return len(traits.Free) == 0 && !traits.HasSubquery && !traits.Volatile
	})
	return appendNew(appendNew(nil, switches...), moved...)
}

// strengthen stops an outer join from adding rows that the conditions above would remove.
func strengthen(join *plan.Join, conditions []plan.Expr) {
	needs := func(side plan.Node) bool {
		return slices.ContainsFunc(conditions, func(e plan.Expr) bool { return rejectsNulls(e, side.Output()) })
	}
	if join.Kind == plan.FullJoin && needs(join.Right) {
		join.Kind, join.Left, join.Right = plan.LeftJoin, join.Right, join.Left
	}
	if join.Kind == plan.FullJoin && needs(join.Left) {
		join.Kind = plan.LeftJoin
	}
	if join.Kind == plan.LeftJoin && needs(join.Right) {
		join.Kind = plan.InnerJoin
	}
}

// facts returns some conditions that hold for every row of n, unless what they test is NULL.
func facts(n plan.Node) []plan.Expr {
	switch n := n.(type) {
	case *plan.Values:
		var listed []plan.Expr
		for i, c := range n.Columns {
			if c.Type == types.Text && len(n.Rows) > 0 {
				listed = append(listed, &plan.In{Arg: c, List: plan.Map(n.Rows, func(row []plan.Expr) plan.Expr { return row[i] })})
			}
		}
		return listed
	case *plan.FunctionScan:
		if n.Func.Name != "unnest" || n.Columns[0].Type != types.Text {
			return nil
		}
		return []plan.Expr{&plan.Quantified{Arg: n.Columns[0], Array: n.Args[0]}}
	case *plan.Filter:
		return append(facts(n.Input), plan.Conjuncts(n.Where)...)
	case *plan.Project, *plan.Sort, *plan.Limit, *plan.DistinctOn, *plan.Window, *plan.Aggregate:
		input, own := plan.Inputs(n)[0], n.Output()
		kept, _ := partition(facts(input), func(e plan.Expr) bool { return usesOnly(e, own, input.Output()) })
		if aggregate, ok := n.(*plan.Aggregate); ok && len(aggregate.Groups) == 0 {
			return nil
		}
		return kept
	case *plan.Join:
		switch n.Kind {
		case plan.InnerJoin:
			return slices.Concat(facts(n.Left), facts(n.Right), plan.Conjuncts(n.On))
		case plan.FullJoin:
			return nil
		default:
			return facts(n.Left)
		}
	default:
		return nil
	}
}

// columnEquality returns the columns of a condition that says that two in scope are equal.
func columnEquality(condition plan.Expr, scope []plan.Column) (a, b plan.Column, ok bool) {
	compare, ok := condition.(*plan.Compare)
	if !ok || compare.Op != plan.Equal {
		return a, b, false
	}
	a, _ = compare.Left.(plan.Column)
	b, _ = compare.Right.(plan.Column)
	return a, b, a.ID != b.ID && plan.Has(scope, a.ID) && plan.Has(scope, b.ID)
}

// equalColumns returns the sets of columns in scope that the conditions make equal.
func equalColumns(conditions []plan.Expr, scope []plan.Column) (classes [][]plan.Column) {
	for _, condition := range conditions {
		a, b, ok := columnEquality(condition, scope)
		if !ok {
			continue
		}
		touched, others := partition(classes, func(class []plan.Column) bool { return plan.Has(class, a.ID) || plan.Has(class, b.ID) })
		classes = append(others, appendNew(slices.Concat(touched...), a, b))
	}
	return classes
}

// infer returns, for each condition that compares a column with fixed values, the same
// condition on each column that equals it. It stops once it has very many.
func infer(conditions []plan.Expr, scope []plan.Column) (inferred []plan.Expr) {
	for _, class := range equalColumns(conditions, scope) {
		for _, c := range class {
			for _, condition := range conditions {
				if !comparesOnly(condition, c, scope) {
					continue
				}
				if len(inferred) > maxCompared {
					return inferred
				}
				for _, other := range class {
					inferred = append(inferred, renamed([]plan.Expr{condition}, []plan.Column{c}, []plan.Column{other})...)
				}
			}
		}
	}
	return inferred
}

// comparesOnly reports whether all that a condition does is compare c with fixed values.
func comparesOnly(condition plan.Expr, c plan.Column, scope []plan.Column) bool {
	fixed := func(e plan.Expr) bool { return isFixed(e, scope) && isPlain(e) }
	switch e := condition.(type) {
	case *plan.In:
		return isColumn(e.Arg, c) && all(e.List, fixed)
	case *plan.Quantified:
		return e.Func == nil && isColumn(e.Arg, c) && fixed(e.Array)
	case *plan.Call:
		return isPrefixTest(e) && isColumn(e.Args[0], c) && fixed(e.Args[1])
	default:
		compare := comparisonOn(condition, c, scope)
		return compare != nil && fixed(compare.Right)
	}
}

func isPrefixTest(call *plan.Call) bool {
	return call.Func.Name == "~~" || call.Func.Name == "starts_with"
}
