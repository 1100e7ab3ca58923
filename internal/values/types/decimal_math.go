package types

import (
	"math"
	"math/big"
	"math/bits"

	"shoal/internal/values/sqlstate"
)

const (
	// Inexact results keep at least this many significant digits,
	minSignificantDigits = 16
	// but no more than this many decimals.
	maxInexactScale = 1000
	// groupDigits is the size of the digit groups in which PostgreSQL computes. Its
	// result scales and its binary format depend on them.
	groupDigits = 4
)

// checkedDecimal is newLargeDecimal for a result that may be too large.
func checkedDecimal(coefficient *big.Int, scale int) (Decimal, error) {
	if scale > maxDecimalScale || float64(coefficient.BitLen()-1)*math.Ln2/math.Ln10 >= float64(maxDecimalWeight+scale) {
		return Decimal{}, OutOfRange(Numeric)
	}
	return newLargeDecimal(coefficient, scale), nil
}

// viaFloats works out a result of which an operand is NaN or infinite.
func viaFloats(a, b Decimal, operation func(a, b float64) float64) (Decimal, error) {
	standIn := func(d Decimal) float64 {
		if d.IsFinite() {
			return float64(d.Sign())
		}
		return d.Float()
	}
	return DecimalFromFloat(operation(standIn(a), standIn(b)), Float8), nil
}

// Add returns d + other, with the larger of their scales.
func (d Decimal) Add(other Decimal) (Decimal, error) {
	scale := max(d.Scale(), other.Scale())
	if a, ok := d.smallAt(scale); ok {
		if b, ok := other.smallAt(scale); ok {
			if sum, ok := AddInts(a, b); ok {
				return NewDecimal(sum, scale), nil
			}
		}
	}
	if !d.IsFinite() || !other.IsFinite() {
		return viaFloats(d, other, func(a, b float64) float64 { return a + b })
	}
	if sum, ok := addWide(d, other, scale); ok {
		return sum, nil
	}
	sum := d.coefficientAt(scale)
	return checkedDecimal(sum.Add(sum, other.coefficientAt(scale)), scale)
}

// Subtract returns d - other, with the larger of their scales.
func (d Decimal) Subtract(other Decimal) (Decimal, error) { return d.Add(other.Negate()) }

// Negate returns -d.
func (d Decimal) Negate() Decimal {
	switch {
	case d.form == formSmall && d.small != math.MinInt64:
		return NewDecimal(-d.small, d.Scale())
	case d.IsFinite():
		n := d.coefficient()
		return newLargeDecimal(n.Neg(n), d.Scale())
	case d.IsNaN():
		return d
	}
	return Decimal{form: -d.form}
}

// Abs returns d without its sign.
func (d Decimal) Abs() Decimal {
	if d.Sign() < 0 {
		return d.Negate()
	}
	return d
}

// Multiply returns d * other, with the sum of their scales.
func (d Decimal) Multiply(other Decimal) (Decimal, error) {
	scale := d.Scale() + other.Scale()
	if d.form == formSmall && other.form == formSmall && scale <= maxDecimalScale {
		if product, ok := MultiplyInts(d.small, other.small); ok {
			return NewDecimal(product, scale), nil
		}
	}
	if !d.IsFinite() || !other.IsFinite() {
		return viaFloats(d, other, func(a, b float64) float64 { return a * b })
	}
	product := d.coefficient()
	product.Mul(product, other.coefficient())
	if scale > maxDecimalScale {
		product, scale = divideLarge(product, largePowerOfTen(scale-maxDecimalScale), HalfAwayFromZero), maxDecimalScale
	}
	return checkedDecimal(product, scale)
}

// Divide returns d / divisor, rounded to at least 16 significant digits.
func (d Decimal) Divide(divisor Decimal) (Decimal, error) {
	weight, first := d.leadingGroup()
	divisorWeight, divisorFirst := divisor.leadingGroup()
	weight -= divisorWeight
	if first <= divisorFirst {
		weight--
	}
	return d.DivideAt(divisor, inexactScale(weight*groupDigits, d, divisor), HalfAwayFromZero)
}

// inexactScale returns the scale of a result of about 10^exponent.
func inexactScale(exponent int, a, b Decimal) int {
	return min(max(minSignificantDigits-exponent, a.Scale(), b.Scale()), maxInexactScale)
}

