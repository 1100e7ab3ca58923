package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"shoal/internal/tools/vocabulary"
)

// timeParts are the columns of whole numbers that a time can come in, from its year on. The short headings may as well be
// sensors, unless they follow another part.
var timeParts = []struct{ clear, short, format string }{
	{"year yr yyyy yy jahr", "", "%s"}, {"month mon mo mm monat", "", "-%02s"}, {"day dd dy dayofmonth tag", "", "-%02s"},
	{"hour hr hh hourofday stunde heure hora", "hours hrs h std", " %02s"}, {"minute mi mn", "minutes min mins mm m", ":%02s"},
	{"second sec sc ss sekunde", "seconds secs sek s", ":%02s"}, {"millisecond milliseconds millisec millis millitm msec msecond", "ms", ".%03s"},
	{"microsecond microseconds usec", "us µs", ".%06s"},
}

// wholeHourFormat is that of an hour which no minutes follow.
const wholeHourFormat = " %02s:00"

// sensorsLikeParts are relative humidity, manganese, specific conductance and suspended solids.
const sensorsLikeParts = "hr mn sc ss"

const hourPart, milliPart = 3, 6

var (
	// dayZero matches the dates that spreadsheets, databases and data frames put before a time of day, and midnight what they put after a date.
	dayZero  = regexp.MustCompile(`^(1899\D12\D3[01]|(1900|1904|1970|0001)\D0?1\D0?[01]|(12\D3[01]|3[01]\D12)\D1899|0?[01]\D0?[01]\D(1900|1904|1970))[ T]+`)
	midnight = regexp.MustCompile(`(?i)[ T]+(0?0:00(:00(\.0+)?)?|12:00(:00)? ?am)$`)
)

// timeHeadings returns the columns of a header that may hold the time or its start, best first.
func timeHeadings(header []string) []int {
	columns := where(len(header), func(c int) bool { return vocabulary.KindOfTime(header[c]) != vocabulary.NoTime })
	return slices.SortedStableFunc(slices.Values(columns), func(a, b int) int {
		return cmp.Compare(vocabulary.KindOfTime(header[a]), vocabulary.KindOfTime(header[b]))
	})
}

// timePiece is a column that holds a part of the time, and how its cell joins those before it.
type timePiece struct {
	column int
	format string
}

// findTime takes the time from the columns that are headed as one. Looks count only if no heading says where it is.
func (l *layout) findTime() error {
	listed, err := l.findAll(l.TimeColumns...)
	named := listed
	if listed == nil {
		named = slices.DeleteFunc(timeHeadings(l.free), func(column int) bool {
			return vocabulary.KindOfTime(l.free[column]) == vocabulary.WeakTime && !l.mostly(column, looksLikeTime) && !l.mostly(column, isSurelyTime)
		})
	}
	if err = cmp.Or(err, l.findDate(named)); err == nil {
		err = l.findClock(named)
	}
	isZone := func(c int) bool { return vocabulary.Zones.Has(l.free[c]) || l.mostly(c, vocabulary.IsZone) }
	for _, test := range []func(int) bool{func(c int) bool {
		return isOneOf(l.headings[c], "ap ampm") && l.mostly(c, isWord) || l.mostly(c, vocabulary.IsMeridiem)
	}, isZone} {
		if found := l.unused(test); err == nil && found != nil && l.firstTime().clock != "" && l.firstTime().zone == "" {
			l.addPiece(found[0], " %s")
		}
	}
	if i := slices.IndexFunc(listed, func(column int) bool { return !l.isUsed[column] }); i >= 0 {
		err = cmp.Or(err, fmt.Errorf("--time-columns lists %q, which is no date, time of day or part of one that the others lack", l.headings[listed[i]]))
	}
	if err != nil {
		return err
	}
	return cmp.Or(l.checkOtherTimes(), l.checkStrayZones())
}

func (l *layout) addPiece(column int, format string) {
	l.when = append(l.when, timePiece{l.take(column), format})
}

// firstTime returns the first time of the sample, as far as its pieces are known.
func (l *layout) firstTime() (w writtenTime) {
	for i := 0; i < len(l.sample) && w.date == "" && !unixTime.MatchString(l.timeText(l.sample[i])); i++ {
		w, _ = splitTime(l.timeText(l.sample[i]))
	}
	return w
}

