package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/tools/vocabulary"
)

// A part of the time can stand where none is read: in a column that is not understood, in a title, or in the headings. That refuses the file.

var (
	// zoneHint matches a heading or a title that speaks of a zone, once its words are apart.
	zoneHint = regexp.MustCompile(`(?i)time ?zone|zeitzone|(^|[^a-z])(tz|(utc|gmt) ?(offset|diff|bias))([^a-z]|$)|offset.*(utc|gmt)`)
	// zoneLike matches the spellings that namedZone lacks: Windows' names, and an offset that looks like a number.
	zoneLike = regexp.MustCompile(`^(.* (Standard|Daylight|Summer) Time|\(UTC[-+]\d.*|(\+[01]|-0)\d(00|30|45))$`)
	// numberedHeading matches one with a single number.
	numberedHeading = regexp.MustCompile(`^(\D*)(\d{1,2})(\D*)$`)
)

func hintsAtZone(text string) bool { return zoneHint.MatchString(strings.ReplaceAll(text, "_", " ")) }

// mayNameZone reports whether a cell names a zone in a way that no state, unit or country does.
func mayNameZone(cell string) bool {
	if strings.Contains(cell, "/") {
		_, err := namedZone(cell)
		return err == nil
	}
	return vocabulary.IsZone(cell) || zoneLike.MatchString(cell)
}

// mayAbbreviateZone is true of words such as EAST and VOLT too.
func mayAbbreviateZone(cell string) bool {
	if cell != "Z" && (len(cell) < len("JST") || cell != strings.ToUpper(cell) || !strings.HasSuffix(cell, "T")) {
		return false
	}
	_, err := namedZone(cell)
	return err == nil || isSharedAbbreviation(cell)
}

// mayHaveZones takes mere abbreviations for zones only if the column has no other word, and its heading does not say what else they are.
func (l *layout) mayHaveZones(column int) bool {
	heading := l.free[column]
	if hintsAtZone(heading) && !l.isMeasured(column) || l.mostly(column, mayNameZone) {
		return true
	}
	isNamed := vocabulary.Places.Has(heading) || vocabulary.MayIdentify(heading) || vocabulary.HeadsStates(heading)
	speaksOfTime := vocabulary.HintsAtTime(heading) || strings.Contains(vocabulary.Plain(heading), "zone")
	isOtherWord := func(cell string) bool { return !isMissing(cell) && !mayAbbreviateZone(cell) && !mayNameZone(cell) }
	return (!isNamed || speaksOfTime) && l.mostly(column, mayAbbreviateZone) && !slices.ContainsFunc(l.cells(column), isOtherWord)
}

// checkStrayZones fails if the times name no zone, and a column that is left over may name another than the user does.
func (l *layout) checkStrayZones() error {
	if len(l.sample) == 0 || l.OverrideZone || l.firstTime().date == "" || l.firstTime().zone != "" {
		return nil
	}
	isGiven := func(cell string) bool {
		zone, err := namedZone(cell)
		return err == nil && l.Zone != nil && zone.Name() == l.Zone.Name()
	}
	for _, column := range l.unused(l.mayHaveZones) {
		if cells := slices.Compact(l.cells(column)); count(cells, isGiven) < len(cells) {
			return fmt.Errorf("the column %[1]q has %[2]q, and may hold the zone of the times; write them with their offsets, or give their zone with --time-zone, and --ignore %[1]q; "+
				"if it is a sensor, list it among --sensor-columns", l.headings[column], cells[0])
		}
	}
	return nil
}

// isMeasured reports whether a column has more numbers than the world has offsets, as that of an oven's zone does.
func (l *layout) isMeasured(column int) bool {
	const mostOffsets = 40
	return count(slices.Compact(slices.Sorted(slices.Values(l.cells(column)))), isNumeral) > mostOffsets
}

// zonesInTitle returns the zones that a title such as "Time zone: America/Chicago" names.
func zonesInTitle(title *row) []string {
	text := strings.Join(title.cells, " ")
	if !hintsAtZone(text) {
		return nil
	}
	return zonesInHeading("(" + text + ")")
}

// checkHourHeadings fails if the times are dates, and the sensors are numbered as the hours or the quarters of a day are.
func (l *layout) checkHourHeadings() error {
	if !l.wide || l.SensorColumns != nil || len(l.sample) == 0 || !l.lacksMinutes() || l.when[len(l.when)-1].format == wholeHourFormat {
		return nil
	}
	highest, counts := map[[2]string]int{}, map[[2]string]int{}
	for _, column := range l.values {
		if m := numberedHeading.FindStringSubmatch(l.headings[column]); m != nil {
			number, _ := strconv.Atoi(m[2])
			around := [2]string{m[1], m[3]}
			highest[around], counts[around] = max(highest[around], number), counts[around]+1
		}
	}
	for around, count := range counts {
		// A day has 25 hours when the clocks turn back.
		if slices.Contains([]int{24, 25, 48, 96}, count) && highest[around] <= count {
			return fmt.Errorf("the rows are days, and the %d columns such as \"%s1%s\" may be their hours; give each time a row, or name the sensors with --sensor-columns", count, around[0], around[1])
		}
	}
	return nil
}

// hasTimesForHeadings reports whether a sample starts with a row that has a heading, and then only times.
func hasTimesForHeadings(sample string) bool {
	return strings.ContainsFunc(delimiters, func(delimiter rune) bool {
		rows := sampleRows(sample, byte(delimiter), 0, 1)
		return rows != nil && len(rows[0].cells) > 2 && !startsWithDigit(rows[0].cells[0]) && count(rows[0].cells, isSurelyTime) >= len(rows[0].cells)/2+1
	})
}
