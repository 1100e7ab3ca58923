package simd

import "slices"

// The loops that compress readings, and their inverses. Those that return a count have done that many numbers, and leave
// the rest to the caller's own loop.

// packStep is how many numbers these loops take at once. Fewer than two such steps are not worth a call.
const packStep = 2 * lanes

func packable(n int) int {
	if n < 2*packStep {
		return 0
	}
	return wide(n) &^ (packStep - 1)
}

// Bounds returns the extremes of some numbers' distances from the line i*step. Arithmetic wraps.
func Bounds(numbers []int64, step int64) (low, high int64) {
	low, high = numbers[0], numbers[0]
	done := packable(len(numbers))
	if done > 0 {
		low, high = boundsWide(&numbers[0], done, step)
	}
	line := int64(done) * step
	for _, number := range numbers[done:] {
		low, high = min(low, number-line), max(high, number-line)
		line += step
	}
	return low, high
}

// Pack appends numbers as Packed has them. Their distances must fit the width.
func Pack(dst []byte, numbers []int64, base, step int64, width uint) (_ []byte, done int) {
	const widest = 16
	if done = packable(len(numbers)); done == 0 || width > widest {
		return dst, 0
	}
	start, size := len(dst), done/packStep*int(width)
	dst = slices.Grow(dst, size+widest)
	packWide(&dst[:start+1][start], &numbers[0], done, base, step, width)
	return dst[:start+size], done
}

// Unfold puts high[i] above the width low bits of number i, undoes the zigzag that made it unsigned, and adds base + i*step.
func Unfold(numbers []int64, high []uint8, width uint, base, step int64) {
	done, high := packable(len(numbers)), high[:len(numbers)]
	if done > 0 {
		unfoldWide(&numbers[0], &high[0], done, base, step, width)
	}
	for i := done; i < len(numbers); i++ {
		folded := uint64(numbers[i]) | uint64(high[i])<<width
		numbers[i] = (int64(folded>>1) ^ -int64(folded&1)) + base + int64(i)*step
	}
}

// Unscale divides integers, which must be within 2^51 of zero.
func Unscale(dst []float64, integers []int64, divisor float64) {
	done, dst := packable(len(integers)), dst[:len(integers)]
	if done > 0 {
		unscaleWide(&dst[0], &integers[0], done, divisor)
	}
	for i := done; i < len(dst); i++ {
		dst[i] = float64(integers[i]) / divisor
	}
}

// Scale finds integers of which Unscale gives back the very bits of the values. It stops before any value that has none.
func Scale(integers []int64, values []float64, factor float64) (done int) {
	if done = packable(len(values)); done > 0 {
		done = scaleWide(&integers[:done][0], &values[0], done, factor)
	}
	return done
}

// Ticks counts the units from an origin to each time. It stops before any that is no whole number of them, or is not within 2^51 after it.
func Ticks(ticks, times []int64, origin int64, unit uint32) (done int) {
	if done = packable(len(times)); done > 0 {
		done = ticksWide(&ticks[:done][0], &times[0], done, origin, float64(unit), 1/float64(unit))
	}
	return done
}
