package block

import (
	"slices"

	"shoal/internal/system/simd"
)

// Mixed is readings of many sensors, packed as a block's are. It is kept only in memory, and has no
// summary. The readings may come in any order, and take least room if their times nearly rise.
type Mixed struct {
	header  Header
	payload []byte
}

// MaxMixed is the most readings that a Mixed holds.
const MaxMixed = 1<<16 - 1

// Mix packs up to MaxMixed readings, whose times are less than 1<<62 apart.
func (e *Encoder) Mix(times []int64, values []float64) Mixed {
	if len(times) == 0 {
		return Mixed{}
	}
	h := Header{First: times[0], Count: uint16(len(times))}
	e.integers = slices.Grow(e.integers[:0], len(times))[:len(times)]
	ticks := e.integers
	if earliest, _ := simd.Bounds(times, 0); toTicks(ticks, times, earliest, 1e3) {
		h.unit = 1
	} else {
		toTicks(ticks, times, earliest, 1)
	}
	h.period = uint32(min(ticks[len(ticks)-1]/int64(len(ticks)), 1<<31))
	low, high := simd.Bounds(ticks, int64(h.period))
	h.timeWidth = widthFor(uint64(high - low))
	e.packed = pack(e.packed[:0], ticks, low, int64(h.period), h.timeWidth)
	if !e.scale(&h, values) && !e.nudge(&h, values) {
		e.shift(&h, values)
	}
	low, high = simd.Bounds(e.integers, 0)
	h.base, h.valueWidth = low, widthFor(uint64(high-low))
	e.packed = pack(e.packed, e.integers, low, 0, h.valueWidth)
	payload := make([]byte, len(e.packed)+loadBytes)
	copy(payload, e.packed)
	return Mixed{h, payload}
}

// Bytes returns the size of the packed readings.
func (m *Mixed) Bytes() int { return len(m.payload) }

// DecodeTimes fills times, which must not be empty, with those of the readings from position i on.
func (m *Mixed) DecodeTimes(i int, times []int64) { Block{&m.header, m.payload}.DecodeTimes(i, times) }

// DecodeValues is DecodeTimes for values.
func (m *Mixed) DecodeValues(i int, values []float64) {
	Block{&m.header, m.payload}.DecodeValues(i, values)
}

// TimeBytes returns the memory that holds the times from position i up to j.
func (m *Mixed) TimeBytes(i, j int) []byte { return packedBytes(m.payload, m.header.timeWidth, i, j) }

// ValueBytes is TimeBytes for values.
func (m *Mixed) ValueBytes(i, j int) []byte {
	return packedBytes(Block{&m.header, m.payload}.valueBits(), m.header.valueWidth, i, j)
}

func packedBytes(packed []byte, width uint8, i, j int) []byte {
	return packed[i*int(width)/8 : packedSize(j, width)]
}
