package optimize

import (
	"math"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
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
		if shared := o.sharePercentile(simple, c, aggregate.Calls); shared != nil {
			return plan.Projection{ID: c.Result.ID, Expr: shared}
		}
		return plan.Projection{ID: c.Result.ID, Expr: o.addCall(simple, c)}
	})
	return redefined(simple, n.Output(), results)
}

// sharePercentile returns c as an element of one call for all the percentiles of the same floats, which it adds to n
// if that lacks it. It returns nil if there are no others.
func (o *optimizer) sharePercentile(n *plan.Aggregate, c plan.AggregateCall, calls []plan.AggregateCall) plan.Expr {
	const mostCalls = 64
	isShared := func(other plan.AggregateCall) bool {
		if other.Func != c.Func || c.Func != plan.PercentileCont && c.Func != plan.PercentileDisc || other.Result.Type != types.Float8 {
			return false
		}
		_, isConstant := other.Args[0].(plan.Const)
		return isConstant && same(other.Order, c.Order) && same(other.Filter, c.Filter) && isPlain(c.Order[0].Expr) && isPlain(c.Filter)
	}
	if len(calls) > mostCalls || !isShared(c) {
		return nil
	}
	shared, _ := partition(calls, isShared)
	if len(shared) < 2 {
		return nil
	}
	fractions := plan.Map(shared, func(other plan.AggregateCall) types.Value { return other.Args[0].(plan.Const).Value })
	all := c
	all.Args = []plan.Expr{plan.Const{Value: types.NewArray(fractions), Type: types.Float8Array}}
	at := slices.IndexFunc(n.Calls, func(other plan.AggregateCall) bool {
		return other.Func == c.Func && same(other.Args, all.Args) && same(other.Order, c.Order) && same(other.Filter, c.Filter)
	})
	if at < 0 {
		all.Result = o.newColumn(types.Float8Array)
		at, n.Calls = len(n.Calls), append(n.Calls, all)
	}
	position := slices.Index(fractions, c.Args[0].(plan.Const).Value) + 1
	return call(builtin.SubscriptName, n.Calls[at].Result, plan.Const{Value: types.NewInt(int64(position)), Type: types.Int4})
}

// addCall adds to n the calls that c needs, and returns how its result follows from theirs.
func (o *optimizer) addCall(n *plan.Aggregate, c plan.AggregateCall) plan.Expr {
	c = simplifyCall(c)
	if or, ok := c.Filter.(*plan.Or); ok && c.Func == plan.Count && len(c.Args) == 0 && len(or.Args) == 2 && threshold(or.Args[0]) != nil && threshold(or.Args[1]) != nil {
		count := func(filter plan.Expr) plan.Expr { return callMaker{o, n, filter}.add(plan.Count, types.Int8) }
		return operator("+", count(or.Args[0]), operator("-", count(or.Args[1]), count(plan.Conjoin(or.Args...))))
	}
	if len(c.Args) == 1 && c.Origin == 0 && !c.Distinct && len(c.Order) == 0 && isPlain(c.Args[0]) && isPlain(c.Filter) {
		maker := callMaker{o, n, c.Filter}
		if result := maker.fromExtreme(c); result != nil {
			return result
		}
		if result := maker.fromCounts(c); result != nil {
			return result
		}
		switch arg := c.Args[0].(type) {
		case plan.Const:
			if c.Func == plan.Sum && c.Result.Type == types.Int8 && isNumber(arg, 1) {
				rows := maker.add(plan.Count, types.Int8)
				return onlyIfGreater(rows, bigint(0), rows)
			}
		case *plan.Coalesce:
			if isNeverNull(arg.Args[0], n.Input) {
				c.Args = arg.Args[:1]
			}
		case *plan.Call:
			if result := maker.aroundCall(c.Func, arg); result != nil {
				return result
			}
		case *plan.Case:
			if result := maker.fromBranches(c.Func, arg); result != nil {
				return result
			}
			if c.Func == plan.Sum && len(arg.Whens) == 1 && c.Result.Type != types.Numeric && isNumber(arg.Else, 0) {
				return maker.sumOrZero(arg.Whens[0], cast(arg.Else, c.Result.Type))
			}
		}
	}
	n.Calls = append(n.Calls, c)
	return c.Result
}

