package builtin

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/system/simd"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const radiansPerDegree = math.Pi / 180

func mathsFunctions() []*definition {
	random := env0("random() float8", func(*Env) float64 { return rand.Float64() }) //nolint:gosec // as in PostgreSQL, not for secrets
	random.Volatility = Volatile
	all := slices.Concat(roundingFunctions(), powerFunctions(), trigonometry(), []*definition{
		random,
		pure1("sign(float8) float8", func(x float64) float64 {
			if math.IsNaN(x) {
				return 0
			}
			return float64(cmp.Compare(x, 0))
		}),
		pure1("sign(numeric) numeric", func(d types.Decimal) types.Decimal {
			if d.IsNaN() {
				return d
			}
			return whole(d.Sign())
		}),
		try2("div(numeric, numeric) numeric", func(a, b types.Decimal) (types.Decimal, error) { return a.DivideAt(b, 0, types.TowardsZero) }),
		pure1("scale(numeric) int4", func(d types.Decimal) types.Value { return optional(types.NewInt(int64(d.Scale())), d.IsFinite()) }),
		try1("trim_scale(numeric) numeric", func(d types.Decimal) (types.Decimal, error) {
			_, decimals, _ := strings.Cut(d.String(), ".")
			return d.Round(len(strings.TrimRight(decimals, "0")), types.TowardsZero)
		}),
		try2("width_bucket(anyelement, anyarray) int4", func(operand, bounds types.Value) (int64, error) {
			lowerBounds := bounds.Elements()
			if slices.ContainsFunc(lowerBounds, types.Value.IsNull) {
				return 0, sqlstate.Errorf(pgerrcode.NullValueNotAllowedDataException, "thresholds array must not contain NULLs")
			}
			return int64(sort.Search(len(lowerBounds), func(i int) bool { return types.Compare(operand, lowerBounds[i]) < 0 })), nil
		}),
		rowwise("width_bucket(float8, float8, float8, int4) int4", floatWidthBucket).first(floatWidthBuckets),
		rowwise("width_bucket(numeric, numeric, numeric, int4) int4", numericWidthBucket),
	})
	for _, t := range []types.Type{types.Int4, types.Int8} {
		all = append(all,
			try2(typed("gcd(%s, %[1]s) %[1]s", t), func(a, b int64) (int64, error) { return checkedInt(t, gcd(a, b), gcd(a, b) >= 0) }),
			try2(typed("lcm(%s, %[1]s) %[1]s", t), func(a, b int64) (int64, error) {
				multiple, ok := types.MultiplyInts(a/max(gcd(a, b), 1), b)
				return checkedInt(t, max(multiple, -multiple), ok && multiple != math.MinInt64)
			}))
	}
	return all
}

// optional returns v if it is present, and NULL if not.
func optional(v types.Value, present bool) types.Value {
	if !present {
		return types.Null()
	}
	return v
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

func roundingFunctions() (all []*definition) {
	for _, way := range []struct {
		name    string
		float   func(float64) float64
		vector  simd.Unary
		decimal types.Rounding
	}{
		{"round", math.RoundToEven, simd.Round, types.HalfAwayFromZero}, {"trunc", math.Trunc, simd.Trunc, types.TowardsZero},
		{"floor", math.Floor, simd.Floor, types.Down}, {"ceil", math.Ceil, simd.Ceil, types.Up}, {"ceiling", math.Ceil, simd.Ceil, types.Up},
	} {
		all = append(all, pure1(way.name+"(float8) float8", way.float).quickly(mapping(way.vector)),
			try1(way.name+"(numeric) numeric", func(d types.Decimal) (types.Decimal, error) { return d.Round(0, way.decimal) }))
		if way.name == "round" || way.name == "trunc" {
			all = append(all, try2(way.name+"(numeric, int4) numeric", func(d types.Decimal, decimals int64) (types.Decimal, error) {
				return d.Round(int(decimals), way.decimal)
			}).first(roundingNumerics(1, way.decimal, func([]*types.Vector) int64 { return math.MaxInt64 })))
		}
	}
	return all
}

func powerFunctions() []*definition {
	all := []*definition{
		try1("sqrt(numeric) numeric", func(d types.Decimal) (types.Decimal, error) { return d.Sqrt(d.SqrtScale()) }),
		try1("exp(numeric) numeric", types.Decimal.Exp),
		try1("exp(float8) float8", func(x float64) (float64, error) { return checkedFloat(types.Float8, math.Exp(x), x, x, false) }),
		try1("ln(numeric) numeric", types.Decimal.Ln),
		try1("ln(float8) float8", func(x float64) (float64, error) { return ln(x), types.CheckLogarithm(x) }).first(logarithms),
		try2("log(numeric, numeric) numeric", func(base, d types.Decimal) (types.Decimal, error) { return d.Log(base) }),
		try1("sqrt(float8) float8", types.Sqrt).quickly(mapping(simd.Sqrt)), try1("|/(float8) float8", types.Sqrt),
		pure1("cbrt(float8) float8", math.Cbrt), pure1("||/(float8) float8", math.Cbrt),
	}
	for _, name := range []string{"log", "log10"} {
		all = append(all, try1(name+"(float8) float8", log10).first(commonLogarithms),
			try1(name+"(numeric) numeric", func(d types.Decimal) (types.Decimal, error) { return d.Log(whole(10)) }))
	}
	for _, name := range []string{"power", "pow", "^"} {
		all = append(all, try2(name+"(numeric, numeric) numeric", types.Decimal.Power),
			try2(name+"(float8, float8) float8", func(base, exponent float64) (float64, error) {
				if err := types.CheckPower(base, exponent); err != nil {
					return 0, err
				}
				return checkedFloat(types.Float8, power(base, exponent), base, exponent, base == 0)
			}).first(smallPowers))
	}
	return all
}

// leastNormal is the smallest float with all its digits.
const leastNormal = 0x1p-1022

func ln(x float64) float64 {
	switch {
	case !(x > 0 && x <= math.MaxFloat64):
		return math.Log(x)
	case x < leastNormal:
		return ln(x*0x1p52) - 52*math.Ln2
	}
	one := [1]float64{x}
	simd.Log(one[:], one[:])
	return one[0]
}

// power is math.Pow, which calls math.Log for the fraction of an exponent. On amd64, that takes any base below leastNormal for about that.
func power(base, exponent float64) float64 {
	if base > 0 && base < leastNormal && exponent != math.Trunc(exponent) {
		return math.Pow(base*0x1p64, exponent) * math.Pow(0x1p-64, exponent)
	}
	return math.Pow(base, exponent)
}

// log10 is exact for powers of ten, which the quotient is not.
func log10(x float64) (float64, error) {
	logarithm := ln(x) / math.Ln10
	if nearest := math.Round(logarithm); x >= leastNormal && !math.IsInf(x, 0) && math.Pow10(int(nearest)) == x {
		logarithm = nearest
	}
	return logarithm, types.CheckLogarithm(x)
}

func trigonometry() []*definition {
	all := []*definition{
		env0("pi() float8", func(*Env) float64 { return math.Pi }),
		pure1("degrees(float8) float8", func(x float64) float64 { return x / radiansPerDegree }),
		pure1("radians(float8) float8", func(x float64) float64 { return x * radiansPerDegree }),
		pure2("atan2(float8, float8) float8", math.Atan2),
		pure2("atan2d(float8, float8) float8", func(y, x float64) float64 { return inDegrees(math.Atan2(y, x)) }),
	}
	for name, f := range map[string]func(float64) float64{
		"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "cot": func(x float64) float64 { return 1 / math.Tan(x) },
		"asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
		"sinh": math.Sinh, "cosh": math.Cosh, "tanh": math.Tanh, "asinh": math.Asinh, "acosh": math.Acosh, "atanh": math.Atanh,
		"sind": sineOfDegrees, "cosd": cosineOfDegrees, "tand": func(x float64) float64 { return sineOfDegrees(x) / cosineOfDegrees(x) },
		"asind": func(x float64) float64 { return inDegrees(math.Asin(x)) },
		"acosd": func(x float64) float64 { return inDegrees(math.Acos(x)) },
		"atand": func(x float64) float64 { return inDegrees(math.Atan(x)) },
	} {
		all = append(all, try1(name+"(float8) float8", func(x float64) (float64, error) {
			y := f(x)
			if math.IsNaN(y) && !math.IsNaN(x) {
				return 0, sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "input is out of range")
			}
			return y, nil
		}))
	}
	return all
}

