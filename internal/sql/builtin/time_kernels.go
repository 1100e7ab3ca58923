package builtin

import (
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// A time is near if it is within nearMicros of 1970, which is about 140 years. It is then exact as a float,
// and so is the difference of two.
const nearMicros = 1 << 52

// far returns 0 if a time is near.
func far(micros int64) uint64 { return uint64(micros+nearMicros) / (2 * nearMicros) }

// epochMicros returns the microseconds of an interval that has no months, and 0 if those are near.
func epochMicros(v types.Value) (micros int64, isFar uint64) {
	d := v.Interval()
	micros = int64(d.Days)*types.Day + d.Micros
	return micros, far(micros) | far(d.Micros) | uint64(uint32(d.Months)) | uint64(int64(d.Days)+1<<15)>>16
}

// asksForEpochs reports whether the arguments are the one field epoch, and many times or intervals.
func asksForEpochs(args []*types.Vector) bool {
	return len(args[0].Strings) == 1 && args[0].Strings[0] == "epoch" && args[1].Len() > 1 && args[1].Kind != types.KindDate
}

func toSeconds(micros []float64) bool {
	return simd.Apply(simd.Divide, micros, micros, []float64{float64(types.Second)})
}

func floatEpochs(args []*types.Vector, out *types.Vector) bool {
	if !asksForEpochs(args) {
		return false
	}
	var anyFar uint64
	if times := args[1].Ints; len(times) > 0 {
		seconds := out.Floats[:len(times)]
		for i, micros := range times {
			seconds[i], anyFar = float64(micros), anyFar|far(micros)
		}
	}
	for i := range args[1].Values {
		micros, isFar := epochMicros(args[1].Values[i])
		out.Floats[i], anyFar = float64(micros), anyFar|isFar
	}
	return anyFar == 0 && toSeconds(out.Floats)
}

func exactEpochs(args []*types.Vector, out *types.Vector) bool {
	if !asksForEpochs(args) {
		return false
	}
	var anyFar uint64
	for i, micros := range args[1].Ints {
		out.Values[i], anyFar = types.NewNumeric(types.NewDecimal(micros, 6)), anyFar|far(micros)
	}
	for i := range args[1].Values {
		micros, isFar := epochMicros(args[1].Values[i])
		out.Values[i], anyFar = types.NewNumeric(types.NewDecimal(micros, 6)), anyFar|isFar
	}
	return anyFar == 0
}

func secondsBetween(args []*types.Vector, out *types.Vector) bool {
	var anyFar uint64
	as, bs := args[0].Ints, args[1].Ints
	for i, aMask, bMask := 0, rowMask(len(as)), rowMask(len(bs)); i < len(out.Floats); i++ {
		a, b := as[i&aMask], bs[i&bMask]
		out.Floats[i], anyFar = float64(a-b), anyFar|far(a)|far(b)
	}
	return anyFar == 0 && toSeconds(out.Floats)
}

func subtractTimestamps(args []*types.Vector, out *types.Vector) bool {
	var anyFar uint64
	as, bs := args[0].Ints, args[1].Ints
	for i, aMask, bMask := 0, rowMask(len(as)), rowMask(len(bs)); i < len(out.Values); i++ {
		a, b := as[i&aMask], bs[i&bMask]
		out.Values[i], anyFar = types.NewInterval(inDays(a-b)), anyFar|far(a)|far(b)
	}
	return anyFar == 0
}

// shiftingTimestamps adds or subtracts one interval that has no days or months.
//
//go:noinline
func shiftingTimestamps(sign int64) kernel {
	return func(args []*types.Vector, out *types.Vector) bool {
		times, d := args[0].Ints, args[1].Values[0].Interval()
		if len(args[1].Values) > 1 || len(times) == 1 || d.Days != 0 || d.Months != 0 {
			return false
		}
		anyFar, shifted := far(d.Micros), out.Ints[:len(times)]
		for i, micros := range times {
			shifted[i], anyFar = micros+sign*d.Micros, anyFar|far(micros)
		}
		return anyFar == 0
	}
}
