package cpu

import _ "unsafe" // For go:linkname.

// writeBarrier is on exactly while the collector marks. The runtime offers no call that tells, but
// promises to keep this variable: see go.dev/issue/67401.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	_       [3]byte
	_       uint64
}

// Collecting reports whether the garbage collector is marking.
//
//go:norace
func Collecting() bool { return writeBarrier.enabled }
