package optimize

import (
	"slices"
	"strings"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// reduceAggregate aggregates readings before they are joined, from summaries if it can.
func (o *optimizer) reduceAggregate(n *plan.Aggregate) plan.Node {
	if lower, upper := o.groupDistinct(n); lower != nil {
		upper.Input = o.reduceAggregate(lower)
		return upper
	}
	if lower, upper := o.groupEpochBuckets(n); lower != nil {
		return withInputs(upper, o.reduceAggregate(lower))
	}
	for _, p := range timedPathsFrom(n.Input) {
		if reduced := o.aggregateEarly(n, p); reduced != nil {
			return reduced
		}
	}
	return n
}

// aggregateEarly splits n, and puts the lower half on the path's scan. It returns nil if
// that is not possible, or gains nothing.
func (o *optimizer) aggregateEarly(n *plan.Aggregate, p path) plan.Node {
	early := &partials{o: o, notNull: p.scan.Output()}
	upper := &plan.Aggregate{Groups: slices.Clone(n.Groups)}
	for _, call := range n.Calls {
		merge, ok := early.splitOnPath(call, p, n.Input.Output())
		if !ok {
			return nil
		}
		upper.Calls = append(upper.Calls, merge)
	}
	varying, _ := partition(plan.Projected(n.Groups), func(e plan.Expr) bool { return p.varies(e) })
	if summary := summarize(p.scan, slices.Concat(varying, p.timed), early.calls); summary != nil {
		if used := slices.Concat(p.used, plan.ExprTraits(plan.Exprs(upper)...).Free); p.nullable && !plan.Has(used, p.scan.Devices.Key[plan.DevicePart].ID) {
			upper.Input = p.rebuild(o.mergeSummaries(summary, p.scan.Where, early.calls, used))
			return upper
		}
		// With no Stats, no call counts rows.
		summary.AnyDevice = len(summary.Stats) == 0 && len(summary.Roundings) == 0 && n.Input == plan.Node(p.scan) &&
			!plan.ExprTraits(plan.Exprs(upper)...).Uses(p.scan.Devices.Key[plan.DevicePart])
		upper.Input = p.rebuild(filtered(summary, plan.Conjuncts(p.scan.Where)))
		return o.labelBucketsLast(upper, summary)
	}
	if n.Input == plan.Node(p.scan) || len(p.timed) > 0 || !all(early.calls, p.isHarmless) || !all(varying, p.ignoresContent) {
		return nil
	}
	lower := &plan.Aggregate{Input: p.scan, Groups: plan.Map(p.scan.Devices.Key[:], passThrough), Calls: early.calls}
	for i, group := range n.Groups {
		if p.varies(group.Expr) {
			if !p.computes(group.Expr, n.Input.Output()) {
				return nil
			}
			upper.Groups[i].Expr = o.group(lower, group.Expr)
		}
	}
	if plan.Has(p.used, p.scan.Sensor.ID) || plan.ExprTraits(plan.Exprs(upper)...).Uses(p.scan.Sensor) {
		o.group(lower, p.scan.Sensor)
	}
	upper.Input = p.rebuild(lower)
	return upper
}

// mergeSummaries returns the columns of a scan of summaries, with one row for all devices that agree in the used ones.
// An outer join that has them on its right runs at the receiving node, which would otherwise get a row for each device.
func (o *optimizer) mergeSummaries(summary *plan.SummaryScan, where plan.Expr, calls []plan.AggregateCall, used []plan.Column) plan.Node {
	scan := &plan.ReadingScan{Series: summary.Series}
	parts := &partials{o: o, notNull: scan.Output()}
	merged := &plan.Aggregate{Calls: plan.Map(calls, parts.split)}
	lower := summarize(scan, nil, parts.calls)
	lower.Roundings = summary.Roundings
	merged.Input = filtered(lower, plan.Conjuncts(where))
	for _, c := range scan.Output() {
		// With no group at all, there would be a row for no readings.
		if plan.Has(used, c.ID) || c == scan.Devices.Key[plan.PlantPart] {
			merged.Groups = append(merged.Groups, passThrough(c))
		}
	}
	return merged
}

// labelBucketsLast handles groups that are computed from the times of many devices' buckets,
// as by to_char. It merges the buckets first, so that each is labelled once.
func (o *optimizer) labelBucketsLast(n *plan.Aggregate, summary *plan.SummaryScan) *plan.Aggregate {
	isLabel := func(group plan.Projection) bool {
		return uses(group.Expr, summary.Time) && usesOnly(group.Expr, []plan.Column{summary.Time}, n.Input.Output()) && indexOf(summary.Roundings, group.Expr) < 0
	}
	byDevice := plan.ExprTraits(plan.Projected(n.Groups)...).Uses(summary.Devices.Key[plan.DevicePart])
	if len(summary.Roundings) == 0 || byDevice || !slices.ContainsFunc(n.Groups, func(g plan.Projection) bool { return isLabel(g) && namesDate(g.Expr) }) || !all(n.Calls, canSplit) {
		return n
	}
	lower, upper := o.splitAggregate(n)
	_, lower.Groups = partition(n.Groups, isLabel)
	start := o.group(lower, summary.Time)
	for i, group := range n.Groups {
		if isLabel(group) {
			upper.Groups[i].Expr = plan.Substitute(group.Expr, map[plan.ColumnID]plan.Expr{summary.Time.ID: start})
		}
	}
	upper.Input = lower
	return upper
}

// namesDate reports whether a label has the date in it. One that does not, such as the minute of
// the hour, can stand for any number of buckets.
func namesDate(label plan.Expr) (found bool) {
	plan.Visitor{Expr: func(e plan.Expr) {
		template := callArgs(e, "to_char")
		found = found || callArgs(e, "date_trunc") != nil || len(template) == 2 && strings.Contains(textOf(template[1]), "DD")
	}}.WalkExpr(label)
	return found
}

// isHarmless reports whether a call can also take the readings that the path will drop. A sum of floats can overflow.
func (p *path) isHarmless(c plan.AggregateCall) bool {
	adds := c.Result.Type.Kind() == types.KindFloat && (c.Func == plan.Sum || c.Func == plan.Spread)
	return !adds && all(slices.Concat(c.Args, plan.Conjuncts(c.Filter)), p.ignoresContent)
}

// ignoresContent reports whether no reading's value or names can make e fail.
func (p *path) ignoresContent(e plan.Expr) bool {
	return cannotFail(e) || usesOnly(e, []plan.Column{p.scan.Time}, p.scan.Output())
}

// computes reports whether e can be computed at the scan instead of above the path.
func (p *path) computes(e plan.Expr, scope []plan.Column) bool {
	own := p.scan.Output()
	return isPlain(e) && usesOnly(e, own, scope) && (!p.nullable || isStrict(e, own))
}

// splitOnPath is split for parts that are the readings of one sensor, and that may be
// joined with other rows before they are merged.
func (p *partials) splitOnPath(c plan.AggregateCall, on path, scope []plan.Column) (merge plan.AggregateCall, ok bool) {
	inputs := slices.Concat(c.Args, sortExprs(c.Order), []plan.Expr{c.Filter})
	if !on.varies(inputs...) && (c.Distinct || ignoresDuplicates(c.Func)) {
		return c, true
	}
	if !canSplit(c) {
		return c, false
	}
	early, late := partition(plan.Conjuncts(c.Filter), func(e plan.Expr) bool { return on.varies(e) })
	if len(c.Args) == 1 && !on.varies(c.Args[0]) && len(early) == 0 {
		if weighted, ok := p.weigh(c, on); ok {
			return weighted, true
		}
	}
	// A filter that comes late must not be what guards an argument against an error.
	c.Filter = plan.Conjoin(early...)
	if len(late) > 0 && !all(slices.Concat(c.Args, early), cannotFail) {
		c.Filter, late = plan.Conjoin(slices.Concat(late, early)...), nil
	}
	if !all(slices.Concat(c.Args, plan.Conjuncts(c.Filter)), func(e plan.Expr) bool { return on.computes(e, scope) }) {
		return c, false
	}
	merge = p.split(c)
	merge.Filter = plan.Conjoin(late...)
	if len(c.Args) == 0 && c.Filter == nil {
		merge.Args[0] = p.rowCount(on)
	}
	return merge, true
}

// rowCount returns how many rows a part stands for. One that an outer join added is one.
func (p *partials) rowCount(on path) plan.Expr {
	count := p.add(plan.Count, types.Int8, nil)
	if on.nullable {
		return &plan.Coalesce{Args: []plan.Expr{count, bigint(1)}}
	}
	return count
}

// weigh merges a call whose argument is the same for all of a part's rows.
func (p *partials) weigh(c plan.AggregateCall, on path) (plan.AggregateCall, bool) {
	arg, operands := c.Args[0], types.Numeric
	c.Filter = plan.Conjoin(c.Filter, &plan.Not{Arg: &plan.IsNull{Arg: arg}})
	if c.Func == plan.Count {
		c.Func, c.Args = plan.SumCounts, []plan.Expr{p.rowCount(on)}
		return c, true
	}
	if c.Func != plan.Sum && c.Func != plan.Avg || c.Result.Type == types.Interval || c.Result.Type == types.Float4 {
		return c, false
	}
	if c.Result.Type == types.Float8 {
		operands = types.Float8
	}
	c.Args = []plan.Expr{operator("*", cast(arg, operands), cast(p.rowCount(on), operands))}
	if c.Func == plan.Avg {
		c.Args = append(c.Args, p.rowCount(on))
	}
	return c, true
}

func cannotFail(e plan.Expr) bool {
	safe := true
	plan.Visitor{Expr: func(e plan.Expr) {
		_, isCall := e.(*plan.Call)
		safe = safe && (!isCall || plan.ExprTraits(e).Constant())
	}}.WalkExpr(e)
	return safe
}

// summarize returns the scan of summaries that gives the calls' results for each sensor
// and each value of the groups, or nil if there is none. The scan's Where is left to do.
func summarize(scan *plan.ReadingScan, groups []plan.Expr, calls []plan.AggregateCall) *plan.SummaryScan {
	summary := &plan.SummaryScan{Series: scan.Series}
	for _, call := range calls {
		kind, ok := statOf(call, scan)
		stat := plan.Stat{Column: call.Result, Kind: kind}
		if !ok || !all(plan.Conjuncts(call.Filter), func(e plan.Expr) bool { return addBounds(&stat.Filter, e, scan) }) {
			return nil
		}
		summary.Stats = append(summary.Stats, stat)
	}
	rounder := &rounder{scan: scan}
	if !all(slices.Concat(groups, plan.Conjuncts(scan.Where)), func(e plan.Expr) bool { return isPlain(e) && rounder.add(e) }) {
		return nil
	}
	summary.Roundings = rounder.calls
	return summary
}

func statOf(c plan.AggregateCall, scan *plan.ReadingScan) (plan.StatKind, bool) {
	if len(c.Args) == 2 && !isColumn(c.Args[1], scan.Time) {
		return 0, false
	}
	var kinds map[plan.AggregateFunc]plan.StatKind
	switch {
	case len(c.Args) == 0:
		return plan.CountStat, true
	case isColumn(c.Args[0], scan.Value) && scan.Value.Type == types.Text:
		if c.Filter == nil {
			kinds = map[plan.AggregateFunc]plan.StatKind{plan.First: plan.FirstStat, plan.Last: plan.LastStat}
		}
	case isColumn(c.Args[0], scan.Value):
		kinds = map[plan.AggregateFunc]plan.StatKind{
			plan.Sum: plan.SumStat, plan.Spread: plan.SpreadStat, plan.Min: plan.MinStat,
			plan.Max: plan.MaxStat, plan.First: plan.FirstStat, plan.Last: plan.LastStat,
		}
	case isColumn(c.Args[0], scan.Time):
		kinds = map[plan.AggregateFunc]plan.StatKind{
			plan.Min: plan.FirstTimeStat, plan.First: plan.FirstTimeStat,
			plan.Max: plan.LastTimeStat, plan.Last: plan.LastTimeStat,
		}
	}
	kind, ok := kinds[c.Func]
	return kind, ok
}
