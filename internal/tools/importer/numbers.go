package importer

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

var (
	missingWords = []string{"", "-", "na", "n/a", "#n/a", "null", "none", "nan"}
	// grouped matches a number whose thousands are set apart, once its decimal mark is a point.
	grouped = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}((,\d{3})+|([ '’\x{a0}\x{202f}]\d{3})+)(\.\d*)?$`)
	// numberWithUnit matches a cell such as "1.5 bar", which is a number that cannot be read, and not text.
	numberWithUnit = regexp.MustCompile(`^[-+]?[\d.,]+ ?\D{1,8}$`)
	swapMarks      = strings.NewReplacer(",", ".", ".", ",")
	dropGrouping   = strings.NewReplacer(",", "", " ", "", "'", "", "’", "", "\u00a0", "", "\u202f", "")
)

// isMissing reports whether a cell says that there is no value.
func isMissing(cell string) bool {
	return len(cell) <= 4 && !startsWithDigit(cell) && slices.Contains(missingWords, strings.ToLower(cell))
}

func startsWithDigit(cell string) bool { return cell != "" && cell[0]-'0' <= 9 }

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func looksNumeric(cell string) bool {
	return decimalMark('.').reads(cell) || decimalMark(',').reads(cell)
}

// isAnyNumber is looksNumeric, but also true of an infinite number.
func isAnyNumber(cell string) bool {
	value, _ := strconv.ParseFloat(decimalMark('.').normalize(cell), 64) // One that is out of range is infinite.
	return math.IsInf(value, 0) || looksNumeric(cell)
}

// isInfinity reports whether a cell is how programs write an infinite float. INF may be a word, such as a level in a log.
func isInfinity(cell string) bool {
	return slices.Contains([]string{"inf", "Inf", "Infinity"}, strings.TrimLeft(cell, "+-"))
}

// isTruthLetter reports whether a cell is how COPY writes a boolean.
func isTruthLetter(cell string) bool { return cell == "t" || cell == "f" }

// isQuantity tells a cell such as "1.5 bar" from a unit such as "1/min".
func isQuantity(cell string) bool {
	return numberWithUnit.MatchString(cell) && strings.ContainsFunc(cell, unicode.IsDigit) && !strings.HasPrefix(cell, "1/")
}

func isFraction(cell string) bool {
	value, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	return err == nil && value != math.Trunc(value)
}

func isWord(cell string) bool {
	return strings.ContainsFunc(cell, unicode.IsLetter) && !looksNumeric(cell) && !numberWithUnit.MatchString(cell)
}

func errUnits(heading, cell string) error {
	return ambiguous("the column %q seems to have units in its cells, as in %q; export plain numbers, or give --ignore %[1]q, or --column device=%[1]q if those are names", heading, cell)
}

// decimalMark is a point or a comma, and reads the numbers that have it.
type decimalMark byte

// numberReader holds the decimal mark of a file, or of one of its columns. Unless isShown, it is only the one that goes with the delimiter.
type numberReader struct {
	decimalMark
	isShown bool
	witness
	// delimiter is the file's, or 0 for the strings of Parquet.
	delimiter byte
}

// typedNumbers reads the columns of Parquet that have a type of numbers.
var typedNumbers = numberReader{decimalMark: '.', isShown: true}

// newNumberReader takes the user's mark, or the one that most of the sample's numbers can only be read with.
func newNumberReader(s *sheet, sample []string) (numberReader, error) {
	points := count(sample, func(cell string) bool { return decimalMark('.').reads(cell) && !decimalMark(',').reads(cell) })
	commas := count(sample, func(cell string) bool {
		return strings.Contains(cell, ",") && decimalMark(',').reads(cell) && !decimalMark('.').reads(cell)
	})
	r := numberReader{decimalMark: '.', isShown: points > commas, witness: s.witness, delimiter: s.delimiter}
	switch {
	case s.Decimal != 0:
		r.decimalMark, r.isShown = decimalMark(s.Decimal), true
	case s.isParquet():
		r.delimiter = 0
	case commas > points:
		r.decimalMark, r.isShown = ',', true
		return r, r.agreeOnPoint()
	case commas == points && s.delimiter == ';':
		r.decimalMark = ','
	}
	return r, nil
}

// check fails for a number that the sample did not show how to read. Only 1.234 passes, in a file without semicolons, if no other belies it.
func (r numberReader) check(cell string) error {
	switch {
	case r.isShown || !strings.ContainsAny(cell, ".,") || !looksNumeric(cell):
		return nil
	case r.decimalMark == '.' && !strings.Contains(cell, ","):
		if decimalMark(',').reads(cell) {
			return r.agreeOnPoint()
		}
		return nil
	case (r.decimalMark == ',' || r.delimiter == 0) && !decimalMark('.').reads(cell):
		return nil
	}
	return errMark(cell)
}

// digitsOfWhole spells as an integer one that was written as a float, as pandas writes 2.0 and R 1e+05. It only normalizes any other cell.
// A spreadsheet rounds the numbers from 1e11 on that it gives an exponent, so those pass only if the column isTyped.
func (r numberReader) digitsOfWhole(cell string, isTyped bool) (string, error) {
	text := r.normalize(cell)
	whole, fraction, hasMark := strings.Cut(text, ".")
	switch {
	case hasMark && fraction == "000" && !r.isShown:
		return "", errMark(cell)
	case hasMark && strings.Trim(fraction, "0") == "":
		text = whole
	case strings.ContainsAny(text, "eE") && !strings.ContainsAny(text, "xX_"):
		if value, err := strconv.ParseFloat(text, 64); err == nil && value != 0 && value == math.Trunc(value) && (isTyped || math.Abs(value) < 1e11) {
			text = strconv.FormatFloat(value, 'f', 0, 64)
		}
	}
	return text, r.check(cell)
}

func errMark(cell string) error {
	return ambiguous("the start of the file does not show whether %s has a decimal mark or a thousands mark; say which with --decimal point or --decimal comma", cell)
}

// normalize returns a number with a decimal point and no thousands marks. One in the other style comes back as no number.
func (m decimalMark) normalize(cell string) string {
	if cell = strings.Replace(cell, "−", "-", 1); m == ',' {
		cell = swapMarks.Replace(cell)
	}
	if strings.ContainsAny(cell, ", '’\u00a0\u202f") && grouped.MatchString(cell) {
		return dropGrouping.Replace(cell)
	}
	return cell
}

func (m decimalMark) reads(cell string) bool {
	_, err := m.read(cell)
	return err == nil
}

func (m decimalMark) read(cell string) (value float64, err error) {
	if m == '.' {
		value, err = strconv.ParseFloat(cell, 64)
	}
	if m == ',' || err != nil {
		value, err = strconv.ParseFloat(m.normalize(cell), 64)
	}
	if err == nil && !math.IsNaN(value) && !math.IsInf(value, 0) && !strings.Contains(cell, "_") {
		return value, nil
	} else if truth := slices.Index([]string{"false", "true"}, strings.ToLower(cell)); truth >= 0 {
		return float64(truth), nil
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