// hasClock reports whether a column has times other than midnight.
func (l *layout) hasClock(column int) bool {
	return slices.ContainsFunc(slices.Compact(l.cells(column)), func(cell string) bool {
		w, _ := splitTime(midnight.ReplaceAllString(cell, ""))
		return w.clock != "" || unixTime.MatchString(cell)
	})
}

func (l *layout) findPart(part int) int {
	return slices.IndexFunc(l.free, func(heading string) bool { return isOneOf(heading, timeParts[part].clear+" "+timeParts[part].short) })
}

// findDate finds the column or the parts of the date. named holds the columns that are headed as times.
func (l *layout) findDate(named []int) error {
	name := l.columns[timeColumn].Name
	if _, given := l.Columns[name]; given {
		column, err := l.locate(name, nil)
		l.addPiece(column, "%s")
		return err
	}
	isDated := func(c int) bool {
		return l.mostly(c, func(cell string) bool { return looksLikeTime(cell) && !dayZero.MatchString(cell) })
	}
	parts, dated := []int{l.findPart(0), l.findPart(1), l.findPart(2)}, l.unused(isDated)
	// The lowest rank wins. The rows of a column with rank 3 will say what is wrong with it.
	rank := func(c int) int {
		kind, hasParts := vocabulary.KindOfTime(l.free[c]), slices.Min(parts) >= 0
		isOwn := l.free[c] == name && !slices.ContainsFunc(named, func(other int) bool { return vocabulary.KindOfTime(l.free[other]) == vocabulary.Clock })
		return slices.Index([]bool{isDated(c) && l.hasClock(c) && (kind == vocabulary.WholeTime || isOwn || l.mostly(c, looksNumeric)), isDated(c) && kind <= vocabulary.Date,
			isDated(c) && (l.hasClock(c) || !hasParts), !hasParts && (kind <= vocabulary.Date || dated == nil && !l.mostly(c, isSurelyClock)), true}, true)
	}
	if ranked := slices.SortedStableFunc(slices.Values(named), func(a, b int) int { return rank(a) - rank(b) }); ranked != nil && rank(ranked[0]) <= 3 {
		_, err := l.find(l.free, l.free[ranked[0]])
		l.addPiece(ranked[0], "%s")
		return cmp.Or(err, l.checkCount(ranked[0], ranked[1:]))
	} else if slices.Min(parts) < 0 {
		if parts = dated; len(named) > 0 || len(parts) != 1 || parts[0] > 0 {
			return fmt.Errorf("the headings %q do not say which column has the date; name it with --column %s=Heading", l.headings, name)
		}
	}
	for part, column := range parts {
		l.addPiece(column, timeParts[part].format)
	}
	return nil
}

// checkCount fails if the times are counts from an epoch, and never fall on the dates that another column of times spells out.
// A counter or an uptime of ten digits looks like a Unix time.
func (l *layout) checkCount(column int, others []int) error {
	times := timeReader{Options: l.Options, witness: l.witness}
	if len(others) == 0 || !l.mostly(column, unixTime.MatchString) {
		return nil
	} else if err := times.learn(l.cells(column)); err != nil || times.numbersAreDates {
		return err
	}
	for _, other := range others {
		agrees := func(r *row) bool {
			written, _ := splitTime(r.cell(other))
			counted, err := times.read(r.cell(column))
			// An ambiguous count refuses the file at its row, with better advice.
			return isAmbiguous(err) || err == nil && slices.ContainsFunc(dateOrders, func(order string) bool {
				day, isDay := dayOf(written.date, order)
				return isDay && time.UnixMicro(counted.at).Sub(day).Abs() < 48*time.Hour
			})
		}
		isDate := func(cell string) bool {
			return looksLikeTime(cell) && !unixTime.MatchString(cell) && !dayZero.MatchString(cell)
		}
		if l.mostly(other, isDate) && !slices.ContainsFunc(l.sample, agrees) {
			return fmt.Errorf("the numbers under %q look like times, but not on the dates under %q; list the time's columns with --time-columns", l.headings[column], l.headings[other])
		}
	}
	return nil
}

// mayBeSensor reports whether the column for a part of the time has a heading that sensors have too, and does not stand in a run of parts.
func (l *layout) mayBeSensor(part, column int, isAfterPart bool) bool {
	follows := slices.ContainsFunc(l.when, func(piece timePiece) bool { return piece.column == column-1 })
	isInRun := follows && isAfterPart || part+1 < len(timeParts) && l.findPart(part+1) == column+1
	return l.TimeColumns == nil && isOneOf(l.free[column], timeParts[part].short+" "+sensorsLikeParts) && !isInRun && !l.steps(column)
}

