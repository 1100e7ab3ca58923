package importer

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/client"
)

// The positions of a series table's columns after plant, line and device.
const (
	sensorColumn = 3 + iota
	timeColumn
	valueColumn
)

// usualHeadings lists what exports call a series table's columns.
func usualHeadings(column int) headings {
	return map[int]headings{
		sensorColumn: {"sensor", "field", "tag", "tag name", "metric", "sensor name", "sensor id", "tag id"},
		timeColumn:   {"timestamp", "datetime", "time", "date", "ts"},
		valueColumn:  {"value", "reading"},
	}[column]
}

var (
	// sensorBesideValue names the sensor only in a file with a value column and nothing else.
	sensorBesideValue = headings{"name", "signal", "channel", "parameter", "variable", "point"}
	// dateHeadings name the columns of a date that comes in three parts.
	dateHeadings = headings{"year", "month", "day"}
	// clockParts complete a date, in order.
	clockParts = []headings{{"hour", "hr", "hh", "hour of day"}, {"minute"}, {"second"}}
	// stateHeadings name a column of text that is a sensor.
	stateHeadings = headings{"status", "state"}
	// remarkHeading matches the plain heading of text that is about a row, and names nothing.
	remarkHeading = regexp.MustCompile(`^(note|comment|remark|description|message|status|state|quality|statuscode)s?$`)
	// numberWithUnit matches a cell such as "1.5 bar", which is a number that cannot be read, and not text.
	numberWithUnit = regexp.MustCompile(`^[-+]?[\d.,]+ ?\D{1,8}$`)
	// identifierHeading matches a heading whose numbers may name things, and not measure them.
	identifierHeading = regexp.MustCompile(`(?i:(^|[^a-z])(id|nr|no|num|number|name|serial))\.?$|[a-z](ID|Id|Nr|No|Number|Name)$|` +
		`(?i:^(machine|asset|equipment|probe|station|channel|node|site|unit|meter|logger)(id|no|nr)?$)|(?i:^(device|line|plant)(id|no|nr)$)`)
)

// layout says what each column of a sheet of readings is. A sheet is long, with a sensor
// and a value in each row, or wide, with a column for each sensor.
type layout struct {
	sheet   *sheet
	options *Options
	// names holds the position of each of a sensor's names, or -1 for one in constants.
	names     [4]int
	constants client.Sensor
	wide      bool
	// time is the column of the time or the date. A date is completed by one column with
	// the time of day, or by those of clockParts.
	time, timeOfDay int
	clockParts      []int
	// dateParts holds the columns of dateHeadings if those give the date. time is then the first.
	dateParts []int
	values    []int
	// texts holds the sensors that have text and no number in the sample. With allText, so do all.
	texts   map[string]bool
	allText bool
	// quality is -1 if there is no such column. If it is among the values too, qualities only checks it.
	quality   int
	qualities qualityReader
	marksBad  bool
	// chosen and ignored are the columns that flags list.
	chosen, ignored []int
	// unused columns are left out. Those in steady had one text for each sensor in the
	// sample, which is kept by identity: another text may mean another sensor.
	unused []string
	steady map[int]map[client.Sensor]string
}

func newLayout(s *sheet, options *Options, columns []pgconn.FieldDescription, wanted []headings, allText bool) (_ *layout, err error) {
	s.nameRowNumbers(wanted[timeColumn])
	positions := make([]int, len(columns))
	for i, column := range columns {
		if positions[i], err = options.locate(s, column.Name, wanted[i]); err != nil {
			return nil, err
		}
	}
	l := &layout{sheet: s, options: options, names: [4]int(positions), time: positions[timeColumn], timeOfDay: -1,
		allText: allText, quality: -1, steady: map[int]map[client.Sensor]string{}}
	for i, position := range l.names {
		name := columns[i].Name
		constant, given := options.Constants[name]
		l.constants[i], l.wide = constant, position < 0 && !given
		if l.wide && i != sensorColumn {
			return nil, fmt.Errorf("the file has no %[1]s column; give one %[1]s for all of it with --%[1]s, or name the column with --column %[1]s=Heading", name)
		}
	}
	if l.chosen, err = s.findAll(options.SensorColumns); err != nil {
		return nil, err
	}
	if l.ignored, err = s.findAll(options.Ignore); err != nil {
		return nil, err
	}
	if err := l.findTime(columns[timeColumn].Name); err != nil {
		return nil, err
	}
	if err := l.checkNamesakes(positions[timeColumn], columns[timeColumn].Name); err != nil {
		return nil, err
	}
	s.time = l.time
	s.noteDatedTitles()
	l.findQuality(positions[valueColumn])
	if err := l.findValues(positions[valueColumn], columns[valueColumn].Name); err != nil {
		return nil, err
	}
	l.findTexts()
	s.noteSources(l.names[:])
	s.noteUsual()
	s.headsNumbers = l.names[sensorColumn] < 0 && !allText && slices.Contains(slices.Collect(maps.Values(l.texts)), false)
	return l, nil
}

