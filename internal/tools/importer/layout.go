package importer

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/tools/client"
	"shoal/internal/tools/parquetcsv"
	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/quality"
)

// The positions of a series table's columns after plant, line and device, and what --column calls that of the statuses.
const sensorColumn, timeColumn, valueColumn, statusName = 3, 4, 5, "quality"

var (
	usualHeadings = map[int]vocabulary.Words{sensorColumn: vocabulary.Sensors, valueColumn: vocabulary.Values}
	// numberingHeading matches the plain heading of what numbers rows. What it keeps does so only if it counts them, before the time.
	numberingHeading = regexp.MustCompile(`^(?:|unnamed\d+|indexlevel\d+|(?:row|record|rec|line|seq|lfd)(?:id|no|nr|num|number)|row|record|` +
		`(id|no|nr|n|nº|num|number|index|idx|seq|sequence|item|sn|sno|slno|entry|(?:sample|scan)(?:no|nr|number)?))$`)
)

// layout says what each column of a sheet of readings is. A sheet is long, with a sensor
// and a value in each row, or wide, with a column for each sensor.
type layout struct {
	*sheet
	// free holds the headings of the columns that have no use yet, and that no flag lists.
	free   []string
	isUsed map[int]bool
	// names holds the column of each of a sensor's names, or -1 for one in constants.
	names     [4]int
	constants client.Sensor
	wide      bool
	when      []timePiece
	values    []int
	statuses  []statusColumn
	// leftOut says what the cells of each column are, if they are not saved. A steady one, saved or not, must have one text for each sensor, as another may mean another sensor.
	leftOut  []string
	isSteady []bool
}

func newLayout(s *sheet, allText bool) (*layout, error) {
	l := &layout{sheet: s, free: slices.Clone(s.headings), isUsed: map[int]bool{}, leftOut: make([]string, len(s.headings)), isSteady: make([]bool, len(s.headings))}
	chosen, _ := s.findAll(s.SensorColumns...)
	// Columns that flags name come first, then the time, whose day may be headed "Tag".
	flagged, err := s.findAll(slices.Concat(s.SensorColumns, s.ignoredHeadings(), slices.Collect(maps.Values(s.Columns)))...)
	for _, column := range flagged {
		l.take(column)
	}
	if err != nil {
		return nil, err
	} else if err := l.findTime(); err != nil {
		return nil, err
	}
	for i := range l.names {
		name := s.columns[i].Name
		constant, given := s.Constants[name]
		if l.names[i], err = s.locate(name, l.free, usualHeadings[i]...); err != nil {
			return nil, err
		}
		if l.constants[i], l.wide = constant, l.take(l.names[i]) < 0 && !given; l.wide && i != sensorColumn && !s.TagPattern.Gives(i) {
			return nil, fmt.Errorf("the file has no %[1]s column; give one %[1]s for all of it with --%[1]s, or name the column with --column %[1]s=Heading", name)
		}
	}
	s.identityOf = l.identity
	return l, cmp.Or(l.findValues(chosen, allText), l.checkDailyRows(), l.checkHourHeadings(), l.checkTurns())
}

// take gives a column, which may be -1, a use, and returns it.
func (l *layout) take(column int) int {
	if column >= 0 {
		l.free[column], l.isUsed[column] = "", true
	}
	return column
}

// unused returns the columns that have no use yet, and pass a test.
func (l *layout) unused(test func(column int) bool) []int {
	return where(len(l.free), func(column int) bool { return !l.isUsed[column] && test(column) })
}

