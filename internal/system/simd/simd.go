// Package simd has the innermost loops over lists of numbers.
//
// With AVX2, assembly does four numbers at a time, and plain Go does the rest. Elsewhere plain Go
// does all. Both give the same bits, so an answer never depends on the node's processor.
//
// A flag is an int64 that is 0 or 1. An operand is a list as long as the result, or one number that
// stands for all. A result may be the very same list as an operand.
package simd

import "math"

// lanes is how many numbers the assembly takes at once.
const lanes = 4

// Operator is an operation on two floats.
type Operator int

// The operators. Of two equal numbers, Least and Greatest return the first.
const (
	Add Operator = iota
	Subtract
	Multiply
	Divide
	Least
	Greatest
)

// Unary is an operation on one float.
type Unary int

// The unary operations. Round goes to even.
const (
	Round Unary = iota
	Floor
	Ceil
	Trunc
	Abs
	Negate
	Sqrt
)

// Outcomes is a set of the results of a comparison.
type Outcomes uint8

// The results of a comparison.
const (
	Less Outcomes = 1 << iota
	Equal
	Greater
)

// spread returns an operand as the assembly takes it, and the bytes from one step to the next.
func spread[T any](operand []T, copies *[lanes]T) (first *T, stride int) {
	if len(operand) > 1 {
		return &operand[0], 8 * lanes
	}
	*copies = [lanes]T{operand[0], operand[0], operand[0], operand[0]}
	return &copies[0], 0
}

// mask turns a position in the result into one in an operand.
func mask[T any](operand []T, n int) int {
	if len(operand) == 1 {
		return 0
	}
	_ = operand[:n]
	return -1
}

func flag(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// Apply sets dst[i] to a[i] op b[i], and reports whether that is all ordinary. It is not if there is
// a NaN, an infinite result, or a product or quotient that has underflowed to zero.
func Apply(op Operator, dst, a, b []float64) (ordinary bool) {
	done, aMask, bMask := wide(len(dst)), mask(a, len(dst)), mask(b, len(dst))
	ordinary = true
	if done > 0 {
		var as, bs [lanes]float64
		left, leftStride := spread(a, &as)
		right, rightStride := spread(b, &bs)
		ordinary = applyWide(op, &dst[0], done, left, leftStride, right, rightStride)
	}
	for i := done; i < len(dst); i++ {
		x, y := a[i&aMask], b[i&bMask]
		result := x
		switch op {
		case Add:
			result = x + y
		case Subtract:
			result = x - y
		case Multiply:
			result = x * y
		case Divide:
			result = x / y
		default:
			if op == Least && y < x || op == Greatest && y > x || y != y {
				result = y
			}
		}
		dst[i] = result
		if result-result != 0 || result == 0 && x != 0 && y != 0 && (op == Multiply || op == Divide) {
			ordinary = false
		}
	}
	return ordinary
}

// Map sets dst[i] to op of a[i], and reports whether no result is NaN.
func Map(op Unary, dst, a []float64) (ordinary bool) {
	done, a := wide(len(dst)), a[:len(dst)]
	ordinary = done == 0 || mapWide(op, &dst[0], done, &a[0])
	for i := done; i < len(dst); i++ {
		x := a[i]
		switch op {
		case Round:
			x = math.RoundToEven(x)
		case Floor:
			x = math.Floor(x)
		case Ceil:
			x = math.Ceil(x)
		case Trunc:
			x = math.Trunc(x)
		case Abs:
			x = math.Abs(x)
		case Negate:
			x = -x
		case Sqrt:
			x = math.Sqrt(x)
		}
		dst[i], ordinary = x, ordinary && x == x
	}
	return ordinary
}

// CompareFloats flags where a[i] against b[i] has one of the outcomes. It reports whether there was no NaN, and
// otherwise the flags mean nothing.
func CompareFloats(flags []int64, a, b []float64, accepted Outcomes) (ordinary bool) {
	done, a, bMask := wide(len(flags)), a[:len(flags)], mask(b, len(flags))
	ordinary = true
	if done > 0 {
		var bs [lanes]float64
		right, stride := spread(b, &bs)
		ordinary = compareFloatsWide(&flags[0], done, &a[0], right, stride, accepted)
	}
	for i := done; i < len(flags); i++ {
		x, y := a[i], b[i&bMask]
		flags[i] = int64(accepted) >> ((1 + flag(x > y) - flag(x < y)) & 3) & 1
		if x != x || y != y {
			ordinary = false
		}
	}
	return ordinary
}

// CompareInts flags where a[i] against b[i] has one of the outcomes.
func CompareInts(flags, a, b []int64, accepted Outcomes) {
	done, a, bMask := wide(len(flags)), a[:len(flags)], mask(b, len(flags))
	if done > 0 {
		var bs [lanes]int64
		right, stride := spread(b, &bs)
		compareIntsWide(&flags[0], done, &a[0], right, stride, accepted)
	}
	for i := done; i < len(flags); i++ {
		x, y := a[i], b[i&bMask]
		flags[i] = int64(accepted) >> ((1 + flag(x > y) - flag(x < y)) & 3) & 1
	}
}

// Between flags the values from low to high. It reports whether there was no NaN, and otherwise the flags mean nothing.
func Between(flags []int64, values []float64, low, high float64) (ordinary bool) {
	done, values := wide(len(flags)), values[:len(flags)]
	ordinary = done == 0 || betweenWide(&flags[0], done, &values[0], low, high)
	for i := done; i < len(flags); i++ {
		x := values[i]
		flags[i], ordinary = flag(x >= low)&flag(x <= high), ordinary && x == x
	}
	return ordinary
}

// HasSubnormal reports whether some value is too near zero to have all its digits, and is not zero.
func HasSubnormal(values []float64) bool {
	const leastNormal = 0x1p-1022
	done := wide(len(values))
	found := done > 0 && !allNormalWide(&values[0], done)
	for _, x := range values[done:] {
		found = found || x != 0 && math.Abs(x) < leastNormal
	}
	return found
}