// callMaker adds calls that share a filter to an aggregate.
type callMaker struct {
	o         *optimizer
	aggregate *plan.Aggregate
	filter    plan.Expr
}

func (m callMaker) add(f plan.AggregateFunc, result types.Type, args ...plan.Expr) plan.Expr {
	return m.o.addCall(m.aggregate, plan.AggregateCall{Result: m.o.newColumn(result), Func: f, Args: args, Filter: m.filter})
}

// extreme returns the highest or the lowest value of e.
func (m callMaker) extreme(highest bool, e plan.Expr) plan.Expr {
	if highest {
		return m.add(plan.Max, e.ResultType(), e)
	}
	return m.add(plan.Min, e.ResultType(), e)
}

// fromExtreme returns c in terms of the one row that decides it, or nil.
func (m callMaker) fromExtreme(c plan.AggregateCall) plan.Expr {
	if test := threshold(c.Args[0]); test != nil && (c.Func == plan.BoolOr || c.Func == plan.BoolAnd) {
		above := test.Op == plan.Greater || test.Op == plan.GreaterOrEqual
		return &plan.Compare{Op: test.Op, Left: m.extreme(above == (c.Func == plan.BoolOr), test.Left), Right: test.Right}
	}
	op, ok := c.Args[0].(*plan.Call)
	if !ok || c.Func != plan.Min && c.Func != plan.Max {
		return nil
	}
	position, rises := steadyOperand(op)
	if position < 0 {
		return nil
	}
	operands := slices.Clone(op.Args)
	operands[position] = m.extreme(rises == (c.Func == plan.Max), operands[position])
	return &plan.Call{Func: op.Func, Args: operands, Type: op.Type}
}

// threshold returns e with its column on the left, if it asks whether a float or a time is above
// or below a constant. Otherwise it returns nil.
func threshold(e plan.Expr) *plan.Compare {
	test, ok := e.(*plan.Compare)
	if !ok || !slices.Contains([]plan.CompareOp{plan.Less, plan.LessOrEqual, plan.Greater, plan.GreaterOrEqual}, test.Op) {
		return nil
	}
	if plan.ExprTraits(test.Left).Constant() {
		test = &plan.Compare{Op: test.Op.Swapped(), Left: test.Right, Right: test.Left}
	}
	column, _ := test.Left.(plan.Column)
	if column.Type != types.Float8 && column.Type != types.Timestamptz || !plan.ExprTraits(test.Right).Constant() {
		return nil
	}
	return test
}

// steadyOperand returns the position of a time or a number with which op's result only rises or only falls, or -1.
func steadyOperand(op *plan.Call) (position int, rises bool) {
	isTime := func(e plan.Expr) bool { return e.ResultType() == types.Timestamptz }
	isAge := func(e plan.Expr) bool { return len(callArgs(e, "-")) == 2 && all(callArgs(e, "-"), isTime) }
	switch name := op.Func.Name; {
	case isAge(op) && plan.ExprTraits(op.Args[0]).Constant():
		return 1, false
	case isAge(op) && plan.ExprTraits(op.Args[1]).Constant():
		return 0, true
	case (name == "extract" || name == "date_part") && textOf(op.Args[0]) == "epoch" && (isTime(op.Args[1]) || isAge(op.Args[1])):
		return 1, true
	case roundsNumber(op):
		return 0, true
	}
	return -1, false
}

// roundsNumber reports whether op keeps the order of its first argument, NaN included, and takes all of its values alike.
func roundsNumber(op *plan.Call) bool {
	switch op.Func.Name {
	case builtin.CastName:
		return len(op.Args) == 1 && op.Args[0].ResultType() == types.Float8 && op.Type == types.Numeric
	case "floor", "ceil", "ceiling", "round", "trunc":
		return plan.ExprTraits(op.Args[1:]...).Constant()
	}
	return false
}

