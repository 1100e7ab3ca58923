package optimize

import (
	"maps"
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// mergeDevices lets the summary scan under a replica's aggregate add up the devices that nothing
// above it tells apart. A chart of a line then has a row for each bucket, not for each device too.
func (o *optimizer) mergeDevices(n plan.Node) plan.Node {
	gather, ok := n.(*plan.Gather)
	if !ok {
		return n
	}
	gather.Fragment.Root = o.everywhere(gather.Fragment.Root, func(n plan.Node) plan.Node {
		aggregate, ok := n.(*plan.Aggregate)
		if !ok {
			return n
		}
		each, ok := aggregate.Input.(*plan.EachBatch)
		if !ok {
			return n
		}
		input, own := merging(each.Input)
		if input == nil || !own.ignoredBy(plan.Projected(aggregate.Groups)...) {
			return n
		}
		if !all(aggregate.Calls, own.allowedIn) {
			devices := o.newColumn(types.Int8)
			aggregate = &plan.Aggregate{Groups: aggregate.Groups, Calls: plan.Map(aggregate.Calls, func(c plan.AggregateCall) plan.AggregateCall {
				return own.weighted(c, devices)
			})}
			if input = countingDevices(input, devices); input == nil || slices.ContainsFunc(aggregate.Calls, func(c plan.AggregateCall) bool { return c.Func == 0 }) {
				return n
			}
		}
		return withInputs(aggregate, &plan.EachBatch{Input: input})
	})
	return gather
}

// perDevice holds the columns whose values change when devices are merged: the stats, and with
// kind deviceName those that name the device.
type perDevice map[plan.ColumnID]plan.StatKind

const deviceName = ^plan.StatKind(0)

// ignoredBy reports whether some expressions give the same result for merged devices.
func (own perDevice) ignoredBy(exprs ...plan.Expr) bool {
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr {
		if name, ok := e.(plan.KeyName); ok && name.Part != plan.DevicePart {
			return plan.Const{Type: types.Text}
		}
		return r.InExpr(e)
	}
	traits := plan.ExprTraits(plan.Map(slices.DeleteFunc(slices.Clone(exprs), func(e plan.Expr) bool { return e == nil }), r.Expr)...)
	return !traits.Volatile && !traits.HasSubquery && all(traits.Free, func(c plan.Column) bool {
		_, changes := own[c.ID]
		return !changes
	})
}

// allowedIn reports whether a call gives the same result for merged devices.
func (own perDevice) allowedIn(c plan.AggregateCall) bool {
	if len(c.Order) > 0 || !own.ignoredBy(c.Filter) {
		return false
	}
	if own.ignoredBy(c.Args...) {
		return c.Distinct || ignoresDuplicates(c.Func)
	}
	kinds := plan.Map(c.Args, func(arg plan.Expr) plan.StatKind {
		column, _ := arg.(plan.Column)
		if kind, ok := own[column.ID]; ok {
			return kind
		}
		return deviceName
	})
	merges := map[plan.AggregateFunc][][]plan.StatKind{
		plan.SumCounts: {{plan.CountStat}},
		plan.Sum:       {{plan.CountStat}, {plan.SumStat}},
		plan.Spread:    {{plan.SpreadStat, plan.SumStat, plan.CountStat}},
		plan.Min:       {{plan.MinStat}, {plan.FirstTimeStat}},
		plan.Max:       {{plan.MaxStat}, {plan.LastTimeStat}},
		plan.First:     {{plan.FirstStat, plan.FirstTimeStat}},
		plan.Last:      {{plan.LastStat, plan.LastTimeStat}},
	}
	return !c.Distinct && slices.ContainsFunc(merges[c.Func], func(merge []plan.StatKind) bool { return slices.Equal(merge, kinds) })
}

// weighted returns a call that does for merged devices what c does for single ones, given how many devices each row
// stands for. If there is none, its Func is 0.
func (own perDevice) weighted(c plan.AggregateCall, devices plan.Column) plan.AggregateCall {
	switch {
	case own.allowedIn(c):
	case len(c.Order) > 0 || !own.ignoredBy(c.Filter) || !own.ignoredBy(c.Args...):
		c.Func = 0
	case c.Func == plan.Count:
		for _, arg := range c.Args {
			c.Filter = plan.Conjoin(c.Filter, &plan.Not{Arg: &plan.IsNull{Arg: arg}})
		}
		c.Func, c.Args = plan.SumCounts, []plan.Expr{devices}
	case c.Func == plan.Sum && (c.Result.Type == types.Int8 || c.Result.Type == types.Numeric):
		c.Args = []plan.Expr{operator("*", cast(c.Args[0], c.Result.Type), cast(devices, c.Result.Type))}
	default:
		c.Func = 0
	}
	return c
}

// countingDevices returns what merging has returned, with a column for the devices that a row stands for. It may return nil.
func countingDevices(n plan.Node, devices plan.Column) plan.Node {
	if scan, ok := n.(*plan.SummaryScan); ok {
		if len(scan.Roundings) > 0 {
			return nil
		}
		counting := *scan
		counting.Stats = append(slices.Clip(scan.Stats), plan.Stat{Column: devices, Kind: plan.DevicesStat})
		return &counting
	}
	inputs := slices.Clone(plan.Inputs(n))
	if inputs[0] = countingDevices(inputs[0], devices); inputs[0] == nil {
		return nil
	}
	if project, ok := n.(*plan.Project); ok {
		return &plan.Project{Input: inputs[0], Columns: append(slices.Clip(project.Columns), passThrough(devices))}
	}
	return withInputs(n, inputs...)
}

// merging returns n with a scan that merges devices, or nil if some node on the way tells them apart.
func merging(n plan.Node) (plan.Node, perDevice) {
	switch n := n.(type) {
	case *plan.SummaryScan:
		return mergingScan(n)
	case *plan.Filter:
		if input, own := merging(n.Input); input != nil && own.ignoredBy(n.Where) {
			return withInputs(n, input), own
		}
	case *plan.Project:
		if input, own := merging(n.Input); input != nil {
			own = own.through(n.Columns)
			if own != nil {
				return withInputs(n, input), own
			}
		}
	case *plan.Join:
		left, own := merging(n.Left)
		if left == nil || n.Lateral || n.Kind == plan.FullJoin || !own.ignoredBy(n.On) || n.Devices != nil && (n.Devices.LeftFirst || n.On != nil) {
			break
		}
		join := *n
		join.Left = left
		if n.Devices != nil {
			join.Devices = &plan.DeviceJoin{Left: n.Devices.Left, Right: n.Devices.Right, Classifies: true}
		}
		return &join, own
	}
	return nil, nil
}

func mergingScan(n *plan.SummaryScan) (plan.Node, perDevice) {
	if n.AnyDevice || n.Devices.Only != nil || plan.NodeTraits(n).HasSubquery {
		return nil, nil
	}
	own := perDevice{n.Devices.Key[plan.DevicePart].ID: deviceName, n.Devices.Number.ID: deviceName}
	for _, stat := range n.Stats {
		// Each device has codes of its own for its texts.
		if stat.Column.Type.Kind() == types.KindText {
			return nil, nil
		}
		own[stat.Column.ID] = stat.Kind
	}
	scan := *n
	scan.MergesDevices = true
	return &scan, own
}

// through returns the columns after a projection, or nil if that computes something from them.
func (own perDevice) through(columns []plan.Projection) perDevice {
	next := maps.Clone(own)
	for _, p := range columns {
		if own.ignoredBy(p.Expr) {
			continue
		}
		column, ok := p.Expr.(plan.Column)
		if !ok {
			return nil
		}
		next[p.ID] = own[column.ID]
	}
	return next
}
