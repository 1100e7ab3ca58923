package exec

import (
	"slices"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// A query of one device or a few has a row for each sensor or bucket, so its time goes on entering operators, and not
// on their loops. This file builds such a plan as one step from the scan's vectors to the result, by leaving out the operators
// that would only copy those: an aggregate whose groups are single rows, and a sort of rows that come in order. What
// is left is computed by the usual expressions and accumulators. Executor.Plain turns it off.

// groupsAreRows reports whether each row of an aggregate's input is a group by itself.
func (b builder) groupsAreRows(n *plan.Aggregate) bool {
	keys := plan.Projected(n.Groups)
	device, ok := plan.OneRowEach(n.Input, keys)
	return ok && !b.plain && len(keys) > 0 && (b.x.replica.single || slices.Contains(keys, plan.Expr(device)))
}

// rowAggregate builds such an aggregate as a projection.
func (b builder) rowAggregate(n *plan.Aggregate) operator {
	p := b.projection(b.operator(n.Input), n.Input.Output())
	for _, group := range n.Groups {
		p.compute(b, group.Column(), group.Expr)
	}
	for _, c := range n.Calls {
		if arg := soleArgument(c, n.Input); arg != nil {
			p.compute(b, c.Result, arg)
			continue
		}
		call := &rowCall{aggregateCall: b.aggregateCall(c, p.input), out: *newVector(c.Result.Type)}
		p.add(c.Result)
		p.exprs = append(p.exprs, operand{b.x.counting(call), perRow})
	}
	return p.finish()
}

// soleArgument returns the argument of a call whose result for one row is just that, or else nil.
func soleArgument(c plan.AggregateCall, input plan.Node) plan.Expr {
	if len(c.Args) != 1 || c.Filter != nil || len(c.Order) > 0 || c.Args[0].ResultType() != c.Result.Type {
		return nil
	}
	if c.Func == plan.Min || c.Func == plan.Max || c.Func == plan.SumCounts && isCount(c.Args[0], input) {
		return c.Args[0]
	}
	return nil
}

// isCount reports whether e is a count of the scan that n's rows come from, which is never NULL.
func isCount(e plan.Expr, n plan.Node) bool {
	switch n := n.(type) {
	case *plan.SummaryScan:
		return slices.ContainsFunc(n.Stats, func(s plan.Stat) bool { return s.Kind == plan.CountStat && plan.Expr(s.Column) == e })
	case *plan.Filter:
		return isCount(e, n.Input)
	case *plan.Join:
		return n.Kind != plan.FullJoin && isCount(e, n.Left)
	}
	return false
}

// rowCall evaluates an aggregate for each row by itself.
type rowCall struct {
	*aggregateCall
	numbers []int32
	out     types.Vector
	held    account
}

func (c *rowCall) eval(r rows) (*types.Vector, error) {
	c.reset()
	c.state.Resize(r.n)
	c.numbers = column.Sequence(c.numbers, r.n)
	if err := c.add(r, grouping{numbers: c.numbers}); err != nil {
		return nil, err
	}
	if err := c.x.charge(&c.held, c.footprint()); err != nil {
		return nil, err
	}
	return &c.out, c.finish(c.x, r.n, &c.out)
}

// comesSorted reports whether a sort's input is built so that its rows come in order.
func (b builder) comesSorted(n *plan.Sort) bool {
	if b.plain || b.x.replica == nil || !b.x.replica.single {
		return false
	}
	keys := plan.Map(n.Keys, func(k plan.SortKey) plan.Expr {
		if k.Descending {
			return nil
		}
		return k.Expr
	})
	// A key that is left out can have no error.
	return !slices.ContainsFunc(n.Keys, func(k plan.SortKey) bool { return !isColumn(k.Expr) }) && b.ascends(n.Input, keys, true)
}

func isColumn(e plan.Expr) bool {
	_, ok := e.(plan.Column)
	return ok
}

// ascends reports whether the rows that n has for one device ascend by some keys, of which nil stands for any. Keys after
// those of the scan's own order are no matter if the rows are still distinct: no join above has repeated any.
func (b builder) ascends(n plan.Node, keys []plan.Expr, distinct bool) bool {
	switch n := n.(type) {
	case *plan.Filter:
		return b.ascends(n.Input, keys, distinct)
	case *plan.Project:
		return b.ascends(n.Input, sourcesOf(keys, n.Columns), distinct)
	case *plan.Aggregate:
		return b.groupsAreRows(sharingCommon(n)) && b.ascends(n.Input, sourcesOf(keys, n.Groups), distinct)
	case *plan.Join:
		_, single := plan.OneRowEach(n.Right, nil)
		// A left join that tests its pairs returns the rows that had none afterwards.
		streams := !n.Lateral && (n.Kind == plan.InnerJoin || n.Kind != plan.FullJoin && n.On == nil)
		return streams && b.ascends(n.Left, keys, distinct && single && n.Devices != nil)
	case *plan.SummaryScan:
		return !n.MergesDevices && scanAscends(n, keys, distinct)
	}
	return false
}

// sourcesOf returns what some projections compute each key from, or nil.
func sourcesOf(keys []plan.Expr, projections []plan.Projection) []plan.Expr {
	return plan.Map(keys, func(key plan.Expr) plan.Expr {
		if i := slices.IndexFunc(projections, func(p plan.Projection) bool { return plan.Expr(p.Column()) == key }); i >= 0 {
			return projections[i].Expr
		}
		return nil
	})
}

// scanAscends is ascends for a scan, which returns a device's sensors in order, and the buckets of each oldest first.
func scanAscends(n *plan.SummaryScan, keys []plan.Expr, distinct bool) bool {
	used := 0
	if keys[0] == plan.Expr(n.Sensor) {
		used++
	} else if !n.HasOneSensor() {
		return false
	}
	if used < len(keys) && len(n.Roundings) > 0 {
		if !n.IsBucket(keys[used]) {
			return false
		}
		used++
	}
	return used == len(keys) || distinct
}
