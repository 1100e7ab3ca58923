package exec

import (
	"math"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// extract(epoch ...) is a numeric, which is slow, and is mostly turned into a float at once. This file goes there directly.

func isCall(e plan.Expr, name string) (*plan.Call, bool) {
	call, ok := e.(*plan.Call)
	return call, ok && call.Func.Name == name
}

// numericIn returns the numeric that e turns into a float8, or nil.
func numericIn(e plan.Expr) plan.Expr {
	if cast, ok := isCall(e, builtin.CastName); ok && cast.Type == types.Float8 && cast.Args[0].ResultType() == types.Numeric {
		return cast.Args[0]
	}
	return nil
}

// epochAsFloat returns a call with the very same result as a numeric that is cast to float8, or nil.
func epochAsFloat(numeric plan.Expr) *plan.Call {
	if difference, ok := isCall(numeric, "-"); ok && len(difference.Args) == 2 {
		return epochDifference(epochAsFloat(difference.Args[0]), epochAsFloat(difference.Args[1]))
	}
	extract, ok := isCall(numeric, "extract")
	if !ok || extract.Args[1].ResultType() == types.Date {
		return nil
	}
	if field, _ := extract.Args[0].(plan.Const); field.Value.Text() == "epoch" {
		if elapsed, ok := isCall(extract.Args[1], "-"); ok && len(elapsed.Args) == 2 && isTimestamptz(elapsed.Args[0]) && isTimestamptz(elapsed.Args[1]) {
			return resolved(builtin.SecondsSinceName, elapsed.Args...)
		}
	}
	return resolved("date_part", extract.Args...)
}

func isTimestamptz(e plan.Expr) bool { return e.ResultType() == types.Timestamptz }

func epochDifference(later, earlier *plan.Call) *plan.Call {
	for _, part := range []*plan.Call{later, earlier} {
		if part == nil || part.Func.Name != "date_part" || part.Args[1].ResultType() != types.Timestamptz {
			return nil
		}
		if field, _ := part.Args[0].(plan.Const); field.Value.Text() != "epoch" {
			return nil
		}
	}
	return resolved(builtin.SecondsBetweenName, later.Args[1], earlier.Args[1])
}

// quickArgs returns arguments that give a call the same result, but for digits that can differ anyway.
func quickArgs(c plan.AggregateCall) []plan.Expr {
	if c.Origin == 0 && c.Func.AddsFloats(c.Result.Type) {
		return plan.Map(c.Args, dividingAsFloats)
	}
	return c.Args
}

// dividingAsFloats divides an epoch by a constant after it has become a float.
func dividingAsFloats(e plan.Expr) plan.Expr {
	const largest = 1e12
	quotient, ok := isCall(numericIn(e), "/")
	if !ok {
		return e
	}
	seconds := epochAsFloat(quotient.Args[0])
	divisor, ok := quotient.Args[1].(plan.Const)
	if seconds == nil || !ok || divisor.Value.IsNull() {
		return e
	}
	by := divisor.Value.Numeric().Float()
	divide, err := builtin.ResolveOperator("/", types.Float8, types.Float8)
	if err != nil || !(math.Abs(by) > 1/largest && math.Abs(by) < largest) {
		return e
	}
	return &plan.Call{Func: divide, Args: []plan.Expr{seconds, plan.Const{Value: types.NewFloat(by), Type: types.Float8}}, Type: types.Float8}
}

// resolved returns nil if there is no such function.
func resolved(name string, args ...plan.Expr) *plan.Call {
	f, err := builtin.Resolve(name, plan.Map(args, plan.Expr.ResultType))
	if err != nil {
		return nil
	}
	return &plan.Call{Func: f, Args: args, Type: f.Result}
}
