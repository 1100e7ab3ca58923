package types

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// binaryEpoch is 2000-01-01, from which the binary formats count.
const binaryEpoch = 10957

// The sign field of a binary numeric.
const (
	binaryPositive      = 0x0000
	binaryNegative      = 0x4000
	binaryNaN           = 0xc000
	binaryInfinity      = 0xd000
	binaryMinusInfinity = 0xf000
)

var binarySigns = map[decimalForm]int64{formNaN: binaryNaN, formInfinity: binaryInfinity, formMinusInfinity: binaryMinusInfinity}

// AppendBinary appends PostgreSQL's binary form of v, a value of type t that is not NULL.
func AppendBinary(dst []byte, t Type, v Value) []byte {
	if t == JSONB {
		dst = append(dst, jsonbVersion...)
	}
	switch v.Kind() {
	case KindBool, KindInt, KindTime:
		return appendSized(dst, t.Size(), v.word)
	case KindFloat:
		if t == Float4 {
			return appendSized(dst, 4, int64(math.Float32bits(float32(v.Float()))))
		}
		return appendSized(dst, 8, v.word)
	case KindDate:
		if !IsFinite(v.word) {
			return appendSized(dst, 4, v.word>>32)
		}
		return appendSized(dst, 4, v.word-binaryEpoch)
	case KindTimestamp:
		if !IsFinite(v.word) {
			return appendSized(dst, 8, v.word)
		}
		return appendSized(dst, 8, v.word-binaryEpoch*Day)
	case KindInterval:
		d := v.Interval()
		return appendSized(appendSized(dst, 8, d.Micros), 4, int64(d.Days), int64(d.Months))
	case KindNumeric:
		return v.Numeric().appendBinary(dst)
	case KindArray:
		return appendBinaryArray(dst, t.Elem(), t.LowerBound(), v.Elements())
	default:
		if t == Char && v.text == "" {
			return append(dst, 0)
		}
		if t == UUID {
			return appendBinaryUUID(dst, v)
		}
		return append(dst, v.text...)
	}
}

// appendSized appends big-endian integers of size bytes each.
func appendSized(dst []byte, size int16, numbers ...int64) []byte {
	for _, n := range numbers {
		var buffer [8]byte
		binary.BigEndian.PutUint64(buffer[:], uint64(n))
		dst = append(dst, buffer[8-size:]...)
	}
	return dst
}

// readSized reads a signed integer that appendSized wrote.
func readSized(r *wire.Reader, size int16) int64 {
	var buffer [8]byte
	copy(buffer[:], r.Take(int(size)))
	return int64(binary.BigEndian.Uint64(buffer[:])) >> (64 - 8*size)
}

func (d Decimal) appendBinary(dst []byte) []byte {
	if !d.IsFinite() || d.Sign() == 0 {
		return appendSized(dst, 2, 0, 0, binarySigns[d.form], int64(d.scale))
	}
	sign := int64(binaryPositive)
	if d.Sign() < 0 {
		sign = binaryNegative
	}
	var buffer [32]byte
	digits := d.appendDigits(buffer[:0])
	weight, rest := FloorDivide(int64(len(digits)-1-d.Scale()), groupDigits)
	digits = bytes.TrimRight(digits, "0")
	leading := groupDigits - 1 - int(rest)
	groups := (leading + len(digits) + groupDigits - 1) / groupDigits
	dst = appendSized(dst, 2, int64(groups), weight, sign, int64(d.scale))
	for group := range groups {
		var n int64
		for i := group*groupDigits - leading; i < (group+1)*groupDigits-leading; i++ {
			n *= 10
			if 0 <= i && i < len(digits) {
				n += int64(digits[i] - '0')
			}
		}
		dst = appendSized(dst, 2, n)
	}
	return dst
}

func appendBinaryArray(dst []byte, elemType Type, lowerBound int64, elems []Value) []byte {
	if len(elems) == 0 {
		return appendSized(dst, 4, 0, 0, int64(elemType))
	}
	hasNullsAt := len(dst) + 7
	dst = appendSized(dst, 4, 1, 0, int64(elemType), int64(len(elems)), lowerBound)
	for _, elem := range elems {
		dst = appendSized(dst, 4, -1)
		if elem.IsNull() {
			dst[hasNullsAt] = 1
			continue
		}
		start := len(dst)
		dst = AppendBinary(dst, elemType, elem)
		binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	}
	return dst
}

// ParseBinary reads PostgreSQL's binary form of a value of type t. The result shares
// no memory with data.
func ParseBinary(t Type, data []byte) (Value, error) {
	r := wire.NewReader(data)
	v, err := readBinary(&r, t)
	if r.Err() != nil || err == nil && r.Len() > 0 {
		return Value{}, sqlstate.Errorf(pgerrcode.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t)
	}
	return v, err
}

