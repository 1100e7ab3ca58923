package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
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
	// titles is nil in a sheet of rows, or if the user has said that there is one header.
	titles *titles
	// usual follows the headings, or is nil.
	usual []usual
	// time is the column of the times in a sheet of readings, and otherwise -1.
	time int
	// known holds the headings in lower case.
	known map[string]bool
	// headsNumbers is set if the headings name sensors of numbers, so that words below them are no readings.
	headsNumbers bool
	// sources holds the names that the sample's rows of data have.
	sources map[source]bool
	// unheaded counts the first columns that a header has no cell for.
	unheaded int
	// singleHeader is the user's word that no later row is another header.
	singleHeader bool
	// quotesAll is set if even the headings are all quoted. Such files quote their missing cells too.
	quotesAll bool
	// exported is nil unless the header is the one that COPY writes for the table. It marks the columns of text.
	exported []bool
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

// findSheet returns nil if no row could be the header. Unless the sheet is of readings, times is nil.
func findSheet(sample []byte, wanted []headings, times headings, options *Options) (_ *sheet, err error) {
	var header *candidate
	if options.HeaderLine != 0 {
		if header = headerAt(options.HeaderLine, sample, wanted, times); header == nil || times == nil && header.score == 0 {
			return nil, fmt.Errorf("--header-line names line %d, where the first MiB has no header of the table's columns", options.HeaderLine)
		}
	} else if header = findHeader(sample, wanted, times); header != nil {
		err = header.check(times)
	}
	if header == nil {
		return nil, nil
	}
	s := &sheet{delimiter: header.delimiter, headerLine: header.rows[header.position].line, headings: header.cells(), time: -1, known: map[string]bool{}, singleHeader: options.SingleHeader}
	for _, heading := range s.headings {
		s.known[strings.ToLower(heading)] = heading != ""
	}
	rows := readSample(sample, s.delimiter, len(sample))
	if times != nil {
		s.time = header.time
		if !s.singleHeader {
			s.noteTitles(sample, header.rows[:header.position])
			s.titles.rows, s.titles.sample = header.rows[:header.position], rows
		}
	}
	for _, row := range rows {
		switch {
		case row.line <= s.headerLine || s.isOwnHeader(row.cells):
		case len(s.sample) > maxUnitRows && s.isOtherHeader(row.cells):
		case len(row.cells) <= len(s.headings):
			s.sample = append(s.sample, s.padded(row.cells))
		case len(row.cells) == len(s.headings)+1:
			s.wider = append(s.wider, row.cells)
		}
	}
	return s, err
}

// nameRowNumbers adds a first heading if the rows have one cell more than the header, and
// the times are one cell to the right of theirs. R writes its row names so.
func (s *sheet) nameRowNumbers(times headings) {
	position := times.find(s.headings)
	if position < 0 || len(s.wider) == 0 || looksLikeTime(s.wider[0][position]) || !looksLikeTime(s.wider[0][position+1]) {
		return
	}
	s.headings, s.unheaded = append([]string{""}, s.headings...), 1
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
