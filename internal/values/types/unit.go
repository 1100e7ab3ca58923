package types

import "strings"

// Unit is a unit of time, as intervals, date_trunc and extract name one.
type Unit uint8

// The units, shortest first.
const (
	Microseconds Unit = iota + 1
	Milliseconds
	Seconds
	Minutes
	Hours
	Days
	Weeks
	Months
	Quarters
	Years
	Decades
	Centuries
	Millennia
)

// UnitNamed returns the unit with the given name or abbreviation, or 0.
func UnitNamed(name string) Unit {
	switch strings.ToLower(name) {
	case "microseconds", "microsecond", "microsecon", "useconds", "usecond", "usecs", "usec", "us":
		return Microseconds
	case "milliseconds", "millisecond", "millisecon", "mseconds", "msecond", "msecs", "msec", "ms":
		return Milliseconds
	case "seconds", "second", "secs", "sec", "s":
		return Seconds
	case "minutes", "minute", "mins", "min", "m":
		return Minutes
	case "hours", "hour", "hrs", "hr", "h":
		return Hours
	case "days", "day", "d":
		return Days
	case "weeks", "week", "w":
		return Weeks
	case "months", "month", "mons", "mon":
		return Months
	case "quarter", "qtr":
		return Quarters
	case "years", "year", "yrs", "yr", "y":
		return Years
	case "decades", "decade", "decs", "dec":
		return Decades
	case "centuries", "century", "cent", "c":
		return Centuries
	case "millennia", "millennium", "millenniums", "mils", "mil":
		return Millennia
	}
	return 0
}

var unitLengths = [...]Duration{
	Microseconds: {Micros: 1},
	Milliseconds: {Micros: Millisecond},
	Seconds:      {Micros: Second},
	Minutes:      {Micros: Minute},
	Hours:        {Micros: Hour},
	Days:         {Days: 1},
	Weeks:        {Days: 7},
	Months:       {Months: 1},
	Quarters:     {Months: 3},
	Years:        {Months: 12},
	Decades:      {Months: 120},
	Centuries:    {Months: 1200},
	Millennia:    {Months: 12000},
}

// Length returns one u as an interval, of which only one part is not zero.
func (u Unit) Length() Duration { return unitLengths[u] }
