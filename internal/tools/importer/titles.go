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

const totalPattern = `(sub|grand )?totals?|sum|summe`

var (
	// summaryWords matches the first cell of a row that may sum up a section, and totalWords that of one that adds it up.
	summaryWords = regexp.MustCompile(`(?i)^\W*(` + totalPattern + `|average|avg|mean|median|min(imum)?|max(imum)?|count)\W*$`)
	totalWords   = regexp.MustCompile(`(?i)^\W*(` + totalPattern + `)\W*$`)
	// remarkWords matches that of a row that may remark on a section.
	remarkWords = regexp.MustCompile(`(?i)^\W*(note|comment|end|restart|reboot|reset)\W*$`)
	// closingWords matches that of a row that can only end a section, or tell why the header comes again.
	closingWords = regexp.MustCompile(`(?i)^\W*(\d+ (rows?|records?)|(total )?(rows|records):? \d+|` +
		`end of (file|data|report|export)|(logger|logging|device|system) (restart|reboot|reset)(ed)?|restarted|rebooted)\W*$`)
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
	labels map[string]bool
	// subjects holds the lines that have each subject, and all those that have any.
	subjects map[string]lineSet
	all      lineSet
	// numbered is set if one is just a number.
	numbered bool
	// shapes holds those of the ones that start like a row with a bad time.
	shapes map[string]bool
	// coded is set if one starts with a digit, and is not data, as an address does.
	coded bool
	// dated holds those that have a date under the times.
	dated []datedTitle
	// rows holds them all, and sample the sampled rows, until dated is learnt from them.
	rows, sample []numberedRow
	// summary is set if one starts like a summary, as "Minimum,1" does.
	summary bool
	// closing is set if one does, or is just a word such as "Note", so that a lone "Comment" is a title too.
	closing bool
	// figures is the most plain numbers that one has.
	figures int
	// only, unless it is nil, holds the labels that matter. In a file with a column of devices, those are the names that it lacks.
	only headings
}

// lineSet has a bit for each line above the header. The lines that do not fit share farLines, which never counts as repeated.
type lineSet uint64

const farLines lineSet = 1 << 63

func (t *titles) noteSubject(line int, cells []string) {
	if subject := subjectOf(cells); subject != "" {
		bit := lineSet(1) << min(line-1, 63)
		t.subjects[subject] |= bit &^ farLines
		t.all |= bit
	}
}

// repeatedBy returns the titles that a row repeats, and whether it says nothing else.
func (t *titles) repeatedBy(cells []string) (lines lineSet, isRepeat bool) {
	lines, isRepeat = t.subjects[subjectOf(cells)]
	return lines, isRepeat
}

// longestSmallName is shorter than any time.
const longestSmallName = 7

