package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"shoal/internal/tools/parquetcsv"
	"shoal/internal/tools/vocabulary"
)

// maxTitleRows is how far down a file its header may be, and maxUnitRows how many rows of units may follow it.
const maxTitleRows, maxUnitRows = 100, 3

const delimiters = ",;\t|"

var (
	unitCell = regexp.MustCompile(`(?i)^(\[.*\]|\(.*\)|[°º] ?[a-z]?|% ?[a-z]*|\S{0,4}[µμ²³]\S{0,4}|[\w^°%]{1,6}/[\w^]{1,6}|[mkgh]?(bar|pa|wh|var|va|hz)|[mk][awvgmnl]|rpm|psi|ppm|` +
		`deg ?[cf]?|cm|nm|db|sec|min|ms|avg|smp|(volt|amp|watt|lit(re|er)|met(re|er)|degree|second)s?|celsius|percent|(float|u?int)\d*|double|integer|string|bool(ean)?)$`)
	// timeUnit matches what a row of units or types has under the heading of the times, and unitLabel what only such a row has.
	timeUnit  = regexp.MustCompile(`^(|TS|(?i:utc|gmt|local|m?s|sec|datetime|\[.*\]|\(.*\)|iso ?8601))$`)
	unitLabel = regexp.MustCompile(`(?i)^(units?|einheit|description|format|(hh|yy|dd|mm|tt|jj)[-ymdhstj:/. ]+)$`)
)

// candidate is a row that may be the header.
type candidate struct {
	*row
	delimiter byte
	kinds     []parquetcsv.Column
	// score counts the columns that it names. Of readings, it is 2 if it names the times, 1 if it only stands above
	// some, and 0 if it names times that are not there.
	score int
	// time is the column of the times, and data the first row that has one there.
	time int
	data *row
	// err says why the file is ambiguous if this is the best candidate.
	err error
}

// findHeader returns the best candidate under any delimiter, or nil.
func findHeader(sample string, options *Options, choose func(rows []*row) *candidate) (best *candidate) {
	for _, delimiter := range []byte(delimiters) {
		rows := sampleRows(sample, delimiter, options.HeaderLine, maxTitleRows+maxUnitRows)
		if c := choose(rows); c != nil && (options.HeaderLine == 0 || c.line == options.HeaderLine) && (best == nil || byMerit(c, best) > 0) {
			best, c.delimiter = c, delimiter
		}
	}
	return best
}

func byMerit(a, b *candidate) int { return cmp.Or(a.score-b.score, len(a.cells)-len(b.cells)) }

// sampleRows returns the first rows from a line on, without those that are empty or cannot be read.
func sampleRows(sample string, delimiter byte, fromLine, most int) (rows []*row) {
	for r := range splitRows(sample, delimiter, 0) {
		if len(rows) == most {
			break
		} else if r.line >= fromLine && r.err == nil && len(r.cells) > 0 {
			rows = append(rows, &row{line: r.line, endsInCR: r.endsInCR, written: slices.Clone(r.written), cells: slices.Clone(r.cells)})
		}
	}
	return rows
}

// headerOfRows chooses the row that names the most of a table's columns.
func (o *Options) headerOfRows(rows []*row, columns []string) (best *candidate) {
	for _, r := range rows {
		c := &candidate{row: r, time: -1, score: o.namedColumns(r, columns)}
		if c.score > 0 && (o.HeaderLine == 0 || r.line == o.HeaderLine) && (best == nil || byMerit(c, best) > 0) {
			if best != nil && sharedHeadings(best.cells, c.cells) >= 2 {
				c.err = errDataAbove(best.line, c.line)
			}
			best = c
		}
	}
	return best
}

// namedColumns counts those of a table's columns that a row has headings for.
func (o *Options) namedColumns(r *row, columns []string) int {
	return count(columns, func(column string) bool { return matches(r.cells, cmp.Or(o.Columns[column], column)) != nil })
}

func errDataAbove(line, header int) error {
	return fmt.Errorf("line %d belongs to another table than the header at line %d; cut the file there, and import each part, or give --header-line %[2]d to leave out all above it", line, header)
}

// timeHeading returns the heading that the flags give for the times of a table of readings, if any.
func (o *Options) timeHeading(columns []string) string {
	return cmp.Or(append([]string{o.Columns[columns[timeColumn]]}, o.TimeColumns...)...)
}

