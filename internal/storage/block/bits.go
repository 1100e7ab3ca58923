package block

import (
	"encoding/binary"
	"math/bits"

	"shoal/internal/system/simd"
)

const (
	// loadBytes is how much unpack reads at once, and so how many bytes must follow
	// the packed bits.
	loadBytes = 8
	// loadBits is how many bits of a load are sure to follow any bit position.
	loadBits = 56
)

// widthFor returns the width at which to pack numbers up to largest.
func widthFor(largest uint64) uint8 {
	if width := bits.Len64(largest); width <= loadBits {
		return uint8(width)
	}
	return 64
}

// frame returns the base and width at which to pack numbers from low to high. It leaves
// as much room below them as above, for numbers to come.
func frame(low, high int64) (base int64, width uint8) {
	width = widthFor(uint64(high - low))
	return low - int64((1<<width-1-uint64(high-low))/2), width
}

func validWidth(width uint8) bool { return width <= loadBits || width == 64 }

func packedSize(count int, width uint8) int { return (count*int(width) + 7) >> 3 }

// pack appends the distance of each number from the line base + i*step.
func pack(dst []byte, numbers []int64, base, step int64, width uint8) []byte {
	dst, done := simd.Pack(dst, numbers, base, step, uint(width))
	return packAfter(dst, 0, 0, numbers[done:], base+int64(done)*step, step, width)
}

// packAfter is pack after a few bits that are already filled in word.
func packAfter(dst []byte, word uint64, filled uint, numbers []int64, base, step int64, width uint8) []byte {
	end := len(dst) + (int(filled)+len(numbers)*int(width)+7)/8
	for _, number := range numbers {
		residual := uint64(number - base)
		base += step
		word |= residual << (filled & 63)
		filled += uint(width)
		if filled >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			filled -= 64
			word = residual >> (uint(width) - filled)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)[:end]
}

func load(packed []byte, bit uint) uint64 {
	return binary.LittleEndian.Uint64(packed[bit>>3:bit>>3+loadBytes]) >> (bit & 7)
}

func unpack(packed []byte, width uint8, i int) uint64 {
	return load(packed, uint(i)*uint(width)) & (1<<width - 1)
}

// sumPacked returns the sum of the numbers from position i up to j.
func sumPacked(packed []byte, width uint8, i, j int) (sum uint64) {
	// One load holds four numbers. They are added in two lanes of twice their width,
	// which have room for 1<<width numbers each.
	const minWidth, maxWidth = 6, loadBits / 4
	w := uint(width) & 63
	if width >= minWidth && width <= maxWidth {
		one := uint64(1)<<w - 1
		alternate := one | one<<(2*w&63)
		for j-i >= 4 {
			loads := min((j-i)/4, 1<<(w-1))
			var lanes uint64
			for bit, end := uint(i)*w, uint(i+4*loads)*w; bit < end; bit += 4 * w {
				word := load(packed, bit)
				lanes += word&alternate + word>>w&alternate
			}
			sum += lanes&(1<<(2*w&63)-1) + lanes>>(2*w&63)
			i += 4 * loads
		}
	}
	for ; i < j && width > 0; i++ {
		sum += unpack(packed, width, i)
	}
	return sum
}
