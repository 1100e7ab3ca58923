package block

import "math"

// MaxDecimals is the most decimal places at which a value is stored as an integer.
const MaxDecimals = 15

// maxScaled bounds such an integer so that it converts exactly, and so that a block's
// total fits in 64 bits.
const maxScaled = 1 << 51

var powersOfTen = [MaxDecimals + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// Scaling says how a value fares as an integer.
type Scaling uint8

// The results of Scale. After TooLarge, more decimal places will not do either.
const (
	Exact Scaling = iota
	Inexact
	TooLarge
)

// Scale returns value times ten to the power of decimals. It is Exact if Unscale gives
// back the same bits.
func Scale(value float64, decimals uint8) (int64, Scaling) {
	power := powersOfTen[decimals&MaxDecimals]
	scaled := value * power
	if !(scaled < maxScaled && scaled > -maxScaled) {
		return 0, TooLarge
	}
	scaled = scaled + rounder - rounder
	if math.Float64bits(scaled/power) != math.Float64bits(value) {
		return 0, Inexact
	}
	return int64(scaled), Exact
}

// Adding rounder leaves no bits for a fraction, and so rounds.
const rounder = 3 << 51

// Round returns the integer nearest to a number within 2^51 of zero. For any other number, the result is not within that either.
func Round(number float64) int64 {
	return int64(math.Float64bits(number+rounder) - math.Float64bits(rounder))
}

// PowerOfTen returns what Scale multiplies by.
func PowerOfTen(decimals uint8) float64 { return powersOfTen[decimals&MaxDecimals] }

// Unscale undoes Scale.
func Unscale(integer int64, decimals uint8) float64 {
	return float64(integer) / powersOfTen[decimals&MaxDecimals]
}

// A nudged integer is a scaled one, followed by a few bits that correct the value's last.
const (
	nudgeBits = 3
	noNudge   = 1 << (nudgeBits - 1)
	// maxNudged is where nudging stops being shorter than the value's own bits.
	maxNudged = 1 << 44
)

// nudge is Scale for a value such as 0.1 * 3, which is not quite a short decimal.
func nudge(value float64, decimals uint8) (int64, Scaling) {
	scaled := math.Round(value * powersOfTen[decimals&MaxDecimals])
	if !(math.Abs(scaled) < maxNudged) {
		return 0, TooLarge
	}
	correction := math.Float64bits(value) - math.Float64bits(Unscale(int64(scaled), decimals)) + noNudge
	if correction >= 1<<nudgeBits {
		return 0, Inexact
	}
	return int64(scaled)<<nudgeBits | int64(correction), Exact
}

func unnudge(integer int64, decimals uint8) float64 {
	near := math.Float64bits(Unscale(integer>>nudgeBits, decimals))
	return math.Float64frombits(near + uint64(integer)&(1<<nudgeBits-1) - noNudge)
}