// steps reports whether a column goes in even steps through the rows that have the same words, and so far the same time.
func (l *layout) steps(column int) bool {
	latest, bySize, all, commonest := map[string]int{}, map[int]int{}, 0, 0
	for _, r := range l.sample {
		number, err := strconv.Atoi(r.cell(column))
		if err != nil {
			continue
		}
		key := fmt.Sprint(l.timeText(r), slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return !isWord(cell) }))
		if before, seen := latest[key]; seen && number != before {
			bySize[number-before]++
			all, commonest = all+1, max(commonest, bySize[number-before])
		}
		latest[key] = number
	}
	return commonest >= 2 && 4*commonest > 3*all
}

// findClock finds the time of day, and the parts that go on where it ends. Beside a bare date, what is headed as a time is never a sensor.
func (l *layout) findClock(named []int) error {
	date, next := l.when[0].column, hourPart
	isBare := len(l.when) > 1 || !l.hasClock(date)
	clocks := l.unused(func(c int) bool {
		return l.mostly(c, func(cell string) bool { return isSurelyClock(dayZero.ReplaceAllString(cell, "")) })
	})
	clock := slices.IndexFunc(named, func(c int) bool {
		return slices.Contains(clocks, c) || !l.isUsed[c] && isBare && (l.mostly(c, isClock) || vocabulary.KindOfTime(l.free[c]) == vocabulary.Clock && c != l.findPart(hourPart) && len(l.cells(c)) > 0)
	})
	if isBare && clock >= 0 {
		l.addPiece(named[clock], " %s")
	} else if l.TimeColumns == nil && (isBare && clocks != nil || clock >= 0 && vocabulary.KindOfTime(l.headings[date]) == vocabulary.Date) {
		return fmt.Errorf("column %d, %q, could have the time of day; list all the time's columns with --time-columns, or give --ignore %[2]q", clocks[0]+1, l.headings[clocks[0]])
	}
	if w := l.firstTime(); !isBare || clock >= 0 {
		if next += 1 + strings.Count(w.clock, ":"); w.clock == "" || w.zone != "" || strings.Contains(w.clock, ".") {
			return nil
		}
	}
	for isAfterPart := len(l.when) == hourPart; next < len(timeParts); next++ {
		column := l.findPart(next)
		if column < 0 && next == milliPart {
			continue
		} else if column < 0 || l.TimeColumns != nil && !slices.Contains(named, column) {
			break
		}
		switch isShort := l.TimeColumns == nil && isOneOf(l.free[column], timeParts[next].short); {
		case isShort && !l.mostly(column, isDigits) && (next != milliPart-1 || !isAfterPart):
			return nil
		case isShort && (!isAfterPart || matches(l.free, "max") != nil), l.mayBeSensor(next, column, isAfterPart):
			return fmt.Errorf("the column %q could be a part of the time or a sensor; list all the time's columns with --time-columns, or the sensors with --sensor-columns", l.free[column])
		case next == hourPart && slices.Contains(l.cells(column), "24"):
			return fmt.Errorf("%q runs to 24, so it may count the hours that have ended; number them from 0, or name the sensors with --sensor-columns", l.free[column])
		}
		isAfterPart = true
		if l.addPiece(column, timeParts[next].format); next == hourPart && l.findPart(next+1) < 0 {
			l.when[len(l.when)-1].format = wholeHourFormat
		} else if next == milliPart {
			break
		}
	}
	return nil
}

// unfitPiece spoils a time that lacks a piece.
const unfitPiece = "??"

// timeText joins the pieces of a row's time. A time of day may follow a date of its own: the same, or a program's day zero.
func (l *layout) timeText(r *row) string {
	text := r.cell(l.when[0].column)
	for i, piece := range l.when[1:] {
		cell := r.cell(piece.column)
		if i == 0 && len(text) > len("2024-03-13") && piece.format[0] == ' ' && !vocabulary.IsMeridiem(cell) {
			text = midnight.ReplaceAllString(text, "")
		}
		if len(cell) > len("10:15:30.000") {
			cell = strings.TrimLeft(strings.TrimPrefix(dayZero.ReplaceAllString(cell, ""), text), " T")
		}
		// A piece that is missing, or too long for a fraction, must not leave a time that can be read.
		if cell == "" || piece.format[0] == '.' && len(cell) > int(piece.format[3]-'0') {
			cell += unfitPiece
		}
		text += fmt.Sprintf(piece.format, cell)
	}
	return text
}
