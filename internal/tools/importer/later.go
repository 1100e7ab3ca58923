package importer

import (
	"slices"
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
		s.headsNumbers && (time == "" || len(cells) >= len(s.headings)) && s.areNames(cells) && !isEvent(time)
}

// mayBeNarrowHeader reports whether a row would be another header if it were as wide as the sheet's.
// It is one if the data below it is as narrow.
func (s *sheet) mayBeNarrowHeader(cells []string) bool {
	return s.headsNumbers && !s.singleHeader && len(cells) < len(s.headings) && len(cells) > max(s.time, 1) &&
		s.areNames(cells) && couldHeadTimes(cells[s.time]) && !isEvent(cells[s.time])
}

// isData reports whether a row that is no header has a time, if it needs one.
func (s *sheet) isData(cells []string) bool {
	return s.time < 0 || slices.ContainsFunc(cells, looksLikeTime) || findDateParts(s.headings) != nil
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
