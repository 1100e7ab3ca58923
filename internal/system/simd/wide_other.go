//go:build !amd64

package simd

var hasWide = false

func wide(int) int { return 0 }

const unreachable = "BUG: this processor has no assembly"

func applyWide(op Operator, dst *float64, n int, a *float64, aStride int, b *float64, bStride int) bool {
	panic(unreachable)
}

func mapWide(op Unary, dst *float64, n int, a *float64) bool {
	panic(unreachable)
}

func compareFloatsWide(flags *int64, n int, a, b *float64, bStride int, accepted Outcomes) bool {
	panic(unreachable)
}

func compareIntsWide(flags *int64, n int, a, b *int64, bStride int, accepted Outcomes) {
	panic(unreachable)
}

func chooseWide(dst *int64, n int, flags, a *int64, aStride int, b *int64, bStride int) {
	panic(unreachable)
}

func positionsWide(dst *int32, n int, flags *int64, table *[1 << lanes][lanes]int32) int {
	panic(unreachable)
}

func countWide(flags *int64, n int) int64 {
	panic(unreachable)
}

func sameWide(a, b *int64, n int) int {
	panic(unreachable)
}

func sumWide(values *float64, n int, sums, losses *[lanes]float64) {
	panic(unreachable)
}

func extremesWide(values *float64, n int) (least, most float64, ordinary bool) {
	panic(unreachable)
}

func productsWide(xs, ys *float64, n int, fromX, fromY float64, sums *[5][lanes]float64) {
	panic(unreachable)
}

func unpackWide(dst *int64, n int, packed *byte, bit, width uint, base, step int64, mode int, argument uint64) {
	panic(unreachable)
}

func betweenWide(flags *int64, n int, values *float64, low, high float64) bool {
	panic(unreachable)
}

func allNormalWide(values *float64, n int) bool {
	panic(unreachable)
}

func logWide(dst *float64, n int, xs *float64, series *[10]float64, high, low float64) {
	panic(unreachable)
}

func boundsWide(numbers *int64, n int, step int64) (low, high int64) {
	panic(unreachable)
}

func packWide(dst *byte, numbers *int64, n int, base, step int64, width uint) {
	panic(unreachable)
}

func unfoldWide(numbers *int64, high *uint8, n int, base, step int64, width uint) {
	panic(unreachable)
}

func unscaleWide(dst *float64, integers *int64, n int, divisor float64) {
	panic(unreachable)
}

func scaleWide(integers *int64, values *float64, n int, factor float64) int {
	panic(unreachable)
}

func ticksWide(ticks, times *int64, n int, origin int64, unit, reciprocal float64) int {
	panic(unreachable)
}

func momentsWide(m *Moments, packed *byte, n int, bit, width uint32, base, step int32) {
	panic(unreachable)
}
