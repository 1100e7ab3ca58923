package importer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// maxTitleRows is how far down a file its header may be.
	maxTitleRows = 50
	// maxUnitRows is how many rows of units and the like may follow it.
	maxUnitRows = 3
)

// sheet is a CSV file whose header has been found.
type sheet struct {
	delimiter  rune
	headerLine int
	headings   []string
	// sample holds the first rows under the header, and wider those that have one more cell than it.
	sample, wider [][]string
	// units holds the rows under the header that describe the columns.
	units [][]string
}

// numberedRow is a row that is not empty, and its line.
type numberedRow struct {
	line  int
	cells []string
}

func readSample(sample []byte, delimiter rune, most int) (rows []numberedRow) {
	reader := newCSVReader(bytes.NewReader(sample), delimiter)
	for range most {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		cells = tidy(cells)
		if err == nil && len(cells) > 0 {
			line, _ := reader.FieldPos(0)
			rows = append(rows, numberedRow{line, cells})
		}
	}
	return rows
}

// findSheet takes as the header the row, under any delimiter, that names the most of the
// wanted columns, and of those the widest. A row of words above a time names one. It
// returns nil if no row names any.
func findSheet(sample []byte, wanted []headings) *sheet {
	var best *sheet
	bestScore := 0
	for _, delimiter := range ",;\t|" {
		rows := readSample(sample, delimiter, maxTitleRows)
		for i, row := range rows {
			score := 0
			for _, names := range wanted {
				if names.find(row.cells) >= 0 {
					score += 2
				}
			}
			if score == 0 && len(row.cells) > 1 && i+1 < len(rows) && looksLikeTime(rows[i+1].cells[0]) && couldHeadTimes(row.cells[0]) {
				score = 1
			}
			if score == 0 && findDateParts(row.cells) != nil {
				score = 1
			}
			if score > bestScore || score > 0 && score == bestScore && len(row.cells) > len(best.headings) {
				best, bestScore = &sheet{delimiter: delimiter, headerLine: row.line, headings: row.cells}, score
			}
		}
	}
	if best == nil {
		return nil
	}
	for _, row := range readSample(sample, best.delimiter, len(sample)) {
		switch {
		case row.line <= best.headerLine || slices.Equal(row.cells, best.headings):
		case len(row.cells) <= len(best.headings):
			best.sample = append(best.sample, best.padded(row.cells))
		case len(row.cells) == len(best.headings)+1:
			best.wider = append(best.wider, row.cells)
		}
	}
	return best
}

// couldHeadTimes tells a heading such as "Time (UTC+2)" from a time, even one that cannot be read.
func couldHeadTimes(cell string) bool {
	first, _ := utf8.DecodeRuneInString(cell)
	return !strings.ContainsFunc(cell, unicode.IsDigit) || unicode.IsLetter(first) && !looksLikeTime(cell)
}

// nameRowNumbers adds a first heading if the rows have one cell more than the header, and
// the times are one cell to the right of theirs. R writes its row names so.
func (s *sheet) nameRowNumbers(times headings) {
	position := times.find(s.headings)
	if position < 0 || len(s.wider) == 0 || looksLikeTime(s.wider[0][position]) || !looksLikeTime(s.wider[0][position+1]) {
		return
	}
	s.headings = append([]string{""}, s.headings...)
	for _, row := range s.sample {
		s.wider = append(s.wider, s.padded(row))
	}
	s.sample, s.wider = s.wider, nil
}

// skipUnits sets aside the first rows if they have no number, and no digit for a time.
func (s *sheet) skipUnits(time int) {
	for len(s.units) < maxUnitRows && len(s.sample) > 1 {
		row := s.sample[0]
		if slices.ContainsFunc(row, looksNumeric) || strings.ContainsFunc(row[time], unicode.IsDigit) {
			return
		}
		s.units, s.sample = append(s.units, tidy(row)), s.sample[1:]
	}
}

// isHeader reports whether a row repeats the header or its units.
func (s *sheet) isHeader(cells []string) bool {
	return slices.Equal(cells, s.headings) || slices.ContainsFunc(s.units, func(units []string) bool { return slices.Equal(cells, units) })
}

func (s *sheet) padded(cells []string) []string {
	for len(cells) < len(s.headings) {
		cells = append(cells, "")
	}
	return cells
}

// cells returns the sample's cells in some columns, leaving out those that are empty.
func (s *sheet) cells(columns ...int) []string {
	var cells []string
	for _, row := range s.sample {
		for _, column := range columns {
			if !isMissing(row[column]) {
				cells = append(cells, row[column])
			}
		}
	}
	return cells
}

// mostly reports whether over half of a column's first cells pass a test.
func (s *sheet) mostly(column int, test func(cell string) bool) bool {
	cells := s.cells(column)
	cells = cells[:min(len(cells), maxTitleRows)]
	return 2*len(slices.DeleteFunc(slices.Clone(cells), test)) < len(cells)
}
