package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// MixedSensors says what becomes of a sensor that has both words and numbers. It is also the flag's text.
type MixedSensors string

// The choices. With UnknownMixed, a word among numbers is malformed, and a number after a sample of words is a doubt.
const (
	UnknownMixed MixedSensors = ""
	// SplitMixed saves each word as text, and each number as a number.
	SplitMixed MixedSensors = "split"
	// TextMixed saves the numbers of a sensor that starts with words as text.
	TextMixed MixedSensors = "text"
)

// readingsLoader reads a sheet's rows as readings.
type readingsLoader struct {
	*layout
	times    *timeReader
	numbers  numberReader
	hasTexts bool
	// textTable is empty if the table has no companion for text.
	textTable string
}

func (im *Importer) newReadingsLoader(s *sheet, table client.Definition, columns []pgconn.FieldDescription, wanted []headings) (*readingsLoader, error) {
	found, err := newLayout(s, &im.options, columns, wanted, table.Kind == client.TextTable)
	if err != nil {
		return nil, err
	}
	l := &readingsLoader{layout: found, hasTexts: slices.Contains(slices.Collect(maps.Values(found.texts)), true)}
	if l.allText {
		l.textTable = table.Name
	} else if text := catalog.TextPrefix + table.Name; slices.Contains(im.definitions, client.Definition{Kind: client.TextTable, Name: text}) {
		l.textTable = text
	}
	var times []string
	for _, row := range s.sample {
		times = append(times, l.timeText(row))
	}
	if l.times, err = newTimeReader(times, &im.options); err != nil {
		return nil, err
	}
	l.numbers = newNumberReader(s.cells(l.values...), s.delimiter, im.options.Decimal)
	if err := l.checkTimesDiffer(l.times); err != nil {
		return nil, err
	}
	if l.quality >= 0 && !slices.Contains(l.values, l.quality) {
		im.note("took the column %q for the readings' quality, and did not save it", s.headings[l.quality])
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
		_ = l.sheet.readRows(b.text, b.linesBefore, &b.findings, func(line int, cells []string, written *writtenRow) error {
			l.take(b, &times, line, cells, written)
			return nil
		})
	}
}

// checkRow says why no reading of a row can be saved.
func (l *readingsLoader) checkRow(identity client.Sensor, cells []string, found *findings) error {
	for i, position := range l.names {
		if position >= 0 && identity[i] == "" {
			return fmt.Errorf("the column %q is empty", l.sheet.headings[position])
		}
	}
	for column, texts := range l.steady {
		switch usual, known := texts[identity]; {
		case isMissing(cells[column]):
		case !known:
			if err := found.noteLeftOut(leftOutKey{l.sheet.headings[column], identity}, cells[column]); err != nil {
				return err
			}
		case cells[column] != usual:
			return otherSensorError(l.sheet.headings[column], usual, cells[column])
		}
	}
	return nil
}

func (l *readingsLoader) take(b *block, times *timeReader, line int, cells []string, written *writtenRow) {
	sensor := l.identity(cells)
	at, err := times.read(l.timeText(cells))
	if err == nil {
		err = l.checkRow(sensor, cells, &b.findings)
	}
	bad := false
	if err == nil && l.quality >= 0 {
		bad, err = l.qualities.isBad(cells[l.quality])
	}
	if err != nil {
		b.report(line, err)
		return
	}
	for _, position := range l.values {
		cell := valueCell{trimmed: cells[position], text: cells[position]}
		if present := cell.trimmed != ""; l.allText || l.hasTexts || l.options.Mixed == SplitMixed {
			if cell.text, present = written.textAt(position, cell.trimmed); !present {
				continue
			}
		} else if !present {
			continue
		}
		cell.sensor = l.sensorName(cells, position)
		sensor[sensorColumn] = cell.sensor
		if slices.Equal(l.names[:], []int{0, 1, 2, 3}) && written.isExported() {
			for i := range sensor {
				sensor[i] = written.cell(i).text
			}
		}
		if err := l.takeCell(b, sensor, at, cell, bad && l.marksBad && position != l.quality); err != nil {
			b.report(line, fmt.Errorf("%s: %w", l.sheet.headings[position], err))
		}
	}
}

// isText reports whether a cell is a text reading.
func (l *readingsLoader) isText(sensor, cell string) (bool, error) {
	ofWords := l.hasTexts && l.texts[sensor]
	switch mixed := l.options.Mixed; {
	case l.allText || ofWords && (mixed == TextMixed || !looksNumeric(cell)):
		return true, nil
	case mixed == SplitMixed:
		return !isMissing(cell) && isWord(cell), nil
	case ofWords:
		return false, doubtf("the sensor %q starts with words, and has the number %s; give --mixed-sensors split to save its numbers as numbers, or --mixed-sensors text", sensor, cell)
	}
	return false, nil
}

// valueCell is a reading's value. It is judged by its trimmed form and its sensor's, and a text is saved as text.
type valueCell struct{ sensor, trimmed, text string }

func (l *readingsLoader) takeCell(b *block, sensor client.Sensor, at moment, value valueCell, bad bool) error {
	cell := value.trimmed
	isText, err := l.isText(value.sensor, cell)
	if !isText && cell == "" {
		return nil
	}
	if !isText && isMissing(cell) {
		b.noteMissing(cell)
		return nil
	}
	if err = cmp.Or(err, checkNames(sensor)); err != nil {
		return err
	}
	reading, table := flawedReading{sensor: sensor}, l.options.Table
	if bad {
		reading.Reject = backend.RejectedBad
	}
	if isText {
		cell = value.text
		table, err = l.textTable, checkText(cell)
	} else {
		mark := l.numbers.markFor(cell, &b.marks)
		if reading.value, err = mark.read(cell); err != nil && isWord(cell) {
			err = fmt.Errorf("%w; --mixed-sensors split saves words as text", err)
		} else if err == nil && !mark.isExact(cell, reading.value) {
			isText, reading.Reject = true, backend.RejectedInexact
		}
	}
	reading.table = table
	if isText {
		reading.table, reading.IsText, reading.Text = l.textTable, true, cell
	}
	switch {
	case err != nil:
		return err
	case reading.table == "":
		return fmt.Errorf("%q can only be kept as text, and %s has no companion for text", cell, l.options.Table)
	case reading.Reject != "":
		b.readings.addFlawed(table, at, reading)
	case isText:
		b.readings.addText(table, sensor, at, cell)
	default:
		b.readings.addAt(table, sensor, at, reading.value)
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
