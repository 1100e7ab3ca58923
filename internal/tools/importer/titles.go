package importer

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	// summaryWords matches the first cell of a row that sums up a section. Without a plain number, it may be a title.
	summaryWords = regexp.MustCompile(`(?i)^\W*((sub|grand )?totals?|sum|summe|average|avg|mean|median|min(imum)?|max(imum)?|count)\W*$`)
	// closingWords matches that of a row that remarks on a section, or tells why the header comes again.
	closingWords = regexp.MustCompile(`(?i)^\W*(note|comment|\d+ (rows?|records?)|(total )?(rows|records):? \d+|` +
		`end( of (file|data|report|export))?|((logger|logging|device|system) )?(restart|reboot|reset)(ed)?)\W*$`)
	words, smallNumbers = regexp.MustCompile(`\pL[\pL ]*`), regexp.MustCompile(`\d{1,4}a?`)
)

// shapeOf returns what "101,Pump" and "9,Fan" share.
func shapeOf(cells []string) string {
	return smallNumbers.ReplaceAllString(words.ReplaceAllString(strings.Join(cells, ","), "a"), "0")
}

// labelOf returns what the titles of a file's sections share: "Device" of "Device,Pump 1" and "Device: Pump 1", and "Pump" of "Pump 1".
func labelOf(cells []string) string {
	label := cells[0]
	if end := strings.IndexAny(label, ":="); end >= 0 {
		return label[:end]
	}
	return strings.TrimRightFunc(label, unicode.IsDigit)
}

// titles is the rows above a header, which may say what the readings are of.
type titles struct {
	// labels holds the labels of those without a time.
	labels   map[string]bool
	subjects map[string]bool
	// numbered is set if one is just a number.
	numbered bool
	// shapes holds those of the ones that start like a row with a bad time.
	shapes map[string]bool
	// closing is set if one is just a word such as "Note", so that a lone "Comment" is a title too.
	closing bool
	// summary is set if one starts like a summary, as "Minimum,1" does.
	summary bool
	// only, unless it is nil, holds the labels that matter. In a file with a column of devices, those are the names that it lacks.
	only headings
}

// longestSmallName is shorter than any time.
const longestSmallName = 7

func (s *sheet) noteTitles(sample []byte, rows []numberedRow) {
	s.titles = &titles{labels: map[string]bool{}, subjects: map[string]bool{"": true}, shapes: map[string]bool{}}
	for line := 1; line < s.headerLine && len(sample) > 0; line++ {
		// The rows lack those with a stray quote.
		s.titles.subjects[subjectOf(s.splitUnquoted(sample, 1))] = true
		_, sample, _ = bytes.Cut(sample, []byte("\n"))
	}
	for _, row := range rows {
		s.titles.subjects[subjectOf(row.cells)] = true
		s.titles.numbered = s.titles.numbered || len(row.cells) == 1 && looksNumeric(row.cells[0])
		s.titles.summary = s.titles.summary || len(row.cells) > 0 && summaryWords.MatchString(row.cells[0])
		s.titles.closing = s.titles.closing || s.titles.summary || closingWords.MatchString(strings.Join(row.cells, ","))
		if len(row.cells) > 0 && hasDigit(row.cells[0]) && !couldHeadTimes(row.cells[0]) && !hasFullTime(row.cells) && len(row.cells[0]) <= longestSmallName {
			s.titles.shapes[shapeOf(row.cells)] = true
		}
		if label := labelOf(row.cells); label != "" && !s.isData(row.cells) && !hasFullTime(row.cells) {
			s.titles.labels[label] = true
		}
	}
}

// narrowTitles leaves, in a sheet with a column of devices, only the titles that could name a plant, line or sensor. names holds the headings of all four.
func (s *sheet) narrowTitles(names []headings) {
	if s.titles == nil || names[sensorColumn-1].find(s.headings) < 0 {
		return
	}
	s.titles.only = headings{}
	for _, name := range names {
		if name.find(s.headings) < 0 {
			s.titles.only = append(s.titles.only, name...)
		}
	}
}

func (t *titles) matters(cells []string) bool { return t.only == nil || t.only.holds(labelOf(cells)) }

// isClosing reports whether a row belongs to the section above it.
func (t *titles) isClosing(cells []string) bool {
	if summaryWords.MatchString(cells[0]) {
		return !t.summary && slices.ContainsFunc(cells, looksNumeric)
	}
	return closingWords.MatchString(cells[0]) && (!t.closing || !closingWords.MatchString(strings.Join(cells, ",")))
}

// isOtherTitle reports whether a row has the label of one of the sheet's titles, and another text.
func (s *sheet) isOtherTitle(cells []string) bool {
	if len(s.titles.labels) == 0 {
		return false
	}
	return s.titles.labels[labelOf(cells)] && s.titles.matters(cells) && !s.isData(cells) && !s.titles.subjects[subjectOf(cells)]
}

// mayInclude reports whether a row, with the given cell under the times, could be a title and not data.
func (t *titles) mayInclude(cells []string, time string) bool {
	first, _ := utf8.DecodeRuneInString(time)
	switch {
	case couldHeadTimes(time), len(t.shapes) > 0 && len(cells[0]) <= longestSmallName && t.shapes[shapeOf(cells)] && !hasFullTime(cells):
		return true
	case len(cells) == 1:
		return t.numbered || strings.ContainsFunc(time, unicode.IsLetter) && strings.ContainsFunc(subjectOf(cells), unicode.IsLetter)
	}
	return !unicode.IsDigit(first) && !unicode.IsLetter(first) && strings.ContainsFunc(time, unicode.IsLetter) && !looksLikeTime(time)
}

// noteSection follows the rows between a file's sections. A row there that has no time, and says something
// that the first titles do not, may be a note or the name of another device. Nothing tells which.
func (s *sheet) noteSection(line int, cells []string, found *findings) {
	if s.titles == nil || len(cells) == 0 {
		return
	}
	var time string
	if s.time < len(cells) {
		time = cells[s.time]
	}
	isRelabelled := s.isOtherTitle(cells)
	if isRelabelled {
		found.otherTitle = cmp.Or(found.otherTitle, line)
	}
	switch {
	case !s.titles.mayInclude(cells, time):
		found.endGap()
	case lostTime.MatchString(time) || s.titles.isClosing(cells) || s.isOfKnownSource(cells) || s.lostItsTime(cells):
	case s.titles.matters(cells) && !s.titles.subjects[subjectOf(cells)]:
		found.gap.add(gap{title: line, startsSection: isRelabelled})
	}
}

// gap is what lies between two rows of data.
type gap struct {
	// title is the line of the first row that may name another device.
	title int
	// startsSection is set if the header comes again, or the label of one of the first titles does.
	startsSection bool
}

func (g *gap) add(later gap) {
	g.title, g.startsSection = cmp.Or(g.title, later.title), g.startsSection || later.startsSection
}

// endGap notes a row of data.
func (f *findings) endGap() {
	if f.gap.title != 0 && f.gap.startsSection {
		f.report(f.gap.title, errOtherTitle)
	}
	if !f.gapEnded {
		f.firstGap, f.gapEnded = f.gap, true
	}
	f.gap = gap{}
}

var errOtherTitle = doubtf("a section may start here under another title, so the rows below it may be of another device; cut the file there, and import each part, or give --single-header if they are not")