func readBinary(r *wire.Reader, t Type) (Value, error) {
	switch t.Kind() {
	case KindBool:
		return NewBool(r.Bool()), nil
	case KindInt:
		if t == OID {
			return NewInt(int64(uint32(readSized(r, 4)))), nil
		}
		return NewInt(readSized(r, t.Size())), nil
	case KindFloat:
		if t == Float4 {
			return NewFloat(float64(math.Float32frombits(uint32(readSized(r, 4))))), nil
		}
		return NewFloat(math.Float64frombits(uint64(readSized(r, 8)))), nil
	case KindDate, KindTime, KindTimestamp:
		n, err := fromBinaryDateTime(t, readSized(r, t.Size()))
		return NewInteger(t.Kind(), n), err
	case KindInterval:
		micros, days, months := readSized(r, 8), readSized(r, 4), readSized(r, 4)
		d, err := NewDuration(months, days, micros)
		return NewInterval(d), err
	case KindNumeric:
		d, err := readBinaryDecimal(r)
		return NewNumeric(d), err
	case KindArray:
		return readBinaryArray(r, t.Elem(), t.LowerBound())
	case KindText:
		if t == UUID {
			var data [UUIDBytes]byte
			copy(data[:], r.Take(UUIDBytes))
			return NewUUID(data), nil
		}
		text := string(r.Take(r.Len()))
		if t.holdsBytes() {
			return NewText(text), nil
		}
		if t == JSONB {
			// Any other version fails as JSON.
			text = strings.TrimPrefix(text, jsonbVersion)
		}
		if t == Char {
			text = strings.TrimSuffix(text, "\x00")
		}
		return parseString(t, text)
	default:
		return Value{}, sqlstate.NotSupported("input of %s", t)
	}
}

func fromBinaryDateTime(t Type, n int64) (int64, error) {
	switch {
	case t == Time && (n < 0 || n > Day):
		return 0, OutOfRange(Time)
	case t == Time || !IsFinite(n):
		return n, nil
	case t != Date:
		// A sum that wraps round is out of range too.
		return CheckTimestamp(n + binaryEpoch*Day)
	case n == math.MaxInt32:
		return Infinity, nil
	case n == math.MinInt32:
		return MinusInfinity, nil
	}
	return CheckDate(n + binaryEpoch)
}

func readBinaryDecimal(r *wire.Reader) (Decimal, error) {
	groups, weight, sign, scale := readSized(r, 2)&0xffff, readSized(r, 2), readSized(r, 2)&0xffff, readSized(r, 2)
	var digits []byte
	for i := int64(0); i < groups && r.Err() == nil; i++ {
		group := readSized(r, 2)
		if group < 0 || group >= powersOfTen[groupDigits] {
			r.Fail()
		}
		digits = appendPadded(digits, max(group, 0), groupDigits)
	}
	for form, special := range binarySigns {
		if sign == special {
			return Decimal{form: form}, nil
		}
	}
	if sign != binaryPositive && sign != binaryNegative || scale < 0 || scale > maxDecimalScale || r.Err() != nil {
		r.Fail()
		return Decimal{}, nil
	}
	// Digits beyond the stated scale are dropped.
	kept := (weight+1)*groupDigits + scale
	digits = digits[:max(min(int64(len(digits)), kept), 0)]
	zeros := strings.Repeat("0", int(max(kept-int64(len(digits)), 0)))
	return decimalFromDigits(sign == binaryNegative, strings.TrimLeft(string(digits), "0"), zeros, int(scale))
}

func readBinaryArray(r *wire.Reader, elemType Type, start int64) (Value, error) {
	dimensions, _, sent := readSized(r, 4), readSized(r, 4), Type(readSized(r, 4))
	switch {
	case dimensions > 1:
		return Value{}, multidimensional()
	case sent != elemType:
		return Value{}, sqlstate.Errorf(pgerrcode.DatatypeMismatch, "binary data has array element type %s instead of %s", sent, elemType)
	case dimensions <= 0:
		return NewArray(nil), nil
	}
	count, lowerBound := readSized(r, 4), readSized(r, 4)
	if lowerBound != start && count != 0 {
		return Value{}, sqlstate.NotSupported("an array that does not start at %d", start)
	}
	if count > maxArrayLength {
		return Value{}, errLongArray()
	}
	var elems []Value
	room := r.Len() + MaxExpansion
	for i := int64(0); i < count && r.Err() == nil; i++ {
		var elem Value
		if length := readSized(r, 4); length != -1 {
			var err error
			if elem, err = ParseBinary(elemType, r.Take(int(length))); err != nil {
				return Value{}, err
			}
		}
		elems = append(elems, elem)
		if room -= len(elem.text); room < 0 {
			return Value{}, ErrExpansion()
		}
	}
	return NewArray(elems), nil
}
