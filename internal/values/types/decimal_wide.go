package types

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// wide is the magnitude of a coefficient in 128 bits. Quotients have 16 decimals or more, so most are too long for an
// int64, and big.Int would take several allocations for each.
type wide struct{ high, low uint64 }

// wideAt is coefficientAt without the sign, if that fits.
func (d Decimal) wideAt(scale int) (w wide, fits bool) {
	var bytes [16]byte
	if w.low = magnitudeOf(d.small); !d.IsFinite() || len(d.magnitude) > len(bytes) || scale-d.Scale() > 2*len(powersOfTen) {
		return w, false
	}
	if d.form != formSmall {
		copy(bytes[len(bytes)-len(d.magnitude):], d.magnitude)
		w = wide{binary.BigEndian.Uint64(bytes[:]), binary.BigEndian.Uint64(bytes[8:])}
	}
	for shift := scale - d.Scale(); shift > 0; shift -= len(powersOfTen) - 1 {
		factor := uint64(powersOfTen[min(shift, len(powersOfTen)-1)])
		carried, low := bits.Mul64(w.low, factor)
		excess, high := bits.Mul64(w.high, factor)
		high, carried = bits.Add64(high, carried, 0)
		if w = (wide{high, low}); excess|carried != 0 {
			return w, false
		}
	}
	return w, true
}

func (w wide) decimal(negative bool, scale int) Decimal {
	sign := int64(1)
	if negative {
		sign = -1
	}
	if w.high == 0 && (w.low <= math.MaxInt64 || negative && w.low == 1<<63) {
		return NewDecimal(sign*int64(w.low), scale)
	}
	var bytes [16]byte
	binary.BigEndian.PutUint64(bytes[:], w.high)
	binary.BigEndian.PutUint64(bytes[8:], w.low)
	return Decimal{magnitude: string(bytes[bits.LeadingZeros64(w.high)/8:]), form: decimalForm(sign), scale: int32(scale)}
}

// addWide is Add for numbers of one sign, if all fits.
func addWide(d, other Decimal, scale int) (_ Decimal, fits bool) {
	a, aFits := d.wideAt(scale)
	b, bFits := other.wideAt(scale)
	low, carry := bits.Add64(a.low, b.low, 0)
	high, carry := bits.Add64(a.high, b.high, carry)
	if !aFits || !bFits || carry != 0 || d.Sign()*other.Sign() < 0 {
		return Decimal{}, false
	}
	return wide{high, low}.decimal(d.Sign()+other.Sign() < 0, scale), true
}

// divided returns w / divisor, rounded as a number of that sign.
func (w wide) divided(divisor uint64, negative bool, rounding Rounding) wide {
	var high, remainder uint64
	if remainder = w.high; w.high >= divisor {
		high, remainder = w.high/divisor, w.high%divisor
	}
	low, remainder := bits.Div64(remainder, w.low, divisor)
	if remainder != 0 && rounding.away(negative, remainder >= divisor-remainder) {
		if low++; low == 0 {
			high++
		}
	}
	return wide{high, low}
}
