// Package block compresses a run of one sensor's readings, without loss.
//
// Times and values are each stored as a straight line plus fixed-width residuals.
// So any reading can be reached without decoding those before it, and a window is
// summed straight from the packed bits. The same payload serves in memory and on
// disk; docs/internals/formats/storage.md specifies it.
//
// Blocks are immutable, and any goroutine may read them. An Encoder belongs to one
// goroutine.
package block

import (
	"math"

	"shoal/internal/system/simd"
	"shoal/internal/values/wire"
)

// MaxCount is the most readings that a block holds.
const MaxCount = 1024

// A header's scale says how values became integers.
const (
	// Below nudgedScale, it is a number of decimal places. nudgedScale plus such a number
	// marks values that arithmetic has left a few units in the last place away from them.
	nudgedScale = MaxDecimals + 1
	// rawScale plus a shift marks values that are stored as their own bits, less that many
	// trailing zeros.
	rawScale = 64
)

var timeUnits = [4]uint64{1, 1e3, 1e6, 1e4}

// Header describes a payload that is kept elsewhere. It holds no pointers.
//
// With residuals r and s, and arithmetic that wraps, reading i is
//
//	time    = First + timeUnits[unit] * (i*period + r[i] - r[0])
//	integer = base + i*step + s[i]
type Header struct {
	// First and Last are the times of the oldest and the newest reading.
	First, Last int64
	base        int64
	// total is the sum of the integers in a scaled block, and the bits of the sum of
	// the values in any other.
	total  int64
	period uint32
	step   int32
	// Offset is for the owner to note where it keeps the payload.
	Offset uint32
	// Size is the length of the payload.
	Size uint16
	// Count is from 1 to MaxCount.
	Count                 uint16
	timeWidth, valueWidth uint8
	unit, scale           uint8
}

// Block is a header with its payload.
type Block struct {
	*Header
	Payload []byte
}

// In returns the block whose payload lies in payloads at h.Offset.
func (h *Header) In(payloads []byte) Block {
	return Block{h, payloads[h.Offset : h.Offset+uint32(h.Size)]}
}

func (h *Header) scaled() bool { return h.scale < nudgedScale }

// value turns a stored integer back into the reading's value.
func (h *Header) value(integer int64) float64 {
	if h.scaled() {
		return Unscale(integer, h.scale)
	}
	return h.unscaledValue(integer)
}

func (h *Header) unscaledValue(integer int64) float64 {
	if h.scale < rawScale {
		return unnudge(integer, h.scale)
	}
	return math.Float64frombits(uint64(integer) << (h.scale - rawScale))
}

// Sum returns the sum of all the values.
func (h *Header) Sum() float64 {
	if h.scaled() {
		return h.value(h.total)
	}
	return math.Float64frombits(uint64(h.total))
}

func (b Block) valueBits() []byte { return b.Payload[packedSize(int(b.Count), b.timeWidth):] }

// Time returns the time of reading i.
func (b Block) Time(i int) int64 {
	ticks := uint64(i)*uint64(b.period) + unpack(b.Payload, b.timeWidth, i) - unpack(b.Payload, b.timeWidth, 0)
	return b.First + int64(ticks*timeUnits[b.unit&3])
}

// Value returns the value of reading i.
func (b Block) Value(i int) float64 {
	return b.value(b.base + int64(i)*int64(b.step) + int64(unpack(b.valueBits(), b.valueWidth, i)))
}

// LastValueByte returns where the last value is stored, for prefetching.
func (b Block) LastValueByte() *byte { return &b.valueBits()[int(b.Count-1)*int(b.valueWidth)/8] }

// Through returns how many readings are at or before t.
func (b Block) Through(t int64) int {
	if t >= b.Last {
		return int(b.Count)
	}
	if t < b.First {
		return 0
	}
	unit, period, width := timeUnits[b.unit&3], uint64(b.period), b.timeWidth
	origin, elapsed := unpack(b.Payload, width, 0), uint64(t-b.First)
	// Reading low is at or before t, and reading high is after it. On a steady
	// sensor, the first guess and its neighbour settle the matter.
	low, high := 0, int(b.Count)-1
	probe := int(float64(elapsed>>1) / float64(uint64(b.Last-b.First)>>1|1) * float64(high))
	for tries := 0; high-low > 1; tries++ {
		if tries > 2 {
			probe = (low + high) / 2
		}
		probe = min(max(probe, low+1), high-1)
		if (uint64(probe)*period+unpack(b.Payload, width, probe)-origin)*unit <= elapsed {
			low = probe
		} else {
			high = probe
		}
	}
	return high
}

// ThroughNear is Through for a caller that can guess the result, give or take one.
func (b Block) ThroughNear(t int64, guess int) int {
	if t >= b.Last || t < b.First || guess < 1 || guess >= int(b.Count) {
		return b.Through(t)
	}
	unit, period, width := timeUnits[b.unit&3], uint64(b.period), b.timeWidth
	origin, elapsed := unpack(b.Payload, width, 0), uint64(t-b.First)
	reached := func(i int) bool { return (uint64(i)*period+unpack(b.Payload, width, i)-origin)*unit <= elapsed }
	// The first reading is at or before t and the last is after it, so neither is ever passed.
	switch {
	case reached(guess):
		if !reached(guess + 1) {
			return guess + 1
		}
	case reached(guess - 1):
		return guess
	case reached(guess - 2):
		return guess - 1
	}
	return b.Through(t)
}

