package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"shoal/internal/tools/client"
	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/types"
)

// zonesApart is the most that the clocks of two zones differ by, and mostAhead the most that one is ahead of UTC.
const zonesApart, mostAhead = 26 * time.Hour, 14 * time.Hour

// quarterHour matches the times of day at which some zone has midnight.
var quarterHour = regexp.MustCompile(`^\d\d?:(00|15|30|45)(:00(\.0*)?)?( .m)?$`)

// timePair holds a row's time as it was found, and the one in another column.
type timePair struct{ found, other time.Time }

// checkOtherTimes fails if a column that would be left out has as good a claim to hold the time: it is headed as one and has
// other moments, or it has the minutes that the time lacks. A flag that names the time settles that.
func (l *layout) checkOtherTimes() error {
	name := l.columns[timeColumn].Name
	if l.isTimeNamed() {
		return nil
	}
	lacksMinutes := l.lacksMinutes()
	if rivals := l.unused(func(column int) bool { return l.mayHoldTime(column, lacksMinutes) }); rivals != nil {
		return l.errRival(rivals[0])
	}
	if hour := l.findPart(hourPart); hour >= 0 && l.mostly(hour, isDigits) && len(l.when) == 1 && l.mayBeZonedMidnights(l.when[0].column) {
		return fmt.Errorf("%[1]q could have the hour of the dates under %[2]q; write those without a time and a zone, or give --column %[3]s=%[2]q if they are the whole time",
			l.headings[hour], l.headings[l.when[0].column], name)
	}
	return nil
}

func (l *layout) isTimeNamed() bool {
	_, given := l.Columns[l.columns[timeColumn].Name]
	return given || l.TimeColumns != nil
}

func (l *layout) errRival(column int) error {
	return fmt.Errorf("either %[1]q or column %[2]d, %[3]q, could have the time; give --column %[4]s=%[1]q or --column %[4]s=%[3]q, or list the time's columns with --time-columns",
		l.headings[l.when[0].column], column+1, l.headings[column], l.columns[timeColumn].Name)
}

// checkDailyRows fails if the time is in one column, and a column of dates would serve as well, because no sensor has two times on one date, or in one hour if a column has that.
// The times may then be those of loading, if they follow the dates or are headed "ts". The sensors' names must have been found.
func (l *layout) checkDailyRows() error {
	found := l.when[0].column
	isOwn := l.headings[found] == l.columns[timeColumn].Name
	if l.isTimeNamed() || !isOwn && (len(l.when) > 1 || !l.hasClock(found) || l.unused(func(c int) bool { return l.mostly(c, isSurelyClock) }) != nil) {
		return nil
	}
	hour := l.findPart(hourPart)
	if hour >= 0 && (!isOneOf(l.free[hour], timeParts[hourPart].clear) || isOneOf(l.free[hour], sensorsLikeParts)) {
		hour = -1
	}
	differ := func(p timePair) bool {
		return p.found.Sub(p.other)%time.Hour != 0 || hour < 0 && !p.found.Equal(p.other)
	}
	for _, date := range l.unused(l.hasBareDates) {
		if (isOwn || date < found) && !l.hasTwoTimesIn(date, hour) && slices.ContainsFunc(l.pairTimesIn(date, cmp.Or(l.Zone, types.FixedZone(0))), differ) {
			return l.errRival(date)
		}
	}
	return nil
}

// hasBareDates reports whether a column is headed as a date or a whole time, and has no times of day. A "day" has a claim only before the time, as the first of equal headings.
func (l *layout) hasBareDates(column int) bool {
	isHeaded := vocabulary.KindOfTime(l.free[column]) <= vocabulary.Date || isOneOf(l.free[column], "day data") && column < l.when[0].column && l.mostly(column, isSurelyTime)
	return isHeaded && l.mostly(column, looksLikeTime) && !l.hasClock(column)
}

// hasTwoTimesIn reports whether two rows of the sample have the same names, date and hour, whose column may be -1, but not the same time.
func (l *layout) hasTwoTimesIn(date, hour int) bool {
	type period struct {
		client.Sensor
		date, hour string
	}
	times := map[period]string{}
	return slices.ContainsFunc(l.sample, func(r *row) bool {
		key, text := period{l.identity(r), r.cell(date), r.cell(hour)}, l.timeText(r)
		earlier, isSeen := times[key]
		times[key] = text
		return isSeen && earlier != text
	})
}

func (l *layout) mayHoldTime(column int, lacksMinutes bool) bool {
	kind := vocabulary.KindOfTime(l.free[column])
	// "Data" is a date in several languages, but over numbers it is a measurement.
	mayCount := kind != vocabulary.NoTime && !isOneOf(l.free[column], "data")
	if l.hasBareDates(column) {
		return l.contradictsTime(column)
	} else if !l.mostly(column, isSurelyTime) && (!mayCount || !l.mostly(column, unixTime.MatchString)) {
		// Its times may be in a form that cannot be read.
		isLong := func(cell string) bool { return len(cell) >= len("1.7e+09") && !isFraction(cell) }
		return lacksMinutes && (kind == vocabulary.WholeTime && l.cells(column) != nil || l.free[column] == l.columns[timeColumn].Name && l.mostly(column, isLong))
	} else if !l.hasClock(column) || l.mostly(column, dayZero.MatchString) || kind == vocabulary.NoTime && !lacksMinutes {
		return false
	}
	pairs := l.pairTimes(column)
	near := count(pairs, func(p timePair) bool { return p.other.Sub(p.found.Add(12*time.Hour)).Abs() < zonesApart })
	return lacksMinutes && 2*near > len(pairs) || kind != vocabulary.NoTime && !areSameMoments(pairs) && !l.startsPeriods(column, pairs)
}