// findQuality takes a column for the readings' quality unless a flag, or its cells, make it something else.
// One that could be no sensor is always searched for bad qualities.
func (l *layout) findQuality(value int) {
	s := l.sheet
	column := qualityHeadings.find(s.headings)
	if column < 0 || l.isTaken(column) || column == value {
		return
	}
	var areQualities bool
	isChosen := slices.Contains(l.chosen, column)
	maySense := l.wide && value < 0 && len(l.chosen) == 0
	l.qualities, areQualities = newQualityReader(s.headings[column], s.cells(column), l.options.QualityCodes, maySense)
	switch {
	case isChosen && slices.ContainsFunc(s.cells(column), looksNumeric) && l.options.QualityCodes == UnknownCodes:
		return
	case isChosen:
		l.values, l.marksBad = append(l.values, column), true
	case maySense && !areQualities:
		l.values = append(l.values, column)
	default:
		l.marksBad, l.qualities.mayBeSensor = true, maySense && l.options.QualityCodes == UnknownCodes && !slices.ContainsFunc(s.cells(column), isWord)
	}
	l.quality = column
}

// isWord reports whether a cell is text, and no number that cannot be read.
func isWord(cell string) bool {
	return !looksNumeric(cell) && strings.ContainsFunc(cell, unicode.IsLetter) && !numberWithUnit.MatchString(cell)
}

func (l *layout) findTexts() {
	l.texts = map[string]bool{}
	for _, row := range l.sheet.sample {
		for _, position := range l.values {
			sensor := l.sensorName(row, position)
			if isText, seen := l.texts[sensor]; (isText || !seen) && !isMissing(row[position]) {
				l.texts[sensor] = isWord(row[position])
			}
		}
	}
}

func (l *layout) sensorName(cells []string, value int) string {
	if l.wide {
		return l.sheet.headings[value]
	}
	return l.identity(cells)[sensorColumn]
}

func (l *layout) isTaken(column int) bool {
	return slices.Contains(l.names[:], column) || column == l.time || column == l.timeOfDay || slices.Contains(l.clockParts, column) ||
		slices.Contains(l.dateParts, column) || column == l.quality || slices.Contains(l.values, column) || slices.Contains(l.ignored, column)
}

func (l *layout) findTime(timeName string) error {
	s := l.sheet
	if l.time < 0 && !l.isTaken(0) {
		// Rows of units must not outvote the times of a short file.
		data := *s
		data.skipUnits(0)
		if data.mostly(0, looksLikeTime) {
			l.time = 0
		}
	}
	if parts := findDateParts(s.headings); parts != nil && (l.time < 0 || s.mostly(l.time, timeOfDay.MatchString)) {
		l.time, l.dateParts = parts[0], parts
		s.skipUnits(l.time)
		return l.completeDate()
	}
	if l.time < 0 {
		return fmt.Errorf("no column of %q is a time; name it with --column %s=Heading", s.headings, timeName)
	}
	s.skipUnits(l.time)
	if plain(s.headings[l.time]) == "time" && !s.mostly(l.time, looksLikeTime) || s.mostly(l.time, timeOfDay.MatchString) {
		for i := range s.headings {
			if !l.isTaken(i) && (plain(s.headings[i]) == "date" || s.mostly(i, looksLikeTime)) {
				l.time, l.timeOfDay = i, l.time
				return nil
			}
		}
	}
	if s.mostly(l.time, func(cell string) bool { return strings.Contains(cell, ":") || len(cell) > 8 && looksNumeric(cell) }) {
		return nil
	}
	return l.completeDate()
}

