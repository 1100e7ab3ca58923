package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	// timeWord matches a heading that speaks of a time, in any of the forms that are not known in full.
	timeWord = regexp.MustCompile(`(?i)time|date|zeit|datum|tijd|heure|fecha|hora|czas|\b(t|tid|utc|epoch)\b`)
	// unitCell matches what a row of units has. A single letter may as well be a sensor's name.
	unitCell = regexp.MustCompile(`(?i)^(\[.*\]|\(.*\)|.*[°%µ²³].*|\w{1,3}/\w{1,3}|[mkg]?(bar|pa|wh|var|va|hz)|[mk][awvgmnl]|rpm|psi|ppm|deg ?[cf]?|cm|nm|db|sec|min|ms|avg|smp)$`)
)

// candidate is a row that may be a sheet's header.
type candidate struct {
	delimiter rune
	// rows are the file's first, and the candidate is the one at position.
	rows     []numberedRow
	position int
	// score counts the wanted columns that it names.
	score int
	// time is the column of the times in a file of readings, and namesTime says that its heading is a known one.
	time      int
	namesTime bool
	// data is the position of the first row with a time in that column, or 0 if none is near.
	data int
	// rival is another row that could as well head that one.
	rival *candidate
}

func (c *candidate) cells() []string { return c.rows[c.position].cells }

// findHeader returns the row, under any delimiter, that names the most of the wanted columns, and of
// those the widest. Of readings, whose times have one of the given headings, it first takes the best
// of the rows just above each run of times. It returns nil if no row could be a header.
func findHeader(sample []byte, wanted []headings, times headings) *candidate {
	var all, aboveData []*candidate
	for _, delimiter := range ",;\t|" {
		rows, runs := readSample(sample, delimiter, maxTitleRows+maxUnitRows), map[int][]*candidate{}
		for i := range rows[:min(len(rows), maxTitleRows)] {
			if c := newCandidate(delimiter, rows, i, wanted, times); c.score > 0 {
				all, runs[c.data] = append(all, c), append(runs[c.data], c)
			}
		}
		var heads []*candidate
		for data := 1; data < len(rows); data++ {
			if len(runs[data]) > 0 {
				heads = append(heads, bestAbove(runs[data], rows[data].cells))
			}
		}
		for i, c := range heads {
			if i+1 == len(heads) || !c.isTitleOf(heads[i+1]) {
				aboveData = append(aboveData, c)
			}
		}
	}
	// A header whose times cannot be read is still the one to complain about.
	aboveData = append(aboveData, slices.DeleteFunc(slices.Clone(all), func(c *candidate) bool {
		return c.data != 0 || len(aboveData) > 0 && (!c.namesTime || hasFullTime(c.cells()) || slices.ContainsFunc(aboveData, func(other *candidate) bool { return other.score >= c.score || other.position > c.position }))
	})...)
	if len(aboveData) == 0 {
		return nil
	}
	return slices.MaxFunc(aboveData, func(a, b *candidate) int { return cmp.Or(a.score-b.score, len(a.cells())-len(b.cells())) })
}

func newCandidate(delimiter rune, rows []numberedRow, position int, wanted []headings, times headings) *candidate {
	const named, guessed = 2, 1
	c, cells := &candidate{delimiter: delimiter, rows: rows, position: position}, rows[position].cells
	for _, names := range wanted {
		if names.find(cells) >= 0 {
			c.score += named
		}
	}
	if times == nil {
		return c
	}
	c.time = times.find(cells)
	if parts := findDateParts(cells); parts != nil && c.time < 0 {
		c.time, c.score = parts[0], max(c.score, guessed)
	}
	c.namesTime, c.time = c.time >= 0, max(c.time, 0)
	if !c.namesTime && (len(times) == 1 || len(cells) < 2 || !couldHeadTimes(cells[0])) {
		return c
	}
	for i := position + 1; i < min(len(rows), position+2+2*maxUnitRows) && c.data == 0; i++ {
		if c.headsTime(rows[i].cells) {
			c.data, c.score = i, max(c.score, guessed)
		}
	}
	return c
}

// headsTime reports whether a row has a time under the candidate's heading for it.
func (c *candidate) headsTime(cells []string) bool {
	if c.time >= len(cells) {
		return false
	}
	cell := cells[c.time]
	return looksLikeTime(cell) || c.namesTime && (timeOfDay.MatchString(cell) || looksNumeric(cell))
}

