package importer

import (
	"slices"
	"strconv"

	"shoal/internal/server/lineproto"
)

// QualityCodes says whose codes the numbers in a column of qualities are. It is also the flag's text.
type QualityCodes string

// The codes. With UnknownCodes, they are OPC DA's if the start of the file has 192.
const (
	UnknownCodes QualityCodes = ""
	// ClassicCodes are those of OPC DA, in which 192 is good and 0 is bad.
	ClassicCodes QualityCodes = "da"
	// UnifiedCodes are those of OPC UA, in which 0 is good.
	UnifiedCodes QualityCodes = "ua"
)

const classicGood = "192"

// qualityHeadings name a column in which a sender may mark bad readings.
var qualityHeadings = headings{"quality", "status code"}

// holds reports whether a number is one of the codes.
func (q QualityCodes) holds(cell string) bool {
	code, err := strconv.ParseUint(cell, 10, 32)
	if q == ClassicCodes {
		const unusedLevel, levelBits, highestGood = 0x80, 0xC0, 0xDB
		return err == nil && code <= 0xFFFF && code&levelBits != unusedLevel && code&0xFF <= highestGood
	}
	// Below 65,536, a code has only flags.
	return err == nil && (code == 0 || code > 0xFFFF)
}

// qualityReader judges the cells of a column that is headed as a quality.
type qualityReader struct {
	heading string
	codes   QualityCodes
	// mayBeClassic is set if the codes were guessed from a sample that OPC DA could have sent too.
	mayBeClassic bool
	// mayBeSensor is set if the column would have been a sensor, had its sample not looked like qualities.
	mayBeSensor bool
}

// newQualityReader also reports whether the sample holds qualities, and no measurements.
func newQualityReader(heading string, sample []string, codes QualityCodes) (_ qualityReader, areQualities bool) {
	numbers := slices.DeleteFunc(slices.Clone(sample), func(cell string) bool { return !looksNumeric(cell) })
	areAll := func(codes QualityCodes) bool {
		return !slices.ContainsFunc(numbers, func(cell string) bool { return !codes.holds(cell) })
	}
	r := qualityReader{heading: heading, codes: codes}
	switch {
	case codes != UnknownCodes:
		return r, true
	case slices.Contains(numbers, classicGood) && areAll(ClassicCodes):
		r.codes = ClassicCodes
	default:
		r.codes, r.mayBeClassic = UnifiedCodes, areAll(ClassicCodes)
	}
	return r, areAll(r.codes) || 2*len(numbers) < len(sample)
}

// isBad fails if the cell shows that the column was misjudged.
func (r qualityReader) isBad(cell string) (bool, error) {
	const goodOrUncertain = 0xC0
	switch isNumber := cell != "" && cell[0] <= '9' && looksNumeric(cell); {
	case cell == classicGood && r.mayBeClassic:
		return false, doubtf("%q has 192, which is good in OPC DA, where the numbers above it may be bad; give --quality-codes da or --quality-codes ua", r.heading)
	case isNumber && r.mayBeSensor && !r.codes.holds(cell):
		return false, doubtf("%q was taken for the readings' quality, and has the number %s; name the sensors with --sensor-columns, or give --quality-codes da or ua", r.heading, cell)
	case isNumber && r.codes == ClassicCodes:
		if code, err := strconv.ParseUint(cell, 10, 16); err == nil {
			return code&goodOrUncertain == 0, nil
		}
	}
	return lineproto.IsBadQuality([]byte(cell)), nil
}
