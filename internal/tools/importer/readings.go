package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// readingsLoader reads a sheet's rows as readings.
type readingsLoader struct {
	*layout
	times    *timeReader
	numbers  numberReader
	hasTexts bool
	// classicQuality says that the qualities are the codes of OPC DA, in which 192 is good and 0 is bad.
	classicQuality bool
}

func (im *Importer) newReadingsLoader(s *sheet, columns []pgconn.FieldDescription, wanted []headings) (*readingsLoader, error) {
	found, err := newLayout(s, &im.options, columns, wanted)
	if err != nil {
		return nil, err
	}
	l := &readingsLoader{layout: found, hasTexts: slices.Contains(slices.Collect(maps.Values(found.texts)), true)}
	l.classicQuality = l.quality >= 0 && slices.Contains(s.cells(l.quality), "192")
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
	return nil
}

func (l *readingsLoader) take(b *block, times *timeReader, line int, cells []string) {
	sensor := l.identity(cells)
	at, err := times.read(l.timeText(cells))
	if err = cmp.Or(l.checkRow(sensor, cells), err); err != nil {
		b.problems.add(line, err)
		return
	}
	bad := l.quality >= 0 && l.isBad(cells[l.quality])
	for _, position := range l.values {
		if isMissing(cells[position]) {
			continue
		}
		sensor[sensorColumn] = l.sensorName(cells, position)
		if err := l.takeCell(b, sensor, at, cells[position], bad); err != nil {
			b.problems.add(line, fmt.Errorf("%s: %w", l.sheet.headings[position], err))
		}
	}
}

func (l *readingsLoader) isBad(quality string) bool {
	const goodOrUncertain = 0xC0
	if l.classicQuality {
		if code, err := strconv.ParseUint(quality, 10, 16); err == nil {
			return code&goodOrUncertain == 0
		}
	}
	return lineproto.IsBadQuality([]byte(quality))
}

func (l *readingsLoader) takeCell(b *block, sensor client.Sensor, at moment, cell string, bad bool) (err error) {
	if err := checkNames(sensor); err != nil {
		return err
	}
	reading := flawedReading{table: l.options.Table, sensor: sensor, time: at.at}
	reading.IsText = l.hasTexts && l.texts[sensor[sensorColumn]]
	if reading.IsText {
		err = checkText(cell)
	} else {
		reading.value, err = l.numbers.read(cell)
	}
	switch {
	case err != nil:
		return err
	case !isExact(cell, reading.value):
		reading.IsText, reading.Reject = true, backend.RejectedInexact
	case bad:
		reading.Reject = backend.RejectedBad
	}
	if reading.IsText {
		reading.table, reading.Text = catalog.TextPrefix+reading.table, cell
	}
	switch {
	case reading.Reject != "":
		b.readings.flawed = append(b.readings.flawed, reading)
	case reading.IsText:
		b.readings.addText(reading.table, sensor, at, cell)
	default:
		b.readings.addAt(reading.table, sensor, at, reading.value)
	}
	return nil
}

func checkText(text string) error {
	if len(text) > backend.MaxTextBytes || !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return fmt.Errorf("a text reading must be UTF-8 with no NUL, of at most %d bytes", backend.MaxTextBytes)
	}
	return nil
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
