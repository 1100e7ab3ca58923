package builtin

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// drawn returns a value that a kernel takes, or at some odds one that it may not.
func drawn(random *rand.Rand, t types.Type, odds int) types.Value {
	odd := random.IntN(odds) == 0
	either := func(ordinary int64, others ...int64) int64 {
		if odd {
			return others[random.IntN(len(others))]
		}
		return ordinary
	}
	switch t.Kind() {
	case types.KindFloat:
		if awkward := []float64{0, math.Copysign(0, -1), 2.5, 1e-104, 1e-160, 1e-320, 1e100, 3e9, -1e308, math.Inf(1), math.NaN()}; odd {
			return types.NewFloat(awkward[random.IntN(len(awkward))])
		}
		return types.NewFloat([]float64{float64(random.IntN(5)), random.Float64() * 90, random.NormFloat64()}[odds%3])
	case types.KindNumeric:
		return types.NewNumeric(types.NewDecimal(either(random.Int64N(1e15), math.MaxInt64, math.MinInt64, 4e12), int(either(int64(odds%7), 0, 12, 30))))
	case types.KindInterval:
		return types.NewInterval(types.Duration{Months: int32(either(0, 0, 1, -14)), Days: int32(either(0, 0, -3, 1<<30)), Micros: either(random.Int64N(1e10), 0, 1<<53+1, math.MinInt64)})
	case types.KindText:
		return types.NewText([]string{"epoch", "second"}[either(0, 1)])
	case types.KindInt:
		return types.NewInt(either(1+random.Int64N(20), 0, -1, math.MaxInt16))
	}
	return types.NewInteger(t.Kind(), either(17e14+random.Int64N(1e14), 1<<53+1, -1<<52, types.Infinity, types.MinusInfinity))
}

func kernelFunctions(t *testing.T) (all []*Function) {
	float, ts := types.Float8, types.Timestamptz
	add := func(f *Function, err error) {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, f)
	}
	for _, name := range []string{"+", "-", "*", "/", "^"} {
		add(ResolveOperator(name, float, float))
	}
	for _, name := range []string{"+", "-"} {
		add(ResolveOperator(name, types.Numeric, types.Numeric))
		add(ResolveOperator(name, ts, types.Interval))
	}
	for _, name := range []string{"abs", "round", "floor", "ceil", "trunc", "sqrt", "ln", "log"} {
		add(Resolve(name, []types.Type{float}))
	}
	for _, name := range []string{"extract", "date_part"} {
		add(Resolve(name, []types.Type{types.Text, ts}))
		add(Resolve(name, []types.Type{types.Text, types.Interval}))
	}
	for _, other := range []types.Type{types.Int2, types.Int4, types.Int8} {
		add(Cast(float, other, Explicit))
		add(Cast(other, float, Explicit))
	}
	add(Cast(types.Numeric, float, Explicit))
	add(ResolveOperator("-", ts, ts))
	add(Resolve(SecondsBetweenName, []types.Type{ts, ts}))
	add(Resolve(SecondsSinceName, []types.Type{ts, ts}))
	add(Resolve("greatest", []types.Type{float, float}))
	add(Resolve("least", []types.Type{float, float}))
	add(Resolve("width_bucket", []types.Type{float, float, float, types.Int4}))
	return all
}

func TestKernelsGiveTheBitsAndErrorsOfSingleCalls(t *testing.T) {
	random, env := rand.New(rand.NewPCG(1, 1)), &Env{}
	for _, f := range kernelFunctions(t) {
		for range 1500 {
			n, odds, nullOdds := 2+random.IntN(20), []int{5, 30, 1e6}[random.IntN(3)]+random.IntN(7), []int{6, 1e6}[random.IntN(2)]
			args := make([]*types.Vector, len(f.Args))
			for i, t := range f.Args {
				args[i] = &types.Vector{Kind: t.Kind()}
				for range []int{1, n}[random.IntN(2)] {
					args[i].Append(drawn(random, t, odds+random.IntN(2)*21))
				}
				for row := range args[i].Len() {
					if random.IntN(nullOdds) == 0 {
						args[i].SetNull(row)
					}
				}
			}
			var out types.Vector
			var firstErr error
			err := f.Apply(env, args, n, &out)
			for row := 0; row < n && firstErr == nil; row++ {
				var values []types.Value
				for _, arg := range args {
					values = append(values, arg.Get(row%arg.Len()))
				}
				var want types.Value
				want, firstErr = f.Call(env, slices.Clone(values))
				if got := out.Get(row); err == nil && firstErr == nil && got != want && (!isNaN(got) || !isNaN(want)) {
					t.Fatalf("%s of %v is %v in a vector, and %v alone", f.ID, values, got, want)
				}
			}
			if (err == nil) != (firstErr == nil) || err != nil && sqlstate.From(err).Code != sqlstate.From(firstErr).Code {
				t.Fatalf("%s fails with %v in a vector, and with %v alone", f.ID, err, firstErr)
			}
		}
	}
}