// checkNamesakes fails if the column that was found by its heading gives no times, and one whose heading
// differs only in case or punctuation has them.
func (l *layout) checkNamesakes(found int, timeName string) error {
	s := l.sheet
	if found < 0 || l.options.Epoch != UnknownEpoch {
		return nil
	}
	for i, heading := range s.headings {
		if i == found || plain(heading) != plain(s.headings[found]) || slices.Contains(l.ignored, i) || !s.mostly(i, looksLikeTime) {
			continue
		}
		// A number after a whole time could pass for its offset.
		if !slices.ContainsFunc(s.sample, func(row []string) bool {
			return looksLikeTime(l.timeText(row)) && (l.timeOfDay < 0 || !strings.Contains(row[l.time], ":"))
		}) {
			return fmt.Errorf("the column %q has no times, and %[2]q has; give --column %[3]s=%[2]q", s.headings[found], heading, timeName)
		}
	}
	return nil
}

// findDateParts returns the positions of dateHeadings in a row, or nil unless it has them all.
func findDateParts(row []string) (positions []int) {
	for _, heading := range dateHeadings {
		position := headings{heading}.find(row)
		if position < 0 {
			return nil
		}
		positions = append(positions, position)
	}
	return positions
}

// completeDate finds the time of day for a column that has only dates.
func (l *layout) completeDate() error {
	s := l.sheet
	for i := range s.headings {
		if l.isTaken(i) || !s.mostly(i, timeOfDay.MatchString) {
			continue
		}
		if l.timeOfDay >= 0 {
			return fmt.Errorf("either %q or %q could be the time of day; leave one out with --ignore", s.headings[l.timeOfDay], s.headings[i])
		}
		l.timeOfDay = i
	}
	for _, part := range clockParts {
		position := part.find(s.headings)
		if l.timeOfDay >= 0 || position < 0 || l.isTaken(position) || slices.Contains(l.chosen, position) {
			break
		}
		if len(l.clockParts) == 0 && slices.Contains(s.cells(position), "24") {
			return fmt.Errorf("%q runs to 24, so it may count the hours that have ended; number them from 0, or name the sensors with --sensor-columns", s.headings[position])
		}
		l.clockParts = append(l.clockParts, position)
	}
	return nil
}

func (l *layout) timeText(cells []string) string {
	date := cells[l.time]
	if l.dateParts != nil {
		date = fmt.Sprintf("%s-%02s-%02s", date, cells[l.dateParts[1]], cells[l.dateParts[2]])
	}
	switch {
	case l.timeOfDay >= 0:
		return date + " " + cmp.Or(cells[l.timeOfDay], "??")
	case len(l.clockParts) == 0:
		return date
	}
	parts := []string{"00", "00", "00"}
	for i, position := range l.clockParts {
		parts[i] = fmt.Sprintf("%02s", cells[position])
		if cells[position] == "" {
			parts[i] = "??"
		}
	}
	return date + " " + strings.Join(parts, ":")
}

// identity returns the names that a row gives. In a wide sheet the sensor's is empty.
func (l *layout) identity(cells []string) client.Sensor {
	sensor := l.constants
	for i, position := range l.names {
		if position >= 0 {
			sensor[i] = cells[position]
		}
	}
	return sensor
}

