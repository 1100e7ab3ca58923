package simd

import "unsafe"

// Word is the types of eight bytes that Choose moves.
type Word interface{ int64 | float64 }

// Words returns the bits of a list, in the same memory.
func Words[T Word](list []T) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(list))), len(list))
}

// Choose sets dst[i] to a[i] where flags[i] is set, and elsewhere to b[i].
func Choose[T Word](dst []T, flags []int64, a, b []T) { choose(Words(dst), flags, Words(a), Words(b)) }

func choose(dst, flags, a, b []int64) {
	done, flags, aMask, bMask := wide(len(dst)), flags[:len(dst)], mask(a, len(dst)), mask(b, len(dst))
	if done > 0 {
		var as, bs [lanes]int64
		left, leftStride := spread(a, &as)
		right, rightStride := spread(b, &bs)
		chooseWide(&dst[0], done, &flags[0], left, leftStride, right, rightStride)
	}
	for i := done; i < len(dst); i++ {
		set := -(flags[i] & 1)
		dst[i] = a[i&aMask]&set | b[i&bMask]&^set
	}
}

// Positions returns those of the flags that are set, in the memory of dst, which must have room for all.
func Positions(dst []int32, flags []int64) []int32 {
	done, dst, n := wide(len(flags)), dst[:len(flags)], 0
	if done > 0 {
		n = positionsWide(&dst[0], done, &flags[0], &setLanes)
	}
	for i := done; i < len(flags); i++ {
		dst[n] = int32(i)
		n += int(flags[i] & 1)
	}
	return dst[:n]
}

// setLanes lists the bits that are set in each number.
var setLanes = func() (table [1 << lanes][lanes]int32) {
	for set := range table {
		n := 0
		for lane := range int32(lanes) {
			table[set][n] = lane
			n += set >> lane & 1
			if n == lanes {
				break
			}
		}
	}
	return table
}()

// Count returns how many flags are set.
func Count(flags []int64) (n int64) {
	done := wide(len(flags))
	if done > 0 {
		n = countWide(&flags[0], done)
	}
	for _, set := range flags[done:] {
		n += set & 1
	}
	return n
}

// RunLength returns how many of the first items have the same bytes as the very first. So strings
// are alike only if they share their memory. T is a whole number of words long.
func RunLength[T any](items []T) int {
	size := int(unsafe.Sizeof(items[0])) / 8
	all := unsafe.Slice((*int64)(unsafe.Pointer(&items[0])), size*len(items))
	earlier, later := all[:len(all)-size], all[size:]
	same := 0
	if done := wide(len(later)); done > 0 {
		same = sameWide(&earlier[0], &later[0], done)
	}
	for same < len(later) && earlier[same] == later[same] {
		same++
	}
	return 1 + same/size
}
