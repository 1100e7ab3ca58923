package optimize

import (
	"regexp"
	"slices"
	"strings"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// timeBounds returns a condition in the form of Series.Times, or nil if it has none.
func timeBounds(condition plan.Expr, scan *plan.ReadingScan) plan.Expr {
	scope := scan.Output()
	if bound := comparisonOn(condition, scan.Time, scope); bound != nil {
		return bound
	}
	switch e := condition.(type) {
	case *plan.Or:
		return optionalBounds(e, scan)
	case *plan.Compare:
		if isFixed(e.Left, scope) {
			e = &plan.Compare{Op: e.Op.Swapped(), Left: e.Right, Right: e.Left}
		}
		switch {
		case e.Op == plan.NotEqual || e.Op >= plan.Distinct || !followsTime(e.Left, scan) || !isFixed(e.Right, scope):
		case e.Op == plan.Equal:
			return plan.Conjoin(&plan.Compare{Op: plan.GreaterOrEqual, Left: e.Left, Right: e.Right}, &plan.Compare{Op: plan.LessOrEqual, Left: e.Left, Right: e.Right})
		default:
			return e
		}
	}
	return nil
}

// stopClock makes a bound on a time read clock_timestamp() when the statement starts, as a scan
// that took no time would. Otherwise the bound could not narrow the scan.
func stopClock(condition plan.Expr) plan.Expr {
	if bound, ok := condition.(*plan.Compare); !ok || bound.Left.ResultType() != types.Timestamptz {
		return condition
	}
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr {
		if clock, ok := e.(*plan.Call); ok && clock.Func.Name == "clock_timestamp" {
			return call("statement_timestamp")
		}
		return r.InExpr(e)
	}
	return r.Expr(condition)
}

// followsTime reports whether e is a chain of calls that may only rise, or only fall, with
// a scan's times.
func followsTime(e plan.Expr, scan *plan.ReadingScan) bool {
	call, ok := e.(*plan.Call)
	if !ok {
		return isColumn(e, scan.Time)
	}
	moves := func(arg plan.Expr) bool { return !isFixed(arg, scan.Output()) }
	position := slices.IndexFunc(call.Args, moves)
	if position < 0 || slices.ContainsFunc(call.Args[position+1:], moves) || fieldUnit(call) != 0 && textOf(call.Args[0]) != "year" {
		return false
	}
	return call.Func.CanFollow(position) && followsTime(call.Args[position], scan)
}

// optionalBounds handles bounds that a dashboard can switch off, as in ($1 IS NULL OR ts > $1).
func optionalBounds(or *plan.Or, scan *plan.ReadingScan) (bounds plan.Expr) {
	switches, others := partition(or.Args, func(e plan.Expr) bool { return isFixed(e, scan.Output()) && isPlain(e) })
	if len(others) != 1 || len(switches) == 0 {
		return nil
	}
	for _, condition := range plan.Conjuncts(others[0]) {
		bound := comparisonOn(condition, scan.Time, scan.Output())
		if bound == nil || bound.Op == plan.Equal {
			return nil
		}
		bounds = plan.Conjoin(bounds, switchedBound(bound, switches))
	}
	return bounds
}

// switchedBound returns a bound on a time that lies at infinity if any of the switches holds.
func switchedBound(bound *plan.Compare, switches []plan.Expr) plan.Expr {
	open, end := plan.Const{Type: bound.Left.ResultType()}, "infinity"
	if bound.Op >= plan.Greater {
		end = "-infinity"
	}
	open.Value, _ = types.ParseText(open.Type, end, nil) // Every date and timestamp has those.
	edge := &plan.Case{Whens: []plan.When{{Condition: &plan.Or{Args: switches}, Result: open}}, Else: bound.Right}
	return &plan.Compare{Op: bound.Op, Left: bound.Left, Right: edge}
}

// rounder finds roundings of a scan's times within whose buckets some expressions are constant.
type rounder struct {
	scan  *plan.ReadingScan
	calls []plan.Expr
}

// add reports whether e, and all that were added before, are constant within the buckets.
func (r *rounder) add(e plan.Expr) (ok bool) {
	const mostRoundings = 32
	if roundings := r.roundingsFor(e); roundings != nil {
		r.calls = appendNew(r.calls, roundings...)
		return len(r.calls) <= mostRoundings
	}
	ok = !isColumn(e, r.scan.Time) && !isColumn(e, r.scan.Value)
	plan.Rewriter{Expr: func(operand plan.Expr) plan.Expr {
		ok = ok && r.add(operand)
		return operand
	}}.InExpr(e)
	return ok
}

// roundingsFor returns some within whose buckets e is constant, or nil.
func (r *rounder) roundingsFor(e plan.Expr) []plan.Expr {
	if args := callArgs(e, "date_trunc"); len(args) == 3 && types.UnitNamed(textOf(args[0])) >= types.Seconds {
		e = call("date_trunc", args[0], call("timezone", args[2], args[1]))
	}
	if r.isTime(roundedTime(e)) {
		return []plan.Expr{e}
	}
	if unit, time := clockUnit(e); unit != 0 && r.isTime(time) {
		return []plan.Expr{truncation(min(unit, types.Day), time)}
	}
	test, ok := e.(*plan.Compare)
	if !ok || test.Op < plan.Less || test.Op > plan.GreaterOrEqual {
		return nil
	}
	if plan.ExprTraits(test.Left).Constant() {
		test = &plan.Compare{Op: test.Op.Swapped(), Left: test.Right, Right: test.Left}
	}
	// The test has its other result from the edge on.
	edge := func(limit plan.Expr) plan.Expr {
		if test.Op == plan.LessOrEqual || test.Op == plan.Greater {
			return operator("+", limit, intervalOf(1))
		}
		return limit
	}
	switch time := callArgs(test.Left, builtin.CastName); {
	case !plan.ExprTraits(test.Right).Constant():
	case isColumn(test.Left, r.scan.Time) && test.Right.ResultType() == types.Timestamptz:
		const century = 36525 * types.Day
		return []plan.Expr{call("date_bin", intervalOf(century), test.Left, edge(test.Right))}
	case test.Left.ResultType() == types.Time && len(time) == 1 && r.isTime(time[0]):
		local := cast(time[0], types.Timestamp)
		return []plan.Expr{truncation(types.Day, local), call("time_bucket", intervalOf(types.Day), local, edge(cast(test.Right, types.Interval)))}
	}
	return nil
}

// isTime reports whether e is the scan's time, shifted a few times at most.
func (r *rounder) isTime(e plan.Expr) bool {
	const mostShifts = 4
	for i := 0; i < mostShifts && !isColumn(e, r.scan.Time); i++ {
		e, _ = plan.Shifted(e)
	}
	return isColumn(e, r.scan.Time)
}

// lengthOf returns a unit's microseconds. For one that is longer than a day, that is just some larger number.
func lengthOf(unit types.Unit) int64 {
	if unit >= types.Days {
		return types.Day + int64(unit-types.Days)
	}
	return unit.Length().Micros
}

// fieldSteps returns x and n if e is floor(x / n) or the like, for a field of the clock that has a whole number of such steps.
func fieldSteps(e plan.Expr) (field *plan.Call, n int64) {
	quotient := slices.Concat(callArgs(e, "floor"), callArgs(e, "trunc"))
	if e.ResultType().Kind() == types.KindInt {
		quotient = []plan.Expr{e}
	}
	if len(quotient) != 1 || len(callArgs(quotient[0], "/")) != 2 {
		return nil, 0
	}
	operands := callArgs(quotient[0], "/")
	inner := slices.Concat(callArgs(operands[0], builtin.CastName), operands)[0]
	field, ok := inner.(*plan.Call)
	if !ok || fieldUnit(field) < types.Seconds || fieldUnit(field) > types.Hours || fieldUnit(field) == types.Seconds && inner != operands[0] {
		return nil, 0
	}
	divisor, count := microseconds(operands[1]), lengthOf(fieldUnit(field)+1)/lengthOf(fieldUnit(field))
	if divisor <= 0 || divisor%types.Second != 0 {
		return nil, 0
	}
	return field, types.GCD(divisor/types.Second, count)
}

// clockUnit returns the length of the finest unit of the wall clock that e reads from some time, or 0.
func clockUnit(e plan.Expr) (length int64, time plan.Expr) {
	call, steps := fieldSteps(e)
	if call == nil {
		call, _ = e.(*plan.Call)
	}
	if call == nil || len(call.Args) == 0 {
		return 0, nil
	}
	time, unit := call.Args[len(call.Args)-1], fieldUnit(call)
	switch name := call.Func.Name; {
	case call.Type == types.Date && name == builtin.CastName:
		unit = types.Days
	case name == "to_char":
		time, unit = call.Args[0], templateUnit(textOf(call.Args[1]))
	case name == "date_trunc":
		unit = types.UnitNamed(textOf(call.Args[0]))
	case unit == types.Seconds && steps == 0:
		// The field has a fraction.
		return 0, nil
	}
	if unit < types.Seconds {
		return 0, nil
	}
	return lengthOf(unit) * max(steps, 1), time
}

// fieldUnit returns the unit of the field that a call extracts, or 0.
func fieldUnit(call *plan.Call) types.Unit {
	if call.Func.Name != "extract" && call.Func.Name != "date_part" {
		return 0
	}
	field := textOf(call.Args[0])
	if slices.Contains([]string{"dow", "isodow", "doy"}, field) {
		return types.Days
	}
	return types.UnitNamed(field)
}

var plainTemplate = regexp.MustCompile(`^(YYYY|Month|Mon|MM|DD|Day|Dy|HH24|MI|SS|"T"|[^A-Za-z"\\])+$`)

// templateUnit returns the finest unit that a template of to_char shows, or 0.
func templateUnit(template string) types.Unit {
	switch {
	case !plainTemplate.MatchString(template):
		return 0
	case strings.Contains(template, "SS"):
		return types.Seconds
	case strings.Contains(template, "MI"):
		return types.Minutes
	case strings.Contains(template, "HH"):
		return types.Hours
	}
	return types.Days
}

func truncation(unit int64, time plan.Expr) plan.Expr {
	if time.ResultType() == types.Timestamp {
		return call("time_bucket", intervalOf(unit), time)
	}
	if name, ok := map[int64]string{types.Minute: "minute", types.Hour: "hour", types.Day: "day"}[unit]; ok {
		return call("date_trunc", plan.Const{Value: types.NewText(name), Type: types.Text}, time)
	}
	return call(builtin.ClockBinName, intervalOf(unit), time)
}

// roundedTime returns the time that e rounds down by arguments that are the same for all rows, or nil.
func roundedTime(e plan.Expr) plan.Expr {
	call, ok := e.(*plan.Call)
	if !ok || !slices.Contains([]string{"time_bucket", "date_bin", "date_trunc", builtin.EpochBinName}, call.Func.Name) || !call.Func.CanFollow(1) ||
		!plan.ExprTraits(slices.Delete(slices.Clone(call.Args), 1, 2)...).Constant() {
		return nil
	}
	return call.Args[1]
}
