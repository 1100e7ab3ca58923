// Package wire reads and writes the fields of binary messages and records.
//
// Writers append to a slice. A Reader never panics on damaged input: its first
// failure sticks, later reads return zero, and Err reports it. A Reader belongs
// to one goroutine.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed means that a message was cut short or held an impossible field.
var ErrMalformed = errors.New("malformed message")

// AppendUint appends v in one to ten bytes.
func AppendUint[U ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](dst []byte, v U) []byte {
	return binary.AppendUvarint(dst, uint64(v))
}

// AppendInt appends a signed v in one to ten bytes.
func AppendInt(dst []byte, v int64) []byte { return binary.AppendVarint(dst, v) }

// AppendFixed appends v in eight bytes.
func AppendFixed(dst []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(dst, v) }

// AppendFloat appends the exact bits of v.
func AppendFloat(dst []byte, v float64) []byte { return AppendFixed(dst, math.Float64bits(v)) }

// AppendBool appends v in one byte.
func AppendBool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendBytes appends v after its length.
func AppendBytes[S ~string | ~[]byte](dst []byte, v S) []byte {
	return append(AppendUint(dst, len(v)), v...)
}

// Reader reads fields in the order that they were appended.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Err returns the first failure, if any.
func (r *Reader) Err() error { return r.err }

// End is Err for a reader that has read all the fields it knows. Any further byte is a failure.
func (r *Reader) End() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.err
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.err = nil, ErrMalformed }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Uint reads what AppendUint wrote.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads what AppendInt wrote.
func (r *Reader) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count reads the length of a list whose items take at least one byte each, so
// a damaged length cannot cause a huge allocation.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Take reads n bytes. The result aliases the input, and is nil on failure.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Fixed reads what AppendFixed wrote.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Float reads what AppendFloat wrote.
func (r *Reader) Float() float64 { return math.Float64frombits(r.Fixed()) }

// Bytes reads what AppendBytes wrote. The result aliases the input.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Text reads a copy of what AppendBytes wrote.
func (r *Reader) Text() string { return string(r.Bytes()) }
