package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// groupEpochBuckets handles a group that uses floor(extract(epoch FROM t) / n), as Grafana's
// do. That cannot change within a date_bin of n seconds, so a lower aggregate groups by the
// bin, and the arithmetic on numerics is left for its few rows.
func (o *optimizer) groupEpochBuckets(n *plan.Aggregate) (*plan.Aggregate, plan.Node) {
	for i, group := range n.Groups {
		var bin plan.Expr
		var binned plan.Column
		var r plan.Rewriter
		r.Expr = func(e plan.Expr) plan.Expr {
			if time, width := epochBucket(e); width > 0 && bin == nil {
				bin, binned = dateBin(width, time), o.newColumn(time.Type)
				return plan.Substitute(e, map[plan.ColumnID]plan.Expr{time.ID: binned})
			}
			return r.InExpr(e)
		}
		outer := r.Expr(group.Expr)
		if bin == nil || !isPlain(outer) || uses(outer, n.Input.Output()...) {
			continue
		}
		groups := slices.Clone(n.Groups)
		groups[i] = plan.Projection{ID: binned.ID, Expr: bin}
		if tellsBinsApart(outer) {
			columns := plan.Map(n.Output(), passThrough)
			columns[i].Expr = outer
			return &plan.Aggregate{Input: n.Input, Groups: groups, Calls: n.Calls}, &plan.Project{Columns: columns}
		}
		if all(n.Calls, canSplit) {
			lower, upper := o.splitAggregate(n)
			lower.Groups, upper.Groups[i].Expr = groups, outer
			return lower, upper
		}
	}
	return nil, nil
}

// tellsBinsApart reports whether e is a bin's number, times its width or not.
func tellsBinsApart(e plan.Expr) bool {
	if product := callArgs(e, "*"); len(product) == 2 {
		factor, _ := product[1].(plan.Const)
		return microseconds(factor.Value) > 0 && tellsBinsApart(product[0])
	}
	_, width := epochBucket(e)
	return width > 0
}

// epochBucket returns t and n in microseconds if e is floor(extract(epoch FROM t) / n).
func epochBucket(e plan.Expr) (time plan.Column, width int64) {
	floor := callArgs(e, "floor")
	if len(floor) != 1 {
		return time, 0
	}
	quotient := callArgs(floor[0], "/")
	if len(quotient) != 2 {
		return time, 0
	}
	extract := slices.Concat(callArgs(quotient[0], "extract"), callArgs(quotient[0], "date_part"))
	if len(extract) != 2 {
		return time, 0
	}
	seconds, _ := quotient[1].(plan.Const)
	time, _ = extract[1].(plan.Column)
	if time.Type != types.Timestamptz || textOf(extract[0]) != "epoch" {
		return time, 0
	}
	return time, microseconds(seconds.Value)
}

func callArgs(e plan.Expr, name string) []plan.Expr {
	if call, ok := e.(*plan.Call); ok && call.Func.Name == name {
		return call.Args
	}
	return nil
}

// textOf returns the value of a constant string, or "".
func textOf(e plan.Expr) string {
	constant, _ := unlabelled(e).(plan.Const)
	return constant.Value.Text()
}

// microseconds converts a width in seconds, if dividing by it cannot round across a
// bucket's edge. Otherwise it returns 0.
func microseconds(seconds types.Value) int64 {
	const longest = 1e9
	switch seconds.Kind() {
	case types.KindFloat:
		if whole := int64(seconds.Float()); float64(whole) == seconds.Float() && whole < longest {
			return whole * types.Second
		}
	case types.KindNumeric:
		micros, err := seconds.Numeric().Multiply(types.NewDecimal(types.Second, 0))
		if err != nil {
			return 0
		}
		if whole, err := micros.Int(types.Int8); err == nil && micros.Compare(types.NewDecimal(whole, 0)) == 0 && whole < longest*types.Second {
			return whole
		}
	}
	return 0
}

func dateBin(width int64, time plan.Expr) plan.Expr {
	return call("date_bin", plan.Const{Value: types.NewInterval(types.Duration{Micros: width}), Type: types.Interval}, time, plan.Const{Value: types.NewTimestamp(0), Type: types.Timestamptz})
}
