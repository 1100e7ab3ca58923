package importer

import (
	"slices"
	"strings"
)

// A title can have a date where rows have their times, as "2024-04-13,Pump 1" does. Only its form tells it from a row.

// rowForm is what such titles of a file share.
type rowForm struct {
	// clock and numeric are set if the cell under the times has a time of day, or is a number.
	clock, numeric bool
	// figure is set if another cell is a number.
	figure bool
}

func (s *sheet) formOf(cells []string) (form rowForm) {
	for i, cell := range cells {
		if i == s.time {
			form.clock, form.numeric = strings.Contains(cell, ":"), looksNumeric(cell)
		} else if !form.figure {
			form.figure = looksNumeric(cell)
		}
	}
	return form
}

// noteDatedTitles learns the forms of those among the titles, unless the rows below have them too.
func (s *sheet) noteDatedTitles(titles, sample []numberedRow) {
	for _, title := range titles {
		cells := title.cells
		if s.time < 0 || len(cells) < 2 || !s.hasTime(cells) || !slices.ContainsFunc(cells, looksLikeTime) {
			continue
		}
		// A later title stands as far above its header as this one does.
		form, height := s.formOf(cells), s.headerLine-title.line
		isUsual := false
		for i, row := range sample {
			isUsual = isUsual || row.line > s.headerLine && s.formOf(row.cells) == form && (form.figure || len(row.cells) == len(cells)) &&
				s.hasTime(row.cells) && !hasOnlyTimes(row.cells) &&
				!slices.ContainsFunc(sample[i:min(i+height+1, len(sample))], func(below numberedRow) bool { return s.isOwnHeader(below.cells) })
		}
		if !isUsual {
			s.titles.dated = append(s.titles.dated, form)
		}
	}
}

func (s *sheet) hasTime(cells []string) bool {
	return s.time < len(cells) && !couldHeadTimes(cells[s.time])
}

// isDatedTitle reports whether a row has the form of one, and says more than when.
func (s *sheet) isDatedTitle(cells []string) bool {
	return len(s.titles.dated) > 0 && len(cells) > 1 && slices.Contains(s.titles.dated, s.formOf(cells)) && !hasOnlyTimes(cells)
}

// hasOnlyTimes reports whether each cell is a date or a time, or has no value.
func hasOnlyTimes(cells []string) bool {
	for i, cell := range slices.Backward(cells) {
		if !isMissing(cell) && !hasFullTime(cells[i:i+1]) {
			return false
		}
	}
	return true
}
