package importer

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/values/quality"
)

var (
	// statusHeading keeps the sensor that a heading such as "Flow Quality" speaks of, if any.
	statusHeading = regexp.MustCompile(`(?i)^(.*?)[ ._:(\[-]*(?:(?:opc|data|tag|value)[ _]?)?(quality|qualität|status[ _]?code|status)(?:[ _]?(?:code|detail|flag|text))?[)\]]?$`)
	// statusWord matches any heading that may be one of qualities.
	statusWord = regexp.MustCompile(`(?i)quality|qualität|status`)
	// flagWords has the statuses that false and true stand for in a column of truths, by its plain heading. PI writes those.
	flagWords = map[string]map[bool]string{"good": {false: "Bad", true: "Good"}, "isgood": {false: "Bad", true: "Good"}, "questionable": {true: "Questionable"}}
)

// statusColumn is headed as a quality. Package quality has the rule that judges its cells.
type statusColumn struct {
	// owner is the one column that it speaks of, or -1 for all.
	column, owner int
	// isSensor says that the sample had measurements or states, so that it is only watched. mayBeOther says that its numbers could be those.
	isSensor, mayBeOther bool
	// isStray says that no sensor is known to be the one that it speaks of, so that a bad quality in it refuses the file.
	isStray bool
	// These say that the sample has a good code of OPC DA, such as 192, and one that is bad only there, such as 0.
	hasClassicGood, hasClassicBad bool
	// hasStates says that it has a word such as Running, beside which Fault may be a machine's state.
	hasStates bool
	// words is set for a column of truths.
	words map[bool]string
}

// status returns what a row says in the column, which may be nothing.
func (c *statusColumn) status(r *row) string {
	cell := r.cell(c.column)
	if c.words != nil {
		if truth, err := strconv.ParseBool(cell); err == nil {
			return c.words[truth]
		}
	}
	return cell
}

// findFlags takes the columns of truths that speak of a column of values. In a wide sheet they are sensors.
func (l *layout) findFlags() {
	isOther := func(cell string) bool { _, err := strconv.ParseBool(cell); return err != nil }
	for column, heading := range l.free {
		if words := flagWords[plain(heading)]; words != nil && !slices.ContainsFunc(l.cells(column), isOther) {
			l.statuses = append(l.statuses, statusColumn{column: l.take(column), owner: -1, words: words})
		}
	}
}

func isClassicGood(cell string) bool {
	code, ok := quality.Code(cell)
	return ok && code < 1<<25 && (code&0xFFFC == 192 || code&0xFFFC == 216)
}

func isClassicBad(cell string) bool { return quality.DA.IsBad(cell) && !quality.Unstated.IsBad(cell) }

// isSurelyStatus reports whether a cell is a quality that no measurement or state resembles.
func isSurelyStatus(cell string) bool {
	return quality.Known(cell) && !quality.MayBeState(cell) && (!looksNumeric(cell) || quality.UA.IsBad(cell) && len(cell) >= 10)
}

// isMeasurement reports whether a cell is a number, and none of the codes that OPC and Sparkplug define.
func isMeasurement(cell string) bool {
	code, isCode := quality.Code(cell)
	return !isCode && isFraction(cell) || isCode && code > 35 && code < 1<<16 && (code < 64 || code > 91) && code != 500 && !isClassicGood(cell)
}

// findStatuses takes the columns of qualities. If areOpen, any column with no other use is a sensor, so one with measurements or states is left to be one.
func (l *layout) findStatuses(areOpen bool) error {
	given, err := l.locate(statusName, nil)
	for column, heading := range l.free {
		m := statusHeading.FindStringSubmatch(heading)
		if column != given && (given >= 0 || m == nil || m[1] != "" && matches(l.headings, m[1]) == nil) {
			continue
		}
		cells := slices.Compact(l.cells(column))
		c := statusColumn{column: column, owner: -1, hasClassicGood: slices.ContainsFunc(cells, isClassicGood), hasClassicBad: slices.ContainsFunc(cells, isClassicBad)}
		if c.words = flagWords[plain(l.headings[column])]; column != given {
			if owners := matches(l.headings, m[1]); owners != nil {
				c.owner, c.isStray = owners[0], len(owners) > 1
			} else if len(matches(l.headings, heading)) > 1 {
				c.owner, c.isStray = column-1, column == 0
			}
			hasBadCode := slices.ContainsFunc(cells, func(cell string) bool { return isDigits(cell) && quality.Unstated.IsBad(cell) })
			c.hasStates = slices.ContainsFunc(cells, func(cell string) bool { return !quality.Known(cell) || strings.EqualFold(cell, "false") })
			isPlain := strings.EqualFold(m[2], "status")
			c.mayBeOther = (areOpen || isPlain) && l.QualityCodes == quality.Unstated && !slices.ContainsFunc(cells, isSurelyStatus)
			c.isSensor = areOpen && c.mayBeOther && (slices.ContainsFunc(cells, isMeasurement) && !l.mostly(column, isClassicGood) || isPlain && !c.hasClassicGood && len(cells) > 0 && (c.owner < 0 || !hasBadCode))
		}
		if l.statuses = append(l.statuses, c); !c.isSensor {
			l.take(column)
		}
	}
	return err
}