// bestAbove tells the header from the titles above it and the units below it.
func bestAbove(run []*candidate, data []string) *candidate {
	for _, isLikelier := range []func(*candidate) bool{
		func(c *candidate) bool { return !hasFullTime(c.cells()) },
		func(c *candidate) bool {
			return len(c.cells()) >= len(data) || c.namesTime && !looksLikeTime(data[c.time])
		},
		func(c *candidate) bool { return c.namesTime || timeWord.MatchString(c.cells()[0]) },
		func(c *candidate) bool { return !areUnits(c.cells()[1:]) },
	} {
		if kept := slices.DeleteFunc(slices.Clone(run), func(c *candidate) bool { return !isLikelier(c) }); len(kept) > 0 {
			run = kept
		}
	}
	best := slices.MaxFunc(run, func(a, b *candidate) int { return a.score - b.score })
	for _, c := range run {
		// A title can start with one known word, such as "Date".
		if !slices.Equal(c.cells(), best.cells()) && (c.score == best.score || c.position > best.position && best.score <= 2) {
			best.rival = c
		}
	}
	return best
}

// isTitleOf reports whether a candidate heads a single row that describes the file, and so has nothing in common with a later header.
func (c *candidate) isTitleOf(later *candidate) bool {
	row := c.rows[c.data].cells
	return !c.headsTime(c.rows[c.data+1].cells) && sharedHeadings(c.cells(), later.cells()) == 0 && (c.time != later.time || !hasNumber(row))
}

// check fails if another row could be the header, or a row above it holds data.
func (c *candidate) check(times headings) error {
	if c.rival != nil {
		return fmt.Errorf("either %q or %q could be the header; name the heading of the times with --column ts=Heading, or delete the other row", c.cells(), c.rival.cells())
	}
	for i, row := range c.rows[:c.position] {
		isHeaded := i > 0 && sharedHeadings(c.rows[i-1].cells, c.cells()) >= 2 && (times == nil || slices.ContainsFunc(row.cells, looksLikeTime))
		// A user who names the heading of the times has said where the data starts.
		if isHeaded || c.data != 0 && len(times) > 1 && isAlike(row.cells, c.rows[c.data].cells) {
			return fmt.Errorf("line %d holds data, and another header follows at line %d; cut the file there, and import each part", row.line, c.rows[c.position].line)
		}
	}
	return nil
}

// isAlike reports whether two rows have a number, and their times and numbers in the same columns.
func isAlike(row, data []string) bool {
	shared := min(len(row), len(data))
	for i := range shared {
		if !isMissing(row[i]) && !isMissing(data[i]) && (looksLikeTime(row[i]) != looksLikeTime(data[i]) || looksNumeric(row[i]) != looksNumeric(data[i])) {
			return false
		}
	}
	return slices.ContainsFunc(row[:shared], looksLikeTime) && hasNumber(row[:shared])
}

func sharedHeadings(row, header []string) (count int) {
	for _, cell := range row {
		if cell != "" && headings(header).holds(cell) {
			count++
		}
	}
	return count
}

func hasNumber(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return looksNumeric(cell) && !looksLikeTime(cell) })
}

// hasFullTime reports whether a row has a time that could be no sensor's name, as 1.8.10 could.
func hasFullTime(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool {
		return timeOfDay.MatchString(cell) || len(cell) >= len("1/2/2024") && !looksNumeric(cell) && looksLikeTime(cell)
	})
}

func areUnits(cells []string) bool {
	units, others := 0, 0
	for _, cell := range cells {
		if unitCell.MatchString(cell) {
			units++
		} else if len(cell) > 1 {
			others++
		}
	}
	return units > 0 && units >= others
}

// couldHeadTimes tells a heading such as "Time (UTC+2)" from a time, even one that cannot be read.
func couldHeadTimes(cell string) bool {
	first, _ := utf8.DecodeRuneInString(cell)
	return !hasDigit(cell) || unicode.IsLetter(first) && !looksLikeTime(cell)
}

func hasDigit(cell string) bool { return strings.ContainsAny(cell, "0123456789") }

// isOwnHeader reports whether a row repeats the header, some of its headings, or its units.
func (s *sheet) isOwnHeader(cells []string) bool {
	if slices.ContainsFunc(s.units, func(units []string) bool { return slices.Equal(cells, units) }) {
		return true
	}
	return len(cells) <= len(s.headings) && (len(cells) > 1 || len(s.headings) == 1) && slices.EqualFunc(cells, s.headings[:len(cells)], strings.EqualFold)
}

// isOtherHeader reports whether a row that is not the sheet's own header names columns.
func (s *sheet) isOtherHeader(cells []string) bool {
	if s.time < 0 {
		known := 0
		for _, cell := range cells {
			if s.known[strings.ToLower(cell)] {
				known++
			}
		}
		return known >= 2 && 2*known > len(cells)
	}
	if len(cells) < 2 || s.time < len(cells) && len(cells[s.time]) >= len("250314") && hasDigit(cells[s.time]) && cells[s.time][0] <= '9' && !s.known[cells[s.time]] {
		return false
	}
	namesTime := s.time < len(cells) && timeWord.MatchString(cells[s.time]) ||
		slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && strings.EqualFold(cell, s.headings[s.time]) })
	return (namesTime || s.time < len(cells) && !hasDigit(cells[s.time]) && sharedHeadings(cells, s.headings) >= 2) && !hasFullTime(cells)
}
