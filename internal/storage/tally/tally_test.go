package tally

import (
	"math"
	"math/rand/v2"
	"testing"

	"shoal/internal/contract/scan"
)

// summarized adds values to one cell by way of several others, as an index does.
func summarized(values []float64) scan.Summary {
	const all, parts = ^scan.Need(0), 7
	var part, whole Table
	part.Reset(parts, all)
	whole.Reset(1, all)
	cells, times := make([]int32, len(values)), make([]int64, len(values))
	for i := range values {
		cells[i], times[i] = int32(i/3%parts), int64(i)
	}
	part.AddReadings(cells, times, values)
	for cell := range int32(parts + 1) {
		whole.AddCells(0, &part, []Move{{From: uint8(cell)}})
	}
	out := make([]scan.Summary, 1)
	whole.Summaries(out)
	return out[0]
}

func TestOddValuesOrderAndSpreadAsInPostgres(t *testing.T) {
	nan, inf := math.NaN(), math.Inf(1)
	same := func(a, b float64) bool { return a == b || a != a && b != b }
	for _, c := range []struct {
		values                []float64
		min, max, sum, spread float64
	}{
		{[]float64{-2, -1, -3, 0, 6}, -3, 6, 0, 50},
		{[]float64{1, math.Copysign(nan, -1), -inf, 2}, -inf, nan, nan, nan},
		{[]float64{nan}, nan, nan, nan, nan},
		{[]float64{1, 2, 3, inf}, 1, inf, inf, nan},
		{[]float64{-inf, 5}, -inf, 5, -inf, nan},
	} {
		got := summarized(c.values)
		if !same(got.Min, c.min) || !same(got.Max, c.max) || !same(got.Sum, c.sum) || !same(got.Spread, c.spread) ||
			!same(got.First, c.values[0]) || !same(got.Last, c.values[len(c.values)-1]) {
			t.Errorf("%v gives %+v", c.values, got)
		}
	}
}

func TestLargeNearlyEqualValuesKeepTheirDigits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	small, large := make([]float64, 5000), make([]float64, 5000)
	for i := range small {
		small[i] = float64(random.IntN(64)) / 8
		large[i] = 1e14 + small[i]
	}
	if got, want := summarized(large).Spread, summarized(small).Spread; math.Abs(got/want-1) > 1e-14 {
		t.Errorf("the spread is %v, and %v without the offset", got, want)
	}
}

func TestPrefetchingMoreThanATableKeepsDoesNothing(t *testing.T) {
	var table Table
	table.Reset(3, scan.NeedSum)
	table.Prefetch(0, 128, ^scan.Need(0))
	if table.Keeps() != scan.NeedCount|scan.NeedSum {
		t.Errorf("the table keeps %b", table.Keeps())
	}
}
