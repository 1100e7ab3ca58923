package optimize

import (
	"math"
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/types"
)

// A constant is moved out of an aggregate only within these sizes. A larger factor could
// decide whether a sum overflows, and a larger term may be there to keep its digits.
const (
	largestFactor = 1e9
	largestTerm   = 1e3
)

// simplifyAggregate rewrites an aggregate over readings in terms of calls that summaries can answer.
func (o *optimizer) simplifyAggregate(n plan.Node) plan.Node {
	aggregate, ok := n.(*plan.Aggregate)
	if !ok || !contains(aggregate.Input, readsSeries) {
		return n
	}
	simple := &plan.Aggregate{Input: aggregate.Input, Groups: aggregate.Groups}
	results := plan.Map(aggregate.Calls, func(c plan.AggregateCall) plan.Projection {
		return plan.Projection{ID: c.Result.ID, Expr: o.addCall(simple, c)}
	})
	return redefined(simple, n.Output(), results)
}

// addCall adds to n the calls that c needs, and returns how its result follows from theirs.
func (o *optimizer) addCall(n *plan.Aggregate, c plan.AggregateCall) plan.Expr {
	c = simplifyCall(c)
	add := func(f plan.AggregateFunc, filter plan.Expr, result types.Type, args ...plan.Expr) plan.Expr {
		return o.addCall(n, plan.AggregateCall{Result: o.newColumn(result), Func: f, Args: args, Filter: plan.Conjoin(c.Filter, filter)})
	}
	if len(c.Args) == 1 && !c.Distinct && len(c.Order) == 0 && isPlain(c.Args[0]) && isPlain(c.Filter) {
		switch arg := c.Args[0].(type) {
		case *plan.Call:
			if position := commutingOperand(c.Func, arg); position >= 0 {
				operands := slices.Clone(arg.Args)
				operands[position] = add(c.Func, nil, arg.Type, operands[position])
				return &plan.Call{Func: arg.Func, Args: operands, Type: arg.Type}
			}
		case *plan.Case:
			if c.Func != plan.Sum || len(arg.Whens) != 1 || c.Result.Type == types.Numeric || !isNumber(arg.Else, 0) {
				break
			}
			when, rows := arg.Whens[0], add(plan.Count, nil, types.Int8)
			taken := add(plan.Count, when.Condition, types.Int8)
			if isNumber(when.Result, 1) {
				return onlyIfGreater(rows, bigint(0), cast(taken, c.Result.Type))
			}
			sum := add(plan.Sum, when.Condition, c.Result.Type, when.Result)
			return &plan.Coalesce{Args: []plan.Expr{sum, onlyIfGreater(rows, taken, cast(arg.Else, c.Result.Type))}}
		}
	}
	n.Calls = append(n.Calls, c)
	return c.Result
}

func onlyIfGreater(a, b, result plan.Expr) plan.Expr {
	test := &plan.Compare{Op: plan.Greater, Left: a, Right: b}
	return &plan.Case{Whens: []plan.When{{Condition: test, Result: result}}, Else: plan.Const{Type: result.ResultType()}}
}

func isNumber(e plan.Expr, n int64) bool {
	constant, _ := e.(plan.Const)
	return constant.Value == types.NewInt(n) || constant.Value == types.NewFloat(float64(n))
}

// commutingOperand returns the position of x if f(x op k) is f(x) op k, for floats. Otherwise it
// returns -1.
func commutingOperand(f plan.AggregateFunc, op *plan.Call) int {
	if len(op.Args) != 2 || !all(op.Func.Args, func(t types.Type) bool { return t == types.Float8 }) {
		return -1
	}
	for position := range op.Args {
		constant, ok := op.Args[1-position].(plan.Const)
		if !ok || constant.Value.IsNull() {
			continue
		}
		k, name, extreme := constant.Value.Float(), op.Func.Name, f == plan.Min || f == plan.Max
		scales := (name == "*" || name == "/" && position == 0) && k > 1/largestFactor && k < largestFactor
		shifts := (name == "+" || name == "-" && position == 0) && math.Abs(k) <= largestTerm
		if scales && f == plan.Sum || (scales || shifts) && (extreme || f == plan.Avg) {
			return position
		}
	}
	return -1
}

// simplifyCall turns f(CASE WHEN c THEN x END) into f(x) FILTER (WHERE c).
func simplifyCall(c plan.AggregateCall) plan.AggregateCall {
	if ignoresDuplicates(c.Func) {
		c.Distinct = false
	}
	if len(c.Args) != 1 || c.Func == plan.ArrayAgg || c.Func.OrderedSet() {
		return c
	}
	if choice, ok := c.Args[0].(*plan.Case); ok && len(choice.Whens) == 1 {
		if otherwise, ok := choice.Else.(plan.Const); ok && otherwise.Value.IsNull() {
			c.Args, c.Filter = []plan.Expr{choice.Whens[0].Result}, plan.Conjoin(c.Filter, choice.Whens[0].Condition)
		}
	}
	if constant, ok := c.Args[0].(plan.Const); ok && c.Func == plan.Count && !c.Distinct && !constant.Value.IsNull() {
		c.Args = nil
	}
	return c
}

func ignoresDuplicates(f plan.AggregateFunc) bool {
	return slices.Contains([]plan.AggregateFunc{plan.Min, plan.Max, plan.BoolAnd, plan.BoolOr, plan.AnyValue, plan.First, plan.Last}, f)
}
