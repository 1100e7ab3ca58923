package block

import (
	"slices"

	"shoal/internal/system/simd"
	"shoal/internal/values/wire"
)

// AppendDecimals appends some values, packed as a block's are, if they are all short decimals. It leaves out their count.
func (e *Encoder) AppendDecimals(dst []byte, values []float64) (_ []byte, ok bool) {
	var h Header
	if e.integers = slices.Grow(e.integers[:0], len(values))[:len(values)]; !e.scale(&h, values) {
		return dst, false
	}
	low, high := simd.Bounds(e.integers, 0)
	width := widthFor(uint64(high - low))
	dst = pack(wire.AppendInt(append(dst, h.scale, width), low), e.integers, low, 0, width)
	return append(dst, make([]byte, loadBytes)...), true
}

// ReadDecimals fills values with what AppendDecimals wrote.
func ReadDecimals(in *wire.Reader, values []float64) {
	h := Header{scale: in.Byte() & MaxDecimals, valueWidth: in.Byte(), base: in.Int()}
	if packed := in.Take(packedSize(len(values), h.valueWidth) + loadBytes); in.Err() == nil && validWidth(h.valueWidth) {
		Block{&h, packed}.DecodeValues(0, values)
	} else {
		in.Fail()
	}
}
