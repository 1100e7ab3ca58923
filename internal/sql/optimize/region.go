package optimize

import (
	"maps"
	"slices"

	"shoal/internal/sql/plan"
)

// region is a subtree that can run for any set of devices on its own, because each of its
// rows belongs to one device and depends on no other device's data.
type region struct {
	node plan.Node
	// device holds each row's device number.
	device plan.Column
	// parts says which columns hold a part of that device's key.
	parts map[plan.ColumnID]int
	// spans is true of the device of every row, in the form of Gather.Spans.
	spans plan.Expr
	// ordered says that node returns rows in key order, and that this must be kept.
	ordered bool
}

func scanRegion(scan plan.Node, devices *plan.DeviceSet) *region {
	r := &region{node: scan, device: devices.Number, parts: map[plan.ColumnID]int{}, spans: spansOf(devices)}
	for part, c := range devices.Key {
		r.parts[c.ID] = part
	}
	return r
}

// with returns r with another node on top.
func (r *region) with(n plan.Node) *region {
	next := *r
	next.node = n
	return &next
}

// pinned returns the values that a part of the key equals in all of r's rows.
func (r *region) pinned(part int) []plan.Expr { return pinnedBy(r.spans, part) }

func pinnedBy(spans plan.Expr, part int) []plan.Expr { return pins(spans, plan.KeyColumn(part), nil) }

// partOf returns the part of the key that e is, or -1.
func (r *region) partOf(e plan.Expr) int {
	if c, ok := e.(plan.Column); ok {
		if part, ok := r.parts[c.ID]; ok {
			return part
		}
	}
	return -1
}

// separates reports whether rows of different devices always differ in one of the keys.
func (r *region) separates(keys []plan.Expr) bool {
	for part := range plan.KeyParts {
		if len(r.pinned(part)) == 0 && !slices.ContainsFunc(keys, func(e plan.Expr) bool { return r.partOf(e) == part }) {
			return false
		}
	}
	return true
}

// byNumber returns keys that group rows as the given ones do, which must separate devices.
func (r *region) byNumber(keys []plan.Expr) []plan.Expr {
	others, _ := partition(keys, func(e plan.Expr) bool { return r.partOf(e) < 0 })
	return append([]plan.Expr{r.device}, others...)
}

func (r *region) project(columns []plan.Projection) *region {
	next := r.with(&plan.Project{Input: r.node, Columns: append(slices.Clip(columns), passThrough(r.device))})
	next.parts = map[plan.ColumnID]int{}
	for _, p := range columns {
		if part := r.partOf(p.Expr); part >= 0 {
			next.parts[p.ID] = part
		}
	}
	return next
}

// aggregate groups by the device's number in place of its names, which are looked up
// afterwards if they are needed.
func (r *region) aggregate(n *plan.Aggregate) *region {
	names, others := partition(n.Groups, func(p plan.Projection) bool { return r.partOf(p.Expr) >= 0 })
	grouped := r.with(&plan.Aggregate{Input: r.node, Groups: append([]plan.Projection{passThrough(r.device)}, others...), Calls: n.Calls})
	columns := plan.Map(grouped.node.Output()[1:], passThrough)
	if final := withFinalSums(r.node); final != nil && isOneRowEach(r.node, plan.Projected(others)) && all(n.Calls, returnsItsOnlyRow) {
		grouped, columns = r.with(final), slices.Clone(others)
		for _, call := range n.Calls {
			columns = append(columns, plan.Projection{ID: call.Result.ID, Expr: call.Args[0]})
		}
	}
	for _, name := range names {
		columns = append(columns, plan.Projection{ID: name.ID, Expr: plan.KeyName{Part: r.partOf(name.Expr), Device: r.device}})
	}
	result := grouped.project(columns)
	for _, name := range names {
		result.parts[name.ID] = r.partOf(name.Expr)
	}
	return result
}

// isOneRowEach reports whether n has at most one row for a device and values of the keys.
func isOneRowEach(n plan.Node, keys []plan.Expr) bool {
	_, ok := plan.OneRowEach(n, keys)
	return ok
}

// withFinalSums returns n with a scan that fails on an overflow, or nil unless n has all the rows that this scan returns.
func withFinalSums(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.SummaryScan:
		scan := *n
		scan.Final = true
		return &scan
	case *plan.Join:
		if left := withFinalSums(n.Left); left != nil && n.Devices != nil && !n.Devices.LeftFirst && n.On == nil && n.Kind != plan.AntiJoin && cost(n.Right) == 0 {
			return withInputs(n, left, n.Right)
		}
	}
	return nil
}

