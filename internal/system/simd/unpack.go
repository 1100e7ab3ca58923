package simd

import "math"

// Packed is numbers of Width bits each, the lowest bits first, which are distances from a straight line.
// Eight bytes can be loaded from where any of them starts, and hold all of it.
type Packed struct {
	Bytes []byte
	Width uint
	// Number i stands for Base + i*Step + its distance, with arithmetic that wraps.
	Base, Step int64
}

// unpackStep is how many numbers take a whole number of bytes.
const unpackStep = 8

// The Unpack methods fill dst with the numbers from a position on, as far as the assembly is the quicker way,
// and return how far that is.

// UnpackTimes multiplies each distance by a unit.
func (p Packed) UnpackTimes(dst []int64, first int, unit uint32) int {
	if p.Width > 32 {
		return 0
	}
	return p.unpack(dst, first, unpackMultiplied, uint64(unit))
}

// UnpackDecimals divides each number, which must be within 2^51 of zero.
func (p Packed) UnpackDecimals(dst []float64, first int, divisor float64) int {
	return p.unpack(Words(dst), first, unpackDivided, math.Float64bits(divisor))
}

// UnpackBits takes each number, shifted left, as the bits of a float.
func (p Packed) UnpackBits(dst []float64, first int, shift uint8) int {
	return p.unpack(Words(dst), first, unpackShifted, uint64(shift))
}

// What the assembly does with its argument.
const (
	unpackMultiplied = iota
	unpackDivided
	unpackShifted
)

func (p Packed) unpack(dst []int64, first, mode int, argument uint64) int {
	done := wide(len(dst)) &^ (unpackStep - 1)
	if done < 2*unpackStep {
		return 0
	}
	_ = p.Bytes[uint(first+done-1)*p.Width/8+7]
	bit := uint(first) * p.Width
	unpackWide(&dst[0], done, &p.Bytes[bit/8], bit%8, p.Width, p.Base+int64(first)*p.Step, p.Step, mode, argument)
	return done
}

// Moments describes some numbers, and 0.
type Moments struct {
	Sum, Squares int64
	Least, Most  int32
}

// Moments takes count numbers from a position on, if they are small enough for the assembly.
func (p Packed) Moments(first, count int) (m Moments, done bool) {
	const widest, loadBytes, longest, largest = 15, 16, 1 << 10, 1 << 19
	bit, base := uint(first)*p.Width, p.Base+int64(first)*p.Step
	if wide(count) == 0 || count > longest || p.Width > widest || uint64(base+largest) >= 2*largest || uint64(p.Step+largest/longest) >= 2*largest/longest ||
		int(bit/8)+(count-1)/unpackStep*int(p.Width)+loadBytes > cap(p.Bytes) {
		return m, false
	}
	momentsWide(&m, &p.Bytes[bit/8], count, uint32(bit%8), uint32(p.Width), int32(base), int32(p.Step))
	return m, true
}
