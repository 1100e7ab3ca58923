package types

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// intervalFields adds up the quantities of an interval.
type intervalFields struct {
	scanner
	months, days, micros int64
	// seen has a bit for each Unit, none of which may come twice.
	seen     uint32
	overflow bool
	// minutesFirst says that 2:30 is two and a half minutes.
	minutesFirst bool
}

var uncommonInterval = regexp.MustCompile(`^P(.*T)?-?[\d.]+([-:eT]|$)`)

// quantity is a number whose two parts have the same sign.
type quantity struct {
	whole    int64
	fraction float64
}

// ParseInterval reads an interval in PostgreSQL's or ISO 8601's form. A last number
// with no unit has the finest one. Two numbers around a colon are minutes and seconds if the
// coarsest is Minutes and the finest Seconds.
func ParseInterval(input string, coarsest, finest Unit) (Duration, error) {
	f := intervalFields{scanner: scanner{rest: trimSpace(input)}, minutesFirst: coarsest == Minutes && finest == Seconds}
	var ok bool
	if f.skip('P') {
		ok = f.scanISO()
	} else {
		ok = f.scanWords(finest)
	}
	if strings.EqualFold(strings.TrimLeft(trimSpace(input), "+-"), "infinity") {
		return Duration{}, sqlstate.NotSupported("an infinite interval")
	}
	if !ok && uncommonInterval.MatchString(input) {
		return Duration{}, sqlstate.NotSupported(`ISO 8601's alternative format, or an exponent, in the interval "%s"`, input)
	}
	if !ok || f.seen == 0 {
		return Duration{}, invalidSyntax(Interval, input)
	}
	d, err := NewDuration(f.months, f.days, f.micros)
	if f.overflow || err != nil {
		return Duration{}, sqlstate.Errorf(pgerrcode.IntervalFieldOverflow, `interval field value out of range: "%s"`, input)
	}
	return d, nil
}

func (f *intervalFields) scanISO() bool {
	designators, units := "YMWD", [...]Unit{Years, Months, Weeks, Days}
	for f.rest != "" {
		if f.skip('T') {
			designators, units = "HMS", [...]Unit{Hours, Minutes, Seconds, 0}
			continue
		}
		q, ok := f.quantity(f.sign(), f.digits())
		i := strings.IndexByte(designators, f.peek())
		if !ok || i < 0 || !f.add(q, units[i]) {
			return false
		}
		f.rest = f.rest[1:]
	}
	return true
}

func (f *intervalFields) scanWords(bare Unit) bool {
	f.skip('@')
	for f.skipGap(); f.rest != ""; f.skipGap() {
		if strings.EqualFold(f.rest, "ago") {
			f.months, f.days, f.micros = -f.months, -f.days, -f.micros
			break
		}
		if !f.scanField(bare) {
			return false
		}
	}
	return true
}

func (f *intervalFields) skipGap() { f.while(func(c byte) bool { return isSpace(c) || c == ',' }) }

func (f *intervalFields) scanField(bare Unit) bool {
	sign := f.sign()
	f.while(isSpace)
	digits := f.digits()
	if digits != "" && f.skip(':') {
		start := f.rest
		c, ok := f.clock(digits)
		if f.minutesFirst && !strings.ContainsAny(strings.TrimSuffix(start, f.rest), ":.") {
			c = clock{minutes: c.hours, seconds: c.minutes}
		}
		f.overflow = f.overflow || !c.valid()
		return ok && f.add(quantity{whole: sign * c.total()}, Microseconds) && f.mark(Hours) && f.mark(Minutes) && f.mark(Seconds)
	}
	if digits != "" && f.skip('-') {
		months := f.digits()
		f.overflow = f.overflow || numberOf(months) >= 12
		// A third part makes it a date.
		return months != "" && f.peek() != '-' && f.add(quantity{whole: sign * numberOf(digits)}, Years) && f.add(quantity{whole: sign * numberOf(months)}, Months)
	}
	q, ok := f.quantity(sign, digits)
	f.skipGap()
	unit := bare
	if word := f.letters(); word != "" {
		unit = UnitNamed(word)
	} else if f.rest != "" {
		// Only days may go without a unit, and only before a time of day.
		next, _, _ := strings.Cut(f.rest, " ")
		unit, ok = Days, ok && (strings.Contains(next, ":") || bare == Hours)
	}
	return ok && unit != 0 && unit != Quarters && f.add(q, unit)
}

func (f *intervalFields) quantity(sign int64, digits string) (quantity, bool) {
	ok := digits != "" || f.peek() == '.'
	whole := numberOf(digits)
	f.overflow = f.overflow || whole == math.MaxInt64
	return quantity{sign * whole, float64(sign) * f.fraction()}, ok
}

func (f *intervalFields) mark(unit Unit) bool {
	first := f.seen&(1<<unit) == 0
	f.seen |= 1 << unit
	return first
}

// add adds q units. A fraction of a year is rounded to months, and any other
// fraction spills into the smaller parts.
func (f *intervalFields) add(q quantity, unit Unit) bool {
	length := unit.Length()
	f.accumulate(&f.months, q.whole, int64(length.Months))
	f.accumulate(&f.days, q.whole, int64(length.Days))
	f.accumulate(&f.micros, q.whole, length.Micros)
	if unit > Months {
		f.accumulate(&f.months, int64(math.RoundToEven(q.fraction*float64(length.Months))), 1)
		return f.mark(unit)
	}
	days, dayFraction := math.Modf(q.fraction * float64(length.Months*DaysPerMonth+length.Days))
	f.accumulate(&f.days, int64(days), 1)
	micros, rest := math.Modf(dayFraction*float64(Day) + q.fraction*float64(length.Micros))
	f.accumulate(&f.micros, int64(micros+math.RoundToEven(rest)), 1)
	return f.mark(unit)
}

func (f *intervalFields) accumulate(total *int64, n, factor int64) {
	product, multiplied := MultiplyInts(n, factor)
	sum, added := AddInts(*total, product)
	*total, f.overflow = sum, f.overflow || !multiplied || !added
}

// appendText writes d in the style "postgres", such as "1 year -2 days +03:00:00".
func (d Duration) appendText(dst []byte) []byte {
	start, afterNegative := len(dst), false
	begin := func(negative bool) {
		if len(dst) > start {
			dst = append(dst, ' ')
		}
		if negative {
			dst = append(dst, '-')
		} else if afterNegative {
			dst = append(dst, '+')
		}
		afterNegative = negative
	}
	names := [...]string{" year", " mon", " day"}
	for i, n := range [...]int32{d.Months / 12, d.Months % 12, d.Days} {
		if n == 0 {
			continue
		}
		begin(n < 0)
		dst = append(strconv.AppendUint(dst, magnitudeOf(int64(n)), 10), names[i]...)
		if n != 1 {
			dst = append(dst, 's')
		}
	}
	if d.Micros == 0 && len(dst) > start {
		return dst
	}
	begin(d.Micros < 0)
	return appendClock(dst, magnitudeOf(d.Micros))
}
