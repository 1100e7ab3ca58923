package types

import (
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestALongDecimalBecomesTheNearestFloat(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		// One in two lies beside a tie between floats.
		scale, n := random.IntN(31), big.NewInt((random.Int64()-1<<62)>>random.IntN(12))
		factor := big.NewInt(1 + random.Int64()>>random.IntN(64))
		if random.IntN(2) == 0 {
			factor.Exp(big.NewInt(5), big.NewInt(int64(scale)), nil)
		}
		d := newLargeDecimal(n.Add(n.Mul(n, factor), big.NewInt(random.Int64N(3)-1)), scale)
		if want, _ := strconv.ParseFloat(d.String(), 64); d.Float() != want {
			t.Fatalf("%s became %v; want %v", d, d.Float(), want)
		}
	}
}
