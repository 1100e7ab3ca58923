package importer

import (
	"slices"
	"strconv"
	"strings"
)

// isUnits reports whether a row is one of those that describe the columns.
func (s *sheet) isUnits(cells []string) bool {
	return slices.ContainsFunc(s.units, func(units []string) bool { return slices.Equal(cells, units) })
}

// isOwnHeader reports whether a row repeats the header, or its first headings. In a table of rows, any
// words can be data, so there only a whole header of several headings may differ in case.
func (s *sheet) isOwnHeader(cells []string) bool {
	if len(cells) > len(s.headings) || len(cells) == 1 && len(s.headings) > 1 || s.singleHeader && s.time < 0 {
		return false
	}
	if s.time < 0 && (len(cells) == 1 || len(cells) < len(s.headings)) {
		return slices.Equal(cells, s.headings[:len(cells)])
	}
	return slices.EqualFunc(cells, s.headings[:len(cells)], strings.EqualFold)
}

// isOtherHeader reports whether a row that is not the sheet's own header names columns.
func (s *sheet) isOtherHeader(cells []string) bool {
	switch {
	case s.singleHeader || len(cells) < 2:
		return false
	case s.time < 0:
		return s.rearrangesHeadings(cells)
	}
	var time string
	if s.time < len(cells) {
		time = cells[s.time]
	}
	if len(time) >= len("250314") && hasDigit(time) && time[0] <= '9' && !s.known[time] || hasFullTime(cells) {
		return false
	}
	if slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && strings.EqualFold(cell, s.headings[s.time]) }) ||
		s.time < len(cells) && !hasDigit(time) && sharedHeadings(cells, s.headings) >= 2 {
		return true
	}
	return timeWord.MatchString(time) && !mayBeEvent(time) ||
		s.headsNumbers && time == "" && s.areNames(cells) && !s.lostItsTime(cells)
}

// mayBeHeader reports whether a row of a sheet of readings has no time, and could name columns. Sensors can have any names, so
// nothing tells such a row from totals, an event or a row that lost its time, unless the data below it is wider.
func (s *sheet) mayBeHeader(cells []string) bool {
	if s.time < 0 || s.singleHeader || len(cells) < 2 {
		return false
	}
	var time string
	if s.time < len(cells) {
		time = cells[s.time]
	}
	if !couldHeadTimes(time) && !numbersColumns(cells) || lostTime.MatchString(time) || hasFullTime(cells) || s.isOfKnownSource(cells) || s.lostItsTime(cells) {
		return false
	}
	return slices.ContainsFunc(cells, func(cell string) bool { return cell != time && !isMissing(cell) })
}

// numbersColumns reports whether a row counts from 0 or 1, as the header of unnamed columns does.
func numbersColumns(cells []string) bool {
	if cells[0] != "0" && cells[0] != "1" {
		return false
	}
	for i, cell := range cells {
		if cell != strconv.Itoa(int(cells[0][0]-'0')+i) {
			return false
		}
	}
	return true
}

// isOfKnownSource reports whether a row has a number, and names a device or sensor that rows with times do.
func (s *sheet) isOfKnownSource(cells []string) bool {
	for column, cell := range cells {
		if s.sources[source{column, cell}] {
			return hasNumber(cells)
		}
	}
	return false
}

// source is a name in a column of plants, lines, devices or sensors.
type source struct {
	column int
	name   string
}

// noteSources learns those of the sample. names holds such columns, or -1.
func (s *sheet) noteSources(names []int) {
	s.sources = map[source]bool{}
	for _, row := range s.sample {
		for _, column := range names {
			if column >= 0 && isWord(row[column]) && hasDigit(row[s.time]) {
				s.sources[source{column, row[column]}] = true
			}
		}
	}
}

// isData reports whether a row that is no header has a time, if it needs one.
func (s *sheet) isData(cells []string) bool {
	return s.time < 0 || s.time < len(cells) && looksNumeric(cells[s.time]) || slices.ContainsFunc(cells, looksLikeTime)
}

// isDatedNote reports whether a row has only words and dates, such as "Exported,2024-04-13", and none where the
// sheet has its times. It is malformed under any header, so it does not show that a row above it is one.
func (s *sheet) isDatedNote(cells []string) bool {
	return s.time >= 0 && (s.time >= len(cells) || couldHeadTimes(cells[s.time])) && !slices.ContainsFunc(cells, looksNumeric)
}

// areNames reports whether a row has different words in all its cells but the time's.
func (s *sheet) areNames(cells []string) bool {
	for i, cell := range cells {
		if i != s.time && (isMissing(cell) || !isWord(cell) || slices.Index(cells, cell) != i) {
			return false
		}
	}
	return true
}

// rearrangesHeadings reports whether most of a row's cells are different headings, and none is a number or a time.
// Headings in another case count only if the row has nothing else, and they have moved.
func (s *sheet) rearrangesHeadings(cells []string) bool {
	known, exact, moved := 0, 0, false
	for i, cell := range cells {
		if !s.known[strings.ToLower(cell)] || slices.ContainsFunc(cells[:i], func(earlier string) bool { return strings.EqualFold(earlier, cell) }) {
			continue
		}
		known, moved = known+1, moved || i >= len(s.headings) || !strings.EqualFold(cell, s.headings[i])
		if slices.Contains(s.headings, cell) {
			exact++
		}
	}
	if known == len(cells) && moved {
		return true
	}
	return exact >= 2 && 2*exact > len(cells) && !slices.ContainsFunc(cells, func(cell string) bool {
		return !s.known[strings.ToLower(cell)] && (looksNumeric(cell) || looksLikeTime(cell))
	})
}