// leadingGroup returns d's first digit in base 10,000, and that digit's exponent.
func (d Decimal) leadingGroup() (weight, first int) {
	if d.Sign() == 0 || !d.IsFinite() {
		return 0, 0
	}
	if magnitude := magnitudeOf(d.small); d.form == formSmall && magnitude < 1e18 {
		const log10Of2 = 1233 // in 4096ths
		exponent := bits.Len64(magnitude) * log10Of2 >> 12
		if magnitude < uint64(powersOfTen[exponent]) {
			exponent--
		}
		groups, rest := FloorDivide(int64(exponent-d.Scale()), groupDigits)
		return int(groups), int(magnitude / uint64(powersOfTen[max(exponent-int(rest), 0)]) * uint64(powersOfTen[max(int(rest)-exponent, 0)]))
	}
	var buffer [20]byte
	digits := d.appendDigits(buffer[:0])
	groups, rest := FloorDivide(int64(len(digits)-1-d.Scale()), groupDigits)
	for i := range int(rest) + 1 {
		first *= 10
		if i < len(digits) {
			first += int(digits[i] - '0')
		}
	}
	return int(groups), first
}

// Rounding is a way to drop digits.
type Rounding uint8

// The ways to round.
const (
	HalfAwayFromZero Rounding = iota
	TowardsZero
	Down
	Up
)

// away reports whether an inexact result's magnitude goes up.
func (r Rounding) away(negative, halfOrMore bool) bool {
	return r == HalfAwayFromZero && halfOrMore || r == Down && negative || r == Up && !negative
}

// DivideAt returns d / divisor with the given scale.
func (d Decimal) DivideAt(divisor Decimal, scale int, rounding Rounding) (Decimal, error) {
	if divisor.Sign() == 0 && !d.IsNaN() {
		return Decimal{}, DivisionByZero()
	}
	if !d.IsFinite() || !divisor.IsFinite() {
		return viaFloats(d, divisor, func(a, b float64) float64 { return a / b })
	}
	common := max(d.Scale(), divisor.Scale()+scale)
	if b, ok := divisor.smallAt(common - scale); ok && scale <= maxDecimalScale {
		if a, ok := d.wideAt(common); ok {
			negative := d.Sign() < 0 != (b < 0)
			return a.divided(magnitudeOf(b), negative, rounding).decimal(negative, scale), nil
		}
	}
	return checkedDecimal(divideLarge(d.coefficientAt(common), divisor.coefficientAt(common-scale), rounding), scale)
}

func divideLarge(a, b *big.Int, rounding Rounding) *big.Int {
	sign := a.Sign() * b.Sign()
	quotient, remainder := new(big.Int).QuoRem(a, b, new(big.Int))
	if remainder.Sign() != 0 && rounding.away(sign < 0, remainder.Lsh(remainder, 1).CmpAbs(b) >= 0) {
		quotient.Add(quotient, big.NewInt(int64(sign)))
	}
	return quotient
}

// Modulo returns the remainder of d / divisor, which has d's sign.
func (d Decimal) Modulo(divisor Decimal) (Decimal, error) {
	if d.IsFinite() && !divisor.IsFinite() && !divisor.IsNaN() {
		return d, nil
	}
	quotient, err := d.DivideAt(divisor, 0, TowardsZero)
	if err != nil {
		return Decimal{}, err
	}
	whole, err := quotient.Multiply(divisor)
	if err != nil {
		return Decimal{}, err
	}
	return d.Subtract(whole)
}

// Round returns d with the given number of decimals. A negative number rounds to
// tens, hundreds and so on.
func (d Decimal) Round(decimals int, rounding Rounding) (Decimal, error) {
	if dropped := d.Scale() - decimals; decimals >= 0 && dropped > 0 && dropped < len(powersOfTen) && d.form == formSmall {
		rounded := wide{low: magnitudeOf(d.small)}.divided(uint64(powersOfTen[dropped]), d.small < 0, rounding)
		return NewDecimal((d.small>>63|1)*int64(rounded.low), decimals), nil
	} else if dropped <= 0 && decimals <= maxDecimalScale {
		if coefficient, ok := d.smallAt(decimals); ok {
			return NewDecimal(coefficient, decimals), nil
		}
	}
	if decimals >= 0 {
		return d.DivideAt(NewDecimal(1, 0), min(decimals, maxDecimalScale), rounding)
	}
	unit := newLargeDecimal(largePowerOfTen(min(-decimals, maxDecimalWeight+1)), 0)
	units, err := d.DivideAt(unit, 0, rounding)
	if err != nil {
		return Decimal{}, err
	}
	return units.Multiply(unit)
}

// Int returns d rounded to an integer of type t.
func (d Decimal) Int(t Type) (int64, error) {
	if !d.IsFinite() {
		return 0, sqlstate.Errorf(sqlstate.Unsupported, "cannot convert %s to %s", d, t)
	}
	rounded, err := d.Round(0, HalfAwayFromZero)
	if err != nil || rounded.form != formSmall {
		return 0, OutOfRange(t)
	}
	return CheckInt(t, rounded.small)
}

// CheckInt returns n, and an error unless the integer type t can hold it.
func CheckInt(t Type, n int64) (int64, error) {
	if t == Int4 && n != int64(int32(n)) || t == Int2 && n != int64(int16(n)) || t == OID && n != int64(uint32(n)) {
		return 0, OutOfRange(t)
	}
	return n, nil
}
