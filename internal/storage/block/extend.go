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
	if !b.ticksWithin(ticks, times, timeLine) || !b.integersWithin(integers, values, valueLine) {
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

// ticksWithin converts more times as the block's own were. It reports whether all are whole, and fit its width on a line from some start.
func (h *Header) ticksWithin(ticks, times []int64, line int64) bool {
	var used, rest uint64
	first, period, unit := h.First, int64(h.period), timeUnits[h.unit&3]
	for i, time := range times[:len(ticks)] {
		elapsed := uint64(time - first)
		// Dividing by a constant is a multiplication.
		whole := elapsed / 1e3
		if unit != 1e3 {
			whole = elapsed / unit
		}
		ticks[i], used, rest, line = int64(whole), used|(whole-uint64(line)), rest|(elapsed-whole*unit), line+period
	}
	return rest == 0 && fits(used, h.timeWidth)
}

// integersWithin is ticksWithin for values. It also reports false if the summary would lose digits.
func (b Block) integersWithin(integers []int64, values []float64, line int64) bool {
	var used, changed uint64
	if !b.scaled() {
		if !b.unscaledIntegers(integers, values) {
			return false
		}
		for _, integer := range integers {
			used, line = used|uint64(integer-line), line+int64(b.step)
		}
		return fits(used, b.valueWidth)
	}
	power, step := PowerOfTen(b.scale), int64(b.step)
	for i, value := range values[:len(integers)] {
		integer := Round(value * power)
		if changed |= math.Float64bits(float64(integer)/power) ^ math.Float64bits(value); integer <= -maxScaled || integer >= maxScaled {
			return false
		}
		integers[i], used, line = integer, used|uint64(integer-line), line+step
	}
	return changed == 0 && fits(used, b.valueWidth)
}

// fits reports whether some bits all lie within a width.
func fits(used uint64, width uint8) bool { return used <= math.MaxUint64>>(64-width) }

// unscaledIntegers converts more values as the block's own were. It reports false if that would change one, or if the summary would lose digits.
func (b Block) unscaledIntegers(integers []int64, values []float64) bool {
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

// packMore appends the first held numbers of packed, and then more as pack would.
func packMore(dst, packed []byte, held int, numbers []int64, base, step int64, width uint8) []byte {
	bits := held * int(width)
	whole, filled := bits/8, uint(bits%8)
	word := binary.LittleEndian.Uint64(packed[whole:]) & (1<<filled - 1)
	return packAfter(append(dst, packed[:whole]...), word, filled, numbers, base, step, width)
}