// fromCounts returns the sum or the mean of ones and zeros in terms of counts, or nil.
func (m callMaker) fromCounts(c plan.AggregateCall) plan.Expr {
	if c.Func != plan.Sum && c.Func != plan.Avg || c.Args[0].ResultType() != types.Int4 {
		return nil
	}
	var condition, rows plan.Expr
	if choice, ok := c.Args[0].(*plan.Case); ok && len(choice.Whens) == 1 && isNumber(choice.Whens[0].Result, 1) && isNumber(choice.Else, 0) {
		condition, rows = choice.Whens[0].Condition, m.add(plan.Count, types.Int8)
	} else if args := callArgs(c.Args[0], builtin.CastName); len(args) == 1 && threshold(args[0]) != nil {
		test := threshold(args[0])
		known := &plan.Not{Arg: &plan.IsNull{Arg: test.Right}}
		condition, rows = test, &plan.Case{Whens: []plan.When{{Condition: known, Result: m.add(plan.Count, types.Int8, test.Left)}}, Else: bigint(0)}
	} else {
		return nil
	}
	m.filter = plan.Conjoin(m.filter, condition)
	result := cast(m.add(plan.Count, types.Int8), c.Result.Type)
	if c.Func == plan.Avg {
		result = operator("/", result, cast(rows, c.Result.Type))
	}
	return onlyIfGreater(rows, bigint(0), result)
}

// fromBranches returns the sum or the mean of a choice between two constants in terms of counts, or nil. They are numerics,
// or floats that add up exactly.
func (m callMaker) fromBranches(f plan.AggregateFunc, choice *plan.Case) plan.Expr {
	t := choice.ResultType()
	addsExactly := func(e plan.Expr) bool {
		k, _ := e.(plan.Const)
		if t == types.Float8 {
			return isNumber(k, 0) || isNumber(k, 1) || isNumber(k, 100)
		}
		return t == types.Numeric && !k.Value.IsNull()
	}
	if f != plan.Sum && f != plan.Avg || len(choice.Whens) != 1 || !addsExactly(choice.Whens[0].Result) || !addsExactly(choice.Else) {
		return nil
	}
	rows := m.add(plan.Count, types.Int8)
	m.filter = plan.Conjoin(m.filter, choice.Whens[0].Condition)
	taken := m.add(plan.Count, types.Int8)
	// A branch that no row takes must not lend the sum its scale.
	some := onlyIfGreater(taken, bigint(0), operator("*", choice.Whens[0].Result, cast(taken, t)))
	others := onlyIfGreater(rows, taken, operator("*", choice.Else, cast(operator("-", rows, taken), t)))
	sum := &plan.Coalesce{Args: []plan.Expr{operator("+", some, others), some, others}}
	if f == plan.Avg {
		return operator("/", sum, cast(rows, t))
	}
	return sum
}

// sumOrZero returns the sum of a CASE whose other branch is zero.
func (m callMaker) sumOrZero(when plan.When, zero plan.Expr) plan.Expr {
	rows := m.add(plan.Count, types.Int8)
	m.filter = plan.Conjoin(m.filter, when.Condition)
	taken := m.add(plan.Count, types.Int8)
	if isNumber(when.Result, 1) {
		return onlyIfGreater(rows, bigint(0), cast(taken, zero.ResultType()))
	}
	return &plan.Coalesce{Args: []plan.Expr{m.add(plan.Sum, zero.ResultType(), when.Result), onlyIfGreater(rows, taken, zero)}}
}

