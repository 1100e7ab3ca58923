package builtin

import (
	"math"

	"github.com/jackc/pgerrcode"

	"shoal/internal/system/simd"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func arithmetic() []*definition {
	all := []*definition{
		try2("+(numeric, numeric) numeric", types.Decimal.Add).first(addingSmallNumerics(1)),
		try2("-(numeric, numeric) numeric", types.Decimal.Subtract).first(addingSmallNumerics(-1)),
		try2("*(numeric, numeric) numeric", types.Decimal.Multiply).first(multiplyingWholeNumerics),
		try2("/(numeric, numeric) numeric", types.Decimal.Divide),
		try2("%(numeric, numeric) numeric", types.Decimal.Modulo),
		try2("mod(numeric, numeric) numeric", types.Decimal.Modulo),
		pure1("+(numeric) numeric", same[types.Value]),
		pure1("-(numeric) numeric", types.Decimal.Negate),
		pure1("@(numeric) numeric", types.Decimal.Abs),
		pure1("abs(numeric) numeric", types.Decimal.Abs),
	}
	for i, left := range integerTypes {
		all = append(all, integerOperators(left)...)
		for j, right := range integerTypes {
			all = append(all, integerArithmetic(left, right, integerTypes[max(i, j)])...)
		}
	}
	for i, left := range floatTypes {
		abs := pure1(typed("abs(%s) %[1]s", left), math.Abs).quickly(mapping(simd.Abs))
		all = append(all, abs, abs.alias("@"),
			pure1(typed("+(%s) %[1]s", left), same[float64]),
			pure1(typed("-(%s) %[1]s", left), func(x float64) float64 { return -x }).quickly(mapping(simd.Negate)))
		for j, right := range floatTypes {
			all = append(all, floatArithmetic(left, right, floatTypes[max(i, j)])...)
		}
	}
	return all
}

// checkedInt returns n if it was worked out without overflow and fits type t.
func checkedInt(t types.Type, n int64, ok bool) (int64, error) {
	if !ok {
		return 0, types.OutOfRange(t)
	}
	return types.CheckInt(t, n)
}

func integerArithmetic(left, right, result types.Type) []*definition {
	signature := typed("(%s, %s) %s", left, right, result)
	return []*definition{
		env2("+"+signature, func(_ *Env, a, b int64) (int64, error) {
			sum, ok := types.AddInts(a, b)
			return checkedInt(result, sum, ok)
		}),
		env2("-"+signature, func(_ *Env, a, b int64) (int64, error) {
			difference, ok := types.SubtractInts(a, b)
			return checkedInt(result, difference, ok)
		}),
		env2("*"+signature, func(_ *Env, a, b int64) (int64, error) {
			product, ok := types.MultiplyInts(a, b)
			return checkedInt(result, product, ok)
		}),
		env2("/"+signature, func(_ *Env, a, b int64) (int64, error) {
			if b == 0 {
				return 0, types.DivisionByZero()
			}
			return checkedInt(result, a/b, a != math.MinInt64 || b != -1)
		}),
	}
}

func integerOperators(t types.Type) []*definition {
	unary, binary, shift := typed("(%s) %[1]s", t), typed("(%s, %[1]s) %[1]s", t), typed("(%s, int4) %[1]s", t)
	modulo := try2("%"+binary, func(a, b int64) (int64, error) {
		if b == 0 {
			return 0, types.DivisionByZero()
		}
		return a % b, nil
	})
	abs := try1("abs"+unary, func(n int64) (int64, error) { return checkedInt(t, max(n, -n), n != math.MinInt64) })
	// A shift counts modulo the width of a machine word, and its result wraps round.
	spare, countMask := 64-8*t.Size(), int64(max(8*t.Size(), 32)-1)
	return []*definition{
		modulo, modulo.alias("mod"), abs, abs.alias("@"),
		pure1("+"+unary, same[int64]),
		try1("-"+unary, func(n int64) (int64, error) { return checkedInt(t, -n, n != math.MinInt64) }),
		pure1("~"+unary, func(n int64) int64 { return ^n }),
		pure2("&"+binary, func(a, b int64) int64 { return a & b }),
		pure2("|"+binary, func(a, b int64) int64 { return a | b }),
		pure2("#"+binary, func(a, b int64) int64 { return a ^ b }),
		pure2("<<"+shift, func(n, count int64) int64 { return n << (count & countMask) << spare >> spare }),
		pure2(">>"+shift, func(n, count int64) int64 { return n >> (count & countMask) }),
	}
}

func floatArithmetic(left, right, result types.Type) []*definition {
	signature := typed("(%s, %s) %s", left, right, result)
	all := []*definition{
		try2("+"+signature, func(a, b float64) (float64, error) { return checkedFloat(result, a+b, a, b, true) }),
		try2("-"+signature, func(a, b float64) (float64, error) { return checkedFloat(result, a-b, a, b, true) }),
		try2("*"+signature, func(a, b float64) (float64, error) { return checkedFloat(result, a*b, a, b, a == 0 || b == 0) }),
		try2("/"+signature, func(a, b float64) (float64, error) {
			if b == 0 && !math.IsNaN(a) {
				return 0, types.DivisionByZero()
			}
			return checkedFloat(result, a/b, a, b, a == 0)
		}),
	}
	for i := 0; i < len(all) && result == types.Float8; i++ {
		all[i].quickly(applying(simd.Add + simd.Operator(i)))
	}
	return all
}

// checkedFloat rounds to type t a result that came from a and b. Unless one of
// those is infinite, it must not be, and it must not be zero unless mayBeZero.
func checkedFloat(t types.Type, result, a, b float64, mayBeZero bool) (float64, error) {
	if t == types.Float4 {
		result = float64(float32(result))
	}
	switch {
	case !math.IsInf(result, 0) && (result != 0 || mayBeZero), math.IsInf(a, 0), math.IsInf(b, 0):
		return result, nil
	case result == 0:
		return 0, sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "value out of range: underflow")
	}
	return 0, sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "value out of range: overflow")
}
