package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// chooseScan replaces scans with those that storage has, and hands them the conditions
// of the filter above.
func (o *optimizer) chooseScan(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Scan:
		return o.storedScan(n)
	case *plan.Filter:
		switch scan := (plan.Rewriter{}).InNode(n.Input).(type) {
		case *plan.RowScan:
			scan.Keys = keysOf(scan, n.Where)
			if scan.Devices.Columns() == nil {
				return &plan.Filter{Input: scan, Where: n.Where}
			}
			return filtered(scan, narrowDevices(&scan.Devices, plan.Conjuncts(n.Where), scan.Output()))
		case *plan.RollupScan:
			return filtered(scan, narrowRollup(scan, plan.Conjuncts(n.Where)))
		case *plan.ReadingScan:
			return filtered(scan, narrowReadings(scan, plan.Conjuncts(n.Where)))
		}
	}
	return n
}

func (o *optimizer) storedScan(n *plan.Scan) plan.Node {
	table := n.Table
	devices := plan.DeviceSet{Table: table.Name}
	if table.Kind != catalog.GlobalTable {
		devices.Number = o.newColumn(types.Int4)
		for part := range devices.Key {
			devices.Key[part] = n.Columns[table.PrimaryKey[part]]
		}
	}
	if n.Rollup != nil {
		return o.rollupScan(n, devices)
	}
	if table.Kind == catalog.SeriesTable {
		series := plan.Series{Devices: devices, Table: table.ID, Sensor: n.Columns[catalog.SensorColumn], Time: n.Columns[catalog.TimeColumn], Value: n.Columns[catalog.ValueColumn]}
		return &plan.ReadingScan{Series: series}
	}
	scan := &plan.RowScan{Devices: devices, Table: table.ID}
	scan.Key = table.PrimaryKey
	if table.Kind != catalog.GlobalTable {
		scan.Key = scan.Key[catalog.DeviceKeyLength:]
	} else if table.IsByPlant() {
		scan.Plants = plan.SessionPlants{}
	}
	for position, c := range n.Columns {
		if !plan.Has(devices.Key[:], c.ID) {
			field := plan.Field{Column: c, Name: table.Columns[position].Name, Position: position, Missing: table.Columns[position].Missing}
			if table.Columns[position].Shape {
				field.Position = plan.ShapePosition
			}
			scan.Fields = append(scan.Fields, field)
		}
	}
	return scan
}

// fitsScan reports whether a scan with the given columns can test a condition, once the
// receiving node has computed the parts that use none of them.
func fitsScan(e plan.Expr, scope []plan.Column) bool {
	if isFixed(e, scope) {
		return true
	}
	if traits := plan.ExprTraits(e); traits.Volatile || !traits.HasSubquery && !traits.NeedsSession {
		return !traits.Volatile
	}
	_, fits := e.(*plan.Subquery)
	fits = !fits && !callsSession(e)
	plan.Rewriter{Expr: func(operand plan.Expr) plan.Expr {
		fits = fits && fitsScan(operand, scope)
		return operand
	}}.InExpr(e)
	return fits
}

func callsSession(e plan.Expr) bool {
	call, ok := e.(*plan.Call)
	return ok && call.Func.NeedsSession
}

// narrowTo adds to *where what the conditions say about some columns, and returns the
// conditions that say more.
func narrowTo(where *plan.Expr, columns []plan.Column, conditions []plan.Expr, scope []plan.Column) []plan.Expr {
	fits := func(e plan.Expr) bool { return usesOnly(e, columns, scope) && fitsScan(e, scope) }
	own, rest := partition(conditions, fits)
	for _, condition := range rest {
		own = append(own, weaken(condition, func(e plan.Expr) plan.Expr {
			if fits(e) && slices.ContainsFunc(columns, func(c plan.Column) bool { return comparesOnly(e, c, scope) }) {
				return e
			}
			return nil
		}))
	}
	*where = plan.Conjoin(append([]plan.Expr{*where}, own...)...)
	return rest
}

// weaken returns a condition that e implies, made of what convert returns for the tests in
// it. A nil condition is always true.
func weaken(e plan.Expr, convert func(plan.Expr) plan.Expr) plan.Expr {
	inner := func(e plan.Expr) plan.Expr { return weaken(e, convert) }
	switch e := e.(type) {
	case nil:
		return nil
	case *plan.And:
		return plan.Conjoin(plan.Map(e.Args, inner)...)
	case *plan.Or:
		if branches := plan.Map(e.Args, inner); !slices.Contains(branches, nil) {
			return &plan.Or{Args: branches}
		}
		return nil
	default:
		return convert(e)
	}
}

func narrowDevices(devices *plan.DeviceSet, conditions []plan.Expr, scope []plan.Column) []plan.Expr {
	return narrowTo(&devices.Where, devices.Key[:], conditions, scope)
}

func narrowReadings(scan *plan.ReadingScan, conditions []plan.Expr) (rest []plan.Expr) {
	scope := scan.Output()
	conditions = narrowDevices(&scan.Devices, conditions, scope)
	for i, condition := range narrowTo(&scan.Sensors, []plan.Column{scan.Sensor}, conditions, scope) {
		switch {
		case i >= maxCompared:
			rest = append(rest, condition)
		case addBounds(&scan.Bounds, condition, scan), isNotNullTest(condition, scope):
		case uses(condition, scan.Time, scan.Value) && fitsScan(condition, scope):
			scan.Where, scan.Times = plan.Conjoin(scan.Where, condition), plan.Conjoin(scan.Times, hull(condition, scan))
		default:
			rest = append(rest, condition)
		}
	}
	return rest
}