// returnsItsOnlyRow reports whether a call on one row of a summary is its first argument.
func returnsItsOnlyRow(c plan.AggregateCall) bool {
	if len(c.Args) == 0 || c.Filter != nil || c.Args[0].ResultType() != c.Result.Type {
		return false
	}
	return c.Func == plan.Sum || all(c.Args, func(e plan.Expr) bool { _, ok := e.(plan.Column); return ok }) && (c.Func == plan.SumCounts || ignoresDuplicates(c.Func))
}

// joinByDevice joins two regions if the conditions, or their spans, pair only rows of the
// same device. Otherwise it returns nil.
func joinByDevice(kind plan.JoinKind, left, right *region, on []plan.Expr) *region {
	var tied [plan.KeyParts]bool
	_, on = partition(on, func(e plan.Expr) bool {
		a, b, ok := plan.Equality(e, left.node.Output(), right.node.Output())
		if part := left.partOf(a); ok && part >= 0 && part == right.partOf(b) {
			tied[part] = true
			return true
		}
		return false
	})
	for part := range tied {
		if !tied[part] && !overlap(left.pinned(part), right.pinned(part)) {
			return nil
		}
	}
	if kind == plan.InnerJoin && cost(right.node) > cost(left.node) {
		left, right = right, left
	}
	devices := &plan.DeviceJoin{Left: left.device, Right: right.device, LeftFirst: cost(left.node) < cost(right.node) && !contains(left.node, isUnbounded)}
	joined := left.with(&plan.Join{Kind: kind, Left: left.node, Right: right.node, On: plan.Conjoin(on...), Devices: devices})
	if kind == plan.InnerJoin || kind == plan.SemiJoin {
		joined.spans = plan.Conjoin(appendNew(plan.Conjuncts(left.spans), plan.Conjuncts(right.spans)...)...)
	}
	if kind == plan.InnerJoin {
		joined.parts = maps.Clone(left.parts)
		maps.Copy(joined.parts, right.parts)
	}
	return joined
}

func overlap(a, b []plan.Expr) bool {
	return slices.ContainsFunc(a, func(e plan.Expr) bool { return indexOf(b, e) >= 0 })
}

// cost ranks a subtree by the costliest thing that it reads: rows, summaries or readings.
func cost(n plan.Node) int {
	switch {
	case contains(n, isUnbounded):
		return 2
	case contains(n, func(n plan.Node) bool { return seriesOf(n) != nil }):
		return 1
	default:
		return 0
	}
}

// isUnbounded reports whether n is a scan that can return any number of rows for a sensor.
func isUnbounded(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.ReadingScan:
		return n.Limit == nil
	case *plan.SummaryScan:
		return len(n.Roundings) > 0
	case *plan.RollupScan:
		return true
	default:
		return false
	}
}

func seriesOf(n plan.Node) *plan.Series {
	switch n := n.(type) {
	case *plan.ReadingScan:
		return &n.Series
	case *plan.SummaryScan:
		return &n.Series
	case *plan.RollupScan:
		return &n.Series
	default:
		return nil
	}
}

// sorted returns r in an order that starts with the device key, upwards. For any other
// order it returns nil.
func (r *region) sorted(sort *plan.Sort) *region {
	order := sort.Keys
	// takes removes a column from the front of the order, or finds that it has one value.
	takes := func(is func(plan.Expr) bool, pinned []plan.Expr) bool {
		if len(order) > 0 && is(order[0].Expr) && !order[0].Descending {
			order = order[1:]
			return true
		}
		return len(pinned) > 0
	}
	for part := range plan.KeyParts {
		if !takes(func(e plan.Expr) bool { return r.partOf(e) == part }, r.pinned(part)) {
			return nil
		}
	}
	result := r.with(withInputs(sort, r.node))
	result.ordered = true
	if scan, ok := r.node.(*plan.ReadingScan); ok && !scan.Backward {
		if takes(func(e plan.Expr) bool { return isColumn(e, scan.Sensor) }, pins(scan.Sensors, scan.Sensor, scan.Output())) {
			takes(func(e plan.Expr) bool { return isColumn(e, scan.Time) }, nil)
		}
		if len(order) == 0 {
			result.node = scan
		}
	}
	return result
}

// tie makes a scan read just the device of r's current row, if its conditions say so.
func (r *region) tie(devices *plan.DeviceSet) bool {
	for part, key := range devices.Key {
		values, _ := partition(pins(devices.Where, key, devices.Key[:]), func(e plan.Expr) bool {
			return r.partOf(e) == part || indexOf(r.pinned(part), e) >= 0
		})
		if len(values) == 0 {
			return false
		}
		unpin(devices, part, values)
	}
	devices.Only = r.device
	return true
}
