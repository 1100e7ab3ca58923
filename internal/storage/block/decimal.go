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
	// Adding this much leaves no bits for a fraction, and so rounds.
	const rounder = 3 << 51
	scaled = scaled + rounder - rounder
	if math.Float64bits(scaled/power) != math.Float64bits(value) {
		return 0, Inexact
	}
	return int64(scaled), Exact
}

// Unscale undoes Scale.
func Unscale(integer int64, decimals uint8) float64 {
	return float64(integer) / powersOfTen[decimals&MaxDecimals]
}
