package column

import (
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// leastRun is the mean length from which runs are quicker than single rows.
const leastRun = 8

// Runs finds the stretches of rows that have one key, as a sensor's readings have. Its zero value is ready.
type Runs struct {
	// Starts and Ends bound each run. Neighbouring runs may yet have equal keys.
	Starts, Ends []int32
	// keyEnds holds where each column's own run ends.
	keyEnds []int
}

// Find reports whether n rows of some keys are in runs that are long enough to be of use.
func (r *Runs) Find(keys []*types.Vector, n int) bool {
	if n < leastRun {
		return false
	}
	r.Starts, r.Ends, r.keyEnds = r.Starts[:0], r.Ends[:0], Extended(r.keyEnds[:0], len(keys), 0)
	for start, end := 0, 0; start < n; start = end {
		// The first run may be the end of a longer one.
		if leastRun*(len(r.Starts)-2) > start {
			return false
		}
		end = n
		for i, key := range keys {
			if r.keyEnds[i] <= start {
				r.keyEnds[i] = start + runLength(key, start, n)
			}
			end = min(end, r.keyEnds[i])
		}
		r.Starts, r.Ends = append(r.Starts, int32(start)), append(r.Ends, int32(end))
	}
	return leastRun*len(r.Starts) <= n
}

func runLength(v *types.Vector, from, to int) int {
	if len(v.Nulls) > 0 {
		end := from + 1
		for end < to && v.Nulls[end] == v.Nulls[from] {
			end++
		}
		if to = end; v.Nulls[from] {
			return to - from
		}
	}
	switch v.Kind.Layout() {
	case types.LayoutInts:
		return simd.RunLength(v.Ints[from:to])
	case types.LayoutFloats:
		return simd.RunLength(v.Floats[from:to])
	case types.LayoutStrings:
		return simd.RunLength(v.Strings[from:to])
	default:
		return simd.RunLength(v.Values[from:to])
	}
}
