package block

import (
	"encoding/binary"
	"math"
	"slices"

	"shoal/internal/contract/scan"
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
	fits := toTicks(ticks, times, b.First, timeUnits[b.unit]) && b.integers(integers, values) &&
		within(ticks, timeLine, int64(b.period), b.timeWidth) && within(integers, valueLine, int64(b.step), b.valueWidth)
	if !fits {
		return Header{}, dst, false
	}
	h, start := *b.Header, len(dst)
	dst = packMore(dst, b.Payload, held, ticks, timeLine, int64(b.period), b.timeWidth)
	dst = packMore(dst, b.valueBits(), held, integers, valueLine, int64(b.step), b.valueWidth)

	if !b.scaled() {
		dst = b.extendUnscaled(dst, &h, integers, values)
	} else {
		dst = b.extendScaled(dst, &h, integers)
	}
	h.Last, h.Count, h.Size = times[added-1], uint16(held+added), uint16(len(dst)-start)
	return h, dst, true
}

// integers converts more values as the block's own were. It reports false if that would change one, or if the summary would lose digits.
func (b Block) integers(integers []int64, values []float64) bool {
	if b.scaled() {
		return toIntegers(integers, values, b.scale) == Exact
	}
	// Squares of values below this cannot overflow.
	const largest = 1e150
	for i, value := range values {
		if b.scale < rawScale {
			integers[i], _ = nudge(value, b.scale)
		} else {
			integers[i] = int64(math.Float64bits(value) >> (b.scale - rawScale))
		}
		if math.Float64bits(b.unscaledValue(integers[i])) != math.Float64bits(value) || !(math.Abs(value) < largest) {
			return false
		}
	}
	// The mean is known only to its last digits, which must not matter beside the values' deviation.
	const leastDeviation = 1e-5
	spread, _, _ := b.readTrailer()
	return math.Abs(b.Sum()) < largest && (b.valueWidth == 0 || math.Sqrt(spread*float64(b.Count)) > leastDeviation*math.Abs(b.Sum()))
}

// extendUnscaled appends the trailer of b with more values, and gives h their sum too.
func (b Block) extendUnscaled(dst []byte, h *Header, integers []int64, values []float64) []byte {
	spread, least, most := b.readTrailer()
	all, sum, low, high := scan.Summary{Count: int64(b.Count), Sum: b.Sum(), Spread: spread}, b.Sum(), b.value(least), b.value(most)
	for i, value := range values {
		if sum += value; value < low {
			low, least = value, integers[i]
		} else if value > high {
			high, most = value, integers[i]
		}
	}
	if b.valueWidth > 0 {
		AddValues(&all, values, scan.NeedSum|scan.NeedSpread)
	}
	h.total = int64(math.Float64bits(sum))
	return appendTrailer(dst, h, all.Spread, least, most)
}

// extendScaled is extendUnscaled for integers that can be summed.
func (b Block) extendScaled(dst []byte, h *Header, integers []int64) []byte {
	held, added := int(b.Count), len(integers)
	spread, least, most := b.readTrailer()
	low, high := simd.Bounds(integers, 0)
	sum, squares := distances(integers)
	// Both means are taken from the same integer, so their gap loses no digits.
	gap := (float64(sum)/float64(added) - float64(b.total-integers[0]*int64(held))/float64(held)) / powersOfTen[b.scale]
	spread += h.spread(added, sum, squares) + gap*gap*float64(held*added)/float64(held+added)
	h.total += sum + integers[0]*int64(added)
	return appendTrailer(dst, h, spread, min(least, low), max(most, high))
}

// within reports whether every number's distance from the line base + i*step fits a width.
func within(numbers []int64, base, step int64, width uint8) bool {
	var used uint64
	for _, number := range numbers {
		used |= uint64(number - base)
		base += step
	}
	return used <= math.MaxUint64>>(64-width)
}

// packMore appends the first held numbers of packed, and then more as pack would.
func packMore(dst, packed []byte, held int, numbers []int64, base, step int64, width uint8) []byte {
	bits := held * int(width)
	whole, filled := bits/8, uint(bits%8)
	word := binary.LittleEndian.Uint64(packed[whole:]) & (1<<filled - 1)
	return packAfter(append(dst, packed[:whole]...), word, filled, numbers, base, step, width)
}
