package tally

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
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

func TestAnOutlierCostsNoDigitsWhereverItComes(t *testing.T) {
	const count, run, usual = 4_000_000, 1000, 20.5
	all := scan.NeedSum | scan.NeedSpread
	ways := map[string]func(*Table, []float64){
		"as readings": func(whole *Table, values []float64) { whole.AddReadings(make([]int32, len(values)), nil, values) },
		"as cells": func(whole *Table, values []float64) {
			var singles Table
			singles.Reset(len(values), all)
			for i, value := range values {
				singles.AddSummary(i, &scan.Summary{Count: 1, Sum: value})
				whole.AddRun(0, &singles, i, i+1)
			}
		},
	}
	for name, add := range ways {
		for _, outlier := range []float64{9.9e37, -4294967295} {
			for _, place := range []int{0, 1, count - 1} {
				var whole Table
				whole.Reset(1, all)
				for first := 0; first < count; first += run {
					values := slices.Repeat([]float64{usual}, run)
					if place/run == first/run {
						values[place%run] = outlier
					}
					add(&whole, values)
				}
				var got [1]scan.Summary
				whole.Summaries(got[:])
				sum, spread := outlier+usual*(count-1), (outlier-usual)*(outlier-usual)*(count-1)/count
				if math.Abs(got[0].Sum/sum-1) > 1e-9 || math.Abs(got[0].Spread/spread-1) > 1e-9 {
					t.Errorf("%s with %g at %d: the sum is %g and the spread %g, want %g and %g", name, outlier, place, got[0].Sum, got[0].Spread, sum, spread)
				}
			}
		}
	}
}

func BenchmarkSpreads(b *testing.B) {
	for _, cellCount := range []int{1, 128} {
		b.Run(strconv.Itoa(cellCount), func(b *testing.B) {
			cells, values := make([]int32, 4096), make([]float64, 4096)
			for i := range cells {
				cells[i], values[i] = int32(i%cellCount), rand.Float64()
			}
			var part, whole Table
			part.Reset(cellCount, scan.NeedSpread)
			whole.Reset(cellCount, scan.NeedSpread)
			for b.Loop() {
				part.AddReadings(cells, nil, values)
				whole.AddRun(0, &part, 0, cellCount)
			}
		})
	}
}
