package importer

import (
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
	groupedWithPoint = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([, '’\x{a0}\x{202f}]\d{3})+(\.\d*)?$`)
	groupedWithComma = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([. '’\x{a0}\x{202f}]\d{3})+(,\d*)?$`)
)

// numberReader reads numbers with one decimal mark.
type numberReader struct{ decimalComma bool }

// newNumberReader takes the mark under which more of the sample can be read. It fails
// if they do equally well and disagree, as they do on 1,234.
func newNumberReader(sample []string, delimiter rune, decimal byte) (numberReader, error) {
	if decimal != 0 {
		return numberReader{decimal == ','}, nil
	}
	commaLead, ambiguous := 0, ""
	for _, cell := range sample {
		asPoint, pointErr := numberReader{false}.read(cell)
		asComma, commaErr := numberReader{true}.read(cell)
		switch {
		case pointErr != nil && commaErr == nil:
			commaLead++
		case pointErr == nil && commaErr != nil:
			commaLead--
		case asPoint != asComma && (delimiter == ';' || strings.Contains(cell, ",")):
			// Only a locale with decimal commas would set thousands apart with points, and
			// its spreadsheets use semicolons.
			ambiguous = cell
		}
	}
	if commaLead == 0 && ambiguous != "" {
		return numberReader{}, fmt.Errorf("%s could have a decimal mark or a thousands mark; say which with --decimal point or --decimal comma", ambiguous)
	}
	return numberReader{commaLead > 0}, nil
}

// normalize returns a cell with a decimal point and no thousands marks. A cell in the
// other style comes back as something that is not a number.
func (n numberReader) normalize(cell string) string {
	cell = strings.Replace(cell, "−", "-", 1)
	grouped, mark := groupedWithPoint, '.'
	if n.decimalComma {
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

func (n numberReader) read(cell string) (float64, error) {
	text := cell
	if n.decimalComma {
		text = n.normalize(cell)
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		value, err = strconv.ParseFloat(n.normalize(cell), 64)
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
func isExact(cell string, value float64) bool {
	if math.Abs(value) < 1<<53 {
		return true
	}
	whole, isWhole := new(big.Int).SetString(cell, 10)
	return !isWhole || new(big.Float).SetInt(whole).Cmp(big.NewFloat(value)) == 0
}

func looksNumeric(cell string) bool {
	_, pointErr := numberReader{false}.read(cell)
	_, commaErr := numberReader{true}.read(cell)
	return pointErr == nil || commaErr == nil
}
