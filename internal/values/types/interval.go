package types

// Lengths of time in microseconds.
const (
	Millisecond int64 = 1000
	Second            = 1000 * Millisecond
	Minute            = 60 * Second
	Hour              = 60 * Minute
	Day               = 24 * Hour
)

// DaysPerMonth is a month's length where no calendar applies.
const DaysPerMonth = 30

// MaxMonths bounds an interval's months either way. It is about 699,000 years,
// which is more than lies between any two timestamps.
const MaxMonths = 1<<(31-kindBits) - 1

// Duration is an interval's three parts. They are kept apart because months and
// days vary in length.
type Duration struct {
	Months, Days int32
	Micros       int64
}

// NewInterval returns an interval. d.Months must be within MaxMonths of zero.
func NewInterval(d Duration) Value {
	return Value{word: d.Micros, extra: d.Days, tag: d.Months<<kindBits | int32(KindInterval)}
}

// Interval returns an interval's parts.
func (v Value) Interval() Duration {
	return Duration{Months: v.tag >> kindBits, Days: v.extra, Micros: v.word}
}

// span returns the length by which intervals compare, with 0 <= micros < Day.
func (d Duration) span() (days, micros int64) {
	days, micros = FloorDivide(d.Micros, Day)
	return days + int64(d.Months)*DaysPerMonth + int64(d.Days), micros
}

// FloorDivide divides by a positive divisor, rounding towards minus infinity.
func FloorDivide(n, divisor int64) (quotient, remainder int64) {
	quotient, remainder = n/divisor, n%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// GCD returns the greatest common divisor of two numbers that are not negative.
func GCD(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