// headerOfReadings chooses among the rows that stand above the first times. One that names them comes first.
func (o *Options) headerOfReadings(rows []*row, timeHeading string) *candidate {
	var all []*candidate
	for i := range rows {
		if c := aboveTimes(rows[i:], timeHeading); c != nil {
			all = append(all, c)
		}
		if o.HeaderLine != 0 {
			return append(all, &candidate{row: rows[0]})[0]
		}
	}
	if len(all) == 0 {
		return nil
	}
	first := slices.MaxFunc(all, func(a, b *candidate) int { return a.score - b.score })
	if first.data == nil {
		return slices.MaxFunc(all, byMerit)
	}
	var best *candidate
	for _, lower := range all {
		switch {
		case lower.data != first.data || best != nil && (lower.describes(best) || timeHeading != "" && lower.score < best.score):
		case best == nil || lower.outranks(best):
			best = lower
		default:
			best.err = fmt.Errorf("either %q or %q could be the header; give --header-line %d or --header-line %d, or --column ts=Heading", best.cells, lower.cells, best.line, lower.line)
		}
	}
	for _, r := range rows {
		if r.line < best.line && len(r.cells) <= len(best.data.cells) && looksLikeTime(r.cell(best.time)) && count(r.cells, looksNumeric) > count(r.cells, unixTime.MatchString) {
			best.err = errDataAbove(r.line, best.line)
		}
	}
	return best
}

// aboveTimes returns the first of some rows if it has a heading for times, or times below its first cell.
func aboveTimes(rows []*row, timeHeading string) *candidate {
	header, below := rows[0], rows[1:min(len(rows), 2+maxUnitRows)]
	if len(header.cells) < 2 || slices.ContainsFunc(header.cells, isSurelyTime) {
		return nil
	}
	c, columns := &candidate{row: header, score: 2}, matches(header.cells, timeHeading)
	if timeHeading == "" {
		columns = slices.DeleteFunc(timeHeadings(header.cells), func(column int) bool {
			isWeak := vocabulary.KindOfTime(header.cells[column]) == vocabulary.WeakTime && !isOneOf(header.cells[column], timeParts[0].clear)
			return isWeak && !slices.ContainsFunc(below, func(r *row) bool { return looksLikeTime(r.cell(column)) })
		})
	}
	if len(columns) == 0 {
		c.score, columns = 1, []int{0}
	}
	for _, r := range below {
		// R writes a name before each row, and no heading for it.
		shift := max(len(r.cells)-len(header.cells), 0)
		for _, column := range columns {
			if cell := r.cell(column + shift); looksLikeTime(cell) && shift < c.score && (c.score == 2 || !startsWithDigit(header.cells[0])) || c.score == 2 && shift == 0 && (isClock(cell) || looksNumeric(cell)) {
				c.time, c.data = column, r
				return c
			}
		}
	}
	if c.score == 1 {
		return nil
	}
	return &candidate{row: header, time: columns[0]}
}

// describes reports whether a row gives the units or types of the columns that one above it heads.
func (c *candidate) describes(upper *candidate) bool {
	own := c.cell(upper.time)
	if upper.score < 2 {
		return areUnits(c.cells) && (unitLabel.MatchString(own) || own == "" && upper.cells[0] == "")
	}
	// A row such as "Date,Monday" may be a title, so it takes more to make the next one its units.
	isWide := len(upper.cells) > 2 || vocabulary.KindOfTime(upper.cell(upper.time)) != vocabulary.Date
	return unitLabel.MatchString(own) || timeUnit.MatchString(own) && (isWide && own != "datetime" || areUnits(c.cells)) ||
		areUnits(c.cells) && (own == upper.cell(upper.time) || isWide && c.score < 2)
}

// outranks reports whether a row above c is plainly a title. Under a row such as ",Flow", "Time,l/s" may be the units.
func (c *candidate) outranks(upper *candidate) bool {
	if c.score == 2 {
		return upper.cells[0] != "" && !timeUnit.MatchString(c.cell(c.time)) || !areUnits(c.cells)
	}
	return upper.score < 2 && c.line > upper.line+1 && upper.err == nil
}

func areUnits(cells []string) bool {
	units := count(cells[1:], unitCell.MatchString)
	return units > 0 && 2*units >= count(cells[1:], func(cell string) bool { return len(cell) > 1 })
}

// sharedHeadings counts the headings that are among some cells.
func sharedHeadings(cells, header []string) int {
	return count(header, func(heading string) bool { return heading != "" && slices.Contains(cells, heading) })
}

// where returns the positions below an end that pass a test.
func where(end int, test func(int) bool) (passed []int) {
	for i := range end {
		if test(i) {
			passed = append(passed, i)
		}
	}
	return passed
}

func count[T any](items []T, test func(T) bool) int {
	return len(where(len(items), func(i int) bool { return test(items[i]) }))
}

// matches returns the columns of a header that have a name. Case counts if that leaves some, and so do spaces and punctuation.
func matches(header []string, name string) (columns []int) {
	for _, form := range []func(string) string{strings.TrimSpace, strings.ToLower, vocabulary.Plain} {
		if columns == nil && form(name) != "" {
			columns = where(len(header), func(i int) bool { return form(header[i]) == form(name) })
		}
	}
	return columns
}

// isOneOf reports whether a heading is among some plain words.
func isOneOf(heading, words string) bool {
	return slices.Contains(strings.Fields(words), vocabulary.Plain(heading))
}
