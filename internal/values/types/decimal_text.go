package types

import (
	"bytes"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

// ParseDecimal reads a numeric as SQL writes one.
func ParseDecimal(input string) (Decimal, error) {
	s := scanner{rest: trimSpace(input)}
	negative := s.sign() < 0
	whole, fraction := s.digits(), ""
	if s.skip('.') {
		fraction = s.digits()
	}
	if whole == "" && fraction == "" {
		f, err := strconv.ParseFloat(trimSpace(input), 64)
		if err != nil {
			return Decimal{}, invalidSyntax(Numeric, input)
		}
		return DecimalFromFloat(f, Float8), nil
	}
	scale := len(fraction)
	if s.skip('e') || s.skip('E') {
		exponent, err := strconv.ParseInt(s.rest, 10, 32)
		if err != nil {
			return Decimal{}, invalidSyntax(Numeric, input)
		}
		scale, s.rest = scale-int(exponent), ""
	}
	if s.rest != "" {
		return Decimal{}, invalidSyntax(Numeric, input)
	}
	return decimalFromDigits(negative, strings.TrimLeft(whole, "0"), fraction, scale)
}

// decimalFromDigits returns the digits of whole and fraction together, over 10^scale.
func decimalFromDigits(negative bool, whole, fraction string, scale int) (Decimal, error) {
	length := len(whole) + len(fraction)
	if scale > maxDecimalScale || length-scale > maxDecimalWeight {
		return Decimal{}, OutOfRange(Numeric)
	}
	zeros := max(-scale, 0)
	var d Decimal
	if length+zeros < len(powersOfTen) {
		d = NewDecimal((numberOf(whole)*powersOfTen[len(fraction)]+numberOf(fraction))*powersOfTen[zeros], scale+zeros)
	} else {
		n, _ := new(big.Int).SetString("0"+whole+fraction, 10)
		d = newLargeDecimal(n.Mul(n, largePowerOfTen(zeros)), scale+zeros)
	}
	if negative {
		return d.Negate(), nil
	}
	return d, nil
}

// DecimalFromFloat converts a value of type t, keeping the 15 digits that a double
// precision is sure of, or the 6 of a real.
func DecimalFromFloat(f float64, t Type) Decimal {
	switch {
	case math.IsNaN(f):
		return Decimal{form: formNaN}
	case math.IsInf(f, 1):
		return Decimal{form: formInfinity}
	case math.IsInf(f, -1):
		return Decimal{form: formMinusInfinity}
	}
	// Most readings are short decimals, which need no printing.
	for scale, power := range powersOfTen[:7] {
		if whole := math.RoundToEven(f * float64(power)); t == Float8 && math.Abs(whole) < 1e15 && whole/float64(power) == f {
			return NewDecimal(int64(whole), scale)
		}
	}
	var buffer [32]byte
	text := strconv.AppendFloat(buffer[:0], math.Abs(f), 'e', sureDigits(t)-1, 64)
	mantissa, exponentText, _ := bytes.Cut(text, []byte("e"))
	exponent, _ := strconv.Atoi(string(exponentText))
	fraction := bytes.TrimRight(mantissa[2:], "0")
	// A float's exponent is far inside a numeric's range.
	d, _ := decimalFromDigits(f < 0, string(mantissa[:1]), string(fraction), len(fraction)-exponent)
	return d
}

func sureDigits(t Type) int {
	if t == Float4 {
		return 6
	}
	return 15
}

// Float returns the float nearest to d, which is infinite if d is too large.
func (d Decimal) Float() float64 {
	// Dividing one exact float by another rounds correctly.
	if d.form == formSmall && magnitudeOf(d.small) < 1<<53 && d.Scale() < len(powersOfTen) {
		return float64(d.small) / float64(powersOfTen[d.scale])
	}
	// A quotient of 63 bits, whose last says whether anything remains, rounds correctly too.
	const mostFives = 27
	if w, fits := d.wideAt(d.Scale()); fits && d.Scale() <= mostFives {
		half := d.Scale() / 2
		fives := uint64(powersOfTen[half]>>half) * uint64(powersOfTen[d.Scale()-half]>>(d.Scale()-half))
		length := bits.Len64(w.low)
		if w.high != 0 {
			length = 64 + bits.Len64(w.high)
		}
		if shift := bits.Len64(fives) + 62 - length; shift >= 0 && shift < 64 {
			quotient, rest := bits.Div64(w.high<<shift|w.low>>(64-shift), w.low<<shift, fives)
			return math.Ldexp(float64(int64(quotient|min(rest, 1))*int64(d.Sign())), -shift-d.Scale())
		}
	}
	f, _ := strconv.ParseFloat(d.String(), 64)
	return f
}

// String returns d's text form.
func (d Decimal) String() string { return string(d.appendText(nil)) }

func (d Decimal) appendText(dst []byte) []byte {
	if d.IsNaN() {
		return append(dst, "NaN"...)
	}
	if d.Sign() < 0 {
		dst = append(dst, '-')
	}
	if !d.IsFinite() {
		return append(dst, "Infinity"...)
	}
	start := len(dst)
	dst = d.appendDigits(dst)
	if d.scale == 0 {
		return dst
	}
	if missing := d.Scale() + 1 - (len(dst) - start); missing > 0 {
		dst = append(dst, make([]byte, missing)...)
		copy(dst[start+missing:], dst[start:])
		for i := range missing {
			dst[start+i] = '0'
		}
	}
	return slices.Insert(dst, len(dst)-d.Scale(), '.')
}
