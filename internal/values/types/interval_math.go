package types

import "math"

// NewDuration returns an interval's parts, or an error if one is out of range.
func NewDuration(months, days, micros int64) (Duration, error) {
	if magnitudeOf(months) > MaxMonths || days != int64(int32(days)) || micros == math.MinInt64 {
		return Duration{}, OutOfRange(Interval)
	}
	return Duration{int32(months), int32(days), micros}, nil
}

// Add returns d + other.
func (d Duration) Add(other Duration) (Duration, error) {
	micros, ok := AddInts(d.Micros, other.Micros)
	if !ok {
		return Duration{}, OutOfRange(Interval)
	}
	return NewDuration(int64(d.Months)+int64(other.Months), int64(d.Days)+int64(other.Days), micros)
}

// Negate returns -d.
func (d Duration) Negate() (Duration, error) {
	return NewDuration(-int64(d.Months), -int64(d.Days), -d.Micros)
}

// Subtract returns d - other.
func (d Duration) Subtract(other Duration) (Duration, error) {
	negated, err := other.Negate()
	if err != nil {
		return Duration{}, err
	}
	return d.Add(negated)
}

// Multiply returns d * factor.
func (d Duration) Multiply(factor float64) (Duration, error) {
	return cascade(float64(d.Months)*factor, float64(d.Days)*factor, float64(d.Micros)*factor)
}

// Divide returns d / divisor.
func (d Duration) Divide(divisor float64) (Duration, error) {
	if divisor == 0 {
		return Duration{}, DivisionByZero()
	}
	return cascade(float64(d.Months)/divisor, float64(d.Days)/divisor, float64(d.Micros)/divisor)
}

// cascade turns fractions of months into days, and fractions of days into time.
func cascade(months, days, micros float64) (Duration, error) {
	const (
		million    = float64(Second)
		daySeconds = float64(secondsPerDay)
	)
	toMillionths := func(x float64) float64 { return math.RoundToEven(x*million) / million }
	wholeMonths, monthFraction := math.Modf(months)
	wholeDays, dayFraction := math.Modf(days)
	monthDays, monthDayFraction := math.Modf(toMillionths(monthFraction * DaysPerMonth))
	seconds := toMillionths((dayFraction + monthDayFraction) * daySeconds)
	carried := math.Trunc(seconds / daySeconds)
	wholeDays += monthDays + carried
	micros = math.RoundToEven(micros + (seconds-carried*daySeconds)*million)
	if fits := max(math.Abs(wholeMonths), math.Abs(wholeDays), math.Abs(micros)) < math.MaxInt64; !fits {
		return Duration{}, OutOfRange(Interval)
	}
	return NewDuration(int64(wholeMonths), int64(wholeDays), int64(micros))
}
