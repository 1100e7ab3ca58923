//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines prefetches each 64-byte line that holds some of the bytes.
//
//go:noescape
func lines(start unsafe.Pointer, bytes uintptr)

// addresses prefetches the line at each address, which need not be valid.
//
//go:noescape
func addresses(list []uintptr)
