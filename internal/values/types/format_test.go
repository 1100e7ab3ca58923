package types

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestFloatsWithFewDecimalsHaveTheirShortestText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		f := float64(random.Int64N(1<<random.IntN(55))+1) / math.Pow10(random.IntN(9))
		for _, f := range []float64{f, -f, math.Nextafter(f, 0)} {
			if got, want := Format(Float8, NewFloat(f), nil), strconv.FormatFloat(f, 'f', -1, 64); math.Abs(f) >= 1e-4 && math.Abs(f) < 1e15 && got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	}
}
