package block

import (
	"encoding/binary"
	"math"
	"slices"

	"shoal/internal/system/simd"
)

// Extend is Encode for the readings of b followed by newer ones, at a cost that depends
// only on those. It reports false, and appends nothing, if they stray from b's lines by
// more than its widths can hold.
func (e *Encoder) Extend(dst []byte, b Block, times []int64, values []float64) (Header, []byte, bool) {
	held, added := int(b.Count), len(times)
	e.integers = slices.Grow(e.integers[:0], 2*added)[:2*added]
	ticks, integers := e.integers[:added], e.integers[added:]
	timeLine := int64(held)*int64(b.period) - int64(unpack(b.Payload, b.timeWidth, 0))
	valueLine := b.base + int64(held)*int64(b.step)
	fits := b.scaled() && toTicks(ticks, times, b.First, timeUnits[b.unit]) && toIntegers(integers, values, b.scale) == Exact &&
		within(ticks, timeLine, int64(b.period), b.timeWidth) && within(integers, valueLine, int64(b.step), b.valueWidth)
	if !fits {
		return Header{}, dst, false
	}
	h, start := *b.Header, len(dst)
	dst = packMore(dst, b.Payload, held, ticks, timeLine, int64(b.period), b.timeWidth)
	dst = packMore(dst, b.valueBits(), held, integers, valueLine, int64(b.step), b.valueWidth)

	spread, least, most := b.readTrailer()
	low, high := simd.Bounds(integers, 0)
	sum, squares := distances(integers)
	// Both means are taken from the same integer, so their gap loses no digits.
	gap := (float64(sum)/float64(added) - float64(b.total-integers[0]*int64(held))/float64(held)) / powersOfTen[b.scale]
	spread += h.spread(added, sum, squares) + gap*gap*float64(held*added)/float64(held+added)
	dst = appendTrailer(dst, &h, spread, min(least, low), max(most, high))
	h.Last, h.Count, h.Size = times[added-1], uint16(held+added), uint16(len(dst)-start)
	h.total += sum + integers[0]*int64(added)
	return h, dst, true
}

// within reports whether every number's distance from the line base + i*step fits a width.
func within(numbers []int64, base, step int64, width uint8) bool {
	var used uint64
	for _, number := range numbers {
		used |= uint64(number - base)
		base += step
	}
	return width <= loadBits && used <= math.MaxUint64>>(64-width)
}

// packMore appends the first held numbers of packed, and then more as pack would.
func packMore(dst, packed []byte, held int, numbers []int64, base, step int64, width uint8) []byte {
	bits := held * int(width)
	whole, filled := bits/8, uint(bits%8)
	word := binary.LittleEndian.Uint64(packed[whole:]) & (1<<filled - 1)
	return packAfter(append(dst, packed[:whole]...), word, filled, numbers, base, step, width)
}
