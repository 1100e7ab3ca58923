package types

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// Compare returns -1, 0 or 1 for two values of one kind, in the order of ORDER BY.
// NULL equals NULL and is above everything else.
func Compare(a, b Value) int {
	kind := a.Kind()
	if kind != b.Kind() {
		// Subtracting wraps KindNull round to the top.
		return cmp.Compare(kind-1, b.Kind()-1)
	}
	switch kind {
	case KindText:
		return strings.Compare(a.text, b.text)
	case KindFloat:
		return CompareFloats(a.Float(), b.Float())
	case KindNumeric:
		return a.Numeric().Compare(b.Numeric())
	case KindInterval:
		aDays, aMicros := a.Interval().span()
		bDays, bMicros := b.Interval().span()
		return cmp.Or(cmp.Compare(aDays, bDays), cmp.Compare(aMicros, bMicros))
	case KindArray:
		return slices.CompareFunc(a.Elements(), b.Elements(), Compare)
	default:
		return cmp.Compare(a.word, b.word)
	}
}

// CompareAs returns Compare for the values of a type. In a char(n), trailing spaces do not count, nor in a jsonb the scale of numbers.
func CompareAs(t Type) func(a, b Value) int {
	if t == Bpchar || t == BpcharArray {
		return comparePadded
	} else if t.HoldsJSONB() {
		return compareJSONB
	}
	return Compare
}

func comparePadded(a, b Value) int {
	if a.Kind() == KindArray && b.Kind() == KindArray {
		return slices.CompareFunc(a.Elements(), b.Elements(), comparePadded)
	}
	a.text, b.text = strings.TrimRight(a.text, " "), strings.TrimRight(b.text, " ")
	return Compare(a, b)
}

// CompareFloats is Compare for floats. NaN equals NaN and is above infinity.
func CompareFloats(a, b float64) int {
	// cmp.Compare puts NaN lowest, so mirror the number line.
	return cmp.Compare(-b, -a)
}

// Equal reports whether a and b fall in one group of GROUP BY.
func Equal(a, b Value) bool { return a == b || Compare(a, b) == 0 }

// The first byte of a key.
const (
	keyEndOfArray = iota
	keyPresent
	keyNull
)

// AppendKey appends bytes that order as Compare orders values of one kind. Equal
// values get the same bytes and no key is a prefix of another, so keys can be
// joined to sort or group rows, and inverted to sort downwards.
func AppendKey(dst []byte, v Value) []byte {
	if v.IsNull() {
		return append(dst, keyNull)
	}
	dst = append(dst, keyPresent)
	switch v.Kind() {
	case KindText:
		return appendTextKey(dst, v.text)
	case KindFloat:
		return binary.BigEndian.AppendUint64(dst, orderedBits(v.Float()))
	case KindNumeric:
		return v.Numeric().appendKey(dst)
	case KindInterval:
		days, micros := v.Interval().span()
		return appendIntKey(appendIntKey(dst, days), micros)
	case KindArray:
		for _, elem := range v.Elements() {
			dst = AppendKey(dst, elem)
		}
		return append(dst, keyEndOfArray)
	default:
		return appendIntKey(dst, v.word)
	}
}

const signBit = 1 << 63

func appendIntKey(dst []byte, n int64) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(n)^signBit)
}

func orderedBits(f float64) uint64 {
	switch {
	case math.IsNaN(f):
		return math.MaxUint64
	case f < 0:
		return ^math.Float64bits(f)
	}
	return math.Float64bits(f) | signBit
}

// appendTextKey writes a zero byte as 00 FF, and ends with 00 00.
func appendTextKey(dst []byte, s string) []byte {
	for {
		zero := strings.IndexByte(s, 0)
		if zero < 0 {
			return append(append(dst, s...), 0, 0)
		}
		dst = append(append(dst, s[:zero]...), 0, 0xff)
		s = s[zero+1:]
	}
}

// appendKey writes the sign, the exponent and the significant digits.
func (d Decimal) appendKey(dst []byte) []byte {
	const zeroKey = 0x80
	if !d.IsFinite() {
		return append(dst, byte(zeroKey+d.form))
	}
	sign := d.Sign()
	dst = append(dst, byte(zeroKey+sign))
	if sign == 0 {
		return dst
	}
	var buffer [20]byte
	digits := d.appendDigits(buffer[:0])
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(digits)-d.Scale()+maxDecimalScale))
	dst = append(append(dst, bytes.TrimRight(digits, "0")...), 0)
	if sign < 0 {
		for i := start; i < len(dst); i++ {
			dst[i] = ^dst[i]
		}
	}
	return dst
}
