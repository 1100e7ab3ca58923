// Package column has the column-at-a-time building blocks of query execution:
// copying, hashing, ordering and encoding vectors.
//
// Every vector here is of its column's kind, never of types.KindNull. Nothing
// allocates for a row, and everything keeps its memory when it is reset. A value
// of any type in this package belongs to one goroutine.
package column

import (
	"bytes"
	"iter"
	"slices"
	"unsafe"

	"shoal/internal/system/cpu"
	"shoal/internal/values/types"
)

// Resized returns s with length n and arbitrary contents.
func Resized[T any](s []T, n int) []T {
	if n <= cap(s) {
		return s[:n]
	}
	return slices.Grow(s[:0], n)[:n]
}

// Extended returns s with copies of item added until its length is n.
func Extended[T any](s []T, n int, item T) []T {
	old := len(s)
	if n <= old {
		return s
	}
	s = cpu.Grown(s, n-old)[:n]
	const fewItems, mostCopied = 16, 4096
	filled := min(n, old+fewItems)
	for i := old; i < filled; i++ {
		s[i] = item
	}
	for filled < n {
		filled += copy(s[filled:], s[old:min(filled, old+mostCopied)])
	}
	return s
}

// Gathered returns the items of source at some positions, in the memory of dst. That may be positions itself.
func Gathered[T any](dst, source []T, positions []int32) []T {
	dst = Resized(dst, len(positions))
	for i, position := range positions {
		dst[i] = source[position]
	}
	return dst
}

// FirstSet returns the position of the first flag that is set, or the number of flags.
func FirstSet(flags []bool) int {
	if i := bytes.IndexByte(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(flags))), len(flags)), 1); i >= 0 {
		return i
	}
	return len(flags)
}

// SetFlags yields the positions of the flags that are set. It is quick where they are few.
func SetFlags(flags []bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := 0; i < len(flags); i++ {
			if !flags[i] {
				i += FirstSet(flags[i:])
			}
			if i == len(flags) || !yield(i) {
				return
			}
		}
	}
}

// Unset returns those of some positions whose flags are not set, in the same memory.
func Unset(positions []int32, flags []bool) []int32 {
	n := 0
	for _, position := range positions {
		positions[n] = position
		kept := 1
		if flags[position] {
			kept = 0
		}
		n += kept
	}
	return positions[:n]
}

// Sequence returns s holding the numbers from 0 up to n.
func Sequence(s []int32, n int) []int32 { return Consecutive(s, 0, n) }

// Consecutive returns s holding the numbers from one up to another.
func Consecutive(s []int32, from, to int) []int32 {
	s = Resized(s, to-from)
	for i := range s {
		s[i] = int32(from + i)
	}
	return s
}

// Truncate empties v, keeping its kind and its memory.
func Truncate(v *types.Vector) {
	v.Ints, v.Floats, v.Strings, v.Values, v.Nulls = v.Ints[:0], v.Floats[:0], v.Strings[:0], v.Values[:0], v.Nulls[:0]
	v.Unmeasure()
}

// Fill makes v n copies of a value of its kind, or of NULL.
func Fill(v *types.Vector, value types.Value, n int) {
	Truncate(v)
	switch v.Kind.Layout() {
	case types.LayoutInts:
		v.Ints = Extended(v.Ints, n, value.Int())
	case types.LayoutFloats:
		v.Floats = Extended(v.Floats, n, value.Float())
	case types.LayoutStrings:
		v.Strings = Extended(v.Strings, n, value.Text())
	default:
		v.Values = Extended(v.Values, n, value)
	}
	if value.IsNull() {
		v.Nulls = Extended(v.Nulls, n, true)
	}
}

