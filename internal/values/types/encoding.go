package types

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"shoal/internal/values/wire"
)

// AppendValue appends v's kind and exact contents.
func AppendValue(dst []byte, v Value) []byte {
	dst = append(dst, byte(v.Kind()))
	switch v.Kind() {
	case KindNull:
		return dst
	case KindFloat:
		return wire.AppendFixed(dst, uint64(v.word))
	case KindText:
		return wire.AppendBytes(dst, v.text)
	case KindNumeric:
		d := v.Numeric()
		dst = wire.AppendUint(wire.AppendInt(dst, int64(d.form)), d.Scale())
		if d.form == formSmall {
			return wire.AppendInt(dst, d.small)
		}
		return wire.AppendBytes(dst, d.magnitude)
	case KindInterval:
		d := v.Interval()
		return wire.AppendInt(wire.AppendInt(wire.AppendInt(dst, int64(d.Months)), int64(d.Days)), d.Micros)
	case KindArray:
		return append(wire.AppendUint(dst, v.Len()), v.text...)
	default:
		return wire.AppendInt(dst, v.word)
	}
}

// ReadValue reads what AppendValue wrote. The result shares no memory with the input.
func ReadValue(r *wire.Reader) Value {
	kind := Kind(r.Byte())
	if kind != KindArray {
		return readScalar(r, kind)
	}
	// An array holds its elements as they are encoded, so they need only be checked.
	count := r.Count()
	elems := *r
	for range count {
		if kind := Kind(r.Byte()); kind == KindText {
			r.Bytes()
		} else {
			readScalar(r, kind)
		}
	}
	if r.Err() != nil {
		return NewArray(nil)
	}
	return Value{text: string(elems.Take(elems.Len() - r.Len())), word: int64(count), tag: int32(KindArray)}
}

// CutText returns the text that some of AppendValue's bytes start with, uncopied, and what follows it. It reports
// false for a value of another kind, or a malformed one.
func CutText(data []byte) (text, rest []byte, isText bool) {
	if len(data) < 2 || Kind(data[0]) != KindText {
		return nil, data, false
	}
	length, n := binary.Uvarint(data[1:])
	if n <= 0 || length > uint64(len(data)-1-n) {
		return nil, data, false
	}
	return data[1+n:][:length], data[1+n:][length:], true
}

// CutValue is ReadValue for the start of some bytes, and also returns what follows.
func CutValue(data []byte) (_ Value, rest []byte, _ error) {
	r := wire.NewReader(data)
	value := ReadValue(&r)
	return value, data[len(data)-r.Len():], r.Err()
}

// SkipValue is CutValue without the value.
func SkipValue(data []byte) (rest []byte, err error) {
	_, rest, isText := CutText(data)
	if !isText {
		_, rest, err = CutValue(data)
	}
	return rest, err
}

// AppendArgument is AppendValue for a message between nodes. It gives an array its length in bytes, so
// that a long one can be read without a look at each element.
func AppendArgument(dst []byte, v Value) []byte {
	if v.Kind() != KindArray {
		return AppendValue(dst, v)
	}
	return wire.AppendBytes(wire.AppendUint(append(dst, byte(KindArray)), v.Len()), v.text)
}

// ReadArgument reads what AppendArgument wrote. The result shares no memory with the input.
func ReadArgument(r *wire.Reader) Value {
	kind := Kind(r.Byte())
	if kind != KindArray {
		return readScalar(r, kind)
	}
	count := r.Count()
	return Value{text: r.Text(), word: int64(count), tag: int32(KindArray)}
}

func readScalar(r *wire.Reader, kind Kind) Value {
	switch kind {
	case KindNull:
		return Value{}
	case KindBool, KindInt, KindDate, KindTime, KindTimestamp:
		return NewInteger(kind, r.Int())
	case KindFloat:
		return NewFloat(r.Float())
	case KindText:
		return NewText(r.Text())
	case KindNumeric:
		return NewNumeric(readDecimal(r))
	case KindInterval:
		return NewInterval(Duration{Months: int32(r.Int()), Days: int32(r.Int()), Micros: r.Int()})
	default:
		r.Fail()
		return Value{}
	}
}

func readDecimal(r *wire.Reader) Decimal {
	form, scale := decimalForm(r.Int()), r.Uint()
	if form < formMinusInfinity || form > formNaN || scale > maxDecimalScale {
		r.Fail()
		return Decimal{}
	}
	if form == formSmall {
		return NewDecimal(r.Int(), int(scale))
	}
	return Decimal{magnitude: r.Text(), form: form, scale: int32(scale)}
}

// AppendRow appends a list of values after their count.
func AppendRow(dst []byte, row []Value) []byte {
	dst = wire.AppendUint(dst, len(row))
	for _, v := range row {
		dst = AppendValue(dst, v)
	}
	return dst
}

// ReadRow reads what AppendRow wrote, and appends the values to dst.
func ReadRow(r *wire.Reader, dst []Value) []Value {
	count := r.Count()
	dst = slices.Grow(dst, count)
	for range count {
		dst = append(dst, ReadValue(r))
	}
	return dst
}

// MarshalBinary lets encoding/gob carry values.
func (v Value) MarshalBinary() ([]byte, error) { return AppendValue(nil, v), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (v *Value) UnmarshalBinary(data []byte) error {
	r := wire.NewReader(data)
	*v = ReadValue(&r)
	return r.Err()
}

// MarshalText lets encoding/json carry values, as AppendValue's bytes in Base64.
func (v Value) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, AppendValue(nil, v)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (v *Value) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return v.UnmarshalBinary(data)
}
