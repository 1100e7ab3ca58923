package column

import (
	"math"
	"strings"
	"testing"

	"shoal/internal/values/types"
)

// A pair that shares a hash under every seed would have a table look for another seed for ever.
func TestNoTwoKeysAlwaysCollide(t *testing.T) {
	var texts, ints, floats []types.Value
	for n := range 20 {
		texts = append(texts, types.NewText(strings.Repeat("\x00", n)), types.NewText(strings.Repeat("\x00", n)+"\x01"))
		ints, floats = append(ints, types.NewInt(int64(n-10))), append(floats, types.NewFloat(float64(n-10)))
	}
	floats = append(floats, types.NewFloat(math.NaN()), types.NewFloat(math.Inf(1)))
	for _, values := range [][]types.Value{texts, ints, floats} {
		kind := values[0].Kind()
		values = append(values, types.Null())
		var pairs [2]types.Vector
		for side := range pairs {
			pairs[side].Resize(kind, len(values)*len(values))
			for row := range len(values) * len(values) {
				pairs[side].Set(row, values[[2]int{row / len(values), row % len(values)}[side]])
			}
		}
		// Two seeds make a collision by chance too rare to be seen.
		hashes, seen := [2][]uint64{}, map[[2]uint64]int{}
		for i := range hashes {
			h := newHasher()
			hashes[i] = make([]uint64, len(values)*len(values))
			h.mixIn(hashes[i], &pairs[0])
			h.mixIn(hashes[i], &pairs[1])
		}
		for row := range hashes[0] {
			both := [2]uint64{hashes[0][row], hashes[1][row]}
			if earlier, found := seen[both]; found {
				t.Fatalf("(%v, %v) collides with (%v, %v)", pairs[0].Get(row), pairs[1].Get(row), pairs[0].Get(earlier), pairs[1].Get(earlier))
			}
			seen[both] = row
		}
	}
}