// findStrays marks the statuses that would speak of no reading, and watches the other columns that are headed like one.
func (l *layout) findStrays() {
	listed, _ := l.findAll(slices.Concat(l.SensorColumns, l.Ignore, slices.Collect(maps.Values(l.Columns)))...)
	isKey := func(column int) bool {
		return slices.Contains(l.names[:], column) || slices.ContainsFunc(l.when, func(piece timePiece) bool { return piece.column == column })
	}
	// A sensor that a flag leaves out takes its statuses with it.
	isSensor := func(column int) bool {
		isLeftOut := (l.SensorColumns != nil || slices.Contains(listed, column)) && !isKey(column)
		return slices.Contains(l.values, column) || isLeftOut && !l.mostly(column, unitCell.MatchString)
	}
	// Columns with one heading go by their places, so one that is out of place puts all in doubt.
	strays := map[string]bool{}
	for _, c := range l.statuses {
		strays[l.headings[c.column]] = strays[l.headings[c.column]] || c.isStray || c.owner >= 0 && !isSensor(c.owner)
	}
	for i := range l.statuses {
		if c := &l.statuses[i]; strays[l.headings[c.column]] {
			if c.isStray, c.owner = true, -1; !c.isSensor {
				l.leftOut[c.column] = cellsOf(l.headings[c.column])
			}
		}
	}
	for column, heading := range l.headings {
		if statusWord.MatchString(heading) && !isKey(column) && !slices.Contains(listed, column) && !slices.Equal(l.values, []int{column}) &&
			!slices.ContainsFunc(l.statuses, func(c statusColumn) bool { return c.column == column }) {
			cells := slices.Compact(l.cells(column))
			hasCodes := l.QualityCodes != quality.Unstated || slices.ContainsFunc(cells, isClassicGood) || slices.ContainsFunc(cells, isSurelyStatus)
			hasOthers := slices.ContainsFunc(cells, func(cell string) bool { return isMeasurement(cell) || !quality.Known(cell) })
			l.statuses = append(l.statuses, statusColumn{column: column, owner: -1, isStray: true, isSensor: hasOthers, mayBeOther: !hasCodes})
		}
	}
}

func errCodes(heading, cell string) error {
	return ambiguous("the column %q has %s, and its codes may be OPC DA's, in which 0 to 63 are bad; give --quality-codes da or --quality-codes ua, or name the sensors with --sensor-columns", heading, cell)
}

// judge reports whether a cell makes its readings bad. It fails if the cell belies what the column was taken for.
func (c *statusColumn) judge(heading, cell string, codes quality.Codes) (bad bool, _ error) {
	switch {
	case c.isStray:
		if codes.IsBad(cell) && (isSurelyStatus(cell) || !c.isSensor && (!c.mayBeOther || c.hasClassicGood)) {
			return false, ambiguous("the column %[1]q has the bad quality %[2]s, and its heading does not show of which sensor; head it with that sensor's whole heading and Quality, "+
				"or import that sensor with --sensor-columns and --column quality=%[1]q; if it is no quality, list it among --sensor-columns or give --ignore %[1]q", heading, cell)
		}
		return false, nil
	case c.isSensor && (isSurelyStatus(cell) || c.hasClassicBad && isClassicGood(cell)), !c.isSensor && c.mayBeOther && isFraction(cell) && isMeasurement(cell):
		return false, ambiguous("the column %[1]q has both qualities and other values, such as %[2]q; give --column quality=%[1]q or --quality-codes, or name the sensors with --sensor-columns", heading, cell)
	case c.isSensor || codes != quality.Unstated:
	case c.mayBeOther && quality.MayBeState(cell):
		if c.hasStates && codes.IsBad(cell) {
			return false, ambiguous("the column %[1]q has %[2]s, which may be a machine's state or a bad quality; give --column quality=%[1]q, or leave it out with --ignore", heading, cell)
		}
	case c.hasClassicGood && isClassicBad(cell), c.hasClassicBad && isClassicGood(cell), c.mayBeOther && !c.hasClassicGood && codes.IsBad(cell) && !isSurelyStatus(cell):
		return false, errCodes(heading, cell)
	}
	return !c.isSensor && codes.IsBad(cell), nil
}
