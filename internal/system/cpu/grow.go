package cpu

import (
	"slices"
	"unsafe"
)

// pieceBytes is how much of a long slice is copied at once.
const pieceBytes = 128 << 10

// A slice doubles while it has at most doublingPieces, since smaller steps leave several times its size as garbage.
const doublingPieces = 4

// Grown is slices.Grow for a slice that may be long. The runtime cannot interrupt a copy, so one of
// many megabytes holds up the collector, and with it every goroutine.
func Grown[T any](s []T, more int) []T {
	if len(s)+more <= cap(s) {
		return s
	}
	return grow(s, more)
}

func grow[T any](s []T, more int) []T {
	length := max(pieceBytes/int(unsafe.Sizeof(*new(T))), 1)
	more = max(more, len(s)/2, min(len(s), doublingPieces*length))
	if len(s)+more <= length {
		return slices.Grow(s, more)
	}
	var pacer Pacer
	larger := make([]T, 0, len(s)+more)
	for piece := range slices.Chunk(s, length) {
		larger = append(larger, piece...)
		pacer.Add(pieceBytes)
	}
	return larger
}

// Append is append for a slice that may be long.
func Append[T any](s []T, item T) []T { return append(Grown(s, 1), item) }
