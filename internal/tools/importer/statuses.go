package importer

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/quality"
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
	letters   letterMeaning
	// words is set for a column of truths.
	words map[bool]string
}

// letterMeaning is what D, E, S and U mean in a column.
type letterMeaning uint8

const (
	// grades say nothing against a reading. troubles are FactoryTalk's, and make it bad.
	grades letterMeaning = iota
	troubles
	gradesOrTroubles
)

// meaningOfLetters takes them for troubles if the column has no other word, and its good rows are blank or say so.
func (l *layout) meaningOfLetters(column int, cells []string, isGiven bool) letterMeaning {
	headed, _ := vocabulary.ParseStatus(l.headings[column])
	isOther := func(cell string) bool { return !quality.IsTroubleLetter(cell) && !quality.Known(cell) }
	switch hasOthers, isStatus := slices.ContainsFunc(cells, isOther), headed.MayBeState || headed.FollowsOwner; {
	case hasOthers && (isGiven || !isStatus):
		return grades
	case !hasOthers && (isGiven || headed.FollowsOwner || slices.ContainsFunc(l.sample, func(r *row) bool { return !quality.IsTroubleLetter(r.cell(column)) })):
		return troubles
	}
	return gradesOrTroubles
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
		if words := vocabulary.Truths(heading); words != nil && !slices.ContainsFunc(l.cells(column), isOther) {
			l.statuses = append(l.statuses, statusColumn{column: l.take(column), owner: -1, words: words})
		}
	}
}

// findStatuses takes the columns of qualities. If areOpen, any column with no other use is a sensor, so one with measurements or states is left to be one.
func (l *layout) findStatuses(areOpen bool) error {
	given, err := l.locate(statusName, nil)
	for column, heading := range l.free {
		headed, isHeaded := vocabulary.ParseStatus(heading)
		if column != given && (given >= 0 || !isHeaded || headed.Owner != "" && matches(l.headings, headed.Owner) == nil) {
			continue
		}
		cells := slices.Compact(l.cells(column))
		c := statusColumn{column: column, owner: -1, hasClassicGood: slices.ContainsFunc(cells, quality.IsClassicGood), hasClassicBad: slices.ContainsFunc(cells, quality.IsClassicBad)}
		c.letters = l.meaningOfLetters(column, cells, column == given)
		if c.words = vocabulary.Truths(l.headings[column]); column != given {
			if owners := matches(l.headings, headed.Owner); owners != nil {
				c.owner, c.isStray = owners[0], len(owners) > 1
			} else if headed.FollowsOwner && areOpen || len(matches(l.headings, heading)) > 1 {
				c.owner, c.isStray = column-1, column == 0
			}
			hasBadCode := slices.ContainsFunc(cells, func(cell string) bool { return isDigits(cell) && quality.Unstated.IsBad(cell) })
			c.hasStates = slices.ContainsFunc(cells, func(cell string) bool { return !quality.Known(cell) || strings.EqualFold(cell, "false") })
			isPlain := headed.MayBeState && (c.letters != troubles || c.owner < 0 || !slices.ContainsFunc(cells, quality.IsTroubleLetter))
			c.mayBeOther = (areOpen || isPlain) && l.QualityCodes == quality.Unstated && l.Statuses.IsEmpty() && !slices.ContainsFunc(cells, quality.IsSurelyStatus)
			c.isSensor = areOpen && c.mayBeOther && (slices.ContainsFunc(cells, quality.IsMeasurement) && !l.mostly(column, quality.IsClassicGood) || isPlain && !c.hasClassicGood && len(cells) > 0 && (c.owner < 0 || !hasBadCode))
		}
		if l.statuses = append(l.statuses, c); !c.isSensor {
			l.take(column)
		}
	}
	return err
}