// aroundCall returns f of a call on floats in terms of aggregates of its operand, or nil.
func (m callMaker) aroundCall(f plan.AggregateFunc, op *plan.Call) plan.Expr {
	if len(op.Args) == 0 || !all(op.Func.Args, func(t types.Type) bool { return t == types.Float8 }) {
		return nil
	}
	x, name := op.Args[0], op.Func.Name
	of := func(f plan.AggregateFunc, arg plan.Expr) plan.Expr { return m.add(f, types.Float8, arg) }
	peak := func() plan.Expr { return call("greatest", call("abs", of(plan.Min, x)), call("abs", of(plan.Max, x))) }
	_, isColumn := x.(plan.Column)
	switch position := commutingOperand(f, op); {
	case position >= 0:
		operands := slices.Clone(op.Args)
		operands[position] = of(f, operands[position])
		return &plan.Call{Func: op.Func, Args: operands, Type: op.Type}
	case (f == plan.StddevSamp || f == plan.StddevPop) && commutingOperand(plan.Avg, op) >= 0:
		// A term moves all the values alike.
		return of(f, op.Args[commutingOperand(plan.Avg, op)])
	case !isColumn:
	case f == plan.Max && name == "abs":
		return peak()
	case f == plan.Avg && (name == "*" && same(x, op.Args[1]) || (name == "power" || name == "^") && isNumber(op.Args[1], 2)):
		// A variance is NaN if some value is infinite.
		mean, largest := of(plan.Avg, x), peak()
		finite := &plan.Compare{Op: plan.Less, Left: largest, Right: plan.Const{Value: types.NewFloat(math.Inf(1)), Type: types.Float8}}
		squares := operator("+", of(plan.VarPop, x), operator("*", mean, mean))
		return &plan.Case{Whens: []plan.When{{Condition: finite, Result: squares}}, Else: largest}
	}
	return nil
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
	if len(op.Args) != 2 {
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
		if scales && (f == plan.Sum || f == plan.StddevSamp || f == plan.StddevPop) || (scales || shifts) && (extreme || f == plan.Avg) {
			return position
		}
	}
	return -1
}

// pickFirsts computes (array_agg(x ORDER BY k))[1] as first(x, k), with no array.
func (o *optimizer) pickFirsts(n *plan.Project) plan.Node {
	input, ok := n.Input.(*plan.Aggregate)
	if !ok {
		return n
	}
	aggregate := *input
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr {
		args := callArgs(e, builtin.SubscriptName)
		for _, c := range input.Calls {
			if args == nil || !isColumn(args[0], c.Result) || !isNumber(args[1], 1) {
				continue
			}
			if c.Func == plan.ArrayAgg && !c.Distinct && len(c.Order) == 1 && isNeverNull(c.Order[0].Expr, input.Input) && !plan.NodeTraits(input).Volatile {
				first := plan.AggregateCall{Result: o.newColumn(e.ResultType()), Func: plan.First, Args: []plan.Expr{c.Args[0], c.Order[0].Expr}, Filter: c.Filter}
				if c.Order[0].Descending {
					first.Func = plan.Last
				}
				aggregate.Calls = append(slices.Clip(aggregate.Calls), first)
				return first.Result
			}
		}
		return r.InExpr(e)
	}
	return withInputs(r.InNode(n), &aggregate)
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
		} else if kept := keptByNullIf(choice); kept != nil {
			c.Args, c.Filter = []plan.Expr{choice.Else}, plan.Conjoin(c.Filter, kept)
		}
	}
	if constant, ok := c.Args[0].(plan.Const); ok && c.Func == plan.Count && !c.Distinct && !constant.Value.IsNull() {
		c.Args = nil
	}
	return c
}

// keptByNullIf returns x <> k if a CASE is nullif(x, k) for a column and a constant, and otherwise nil.
func keptByNullIf(choice *plan.Case) plan.Expr {
	test, ok := choice.Whens[0].Condition.(*plan.Compare)
	result, isConstant := choice.Whens[0].Result.(plan.Const)
	x, isColumn := choice.Else.(plan.Column)
	if !ok || !isConstant || !isColumn || !result.Value.IsNull() || test.Left != plan.Expr(x) {
		return nil
	}
	if k, _ := test.Right.(plan.Const); k.Value.IsNull() {
		return nil
	}
	return negate(test)
}

func ignoresDuplicates(f plan.AggregateFunc) bool {
	return slices.Contains([]plan.AggregateFunc{plan.Min, plan.Max, plan.BoolAnd, plan.BoolOr, plan.BitAnd, plan.BitOr, plan.AnyValue, plan.First, plan.Last}, f)
}
