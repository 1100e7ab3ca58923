package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const delimiters = ",;\t|"

// A candidate scores for each column that it names, or else for being above times.
const named, guessed = 2, 1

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
	for _, delimiter := range delimiters {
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
	return slices.MaxFunc(aboveData, byMerit)
}

func newCandidate(delimiter rune, rows []numberedRow, position int, wanted []headings, times headings) *candidate {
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

// speaksOfTime reports whether the candidate's heading for the times is known, or has a word for time.
func (c *candidate) speaksOfTime() bool { return c.namesTime || timeWord.MatchString(c.cells()[0]) }

// others returns the cells beside the heading for the times.
func (c *candidate) others() []string {
	return slices.Delete(slices.Clone(c.cells()), c.time, c.time+1)
}

// describes reports whether a row plainly holds the units, or the types, of the columns that one above it heads.
func (c *candidate) describes(upper *candidate) bool {
	own, others := c.cells()[c.time], c.others()
	switch {
	case c.namesTime:
		isCampbell := own == "TS" && len(others) > 0 && others[0] == "RN"
		return upper.speaksOfTime() && (isCampbell || areUnits(others) && !slices.ContainsFunc(others, isName))
	case upper.startsAsTitle(strings.TrimRight(upper.cells()[0], "0123456789 #")):
		return false
	case own == "" && upper.cells()[0] != "" && !upper.speaksOfTime():
		// A header may leave its times unnamed, so the upper row may be a title.
		return false
	case timeUnit.MatchString(own):
		return areUnits(others) || upper.speaksOfTime() && (upper.namesTime || !c.carriesUnits())
	}
	return areUnits(others) && upper.namesTime
}

// carriesUnits reports whether the row has a name with its unit, as "Temp °C" is.
func (c *candidate) carriesUnits() bool { return slices.ContainsFunc(c.others(), isNameWithUnit) }

// mayGiveDate reports whether a row could be a title such as "Date,Monday".
func (c *candidate) mayGiveDate() bool { return len(c.cells()) == 2 && plain(c.cells()[0]) == "date" }

// startsAsTitle reports whether a row, whose first cell has the given label, is like a title.
func (c *candidate) startsAsTitle(label string) bool {
	return c.score <= named && (!c.namesTime && titleLabel.MatchString(label) || c.mayGiveDate() && titleValue.MatchString(c.cells()[1]))
}

// isLabelFor reports whether a row starts as a title does, and a lower one can be the header.
func (c *candidate) isLabelFor(lower *candidate) bool {
	return c.startsAsTitle(c.cells()[0]) && (lower.speaksOfTime() || !areUnits(lower.others()))
}

// yieldsTo reports whether a row is plainly less of a header than a lower one, which holds no units.
func (c *candidate) yieldsTo(lower *candidate) bool {
	switch {
	case c.score > max(lower.score, named):
		return !c.speaksOfTime() && lower.speaksOfTime()
	case len(c.cells()) == 2 && titleValue.MatchString(c.others()[0]) && (!c.namesTime || lower.speaksOfTime()):
		return true
	case c.speaksOfTime():
		return !c.namesTime && lower.cells()[lower.time] != "" && lower.carriesUnits()
	}
	// A row with a gap above the times may name the sensors, whose units are beside the times' heading.
	return lower.speaksOfTime() && (c.cells()[0] != "" || !areUnits(lower.others())) || lower.carriesUnits() || areUnits(c.others()) && !areUnits(lower.others())
}

// bestAbove tells the header from the titles above it and the units below it. It sets aside only
// the rows that it recognises as those, and another that is left is the rival.
func bestAbove(run []*candidate, data []string) *candidate {
	drop := func(isOut func(*candidate) bool) {
		if kept := slices.DeleteFunc(slices.Clone(run), isOut); len(kept) > 0 {
			run = kept
		}
	}
	const above, below = -1, 1
	dropBeside := func(side int, isOut func(c, other *candidate) bool) {
		drop(func(c *candidate) bool {
			return slices.ContainsFunc(run, func(other *candidate) bool { return cmp.Compare(other.position, c.position) == side && isOut(c, other) })
		})
	}
	drop(func(c *candidate) bool { return hasFullTime(c.cells()) })
	drop(func(c *candidate) bool {
		return len(c.cells()) < len(data) && (!c.namesTime || looksLikeTime(data[c.time]))
	})
	dropBeside(below, (*candidate).isLabelFor)
	dropBeside(above, (*candidate).describes)
	dropBeside(below, (*candidate).yieldsTo)
	// Under a known heading, a row that says nothing of time describes the columns, unless the two are a title and a header.
	dropBeside(above, func(c, upper *candidate) bool {
		return upper.namesTime && !c.speaksOfTime() && !upper.mayGiveDate()
	})
	best := slices.MaxFunc(run, func(a, b *candidate) int { return a.score - b.score })
	for _, c := range run {
		// A title can start with one known word, such as "Date".
		if !slices.Equal(c.cells(), best.cells()) && (c.score == best.score || best.score <= named && (c.position > best.position || areUnits(best.others()))) {
			best.rival = c
		}
	}
	return best
}

// isTitleOf reports whether a candidate heads a single row that describes the file, and so has nothing in common with a later header.
func (c *candidate) isTitleOf(later *candidate) bool {
	row := c.rows[c.data].cells
	mayBeReadings := c.time == later.time && (hasNumber(row) || c.namesTime && !later.speaksOfTime())
	return !c.headsTime(c.rows[c.data+1].cells) && sharedHeadings(c.cells(), later.cells()) == 0 && !mayBeReadings
}

// check fails if another row could be the header, or a row above it holds data.
func (c *candidate) check(times headings) error {
	if c.rival != nil {
		return fmt.Errorf("either %q or %q could be the header; give --header-line %d or --header-line %d, or name the heading of the times with --column ts=Heading",
			c.cells(), c.rival.cells(), c.rows[c.position].line, c.rows[c.rival.position].line)
	}
	for i, row := range c.rows[:c.position] {
		isHeaded := i > 0 && sharedHeadings(c.rows[i-1].cells, c.cells()) >= 2 && (times == nil || slices.ContainsFunc(row.cells, looksLikeTime))
		// A user who names the heading of the times has said where the data starts.
		if isHeaded || c.data != 0 && len(times) > 1 && isAlike(row.cells, c.rows[c.data].cells) {
			return fmt.Errorf("line %d holds data, and another header follows at line %d; cut the file there, and import each part, or give --header-line %[2]d to leave out all above it", row.line, c.rows[c.position].line)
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

// couldHeadTimes tells a heading such as "Time (UTC+2)" from a time, even one that cannot be read.
func couldHeadTimes(cell string) bool {
	first, _ := utf8.DecodeRuneInString(cell)
	return !hasDigit(cell) || unicode.IsLetter(first) && !looksLikeTime(cell)
}

func hasDigit(cell string) bool { return strings.ContainsAny(cell, "0123456789") }

// headerAt returns the row at the line that the user named, under the delimiter that suits it best, or nil.
func headerAt(line int, sample []byte, wanted []headings, times headings) (best *candidate) {
	for _, delimiter := range delimiters {
		rows := readSample(sample, delimiter, line+maxTitleRows)
		if i := slices.IndexFunc(rows, func(row numberedRow) bool { return row.line == line }); i >= 0 {
			if c := newCandidate(delimiter, rows, i, wanted, times); best == nil || byMerit(c, best) > 0 {
				best = c
			}
		}
	}
	return best
}

func byMerit(a, b *candidate) int { return cmp.Or(a.score-b.score, len(a.cells())-len(b.cells())) }
