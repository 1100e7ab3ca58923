package optimize

import (
	"cmp"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// keyColumns returns the scan's columns that lead the rest of its primary key.
func keyColumns(scan *plan.RowScan) (columns []plan.Column) {
	for _, position := range scan.Key {
		i := slices.IndexFunc(scan.Fields, func(f plan.Field) bool { return f.Position == position })
		if i < 0 {
			break
		}
		columns = append(columns, scan.Fields[i].Column)
	}
	return columns
}

// keysOf returns what some conditions say about a scan's row keys, in the form of RowScan.Keys.
// It takes only values that hold for the whole statement, so that no outer row costs a seek.
func keysOf(scan *plan.RowScan, where plan.Expr) plan.Expr {
	columns, scope := keyColumns(scan), scan.Output()
	fixed := func(e plan.Expr) bool { return isSettled(plan.ExprTraits(e)) }
	leads := false
	keys := weaken(where, func(test plan.Expr) plan.Expr {
		for part, c := range columns[:min(len(columns), plan.KeyParts)] {
			if found := cmp.Or(keyTest(test, c, scope, fixed), paddedKeyTest(test, c, fixed)); found != nil && c.Type.Elem() == 0 {
				leads = leads || part == 0
				return found
			}
		}
		return nil
	})
	if !leads {
		return nil
	}
	return keys
}

func isSettled(traits plan.Traits) bool {
	return len(traits.Free) == 0 && !traits.Volatile && !traits.Reruns
}

// paddedKeyTest is keyTest for equality on a char(n), which is stored with spaces that are not compared.
func paddedKeyTest(test plan.Expr, c plan.Column, fixed func(plan.Expr) bool) plan.Expr {
	if c.Type != types.Bpchar {
		return nil
	}
	var wanted []plan.Expr
	if args := callArgs(test, "="); len(args) == 2 && isColumn(args[0], c) && args[1].ResultType() == types.Bpchar {
		wanted = []plan.Expr{plan.Unpadded(args[1])}
	} else if in, ok := test.(*plan.In); ok && same(in.Arg, plan.Unpadded(c)) {
		wanted = in.List
	}
	if wanted == nil || !all(wanted, fixed) {
		return nil
	}
	f := must(builtin.Resolve("starts_with", []types.Type{types.Text, types.Text}))
	tests := plan.Map(wanted, func(prefix plan.Expr) plan.Expr {
		return &plan.Call{Func: f, Args: []plan.Expr{c, prefix}, Type: f.Result}
	})
	if len(tests) == 1 {
		return tests[0]
	}
	return &plan.Or{Args: tests}
}

// keyTest returns a test with c on its left, if it compares c with fixed values.
func keyTest(test plan.Expr, c plan.Column, scope []plan.Column, fixed func(plan.Expr) bool) plan.Expr {
	if compare := comparisonOn(test, c, scope); compare != nil && fixed(compare.Right) {
		return compare
	}
	switch test := test.(type) {
	case *plan.Call:
		if comparesOnly(test, c, scope) && fixed(test.Args[1]) {
			return test
		}
	case *plan.In:
		if isColumn(test.Arg, c) && all(test.List, fixed) {
			return test
		}
	case *plan.Quantified:
		if test.Func == nil && !test.All && test.Op == plan.Equal && isColumn(test.Arg, c) && fixed(test.Array) {
			return test
		}
	}
	return nil
}

// filteredRows returns the scan of rows that n is or filters, or nil.
func filteredRows(n plan.Node) (_ *plan.RowScan, where plan.Expr) {
	if filter, ok := n.(*plan.Filter); ok {
		n, where = filter.Input, filter.Where
	}
	scan, _ := n.(*plan.RowScan)
	return scan, where
}

// useKeys lets the node above a scan of rows read less of it.
func (o *optimizer) useKeys(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Aggregate:
		return limitExtreme(n)
	case *plan.Join:
		if n.Lateral || n.Kind == plan.FullJoin {
			return n
		}
		left := n.Left
		if n.Kind == plan.InnerJoin || n.Kind == plan.SemiJoin {
			left = o.seekMatches(n.Left, n.Right, n.On)
		}
		return withInputs(n, left, o.seekMatches(n.Right, n.Left, n.On))
	}
	return dropKeySort(n)
}

