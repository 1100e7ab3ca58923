package importer

import (
	"math"
	"slices"
	"strings"

	"shoal/internal/values/quality"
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

// qualityHeadings name a column in which a sender may mark bad readings.
var qualityHeadings = headings{"quality", "status code"}

// parseCode reads a code, with or without a label.
func parseCode(cell string) (code int64, ok bool) {
	cell, _ = quality.SplitLabel(cell)
	return quality.ParseCode(cell)
}

func isCode(cell string) bool {
	_, ok := parseCode(cell)
	return ok
}

// isClassic reports whether a code has room in OPC DA's 16 bits and the flags that OPC HDA puts above them.
func isClassic(code int64) bool { return code >= 0 && code < 1<<25 }

// withoutFlags returns a code without those of OPC HDA.
func withoutFlags(code int64) int64 {
	if isClassic(code) {
		return code & 0xFFFF
	}
	return code
}

// isClassicGood reports whether a cell is 192, with or without such flags.
func isClassicGood(cell string) bool {
	code, ok := parseCode(cell)
	return ok && withoutFlags(code) == 192
}

// isClassicTrouble reports whether a code is one of those that OPC DA names for a bad or an uncertain reading, with any limit bits.
// 1 to 3 are not counted, as other systems number their good qualities so.
func isClassicTrouble(code int64) bool {
	const firstNamed, lastBad, firstUncertain, lastUncertain = 4, 32 | limitBits, 64, 88 | limitBits
	code = withoutFlags(code)
	return code == 0 || code >= firstNamed && code <= lastBad || code >= firstUncertain && code <= lastUncertain
}

// limitBits are those of an OPC DA code that say whether the reading is at a limit.
const limitBits = 3

// isRareGood reports whether a cell is one of OPC DA's good codes other than 192: at a limit, or overridden locally.
func isRareGood(cell string) bool {
	code, ok := parseCode(cell)
	code = withoutFlags(code)
	return ok && code != 192 && (code&^limitBits == 192 || code&^limitBits == 216)
}

// holds reports whether a number is one of the codes.
func (q QualityCodes) holds(cell string) bool {
	code, ok := parseCode(cell)
	if q == ClassicCodes {
		const unusedLevel, levelBits, highestGood = 0x80, 0xC0, 0xDB
		return ok && isClassic(code) && code&levelBits != unusedLevel && code&0xFF <= highestGood
	}
	// Below 65,536, a code has only flags.
	return ok && (code == 0 || code > 0xFFFF && code <= math.MaxUint32 || quality.IsSignedBadCode(code))
}

// qualityReader judges the cells of a column that is headed as a quality.
type qualityReader struct {
	heading string
	codes   QualityCodes
	// mayBeClassic is set if the codes were guessed from a sample that OPC DA could have sent too.
	mayBeClassic bool
	// mayLackGood is set if the sample has no numbers but those of OPC DA's troubles, as that of a broken sensor does,
	// and its rare good codes. hasRareGood is set if it has one of those, beside which any of its codes may stand, and 0 to 3 are bad too.
	mayLackGood, hasRareGood bool
	// mayBeSensor is set if the column would have been a sensor, had its sample not looked like qualities.
	mayBeSensor bool
}

// newQualityReader also reports whether the sample holds qualities, and no measurements. With maySense, the
// column could be a sensor, which may measure 192 too.
func newQualityReader(heading string, sample []string, codes QualityCodes, maySense bool) (_ qualityReader, areQualities bool) {
	numbers := slices.DeleteFunc(slices.Clone(sample), func(cell string) bool { return !looksNumeric(cell) && !isClassicGood(cell) })
	count := func(test func(string) bool) int {
		return len(numbers) - len(slices.DeleteFunc(slices.Clone(numbers), test))
	}
	r, good, areWords := qualityReader{heading: heading, codes: codes}, count(isClassicGood), 2*len(numbers) < len(sample)
	switch {
	case codes != UnknownCodes:
		return r, true
	case good > 0 && (!maySense || areWords || 2*good > len(numbers) || count(ClassicCodes.holds) == len(numbers)):
		r.codes = ClassicCodes
		return r, true
	}
	r.codes, r.mayBeClassic = UnifiedCodes, !maySense || 2*count(isCode) >= len(numbers)
	r.hasRareGood = slices.ContainsFunc(sample, isRareGood)
	r.mayLackGood = !slices.ContainsFunc(numbers, func(cell string) bool {
		code, ok := parseCode(cell)
		return !isRareGood(cell) && (!ok || !isClassicTrouble(code)) && (!r.hasRareGood || !ClassicCodes.holds(cell))
	})
	return r, count(r.codes.holds) == len(numbers) || areWords
}

// judges reports whether a code's label says if the reading is good.
func judges(label string) bool {
	return label != "" && (strings.HasPrefix(strings.ToLower(label), "good") || quality.Unstated.IsBad(label))
}

// isBad fails if the cell shows that the column was misjudged.
func (r qualityReader) isBad(cell string) (bool, error) {
	const goodOrUncertain, badSeverity = 0xC0, 1 << 31
	number, label := quality.SplitLabel(cell)
	code, isWhole := parseCode(number)
	switch {
	case r.mayBeClassic && isClassicGood(cell):
		return false, doubtf("%q has 192, which is good in OPC DA, where its other numbers may be bad; give --quality-codes da or --quality-codes ua, or name the sensors with --sensor-columns", r.heading)
	case r.mayLackGood && !r.hasRareGood && isRareGood(cell):
		return false, doubtf("%q has %s, which is good in OPC DA, where its other numbers may be bad; give --quality-codes da or --quality-codes ua, or name the sensors with --sensor-columns", r.heading, cell)
	case r.mayLackGood && isWhole && !judges(label) && code&goodOrUncertain == 0 && (r.hasRareGood && isClassic(code) || withoutFlags(code) != 0 && isClassicTrouble(code)):
		return false, doubtf("%q has %s, which is bad in OPC DA, and no 192 to show that its codes are those; give --quality-codes da or --quality-codes ua, or name the sensors with --sensor-columns", r.heading, cell)
	case r.mayBeSensor && cell != "" && cell[0] <= '9' && (!isWhole || r.codes != ClassicCodes) && !r.codes.holds(cell) && looksNumeric(cell):
		return false, doubtf("%q was taken for the readings' quality, and has the number %s; name the sensors with --sensor-columns, or give --quality-codes da or ua", r.heading, cell)
	case label != "" && quality.Unstated.IsBad(label):
		return true, nil
	case !isWhole || strings.EqualFold(label, "good"):
		return quality.Unstated.IsBad(cell), nil
	case r.codes == ClassicCodes && isClassic(code):
		return code&goodOrUncertain == 0, nil
	}
	// A code that was written with a sign has its top bit set if it is negative.
	return code < 0 || code >= badSeverity, nil
}
