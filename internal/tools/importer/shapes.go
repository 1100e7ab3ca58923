package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"shoal/internal/values/types"
)

// The parts of a time. A cell that they do not describe is refused: SQL would make something of most
// of them, but not what their writer meant.
const (
	weekdayShape = `(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,? +)?`
	monthShape   = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*`
	dateShape    = `(\d{4}[-/.]\d{1,2}[-/.]\d{1,2}|\d{4} \d\d \d\d|(?:19|20)\d{6}|\d{6}|\d{1,2}(?:[./-] ?| )\d{1,2}(?:[./-] ?| )(?:\d{4}|\d\d)|` +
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
	offsetShape = regexp.MustCompile(`(?i)^(?:UTC ?|GMT ?)?([-+])(\d\d?)(?::?(00|30|45))?(?: [a-z]{3,5}| ?\([a-z ]+\)| ?\[[\w/+-]+\])?$`)
	zoneName    = regexp.MustCompile(`^[A-Za-z]+(/[\w/+-]+)?$`)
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
	text = strings.ReplaceAll(strings.ReplaceAll(text, "\u00a0", " "), "\u202f", " ")
	if m := clockInDate.FindStringSubmatch(text); m != nil {
		p = timeParts{date: m[1] + " " + m[4], clock: m[2], zone: m[3]}
	} else if m = dateThenClock.FindStringSubmatch(text); m != nil {
		p = timeParts{date: m[1], clock: m[2], zone: m[3]}
	} else if m = clockThenDate.FindStringSubmatch(text); m != nil {
		p = timeParts{date: m[2], clock: m[1], zone: m[3]}
	} else {
		return p, false
	}
	p.clock, p.zone = strings.Replace(p.clock, ",", ".", 1), strings.TrimSpace(p.zone)
	westward := strings.HasPrefix(p.zone, "-")
	p.mayBeSpan = westward && strings.Count(p.clock, ":") == 1 && !strings.Contains(text, "T"+p.clock) && (len(p.zone) != len("-0500") || strings.Contains(p.zone, ":"))
	return p, !westward || p.clock != ""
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
	hours, _ := strconv.ParseInt(m[1]+m[2], 10, 64)
	minutes, _ := strconv.ParseInt(m[1]+cmp.Or(m[3], "0"), 10, 64)
	offset = hours*types.Hour + minutes*types.Minute
	return offset, offset >= -12*types.Hour && offset <= 14*types.Hour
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
