package ingest

import (
	"fmt"
	"math"
	"strconv"
	"time"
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

// micros converts a count of p to microseconds, rounding down. It fails outside
// line protocol's years, 1677 to 2262.
func (p Precision) micros(count int64) (int64, bool) {
	unit := int64(p)
	if count > math.MaxInt64/unit || count < math.MinInt64/unit {
		return 0, false
	}
	return time.Unix(0, count*unit).UnixMicro(), true
}

// isRecent reports whether count falls between 15 years before now and a year after.
func (p Precision) isRecent(count, now int64) bool {
	const year = int64(365 * 24 * time.Hour / time.Microsecond)
	at, ok := p.micros(count)
	return ok && at > now-15*year && at < now+year
}

// parseTimestamp returns a line's time in Unix microseconds. It refuses a number
// that is a recent time only in another unit, which would otherwise be saved
// silently in 1970.
func (p Precision) parseTimestamp(text []byte, now int64) (int64, error) {
	count, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("timestamp %s is not a 64-bit whole number", text)
	}
	if !p.isRecent(count, now) {
		for _, name := range [...]string{"s", "ms", "us", "ns"} {
			if other, _ := ParsePrecision(name); other.isRecent(count, now) {
				return 0, fmt.Errorf("timestamp %d has the wrong unit: it is a recent time only with precision=%s", count, name)
			}
		}
	}
	at, ok := p.micros(count)
	if !ok {
		return 0, fmt.Errorf("timestamp %d is outside the years 1677 to 2262; check the precision", count)
	}
	return at, nil
}
