package importer

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// isMissing reports whether a cell says that there is no value.
func isMissing(cell string) bool {
	if len(cell) > 4 || len(cell) > 0 && cell[0] >= '0' && cell[0] <= '9' {
		return false
	}
	switch strings.ToLower(cell) {
	case "", "-", "na", "n/a", "#n/a", "null", "none", "nan":
		return true
	}
	return false
}

// These match a number whose thousands are set apart, by its decimal mark.
var (
	groupedWithPoint = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}((,\d{3})+|([ '’\x{a0}\x{202f}]\d{3})+)(\.\d*)?$`)
	groupedWithComma = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}((\.\d{3})+|([ '’\x{a0}\x{202f}]\d{3})+)(,\d*)?$`)
)

// decimalMark reads the numbers that have it.
type decimalMark uint8

const (
	decimalPoint decimalMark = iota
	decimalComma
)

func (m decimalMark) other() decimalMark { return decimalComma - m }

// markOf returns the decimal mark of a number that has a point or a comma. If it could as well set the
// thousands apart, as in 1,234, that is not certain.
func markOf(cell string) (mark decimalMark, certain, found bool) {
	last := strings.LastIndexAny(cell, ".,")
	if last < 0 {
		return 0, false, false
	}
	if cell[last] == ',' {
		mark = decimalComma
	}
	before, after := strings.TrimLeft(cell[:last], "+-−"), cell[last+1:]
	if strings.IndexByte(before, cell[last]) >= 0 {
		return mark.other(), true, true
	}
	return mark, len(after) != 3 || len(before) > 3 || !isDigits(after) || !isDigits(before) || before[0] == '0', true
}

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// decimalMarks holds, for each mark, a number that could only be read with it, and one that was read
// with it though it could with the other.
type decimalMarks struct {
	shown, assumed [2]string
	// suspect is set if an assumed number is in doubt even when no other contradicts it.
	suspect [2]bool
}

func (d *decimalMarks) merge(later decimalMarks) {
	for m := range d.shown {
		d.shown[m], d.assumed[m], d.suspect[m] = cmp.Or(d.shown[m], later.shown[m]), cmp.Or(d.assumed[m], later.assumed[m]), d.suspect[m] || later.suspect[m]
	}
}

// check fails unless the numbers bear out the marks that were assumed.
func (d *decimalMarks) check() error {
	for m, cell := range d.assumed {
		if cell != "" && (d.shown[decimalMark(m).other()] != "" || d.suspect[m] && d.shown[m] == "") {
			return doubtf("%s could have a decimal mark or a thousands mark; say which with --decimal point or --decimal comma", cell)
		}
	}
	return nil
}

// numberReader reads the numbers of a file, or of one of its columns.
type numberReader struct {
	mark decimalMark
	// guessed is set unless the user gave the mark. open says that the sample showed none, so that
	// each number is read with the one that it has.
	guessed, open bool
	// Only a locale with decimal commas would set thousands apart with points, and its spreadsheets use semicolons.
	semicolons bool
}

// newNumberReader takes the mark under which more of the sample can be read.
func newNumberReader(sample []string, delimiter rune, decimal byte) numberReader {
	r := numberReader{guessed: decimal == 0, semicolons: delimiter == ';'}
	var votes [2]int
	for _, cell := range sample {
		if mark, certain, _ := markOf(cell); certain && mark.reads(cell) {
			votes[mark]++
		}
	}
	if decimal == ',' || r.guessed && votes[decimalComma] > votes[decimalPoint] {
		r.mark = decimalComma
	}
	r.open = r.guessed && votes[decimalComma] == votes[decimalPoint]
	return r
}

// markFor returns the mark to read a cell with, and notes in seen what the cell shows.
func (r numberReader) markFor(cell string, seen *decimalMarks) decimalMark {
	if !r.guessed {
		return r.mark
	}
	own, certain, found := markOf(cell)
	mark := r.mark
	if found && r.open {
		mark = own
	}
	switch {
	case !found:
	case !certain:
		seen.assumed[mark], seen.suspect[mark] = cmp.Or(seen.assumed[mark], cell), seen.suspect[mark] || r.semicolons || own == decimalComma
	case seen.shown[own] == "" && own.reads(cell):
		seen.shown[own] = cell
	}
	return mark
}

// normalize returns a cell with a decimal point and no thousands marks. A cell in the
// other style comes back as something that is not a number.
func (m decimalMark) normalize(cell string) string {
	cell = strings.Replace(cell, "−", "-", 1)
	grouped, mark := groupedWithPoint, '.'
	if m == decimalComma {
		grouped, mark = groupedWithComma, ','
	}
	dropGrouping := strings.ContainsFunc(cell, func(r rune) bool { return r != mark && r != '-' && (r < '0' || r > '9') }) && grouped.MatchString(cell)
	return strings.Map(func(r rune) rune {
		switch {
		case r == mark:
			return '.'
		case dropGrouping && r != '-' && (r < '0' || r > '9'):
			return -1
		case r == '.':
			return ','
		}
		return r
	}, cell)
}

func (m decimalMark) reads(cell string) bool {
	_, err := m.read(cell)
	return err == nil
}

func (m decimalMark) read(cell string) (float64, error) {
	text := cell
	if m == decimalComma {
		text = m.normalize(cell)
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		value, err = strconv.ParseFloat(m.normalize(cell), 64)
	}
	switch {
	case err == nil && !math.IsNaN(value) && !math.IsInf(value, 0):
		return value, nil
	case strings.EqualFold(cell, "true"):
		return 1, nil
	case strings.EqualFold(cell, "false"):
		return 0, nil
	}
	return 0, fmt.Errorf("%q is not a finite number", cell)
}

// isExact is false for a whole number that is too long for a float64, such as a serial number.
func (m decimalMark) isExact(cell string, value float64) bool {
	if math.Abs(value) < 1<<53 {
		return true
	}
	whole, isWhole := new(big.Int).SetString(m.normalize(cell), 10)
	return !isWhole || new(big.Float).SetInt(whole).Cmp(big.NewFloat(value)) == 0
}

func looksNumeric(cell string) bool { return decimalPoint.reads(cell) || decimalComma.reads(cell) }
