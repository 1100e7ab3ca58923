package types

import (
	"math"
	"strconv"
)

// RoundFraction returns the microseconds that the decimals of a time's seconds are read as, and whether
// those are more than the decimals say.
func RoundFraction(decimals string) (micros int64, up bool) {
	const kept = 6
	cut, _ := strconv.ParseInt((decimals + "000000")[:kept], 10, 64)
	if len(decimals) <= kept {
		return cut, false
	}
	fraction, _ := strconv.ParseFloat("0."+decimals, 64)
	micros = int64(math.RoundToEven(fraction * float64(Second)))
	return micros, micros > cut
}

// RoundNanos returns the microseconds that the nanoseconds of a second are stored as, which may make a whole second.
// It rounds as PostgreSQL reads a timestamp's decimals, so that a time is the same on every way in.
func RoundNanos(nanos int64) (micros int64) {
	return int64(math.RoundToEven(float64(nanos) / 1e9 * float64(Second)))
}
