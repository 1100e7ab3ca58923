package plan

import (
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
)

// AggregateFunc names an aggregate function.
type AggregateFunc uint8

// The aggregate functions. Count with no arguments is count(*).
//
// Some have a second form, which merges the results for parts of a group. Avg then
// takes each part's sum and count. Spread and the variances take its Spread, sum
// and count. PairMoments and the regressions take its PairMoments.
const (
	Count AggregateFunc = iota + 1
	Sum
	Avg
	Min
	Max
	BoolAnd
	BoolOr
	BitAnd
	BitOr
	BitXor
	VarSamp
	VarPop
	StddevSamp
	StddevPop
	First
	Last
	AnyValue
	CovarPop
	CovarSamp
	Corr
	RegrSlope
	RegrIntercept
	RegrR2
	ArrayAgg
	StringAgg
	PercentileCont
	PercentileDisc
	Mode
	TimeWeight
	CounterAgg
	StateAgg
	LTTB
	// JoinSummaries makes one of several that TimeWeight, CounterAgg or StateAgg has made.
	JoinSummaries

	// SumCounts adds bigints into a bigint, and is 0 for no rows. Like Spread, it
	// is only for the optimizer.
	SumCounts
	// Spread is the sum of squared distances: from the mean for floats, and from zero
	// for exact numbers.
	Spread
	// PairMoments is all that the regressions keep of their pairs, as an array of floats.
	PairMoments
)

var aggregateNames = [...]string{
	Count: "count", Sum: "sum", Avg: "avg", Min: "min", Max: "max", BoolAnd: "bool_and", BoolOr: "bool_or",
	BitAnd: "bit_and", BitOr: "bit_or", BitXor: "bit_xor",
	VarSamp: "var_samp", VarPop: "var_pop", StddevSamp: "stddev_samp", StddevPop: "stddev_pop",
	First: "first", Last: "last", AnyValue: "any_value", ArrayAgg: "array_agg", StringAgg: "string_agg",
	CovarPop: "covar_pop", CovarSamp: "covar_samp", Corr: "corr", RegrSlope: "regr_slope", RegrIntercept: "regr_intercept", RegrR2: "regr_r2",
	PercentileCont: "percentile_cont", PercentileDisc: "percentile_disc", Mode: "mode",
	TimeWeight: "time_weight", CounterAgg: "counter_agg", StateAgg: "state_agg", LTTB: "lttb", JoinSummaries: "rollup",
	SumCounts: "sum_counts", Spread: "spread", PairMoments: "pair_moments",
}

func (f AggregateFunc) String() string { return aggregateNames[f] }

// AggregateCall is one aggregate of a query.
type AggregateCall struct {
	Result Column
	Func   AggregateFunc
	// Args of an ordered-set aggregate are its direct arguments, which are the same
	// for all rows of a group. Its WITHIN GROUP item is Order[0].
	Args     []Expr
	Distinct bool
	// Filter may be nil.
	Filter Expr
	Order  []SortKey
	// Origin, unless it is 0, is the same in each use of a view or a named query. Such a call takes
	// single readings, in their order, so that all the uses get the same digits.
	Origin int
	// Rising says that each group's rows come in the order of their time. The optimizer sets it for a function that is OverTime.
	Rising bool `since:"7"`
}

// LookupAggregate returns the aggregate function with the given name.
func LookupAggregate(name string) (AggregateFunc, bool) {
	switch name {
	case "every":
		return BoolAnd, true
	case "variance":
		return VarSamp, true
	case "stddev":
		return StddevSamp, true
	}
	position := slices.Index(aggregateNames[:SumCounts], name)
	return AggregateFunc(max(position, 0)), position > 0
}

// OrderedSet reports whether f is called with WITHIN GROUP.
func (f AggregateFunc) OrderedSet() bool { return f >= PercentileCont && f <= Mode }

// Regression reports whether f relates two numbers, y and x.
func (f AggregateFunc) Regression() bool { return f >= CovarPop && f <= RegrR2 || f == PairMoments }

// OverTime reports whether f summarises one signal in the order of time.
func (f AggregateFunc) OverTime() bool { return f >= TimeWeight && f <= JoinSummaries }

// TimeArgument returns the position of the time among the arguments of a function that is OverTime. The value follows it.
func (f AggregateFunc) TimeArgument() int {
	if f == TimeWeight {
		return 1
	}
	return 0
}

// SumsUpSignal reports whether f makes a summary that JoinSummaries takes.
func (f AggregateFunc) SumsUpSignal() bool { return f >= TimeWeight && f <= StateAgg }