// addBounds adds a condition to those that a scan tests by itself, if it can be one.
func addBounds(bounds *plan.Bounds, condition plan.Expr, scan *plan.ReadingScan) bool {
	if times := timeBounds(condition, scan); times != nil {
		bounds.Times = plan.Conjoin(bounds.Times, times)
		return true
	}
	if scan.Value.Type == types.Text {
		// Storage holds codes, which are not in the order of their texts.
		return false
	}
	if unequal := exclusions(condition, scan); unequal != nil {
		bounds.Values = plan.Conjoin(bounds.Values, unequal)
		return true
	}
	value := comparisonOn(condition, scan.Value, scan.Output())
	if opposite := comparisonOn(negate(condition), scan.Value, scan.Output()); value == nil && opposite != nil {
		value = &plan.Compare{Op: opposite.Op.Negated(), Left: opposite.Left, Right: opposite.Right}
	}
	if value != nil {
		bounds.Values = plan.Conjoin(bounds.Values, value)
	}
	return value != nil
}

// exclusions returns value NOT IN (a, b) as value <> a AND value <> b. It returns nil for anything else.
func exclusions(condition plan.Expr, scan *plan.ReadingScan) plan.Expr {
	const mostItems = 8
	in, ok := negate(condition).(*plan.In)
	if !ok || !isColumn(in.Arg, scan.Value) || len(in.List) > mostItems || !plan.ExprTraits(in.List...).Constant() {
		return nil
	}
	return plan.Conjoin(plan.Map(in.List, func(item plan.Expr) plan.Expr { return negate(equals(in.Arg, item)) })...)
}

// hull returns the one window that holds all the times that a condition with alternatives allows.
func hull(condition plan.Expr, scan *plan.ReadingScan) (window plan.Expr) {
	for _, op := range []plan.CompareOp{plan.GreaterOrEqual, plan.LessOrEqual} {
		if edges := edgesOf(condition, op, scan); len(edges) > 0 {
			name := map[plan.CompareOp]string{plan.GreaterOrEqual: "least", plan.LessOrEqual: "greatest"}[op]
			window = plan.Conjoin(window, &plan.Compare{Op: op, Left: scan.Time, Right: call(name, edges...)})
		}
	}
	return window
}

// edgesOf returns times such that, where a condition holds, a reading's time is op one of them.
func edgesOf(condition plan.Expr, op plan.CompareOp, scan *plan.ReadingScan) []plan.Expr {
	const mostAlternatives = 64
	inner := func(e plan.Expr) []plan.Expr { return edgesOf(e, op, scan) }
	switch e := condition.(type) {
	case *plan.And:
		branches, _ := partition(plan.Map(e.Args, inner), func(edges []plan.Expr) bool { return edges != nil })
		return append(branches, nil)[0]
	case *plan.Or:
		branches := plan.Map(e.Args, inner)
		if edges := slices.Concat(branches...); len(edges) <= mostAlternatives && all(branches, func(edges []plan.Expr) bool { return edges != nil }) {
			return edges
		}
		return nil
	case *plan.In:
		return inner(&plan.Or{Args: plan.Map(e.List, func(item plan.Expr) plan.Expr { return equals(e.Arg, item) })})
	}
	bound := comparisonOn(condition, scan.Time, scan.Output())
	if bound == nil || !isPlain(bound.Right) || bound.Op != plan.Equal && (bound.Op >= plan.Greater) != (op >= plan.Greater) {
		return nil
	}
	return []plan.Expr{bound.Right}
}

// isNotNullTest reports whether a condition is IS NOT NULL on one of the columns.
func isNotNullTest(condition plan.Expr, columns []plan.Column) bool {
	test, ok := negate(condition).(*plan.IsNull)
	return ok && slices.ContainsFunc(columns, func(c plan.Column) bool { return isColumn(test.Arg, c) })
}

// devicesOf returns the devices that a scan reads, or nil for any other node and for a
// table with no device key. They belong to n.
func devicesOf(n plan.Node) *plan.DeviceSet {
	switch n := n.(type) {
	case *plan.RowScan:
		if n.Devices.Columns() != nil {
			return &n.Devices
		}
	case *plan.ReadingScan:
		return &n.Devices
	case *plan.SummaryScan:
		return &n.Devices
	case *plan.RollupScan:
		return &n.Devices
	}
	return nil
}

// pins returns the values that a condition makes c equal to.
func pins(condition plan.Expr, c plan.Column, scope []plan.Column) (values []plan.Expr) {
	for _, conjunct := range plan.Conjuncts(condition) {
		if compare := comparisonOn(conjunct, c, scope); compare != nil && compare.Op == plan.Equal {
			values = append(values, compare.Right)
		}
	}
	return values
}

// unpin removes the conditions that make one part of the key equal to any of the values.
func unpin(devices *plan.DeviceSet, part int, values []plan.Expr) {
	devices.Where = plan.Conjoin(slices.DeleteFunc(plan.Conjuncts(devices.Where), func(e plan.Expr) bool {
		pinned := pins(e, devices.Key[part], devices.Key[:])
		return len(pinned) > 0 && indexOf(values, pinned[0]) >= 0
	})...)
}

// spansOf returns what a scan's conditions say about the key, in the form of Gather.Spans.
func spansOf(devices *plan.DeviceSet) plan.Expr {
	scope := devices.Key[:]
	fixed := func(e plan.Expr) bool { return isFixed(e, scope) }
	return weaken(devices.Where, func(test plan.Expr) plan.Expr {
		if fixed(test) && isPlain(test) {
			// A dashboard's "all" choice is written ('all' = $1 OR line = $1).
			return test
		}
		for part, c := range scope {
			if found := keyTest(test, c, scope, fixed); found != nil {
				return plan.Substitute(found, map[plan.ColumnID]plan.Expr{c.ID: plan.KeyColumn(part)})
			}
		}
		return nil
	})
}