// sineOfDegrees is exact at the angles whose sine is 0, a half or 1.
func sineOfDegrees(degrees float64) float64 {
	degrees = math.Remainder(degrees, 360)
	if math.Abs(degrees) > 90 {
		degrees = math.Copysign(180, degrees) - degrees
	}
	if math.Abs(degrees) == 30 {
		return math.Copysign(0.5, degrees)
	}
	return math.Sin(degrees * radiansPerDegree)
}

func cosineOfDegrees(degrees float64) float64 {
	return sineOfDegrees(90 - math.Abs(math.Remainder(degrees, 360)))
}

// inDegrees is exact for an angle that is a whole number of degrees but for rounding.
func inDegrees(radians float64) float64 {
	const roundingError = 1e-15
	degrees := radians / radiansPerDegree
	if nearest := math.Round(degrees); math.Abs(degrees-nearest) <= roundingError*math.Abs(degrees) {
		return nearest
	}
	return degrees
}

// widthBucket handles all but an operand between the bounds, for which it calls inside.
func widthBucket(args []types.Value, finite bool, inside func(count int64) (int64, error)) (types.Value, error) {
	operand, low, high, count := args[0], args[1], args[2], args[3].Int()
	direction := types.Compare(high, low)
	switch {
	case count <= 0 || direction == 0 || !finite:
		return types.Null(), sqlstate.Errorf(pgerrcode.InvalidArgumentForWidthBucketFunction,
			"width_bucket needs a number, two different finite bounds and a count greater than zero")
	case types.Compare(operand, low) == -direction:
		return types.NewInt(0), nil
	case types.Compare(operand, high) != -direction:
		bucket, err := types.CheckInt(types.Int4, count+1)
		return types.NewInt(bucket), err
	}
	bucket, err := inside(count)
	return types.NewInt(min(bucket+1, count)), err
}

func floatWidthBucket(_ *Env, args []types.Value) (types.Value, error) {
	operand, low, high := args[0].Float(), args[1].Float(), args[2].Float()
	return widthBucket(args, !math.IsNaN(operand) && math.Abs(high-low) < math.Inf(1), func(count int64) (int64, error) {
		if scaled := float64(count) * (operand - low); !math.IsInf(scaled, 0) {
			return int64(scaled / (high - low)), nil
		}
		return int64(float64(count) * ((operand - low) / (high - low))), nil
	})
}

func numericWidthBucket(_ *Env, args []types.Value) (types.Value, error) {
	operand, low, high := args[0].Numeric(), args[1].Numeric(), args[2].Numeric()
	return widthBucket(args, !operand.IsNaN() && low.IsFinite() && high.IsFinite(), func(count int64) (int64, error) {
		distance, err1 := operand.Subtract(low)
		distance, err2 := distance.Multiply(whole(count))
		width, err3 := high.Subtract(low)
		bucket, err4 := distance.DivideAt(width, 0, types.Down)
		n, _ := bucket.Small()
		return n, cmp.Or(err1, err2, err3, err4)
	})
}
