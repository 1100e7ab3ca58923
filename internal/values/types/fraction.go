package types

import "math"

// RoundNanos returns the microseconds that the nanoseconds of a second are stored as, which may make a whole second.
// It rounds as PostgreSQL reads a timestamp's decimals, so that a time is the same on every way in.
func RoundNanos(nanos int64) (micros int64) {
	return int64(math.RoundToEven(float64(nanos) / 1e9 * float64(Second)))
}
