package types

import (
	"cmp"
	"math/big"
	"strconv"
)

// Decimal is a numeric: an integer coefficient divided by 10^scale, or NaN or an
// infinity. The scale is never negative, and is how many decimals it prints with.
// A coefficient that fits an int64 is always held as one.
type Decimal struct {
	magnitude string
	small     int64
	form      decimalForm
	scale     int32
}

// decimalForm orders as the values of different forms do, if scales are equal.
type decimalForm int32

const (
	formMinusInfinity decimalForm = iota - 2
	formLargeNegative
	formSmall
	formLargePositive
	formInfinity
	formNaN
)

// The most digits that a numeric can have before and after its point.
const (
	maxDecimalWeight = 131072
	maxDecimalScale  = 16383
)

// NewDecimal returns coefficient / 10^scale. The scale must not be negative.
func NewDecimal(coefficient int64, scale int) Decimal {
	return Decimal{small: coefficient, scale: int32(scale)}
}

func newLargeDecimal(coefficient *big.Int, scale int) Decimal {
	if coefficient.IsInt64() {
		return NewDecimal(coefficient.Int64(), scale)
	}
	return Decimal{magnitude: string(coefficient.Bytes()), form: decimalForm(coefficient.Sign()), scale: int32(scale)}
}

// NewNumeric returns a numeric.
func NewNumeric(d Decimal) Value {
	return Value{text: d.magnitude, word: d.small, extra: int32(d.form), tag: d.scale<<kindBits | int32(KindNumeric)}
}

// Numeric returns a numeric.
func (v Value) Numeric() Decimal {
	return Decimal{magnitude: v.text, small: v.word, form: decimalForm(v.extra), scale: v.tag >> kindBits}
}

// Scale returns how many decimals d prints with.
func (d Decimal) Scale() int { return int(d.scale) }

// Small returns d's coefficient, if d is finite and that fits an int64.
func (d Decimal) Small() (coefficient int64, ok bool) { return d.small, d.form == formSmall }

// Shortest returns a small d with no zeros at the end of its decimals, and any other as it is.
func (d Decimal) Shortest() Decimal {
	for d.form == formSmall && d.scale > 0 && d.small%10 == 0 {
		d.small, d.scale = d.small/10, d.scale-1
	}
	return d
}

// IsNaN reports whether d is NaN.
func (d Decimal) IsNaN() bool { return d.form == formNaN }

// IsFinite reports whether d is neither NaN nor an infinity.
func (d Decimal) IsFinite() bool { return formMinusInfinity < d.form && d.form < formInfinity }

// Sign returns -1, 0 or 1. NaN counts as positive.
func (d Decimal) Sign() int {
	if d.form == formSmall {
		return cmp.Compare(d.small, 0)
	}
	return cmp.Compare(d.form, 0)
}

// coefficient returns a new copy of a finite d's coefficient.
func (d Decimal) coefficient() *big.Int {
	if d.form == formSmall {
		return big.NewInt(d.small)
	}
	n := new(big.Int).SetBytes([]byte(d.magnitude))
	if d.form == formLargeNegative {
		n.Neg(n)
	}
	return n
}

// coefficientAt is coefficient for a scale that is at least d's.
func (d Decimal) coefficientAt(scale int) *big.Int {
	n := d.coefficient()
	if scale == d.Scale() {
		return n
	}
	return n.Mul(n, largePowerOfTen(scale-d.Scale()))
}

// smallAt is coefficientAt for a result that fits an int64.
func (d Decimal) smallAt(scale int) (int64, bool) {
	shift := scale - d.Scale()
	if d.form != formSmall || shift >= len(powersOfTen) {
		return 0, false
	}
	if shift == 0 {
		return d.small, true
	}
	return MultiplyInts(d.small, powersOfTen[shift])
}

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

func largePowerOfTen(exponent int) *big.Int {
	if exponent < len(powersOfTen) {
		return big.NewInt(powersOfTen[exponent])
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// appendDigits appends the digits of a finite d's coefficient, without a sign.
func (d Decimal) appendDigits(dst []byte) []byte {
	if d.form == formSmall {
		return strconv.AppendUint(dst, magnitudeOf(d.small), 10)
	}
	return append(dst, new(big.Int).SetBytes([]byte(d.magnitude)).String()...)
}

// Compare returns -1, 0 or 1. NaN equals itself and is above everything else.
func (d Decimal) Compare(other Decimal) int {
	if !d.IsFinite() || !other.IsFinite() {
		return cmp.Compare(d.form, other.form)
	}
	scale := max(d.Scale(), other.Scale())
	if a, ok := d.smallAt(scale); ok {
		if b, ok := other.smallAt(scale); ok {
			return cmp.Compare(a, b)
		}
	}
	return d.coefficientAt(scale).Cmp(other.coefficientAt(scale))
}
