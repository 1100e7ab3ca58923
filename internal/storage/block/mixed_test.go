package block

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMixedReadingsComeBackBitForBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := []func() float64{
		func() float64 { return 7 },
		func() float64 { return float64(random.IntN(600_000)-1000) / 1000 },
		func() float64 { return float64(random.IntN(1000)) * 0.1 },
		func() float64 { return float64(random.Float32()) },
		func() float64 { return math.Float64frombits(random.Uint64()) },
		func() float64 { return []float64{math.Inf(1), math.NaN(), math.Copysign(0, -1), 1}[random.IntN(4)] },
	}
	var e Encoder
	for round := range 300 {
		n, unit := 1+random.IntN([]int{5, 900, MaxMixed}[round%3]), []int64{1, 1000}[random.IntN(2)]
		times, values, kind := make([]int64, n), make([]float64, n), kinds[random.IntN(len(kinds))]
		start, gap, disorder := random.Int64N(1<<52)-1<<51, random.Int64N(50), 1+random.Int64N(1<<random.IntN(26))
		for i := range times {
			times[i], values[i] = start+unit*(int64(i)*gap+random.Int64N(disorder)), kind()
		}
		m, from := e.Mix(times, values), random.IntN(n)
		gotTimes, gotValues := make([]int64, n-from), make([]float64, n-from)
		m.DecodeTimes(from, gotTimes)
		m.DecodeValues(from, gotValues)
		sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
		if !slices.Equal(gotTimes, times[from:]) || !slices.EqualFunc(gotValues, values[from:], sameBits) {
			t.Fatalf("round %d: the readings changed", round)
		}
	}
}