// Locate returns the positions of the readings whose times are from first to last:
// from i up to, and not including, j.
func (b Block) Locate(first, last int64) (i, j int) {
	if first > b.First {
		i = b.Through(first - 1)
	}
	return i, max(i, b.Through(last))
}

// DecodeTimes fills times with those of the readings from position i on.
func (b Block) DecodeTimes(i int, times []int64) {
	unit := timeUnits[b.unit&3]
	line := uint64(b.First) + (uint64(i)*uint64(b.period)-unpack(b.Payload, b.timeWidth, 0))*unit
	step := uint64(b.period) * unit
	k := simd.Packed{Bytes: b.Payload, Width: uint(b.timeWidth), Base: int64(line - uint64(i)*step), Step: int64(step)}.UnpackTimes(times, i, uint32(unit))
	line += uint64(k) * step
	if w := uint(b.timeWidth) & 63; b.timeWidth <= loadBits/4 {
		for mask, packed := uint64(1)<<w-1, b.Payload; k+4 <= len(times); k, line = k+4, line+4*step {
			word, four := load(packed, uint(i+k)*w), (*[4]int64)(times[k:])
			four[0], four[1] = int64(line+word&mask*unit), int64(line+step+word>>w&mask*unit)
			word = word >> w >> w
			four[2], four[3] = int64(line+2*step+word&mask*unit), int64(line+3*step+word>>w&mask*unit)
		}
	}
	for ; k < len(times); k, line = k+1, line+step {
		times[k] = int64(line + unpack(b.Payload, b.timeWidth, i+k)*unit)
	}
}

// DecodeValues fills values with those of the readings from position i on.
func (b Block) DecodeValues(i int, values []float64) {
	step, width, packed := int64(b.step), b.valueWidth, b.valueBits()
	all, k := simd.Packed{Bytes: packed, Width: uint(width), Base: b.base, Step: step}, 0
	if !b.scaled() {
		if b.scale >= rawScale {
			k = all.UnpackBits(values, i, b.scale-rawScale)
		}
		for ; k < len(values); k++ {
			values[k] = b.unscaledValue(b.base + int64(unpack(packed, width, i+k)))
		}
		return
	}
	divisor := powersOfTen[b.scale&MaxDecimals]
	k = all.UnpackDecimals(values, i, divisor)
	line := b.base + int64(i+k)*step
	if w := uint(width) & 63; width <= loadBits/4 {
		for mask := uint64(1)<<w - 1; k+4 <= len(values); k, line = k+4, line+4*step {
			word, four := load(packed, uint(i+k)*w), (*[4]float64)(values[k:])
			four[0], four[1] = float64(line+int64(word&mask))/divisor, float64(line+step+int64(word>>w&mask))/divisor
			word = word >> w >> w
			four[2], four[3] = float64(line+2*step+int64(word&mask))/divisor, float64(line+3*step+int64(word>>w&mask))/divisor
		}
	}
	for ; k < len(values); k, line = k+1, line+step {
		values[k] = float64(line+int64(unpack(packed, width, i+k))) / divisor
	}
}

// Append appends the stored form of b, which leaves out Last.
func (b Block) Append(dst []byte) []byte {
	dst = append(dst, b.timeWidth, b.valueWidth, b.scale)
	dst = wire.AppendUint(dst, b.Count<<2|uint16(b.unit))
	dst = wire.AppendUint(dst, b.period)
	dst = wire.AppendInt(dst, int64(uint64(b.Last-b.First)/timeUnits[b.unit])-int64(b.period)*int64(b.Count-1))
	dst = wire.AppendInt(wire.AppendInt(dst, b.base), int64(b.step))
	dst = wire.AppendInt(dst, b.total-b.base*int64(b.Count))
	return wire.AppendBytes(dst, b.Payload)
}

// Read reads what Append wrote into h, and returns a block that aliases the input.
// The block is usable only if in has not failed.
func Read(in *wire.Reader, last int64, h *Header) Block {
	timeWidth, valueWidth, scale := in.Byte(), in.Byte(), in.Byte()
	countAndUnit, period := in.Uint(), uint32(in.Uint())
	count, unit := int64(countAndUnit>>2), uint8(countAndUnit&3)
	first := last - (in.Int()+int64(period)*(count-1))*int64(timeUnits[unit])
	base, step := in.Int(), int32(in.Int())
	total, payload := in.Int()+base*count, in.Bytes()
	*h = Header{
		First: first, Last: last, base: base, total: total, period: period, step: step,
		Size: uint16(len(payload)), Count: uint16(count),
		timeWidth: timeWidth, valueWidth: valueWidth, unit: unit, scale: scale,
	}
	if count < 1 || count > MaxCount || !validWidth(timeWidth) || !validWidth(valueWidth) || first > last ||
		len(payload) < packedSize(int(count), timeWidth)+packedSize(int(count), valueWidth)+loadBytes {
		in.Fail()
	}
	return Block{h, payload}
}
