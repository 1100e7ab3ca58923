package block

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"shoal/internal/system/simd"
	"shoal/internal/values/wire"
)

// BatchNumbers is the length of the batches in which a list of small numbers is stored. Each has a byte with a width, and then that many low bits of
// each number. If the byte has riceFlag, the numbers' higher bits follow in unary, which is a Rice code.
// Unlike a block, a batch is read only from its start.
const BatchNumbers = 128

const riceFlag = 0x80

// AppendNumbers appends numbers, in few bits if they are near zero. It leaves out their count, and overwrites them.
func AppendNumbers(dst []byte, numbers []int64) []byte {
	for batch := range slices.Chunk(numbers, BatchNumbers) {
		var all, sum uint64
		for i, number := range batch {
			folded := uint64(number<<1 ^ number>>63)
			batch[i], all, sum = int64(folded), all|folded, sum+folded
		}
		if width, rice := chooseWidth(batch, widthFor(all), sum); rice {
			dst = appendRice(append(dst, width|riceFlag), batch, width)
		} else {
			dst = pack(append(dst, width), batch, 0, 0, width)
		}
	}
	return dst
}

// chooseWidth returns the cheapest way to store a batch, whose largest number takes whole bits.
func chooseWidth(batch []int64, whole uint8, sum uint64) (width uint8, rice bool) {
	if whole < 2 || whole > loadBits {
		return whole, false
	}
	width, least := whole, uint64(whole)*uint64(len(batch))
	// The best width is within one of the mean's.
	near := uint8(max(bits.Len64(sum/uint64(len(batch))), 2)) - 2
	var high [3]uint64
	for _, number := range batch {
		rest := uint64(number) >> (near & 63)
		high[0], high[1], high[2] = high[0]+rest, high[1]+rest>>1, high[2]+rest>>2
	}
	for i, unary := range high {
		if size := (uint64(near)+uint64(i)+1)*uint64(len(batch)) + unary + 7; size < least {
			width, rice, least = near+uint8(i), true, size
		}
	}
	return width, rice
}

func appendRice(dst []byte, batch []int64, width uint8) []byte {
	var low [BatchNumbers]int64
	for i, number := range batch {
		low[i] = number & (1<<(width&63) - 1)
	}
	dst = pack(dst, low[:len(batch)], 0, 0, width)
	var word, filled uint64
	for _, number := range batch {
		for filled += uint64(number) >> (width & 63); filled >= 64; filled -= 64 {
			dst, word = binary.LittleEndian.AppendUint64(dst, word), 0
		}
		word, filled = word|1<<filled, filled+1
	}
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+int(filled+7)/8]
}

// ReadNumbers fills numbers with what AppendNumbers wrote.
func ReadNumbers(in *wire.Reader, numbers []int64) { readAlongLine(in, numbers, 0, 0) }

// readAlongLine is ReadNumbers, and adds base + i*step to number i.
func readAlongLine(in *wire.Reader, numbers []int64, base, step int64) {
	for ; len(numbers) > 0 && in.Err() == nil; base += BatchNumbers * step {
		batch := numbers[:min(len(numbers), BatchNumbers)]
		numbers = numbers[len(batch):]
		head := in.Byte()
		width := head &^ riceFlag
		if !validWidth(width) {
			in.Fail()
			return
		}
		var high highBits
		if readLowBits(in, batch, width); head&riceFlag != 0 {
			high.read(in, batch, width)
		}
		simd.Unfold(batch, high[:], uint(width), base, step)
	}
}

// skipBatch passes over a whole batch. It counts the ones that end the numbers in unary.
func skipBatch(in *wire.Reader) {
	head := in.Byte()
	if in.Take(packedSize(BatchNumbers, head&^riceFlag)); head&riceFlag == 0 {
		return
	}
	ahead := *in
	unary, size, ones := ahead.Take(ahead.Len()), 0, 0
	for ; size+loadBytes <= len(unary); size += loadBytes {
		more := bits.OnesCount64(binary.LittleEndian.Uint64(unary[size:]))
		if ones+more >= BatchNumbers {
			break
		}
		ones += more
	}
	for ; size < len(unary) && ones < BatchNumbers; size++ {
		ones += bits.OnesCount8(unary[size])
	}
	if in.Take(size); ones < BatchNumbers {
		in.Fail()
	}
}