func (l *layout) findValues(chosen []int, allText bool) error {
	valueName := l.columns[valueColumn].Name
	value, err := l.locate(valueName, l.free, usualHeadings[valueColumn]...)
	switch l.values = chosen; {
	case err != nil:
		return err
	case chosen != nil && !l.wide:
		return fmt.Errorf("--sensor-columns is for a file with a column for each sensor, and this one's sensor is named already")
	case chosen == nil && value >= 0:
		l.values = []int{l.take(value)}
		if named, _ := l.find(l.free, vocabulary.SensorsBesideValue...); l.wide && named >= 0 {
			l.names[sensorColumn], l.wide = l.take(named), false
		}
	}
	areOpen := l.wide && l.values == nil
	if err = l.findStatuses(areOpen); !areOpen && chosen == nil {
		l.findFlags()
	}
	var withUnits error
	for _, column := range l.unused(func(int) bool { return true }) {
		heading, cells := l.headings[column], l.cells(column)
		hasNumber := slices.ContainsFunc(cells, looksNumeric) || len(cells) > 0 && (l.isOfKind(column, parquetcsv.Number) || count(cells, isInfinity) == len(cells))
		mayIdentify := heading == "" || vocabulary.IsIdentifier(heading) && (!hasNumber || !slices.ContainsFunc(cells, isFraction))
		isHarmless := chosen != nil || l.numbersRows(column) || l.mostly(column, isSurelyTime) && !allText
		switch {
		case areOpen && !allText && l.isOfKind(column, parquetcsv.Duration):
			err = fmt.Errorf("the column %[1]q holds durations, and a reading has no unit; make numbers of them, or give --ignore %[1]q", heading)
		case areOpen && len(l.values) > 0 && column < len(l.header.cells)-1 && l.mostly(column, isSurelyTime) && l.hasClock(column):
			err = fmt.Errorf("the column %[1]q may have the times of the sensors after it; import those with --column ts=%[1]q and --sensor-columns, or give --ignore %[1]q", heading)
		case !isHarmless && areOpen && !mayIdentify && (allText || len(cells) == 0 || hasNumber || isOneOf(heading, "status state") || vocabulary.IsStatus(heading)):
			l.values = append(l.values, column)
			l.isSteady[column] = vocabulary.MayIdentify(heading) && !slices.ContainsFunc(cells, isFraction)
		case !isHarmless && areOpen && !mayIdentify && count(cells, isTruthLetter) == len(cells):
			err = fmt.Errorf("the column %[1]q has only t or f; write those as true and false, list it among --sensor-columns to keep them as text, or give --ignore %[1]q", heading)
		case !isHarmless && l.wide && !areOpen && heading != "" && hasNumber:
			err = fmt.Errorf("beside %q, the column %[2]q could name the sensor or be one; give --column sensor=%[2]q, --sensor-columns or --ignore %[2]q", l.headings[value], heading)
		default:
			if !isHarmless && areOpen && !mayIdentify && l.mostly(column, numberWithUnit.MatchString) {
				withUnits = errUnits(heading, cells[0])
			}
			l.leftOut[column], l.isSteady[column] = cellsOf(heading), !isHarmless && (!vocabulary.IsRemark(heading) || l.mostly(column, quality.IsSurelyStatus))
		}
	}
	l.findStrays()
	if i := slices.IndexFunc(l.values, func(column int) bool { return slices.Index(l.headings, l.headings[column]) != column }); i >= 0 {
		err = fmt.Errorf("two columns are headed %q, and would become one sensor", l.headings[l.values[i]])
	} else if err == nil && len(l.values) == 0 {
		err = cmp.Or(withUnits, fmt.Errorf("no column of %q holds the values; name it with --column %s=Heading, or the sensors with --sensor-columns", l.headings, valueName))
	}
	return err
}

func cellsOf(heading string) string { return fmt.Sprintf("cells of the column %q", heading) }

// numbersRows reports whether a column numbers the rows, as a logger or a data frame does.
func (l *layout) numbersRows(column int) bool {
	cells, m := l.cells(column), numberingHeading.FindStringSubmatch(vocabulary.Plain(l.headings[column]))
	if m == nil || len(cells) == 0 || count(cells, isDigits) < len(cells) || m[0] == "" && strings.Trim(l.headings[column], "#№") != "" {
		return false
	}
	first, _ := strconv.Atoi(cells[0])
	last, _ := strconv.Atoi(cells[len(cells)-1])
	// Numbers that repeat may be those of devices.
	areDistinct := len(slices.Compact(slices.Sorted(slices.Values(cells)))) == len(cells)
	// Of a data frame's indexes with no name, which come last in Parquet, only a lone one may repeat.
	mayRepeat := l.headings[column] != "" && (!strings.HasPrefix(m[0], "indexlevel") || m[0] == "indexlevel0" && column == len(l.headings)-1)
	return m[1] == "" && (areDistinct || mayRepeat) || areDistinct && len(cells) > 1 && max(last-first, first-last) == len(cells)-1 && (column < l.time || len(cells) > maxTitleRows)
}

// identity returns the names that a row gives. In a wide sheet the sensor's is empty.
func (l *layout) identity(r *row) client.Sensor {
	sensor := l.constants
	for i, column := range l.names {
		if sensor[i] = cmp.Or(r.cell(column), sensor[i]); column >= 0 && l.headings[column] == l.columns[i].Name {
			if text, _ := l.text(r, column); text != sensor[i] && l.isExported(r) {
				sensor[i] = text
			}
		}
	}
	return sensor
}
