package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// decorrelate turns EXISTS and IN conditions into semi and anti joins, and lateral joins
// into ordinary ones where that is better. What it leaves runs for each outer row.
func decorrelate(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Join:
		return unnest(n)
	case *plan.Filter:
		own := n.Input.Output()
		tests, rest := partition(plan.Conjuncts(n.Where), func(e plan.Expr) bool {
			return asJoin(e, n.Input) != nil && uses(e, own...) && !isVolatile(e)
		})
		result := filtered(n.Input, rest)
		for _, test := range tests {
			result = widen(unnest(asJoin(test, result)))
		}
		return result
	default:
		return n
	}
}

// asJoin returns the join that does to left what a condition does, or nil.
func asJoin(condition plan.Expr, left plan.Node) *plan.Join {
	kind := plan.SemiJoin
	if not, ok := condition.(*plan.Not); ok {
		kind, condition = plan.AntiJoin, not.Arg
	}
	subquery, ok := condition.(*plan.Subquery)
	if !ok {
		return nil
	}
	join := &plan.Join{Kind: kind, Left: left, Right: subquery.Input, On: subquery.Test, Lateral: true}
	// NOT IN differs from an anti join only where a test is NULL.
	decided := func(test plan.Expr) bool {
		compare, ok := test.(*plan.Compare)
		return ok && isNeverNull(compare.Left, left) && isNeverNull(compare.Right, join.Right)
	}
	switch {
	case subquery.Kind == plan.ExistsSubquery:
		join.Right = withoutLimit(join.Right)
	case subquery.Kind != plan.AnySubquery || kind == plan.AntiJoin && !all(plan.Conjuncts(join.On), decided):
		return nil
	}
	return join
}

// widen makes a semi join an inner one, whose sides can change places, if no row can match
// more than one group.
func widen(join *plan.Join) plan.Node {
	groups, ok := join.Right.(*plan.Aggregate)
	if ok && join.Kind == plan.SemiJoin && !join.Lateral && all(groups.Groups, func(group plan.Projection) bool {
		return len(pins(join.On, group.Column(), groups.Output())) > 0
	}) {
		join.Kind = plan.InnerJoin
	}
	return join
}

// withoutLimit removes what cannot change whether n has a row.
func withoutLimit(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Sort:
		return withoutLimit(n.Input)
	case *plan.Limit:
		if count, ok := n.Count.(plan.Const); ok && n.Offset == nil && count.Value.Int() > 0 {
			return withoutLimit(n.Input)
		}
	}
	return n
}

// unnest moves a lateral join's references to its left side into its condition.
func unnest(join *plan.Join) *plan.Join {
	if !join.Lateral {
		return join
	}
	left := join.Left.Output()
	right, conditions := pullConditions(join.Right, left)
	if traits := plan.NodeTraits(right); traits.Uses(left...) || plan.NodeTraits(join.Right).Volatile {
		return join
	}
	return &plan.Join{Kind: join.Kind, Left: join.Left, Right: right, On: plan.Conjoin(append(conditions, join.On)...)}
}

// pullConditions takes out of n the conditions on outer columns that could be tested above it.
func pullConditions(n plan.Node, outer []plan.Column) (plan.Node, []plan.Expr) {
	correlated := func(e plan.Expr) bool { return uses(e, outer...) }
	switch n := n.(type) {
	case *plan.Filter:
		input, pulled := pullConditions(n.Input, outer)
		own, rest := partition(plan.Conjuncts(n.Where), correlated)
		return filtered(input, rest), append(pulled, own...)
	case *plan.Project:
		input, pulled := pullConditions(n.Input, outer)
		if all(pulled, func(e plan.Expr) bool { return usesOnly(e, n.Output(), input.Output()) }) {
			return &plan.Project{Input: input, Columns: n.Columns}, pulled
		}
	case *plan.Join:
		if n.Kind == plan.FullJoin {
			break
		}
		join := *n
		var pulled, fromRight []plan.Expr
		join.Left, pulled = pullConditions(n.Left, outer)
		if n.Kind == plan.InnerJoin {
			join.Right, fromRight = pullConditions(n.Right, outer)
			own, rest := partition(plan.Conjuncts(n.On), correlated)
			join.On, pulled = plan.Conjoin(rest...), slices.Concat(pulled, fromRight, own)
		}
		return &join, pulled
	}
	return n, nil
}

// seriesBelow returns the scan of readings that n is, perhaps under a filter.
func seriesBelow(n plan.Node) *plan.Scan {
	if filter, ok := n.(*plan.Filter); ok {
		n = filter.Input
	}
	if scan, ok := n.(*plan.Scan); ok && scan.Table.Kind == catalog.SeriesTable {
		return scan
	}
	return nil
}

