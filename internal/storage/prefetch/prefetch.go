// Package prefetch asks the processor to start loading memory, and does not wait for it.
// Cache misses that would come one after another then overlap. It changes no result, and
// any goroutine may use it.
package prefetch

import "unsafe"

// Value prefetches what p points to, unless it is nil.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Field prefetches the words of *p from one offset to another, and the start of *p, which Go reads to test for nil.
func Field[T any](p *T, first, last uintptr) {
	lines(unsafe.Pointer(p), 1)
	lines(unsafe.Add(unsafe.Pointer(p), first), last-first+1)
}

// Text prefetches the bytes of s.
func Text(s string) { Slice(unsafe.Slice(unsafe.StringData(s), len(s))) }

// Slice prefetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Address returns that of an element of s, for a Graph. The element need not exist.
func Address[T any](s []T, i int) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(s))) + uintptr(i)*unsafe.Sizeof(s[0])
}
