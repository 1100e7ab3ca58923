package types

import (
	"iter"
	"math"
	"slices"
	"strings"
	"unsafe"

	"shoal/internal/values/wire"
)

// Kind is how a Value is represented. Several types can share one. The numbers
// are part of the stored format.
type Kind uint8

// The kinds. Those from KindBool to KindTimestamp are one integer.
const (
	KindNull      Kind = iota
	KindBool           // 0 or 1
	KindInt            // integers of every width, and OIDs
	KindDate           // days since 1970-01-01
	KindTime           // microseconds since midnight
	KindTimestamp      // microseconds since 1970-01-01, with or without time zone
	KindFloat          // a real is held as the float64 that equals it
	KindText           // every string type, and bytea
	KindNumeric
	KindInterval
	KindArray
)

// The dates and timestamps -infinity and infinity.
const (
	MinusInfinity int64 = math.MinInt64
	Infinity      int64 = math.MaxInt64
)

// Value is one SQL value. The zero Value is NULL.
//
// Values that are == are identical, which is stricter than Equal: it tells 1.0
// from 1.00, and 0 from -0. An accessor is meaningful only for the kinds it names.
type Value struct {
	// text is a string, the magnitude of a large numeric, or the encoded elements
	// of an array.
	text string
	// word is an integer, the bits of a float, the coefficient of a small numeric,
	// the microseconds of an interval, or the length of an array.
	word int64
	// extra is the days of an interval, or the form of a numeric.
	extra int32
	// tag is the Kind in its low byte. The rest is the months of an interval, or
	// the scale of a numeric.
	tag int32
}

const kindBits = 8

// Null returns NULL.
func Null() Value { return Value{} }

// NewBool returns a boolean.
func NewBool(b bool) Value {
	if b {
		return NewInteger(KindBool, 1)
	}
	return NewInteger(KindBool, 0)
}

// NewInteger returns a value of one of the kinds that are one integer.
func NewInteger(kind Kind, n int64) Value { return Value{word: n, tag: int32(kind)} }

// NewInt returns an integer of any width, or an OID.
func NewInt(n int64) Value { return NewInteger(KindInt, n) }

// NewDate returns the date that is days after 1970-01-01.
func NewDate(days int64) Value { return NewInteger(KindDate, days) }

// NewTime returns the time of day that is micros after midnight.
func NewTime(micros int64) Value { return NewInteger(KindTime, micros) }

// NewTimestamp returns a timestamp or timestamptz, given in Unix microseconds.
func NewTimestamp(micros int64) Value { return NewInteger(KindTimestamp, micros) }

// NewFloat returns a double precision or real.
func NewFloat(f float64) Value {
	return Value{word: int64(math.Float64bits(f)), tag: int32(KindFloat)}
}

// NewText returns a string of any string type, or a bytea.
func NewText(s string) Value { return Value{text: s, tag: int32(KindText)} }

// NewArray returns an array of values that are not arrays. It does not keep elems.
func NewArray(elems []Value) Value { return CollectArray(slices.Values(elems)) }

// CollectArray is NewArray for elements that need not be in memory together.
func CollectArray(elems iter.Seq[Value]) Value {
	var encoded []byte
	var count int64
	for elem := range elems {
		encoded, count = AppendValue(encoded, elem), count+1
	}
	return Value{text: string(encoded), word: count, tag: int32(KindArray)}
}

// NewTextArray returns an array of strings.
func NewTextArray(texts []string) Value {
	elems := make([]Value, len(texts))
	for i, text := range texts {
		elems[i] = NewText(text)
	}
	return NewArray(elems)
}

// Kind returns how v is represented.
func (v Value) Kind() Kind { return Kind(v.tag) }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.tag == 0 }

// Bool returns a boolean. It is false for NULL.
func (v Value) Bool() bool { return v.word != 0 }

// Int returns a boolean, integer, date, time or timestamp as its integer.
func (v Value) Int() int64 { return v.word }

// Float returns a double precision or real.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v.word)) }

// Text returns a string or bytea.
func (v Value) Text() string { return v.text }

// Len returns the number of an array's elements.
func (v Value) Len() int { return int(v.word) }

// Elements decodes an array's elements into a new slice.
func (v Value) Elements() []Value {
	r := wire.NewReader([]byte(v.text))
	elems := make([]Value, v.word)
	for i := range elems {
		elems[i] = ReadValue(&r)
	}
	return elems
}

// Chunks decodes an array's elements up to size at a time. Each slice is valid until the next.
func (v Value) Chunks(size int) iter.Seq[[]Value] {
	return func(yield func([]Value) bool) {
		r, elems := wire.NewReader([]byte(v.text)), make([]Value, min(v.Len(), size))
		for left := v.Len(); left > 0; left -= size {
			elems = elems[:min(left, size)]
			for i := range elems {
				elems[i] = ReadValue(&r)
			}
			if !yield(elems) {
				return
			}
		}
	}
}

// Clone returns v in memory of its own.
func (v Value) Clone() Value {
	v.text = strings.Clone(v.text)
	return v
}

// Footprint returns about how many bytes of memory v holds.
func (v Value) Footprint() int { return 32 + len(v.text) }

// WrittenBytes returns about how long v is as text, not counting escapes or a few bytes for a short value.
func (v Value) WrittenBytes() int {
	const elementBytes = 16
	switch v.Kind() {
	case KindNumeric:
		return 3*len(v.text) + int(v.tag>>kindBits)
	case KindArray:
		return elementBytes*v.Len() + len(v.text) + v.sumNumerics(Value.WrittenBytes)
	default:
		return len(v.text)
	}
}

// Expansion returns the bytes of v that count toward MaxExpansion: those of its numerics.
func (v Value) Expansion() int {
	switch v.Kind() {
	case KindNumeric:
		return len(v.text)
	case KindArray:
		return v.sumNumerics(Value.Expansion)
	default:
		return 0
	}
}

// sumNumerics adds up a measure of an array's elements, if they are numerics.
func (v Value) sumNumerics(measure func(Value) int) (sum int) {
	r := wire.NewReader(unsafe.Slice(unsafe.StringData(v.text), len(v.text)))
	for range v.Len() {
		elem := ReadValue(&r)
		if !elem.IsNull() && elem.Kind() != KindNumeric {
			break
		}
		sum += measure(elem)
	}
	return sum
}

// RowFootprint returns about how much memory some values take.
func RowFootprint(row []Value) (size int) {
	for _, value := range row {
		size += value.Footprint()
	}
	return size
}
