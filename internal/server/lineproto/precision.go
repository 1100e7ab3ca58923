package lineproto

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"time"

	"shoal/internal/values/types"
)

// Precision is the unit of a body's timestamps.
type Precision time.Duration

// ParsePrecision reads the precision parameter of either InfluxDB API.
func ParsePrecision(name string) (Precision, error) {
	switch name {
	case "", "n", "ns":
		return Precision(time.Nanosecond), nil
	case "u", "us", "µ", "µs":
		return Precision(time.Microsecond), nil
	case "ms":
		return Precision(time.Millisecond), nil
	case "s":
		return Precision(time.Second), nil
	case "m":
		return Precision(time.Minute), nil
	case "h":
		return Precision(time.Hour), nil
	}
	return 0, fmt.Errorf("precision %q is not one of ns, us, ms, s, m and h", name)
}

// toMicros rounds a time in Unix nanoseconds as SQL does.
func toMicros(nanos int64) int64 {
	if nanos%int64(time.Microsecond) == 0 {
		return nanos / int64(time.Microsecond)
	}
	seconds, rest := types.FloorDivide(nanos, int64(time.Second))
	return seconds*types.Second + types.RoundNanos(rest)
}

// timestamps reads those of one body.
type timestamps struct {
	precision Precision
	// now is in Unix microseconds. Counts between low and high are from 15 years before it to
	// a year after.
	now, low, high int64
	// digits is the length of the last one.
	digits int
}

func newTimestamps(p Precision, now int64) timestamps {
	const year = 365 * 24 * time.Hour
	at := time.UnixMicro(now)
	return timestamps{p, now, at.Add(-15*year).UnixNano() / int64(p), at.Add(year).UnixNano() / int64(p), 0}
}

func (t timestamps) isRecent(count int64) bool { return count > t.low && count < t.high }

// parse returns a line's time in Unix microseconds. It refuses a
// number that is a recent time only in another unit, which would otherwise be saved in 1970.
func (t *timestamps) parse(text []byte) (micros int64, _ error) {
	if micros, ok := t.parseRecent(text); ok {
		return micros, nil
	}
	count, err := strconv.ParseInt(string(text[:min(len(text), maxTokenBytes)]), 10, 64)
	if err != nil || len(text) > maxTokenBytes {
		return 0, fmt.Errorf("timestamp %.80q is not a 64-bit whole number", text)
	}
	if !t.isRecent(count) {
		for _, name := range [...]string{"h", "m", "s", "ms", "us", "ns"} {
			if other, _ := ParsePrecision(name); newTimestamps(other, t.now).isRecent(count) {
				return 0, fmt.Errorf("timestamp %d has the wrong unit: it is a recent time only with precision=%s", count, name)
			}
		}
	}
	if unit := int64(t.precision); count > math.MaxInt64/unit || count < math.MinInt64/unit {
		return 0, fmt.Errorf("timestamp %d is outside the years 1677 to 2262; check the precision", count)
	}
	return toMicros(count * int64(t.precision)), nil
}

// parseRecent is parse for plain digits that make a recent time.
func (t *timestamps) parseRecent(text []byte) (micros int64, ok bool) {
	if count := digitsOf(text); count > 0 && t.isRecent(count) {
		return toMicros(count * int64(t.precision)), true
	}
	return 0, false
}

// digitsOf is a quicker strconv.ParseInt for up to 19 digits with no sign. For any other
// text, or a number that is too large, it returns one below zero.
func digitsOf(text []byte) (number int64) {
	if len(text) > 19 {
		return -1
	}
	if n := len(text); n >= 8 {
		// Three words, of which the first two may overlap the next. They are shifted to drop what does.
		word := func(end int) uint64 {
			return (binary.LittleEndian.Uint64(text[max(end-8, 0):]) ^ ones*'0') << uint(8*max(8-end, 0))
		}
		high, middle, low := word(n-16), word(n-8), binary.LittleEndian.Uint64(text[n-8:])^ones*'0'
		if !allDigits(high) || !allDigits(middle) || !allDigits(low) {
			return -1
		}
		return eightDigits(high)*1e16 + eightDigits(middle)*1e8 + eightDigits(low)
	}
	for _, c := range text {
		if c-'0' > 9 {
			return -1
		}
		number = number*10 + int64(c-'0')
	}
	return number
}

// allDigits reports whether each byte of a word is below ten.
func allDigits(word uint64) bool { return (word|(word+ones*(0x7F-9)))&highBits == 0 }

// eightDigits joins neighbouring digits in pairs, the pairs in fours, and those in one number.
func eightDigits(word uint64) int64 {
	word = (word*10 + word>>8) & 0x00FF00FF00FF00FF
	word = (word*100 + word>>16) & 0x0000FFFF0000FFFF
	return int64(uint32(word*10000 + word>>32))
}
