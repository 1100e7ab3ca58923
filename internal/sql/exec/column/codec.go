package column

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"shoal/internal/storage/block"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// mostRepeatedRows bounds what a damaged count can make Decode allocate.
const mostRepeatedRows = 1 << 20

// Encode appends v's rows. The reader must know their kind and number.
//
// A flag says whether a byte for each row follows, which is 1 for NULL. Integers are
// then differences from the row before, with a count for each run of zeros, and floats their bits. Strings are all their
// bytes, and then each one's length plus one, or 0 and a count of rows that repeat the one before.
func Encode(dst []byte, v *types.Vector) []byte {
	dst = wire.AppendBool(dst, len(v.Nulls) != 0)
	for _, null := range v.Nulls {
		dst = wire.AppendBool(dst, null)
	}
	switch v.Kind.Layout() {
	case types.LayoutInts:
		dst = encodeInts(dst, v.Ints)
	case types.LayoutFloats:
		dst = encodeFloats(dst, v.Floats)
	case types.LayoutStrings:
		dst = encodeStrings(dst, v.Strings)
	default:
		for _, value := range v.Values {
			dst = types.AppendValue(dst, value)
		}
	}
	return dst
}

// manyFloats are worth packing. A flag then says whether they are.
const manyFloats = 128

var packers = sync.Pool{New: func() any { return new(block.Encoder) }}

func encodeFloats(dst []byte, values []float64) []byte {
	if len(dst)+8*len(values) >= cap(dst) {
		// Appending would grow a long page by only a quarter.
		dst = slices.Grow(dst, max(8*len(values)+1, len(dst)))
	}
	if len(values) >= manyFloats {
		packer := packers.Get().(*block.Encoder)
		defer packers.Put(packer)
		if packed, ok := packer.AppendDecimals(wire.AppendBool(dst, true), values); ok {
			return packed
		}
		dst = wire.AppendBool(dst, false)
	}
	start := len(dst)
	dst = dst[:start+8*len(values)]
	for i, value := range values {
		binary.LittleEndian.PutUint64(dst[start+8*i:], math.Float64bits(value))
	}
	return dst
}

func decodeFloats(r *wire.Reader, values []float64) {
	if len(values) >= manyFloats && r.Bool() {
		block.ReadDecimals(r, values)
		return
	}
	data := r.Take(8 * len(values))
	for i := range len(data) / 8 {
		values[i] = math.Float64frombits(binary.LittleEndian.Uint64(data[8*i:]))
	}
}

// encodeInts writes each one's difference from the last. A 0 is followed by how many more of those there are.
func encodeInts(dst []byte, values []int64) []byte {
	for last := int64(0); len(values) > 0; {
		n := 1
		if dst = wire.AppendInt(dst, values[0]-last); values[0] == last {
			if len(values) > 1 && values[1] == last {
				n = simd.RunLength(values)
			}
			dst = wire.AppendUint(dst, n-1)
		}
		last, values = values[0], values[n:]
	}
	return dst
}

func decodeInts(r *wire.Reader, values []int64) {
	for i, last := 0, int64(0); i < len(values); i++ {
		difference := r.Int()
		last += difference
		if values[i] = last; difference != 0 {
			continue
		}
		repeats := r.Uint()
		if repeats >= uint64(len(values)-i) {
			r.Fail()
			return
		}
		i = len(Extended(values[:i], i+1+int(repeats), last)) - 1
	}
}

func encodeStrings(dst []byte, values []string) []byte {
	dst = wire.AppendFixed(dst, 0)
	start := len(dst)
	for rest := values; len(rest) > 0; rest = rest[equalStrings(rest):] {
		dst = append(dst, rest[0]...)
	}
	binary.LittleEndian.PutUint64(dst[start-8:], uint64(len(dst)-start))
	for len(values) > 0 {
		n := equalStrings(values)
		if dst = wire.AppendUint(dst, len(values[0])+1); n > 1 {
			dst = wire.AppendUint(append(dst, 0), n-1)
		}
		values = values[n:]
	}
	return dst
}

// equalStrings returns how many of the first values are equal.
func equalStrings(values []string) int {
	n := 1
	for n < len(values) && values[n] == values[0] {
		n += simd.RunLength(values[n:])
	}
	return n
}

// Decode sets v, which has its kind already, to the n rows that Encode wrote. They
// share no memory with the input.
func Decode(r *wire.Reader, v *types.Vector, n int) {
	Truncate(v)
	if r.Bool() {
		for _, null := range r.Take(n) {
			v.Nulls = append(v.Nulls, null != 0)
		}
	}
	// A batch of strings or numbers can take far less than a byte for each.
	if n > r.Len() && (v.Kind.Layout() == types.LayoutValues || n > mostRepeatedRows) {
		r.Fail()
		return
	}
	switch v.Kind.Layout() {
	case types.LayoutInts:
		v.Ints = Resized(v.Ints, n)
		decodeInts(r, v.Ints)
	case types.LayoutFloats:
		v.Floats = Resized(v.Floats, n)
		decodeFloats(r, v.Floats)
	case types.LayoutStrings:
		v.Strings = Resized(v.Strings, n)
		decodeStrings(r, v.Strings)
	default:
		for range n {
			v.Values = append(v.Values, types.ReadValue(r))
		}
	}
}

func decodeStrings(r *wire.Reader, values []string) {
	text, last := string(r.Take(int(r.Fixed()))), ""
	for i := 0; i < len(values); {
		switch length := r.Uint(); {
		case length > uint64(len(text))+1:
			r.Fail()
		case length > 0:
			last, text = text[:length-1], text[length-1:]
			values[i], i = last, i+1
		default:
			repeats := r.Uint()
			if repeats == 0 || repeats > uint64(len(values)-i) {
				r.Fail()
				return
			}
			i = len(Extended(values[:i], i+int(repeats), last))
		}
	}
}
