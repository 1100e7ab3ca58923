package aggregate

import (
	"math"
	"math/rand/v2"
	"slices"

	"shoal/internal/sql/exec/column"
	"shoal/internal/system/simd"
)

// passRows is how many floats a pass takes between yields.
const passRows = 1 << 15

func hasNaN(values []float64, pace *column.Pace) bool {
	for part := range slices.Chunk(values, passRows) {
		if _, _, ordinary := simd.Extremes(part); !ordinary || !pace.Pass(len(part)) {
			return true
		}
	}
	return false
}

// selectFloat moves to values[k] what sorting would put there, with no greater value before it and no lesser one
// after. No value may be NaN.
func selectFloat(values []float64, k int, pace *column.Pace) {
	const fewValues = 8
	for len(values) > fewValues && pace.Err == nil {
		if k == 0 && len(values) <= passRows {
			least, _, _ := simd.Extremes(values)
			i := slices.Index(values, least)
			values[0], values[i] = values[i], values[0]
			return
		}
		pivot := choosePivot(values, k, pace)
		below := partition(values, pivot, pace)
		if below == 0 {
			// The pivot is the least, and may be there many times.
			if below = partition(values, math.Nextafter(pivot, math.Inf(1)), pace); k < below || below == 0 {
				return
			}
		}
		if k < below {
			values = values[:below]
		} else {
			values, k = values[below:], k-below
		}
	}
	if pace.Err == nil {
		slices.Sort(values)
	}
}

// choosePivot returns a value that is likely just beyond the k-th, on the side that has more values, as Floyd and
// Rivest do. Two passes then leave few.
func choosePivot(values []float64, k int, pace *column.Pace) float64 {
	const manyValues = 256
	n := len(values)
	if n < manyValues {
		a, b, c := values[rand.IntN(n)], values[rand.IntN(n)], values[rand.IntN(n)]
		return max(min(a, b), min(max(a, b), c))
	}
	size := int(2 * math.Sqrt(float64(n)))
	for i := range size {
		j := i + rand.IntN(n-i)
		values[i], values[j] = values[j], values[i]
	}
	share := float64(k) / float64(n)
	margin := math.Copysign(1+2*math.Sqrt(float64(size)*share*(1-share)), 0.5-share)
	at := min(max(int(share*float64(size)+margin), 0), size-1)
	selectFloat(values[:size], at, pace)
	return values[at]
}

// partition moves the values below a pivot to the front, and returns their number. It has no branch to mispredict.
func partition(values []float64, pivot float64, pace *column.Pace) (below int) {
	for from := 0; from < len(values) && pace.Pass(min(passRows, len(values)-from)); from += passRows {
		part := values[:min(from+passRows, len(values))]
		for i := from; i < len(part); i++ {
			value := part[i]
			part[i], part[below] = part[below], value
			less := 0
			if value < pivot {
				less = 1
			}
			below += less
		}
	}
	return below
}