// limitExtreme reads only the first or the last row for the minimum or maximum of a key.
func limitExtreme(n *plan.Aggregate) plan.Node {
	if len(n.Groups) > 0 || len(n.Calls) != 1 || n.Calls[0].Filter != nil || n.Calls[0].Func != plan.Min && n.Calls[0].Func != plan.Max {
		return n
	}
	sort := &plan.Sort{Input: n.Input, Keys: []plan.SortKey{{Expr: n.Calls[0].Args[0], Descending: n.Calls[0].Func == plan.Max}}}
	if ordered := dropKeySort(sort); ordered != plan.Node(sort) {
		return withInputs(n, &plan.Limit{Input: ordered, Count: bigint(1)})
	}
	return n
}

// seekMatches narrows one side of a join to the keys that the other side has, if that has few rows.
// The other side is then computed twice.
func (o *optimizer) seekMatches(side, other plan.Node, on plan.Expr) plan.Node {
	scan, where := filteredRows(side)
	if scan == nil || scan.Keys != nil || !isFew(other) || !isSettled(plan.NodeTraits(other)) {
		return side
	}
	columns := keyColumns(scan)
	if len(columns) == 0 {
		return side
	}
	for _, value := range pins(on, columns[0], scan.Output()) {
		if array := value.ResultType().Array(); array != 0 && isPlain(value) && usesOnly(value, other.Output(), plan.ExprTraits(value).Free) {
			values := &plan.Project{Input: other, Columns: []plan.Projection{{ID: o.newColumn(value.ResultType()).ID, Expr: value}}}
			narrowed := *scan
			narrowed.Keys = &plan.Quantified{Op: plan.Equal, Arg: columns[0], Array: &plan.Subquery{Kind: plan.ArraySubquery, Input: values, Type: array}}
			return filtered(&narrowed, plan.Conjuncts(where))
		}
	}
	return side
}

// isFew reports whether the statement itself bounds how many rows n has.
func isFew(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.Values:
		return true
	case *plan.FunctionScan:
		return n.Func.Name == "unnest" && all(n.Args, isPlain)
	case *plan.Project:
		return isFew(n.Input)
	case *plan.Join:
		return isFew(n.Left) && isFew(n.Right) && slices.ContainsFunc(plan.Inputs(n), func(side plan.Node) bool {
			values, ok := side.(*plan.Values)
			return ok && len(values.Rows) == 1
		})
	}
	scan, where := filteredRows(n)
	if scan == nil || len(keyColumns(scan)) < len(scan.Key) {
		return false
	}
	key := keyColumns(scan)
	if devices := devicesOf(scan); devices != nil {
		key = append(key, devices.Key[:]...)
	}
	return all(key, func(c plan.Column) bool {
		return len(pins(plan.Conjoin(scan.Devices.Where, where), c, scan.Output())) > 0
	})
}

// dropKeySort removes a sort of one device's rows, or of a small table's, into the order that
// they are stored in or its opposite. A limit above it then ends the scan.
func dropKeySort(n plan.Node) plan.Node {
	sort, ok := n.(*plan.Sort)
	if !ok {
		return n
	}
	scan, where := filteredRows(sort.Input)
	if scan == nil {
		return n
	}
	isPinned := func(c plan.Column) bool {
		return len(pins(plan.Conjoin(scan.Devices.Where, where), c, scan.Output())) > 0
	}
	if devices := devicesOf(scan); devices != nil && !all(devices.Key[:], isPinned) {
		return n
	}
	_, order := partition(keyColumns(scan), isPinned)
	ordered, keys := *scan, 0
	for _, key := range sort.Keys {
		if c, ok := key.Expr.(plan.Column); ok && isPinned(c) {
			continue
		}
		if keys == len(order) || !isColumn(key.Expr, order[keys]) || keys > 0 && key.Descending != ordered.Backward {
			return n
		}
		ordered.Backward, keys = key.Descending, keys+1
	}
	return filtered(&ordered, plan.Conjuncts(where))
}

// limitGlobal has the replica of a small table apply a limit and its order, if it needs nothing
// of the receiving node for that but the statement's values.
func (p placer) limitGlobal(n *plan.Limit, count plan.Expr) (_ placed, ok bool) {
	rows := n.Input
	if sort, ok := rows.(*plan.Sort); ok {
		rows = sort.Input
	}
	scan, _ := filteredRows(rows)
	first := &plan.Limit{Input: n.Input, Count: count}
	if traits := plan.NodeTraits(first); scan == nil || devicesOf(scan) != nil || !isSettled(traits) || traits.HasSubquery || traits.NeedsSession {
		return placed{}, false
	}
	return p.above(n, p.global(first)), true
}
