package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"shoal/internal/values/types"
)

// The shapes of a time. A cell that they do not describe is refused: SQL would make something of most
// of them, but not what their writer meant.
const (
	weekdayShape = `(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,? +)?`
	monthShape   = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*`
	dateShape    = `(\d{4}[-/.]\d{1,2}[-/.]\d{1,2}|\d{4} \d\d \d\d|\d{8}|\d{6}|\d{1,2}(?:[./-] ?| )\d{1,2}(?:[./-] ?| )(?:\d{4}|\d\d)|` +
		`\d{1,4}[-/. ]*` + monthShape + `[-/., ]*(?:\d{4}|\d{1,2})|` + monthShape + `[-/. ]+\d{1,2}[-/., ]+(?:\d{4}|\d\d))`
	colonShape  = `\d{1,2}:\d{1,2}(?::\d{1,2}(?:[.,]\d+)?)?`
	compactDate = `((?:19[7-9]|20\d)\d(?:0[1-9]|1[0-2])(?:[0-2]\d|3[01]))`
	zoneShape   = `( *[-+a-z].*)?$`
)

var (
	dateThenClock = regexp.MustCompile(`(?i)^` + weekdayShape + dateShape + `(?:(?:,? +(?:at +|- )?|[,T_:])(` + colonShape +
		`|\d{1,2}\.\d\d\.\d\d(?:[.,]\d+)?|\d\d-\d\d-\d\d|\d{4}|\d{6}(?:[.,]\d+)?)(?: ?([ap])(?:m\b|\. ?m\.))?)?` + zoneShape)
	// reorderings bring other shapes into that one: the time of day first, what C's ctime writes, and times with no separators.
	reorderings = []struct {
		from *regexp.Regexp
		to   string
	}{
		{regexp.MustCompile(`(?i)^(` + colonShape + `(?: ?[ap]m)?),? +(?:on )?` + weekdayShape + dateShape + zoneShape), "$2 $1$3"},
		{regexp.MustCompile(`(?i)^` + weekdayShape + `(` + monthShape + ` +\d{1,2}) +(` + colonShape + `.*) +(\d{4})$`), "$1 $3 $2"},
		{regexp.MustCompile(`^` + compactDate + `[ T_]?([01]\d|2[0-3])$`), "$1 $2:00"},
		{regexp.MustCompile(`^` + compactDate + `[ T_]?(\d{6})(\d{3})$`), "$1 $2.$3"},
		{regexp.MustCompile(`^(?:` + compactDate + `|(\d{6}))((?:[01]\d|2[0-3])[0-5]\d(?:[0-5]\d(?:\.\d+)?)?)$`), "$1$2 $3"},
	}
	// lacksYear matches a day and a month before what would be taken for a year, but is an hour.
	lacksYear  = regexp.MustCompile(`(?i)^` + weekdayShape + `((\d\d?[-/.](\d\d?|[a-z]+)|[a-z]+[-/]\d\d?) \d\d$|(\d\d?|[a-z]+)[-/. ]+(\d\d?|[a-z]+)[-/. ]+\d\d?:\d\d:\d\d([^:]|$))`)
	datePiece  = regexp.MustCompile(`\d+|[A-Za-z]+`)
	spaces     = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\t", " ")
	dateOrders = []string{"dmy", "mdy", "ymd"}
	// unixTime matches seconds, or the same in ms, µs or ns.
	unixTime = regexp.MustCompile(`^(\d{9,10})((?:\d{3}){0,3})(?:[.,](\d*))?$`)
	// spreadsheetDay matches the years from 1982 to 2064.
	spreadsheetDay = regexp.MustCompile(`^[345]\d{4}([.,]\d+)?( .*)?$`)
	roundedTime    = regexp.MustCompile(`^[12][.,]\d+E\+(09|1\d)$`)
	// offsetShape matches a distance east of UTC, and may end with a name that adds nothing to it. Odd minutes come only with seconds.
	offsetShape = regexp.MustCompile(`(?i)^(?:UTC ?|GMT ?)?([-+]) ?(\d\d?)(?::?(00|30|45)|:(\d\d):(0[1-9]|[1-5]\d))?(?: [a-z]{3,5}| ?\([a-z ]+\)| ?\[[\w/+-]+\])?$`)
	zoneName    = regexp.MustCompile(`^([A-Za-z]+(/[\w/+-]+)?|EST5EDT|CST6CDT|MST7MDT|PST8PDT)$`)
	// sharedAbbreviations are each in wide use for zones that are hours apart.
	sharedAbbreviations = []string{"ACT", "AMT", "AST", "BST", "CCT", "CST", "GST", "IST"}
)

// writtenTime is a time in its pieces. Its clock is one that SQL reads, or empty.
type writtenTime struct{ date, clock, zone string }

func splitTime(text string) (writtenTime, bool) {
	// The most usual shape is spared the regular expressions.
	if len(text) >= 19 && text[4] == '-' && text[7] == '-' && (text[10] == ' ' || text[10] == 'T') && text[13] == ':' && text[16] == ':' && startsWithDigit(text[18:]) {
		if zone := strings.TrimLeft(text[19:], ".0123456789"); zone == "" || zone == "Z" || zone[0] == '+' || zone[0] == '-' {
			return writtenTime{text[:10], text[11 : len(text)-len(zone)], zone}, true
		}
	}
	text = spaces.Replace(text)
	m := dateThenClock.FindStringSubmatch(text)
	if m != nil && (lacksYear.MatchString(text) || m[2] == "" && strings.HasPrefix(strings.TrimSpace(m[4]), "-")) {
		m = nil
	}
	for i := 0; m == nil && i < len(reorderings); i++ {
		if shape := reorderings[i]; shape.from.MatchString(text) {
			m = dateThenClock.FindStringSubmatch(shape.from.ReplaceAllString(text, shape.to))
		}
	}
	if m == nil {
		return writtenTime{}, false
	}
	clock := strings.Replace(m[2], ",", ".", 1)
	if len(clock) >= 4 && isDigits(clock[:4]) {
		clock = strings.TrimSuffix(clock[:2]+":"+clock[2:4]+":"+clock[4:], ":")
	} else if !strings.Contains(clock, ":") {
		clock = strings.Replace(strings.ReplaceAll(clock, "-", "."), ".", ":", 2)
	}
	if m[3] != "" {
		clock += " " + m[3] + "m"
	}
	return writtenTime{m[1], clock, strings.TrimSpace(m[4])}, true
}

// dayOf returns the day that a date of dateShape means. The order counts only where the date's own form leaves it open.
func dayOf(date, order string) (time.Time, bool) {
	pieces := datePiece.FindAllString(date, -1)
	if len(pieces) == 1 && len(date) >= 6 {
		pieces = []string{date[:len(date)-4], date[len(date)-4 : len(date)-2], date[len(date)-2:]}
	} else if len(pieces) != 3 {
		return time.Time{}, false
	}
	day, month, year, layout := pieces[0], pieces[1], pieces[2], "2006 1 2"
	if !isDigits(day) || order == "mdy" && isDigits(month) && len(day) < 4 {
		day, month = month, day
	} else if len(day) == 4 || order == "ymd" && (len(year) < 4 || isDigits(month)) {
		day, year = year, day
	}
	if !isDigits(month) {
		layout, month = "2006 Jan 2", month[:min(len(month), 3)]
	}
	if short, _ := strconv.Atoi(year); len(year) == 2 {
		year = strconv.Itoa(types.NearestYear(short))
	}
	parsed, err := time.Parse(layout, year+" "+month+" "+day)
	return parsed, err == nil
}

// plausibleOrders returns those under which a date is a day. A year of two digits comes first only if that day has come.
// Two forms have a fixed custom: 03.04.2024 and 03-Apr-24 have the day first.
func plausibleOrders(date string) []string {
	if _, ok := dayOf(date, "dmy"); ok && (len(date)-strings.LastIndexByte(date, '.') == 5 || strings.ContainsFunc(date, unicode.IsLetter)) {
		return dateOrders[:1]
	}
	return slices.DeleteFunc(slices.Clone(dateOrders), func(order string) bool {
		day, ok := dayOf(date, order)
		return !ok || order == "ymd" && !hasCome(day) && !strings.HasPrefix(date, day.Format("2006"))
	})
}

func hasCome(day time.Time) bool { return time.Until(day) < 24*time.Hour }

// looksLikeTime reports whether a cell is a time under some choice of flags. Six digits alone are too often something else.
func looksLikeTime(cell string) bool {
	w, ok := splitTime(cell)
	return ok && len(plausibleOrders(w.date)) > 0 && (len(cell) > 6 || !isDigits(cell)) || unixTime.MatchString(cell)
}

// isClock reports whether a cell would be a time of day after a date.
func isClock(cell string) bool {
	w, ok := splitTime("2000-01-01 " + cell)
	return ok && w.clock != "" && (w.zone == "" || strings.Contains(cell, ":") && !strings.Contains(w.zone, " "))
}

func isSurelyClock(cell string) bool { return strings.Contains(cell, ":") && isClock(cell) }

// isSurelyTime reports whether a cell has a date or a time of day that could be no number or name, as 1.8.10 could.
func isSurelyTime(cell string) bool {
	return isSurelyClock(cell) || len(cell) >= len("1/2/2024") && !looksNumeric(cell) && looksLikeTime(cell)
}

// ParseZone reads a zone as people and loggers write it: UTC+2 is east of UTC, although it is west to SQL.
func ParseZone(name string) (*types.Zone, error) {
	if m := offsetShape.FindStringSubmatch(name); m != nil {
		if offset, _ := time.ParseDuration(m[1] + m[2] + "h0" + m[3] + m[4] + "m0" + m[5] + "s"); offset >= -12*time.Hour && offset <= 14*time.Hour {
			return types.FixedZone(offset.Microseconds()), nil
		}
	} else if zone, err := types.LoadZone(name); err == nil && zoneName.MatchString(name) {
		return cmp.Or(zone, types.FixedZone(0)), nil
	}
	return nil, fmt.Errorf("the time zone %q is neither a name such as Europe/Berlin nor an offset east of UTC such as +02:00", name)
}

// namedZone is ParseZone for a name in a file, where CET is an abbreviation and has no summer time.
func namedZone(name string) (*types.Zone, error) {
	if zoneName.MatchString(name) {
		return types.LoadZoneOrAbbreviation(name)
	}
	return ParseZone(name)
}

func isSharedAbbreviation(name string) bool {
	return slices.Contains(sharedAbbreviations, strings.ToUpper(name))
}

// moment is what a time means, in Unix microseconds. repeat is how much earlier the zone's clocks showed the same time, or 0.
type moment struct{ at, repeat int64 }

// timeReader reads the times of one column. Each block has a copy.
type timeReader struct {
	*Options
	witness
	// asWritten ignores any zone.
	asWritten bool
	orders    []string
	// ruledOut has the orders in which some date of the sample is no day.
	ruledOut []string
	// headed holds what the file says of the zone of the times that name none.
	headed []headedZone
	// numbersAreDates says that 2024031310 is a date and an hour, and no Unix time.
	numbersAreDates bool
	// Rows often repeat the time of the one before, and nearly always its date and its zone.
	lastText, lastDate, lastZoneName string
	last                             moment
	lastDay, lastLength, lastEnd     int64
	lastErr                          error
	lastZone                         *types.Zone
}

func errNoTime(text string) error {
	if strings.Contains(text, unfitPiece) {
		return fmt.Errorf("%q is not a time, where %s marks a column of it that is empty or has too many digits", text, unfitPiece)
	}
	return fmt.Errorf("%q is not a time", text)
}

// learn finds what the sample's numbers are, and the orders under which most of its dates can be read.
func (r *timeReader) learn(sample []string) error {
	sample = slices.Compact(sample)
	// Dates such as 1403100600 pass for Unix times, but few Unix times in a row are also dates.
	numbers := slices.DeleteFunc(slices.Clone(sample), func(text string) bool { return !unixTime.MatchString(text) })
	numbers = numbers[:min(len(numbers), 1000)]
	if isDate := func(text string) bool { w, _ := splitTime(text); return len(plausibleOrders(w.date)) > 0 }; r.Epoch == "" && len(numbers) > 0 && 10*count(numbers, isDate) >= 9*len(numbers) {
		seconds, _ := strconv.ParseInt(numbers[0], 10, 64)
		r.numbersAreDates = !hasCome(time.Unix(seconds, 0)) || len(numbers) >= 20 && numbers[0][:6] != numbers[len(numbers)-1][:6]
		if !r.numbersAreDates && r.DateOrder != "" {
			return ambiguous("%q could be a Unix time or a date; give --epoch unix, or write the dates with separators", numbers[0])
		}
	}
	votes, most, last := map[string]int{}, 0, ""
	for _, text := range slices.DeleteFunc(sample, r.isCount) {
		if w, _ := splitTime(text); w.date != last {
			for _, order := range plausibleOrders(w.date) {
				votes[order]++
				most = max(most, votes[order])
			}
			for _, order := range dateOrders {
				if _, fits := dayOf(w.date, order); !fits && w.date != "" && !slices.Contains(r.ruledOut, order) {
					r.ruledOut = append(r.ruledOut, order)
				}
			}
			// No custom outweighs that 24-Mar-13 and 24-Mar-14 are consecutive days with the year first.
			earlier, _ := dayOf(last, "ymd")
			if day, _ := dayOf(w.date, "ymd"); day.Sub(earlier).Abs() == 24*time.Hour {
				votes["ymd"] = most
			}
			last = w.date
		}
	}
	r.orders = slices.DeleteFunc(slices.Clone(dateOrders), func(order string) bool { return order != r.DateOrder && (r.DateOrder != "" || votes[order] < most) })
	return nil
}

func (r *timeReader) isCount(text string) bool {
	return !r.numbersAreDates && len(text) > 8 && isDigits(text[:9]) && unixTime.MatchString(text)
}

func (r *timeReader) read(text string) (read moment, err error) {
	if text == r.lastText && text != "" {
		return r.last, r.lastErr
	}
	if r.isCount(text) {
		read.at, err = r.count(text)
	} else {
		read, err = r.parse(text)
	}
	r.lastText, r.last, r.lastErr = text, read, err
	return read, err
}

// count reads a number that counts from an epoch. With none given, it is a Unix time unless that would be before
// September 2001, which is where the counts of other systems fall.
func (r *timeReader) count(text string) (int64, error) {
	const microsFrom1601To1970 = 11_644_473_600_000_000
	if ticks, _ := strconv.ParseInt(text, 10, 64); r.Epoch == "windows" && ticks/10 < microsFrom1601To1970 {
		return 0, fmt.Errorf("%q is not a count of 100 ns from 1601 to a time after 1970", text)
	} else if r.Epoch == "windows" {
		return ticks/1e7*types.Second + types.RoundNanos(ticks%1e7*100) - microsFrom1601To1970, nil
	}
	m := unixTime.FindStringSubmatch(text)
	seconds, _ := strconv.ParseInt(m[1], 10, 64)
	nanos, _ := strconv.ParseInt((m[2] + m[3] + "000000000")[:9], 10, 64)
	if r.Epoch == "" && len(m[1]) < 10 {
		return 0, ambiguous("%q is in %d as a Unix time; give --epoch unix if that year is right, or --epoch windows for 100 ns since 1601", text, time.Unix(seconds, 0).UTC().Year())
	}
	return seconds*types.Second + types.RoundNanos(nanos), nil
}

func (r *timeReader) parse(text string) (moment, error) {
	w, ok := splitTime(text)
	if !ok && spreadsheetDay.MatchString(text) {
		return moment{}, ambiguous("%q looks like a spreadsheet's count of days; format the column as a date, and export it again", text)
	}
	if !ok && roundedTime.MatchString(text) {
		return moment{}, ambiguous("%q looks like a time that a spreadsheet has rounded; format the column as a whole number, and export it again", text)
	}
	clock, err := types.ParseText(types.Time, cmp.Or(w.clock, "00:00"), nil)
	if !ok || err != nil {
		return moment{}, errNoTime(text)
	}
	sameDay := w.date == r.lastDate
	if !sameDay {
		day, err := r.readDay(text, w.date)
		if err != nil {
			return moment{}, err
		}
		r.lastDate, r.lastDay = w.date, day.UnixMicro()
	}
	wall, lastZone := r.lastDay+clock.Int(), r.lastZoneName
	zone, err := r.zoneOf(text, w.zone, wall)
	if err != nil && (!r.asWritten || !isAmbiguous(err)) {
		return moment{}, err
	}
	at, err := zone.FromLocal(wall)
	// As a span, "08:00:00-09:00" would last so long. Those of a file are equally long, or each starts as the last one ends,
	// or they are too short for any change of clocks to look so.
	length := at - wall - clock.Int()
	areShort := max(length, r.lastLength) <= 2*types.Hour && (sameDay || (at-wall-r.lastEnd)%types.Hour != 0)
	follows := w.zone != lastZone && r.lastLength > 0 && (length == r.lastLength || clock.Int() == r.lastEnd || areShort)
	r.lastLength, r.lastEnd = length, at-wall
	read := moment{at: at}
	switch earlier := wall - zone.Offset(at-types.Day); {
	case strings.HasPrefix(w.zone, "-") && !r.Offsets && length > 0 && (strings.Count(w.clock, ":") < 2 && !strings.Contains(text, "T") || follows):
		err = ambiguous("%q is not a time, but may be a span; keep only its start or its end, or give --offsets if it ends with its offset from UTC", text)
	case r.asWritten:
		return moment{at: wall}, nil
	case err == nil && zone.ToLocal(at) != wall:
		err = ambiguous("the clocks of %s skip %q; if the file's clock ignores summer time, give its offset, as in --time-zone +01:00", zone.Name(), text)
	case earlier != at && zone.ToLocal(earlier) == wall:
		read.repeat = at - earlier
	}
	if err == nil && w.zone == "" {
		return r.underHeadings(text, read)
	}
	return read, err
}

// readDay fails unless the orders that can read a date agree. If they came from the sample, a date that only another can read is ambiguous too.
func (r *timeReader) readDay(text, date string) (day time.Time, _ error) {
	var days []time.Time
	var choices []string
	for _, order := range r.orders {
		if day, ok := dayOf(date, order); ok {
			days, choices = append(days, day), append(choices, fmt.Sprintf("--date-order %s for %s", order, day.Format("2 January 2006")))
		}
	}
	switch {
	case len(days) > 0 && len(slices.Compact(days)) == 1:
		return days[0], r.agreeOnDate(date, days[0])
	case len(days) > 0:
		return day, ambiguous("the date in %q can be read in several ways; give %s", text, strings.Join(choices, ", or "))
	case r.DateOrder == "" && len(plausibleOrders(date)) > 0:
		return day, ambiguous("the date in %q is in another order than the file's others; give --date-order %s or --date-order %s", text, r.orders[0], plausibleOrders(date)[0])
	}
	return day, errNoTime(text)
}

// ownAbbreviation returns what a name such as PST stands for in the user's zone, which may have it in only one season, or nil.
func (r *timeReader) ownAbbreviation(name string, wall int64) *types.Zone {
	if r.Zone == nil || len(name) < len("PST") || !unicode.IsLetter(rune(name[0])) {
		return nil
	}
	for then := wall - r.Zone.Offset(wall); then > wall-365*types.Day; then -= 91 * types.Day {
		if strings.EqualFold(r.Zone.Abbreviation(then), name) {
			return types.FixedZone(r.Zone.Offset(then))
		}
	}
	return nil
}

// zoneOf returns the zone that a time names, or else the user's.
func (r *timeReader) zoneOf(text, name string, wall int64) (zone *types.Zone, err error) {
	switch own := r.ownAbbreviation(name, wall); {
	case own != nil:
		return own, nil
	case name == "" && r.Zone == nil:
		return nil, ambiguous("%q names no time zone; say which it is in, as in --time-zone UTC or --time-zone Europe/Berlin", text)
	case name == "":
		return r.Zone, nil
	case name == r.lastZoneName:
		return r.lastZone, nil
	case isSharedAbbreviation(name):
		return nil, ambiguous("the zone of %q has that name in several countries; say which with --time-zone, as in --time-zone America/Chicago", text)
	}
	if zone, err = namedZone(name); err != nil {
		return nil, fmt.Errorf("%w, as %q is no zone or offset; of a span, keep only the start or the end", errNoTime(text), name)
	}
	r.lastZoneName, r.lastZone = name, zone
	return zone, nil
}
