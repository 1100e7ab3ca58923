package simd

import "math"

// With x = 2^k * (1 + f) and s = f / (2 + f), the logarithm is k ln 2 + 2 atanh(s). The fraction 1 + f lies within a
// factor of the root of two from 1, so ten terms of that series are enough. ln2High has so few bits that its product
// with k is exact, and f is added last, so the result is within one unit in the last place.
const (
	rootHalfBits = 0x3fe6a09e667f3bcd
	ln2High      = 0x1.62e42ffp-1
	ln2Low       = math.Ln2 - ln2High
)

// logSeries holds the coefficients from the lowest power up.
var logSeries = [10]float64{2. / 3, 2. / 5, 2. / 7, 2. / 9, 2. / 11, 2. / 13, 2. / 15, 2. / 17, 2. / 19, 2. / 21}

// Log sets dst[i] to the natural logarithm of xs[i], which must be finite, positive and not subnormal.
func Log(dst, xs []float64) {
	done, xs := wide(len(dst)), xs[:len(dst)]
	if done > 0 {
		logWide(&dst[0], done, &xs[0], &logSeries, ln2High, ln2Low)
	}
	for i := done; i < len(dst); i++ {
		bits := int64(math.Float64bits(xs[i]))
		exponent := (bits - rootHalfBits) >> 52
		k, f := float64(exponent), math.Float64frombits(uint64(bits-exponent<<52))-1
		s := f / (2 + f)
		// Estrin's scheme has shorter chains than Horner's. Each product that is added is fused, as in the assembly.
		z := s * s
		z2 := z * z
		z4 := z2 * z2
		pair := func(i int) float64 { return math.FMA(logSeries[i+1], z, logSeries[i]) }
		upper := math.FMA(pair(8), z4, math.FMA(pair(6), z2, pair(4)))
		series := math.FMA(upper, z4, math.FMA(pair(2), z2, pair(0)))
		halfSquare := float64(0.5 * f * f)
		dst[i] = math.FMA(k, ln2High, f-(halfSquare-math.FMA(s, math.FMA(series, z, halfSquare), k*ln2Low)))
	}
}