// Pad adds rows of no particular value to v until it has n.
func Pad(v *types.Vector, n int) {
	switch v.Kind.Layout() {
	case types.LayoutInts:
		v.Ints = Extended(v.Ints, n, 0)
	case types.LayoutFloats:
		v.Floats = Extended(v.Floats, n, 0)
	case types.LayoutStrings:
		v.Strings = Extended(v.Strings, n, "")
	default:
		v.Values = Extended(v.Values, n, types.Null())
	}
	if len(v.Nulls) != 0 {
		v.Nulls = Extended(v.Nulls, n, false)
	}
}

// Append adds the given rows of source to v, or all of them if rows is nil.
func Append(v, source *types.Vector, rows []int32) {
	if len(source.Nulls) != 0 {
		v.Nulls = appendRows(Extended(v.Nulls, v.Len(), false), source.Nulls, rows)
	}
	switch v.Kind.Layout() {
	case types.LayoutInts:
		v.Ints = appendRows(v.Ints, source.Ints, rows)
	case types.LayoutFloats:
		v.Floats = appendRows(v.Floats, source.Floats, rows)
	case types.LayoutStrings:
		v.Strings = appendRows(v.Strings, source.Strings, rows)
	default:
		v.Values = appendRows(v.Values, source.Values, rows)
	}
	if len(v.Nulls) != 0 {
		v.Nulls = Extended(v.Nulls, v.Len(), false)
	}
}

func appendRows[T any](dst, source []T, rows []int32) []T {
	if rows == nil {
		return append(cpu.Grown(dst, len(source)), source...)
	}
	old := len(dst)
	dst = cpu.Grown(dst, len(rows))[:old+len(rows)]
	added := dst[old:]
	for i, row := range rows {
		added[i] = source[row]
	}
	return dst
}

// Copy sets the rows of v from a position on to those of source.
func Copy(v *types.Vector, at int, source *types.Vector) {
	n := source.Len()
	switch v.Kind.Layout() {
	case types.LayoutInts:
		copy(v.Ints[at:], source.Ints)
	case types.LayoutFloats:
		copy(v.Floats[at:], source.Floats)
	case types.LayoutStrings:
		copy(v.Strings[at:], source.Strings)
	default:
		copy(v.Values[at:], source.Values)
	}
	if len(source.Nulls) != 0 || len(v.Nulls) != 0 {
		v.Nulls = Extended(v.Nulls, v.Len(), false)
		clear(v.Nulls[at : at+n])
		copy(v.Nulls[at:], source.Nulls)
	}
}

// Scatter sets row positions[i] of v to row i of source.
func Scatter(v, source *types.Vector, positions []int32) {
	switch v.Kind.Layout() {
	case types.LayoutInts:
		scatter(v.Ints, source.Ints, positions)
	case types.LayoutFloats:
		scatter(v.Floats, source.Floats, positions)
	case types.LayoutStrings:
		scatter(v.Strings, source.Strings, positions)
	default:
		scatter(v.Values, source.Values, positions)
	}
	if len(source.Nulls) != 0 || len(v.Nulls) != 0 {
		v.Nulls = Extended(v.Nulls, v.Len(), false)
		for i, position := range positions {
			v.Nulls[position] = source.IsNull(i)
		}
	}
}

func scatter[T any](dst, source []T, positions []int32) {
	for i, position := range positions {
		dst[position] = source[i]
	}
}

// Footprint returns about the bytes that v holds. Rows that share a string each count it.
func Footprint(v *types.Vector) int {
	return 8*(len(v.Ints)+len(v.Floats)) + len(v.Nulls) + 16*len(v.Strings) + 32*len(v.Values) + v.TextBytes()
}

// Share makes v show the rows of source without copying them. Nothing may then write
// through v.
func Share(v, source *types.Vector) {
	v.Nulls = source.Nulls
	v.Unmeasure()
	switch v.Kind.Layout() {
	case types.LayoutInts:
		v.Ints = source.Ints
	case types.LayoutFloats:
		v.Floats = source.Floats
	case types.LayoutStrings:
		v.Strings = source.Strings
	default:
		v.Values = source.Values
	}
}