func (s *sheet) noteTitles(sample []byte, rows []numberedRow) {
	s.titles = &titles{labels: map[string]bool{}, subjects: map[string]lineSet{"": 0}, shapes: map[string]bool{}}
	for line := 1; line < s.headerLine && len(sample) > 0; line++ {
		// The rows lack those with a stray quote.
		s.titles.noteSubject(line, s.splitUnquoted(sample, 1))
		_, sample, _ = bytes.Cut(sample, []byte("\n"))
	}
	for _, row := range rows {
		s.titles.noteSubject(row.line, row.cells)
		s.titles.numbered = s.titles.numbered || len(row.cells) == 1 && looksNumeric(row.cells[0])
		s.titles.summary = s.titles.summary || len(row.cells) > 0 && summaryWords.MatchString(row.cells[0])
		s.titles.closing = s.titles.closing || s.titles.summary || isLoneRemark(row.cells)
		s.titles.figures = max(s.titles.figures, countFigures(row.cells))
		s.titles.coded = s.titles.coded || len(row.cells) > 1 && !couldHeadTimes(row.cells[0]) && !s.isData(row.cells)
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

// isClosing reports whether a row belongs to the section above it, wherever it stands.
func (t *titles) isClosing(cells []string) bool {
	switch figures := countFigures(cells); {
	case !t.mayBeClosing(cells):
		return false
	case !summaryWords.MatchString(cells[0]):
		return closingWords.MatchString(cells[0])
	case figures > 1:
		return t.figures <= 1
	}
	return t.figures == 0 && totalWords.MatchString(cells[0]) && looksNumeric(strings.Join(cells[1:], ""))
}

func countFigures(cells []string) (count int) {
	for _, cell := range cells {
		if looksNumeric(cell) {
			count++
		}
	}
	return count
}

func isRemark(text string) bool {
	return remarkWords.MatchString(text) || closingWords.MatchString(text)
}

func isLoneRemark(cells []string) bool { return isRemark(strings.Join(cells, ",")) }

// mayBeClosing reports whether a row belongs to the section above it, unless it stands in the place of a title.
func (t *titles) mayBeClosing(cells []string) bool {
	if summaryWords.MatchString(cells[0]) {
		first := slices.IndexFunc(cells, looksNumeric)
		return !t.summary && first > 0 && !words.MatchString(strings.Join(cells[1:first], ""))
	}
	return isRemark(cells[0]) && (!t.closing || !isLoneRemark(cells))
}

// isOtherTitle reports whether a row has the label of one of the sheet's titles, and another text.
func (s *sheet) isOtherTitle(cells []string) bool {
	if len(s.titles.labels) == 0 || !s.titles.labels[labelOf(cells)] || !s.titles.matters(cells) || s.isData(cells) {
		return false
	}
	_, isRepeat := s.titles.repeatedBy(cells)
	return !isRepeat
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
	mayBeTitle := s.titles.mayInclude(cells, time) || s.isDatedTitle(cells)
	if !mayBeTitle && (len(cells) > 1 && !s.titles.coded || s.isData(cells)) {
		// Times alone are no reading, and may be a title's date.
		if len(cells) > 1 && (!found.mayAwaitHeader() || !hasOnlyTimes(cells)) {
			found.endGap()
		}
		return
	}
	switch lines, isRepeat := s.titles.repeatedBy(cells); {
	case isRepeat:
		found.gap.add(gap{repeated: lines})
	case lostTime.MatchString(time) || s.titles.isClosing(cells) || s.isOfKnownSource(cells) || s.lostItsTime(cells) || !s.titles.matters(cells):
	case (!mayBeTitle || s.titles.mayBeClosing(cells)) && !isRelabelled:
		// What starts like a time may be a row that was cut short.
		found.gap.add(gap{closing: line, awaited: s.titles.all})
	default:
		found.gap.add(gap{title: line, startsSection: isRelabelled})
	}
}

// gap is what lies between two rows of data.
type gap struct {
	// title is the line of the first row that may name another device.
	title int
	// closing is the line of the last row that is no title if all the first titles follow it. awaited holds those that have not.
	closing           int
	awaited, repeated lineSet
	// startsSection is set if the header comes again, or the label of one of the first titles does.
	startsSection bool
}

func (g *gap) add(later gap) {
	g.title, g.startsSection = cmp.Or(g.title, later.title), g.startsSection || later.startsSection
	g.closing, g.awaited, g.repeated = cmp.Or(later.closing, g.closing), g.awaited&^later.repeated|later.awaited, g.repeated|later.repeated
}

// mayAwaitHeader reports whether a title may have come, here or in an earlier piece of the file, and no header after it.
func (f *findings) mayAwaitHeader() bool {
	return !f.gap.startsSection && (f.gap != gap{} || !f.gapEnded)
}

// endGap notes a row of data.
func (f *findings) endGap() {
	if (f.gap.title != 0 || f.gap.awaited != 0) && f.gap.startsSection {
		f.report(cmp.Or(f.gap.title, f.gap.closing), errOtherTitle)
	}
	if !f.gapEnded {
		f.firstGap, f.gapEnded = f.gap, true
	}
	f.gap = gap{}
}

var errOtherTitle = doubtf("a section may start here under another title, so the rows below it may be of another device; cut the file there, and import each part, or give --single-header if they are not")
