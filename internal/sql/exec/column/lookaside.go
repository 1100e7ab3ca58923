package column

import (
	"math/bits"

	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// lookaside remembers, for a table whose key is one number, which key each place last led to. What it says is checked against the keys, so it is never
// cleared. A row that it knows costs two loads and no branch. The others take the usual way.
type lookaside struct {
	numbers []int32
	// missed lists the rows that it did not know, and keys holds theirs.
	found, missed []int32
	keys          types.Vector
	// rest counts the calls that will go without it, since it knew few.
	rest int
}

const (
	// With placesPerKey, few keys share a place.
	placesPerKey, leastPlaceBits, mostPlaceBits = 16, 12, 18
	golden                                      = 0x9e3779b97f4a7c15
)

// plainWords returns the bits of a vector of integers or floats with no NULLs, and otherwise nil.
func plainWords(v *types.Vector) []int64 {
	switch layout := v.Kind.Layout(); {
	case len(v.Nulls) > 0:
	case layout == types.LayoutInts:
		return v.Ints
	case layout == types.LayoutFloats:
		return simd.Words(v.Floats)
	}
	return nil
}

func placeOf(word int64, shift uint) uint64 { return uint64(word^word>>32) * golden >> (shift & 63) }

// lookAside is look for many rows of one number. It may decline.
func (t *Table) lookAside(key *types.Vector, n int, add bool) []int32 {
	a, held, words := &t.aside, plainWords(&t.Keys[0]), plainWords(key)
	if a.rest = max(a.rest-1, 0); a.rest > 0 || len(held) == 0 || len(words) < n || len(held) > 1<<mostPlaceBits/4 {
		return nil
	}
	if size := 1 << min(max(bits.Len(uint(placesPerKey*len(held))), leastPlaceBits), mostPlaceBits); size > len(a.numbers) {
		a.numbers = make([]int32, size)
	}
	shift := uint(bits.LeadingZeros64(uint64(len(a.numbers) - 1)))
	a.found = Resized(a.found, n)
	if a.missed = guess(a.numbers, shift, held, words[:n], a.found, a.missed[:0]); len(a.missed) == 0 {
		return a.found
	}
	a.keys.Gather(key, a.missed)
	for i, number := range t.lookAll([]*types.Vector{&a.keys}, len(a.missed), add) {
		row := a.missed[i]
		if a.found[row] = number; number != Absent {
			a.numbers[placeOf(words[row], shift)] = number
		}
	}
	if len(a.missed) > n-n/16 {
		a.rest = 8
	}
	return a.found
}

// guess sets found from some places, and appends the rows for which that is wrong.
func guess(places []int32, shift uint, held, words []int64, found, missed []int32) []int32 {
	found = found[:len(words)]
	for row, word := range words {
		number := places[placeOf(word, shift)]
		if found[row] = number; uint(number) >= uint(len(held)) || held[number] != word {
			missed = append(missed, int32(row))
		}
	}
	return missed
}
