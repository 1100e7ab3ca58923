package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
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
	fixed := func(e plan.Expr) bool {
		traits := plan.ExprTraits(e)
		return traits.Constant() && !traits.HasSubquery
	}
	leads := false
	keys := weaken(where, func(test plan.Expr) plan.Expr {
		for part, c := range columns[:min(len(columns), plan.KeyParts)] {
			if found := keyTest(test, c, scope, fixed); found != nil && c.Type.Elem() == 0 {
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

// dropKeySort removes a sort of one device's rows, or of a small table's, into the order that
// they are stored in or its opposite. A limit above it then ends the scan.
func dropKeySort(n plan.Node) plan.Node {
	sort, ok := n.(*plan.Sort)
	if !ok {
		return n
	}
	input, where := sort.Input, plan.Expr(nil)
	if filter, ok := input.(*plan.Filter); ok {
		input, where = filter.Input, filter.Where
	}
	scan, ok := input.(*plan.RowScan)
	if !ok {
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
	if filter, ok := rows.(*plan.Filter); ok {
		rows = filter.Input
	}
	first := &plan.Limit{Input: n.Input, Count: count}
	if traits := plan.NodeTraits(first); !isGlobalScan(rows) || len(traits.Free) > 0 || traits.Volatile || traits.HasSubquery || traits.NeedsSession {
		return placed{}, false
	}
	return p.above(n, p.global(first)), true
}