// findStrays marks the statuses that would speak of no reading, and watches the other columns that are headed or filled like one.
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
		isOpen := !isKey(column) && !slices.Contains(listed, column) && !slices.Equal(l.values, []int{column}) && !l.isStatusColumn(column)
		if isOpen && (vocabulary.HintsAtStatus(heading) || l.SensorColumns == nil && l.hasOnlyCodes(column)) {
			cells := slices.Compact(l.cells(column))
			hasCodes := l.QualityCodes != quality.Unstated || slices.ContainsFunc(cells, quality.IsClassicGood) || slices.ContainsFunc(cells, quality.IsSurelyStatus)
			hasOthers := slices.ContainsFunc(cells, func(cell string) bool { return quality.IsMeasurement(cell) || !quality.Known(cell) })
			l.statuses = append(l.statuses, statusColumn{column: column, owner: -1, isStray: true, isSensor: hasOthers, mayBeOther: !hasCodes})
		}
	}
}

func (l *layout) isStatusColumn(column int) bool {
	return slices.ContainsFunc(l.statuses, func(c statusColumn) bool { return c.column == column })
}

// hasOnlyCodes reports whether a column of numbers is mostly OPC DA's 192, or has a bad code of OPC UA among zeros.
func (l *layout) hasOnlyCodes(column int) bool {
	isClassic := l.mostly(column, func(cell string) bool { return cell == "192" })
	if !isClassic && !l.mostly(column, func(cell string) bool { return cell == "0" }) {
		return false
	}
	cells := slices.Compact(slices.Sorted(slices.Values(l.cells(column))))
	isOther := func(cell string) bool { return !isNumeral(cell) || !quality.Unstated.Understands(cell) }
	return !slices.ContainsFunc(cells, isOther) && (isClassic || slices.ContainsFunc(cells, quality.IsSurelyStatus))
}

func errCodes(heading, cell string) error {
	return ambiguous("the column %q has %s, and its codes may be OPC DA's, in which 0 to 63 are bad; give --quality-codes da or --quality-codes ua, or name the sensors with --sensor-columns", heading, cell)
}

func errStray(heading, cell string) error {
	return ambiguous("the column %[1]q has the bad quality %[2]s, and its heading does not show of which sensor; head it with that sensor's whole heading and Quality, "+
		"or import that sensor with --sensor-columns and --column quality=%[1]q; if it is no quality, list it among --sensor-columns or give --ignore %[1]q", heading, cell)
}

func errState(heading, cell string) error {
	return ambiguous("the column %[1]q has %[2]s, which may be a machine's state or a bad quality; give --column quality=%[1]q, or leave it out with --ignore", heading, cell)
}

// judge reports whether a cell makes its readings bad. It fails if the cell belies what the column was taken for.
func (c *statusColumn) judge(heading, cell string, codes quality.Codes) (bad bool, _ error) {
	isTrouble := c.letters == troubles && quality.IsTroubleLetter(cell)
	switch {
	case c.isStray:
		if isTrouble || codes.IsBad(cell) && (quality.IsSurelyStatus(cell) || !c.isSensor && (!c.mayBeOther || c.hasClassicGood)) {
			return false, errStray(heading, cell)
		}
		return false, nil
	case c.isSensor && (quality.IsSurelyStatus(cell) || c.hasClassicBad && quality.IsClassicGood(cell)), !c.isSensor && c.mayBeOther && isFraction(cell) && quality.IsMeasurement(cell):
		return false, ambiguous("the column %[1]q has both qualities and other values, such as %[2]q; give --column quality=%[1]q or --quality-codes, or name the sensors with --sensor-columns", heading, cell)
	case isTrouble && !c.isSensor:
		return true, nil
	case isTrouble, c.letters == gradesOrTroubles && !c.isSensor && quality.IsTroubleLetter(cell):
		return false, errState(heading, cell)
	case c.isSensor || codes != quality.Unstated:
	case c.mayBeOther && quality.MayBeState(cell):
		if c.hasStates && codes.IsBad(cell) {
			return false, errState(heading, cell)
		}
	case c.hasClassicGood && quality.IsClassicBad(cell), c.hasClassicBad && quality.IsClassicGood(cell), c.mayBeOther && !c.hasClassicGood && codes.IsBad(cell) && !quality.IsSurelyStatus(cell):
		return false, errCodes(heading, cell)
	}
	return !c.isSensor && codes.IsBad(cell), nil
}
