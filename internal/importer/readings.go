package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/client"
	"shoal/internal/keys"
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
		sensorColumn: {"sensor", "field", "tag", "tag name", "metric"},
		timeColumn:   {"timestamp", "datetime", "time", "date", "ts"},
		valueColumn:  {"value", "reading"},
	}[column]
}

// readingsLoader reads a sheet that is long, with a sensor and a value in each row, or
// wide, with a column for each sensor.
type readingsLoader struct {
	*Importer
	sheet *sheet
	// names holds the position of each of a sensor's names, or -1 for one in constants.
	names     [4]int
	constants client.Sensor
	// date is -1 unless the day and the time of day have a column each.
	time, date int
	values     []int
	wide       bool
	times      *timeReader
	numbers    numberReader
}

func (im *Importer) newReadingsLoader(s *sheet, columns []pgconn.FieldDescription, wanted []headings) (*readingsLoader, error) {
	positions := make([]int, len(columns))
	for i, column := range columns {
		var err error
		if positions[i], err = im.options.locate(s, column.Name, wanted[i]); err != nil {
			return nil, err
		}
	}
	l := &readingsLoader{Importer: im, sheet: s, names: [4]int(positions), time: positions[timeColumn], date: -1}
	for i, position := range l.names {
		name := columns[i].Name
		constant, given := im.options.Constants[name]
		l.constants[i], l.wide = constant, position < 0 && !given
		if l.wide && i != sensorColumn {
			return nil, fmt.Errorf("the file has no %[1]s column; give one %[1]s for all of it with --%[1]s, or name the column with --column %[1]s=Heading", name)
		}
	}
	if l.time < 0 {
		return nil, fmt.Errorf("no column of %q is a time; name it with --column %s=Heading", s.headings, columns[timeColumn].Name)
	}
	if date := (headings{"date"}).find(s.headings); date >= 0 && date != l.time && plain(s.headings[l.time]) == "time" {
		l.date = date
	}
	if err := l.findValues(positions[valueColumn], columns[valueColumn].Name); err != nil {
		return nil, err
	}

	var times []string
	for _, row := range s.sample {
		times = append(times, l.timeText(row))
	}
	var err error
	if l.times, err = newTimeReader(times, &im.options); err != nil {
		return nil, err
	}
	l.numbers, err = newNumberReader(s.cells(l.values...), s.delimiter, im.options.Decimal)
	return l, err
}

func (l *readingsLoader) findValues(value int, valueName string) error {
	var unused []string
	for i, heading := range l.sheet.headings {
		cells := l.sheet.cells(i)
		switch {
		case slices.Contains(l.names[:], i) || i == l.time || i == l.date:
		case !l.wide && i == value:
			l.values = append(l.values, i)
		case l.wide && heading != "" && (len(cells) == 0 || slices.ContainsFunc(cells, looksNumeric)):
			if slices.Index(l.sheet.headings, heading) != i {
				return fmt.Errorf("two columns are headed %q, and would become one sensor", heading)
			}
			l.values = append(l.values, i)
		case len(cells) > 0:
			unused = append(unused, heading)
		}
	}
	if len(l.values) == 0 {
		return fmt.Errorf("no column of %q holds the values; name it with --column %s=Heading", l.sheet.headings, valueName)
	}
	if len(unused) > 0 {
		l.note("left out the columns %q", unused)
	}
	return nil
}

func (l *readingsLoader) timeText(cells []string) string {
	if l.date >= 0 {
		return cells[l.date] + " " + cells[l.time]
	}
	return cells[l.time]
}

// newDecoder implements format.
func (l *readingsLoader) newDecoder() func(*block) {
	times := *l.times
	return func(b *block) {
		// Only a taker can fail, and this one does not.
		_ = l.sheet.readRows(b.text, b.linesBefore, &b.problems, func(line int, cells []string) error {
			l.take(b, &times, line, cells)
			return nil
		})
	}
}

func (l *readingsLoader) take(b *block, times *timeReader, line int, cells []string) {
	sensor := l.constants
	for i, position := range l.names {
		if position < 0 {
			continue
		}
		if sensor[i] = cells[position]; sensor[i] == "" {
			b.problems.add(line, fmt.Sprintf("the column %q is empty", l.sheet.headings[position]))
			return
		}
	}
	at, err := times.read(l.timeText(cells))
	if err != nil {
		b.problems.add(line, err)
		return
	}
	for _, position := range l.values {
		if isMissing(cells[position]) {
			continue
		}
		if l.wide {
			sensor[sensorColumn] = l.sheet.headings[position]
		}
		value, err := l.numbers.read(cells[position])
		if err = cmp.Or(err, checkNames(sensor)); err != nil {
			b.problems.add(line, fmt.Errorf("%s: %w", l.sheet.headings[position], err))
		} else {
			b.readings.add(l.options.Table, sensor, client.Point{Time: at, Value: value})
		}
	}
}

func checkNames(sensor client.Sensor) error {
	for _, name := range sensor {
		if strings.IndexByte(name, 0) >= 0 {
			return fmt.Errorf("the name %q holds a NUL byte", name)
		}
		if !utf8.ValidString(name) {
			return fmt.Errorf("the name %q is not UTF-8 text; give the file's --encoding", name)
		}
	}
	return keys.CheckNames(sensor[:]...)
}
