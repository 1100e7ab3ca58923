package types

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestWideArithmeticAgreesWithBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(mostBits int) Decimal {
		n := new(big.Int).Lsh(big.NewInt(1+random.Int64N(1<<random.IntN(40))), uint(random.IntN(mostBits)))
		n.Add(n, big.NewInt(random.Int64N(3)-1)).Mul(n, big.NewInt(int64(1-2*random.IntN(2))))
		return newLargeDecimal(n, random.IntN(2)*random.IntN(24))
	}
	for range 200_000 {
		a, b, scale, rounding := draw(132), draw(70), random.IntN(2)*random.IntN(44), Rounding(random.IntN(4))
		most := max(a.Scale(), b.Scale())
		if got, _ := a.Add(b); got != newLargeDecimal(new(big.Int).Add(a.coefficientAt(most), b.coefficientAt(most)), most) {
			t.Fatalf("%s + %s = %s", a, b, got)
		}
		quotient := func(b Decimal) Decimal {
			common := max(a.Scale(), b.Scale()+scale)
			return newLargeDecimal(divideLarge(a.coefficientAt(common), b.coefficientAt(common-scale), rounding), scale)
		}
		if got, _ := a.DivideAt(b, scale, rounding); b.Sign() != 0 && got != quotient(b) {
			t.Fatalf("%s / %s = %s, want %s", a, b, got, quotient(b))
		}
		if got, _ := a.Round(scale, rounding); got != quotient(NewDecimal(1, 0)) {
			t.Fatalf("%s to %d decimals is %s", a, scale, got)
		}
	}
}