// contradictsTime reports whether a column of dates has a day on which a written time does not fall.
func (l *layout) contradictsTime(column int) bool {
	found := l.when[0].column
	if len(l.when) >= hourPart || vocabulary.KindOfTime(l.headings[found]) == vocabulary.Date || l.mostly(found, looksNumeric) {
		return false
	}
	earliest, length := time.Duration(0), 24*time.Hour
	if l.firstTime().zone != "" {
		earliest, length = -mostAhead, length+zonesApart
	}
	return !followWithin(l.pairTimes(column), earliest, length)
}

// startsPeriods reports whether a column only has the start of each time's hour or day, as its heading says.
func (l *layout) startsPeriods(column int, pairs []timePair) bool {
	const longestDay = 25 * time.Hour
	return isOneOf(l.free[column], "hour") && followWithin(pairs, 0, time.Hour) || l.mayBeZonedMidnights(column) && followWithin(pairs, 0, longestDay)
}

// followWithin reports whether each time that was found lies in a span, which starts so long after the other time.
func followWithin(pairs []timePair, start, length time.Duration) bool {
	return !slices.ContainsFunc(pairs, func(p timePair) bool {
		into := p.found.Sub(p.other.Add(start))
		return into < 0 || into >= length
	})
}

// mayBeZonedMidnights reports whether a column is headed as a date, and has a zone. In UTC, midnights have a time of day for each of two seasons.
func (l *layout) mayBeZonedMidnights(date int) bool {
	clocks := map[string]bool{}
	if vocabulary.KindOfTime(l.headings[date]) != vocabulary.Date && vocabulary.Plain(l.headings[date]) != "day" {
		return false
	}
	for _, cell := range l.cells(date) {
		if written, isTime := splitTime(cell); isTime {
			if written.zone == "" || written.clock != "" && !quarterHour.MatchString(written.clock) {
				return false
			}
			clocks[written.clock] = true
		}
	}
	return len(clocks) == 1 || len(clocks) == 2
}

// lacksMinutes reports whether the time is only a date, or a date with the number of an hour.
func (l *layout) lacksMinutes() bool {
	last := l.when[len(l.when)-1]
	return len(l.when) == 1 && !l.hasClock(last.column) || last.format == timeParts[hourPart-1].format || last.format == wholeHourFormat
}

// pairTimes has a pair for each row of the sample in which both can be read. Times with no zone are taken for UTC.
func (l *layout) pairTimes(column int) []timePair { return l.pairTimesIn(column, types.FixedZone(0)) }

// apartReader returns one that tells the other files nothing, and takes times with no zone for those of a given one.
func (l *layout) apartReader(zone *types.Zone) timeReader {
	options := *l.Options
	options.Zone = zone
	return timeReader{Options: &options, witness: witness{facts: new(sync.Map)}}
}

func (l *layout) timeTexts(rows []*row) (texts []string) {
	for _, r := range rows {
		texts = append(texts, l.timeText(r))
	}
	return texts
}

func (l *layout) pairTimesIn(column int, zone *types.Zone) (pairs []timePair) {
	found, other := l.apartReader(zone), l.apartReader(zone)
	if found.learn(l.timeTexts(l.sample)) != nil || other.learn(l.cells(column)) != nil {
		return nil
	}
	for _, r := range l.sample {
		first, err := found.read(l.timeText(r))
		if second, otherErr := other.read(r.cell(column)); err == nil && otherErr == nil {
			pairs = append(pairs, timePair{time.UnixMicro(first.at), time.UnixMicro(second.at)})
		}
	}
	return pairs
}

// areSameMoments reports whether the times differ only in their zone and their precision.
func areSameMoments(pairs []timePair) bool {
	shiftOf := func(p timePair) time.Duration { return p.other.Sub(p.found).Round(15 * time.Minute) }
	for _, p := range pairs {
		shift, precision := shiftOf(p), time.Second
		if p.other.Equal(p.other.Truncate(time.Minute)) {
			precision = time.Minute
		}
		if shift.Abs() > zonesApart || (shift-shiftOf(pairs[0]))%time.Hour != 0 || (p.other.Sub(p.found)-shift).Abs() >= precision {
			return false
		}
	}
	return true
}

// timesOf returns those of some rows, as if all were in UTC, or nil unless all can be read.
func (l *layout) timesOf(rows []*row) (times []int64) {
	reader := l.apartReader(types.FixedZone(0))
	if reader.learn(l.timeTexts(rows)) != nil {
		return nil
	}
	for _, r := range rows {
		read, err := reader.read(l.timeText(r))
		if err != nil {
			return nil
		}
		times = append(times, read.at)
	}
	return times
}