// Signature is the types to which a call's arguments must be cast, and its result's.
type Signature struct {
	Args   []types.Type
	Result types.Type
}

// Resolve returns the form of f that takes the given arguments, if there is one. The
// WITHIN GROUP item of an ordered-set aggregate counts as its last argument.
func (f AggregateFunc) Resolve(args []types.Type) (Signature, bool) {
	known := Map(args, textIfUnknown)
	switch {
	case f == Count:
		return Signature{known, types.Int8}, len(args) <= 1
	case f.OverTime():
		return f.resolveOverTime(args)
	case len(args) == 1:
		return f.resolveUnary(args[0])
	case len(args) != 2:
		return Signature{}, false
	case f == First || f == Last:
		return Signature{known, known[0]}, true
	case f.Regression():
		return Signature{[]types.Type{types.Float8, types.Float8}, types.Float8}, (isNumber(args[0]) || args[0] == types.Unknown) && (isNumber(args[1]) || args[1] == types.Unknown)
	case f == StringAgg:
		both := known[0].Category() == types.StringCategory && known[1].Category() == types.StringCategory
		return Signature{[]types.Type{types.Text, types.Text}, types.Text}, both
	case f == PercentileCont && args[1] != types.Interval:
		if !isNumber(args[1]) {
			return Signature{}, false
		}
		return resolvePercentile(args[0], types.Float8)
	case f == PercentileCont || f == PercentileDisc:
		return resolvePercentile(args[0], known[1])
	}
	return Signature{}, false
}

func (f AggregateFunc) resolveUnary(arg types.Type) (Signature, bool) {
	known := textIfUnknown(arg)
	takes := func(arg, result types.Type) Signature { return Signature{[]types.Type{arg}, result} }
	switch f {
	case Sum:
		switch arg {
		case types.Int2, types.Int4:
			return takes(arg, types.Int8), true
		case types.Int8:
			return takes(arg, types.Numeric), true
		}
		return takes(arg, arg), isNumber(arg) || arg == types.Interval
	case Avg, VarSamp, VarPop, StddevSamp, StddevPop:
		switch {
		case arg.Kind() == types.KindFloat:
			return takes(types.Float8, types.Float8), true
		case arg == types.Interval:
			return takes(arg, arg), f == Avg
		}
		return takes(arg, types.Numeric), isNumber(arg)
	case Min, Max:
		if known == types.Varchar || known == types.Name {
			known = types.Text
		}
		return takes(known, known), known != types.Bool
	case BoolAnd, BoolOr:
		return takes(types.Bool, types.Bool), arg == types.Bool || arg == types.Unknown
	case BitAnd, BitOr, BitXor:
		return takes(arg, arg), isNumber(arg) && arg.Kind() == types.KindInt
	case AnyValue, Mode:
		return takes(known, known), true
	case ArrayAgg:
		return takes(known, known.Array()), known.Array() != 0
	default:
		return Signature{}, false
	}
}

func (f AggregateFunc) resolveOverTime(args []types.Type) (Signature, bool) {
	takes := func(result types.Type, args ...types.Type) builtin.Signature {
		return builtin.Signature{Args: args, Result: result}
	}
	const time, float = types.Timestamptz, types.Float8
	_, chosen, err := builtin.Choose(f.String(), map[AggregateFunc][]builtin.Signature{
		TimeWeight:    {takes(types.TimeWeightSummary, types.Text, time, float)},
		CounterAgg:    {takes(types.CounterSummary, time, float)},
		StateAgg:      {takes(types.StateAgg, time, types.Text), takes(types.StateAgg, time, types.Int8), takes(types.StateAgg, time, float)},
		LTTB:          {takes(types.TimeVector, time, float, types.Int8)},
		JoinSummaries: {takes(types.TimeWeightSummary, types.TimeWeightSummary), takes(types.CounterSummary, types.CounterSummary), takes(types.StateAgg, types.StateAgg)},
	}[f], args)
	return Signature(chosen), err == nil
}

func resolvePercentile(fraction, item types.Type) (Signature, bool) {
	if fraction.Elem() != 0 {
		return Signature{[]types.Type{types.Float8Array, item}, item.Array()}, isNumber(fraction.Elem()) && item.Array() != 0
	}
	return Signature{[]types.Type{types.Float8, item}, item}, isNumber(fraction) || fraction == types.Unknown
}

func isNumber(t types.Type) bool {
	return slices.Contains([]types.Type{types.Int2, types.Int4, types.Int8, types.Float4, types.Float8, types.Numeric}, t)
}

func textIfUnknown(t types.Type) types.Type {
	if t == types.Unknown {
		return types.Text
	}
	return t
}
