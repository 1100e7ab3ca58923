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

// outline is a row's form and its number of cells.
type outline struct {
	rowForm
	width int
}

// datedTitle is a first title with a date under the times.
type datedTitle struct {
	outline
	// readings holds the outlines of the sampled rows that cannot stand in its place.
	readings map[outline]bool
}

// resembles reports whether a row has the title's form. Without a number, it must not have a width that only readings have.
func (d datedTitle) resembles(row outline) bool {
	numbered := row
	numbered.figure = true
	return row.rowForm == d.rowForm && (row.figure || row.width == d.width || !d.readings[row] && !d.readings[numbered])
}

// noteDatedTitles learns the forms of those among the titles, unless the rows below have them too.
// The column of times must be settled: beside a column of dates, it is not the one that the header names.
func (s *sheet) noteDatedTitles() {
	if s.titles == nil {
		return
	}
	titles, sample := s.titles.rows, s.titles.sample
	s.titles.rows, s.titles.sample = nil, nil
	for _, title := range titles {
		cells := title.cells
		if s.time < 0 || len(cells) < 2 || !s.hasTime(cells) || !slices.ContainsFunc(cells, looksLikeTime) {
			continue
		}
		// A later title stands as far above its header as this one does.
		dated, height := datedTitle{outline{s.formOf(cells), len(cells)}, map[outline]bool{}}, s.headerLine-title.line
		isUsual := false
		for i, row := range sample {
			seen := outline{s.formOf(row.cells), len(row.cells)}
			if row.line > s.headerLine && !dated.readings[seen] && s.hasTime(row.cells) && !hasOnlyTimes(row.cells) &&
				!slices.ContainsFunc(sample[i:min(i+height+1, len(sample))], func(below numberedRow) bool { return s.isOwnHeader(below.cells) }) {
				dated.readings[seen] = true
				isUsual = isUsual || dated.resembles(seen)
			}
		}
		if !isUsual {
			s.titles.dated = append(s.titles.dated, dated)
		}
	}
}

func (s *sheet) hasTime(cells []string) bool {
	return s.time < len(cells) && !couldHeadTimes(cells[s.time])
}

// isDatedTitle reports whether a row has the form of one, and says more than when.
func (s *sheet) isDatedTitle(cells []string) bool {
	if len(s.titles.dated) == 0 || len(cells) < 2 {
		return false
	}
	row := outline{s.formOf(cells), len(cells)}
	return slices.ContainsFunc(s.titles.dated, func(d datedTitle) bool { return d.resembles(row) }) && !hasOnlyTimes(cells)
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
