package types

import (
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// dateTimeFields gathers the parts of a date, time or timestamp, in any order.
// Dates that do not start with the year are read as month, day, year.
type dateTimeFields struct {
	scanner
	// numbers are the date's numeric fields, as written.
	numbers    [3]string
	count      int
	namedMonth time.Month
	beforeEra  bool

	clock    clock
	hasClock bool
	// halfDay is "am", "pm" or empty.
	halfDay string

	hasZone bool
	// zone is nil if the input gave an offset instead.
	zone   *Zone
	offset int64
	// timeOnly says that a bare number is a time of day.
	timeOnly bool
}

const maxWrittenOffset = 16 * Hour

var uncommonDate = regexp.MustCompile(`^\s*([Jj]\d|\d{4}[-./ ]\d{3}\b)|(?i)\b(dst|allballs)\b`)

func parseDateTime(t Type, input string, zone *Zone) (int64, error) {
	if micros, ok := ParseISO(t, input, zone); ok {
		return micros, nil
	}
	return scanDateTime(t, input, zone)
}

func scanDateTime(t Type, input string, zone *Zone) (int64, error) {
	f := dateTimeFields{scanner: scanner{rest: trimSpace(input)}, timeOnly: t == Time}
	if special, ok := specialDateTime(f.rest); ok && t != Time {
		return special, nil
	}
	if ok, err := f.scan(); err != nil {
		return 0, err
	} else if !ok || t == Time && !f.hasClock || (t != Time || f.count > 0) && !f.hasDate() {
		if uncommonDate.MatchString(input) {
			return 0, sqlstate.NotSupported(`a Julian day, a day of the year, DST or allballs in "%s"`, input)
		}
		return 0, invalidSyntax(t, input)
	}
	timeOfDay, timeOK := f.timeOfDay()
	date, dateOK := f.date()
	switch {
	case !timeOK || f.count > 0 && !dateOK:
		return 0, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, input)
	case magnitudeOf(f.offset) >= uint64(maxWrittenOffset):
		return 0, sqlstate.Errorf(pgerrcode.InvalidTimeZoneDisplacementValue, `time zone displacement out of range: "%s"`, input)
	case t == Time:
		return timeOfDay, nil
	case t == Date:
		return CheckDate(date.Days())
	case t == Timestamp:
		zone, f.offset = nil, 0
	case f.hasZone:
		zone = f.zone
	}
	return zone.At(date.Days(), timeOfDay-f.offset)
}

func specialDateTime(word string) (int64, bool) {
	switch {
	case strings.EqualFold(word, "epoch"):
		return 0, true
	case strings.EqualFold(word, "-infinity"):
		return MinusInfinity, true
	}
	return Infinity, strings.EqualFold(word, "infinity") || strings.EqualFold(word, "+infinity")
}

// scan reads every field, and reports whether each made sense.
func (f *dateTimeFields) scan() (ok bool, err error) {
	for ok = true; ok && err == nil && f.rest != ""; {
		switch c := f.peek(); {
		case isDigit(c):
			ok = f.scanNumber()
		case isLetter(c):
			ok, err = f.scanWord()
		case c == '+' || c == '-':
			ok = f.scanOffset()
		default:
			ok, f.rest = isSpace(c) || c == ',', f.rest[1:]
		}
	}
	return ok, err
}

func (f *dateTimeFields) hasDate() bool {
	if f.namedMonth != 0 {
		return f.count == 2
	}
	return f.count == 3
}

func (f *dateTimeFields) scanNumber() bool {
	digits := f.digits()
	switch n := len(digits); {
	case f.skip(':'):
		c, ok := f.scanner.clock(digits)
		return ok && f.setClock(c)
	case (n == 4 || n == 6) && (f.hasDate() || f.timeOnly && f.peek() != '-'):
		micros := int64(math.RoundToEven(f.fraction() * float64(Second)))
		return f.setClock(clock{numberOf(digits[:2]), numberOf(digits[2:4]), numberOf(digits[4:]), micros})
	case n >= 6 && f.count == 0 && f.namedMonth == 0 && f.peek() != '-':
		f.numbers, f.count = [3]string{digits[:n-4], digits[n-4 : n-2], digits[n-2:]}, 3
		if n == 6 {
			f.numbers = [3]string{f.numbers[1], f.numbers[2], f.numbers[0]}
		}
		return true
	case f.count == len(f.numbers):
		return false
	}
	f.numbers[f.count] = digits
	f.count++
	f.skipDateSeparator()
	return true
}

