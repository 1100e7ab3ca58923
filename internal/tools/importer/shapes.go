package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/values/types"
)

// The parts of a time. A cell that they do not describe is refused: SQL would make something of most
// of them, but not what their writer meant.
const (
	weekdayShape = `(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,? +)?`
	monthShape   = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*`
	dateShape    = `(\d{4}[-/.]\d{1,2}[-/.]\d{1,2}|\d{4} \d\d \d\d|\d{8}|\d{6}|\d{1,2}(?:[./-] ?| )\d{1,2}(?:[./-] ?| )(?:\d{4}|\d\d)|` +
		`\d{1,4}[-/. ]*` + monthShape + `[-/., ]*(?:\d{4}|\d{1,2})|` + monthShape + `[-/. ]+\d{1,2}[-/., ]+(?:\d{4}|\d\d))`
	clockShape        = `(\d{1,2}:\d{1,2}(?::\d{1,2}(?:[.,]\d+)?)?(?: ?[ap]m\b)?`
	compactClockShape = `|\d{4}|\d{6}(?:[.,]\d+)?`
	zoneShape         = `( *[-+a-z].*)?`
)

var (
	dateThenClock = regexp.MustCompile(`(?i)^` + weekdayShape + dateShape + `(?:(?:,? +(?:at +|- )?|[,T_:])` + clockShape + compactClockShape + `))?` + zoneShape + `$`)
	clockThenDate = regexp.MustCompile(`(?i)^` + clockShape + `),? +(?:on )?` + weekdayShape + dateShape + zoneShape + `$`)
	// clockInDate matches what C's ctime and the program date write.
	clockInDate = regexp.MustCompile(`(?i)^` + weekdayShape + `(` + monthShape + ` +\d{1,2}) +` + clockShape + `)( +\S+)? +(\d{4})$`)
	// namedMonth keeps the name, and the numbers before and after it.
	namedMonth = regexp.MustCompile(`(?i)^(\d*)\W*([a-z]+)\W*(\d+)\W*(\d*)$`)
	// offsetShape matches a distance east of UTC, and may end with a name that adds nothing to it.
	offsetShape = regexp.MustCompile(`(?i)^(?:UTC ?|GMT ?)?(-|\+ ?)(\d\d?)(?::?(00|30|45))?(?: [a-z]{3,5}| ?\([a-z ]+\)| ?\[[\w/+-]+\])?$`)
	// meanTimeOffset matches one of the time before zones were rounded.
	meanTimeOffset = regexp.MustCompile(`^([-+])(0\d|1[0-5]):([0-5]\d)(?::([0-5]\d))?$`)
	zoneName       = regexp.MustCompile(`^([A-Za-z]+(/[\w/+-]+)?|EST5EDT|CST6CDT|MST7MDT|PST8PDT)$`)
	// hourAndMinute matches the start of a time of day, with or without its colon.
	hourAndMinute = regexp.MustCompile(`^(\d\d?):?([0-5]\d)(?:$|:|\d\d)`)
	// endsWithHour matches a day and a month before two digits that may be an hour, and so no year.
	endsWithHour = regexp.MustCompile(`(?i)^(\d\d?[-/.](\d\d?|[a-z]+)|[a-z]+[-/]\d\d?) \d\d$`)
	// endsWithShortYear matches a date with separators that has no year of four digits.
	endsWithShortYear = regexp.MustCompile(`(?i)^(\d\d?|[a-z]+)[-/. ].*\D\d\d?$`)
	// doubtfulYear keeps four digits that may as well be a time of day, or the start of another number of eight digits.
	doubtfulYear = regexp.MustCompile(`^(\d{4})\d{4}$| ([0-2]\d[0-5]\d)$`)
)

// timeParts is a time as it is written. Only its date is never empty.
type timeParts struct {
	date, clock, zone string
	// mayBeSpan is set for one such as "2024-04-03 10:00-11:00", whose zone may be the end of a span.
	mayBeSpan bool
}

func splitTime(text string) (p timeParts, ok bool) {
	if p, ok = splitISO(text); ok {
		return p, true
	}
	text = strings.ReplaceAll(strings.ReplaceAll(strings.ReplaceAll(text, "\u00a0", " "), "\u202f", " "), "\t", " ")
	if m := clockInDate.FindStringSubmatch(text); m != nil {
		p = timeParts{date: m[1] + " " + m[4], clock: m[2], zone: m[3]}
	} else if m = dateThenClock.FindStringSubmatch(text); m != nil {
		p = timeParts{date: m[1], clock: m[2], zone: m[3]}
		if p.lacksYear(text) {
			return timeParts{}, false
		}
	} else if m = clockThenDate.FindStringSubmatch(text); m != nil {
		p = timeParts{date: m[2], clock: m[1], zone: m[3]}
	} else {
		return p, false
	}
	p.clock, p.zone = strings.Replace(p.clock, ",", ".", 1), strings.TrimSpace(p.zone)
	westward := strings.HasPrefix(p.zone, "-")
	p.mayBeSpan = westward && !strings.Contains(text, "T"+p.clock) &&
		(strings.Count(p.clock, ":") == 1 && (len(p.zone) != len("-0500") || strings.Contains(p.zone, ":")) || len(p.clock) == len("0800") && isDigits(p.clock))
	return p, !westward || p.clock != ""
}

// lacksYear reports whether what was taken for the year is an hour, as in "Apr 13 10:15:30".
func (p timeParts) lacksYear(text string) bool {
	if p.clock == "" {
		return endsWithHour.MatchString(p.date)
	}
	return strings.Contains(text, p.date+":"+p.clock) && strings.Count(p.clock, ":") < 2 && endsWithShortYear.MatchString(p.date)
}

// hasUnlikelyYear reports whether a date with no time of day is better taken for something else, as
// "13 Mar 1030" is. The years with which programs write "always" and "never" are likely.
func (p timeParts) hasUnlikelyYear() bool {
	if p.clock != "" {
		return false
	}
	m := doubtfulYear.FindStringSubmatch(p.date)
	if m == nil {
		return false
	}
	year := m[1] + m[2]
	return (year < "1813" || year > "2100") && !slices.Contains([]string{"0001", "1601", "1753", "2999", "9999"}, year)
}

// splitISO is a quick way through the most usual shape.
func splitISO(text string) (timeParts, bool) {
	const shape = "0000-00-00 00:00:00"
	if len(text) < len(shape) {
		return timeParts{}, false
	}
	for i := range len(shape) {
		if c := text[i]; c != shape[i] && (shape[i] != '0' || c < '0' || c > '9') && (shape[i] != ' ' || c != 'T') {
			return timeParts{}, false
		}
	}
	zone := text[len(shape):]
	if strings.HasPrefix(zone, ".") {
		zone = strings.TrimLeft(zone[1:], "0123456789")
	}
	return timeParts{date: text[:10], clock: text[11 : len(text)-len(zone)], zone: zone}, zone == "" || zone == "Z" || zone[0] == '+' || zone[0] == '-'
}

// spellNamedDate returns a date whose month has a name with a year of four digits, which is then no
// matter of order. A year of two digits comes last unless order says otherwise.
func spellNamedDate(date string, order DateOrder) (_ string, ok bool) {
	m := namedMonth.FindStringSubmatch(date)
	if m == nil {
		return "", false
	}
	day, year := m[1], m[3]
	switch {
	case day == "":
		day, year = m[3], m[4]
	case len(day) == 4 || order == YearFirst && len(year) < 4:
		day, year = year, day
	}
	return fmt.Sprintf("%s %s %s", day, m[2], fullYear(year)), len(day) <= 2 && len(year)%2 == 0
}

// parseOffset reads a distance from UTC that some place has. A sign after "UTC" means east, as people
// write it, although it means west to SQL.
func parseOffset(zone string) (offset int64, ok bool) {
	m := offsetShape.FindStringSubmatch(zone)
	if m == nil {
		return 0, false
	}
	offset = duration(m[1], m[2], m[3], "")
	return offset, offset >= -12*types.Hour && offset <= 14*types.Hour
}

// duration adds up digits, of which any may be empty.
func duration(sign, hours, minutes, seconds string) (micros int64) {
	for _, digits := range []string{hours, minutes, seconds} {
		n, _ := strconv.ParseInt(digits, 10, 64)
		micros = 60*micros + n*types.Second
	}
	if sign == "-" {
		return -micros
	}
	return micros
}

// spanEnds returns the times of day that a time starts and ends at, if it can be read as a span.
func (p timeParts) spanEnds() (start, end int64, ok bool) {
	last, westward := strings.CutPrefix(p.zone, "-")
	if !westward {
		return 0, 0, false
	}
	from, to := hourAndMinute.FindStringSubmatch(p.clock), hourAndMinute.FindStringSubmatch(last)
	if from == nil || to == nil {
		return 0, 0, false
	}
	return duration("", from[1], from[2], ""), duration("", to[1], to[2], ""), true
}

// areSpans reports whether what follows the minus of the sample's times moves with their clocks, as no offset does.
func areSpans(sample []timeParts) bool {
	// ends holds the length of the longest span to each.
	ends, lengths, longest := map[int64]int64{}, map[int64]bool{}, int64(0)
	for _, p := range sample {
		if start, end, ok := p.spanEnds(); ok {
			// A span that ends where it starts lasts a day.
			length := (end-start+types.Day-1)%types.Day + 1
			ends[end], lengths[length], longest = max(ends[end], length), true, max(longest, length)
		}
	}
	// A change of clocks gives two ends an hour apart. As spans, they would overlap, and differ in length.
	for end, length := range ends {
		if len(ends) == 2 && ends[end-types.Hour] != 0 && length > types.Hour && len(lengths) > 1 {
			return false
		}
	}
	return len(ends) >= 2 && longest <= 2*types.Hour || len(ends) >= 3 && len(lengths) == 1
}

// westwardOffset returns the offset of the sample's times that may be spans, or 0 if they are better
// taken for spans: their ends vary by more than summer time does, or each is soon after its start.
func westwardOffset(sample []timeParts) int64 {
	var first int64
	areShort := true
	for _, p := range sample {
		if !p.mayBeSpan {
			continue
		}
		offset, isOffset := parseOffset(p.zone)
		start, err := types.ParseText(types.Time, p.clock, nil)
		first = cmp.Or(first, offset)
		if !isOffset || err != nil || !isNear(offset, first) {
			return 0
		}
		length := -offset - start.Int()
		areShort = areShort && length > 0 && length <= 2*types.Hour
	}
	if areShort {
		return 0
	}
	return first
}

func isNear(offset, other int64) bool {
	return offset == other || max(offset-other, other-offset) == types.Hour
}