func (l *layout) findValues(value int, valueName string) error {
	s, chosen := l.sheet, l.chosen
	if len(chosen) > 0 && !l.wide {
		return fmt.Errorf("--sensor-columns is for a file with a column for each sensor, and this one's sensor is named already")
	}
	hasValue := value >= 0 && len(chosen) == 0
	if hasValue {
		l.values = []int{value}
		if named := sensorBesideValue.find(s.headings); l.wide && named >= 0 && !l.isTaken(named) {
			l.names[sensorColumn], l.wide = named, false
		}
	}
	for i, heading := range s.headings {
		var err error
		cells := s.cells(i)
		switch {
		case l.isTaken(i):
		case slices.Contains(chosen, i):
			l.values = append(l.values, i)
		case l.wide && !hasValue && len(chosen) == 0 && heading != "" && !identifierHeading.MatchString(heading) &&
			(l.allText || len(cells) == 0 || slices.ContainsFunc(cells, looksNumeric) || stateHeadings.holds(heading)):
			l.values = append(l.values, i)
		case l.wide && hasValue && heading != "" && slices.ContainsFunc(cells, looksNumeric):
			err = fmt.Errorf("beside %q, the column %[2]q could name the sensor or be one; give --column sensor=%[2]q, --sensor-columns or --ignore %[2]q", s.headings[value], heading)
		default:
			err = l.leaveOut(i)
		}
		if err != nil {
			return err
		}
	}
	if len(l.values) == 0 {
		return fmt.Errorf("no column of %q holds the values; name it with --column %s=Heading", s.headings, valueName)
	}
	for _, position := range l.values {
		if heading := s.headings[position]; slices.Index(s.headings, heading) != position {
			return fmt.Errorf("two columns are headed %q, and would become one sensor", heading)
		}
	}
	return nil
}

// leaveOut fails if the column may tell apart rows that would otherwise go to one sensor.
func (l *layout) leaveOut(column int) error {
	s, heading := l.sheet, l.sheet.headings[column]
	isHarmless := len(l.chosen) > 0 || remarkHeading.MatchString(plain(heading)) || s.mostly(column, looksLikeTime) || s.countsRows(column)
	if len(s.cells(column)) > 0 || isHarmless && heading != "" {
		l.unused = append(l.unused, heading)
	}
	if isHarmless {
		return nil
	}
	texts := map[client.Sensor]string{}
	for _, row := range s.sample {
		identity := l.identity(row)
		if earlier, seen := texts[identity]; seen && !isMissing(row[column]) && row[column] != earlier {
			return otherSensorError(heading, earlier, row[column])
		} else if !isMissing(row[column]) {
			texts[identity] = row[column]
		}
	}
	l.steady[column] = texts
	return nil
}

func otherSensorError(heading, first, second string) error {
	return fmt.Errorf("the column %[1]q has both %[2]q and %[3]q, which may be different devices or sensors; give --column device=%[1]q, --column sensor=%[1]q or --ignore %[1]q",
		heading, first, second)
}

// checkTimesDiffer fails if many rows of a wide sheet share their device and time. Some
// column that was taken for a sensor must then tell them apart.
func (l *layout) checkTimesDiffer(times *timeReader) error {
	type rowKey struct {
		identity client.Sensor
		at       int64
	}
	seen, clashes, example := map[rowKey][]string{}, 0, ""
	for _, row := range l.sheet.sample {
		read, err := times.read(l.timeText(row))
		key := rowKey{l.identity(row), read.at}
		earlier, known := seen[key]
		differs := func(i int) bool { return !isMissing(row[i]) && !isMissing(earlier[i]) && row[i] != earlier[i] }
		if err == nil && read.repeat == 0 && known && slices.ContainsFunc(l.values, differs) {
			clashes, example = clashes+1, l.timeText(row)
		}
		seen[key] = row
	}
	if len(l.values) < 2 || len(l.options.SensorColumns) > 0 || 4*clashes <= len(l.sheet.sample) {
		return nil
	}
	return fmt.Errorf("many rows share a time, such as %q, so a column may be a device's number or a part of the time; "+
		"give --column device=Heading, or name the sensors with --sensor-columns", example)
}

// countsRows reports whether a column numbers the rows, as a data frame's index does.
func (s *sheet) countsRows(column int) bool {
	if heading := plain(s.headings[column]); heading != "" && heading != "id" && heading != "no" && heading != "nr" || len(s.sample) == 0 {
		return false
	}
	first, err := strconv.Atoi(s.sample[0][column])
	for i, row := range s.sample {
		if number, _ := strconv.Atoi(row[column]); err != nil || number != first+i {
			return s.headings[column] == "" && len(slices.Compact(slices.Sorted(slices.Values(s.cells(column))))) == len(s.sample)
		}
	}
	return s.headings[column] == "" || len(s.sample) > maxTitleRows
}
