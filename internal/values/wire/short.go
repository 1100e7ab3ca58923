package wire

import (
	"encoding/binary"
	"math/bits"
)

// NotShort is the length of a number that goes on past its word.
const NotShort = 5

// ShortUint reads what AppendUint wrote at the start of a little-endian word.
func ShortUint(word uint32) (v uint32, length uint) {
	ends := ^word & 0x80808080
	word &= ends ^ (ends - 1)
	word = word&0x007f007f | word&0x7f007f00>>1
	return word&0x3fff | word&0x3fff0000>>2, uint(bits.TrailingZeros32(ends))>>3 + 1
}

// AppendVarying is AppendInt for many numbers whose lengths vary. It may overwrite the capacity after them.
func AppendVarying(dst []byte, signed int64) []byte {
	v, start := uint64(signed<<1^signed>>63), len(dst)
	if v >= 1<<35 || cap(dst)-start < 8 {
		return AppendUint(dst, v)
	}
	further := uint(bits.Len64(v|1)-1) / 7
	word := v&0x7f | v<<1&(0x7f<<8) | v<<2&(0x7f<<16) | v<<3&(0x7f<<24) | v<<4&(0x7f<<32)
	binary.LittleEndian.PutUint64(dst[start:start+8], word|0x80808080&(1<<(8*further&63)-1))
	return dst[:start+int(further)+1]
}
