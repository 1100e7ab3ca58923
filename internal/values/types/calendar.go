package types

import "time"

// The dates and timestamps that exist run from 4714-11-24 BC up to the year 294000.
const (
	minDate int64 = -2440588
	endDate int64 = 106661772
)

// IsFinite reports whether a date or timestamp is neither infinity.
func IsFinite(n int64) bool { return n != Infinity && n != MinusInfinity }

// CheckDate returns days, and an error unless that is a finite date.
func CheckDate(days int64) (int64, error) {
	if days < minDate || days >= endDate {
		return 0, OutOfRange(Date)
	}
	return days, nil
}

// CheckTimestamp returns micros, and an error unless that is a finite timestamp.
func CheckTimestamp(micros int64) (int64, error) {
	if micros < minDate*Day || micros >= endDate*Day {
		return 0, OutOfRange(Timestamp)
	}
	return micros, nil
}

// Civil is a day in the proleptic Gregorian calendar. The year 0 is 1 BC.
type Civil struct {
	Year  int
	Month time.Month
	Day   int
}

const secondsPerDay = Day / Second

// Midnight returns the start of a finite date, in UTC.
func Midnight(days int64) time.Time { return time.Unix(days*secondsPerDay, 0).UTC() }

// CivilOf returns the calendar's name for a finite date.
func CivilOf(days int64) Civil {
	year, month, day := Midnight(days).Date()
	return Civil{year, month, day}
}

// Days returns c as a date. Months and days beyond their range carry over.
func (c Civil) Days() int64 {
	return time.Date(c.Year, c.Month, c.Day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay
}

// MonthLength returns the number of days in c's month.
func (c Civil) MonthLength() int {
	return time.Date(c.Year, c.Month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

// Valid reports whether c's month and day are in range.
func (c Civil) Valid() bool {
	const shortestMonth = 28
	return time.January <= c.Month && c.Month <= time.December && 1 <= c.Day && (c.Day <= shortestMonth || c.Day <= c.MonthLength())
}

// AddToTimestamp returns a timestamp moved by d. Months and days move it on zone's
// wall clock, and a day of the month that does not exist becomes the last that does.
func AddToTimestamp(micros int64, d Duration, zone *Zone) (_ int64, err error) {
	if !IsFinite(micros) {
		return micros, nil
	}
	if d.Months != 0 {
		days, timeOfDay := FloorDivide(zone.ToLocal(micros), Day)
		c := CivilOf(days)
		c.Month += time.Month(d.Months)
		c.Day = min(c.Day, c.MonthLength())
		if micros, err = zone.At(c.Days(), timeOfDay); err != nil {
			return 0, err
		}
	}
	if d.Days != 0 {
		days, timeOfDay := FloorDivide(zone.ToLocal(micros), Day)
		if micros, err = zone.At(days+int64(d.Days), timeOfDay); err != nil {
			return 0, err
		}
	}
	sum, ok := AddInts(micros, d.Micros)
	if !ok {
		return 0, OutOfRange(Timestamp)
	}
	return CheckTimestamp(sum)
}
