package wire

import (
	"encoding/binary"
	"math/bits"
)

// ShortBytes is the length up to which a number is read or appended in one step.
const ShortBytes = 5

// ShortUint reads what AppendUint wrote at the start of a little-endian word. v is right only if length is at most ShortBytes.
func ShortUint(word uint64) (v uint64, length int) {
	ends := ^word & 0x8080808080808080
	word &= ends ^ (ends - 1)
	return word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21) | word>>4&(0x7f<<28), bits.TrailingZeros64(ends)>>3 + 1
}

// AppendVarying is AppendInt for many numbers whose lengths vary. It may overwrite the capacity after them.
func AppendVarying(dst []byte, signed int64) []byte {
	v, start := uint64(signed<<1^signed>>63), len(dst)
	if v >= 1<<(7*ShortBytes) || cap(dst)-start < 8 {
		return AppendUint(dst, v)
	}
	further := uint(bits.Len64(v|1)-1) / 7
	word := v&0x7f | v<<1&(0x7f<<8) | v<<2&(0x7f<<16) | v<<3&(0x7f<<24) | v<<4&(0x7f<<32)
	binary.LittleEndian.PutUint64(dst[start:start+8], word|0x80808080&(1<<(8*further&63)-1))
	return dst[:start+int(further)+1]
}