func readLowBits(in *wire.Reader, batch []int64, width uint8) {
	ahead, size := *in, packedSize(len(batch), width)
	packed := ahead.Take(ahead.Len())
	if in.Take(size); in.Err() != nil {
		return
	}
	if len(packed) < size+loadBytes {
		var padded [(BatchNumbers + 1) * loadBytes]byte
		copy(padded[:], packed)
		packed = padded[:]
	}
	for k := (simd.Packed{Bytes: packed, Width: uint(width)}).UnpackTimes(batch, 0, 1); k < len(batch); k++ {
		batch[k] = int64(unpack(packed, width, k))
	}
}

// highBits holds the lowest byte of each number that is stored in unary.
type highBits [BatchNumbers + loadBytes]uint8

// unaryByte is what a byte of unary says: how many zeros come before each of its ones, and after the last.
type unaryByte struct {
	before      uint64
	ones, after uint32
}

var unaryBytes = func() (all [256]unaryByte) {
	for value := range all {
		for u, bit := &all[value], 0; bit < 8; bit++ {
			if u.after++; value>>bit&1 != 0 {
				u.before, u.ones, u.after = u.before|uint64(u.after-1)<<(8*u.ones), u.ones+1, 0
			}
		}
	}
	return all
}()

// read takes a byte at a time, since a loop over its bits would mispredict. What h has no room for goes straight to the batch.
func (h *highBits) read(in *wire.Reader, batch []int64, width uint8) {
	ahead := *in
	var count, zeros uint64
	for i, value := range ahead.Take(ahead.Len()) {
		if value == 0 {
			zeros += 8
			continue
		}
		u := &unaryBytes[value]
		word := u.before + zeros
		if zeros >= 128 {
			beyond := (zeros + u.before&0xff) &^ 0xff
			batch[count], word = batch[count]|int64(beyond<<width), word-beyond
		}
		binary.LittleEndian.PutUint64(h[count%BatchNumbers:], word)
		if count, zeros = count+uint64(u.ones), uint64(u.after); count >= uint64(len(batch)) {
			in.Take(i + 1)
			return
		}
	}
	in.Fail()
}

// AppendDifferences is AppendNumbers for numbers that are near their neighbours.
func AppendDifferences(dst []byte, numbers []int64) []byte {
	if len(numbers) == 0 {
		return dst
	}
	for i := len(numbers) - 1; i > 0; i-- {
		numbers[i] -= numbers[i-1]
	}
	return AppendNumbers(wire.AppendInt(dst, numbers[0]), numbers[1:])
}

// ReadDifferences fills numbers with what AppendDifferences wrote.
func ReadDifferences(in *wire.Reader, numbers []int64) {
	if len(numbers) == 0 {
		return
	}
	numbers[0] = in.Int()
	ReadNumbers(in, numbers[1:])
	for i := 1; i < len(numbers); i++ {
		numbers[i] += numbers[i-1]
	}
}

// Integers returns the integers that a block would make of some values, and their scale. They are valid until the next call.
func (e *Encoder) Integers(values []float64) (integers []int64, scale uint8) {
	var h Header
	e.integers = slices.Grow(e.integers[:0], len(values))[:len(values)]
	if !e.scale(&h, values) && !e.nudge(&h, values) {
		e.shift(&h, values)
	}
	return e.integers, h.scale
}

// Values undoes Encoder.Integers.
func Values(values []float64, integers []int64, scale uint8) {
	h, values := Header{scale: scale}, values[:len(integers)]
	if !h.scaled() {
		for i, integer := range integers {
			values[i] = h.unscaledValue(integer)
		}
		return
	}
	simd.Unscale(values, integers, powersOfTen[scale&MaxDecimals])
}

// TimeUnit returns the largest of a block's units of time that divides all of some lengths.
func TimeUnit(lengths []int64) int64 {
	switch {
	case !allMultiples(lengths, 1e3):
		return 1
	case !allMultiples(lengths, 1e4):
		return 1e3
	case !allMultiples(lengths, 1e6):
		return 1e4
	}
	return 1e6
}

// allMultiples is small enough to inline, which turns the division into a multiplication.
func allMultiples(lengths []int64, unit int64) bool {
	for _, length := range lengths {
		if length%unit != 0 {
			return false
		}
	}
	return true
}

// ToTicks divides some lengths of time by their TimeUnit, and returns that.
func ToTicks(lengths []int64) (unit int64) {
	switch unit = TimeUnit(lengths); unit {
	case 1e3:
		divide(lengths, 1e3)
	case 1e4:
		divide(lengths, 1e4)
	case 1e6:
		divide(lengths, 1e6)
	}
	return unit
}

// divide is inlined, as allMultiples is.
func divide(lengths []int64, unit int64) {
	for i := range lengths {
		lengths[i] /= unit
	}
}