// prefersLookup reports whether it is better to read a series once for each row of
// another relation, because the conditions between them give each row its own window
// or threshold.
func prefersLookup(other, series plan.Node, conditions []plan.Expr) bool {
	scan := seriesBelow(series)
	// The rows of a With are at the receiving node, where each lookup takes a round.
	if scan == nil || contains(other, isLargeWith) {
		return false
	}
	bounds := func(c plan.Column, accept func(plan.CompareOp) bool) bool {
		isBound := func(e plan.Expr) bool {
			compare := comparisonOn(e, c, scan.Columns)
			return compare != nil && accept(compare.Op) && uses(compare.Right, other.Output()...)
		}
		return slices.ContainsFunc(conditions, func(e plan.Expr) bool {
			either, ok := e.(*plan.Or)
			return isBound(e) || ok && c == scan.Columns[catalog.ValueColumn] && all(either.Args, isBound)
		})
	}
	device, fewRows := scan.Columns[catalog.DeviceColumn], !returnsReadings(other)
	tied := bounds(device, func(op plan.CompareOp) bool { return op == plan.Equal })
	// Readings are matched with other readings at equal times faster by hashing.
	if !bounds(scan.Columns[catalog.TimeColumn], func(op plan.CompareOp) bool { return op != plan.Equal || fewRows }) {
		// A small table of limits may have a row for each sensor's name.
		tied = tied || !contains(other, readsDevices) && bounds(scan.Columns[catalog.SensorColumn], func(op plan.CompareOp) bool { return op == plan.Equal })
		return tied && bounds(scan.Columns[catalog.ValueColumn], func(plan.CompareOp) bool { return fewRows })
	}
	return tied || isOneRow(other) || readsOnly(other, pins(plan.Conjoin(facts(series)...), device, scan.Columns))
}

func isLargeWith(n plan.Node) bool {
	scan, ok := n.(*plan.WithScan)
	return ok && scan.Large
}

func isOneRow(n plan.Node) bool {
	aggregate, ok := n.(*plan.Aggregate)
	return ok && len(aggregate.Groups) == 0
}

// readsOnly reports whether each scan of devices in n is for a device with one of the names.
func readsOnly(n plan.Node, names []plan.Expr) bool {
	if filter, ok := n.(*plan.Filter); ok && readsDevices(filter.Input) {
		return overlap(names, pins(filter.Where, deviceColumn(filter.Input), filter.Output()))
	}
	return !readsDevices(n) && all(plan.Inputs(n), func(input plan.Node) bool { return readsOnly(input, names) })
}

// returnsReadings reports whether n can have a row for every reading of some table.
func returnsReadings(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.Aggregate, *plan.DistinctOn:
		return false
	case *plan.Limit:
		return n.Count == nil && returnsReadings(n.Input)
	case *plan.WithScan:
		return n.Large
	default:
		return readsSeries(n) || slices.ContainsFunc(plan.Inputs(n), returnsReadings)
	}
}

func readsDevices(n plan.Node) bool {
	scan, ok := n.(*plan.Scan)
	return ok && scan.Table.Kind != catalog.GlobalTable
}

// deviceColumn returns the column of device names of a node that readsDevices.
func deviceColumn(n plan.Node) plan.Column {
	scan, _ := n.(*plan.Scan)
	return scan.Columns[scan.Table.PrimaryKey[plan.DevicePart]]
}

func readsSeries(n plan.Node) bool {
	scan, ok := n.(*plan.Scan)
	return ok && scan.Table.Kind == catalog.SeriesTable
}

// comparisonOn returns a condition as an equality or a bound with c on its left, if the
// other side is one value for all rows that have the columns in scope.
func comparisonOn(condition plan.Expr, c plan.Column, scope []plan.Column) *plan.Compare {
	compare, ok := condition.(*plan.Compare)
	if !ok || compare.Op == plan.NotEqual || compare.Op >= plan.Distinct {
		return nil
	}
	if isColumn(compare.Right, c) {
		compare = &plan.Compare{Op: compare.Op.Swapped(), Left: compare.Right, Right: compare.Left}
	}
	if !isColumn(compare.Left, c) || !isFixed(compare.Right, scope) {
		return nil
	}
	return compare
}

// isFixed reports whether e is one value for all rows that have the columns in scope.
func isFixed(e plan.Expr, scope []plan.Column) bool {
	traits := plan.ExprTraits(e)
	return !traits.Volatile && !traits.Uses(scope...)
}
