package block

import (
	"math"
	"math/bits"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/system/simd"
	"shoal/internal/values/wire"
)

// Encoder makes blocks. The zero Encoder is ready.
type Encoder struct {
	open     bool
	integers []int64
	packed   []byte
}

// Encode appends the payload of a block to dst. There must be from 1 to MaxCount
// readings, and their times must rise.
func (e *Encoder) Encode(dst []byte, times []int64, values []float64) (Header, []byte) {
	start := len(dst)
	h := Header{First: times[0], Last: times[len(times)-1], Count: uint16(len(times))}
	e.integers = slices.Grow(e.integers[:0], len(times))[:len(times)]
	dst = e.encodeTimes(dst, &h, times)
	if e.scale(&h, values) {
		dst = e.encodeScaled(dst, &h)
	} else {
		dst = e.encodeUnscaled(dst, &h, values)
	}
	h.Size = uint16(len(dst) - start)
	return h, dst
}

// EncodeOpen is Encode for a block that Extend may add to. It leaves room below the numbers as well as above.
func (e *Encoder) EncodeOpen(dst []byte, times []int64, values []float64) (Header, []byte) {
	e.open = true
	h, dst := e.Encode(dst, times, values)
	e.open = false
	return h, dst
}

func (e *Encoder) encodeTimes(dst []byte, h *Header, times []int64) []byte {
	ticks := e.integers
	switch {
	case toTicks(ticks, times, h.First, 1e6):
		h.unit = 2
	case toTicks(ticks, times, h.First, 1e4):
		h.unit = 3
	case toTicks(ticks, times, h.First, 1e3):
		h.unit = 1
	default:
		toTicks(ticks, times, h.First, 1)
	}
	if gaps := uint64(len(ticks) - 1); gaps > 0 {
		if period := (uint64(ticks[gaps]) + gaps/2) / gaps; period <= math.MaxUint32 {
			h.period = uint32(period)
		}
	}
	var base int64
	base, h.timeWidth = e.widen(frame(simd.Bounds(ticks, int64(h.period))))
	return pack(dst, ticks, base, int64(h.period), h.timeWidth)
}

// widen gives an open block's numbers a spare bit, unless they lie on their line. It is then encoded again half as often.
func (e *Encoder) widen(base int64, width uint8) (int64, uint8) {
	if !e.open || width == 0 || width >= loadBits {
		return base, width
	}
	return base - 1<<(width-1), width + 1
}

// toTicks counts units from the first time, and reports whether all counts are whole.
func toTicks(ticks, times []int64, first int64, unit uint64) bool {
	if uint64(times[len(times)-1]-first)%unit != 0 {
		return false
	}
	for i := simd.Ticks(ticks, times, first, uint32(unit)); i < len(times); i++ {
		elapsed := uint64(times[i] - first)
		if elapsed%unit != 0 {
			return false
		}
		ticks[i] = int64(elapsed / unit)
	}
	return true
}

// scale finds the fewest decimal places at which every value is an integer that
// gives back the same bits.
func (e *Encoder) scale(h *Header, values []float64) bool {
	for h.scale = 0; h.scale <= MaxDecimals; h.scale++ {
		if result := toIntegers(e.integers, values, h.scale); result != Inexact {
			return result == Exact
		}
	}
	return false
}

func toIntegers(integers []int64, values []float64, decimals uint8) Scaling {
	if _, result := Scale(values[0], decimals); result != Exact {
		return result
	}
	for i := simd.Scale(integers, values, powersOfTen[decimals&MaxDecimals]); i < len(values); i++ {
		var result Scaling
		integers[i], result = Scale(values[i], decimals)
		if result != Exact {
			return result
		}
	}
	return Exact
}

func (e *Encoder) encodeScaled(dst []byte, h *Header) []byte {
	integers := e.integers
	least, most := simd.Bounds(integers, 0)
	h.base, h.valueWidth = frame(least, most)
	if gaps := int64(len(integers) - 1); gaps > 0 {
		if step := (integers[gaps] - integers[0]) / gaps; step != 0 && step == int64(int32(step)) {
			if base, width := frame(simd.Bounds(integers, step)); width < h.valueWidth {
				h.base, h.step, h.valueWidth = base, int32(step), width
			}
		}
	}
	h.base, h.valueWidth = e.widen(h.base, h.valueWidth)
	sum, squares := distances(integers)
	h.total = sum + integers[0]*int64(len(integers))
	dst = pack(dst, integers, h.base, int64(h.step), h.valueWidth)
	return appendTrailer(dst, h, h.spread(len(integers), sum, squares), least, most)
}

// distances returns the sum and the sum of squares of the distances from the first integer.
func distances(integers []int64) (sum int64, squares float64) {
	for _, integer := range integers {
		distance := integer - integers[0]
		sum += distance
		squares += float64(distance) * float64(distance)
	}
	return sum, squares
}

// nudge is scale for values that need nudging.
func (e *Encoder) nudge(h *Header, values []float64) bool {
	result := Inexact
	for decimals := uint8(0); decimals <= MaxDecimals && result == Inexact; decimals++ {
		h.scale, result = nudgedScale+decimals, Exact
		for i := 0; i < len(values) && result == Exact; i++ {
			e.integers[i], result = nudge(values[i], decimals)
		}
	}
	return result == Exact
}

// shift takes the values' own bits as the integers, less the trailing zeros of them all.
func (e *Encoder) shift(h *Header, values []float64) {
	var used uint64
	for _, value := range values {
		used |= math.Float64bits(value)
	}
	shift := uint8(bits.TrailingZeros64(used) & 63)
	for i, value := range values {
		e.integers[i] = int64(math.Float64bits(value) >> shift)
	}
	h.scale = rawScale + shift
}

// encodeUnscaled stores values whose integers cannot be summed.
func (e *Encoder) encodeUnscaled(dst []byte, h *Header, values []float64) []byte {
	if !e.nudge(h, values) {
		e.shift(h, values)
	}
	integer := func(value float64) int64 {
		return e.integers[slices.IndexFunc(values, func(v float64) bool { return math.Float64bits(v) == math.Float64bits(value) })]
	}
	var all scan.Summary
	AddValues(&all, values, scan.NeedSum|scan.NeedSpread|scan.NeedExtremes)
	low, high := simd.Bounds(e.integers, 0)
	if h.base, h.valueWidth = frame(low, high); !e.open {
		h.base = low
	}
	h.total = int64(math.Float64bits(all.Sum))
	dst = pack(dst, e.integers, h.base, 0, h.valueWidth)
	return appendTrailer(dst, h, all.Spread, integer(all.Min), integer(all.Max))
}

// appendTrailer ends a payload with the rest of its summary. The spread's eight
// bytes are also the room that a load needs after the packed bits.
func appendTrailer(dst []byte, h *Header, spread float64, least, most int64) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendFloat(dst, spread), least-h.base), most-least)
}

func (b Block) readTrailer() (spread float64, least, most int64) {
	in := wire.NewReader(b.valueBits()[packedSize(int(b.Count), b.valueWidth):])
	spread, least = in.Float(), b.base+in.Int()
	return spread, least, least + in.Int()
}
