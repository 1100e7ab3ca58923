package importer

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// A row with an empty time may be readings that lost it, or the header of sensors that are named by numbers.

// usual is what a column has in the first rows of a sheet.
type usual struct {
	low, high float64
	words     map[string]bool
}

func numberIn(cell string) (float64, bool) {
	number, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	return number, err == nil && looksNumeric(cell)
}

// noteUsual learns the columns from the rows above the first that could be another header. It learns
// nothing if the sheet's own header leaves its times unnamed or has a number, as a later one then may.
func (s *sheet) noteUsual() {
	if s.headings[s.time] == "" || slices.ContainsFunc(s.headings, looksNumeric) {
		return
	}
	s.usual = make([]usual, len(s.headings))
	for i := range s.usual {
		s.usual[i] = usual{low: math.Inf(1), high: math.Inf(-1), words: map[string]bool{}}
	}
	for _, row := range s.sample {
		if couldHeadTimes(row[s.time]) {
			if s.lostItsTime(row) {
				continue
			}
			return
		}
		for i, cell := range row {
			if number, ok := numberIn(cell); ok {
				s.usual[i].low, s.usual[i].high = min(s.usual[i].low, number), max(s.usual[i].high, number)
			} else if isWord(cell) {
				s.usual[i].words[cell] = true
			}
		}
	}
}

// fits reports whether a number is no further from the column's than they are apart, or than a quarter of their size.
func (u usual) fits(number float64) bool {
	margin := max(u.high-u.low, math.Abs(u.low)/4, math.Abs(u.high)/4)
	return u.low <= u.high && number >= u.low-margin && number <= u.high+margin
}

// lostItsTime reports whether a row has an empty time, and otherwise is like the readings above. Different
// whole numbers never are, since channels and tags are numbered so.
func (s *sheet) lostItsTime(cells []string) bool {
	if len(cells) > len(s.usual) || s.time < len(cells) && cells[s.time] != "" {
		return false
	}
	couldBeNames := true
	for i, cell := range cells {
		if isMissing(cell) {
			continue
		}
		if number, ok := numberIn(cell); ok && !s.usual[i].fits(number) || !ok && !s.usual[i].words[cell] {
			return false
		}
		couldBeNames = couldBeNames && strings.Trim(cell, "0123456789") == "" && slices.Index(cells, cell) == i
	}
	return !couldBeNames
}
