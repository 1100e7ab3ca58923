package builtin

import (
	"math"

	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// A kernel fills all the rows of out, NULL or not, with no call for a row. It covers only ordinary arguments, for
// which it gives the very bits that the function does. For any others it returns false, and the function has its turn.
type kernel func(args []*types.Vector, out *types.Vector) bool

// tryFirst gives a strict function a kernel.
func (f *Function) tryFirst(k kernel) {
	rest := f.vector
	f.vector = func(env *Env, args []*types.Vector, out *types.Vector) (bool, error) {
		switch {
		case out.Len() > 1 && k(args, out):
			return true, nil
		case rest == nil:
			return false, nil
		}
		return rest(env, args, out)
	}
}

func (d *definition) first(k kernel) *definition {
	d.tryFirst(k)
	return d
}

func (d *definition) quickly(k kernel) *definition {
	d.Quick = true
	return d.first(k)
}

// The compiler inlines nothing into a closure whose maker it has inlined, so such makers are kept apart.
//
//go:noinline
func applying(op simd.Operator) kernel {
	return func(args []*types.Vector, out *types.Vector) bool {
		as, bs, results := args[0].Floats, args[1].Floats, out.Floats
		if ordinary := simd.Apply(op, results, as, bs); ordinary || len(out.Nulls) == 0 {
			return ordinary
		}
		// What a NULL row holds does not count.
		for i, result := range results {
			if (result == 0 || result-result != 0) && !out.Nulls[i] {
				a, b := as[i&rowMask(len(as)):], bs[i&rowMask(len(bs)):]
				if !simd.Apply(op, results[i:i+1], a[:1], b[:1]) {
					return false
				}
			}
		}
		return true
	}
}

func mapping(op simd.Unary) kernel {
	return func(args []*types.Vector, out *types.Vector) bool {
		return len(args[0].Floats) > 1 && simd.Map(op, out.Floats, args[0].Floats)
	}
}

// smallPowers squares and multiplies in the order that math.Pow does.
func smallPowers(args []*types.Vector, out *types.Vector) bool {
	bases, results := args[0].Floats, out.Floats
	if len(bases) == 1 || len(args[1].Floats) > 1 {
		return false
	}
	exponent := args[1].Floats[0]
	if exponent != 2 && exponent != 3 && exponent != 4 || !simd.Apply(simd.Multiply, results, bases, bases) {
		return false
	}
	if exponent == 3 && !simd.Apply(simd.Multiply, results, results, bases) || exponent == 4 && !simd.Apply(simd.Multiply, results, results, results) {
		return false
	}
	return !simd.HasSubnormal(results)
}

func logarithms(args []*types.Vector, out *types.Vector) bool {
	xs := args[0].Floats
	if least, most, ordinary := simd.Extremes(xs); !ordinary || least < leastNormal || most > math.MaxFloat64 || len(xs) == 1 {
		return false
	}
	simd.Log(out.Floats, xs)
	return true
}

func commonLogarithms(args []*types.Vector, out *types.Vector) bool {
	if !logarithms(args, out) {
		return false
	}
	simd.Apply(simd.Divide, out.Floats, out.Floats, []float64{math.Ln10})
	for i, logarithm := range out.Floats {
		if math.Abs(logarithm-math.RoundToEven(logarithm)) < 1e-9 {
			out.Floats[i], _ = log10(args[0].Floats[i])
		}
	}
	return true
}

func floatWidthBuckets(args []*types.Vector, out *types.Vector) bool {
	const largest = 1e100
	xs := args[0].Floats
	if len(xs) == 1 || len(args[1].Floats)+len(args[2].Floats)+len(args[3].Ints) > 3 {
		return false
	}
	low, high, count := args[1].Floats[0], args[2].Floats[0], args[3].Ints[0]
	least, most, ordinary := simd.Extremes(xs)
	if !ordinary || !(low < high) || max(-low, high, -least, most) > largest || count <= 0 || count == math.MaxInt32 {
		return false
	}
	for i := range out.Ints {
		x := xs[i]
		bucket := min(int64(float64(count)*(x-low)/(high-low))+1, count)
		if x < low {
			bucket = 0
		}
		if x >= high {
			bucket = count + 1
		}
		out.Ints[i] = bucket
	}
	return true
}

func intsToFloats(args []*types.Vector, out *types.Vector) bool {
	for i, n := range args[0].Ints {
		out.Floats[i] = float64(n)
	}
	return len(args[0].Ints) > 1
}

//go:noinline
func floatsToInts(t types.Type) kernel {
	return func(args []*types.Vector, out *types.Vector) bool {
		// Adding this much rounds to even, and leaves the integer in the last bits.
		const rounder, largest = 3 << 51, 1 << 51
		xs := args[0].Floats
		least, most, ordinary := simd.Extremes(xs)
		_, tooLow := floatToInt(t, least)
		_, tooHigh := floatToInt(t, most)
		if !ordinary || tooLow != nil || tooHigh != nil || max(-least, most) >= largest || len(xs) == 1 {
			return false
		}
		ints := out.Ints[:len(xs)]
		for i, x := range xs {
			ints[i] = int64(math.Float64bits(x+rounder) - math.Float64bits(rounder))
		}
		return true
	}
}

// shortFloatsToNumerics tries the most decimals that it has seen so far, as a sensor's readings mostly have the same.
func shortFloatsToNumerics(args []*types.Vector, out *types.Vector) bool {
	const mostScale, largest = 6, 1e15
	scale, power, results := 0, 1.0, out.Values
	if len(args[0].Floats) != len(results) {
		return false
	}
	for i, x := range args[0].Floats {
		whole := math.RoundToEven(x * power)
		if math.Abs(whole) < largest && whole/power == x {
			results[i] = types.NewNumeric(types.NewDecimal(int64(whole), scale).Shortest())
			continue
		}
		d := types.DecimalFromFloat(x, types.Float8)
		if _, small := d.Small(); !small {
			return false
		}
		if results[i] = types.NewNumeric(d); d.Scale() <= mostScale {
			scale, power = d.Scale(), math.Pow10(d.Scale())
		}
	}
	return true
}

// roundingNumerics rounds short ones to one number of decimals, which is the argument at a position, if their
// results have no more digits than mostDigits returns.
//
//go:noinline
func roundingNumerics(position int, rounding types.Rounding, mostDigits func(args []*types.Vector) int64) kernel {
	return func(args []*types.Vector, out *types.Vector) bool {
		const longest = 15
		values, decimals := args[0].Values, args[position].Ints
		if len(values) != len(out.Values) || len(decimals) > 1 || len(args[1].Ints) > 1 || decimals[0] < 0 || decimals[0] > longest {
			return false
		}
		limit := int64(math.Pow10(int(max(min(mostDigits(args), longest), 0))))
		for i := range values {
			d := values[i].Numeric()
			if _, small := d.Small(); !small || d.Scale() > longest {
				return false
			}
			d, err := d.Round(int(decimals[0]), rounding)
			if coefficient, small := d.Small(); err != nil || !small || coefficient >= limit || coefficient <= -limit {
				return false
			}
			out.Values[i] = types.NewNumeric(d)
		}
		return true
	}
}

func smallNumericsToFloats(args []*types.Vector, out *types.Vector) bool {
	const largest, mostScale = 1 << 53, 15
	values := args[0].Values
	scale := values[len(values)-1].Numeric().Scale()
	if len(values) == 1 || scale > mostScale {
		return false
	}
	for i := range values {
		d := values[i].Numeric()
		coefficient, small := d.Small()
		if (!small || d.Scale() != scale || coefficient >= largest || coefficient <= -largest) && !out.IsNull(i) {
			return false
		}
		out.Floats[i] = float64(coefficient)
	}
	return simd.Apply(simd.Divide, out.Floats, out.Floats, []float64{math.Pow10(scale)})
}

// addingSmallNumerics adds or subtracts numerics that each have one scale, and few digits.
//
//go:noinline
func addingSmallNumerics(sign int64) kernel {
	return func(args []*types.Vector, out *types.Vector) bool {
		const largest, mostShift = 1 << 61, 9
		as, bs := args[0].Values, args[1].Values
		aScale, bScale := as[len(as)-1].Numeric().Scale(), bs[len(bs)-1].Numeric().Scale()
		scale, aMask, bMask := max(aScale, bScale), rowMask(len(as)), rowMask(len(bs))
		if scale-min(aScale, bScale) > mostShift {
			return false
		}
		aFactor, bFactor := int64(math.Pow10(scale-aScale)), int64(math.Pow10(scale-bScale))
		aLimit, bLimit := largest/aFactor, largest/bFactor
		for i := range out.Values {
			x, y := as[i&aMask].Numeric(), bs[i&bMask].Numeric()
			a, aSmall := x.Small()
			b, bSmall := y.Small()
			if (!aSmall || !bSmall || x.Scale() != aScale || y.Scale() != bScale || a > aLimit || a < -aLimit || b > bLimit || b < -bLimit) && !out.IsNull(i) {
				return false
			}
			out.Values[i] = types.NewNumeric(types.NewDecimal(a*aFactor+sign*b*bFactor, scale))
		}
		return true
	}
}

func intsToNumerics(args []*types.Vector, out *types.Vector) bool {
	ints := args[0].Ints
	for i, mask := 0, rowMask(len(ints)); i < len(out.Values); i++ {
		out.Values[i] = types.NewNumeric(types.NewDecimal(ints[i&mask], 0))
	}
	return true
}

// multiplyingWholeNumerics takes those of up to 32 bits, such as counts.
func multiplyingWholeNumerics(args []*types.Vector, out *types.Vector) bool {
	as, bs := args[0].Values, args[1].Values
	aMask, bMask := rowMask(len(as)), rowMask(len(bs))
	for i := range out.Values {
		x, y := as[i&aMask].Numeric(), bs[i&bMask].Numeric()
		a, aSmall := x.Small()
		b, bSmall := y.Small()
		if (!aSmall || !bSmall || x.Scale() != 0 || y.Scale() != 0 || a != int64(int32(a)) || b != int64(int32(b))) && !out.IsNull(i) {
			return false
		}
		out.Values[i] = types.NewNumeric(types.NewDecimal(a*b, 0))
	}
	return true
}
