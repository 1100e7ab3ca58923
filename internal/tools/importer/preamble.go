package importer

import (
	"fmt"
	"regexp"
	"slices"

	"shoal/internal/tools/vocabulary"
)

// endUnits ends the rows of units before the first that may be a reading with no time. That is then refused like any other.
func (d *readingsDecoder) endUnits() {
	d.headEnd = d.header.line
	for i, r := range d.preamble {
		if r.line > d.header.line && d.mayBeReading(r) {
			d.preamble = d.preamble[:i]
			return
		}
		d.headEnd = max(d.headEnd, r.line)
	}
}

// mayBeReading reports whether a row with no number would have something saved if it had a time, and does not show itself as units.
func (d *readingsDecoder) mayBeReading(r *row) bool {
	label := r.cell(d.time)
	if !isMissing(vocabulary.Plain(label)) && (timeUnit.MatchString(label) || unitLabel.MatchString(label) || label == d.headings[d.time]) {
		return false
	}
	if sensor := r.cell(d.names[sensorColumn]); sensor != "" {
		if _, isKnown := d.texts[sensor]; isKnown || !isMissing(vocabulary.Plain(sensor)) {
			return true
		}
	}
	identity, hasText, isOverNumbers := d.identity(r), false, false
	for _, column := range d.values {
		cell := r.cell(column)
		if isQuantity(cell) {
			hasText = true
			continue
		}
		ofWords, isKnown := d.texts[d.sensorName(identity, column)]
		isOver := !ofWords && !isMissing(cell) && (isKnown || d.names[sensorColumn] >= 0)
		hasText = hasText || cell != "" && (ofWords || d.allText) || !isMissing(cell) && (!isOver || d.Mixed == "split")
		isOverNumbers = isOverNumbers || isOver
	}
	return hasText && (!isOverNumbers || !slices.ContainsFunc(r.cells, func(cell string) bool { return !isMissing(cell) && !isQuantity(cell) && unitCell.MatchString(cell) }))
}

// checkTitles fails if a row above the header could as well be data, unless the user has said where the header is.
func (s *sheet) checkTitles(isData func(*row) bool) error {
	for _, r := range s.preamble {
		if s.HeaderLine == 0 && r.line < s.header.line && len(r.cells) <= len(s.headings) && isData(r) {
			return fmt.Errorf("line %d could be data, and stands above the header at line %d; move the header above all data, or give --header-line %[2]d to leave out all above it", r.line, s.header.line)
		}
	}
	return nil
}

// checkTablesAbove fails if the titles hold a table with another delimiter or more columns.
func (s *sheet) checkTablesAbove(sample string) error {
	if s.HeaderLine != 0 {
		return nil
	}
	for _, delimiter := range []byte(delimiters) {
		isUnderHeader, isUnderTime := false, false
		for _, r := range sampleRows(sample, delimiter, 0, s.header.line) {
			if r.line >= s.header.line || delimiter == s.delimiter && len(r.cells) <= len(s.headings) {
				continue
			}
			startsWithTime := isSurelyTime(r.cell(0))
			startsLikeData := startsWithTime && s.time == 0 && delimiter == s.delimiter
			isReading := s.time >= 0 && (startsWithTime || isSurelyTime(r.cell(s.time))) && slices.ContainsFunc(r.cells, looksNumeric) && (isUnderTime || startsLikeData || !s.hasLabel(r))
			if isReading || isUnderHeader && len(r.cells) > 1 && (s.time < 0 || slices.ContainsFunc(r.cells, looksLikeTime)) {
				return errDataAbove(r.line, s.header.line)
			}
			isUnderHeader = isUnderHeader || sharedHeadings(r.cells, s.headings) >= 2 && (s.time < 0 || slices.Contains(r.cells, s.headings[s.time]) || timeHeadings(r.cells) != nil)
			isUnderTime = len(r.cells) > 1 && (startsWithTime || timeHeadings(r.cells) != nil && !slices.ContainsFunc(r.cells, startsWithDigit))
		}
	}
	return nil
}

// hasLabel reports whether a row has a word in a column whose data has none, as a title does.
func (s *sheet) hasLabel(r *row) bool {
	return where(len(r.cells), func(c int) bool {
		return isWord(r.cells[c]) && !looksLikeTime(r.cells[c]) && !isMissing(r.cells[c]) && (c == s.time || c < len(s.headings) && !s.mostly(c, isWord))
	}) != nil
}

// otherLineEnd matches what some programs end lines with, a written \n included.
var otherLineEnd = regexp.MustCompile(`\r[^\n]|[\x{85}\x{2028}\x1e]|\\n`)

// checkLineEnds fails if the rows seem to have run together into the header.
func (s *sheet) checkLineEnds() error {
	if i := slices.IndexFunc(s.headings, otherLineEnd.MatchString); i >= 0 && len(s.sample) == 0 && !s.isParquet() {
		return fmt.Errorf("the heading %.100q seems to hold the end of a line; save the file with all its lines ending in LF or CR LF", s.headings[i])
	}
	return nil
}

// isReading reports whether a row has a time, and a value that would be saved.
func (d *readingsDecoder) isReading(r *row) bool {
	return looksLikeTime(d.timeText(r)) && slices.ContainsFunc(d.values, func(column int) bool {
		return isAnyNumber(r.cell(column)) || r.cell(column) != "" && d.mayBeReading(r)
	})
}

func (s *sheet) findTitlesEnd(sample string) {
	for r := range splitRows(sample, s.delimiter, 0) {
		if r.line >= s.header.line {
			return
		} else if len(r.cells) == 0 {
			s.titlesEnd = r.line
		}
	}
}

// isRowOfTable reports whether a row above the header would be saved below it. If a blank row sets it apart, it must fill several columns and the last.
func (s *sheet) isRowOfTable(r *row, fields []*field, required []string) bool {
	isApart := r.line < s.titlesEnd && (len(r.cells) == 1 || len(r.cells) < len(s.header.cells))
	// Excel takes a first line such as "sep=;" for the file's delimiter.
	namesDelimiter := r.line == 1 && slices.Equal(r.written, []string{"sep=", ""})
	if isApart || namesDelimiter || len(r.written) == 1 && len(s.header.cells) > 1 {
		return false
	}
	return !slices.ContainsFunc(fields, func(f *field) bool {
		value, err := f.encode(s, r, 1)
		return err != nil && !isAmbiguous(err) || err == nil && value == nil && slices.Contains(required, f.name)
	})
}
