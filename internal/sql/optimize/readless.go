package optimize

import (
	"math"
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// readLess makes scans of readings return only what the node above can use: summaries,
// partial aggregates, or the first few readings of each sensor.
func (o *optimizer) readLess(n plan.Node) plan.Node {
	var subqueries plan.Rewriter
	subqueries.Expr = func(e plan.Expr) plan.Expr {
		e = subqueries.InExpr(e)
		if subquery, ok := e.(*plan.Subquery); ok && (subquery.Kind == plan.ExistsSubquery || subquery.Kind == plan.AnySubquery) {
			subquery.Input = limitSeries(subquery.Input, plan.Conjuncts(subquery.Test), nil, bigint(1))
		}
		return e
	}
	n = subqueries.InNode(n)
	switch n := n.(type) {
	case *plan.Aggregate:
		return o.reduceAggregate(n)
	case *plan.DistinctOn:
		n.Input = limitSeries(n.Input, n.Keys, n.Order, bigint(1))
	case *plan.Join:
		if n.Kind == plan.SemiJoin || n.Kind == plan.AntiJoin {
			n.Right = limitSeries(n.Right, plan.Conjuncts(n.On), nil, bigint(1))
		}
	case *plan.Limit:
		if sort, ok := n.Input.(*plan.Sort); ok {
			n.Input = &plan.Sort{Input: limitSeries(contend(sort), nil, sort.Keys, rowsNeeded(n)), Keys: sort.Keys}
		}
	case *plan.Filter:
		if window, ok := n.Input.(*plan.Window); ok {
			n.Input = limitRanks(window, highestRank(window, n.Where))
		}
	}
	return n
}

// contend returns the input of a sort under a limit. If a scan's time or value leads the order,
// that scan may skip the readings that can no longer be among the first.
func contend(sort *plan.Sort) plan.Node {
	for _, p := range pathsFrom(sort.Input) {
		if key := sort.Keys[0].Expr; !p.nullable && (isColumn(key, p.scan.Time) || isColumn(key, p.scan.Value)) {
			scan := *p.scan
			scan.Contends = true
			return p.rebuild(&scan)
		}
	}
	return sort.Input
}

// limitRanks returns a window whose ranks are right up to the highest that is wanted.
func limitRanks(window *plan.Window, highest plan.Expr) plan.Node {
	// Unless time orders them, all of a sensor's readings share a rank.
	for _, p := range pathsFrom(window.Input) {
		if !p.varies(sortExprs(window.Order)...) {
			return window
		}
	}
	return withInputs(window, limitSeries(window.Input, window.Partition, window.Order, highest))
}

// rowsNeeded returns how many rows a limit reads, or nil if it reads them all.
func rowsNeeded(n *plan.Limit) plan.Expr {
	if n.Count == nil || plan.ExprTraits(n.Count, n.Offset).Volatile {
		return nil
	}
	if n.Offset == nil {
		return n.Count
	}
	// An operand so large that the sum could overflow makes it NULL, which is no limit.
	small := func(e plan.Expr) plan.Expr {
		test := &plan.Compare{Op: plan.Less, Left: e, Right: bigint(math.MaxInt32)}
		return &plan.Case{Whens: []plan.When{{Condition: test, Result: e}}, Else: plan.Const{Type: types.Int8}}
	}
	return operator("+", small(n.Count), small(n.Offset))
}

// highestRank returns the highest rank that a condition lets through, if ranks are all
// that a window computes. Otherwise it returns nil.
func highestRank(window *plan.Window, condition plan.Expr) plan.Expr {
	if !all(window.Calls, func(c plan.WindowCall) bool { return c.Func >= plan.RowNumber && c.Func <= plan.DenseRank }) {
		return nil
	}
	for _, conjunct := range plan.Conjuncts(condition) {
		for _, call := range window.Calls {
			bound := comparisonOn(conjunct, call.Result, window.Output())
			if bound != nil && bound.Op != plan.Greater && bound.Op != plan.GreaterOrEqual {
				return bound.Right
			}
		}
	}
	return nil
}

// path leads from a node down to a scan of readings, through filters and joins that treat
// all of one sensor's readings alike.
type path struct {
	scan *plan.ReadingScan
	// used holds the columns that the filters and joins use.
	used []plan.Column
	// timed holds their conditions that use the scan's times, if such are allowed.
	timed []plan.Expr
	// nullable says that an outer join can put NULLs in place of the scan's columns.
	nullable bool
	// rebuild returns the top node, with another in place of the scan.
	rebuild func(plan.Node) plan.Node
}

// varies reports whether any of the expressions can differ between one sensor's readings.
func (p *path) varies(exprs ...plan.Expr) bool {
	traits := plan.ExprTraits(exprs...)
	return traits.Volatile || traits.Uses(p.scan.Time, p.scan.Value)
}

func pathsFrom(n plan.Node) []path {
	return slices.DeleteFunc(timedPathsFrom(n), func(p path) bool { return len(p.timed) > 0 })
}

// timedPathsFrom is pathsFrom, with the paths whose conditions use times too.
func timedPathsFrom(n plan.Node) (paths []path) {
	// beside is a relation that may use the input's columns.
	extend := func(input plan.Node, condition plan.Expr, beside plan.Traits, nullable bool, rebuild func(plan.Node) plan.Node) {
		tests := plan.ExprTraits(condition)
		for _, p := range timedPathsFrom(input) {
			if tests.Volatile || tests.Uses(p.scan.Value) || beside.Volatile || beside.Uses(p.scan.Time, p.scan.Value) {
				continue
			}
			timed, _ := partition(plan.Conjuncts(condition), func(e plan.Expr) bool { return uses(e, p.scan.Time) })
			paths = append(paths, path{p.scan, slices.Concat(p.used, tests.Free, beside.Free), slices.Concat(p.timed, timed), p.nullable || nullable, func(scan plan.Node) plan.Node {
				return rebuild(p.rebuild(scan))
			}})
		}
	}
	switch n := n.(type) {
	case *plan.ReadingScan:
		if n.Limit == nil {
			return []path{{scan: n, rebuild: func(scan plan.Node) plan.Node { return scan }}}
		}
	case *plan.Filter:
		extend(n.Input, n.Where, plan.Traits{}, false, func(input plan.Node) plan.Node { return &plan.Filter{Input: input, Where: n.Where} })
	case *plan.Join:
		if n.Kind == plan.FullJoin {
			return nil
		}
		join := func(left, right plan.Node) plan.Node {
			return &plan.Join{Kind: n.Kind, Left: left, Right: right, On: n.On, Lateral: n.Lateral}
		}
		extend(n.Left, n.On, plan.NodeTraits(n.Right), false, func(left plan.Node) plan.Node { return join(left, n.Right) })
		if n.Kind == plan.InnerJoin || n.Kind == plan.LeftJoin {
			extend(n.Right, n.On, plan.Traits{}, n.Kind == plan.LeftJoin, func(right plan.Node) plan.Node { return join(n.Left, right) })
		}
	}
	return paths
}

// isEpochOf reports whether e is a time in seconds, with all its digits.
func isEpochOf(e plan.Expr, time plan.Column) bool {
	args := callArgs(e, "extract")
	return args != nil && textOf(args[0]) == "epoch" && isColumn(args[1], time)
}

// limitSeries rewrites n for a reader that wants only the first count rows, under an order,
// of each set with equal keys. No such row can come from further into its sensor's readings.
func limitSeries(n plan.Node, keys []plan.Expr, order []plan.SortKey, count plan.Expr) plan.Node {
	for _, p := range pathsFrom(n) {
		if count == nil || p.varies(keys...) {
			continue
		}
		scan := *p.scan
		if i := slices.IndexFunc(order, func(k plan.SortKey) bool { return p.varies(k.Expr) }); i >= 0 {
			if key := order[i].Expr; !isColumn(key, scan.Time) && !isEpochOf(key, scan.Time) {
				continue
			}
			scan.Backward = order[i].Descending
		}
		scan.Limit = count
		if one, ok := count.(plan.Const); !ok || one.Value != types.NewInt(1) || scan.Values != nil || scan.Where != nil {
			return p.rebuild(&scan)
		}
		stats := []plan.Stat{{Column: scan.Time, Kind: plan.FirstTimeStat}, {Column: scan.Value, Kind: plan.FirstStat}}
		if scan.Backward {
			stats[0].Kind, stats[1].Kind = plan.LastTimeStat, plan.LastStat
		}
		return p.rebuild(&plan.SummaryScan{Series: scan.Series, Stats: stats})
	}
	return n
}
