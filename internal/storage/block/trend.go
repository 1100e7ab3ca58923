package block

import (
	"math/bits"
	"slices"

	"shoal/internal/system/simd"
	"shoal/internal/values/wire"
)

// A trend is a list of numbers, stored as their distances from what a predictor expects. It is smaller than
// a block's straight line, and is read only from its start. All arithmetic wraps.
const (
	// predictLine expects base + i*step.
	predictLine = iota
	// predictLast expects the number before, plus step.
	predictLast
	// The others follow a level and a slope through noise. Each takes in half as much of an error as the one before.
	predictSmooth
	predictors = predictSmooth + 3
)

// fractionBits is the precision of a smoother.
const fractionBits = 12

type smoother struct{ level, slope int64 }

func newSmoother(step int64) smoother { return smoother{1 << (fractionBits - 1), step << fractionBits} }

// expected is the next number, less base.
func (s smoother) expected() int64 { return s.level >> fractionBits }

func (s smoother) after(miss int64, gain uint) smoother {
	s.slope += miss << ((fractionBits - 1 - 2*gain) & 63)
	return smoother{s.level + miss<<((fractionBits-gain)&63) + s.slope, s.slope}
}

func magnitude(miss int64) int { return bits.Len64(uint64(miss<<1 ^ miss>>63)) }

// choosePredictor returns the one that misses by the fewest bits. There must be some numbers.
func choosePredictor(numbers []int64) (predictor int, base, step int64) {
	first, gaps := numbers[0], int64(len(numbers)-1)
	if gaps == 0 {
		return predictLine, first, 0
	}
	whole := numbers[gaps] - first
	step = (whole + (whole>>63|1)*(gaps/2)) / gaps
	low, high := simd.Bounds(numbers, step)
	middle := low + int64(uint64(high-low)/2)
	// One outage spoils the mean step, and not the usual one.
	var some [5]int64
	for i := range some {
		at := int64(i) * (gaps - 1) / int64(len(some)-1)
		some[i] = numbers[at+1] - numbers[at]
	}
	slices.Sort(some[:])
	usual := some[len(some)/2]

	var cost [predictors + 1]int
	quick, medium, slow := newSmoother(step), newSmoother(step), newSmoother(step)
	line, last := middle, first-step
	for _, number := range numbers {
		a, b, c := number-first-quick.expected(), number-first-medium.expected(), number-first-slow.expected()
		quick, medium, slow = quick.after(a, 1), medium.after(b, 2), slow.after(c, 3)
		cost[predictLine] += magnitude(number - line)
		cost[predictLast] += magnitude(number - last - step)
		cost[predictSmooth] += magnitude(a)
		cost[predictSmooth+1] += magnitude(b)
		cost[predictSmooth+2] += magnitude(c)
		cost[predictors] += magnitude(number - last - usual)
		line, last = line+step, number
	}
	switch predictor = slices.Index(cost[:], slices.Min(cost[:])); predictor {
	case predictLine:
		return predictor, middle, step
	case predictors:
		return predictLast, first, usual
	}
	return predictor, first, step
}

// AppendTrend appends some numbers that follow a trend. It leaves out their count, and overwrites them.
func AppendTrend(dst []byte, numbers []int64) []byte {
	predictor, base, step := choosePredictor(numbers)
	switch expected := base; predictor {
	case predictLine:
		for i := range numbers {
			numbers[i], expected = numbers[i]-expected, expected+step
		}
	case predictLast:
		for i, number := range numbers {
			numbers[i], expected = number-expected, number+step
		}
	default:
		s, gain := newSmoother(step), uint(predictor-predictSmooth+1)
		for i := range numbers {
			numbers[i] -= base + s.expected()
			s = s.after(numbers[i], gain)
		}
	}
	return AppendNumbers(wire.AppendInt(wire.AppendInt(append(dst, byte(predictor)), base), step), numbers)
}

// Prefix returns how many of a list's count numbers must be read to have the first n.
func Prefix(n, count int) int { return min((n+batchNumbers-1)/batchNumbers*batchNumbers, count) }

// ReadTrend fills numbers with what AppendTrend wrote, or with a Prefix of it.
func ReadTrend(in *wire.Reader, numbers []int64) {
	predictor, base, step := in.Byte(), in.Int(), in.Int()
	switch {
	case predictor == predictLine:
		readAlongLine(in, numbers, base, step)
	case predictor == predictLast:
		readAlongLine(in, numbers, step, 0)
		last := base - step
		for i, change := range numbers {
			last += change
			numbers[i] = last
		}
	case predictor < predictors:
		ReadNumbers(in, numbers)
		unsmooth(numbers, base, newSmoother(step), uint(predictor-predictSmooth+1))
	default:
		in.Fail()
	}
}

// unsmooth turns misses into numbers. A smoother is linear, and multiplying is quicker than shifting by a variable.
func unsmooth(misses []int64, base int64, s smoother, gain uint) {
	each := smoother{}.after(1, gain)
	for i, miss := range misses {
		misses[i], s = base+s.expected()+miss, smoother{s.level + s.slope + miss*each.level, s.slope + miss*each.slope}
	}
}
