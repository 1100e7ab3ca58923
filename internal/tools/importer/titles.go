package importer

import (
	"slices"
	"strings"
	"unicode"
)

// labelOf returns what the titles of a file's sections share: "Device" of "Device,Pump 1" and "Device: Pump 1", and "Pump" of "Pump 1".
func labelOf(cells []string) string {
	label := cells[0]
	if end := strings.IndexAny(label, ":="); end >= 0 {
		return label[:end]
	}
	return strings.TrimRightFunc(label, unicode.IsDigit)
}

// noteTitles learns the rows above the header. One with a time says when, and not of what, the readings were taken.
func (s *sheet) noteTitles(rows []numberedRow) {
	s.titles = map[string][][]string{}
	for _, row := range rows {
		if label := labelOf(row.cells); label != "" && !s.isData(row.cells) && !hasFullTime(row.cells) {
			s.titles[label] = append(s.titles[label], row.cells)
		}
	}
}

// isOtherTitle reports whether a row has the label of one of the sheet's titles, and another text.
func (s *sheet) isOtherTitle(cells []string) bool {
	if len(s.titles) == 0 {
		return false
	}
	titles := s.titles[labelOf(cells)]
	return titles != nil && !s.isData(cells) && !slices.ContainsFunc(titles, func(title []string) bool { return slices.Equal(title, cells) })
}
