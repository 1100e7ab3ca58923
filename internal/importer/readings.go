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

// readingsLoader reads a sheet's rows as readings.
type readingsLoader struct {
	*layout
	times   *timeReader
	numbers numberReader
}

func (im *Importer) newReadingsLoader(s *sheet, columns []pgconn.FieldDescription, wanted []headings) (*readingsLoader, error) {
	found, err := newLayout(s, &im.options, columns, wanted)
	if err != nil {
		return nil, err
	}
	l := &readingsLoader{layout: found}
	var times []string
	for _, row := range s.sample {
		times = append(times, l.timeText(row))
	}
	if l.times, err = newTimeReader(times, &im.options); err != nil {
		return nil, err
	}
	l.numbers, err = newNumberReader(s.cells(l.values...), s.delimiter, im.options.Decimal)
	if err = cmp.Or(err, l.checkTimesDiffer(l.times)); err != nil {
		return nil, err
	}
	if len(l.unused) > 0 {
		im.note("left out the columns %q", l.unused)
	}
	if len(s.units) > 0 {
		im.note("took %q for units, and left them out", s.units)
	}
	im.report.TimesRounded = im.report.TimesRounded || slices.ContainsFunc(times, finerThanMicros.MatchString)
	return l, nil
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

// checkRow says why no reading of a row can be saved.
func (l *readingsLoader) checkRow(identity client.Sensor, cells []string) error {
	for i, position := range l.names {
		if position >= 0 && identity[i] == "" {
			return fmt.Errorf("the column %q is empty", l.sheet.headings[position])
		}
	}
	for column, texts := range l.steady {
		if usual, known := texts[identity]; known && cells[column] != "" && cells[column] != usual {
			return otherSensorError(l.sheet.headings[column], usual, cells[column])
		}
	}
	if l.quality >= 0 && strings.HasPrefix(strings.TrimPrefix(strings.ToLower(cells[l.quality]), "status"), "bad") {
		return fmt.Errorf("its %s is %q", l.sheet.headings[l.quality], cells[l.quality])
	}
	return nil
}

func (l *readingsLoader) take(b *block, times *timeReader, line int, cells []string) {
	sensor := l.identity(cells)
	at, err := times.read(l.timeText(cells))
	if err = cmp.Or(l.checkRow(sensor, cells), err); err != nil {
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
		if err = cmp.Or(err, checkExact(cells[position], value), checkNames(sensor)); err != nil {
			b.problems.add(line, fmt.Errorf("%s: %w", l.sheet.headings[position], err))
		} else {
			b.readings.addAt(l.options.Table, sensor, at, value)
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
