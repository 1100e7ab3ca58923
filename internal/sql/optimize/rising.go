package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/version"
)

// markRising finds the summaries that get one sensor's readings straight from a scan, and so need not keep them. n's groups separate devices.
func (o *optimizer) markRising(n *plan.Aggregate, input plan.Node) *plan.Aggregate {
	scan := forwardScan(input)
	if scan == nil || o.cluster < version.V7 || !slices.ContainsFunc(n.Calls, func(c plan.AggregateCall) bool { return c.Func.SumsUpSignal() }) {
		return n
	}
	isOfOneSensor := func(condition plan.Expr) bool { return len(pins(condition, scan.Sensor, input.Output())) > 0 }
	separates := len(pins(scan.Sensors, scan.Sensor, scan.Output())) > 0 || slices.ContainsFunc(n.Groups, func(p plan.Projection) bool { return isColumn(p.Expr, scan.Sensor) })
	return &plan.Aggregate{Input: n.Input, Groups: n.Groups, Calls: plan.Map(n.Calls, func(c plan.AggregateCall) plan.AggregateCall {
		c.Rising = c.Func.SumsUpSignal() && !c.Distinct && len(c.Order) == 0 && isColumn(c.Args[c.Func.TimeArgument()], scan.Time) && (separates || isOfOneSensor(c.Filter))
		return c
	})}
}

// forwardScan returns the scan in whose order n's rows are, or nil.
func forwardScan(n plan.Node) *plan.ReadingScan {
	switch n := n.(type) {
	case *plan.Filter:
		return forwardScan(n.Input)
	case *plan.ReadingScan:
		if !n.Backward {
			return n
		}
	}
	return nil
}
