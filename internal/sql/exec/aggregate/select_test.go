package aggregate

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/sql/exec/column"
)

func TestSelectingFindsWhatSortingDoesInLinearTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, value := range map[string]func(i int) float64{
		"random": func(int) float64 { return random.NormFloat64() }, "rising": func(i int) float64 { return float64(i) },
		"constant": func(int) float64 { return 0 }, "two states": func(int) float64 { return float64(random.IntN(2)) },
		"infinite": func(int) float64 {
			return []float64{math.Inf(-1), 0, math.Copysign(0, -1), math.MaxFloat64, math.Inf(1)}[random.IntN(5)]
		},
	} {
		for _, n := range []int{1, 9, 100, 300, 5000, 100_000} {
			values := make([]float64, n)
			for i := range values {
				values[i] = value(i)
			}
			sorted := slices.Sorted(slices.Values(values))
			for _, k := range []int{0, n / 100, n / 2, random.IntN(n), n - 1} {
				own, passes := slices.Clone(values), 0
				selectFloat(own, k, &column.Pace{Yield: func() error { passes++; return nil }})
				if own[k] != sorted[k] || slices.Max(own[:k+1]) > own[k] || slices.Min(own[k:]) < own[k] || passes*passRows > 30*n {
					t.Errorf("%s, %d of %d: got %v after %d yields, want %v", name, k, n, own[k], passes, sorted[k])
				}
			}
		}
	}
}
