package simd

import "golang.org/x/sys/cpu"

var hasWide = cpu.X86.HasAVX2 && cpu.X86.HasFMA && cpu.X86.HasPOPCNT

// wide returns how many of n numbers the assembly takes.
func wide(n int) int {
	if !hasWide {
		return 0
	}
	return n &^ (lanes - 1)
}

// Each of these takes a count that wide has returned, and that is not 0.

//go:noescape
func applyWide(op Operator, dst *float64, n int, a *float64, aStride int, b *float64, bStride int) bool

//go:noescape
func mapWide(op Unary, dst *float64, n int, a *float64) bool

//go:noescape
func compareFloatsWide(flags *int64, n int, a, b *float64, bStride int, accepted Outcomes) bool

//go:noescape
func compareIntsWide(flags *int64, n int, a, b *int64, bStride int, accepted Outcomes)

//go:noescape
func chooseWide(dst *int64, n int, flags, a *int64, aStride int, b *int64, bStride int)

//go:noescape
func positionsWide(dst *int32, n int, flags *int64, table *[1 << lanes][lanes]int32) int

//go:noescape
func countWide(flags *int64, n int) int64

//go:noescape
func sameWide(a, b *int64, n int) int

//go:noescape
func sumWide(values *float64, n int, sums, losses *[lanes]float64)

//go:noescape
func extremesWide(values *float64, n int) (least, most float64, ordinary bool)

//go:noescape
func productsWide(xs, ys *float64, n int, fromX, fromY float64, sums *[5][lanes]float64)

//go:noescape
func unpackWide(dst *int64, n int, packed *byte, bit, width uint, base, step int64, mode int, argument uint64)

//go:noescape
func betweenWide(flags *int64, n int, values *float64, low, high float64) bool

//go:noescape
func allNormalWide(values *float64, n int) bool

//go:noescape
func logWide(dst *float64, n int, xs *float64, series *[10]float64, high, low float64)

//go:noescape
func boundsWide(numbers *int64, n int, step int64) (low, high int64)

//go:noescape
func packWide(dst *byte, numbers *int64, n int, base, step int64, width uint)

//go:noescape
func unfoldWide(numbers *int64, high *uint8, n int, base, step int64, width uint)

//go:noescape
func unscaleWide(dst *float64, integers *int64, n int, divisor float64)

//go:noescape
func scaleWide(integers *int64, values *float64, n int, factor float64) int

//go:noescape
func ticksWide(ticks, times *int64, n int, origin int64, unit, reciprocal float64) int

// momentsWide takes any count.
//
//go:noescape
func momentsWide(m *Moments, packed *byte, n int, bit, width uint32, base, step int32)
