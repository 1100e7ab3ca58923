package column

import (
	"unsafe"

	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// leastRun is the mean length from which runs are quicker than single rows.
const leastRun = 8

// scatteredRows are enough to look for repeats that are not neighbours.
const scatteredRows = 128

// Repeats finds rows whose keys are those of earlier rows, which is far quicker than hashing them. A sensor's readings
// share their names and mostly their bucket, and a histogram has few bins. It may miss some. Its zero value is ready.
type Repeats struct {
	// Heads lists the other rows. If Ends is not empty, each head begins a run that ends there. Otherwise Of holds
	// the position in Heads of each row's head.
	Heads, Ends, Of []int32
	// keyEnds holds where each column's own run ends.
	keyEnds []int
	// recent holds, by the hash of a number, the head that last had it. Those count on from call to call, and seen is the last.
	recent *[1 << recentBits]recentHead
	seen   uint64
	words  []int64
	// rest counts the calls that will not look for scattered repeats, since there were few.
	rest int
}

const recentBits = 10

type recentHead struct{ word, head uint64 }

// FindRuns is Find for runs alone.
func (r *Repeats) FindRuns(keys []*types.Vector, n int) bool {
	return n >= leastRun && r.findRuns(keys, -1, n) < 0
}

// Find reports whether enough of n rows repeat. It leaves the scattered repeats of a lone number to the table's lookaside.
func (r *Repeats) Find(keys []*types.Vector, n int) bool {
	if n < leastRun {
		return false
	}
	busiest := r.findRuns(keys, -1, n)
	if busiest < 0 || n < scatteredRows || len(keys) == 1 && plainWords(keys[0]) != nil {
		return busiest < 0
	}
	if r.rest > 0 {
		r.rest--
		return false
	}
	words := r.wordsOf(keys[busiest])
	if len(words) == 0 || r.findRuns(keys, busiest, n) >= 0 {
		return false
	}
	r.findScattered(words, n)
	if 2*len(r.Heads) > n {
		r.rest = 16
	}
	return true
}

// findRuns looks at all columns but one. It returns -1 if the runs are long, and otherwise a column that ends them.
func (r *Repeats) findRuns(keys []*types.Vector, except, n int) (busiest int) {
	r.Heads, r.Ends, r.keyEnds = r.Heads[:0], r.Ends[:0], Extended(r.keyEnds[:0], len(keys), 0)
	for start, end := 0, 0; start < n; start = end {
		// The first run may be the end of a longer one.
		if leastRun*(len(r.Heads)-2) > start {
			return busiest
		}
		end = n
		for i, key := range keys {
			if i == except {
				continue
			}
			if r.keyEnds[i] <= start {
				r.keyEnds[i] = start + runLength(key, start, n)
			}
			if r.keyEnds[i] < end {
				end, busiest = r.keyEnds[i], i
			}
		}
		r.Heads, r.Ends = append(r.Heads, int32(start)), append(r.Ends, int32(end))
	}
	if leastRun*len(r.Heads) > n {
		return busiest
	}
	return -1
}

// wordsOf returns a number for each row, which is the same only for equal rows. It may return none.
func (r *Repeats) wordsOf(key *types.Vector) []int64 {
	// Neither a short coefficient nor an address uses the bits from topBits on.
	const topBits = 48
	switch {
	case len(key.Nulls) > 0:
		return nil
	case key.Kind == types.KindFloat:
		return simd.Words(key.Floats)
	case key.Kind != types.KindNumeric && key.Kind != types.KindText:
		return key.Ints
	}
	var low, high uint64
	r.words = Resized(r.words, key.Len())
	for i := range key.Values {
		d := key.Values[i].Numeric()
		coefficient, small := d.Small()
		if !small {
			return nil
		}
		biased := uint64(coefficient + 1<<(topBits-1))
		r.words[i], low = int64(biased|uint64(d.Scale())<<topBits), low|biased
	}
	for i, text := range key.Strings {
		address := uint64(uintptr(unsafe.Pointer(unsafe.StringData(text))))
		r.words[i], low, high = int64(address|uint64(len(text))<<topBits), low|address, high|uint64(len(text))
	}
	if low>>topBits != 0 || high>>(64-topBits) != 0 {
		return nil
	}
	return r.words
}

// findScattered finds the repeats of one column, within each run of the others.
func (r *Repeats) findScattered(words []int64, n int) {
	if r.recent == nil {
		r.recent = new([1 << recentBits]recentHead)
	}
	r.Of, r.Heads = Resized(r.Of, n), r.Heads[:0]
	recent, origin, row := r.recent, r.seen+1, 0
	for _, end := range r.Ends {
		words, of, first := words[:end], r.Of[:end], r.seen+1
		for ; row < len(words); row++ {
			word := uint64(words[row])
			slot := &recent[placeOf(words[row], 64-recentBits)]
			if slot.word != word || slot.head < first {
				r.seen++
				*slot, r.Heads = recentHead{word, r.seen}, append(r.Heads, int32(row))
			}
			of[row] = int32(slot.head - origin)
		}
	}
	r.Ends = r.Ends[:0]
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
