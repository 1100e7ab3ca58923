package group

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
)

// A digest is the end of a name with its length, if they fit, and otherwise a hash with the bit hashed. So
// most devices are found with no hashing, and without loading any name.
const hashed = 1 << 63

var nameSeed = maphash.MakeSeed()

func digestOf(end []byte) uint64 {
	var word uint64
	switch {
	case len(end) >= 8:
		return maphash.Bytes(nameSeed, end) | hashed
	case cap(end) >= 8:
		word = binary.LittleEndian.Uint64(end[:8]) & (1<<(8*len(end)&63) - 1)
	default:
		for i, c := range end {
			word |= uint64(c) << (8 * i)
		}
	}
	return word | uint64(len(end))<<56
}

// digest sets the stem and the digests.
func (l *Layout) digest(in *Line) {
	if len(l.Names) == 0 {
		return
	}
	shared := sharedLength([]byte(l.Names[0]), l.Names[len(l.Names)-1])
	l.stem, l.digests = in.Prefix+l.Names[0][:shared], make([]uint64, len(l.Names))
	for i, name := range l.Names {
		l.digests[i] = digestOf([]byte(name[shared:]))
	}
}

func sharedLength(a []byte, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// search is slices.BinarySearch of the names. Their digests spare it a chain of cache misses.
func (l *Layout) search(in *Line, name string) (position int, found bool) {
	if name == "" {
		return 0, len(l.Names) > 0 && l.Names[0] == ""
	}
	if shared := len(l.stem) - len(in.Prefix); shared >= 0 && shared <= len(name) {
		if guess := slices.Index(l.digests, digestOf([]byte(name[shared:]))); guess >= 0 && l.Names[guess] == name {
			return guess, true
		}
	}
	return slices.BinarySearch(l.Names, name)
}
