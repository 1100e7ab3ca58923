package importer

import (
	"cmp"
	"fmt"
	"strings"

	"shoal/internal/tools/client"
)

// doubt means that a file can be read in two ways, so that none of it is saved. Its message names
// the flag that settles it.
type doubt struct{ error }

func doubtf(format string, args ...any) error { return doubt{fmt.Errorf(format, args...)} }

// findings is what some rows have shown, beyond their values. Merged in file order, those of a
// file's blocks check the guesses that were made from its start.
type findings struct {
	problems
	// doubt is the first that a row raised by itself.
	doubt error
	marks decimalMarks
	// firstData is the line of a row of data that comes before any header. otherHeader is that of
	// the last header, if it is not the sheet's own.
	firstData, otherHeader int
	sawHeader              bool
	repeatedHeaders        int
	// otherTitle is the line of the first row that gives one of the sheet's titles another text.
	otherTitle int
	// gap is what has followed the last row of data, and firstGap what came before the first, once gapEnded.
	gap, firstGap gap
	gapEnded      bool
	// firstWidth counts the cells at firstData. possible is set until a row of data or the sheet's header follows it.
	firstWidth int
	possible   possibleHeader
	// missing counts the words that were taken as no reading, of which missingWord is the first.
	missing     int64
	missingWord string
	// leftOut holds the texts of unused columns that the sample did not have.
	leftOut map[leftOutKey]string
}

// possibleHeader is a row that is a header if the next row of data has no more cells than it.
type possibleHeader struct{ line, width int }

type leftOutKey struct {
	heading  string
	identity client.Sensor
}

// report counts what is wrong with a row, unless that puts the whole file in doubt.
func (f *findings) report(line int, cause error) {
	if !isDoubt(cause) {
		f.add(line, cause)
	} else if f.doubt == nil {
		f.doubt = fmt.Errorf("line %d: %w", line, cause)
	}
}

// suspect notes a row that may be a header of so many columns.
func (f *findings) suspect(line, width int) {
	if width >= f.possible.width {
		f.possible = possibleHeader{line, width}
	}
}

// awaitsData reports whether a row of data would tell anything.
func (f *findings) awaitsData() bool {
	return f.doubt == nil && (f.otherHeader != 0 || f.possible.line != 0 || f.firstData == 0 && !f.sawHeader)
}

func (f *findings) noteData(line, width int) {
	if f.otherHeader != 0 || width <= f.possible.width {
		f.report(cmp.Or(f.otherHeader, f.possible.line), doubtf("another header may start here, so the rows below it may have other columns; cut the file there, and import each part, or give --single-header if it is none"))
	}
	f.possible = possibleHeader{}
	if !f.sawHeader && f.firstData == 0 {
		f.firstData, f.firstWidth = line, width
	}
}

func (f *findings) noteRepeatedHeaders(count int) {
	if f.repeatedHeaders += count; count > 0 && f.otherTitle != 0 {
		f.report(f.otherTitle, errOtherTitle)
	}
}

func (f *findings) noteMissing(cell string) {
	if cell != "" {
		f.missing++
		f.missingWord = cmp.Or(f.missingWord, cell)
	}
}

// noteLeftOut fails if a sensor has had another text in that column.
func (f *findings) noteLeftOut(key leftOutKey, text string) error {
	switch earlier, seen := f.leftOut[key]; {
	case seen && earlier != text:
		return doubt{otherSensorError(key.heading, earlier, text)}
	case f.leftOut == nil:
		f.leftOut = map[leftOutKey]string{key: strings.Clone(text)}
	case !seen:
		f.leftOut[key] = strings.Clone(text)
	}
	return nil
}

func (f *findings) merge(later *findings) {
	f.problems.merge(later.problems)
	if later.firstData != 0 {
		f.noteData(later.firstData, later.firstWidth)
	}
	if later.sawHeader {
		f.sawHeader, f.otherHeader, f.possible = true, later.otherHeader, possibleHeader{}
	}
	f.suspect(later.possible.line, later.possible.width)
	f.noteRepeatedHeaders(later.repeatedHeaders)
	f.otherTitle = cmp.Or(f.otherTitle, later.otherTitle)
	if later.gapEnded {
		f.gap.add(later.firstGap)
		f.endGap()
	}
	f.gap.add(later.gap)
	f.doubt = cmp.Or(f.doubt, later.doubt)
	f.marks.merge(later.marks)
	f.missing, f.missingWord = f.missing+later.missing, cmp.Or(f.missingWord, later.missingWord)
	for key, text := range later.leftOut {
		f.doubt = cmp.Or(f.doubt, f.noteLeftOut(key, text))
	}
}