func (f *dateTimeFields) skipDateSeparator() {
	if c := f.peek(); (c == '-' || c == '/' || c == '.') && !f.hasDate() {
		f.rest = f.rest[1:]
	}
}

func (f *dateTimeFields) setClock(c clock) bool {
	first := !f.hasClock
	f.clock, f.hasClock = c, true
	return first
}

func (f *dateTimeFields) setZone(zone *Zone, offset int64) bool {
	first := !f.hasZone
	f.zone, f.offset, f.hasZone = zone, offset, true
	return first
}

func (f *dateTimeFields) scanOffset() bool {
	sign := f.sign()
	f.while(isSpace)
	digits := f.digits()
	c, ok := clock{hours: numberOf(digits)}, digits != ""
	if f.skip(':') {
		c, ok = f.scanner.clock(digits)
	} else if len(digits) > 2 {
		c = clock{hours: c.hours / 100, minutes: c.hours % 100}
	}
	if !c.valid() {
		return f.setZone(nil, maxWrittenOffset)
	}
	return ok && c.micros == 0 && f.setZone(nil, sign*c.total())
}

func (f *dateTimeFields) scanWord() (bool, error) {
	start := f.rest
	word := f.letters()
	// ISO 8601's two letters come first, so that the usual input allocates nothing.
	switch word {
	case "T", "t":
		return isDigit(f.peek()), nil
	case "Z":
		return f.setZone(nil, 0), nil
	}
	word = strings.ToLower(word)
	if month := monthNamed(word); month != 0 && f.namedMonth == 0 {
		f.namedMonth = month
		f.skipDateSeparator()
		return true, nil
	}
	switch {
	case word == "am" || word == "pm":
		f.halfDay = word
		return true, nil
	case word == "bc":
		f.beforeEra = true
		return true, nil
	case word == "ad" || word == "at" || word == "on" || isWeekday(word):
		return true, nil
	}
	name := start[:len(word)+len(f.while(func(c byte) bool { return !isSpace(c) }))]
	if minutes, ok := fixedAbbreviations[strings.ToLower(name)]; ok {
		return f.setZone(nil, minutes*Minute), nil
	}
	zone, err := LoadZoneOrAbbreviation(name)
	if err != nil && !strings.Contains(name, "/") && !sqlstate.Is(err, sqlstate.Unsupported) {
		return false, nil
	}
	return f.setZone(zone, 0), err
}

// abbreviates reports whether word is name, or at least its first three letters.
func abbreviates(word, name string) bool {
	return len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)])
}

func monthNamed(word string) time.Month {
	for month := time.January; month <= time.December; month++ {
		if abbreviates(word, month.String()) {
			return month
		}
	}
	return 0
}

func isWeekday(word string) bool {
	for day := time.Sunday; day <= time.Saturday; day++ {
		if abbreviates(word, day.String()) {
			return true
		}
	}
	return false
}

func (f *dateTimeFields) timeOfDay() (int64, bool) {
	c := f.clock
	if f.halfDay != "" {
		if c.hours > 12 {
			return 0, false
		}
		c.hours %= 12
		if f.halfDay == "pm" {
			c.hours += 12
		}
	}
	return c.total(), c.valid() && c.total() <= Day
}

func (f *dateTimeFields) date() (Civil, bool) {
	year, month, day := f.numbers[0], f.numbers[1], f.numbers[2]
	switch yearFirst := len(year) > 2; {
	case f.namedMonth != 0 && yearFirst:
		day = f.numbers[1]
	case f.namedMonth != 0:
		year, day = f.numbers[1], f.numbers[0]
	case !yearFirst:
		year, month, day = f.numbers[2], f.numbers[0], f.numbers[1]
	}
	field := func(digits string) int { return int(min(numberOf(digits), math.MaxInt32)) }
	c := Civil{field(year), f.namedMonth, field(day)}
	if c.Month == 0 {
		c.Month = time.Month(field(month))
	}
	if len(year) <= 2 && !f.beforeEra {
		c.Year = NearestYear(c.Year)
	}
	hasYear := c.Year != 0
	if f.beforeEra {
		c.Year = 1 - c.Year
	}
	return c, hasYear && c.Valid()
}

// NearestYear returns the year from 1970 to 2069 that ends in the given two digits.
func NearestYear(twoDigits int) int { return 1970 + (twoDigits+30)%100 }
