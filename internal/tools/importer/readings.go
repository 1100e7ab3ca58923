package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/client"
	"shoal/internal/tools/parquetcsv"
	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// readingsDecoder reads a sheet's rows as readings. Each block has a copy.
type readingsDecoder struct {
	*layout
	times   timeReader
	numbers numberReader
	codes   quality.Codes
	good    quality.GoodList
	// ownTexts says which sensors have words and no number in the sample, and texts says so of all those with one name. With allText, every value is text.
	ownTexts              map[client.Sensor]bool
	texts                 map[string]bool
	allText, hasTextTable bool
	textTable             string
	// shared is one for all blocks. It holds the text that each sensor has in each steady column, by their cellKey, and the names in each tag.
	shared *sync.Map
	// judged holds the statuses of the block so far, and codesOf the last code of each device that depends on its system.
	judged  map[statusCell]judgement
	codesOf map[client.Sensor]backend.Classic
	// isText holds what the block has said of each sensor so far.
	isText map[client.Sensor]bool
	// spelled holds the names of the block so far, as they are written. lastSpelled is among them.
	spelled     map[spelling]bool
	lastSpelled client.Sensor
}

type cellKey struct {
	column int
	client.Sensor
}

func (im *Importer) loadReadings(ctx context.Context, s *sheet, text io.Reader) (err error) {
	d := readingsDecoder{allText: im.has(client.TextTable, s.Table), codes: cmp.Or(s.QualityCodes, client.QualityCodes(im.definitions, s.Table)), shared: new(sync.Map)}
	d.good = client.GoodStatuses(im.definitions, s.Table).At(im.version)
	d.textTable = map[bool]string{false: catalog.TextPrefix}[d.allText] + s.Table
	d.hasTextTable = im.has(client.TextTable, d.textTable)
	s.witness = im.witness()
	for _, name := range []string{s.columns[timeColumn].Name, s.columns[valueColumn].Name, statusName} {
		if _, given := s.Constants[name]; given {
			return fmt.Errorf("--set cannot give readings their %s; the file needs a column for it", name)
		}
	}
	if d.layout, err = newLayout(s, d.allText); err != nil {
		return err
	} else if err := cmp.Or(d.checkPartitionsOfReadings(), d.learn(), d.agreeOnUses()); err != nil {
		return err
	}
	if d.endUnits(); s.headEnd > s.header.line {
		im.note("took the rows below the header, to line %d, for units", s.headEnd)
	}
	err = im.loadBlocks(ctx, text, s.wholeRows, mostBlocks, func(b *block) {
		own := d
		own.judged, own.codesOf, own.isText = map[statusCell]judgement{}, map[client.Sensor]backend.Classic{}, map[client.Sensor]bool{}
		own.spelled = map[spelling]bool{}
		s.readRows(b, func(r *row) error { return own.takeRow(b, r) })
	})
	return cmp.Or(err, s.checkTitles(d.isReading), d.checkStatusesAreKnown())
}

// learn finds how the sample writes times and numbers, and which sensors have words. It fails if many rows of a wide sheet
// share their device and time, since some column that was taken for a sensor must then tell them apart.
func (d *readingsDecoder) learn() error {
	var times, clashes []string
	seen := map[client.Sensor]*row{}
	d.ownTexts, d.texts = map[client.Sensor]bool{}, map[string]bool{}
	for _, r := range d.sample {
		key := d.identity(r)
		for _, column := range d.values {
			// An infinity shows neither kind, unless it is known to be a float or the user wants words.
			if sensor, cell := key, r.cell(column); !isMissing(cell) && (!isInfinity(cell) || d.Mixed != "" || d.isExportedFloat(r, column)) {
				sensor[sensorColumn] = d.sensorName(key, column)
				isText := isWord(cell) && !d.isExportedFloat(r, column) || d.Mixed == "text" && d.mayBeCode(r, column)
				noteKind(d.ownTexts, sensor, isText, d.Mixed == "text")
				noteKind(d.texts, sensor[sensorColumn], isText, d.Mixed == "text")
			}
		}
		key[sensorColumn] = d.timeText(r)
		if earlier := seen[key]; earlier != nil && slices.ContainsFunc(d.values, func(i int) bool { return r.cell(i) != earlier.cell(i) && r.cell(i) != "" && earlier.cell(i) != "" }) {
			clashes = append(clashes, key[sensorColumn])
		}
		times, seen[key] = append(times, key[sensorColumn]), r
	}
	untyped := slices.DeleteFunc(slices.Clone(d.values), func(column int) bool { return d.isOfKind(column, parquetcsv.Number) })
	d.times = timeReader{Options: d.Options, witness: d.witness}
	for _, piece := range d.when {
		d.times.headed = append(d.times.headed, d.headedZones(piece.column)...)
	}
	var err error
	d.numbers, err = newNumberReader(d.sheet, d.cells(untyped...))
	err = cmp.Or(err, d.times.learn(times))
	if err == nil && len(d.values) > 1 && d.SensorColumns == nil &&
		4*count(clashes, func(text string) bool { read, err := d.times.read(text); return err == nil && read.repeat == 0 }) > len(d.sample) {
		err = fmt.Errorf("many rows share a time, such as %q, so a column may be a device's number or a part of the time; "+
			"give --column device=Heading or --time-columns, or name the sensors with --sensor-columns", clashes[0])
	}
	return err
}

// noteKind lets one number make a sensor one of numbers, unless the user wants one word to make it text.
func noteKind[Key comparable](texts map[Key]bool, sensor Key, isText, prefersText bool) {
	if _, isKnown := texts[sensor]; !isKnown || isText == prefersText {
		texts[sensor] = isText
	}
}

// kindOf reports whether a sensor has words. If the sample does not show that, a cell that is no number goes by its namesakes of words.
func (d *readingsDecoder) kindOf(sensor client.Sensor, cell string) (ofWords, isKnown bool) {
	if ofWords, isKnown = d.ownTexts[sensor]; !isKnown && d.texts[sensor[sensorColumn]] && !looksNumeric(cell) {
		return true, true
	}
	return ofWords, isKnown
}

// sensorName returns that of the reading in a column. A wide sheet's rows give none.
func (d *readingsDecoder) sensorName(identity client.Sensor, column int) string {
	return cmp.Or(identity[sensorColumn], d.headings[column])
}

// takeRow fails only if the row has no time, or refuses the file. What else is wrong with it, it reports.
func (d *readingsDecoder) takeRow(b *block, r *row) error {
	text := d.timeText(r)
	when, err := d.times.read(text)
	// Before 1905 lie the days zero of spreadsheets, and numbers that only look like years, as in "13 Mar 1030".
	if year := when.at/(365*24*3600e6) + 1970; err == nil && (year < 1905 && (!strings.Contains(text, ":") || dayZero.MatchString(text)) || year > 2200 && isDigits(text)) {
		err = fmt.Errorf("%w, or lacks its date", errNoTime(text))
	}
	if err != nil {
		return err
	}
	identity := d.identity(r)
	if empty := slices.Index(identity[:], ""); empty >= 0 && d.names[empty] >= 0 {
		b.report(r.line, fmt.Errorf("the column %q is empty", d.headings[d.names[empty]]))
		return nil
	}
	for column, what := range d.leftOut {
		if what == "" && !d.isSteady[column] || isMissing(r.cell(column)) {
			continue
		}
		if what != "" {
			b.leftOut[what]++
		}
		if d.isSteady[column] {
			err = cmp.Or(err, d.checkSteady(cellKey{column, identity}, r.cell(column)))
		}
	}
	for _, column := range d.values {
		to := reading{table: d.Table, sensor: identity, when: when}
		to.sensor[sensorColumn] = d.sensorName(identity, column)
		if err := d.takeCell(b, r, column, &to); err != nil {
			b.report(r.line, fmt.Errorf("%s: %w", d.headings[column], err))
		}
	}
	return err
}

// cloned returns names that do not keep their block's text in memory.
func cloned(names client.Sensor) client.Sensor {
	return client.Sensor{strings.Clone(names[0]), strings.Clone(names[1]), strings.Clone(names[2]), strings.Clone(names[3])}
}

func (d *readingsDecoder) checkSteady(key cellKey, text string) error {
	earlier, seen := d.shared.Load(key)
	if !seen {
		earlier, seen = d.shared.LoadOrStore(cellKey{key.column, cloned(key.Sensor)}, strings.Clone(text))
	}
	if !seen && !d.isStatusColumn(key.column) && quality.IsSurelyStatus(text) && d.codes.IsBad(text) {
		return errState(d.headings[key.column], text)
	} else if !seen {
		return d.agreeOnSteady(key, text)
	} else if earlier != text {
		return errUnsteady(d.headings[key.column], earlier.(string), text)
	}
	return nil
}

func errUnsteady(heading, earlier, text string) error {
	if numberWithUnit.MatchString(text) && !vocabulary.IsIdentifier(heading) {
		return errUnits(heading, text)
	}
	return ambiguous("the column %[1]q has both %[2]q and %[3]q, which may be different devices or sensors; "+
		"give --column device=%[1]q, --column sensor=%[1]q, --column quality=%[1]q or --ignore %[1]q, or list it among --sensor-columns", heading, earlier, text)
}

// takeCell adds the reading in a column, and beside it the statuses that speak of it.
func (d *readingsDecoder) takeCell(b *block, r *row, column int, to *reading) error {
	status, classic, err := d.readStatuses(r, column, to)
	present, valueErr := d.readValue(b, r, column, to)
	if d.TagPattern != nil {
		names, fits := d.shared.Load(to.sensor)
		if !fits {
			if names, fits = d.TagPattern.Split(strings.Clone(to.sensor[sensorColumn]), cloned(to.sensor)); !fits {
				return ambiguous("the tag %q does not fit --tag-pattern; import such tags by themselves", to.sensor[sensorColumn])
			}
			d.shared.Store(cloned(to.sensor), names)
		}
		to.sensor = names.([4]string)
	}
	to.hasStatus = status != ""
	if err = cmp.Or(err, valueErr); err == nil && present {
		// What COPY or a program has written comes back as it was.
		if misspelled := d.agreeOnSpellings(to.sensor); misspelled != nil && !d.isExported(r) {
			return misspelled
		}
		err = cmp.Or(d.agreeOnKind(to), d.add(b, to))
	}
	if classic != backend.NotClassic && err == nil && present {
		err = d.noteCodes(b, classic, status, to)
	}
	if status != "" && (present || to.Reject != "") {
		to.sensor[sensorColumn], to.Detail = quality.Sensor(to.sensor[sensorColumn]), backend.Detail{Status: true, IsText: true, Text: status}
		err = cmp.Or(err, d.add(b, to))
	}
	return err
}

// isExportedFloat reports whether a cell is a NaN or an infinity that stands for itself, and not for a gap or a word.
func (d *readingsDecoder) isExportedFloat(r *row, column int) bool {
	return isNotFinite(r.cell(column)) && (d.isOfKind(column, parquetcsv.Number) || !d.isParquet() && d.isExported(r))
}

// readValue fills in a reading's number or text, if the cell has one.
func (d *readingsDecoder) readValue(b *block, r *row, column int, to *reading) (present bool, err error) {
	cell, name, numbers := r.cell(column), to.sensor[sensorColumn], d.numbers
	if d.isOfKind(column, parquetcsv.Number) {
		numbers = typedNumbers
	}
	switch ofWords, isKnown := d.kindOf(to.sensor, cell); {
	case d.allText || ofWords && (d.Mixed == "text" || !looksNumeric(cell)):
		to.Text, to.IsText = d.text(r, column)
		return to.IsText, nil
	case cell == "":
		return false, nil
	case d.isExportedFloat(r, column):
		to.number, err = strconv.ParseFloat(cell, 64)
		return true, err
	case isMissing(cell) && !isKnown && d.hasTextTable && to.Reject == "":
		to.Text, to.IsText = d.text(r, column)
		to.mayBeGap = true
		return true, nil
	case isMissing(cell):
		b.leftOut[`cells that say "`+cell+`"`]++
		return false, nil
	case ofWords && d.Mixed == "":
		return false, ambiguous("the sensor %q starts with words, and has the number %s; give --mixed-sensors split to save its numbers as numbers, or --mixed-sensors text", name, cell)
	case d.Mixed == "" && d.mayBeCode(r, column):
		return false, ambiguous("the string %q may be a code or a number; give --mixed-sensors text to save its sensor as text, or --mixed-sensors split to save it as a number", cell)
	case d.Mixed == "text" && to.Reject == "" && (isWord(cell) || d.mayBeCode(r, column)):
		return false, ambiguous("the sensor %q has %q, and no text at the start of the file; give --mixed-sensors split to save its numbers as numbers, or --table %s to save all as text", name, cell, d.textTable)
	}
	switch to.number, err = numbers.read(cell); {
	case numbers.check(cell) != nil:
		err = numbers.check(cell)
	case err == nil && !numbers.isExact(cell, to.number):
		to.Detail = backend.Detail{IsText: true, Text: cell, Reject: backend.RejectedInexact}
	case err != nil && isWord(cell) && (d.Mixed == "split" || to.Reject != ""):
		to.Text, to.IsText = d.text(r, column)
		return true, nil
	case err != nil && isWord(cell):
		err = fmt.Errorf("%w; --mixed-sensors split saves words as text", err)
	}
	return true, err
}

func (d *readingsDecoder) add(b *block, to *reading) error {
	for _, text := range [...]string{to.sensor[0], to.sensor[1], to.sensor[2], to.sensor[3], to.Text} {
		switch {
		case len(text) > backend.MaxTextBytes:
			return fmt.Errorf("%.100q is longer than %d bytes", text, backend.MaxTextBytes)
		case strings.IndexByte(text, 0) >= 0:
			return fmt.Errorf("%.100q holds a NUL byte", text)
		case !utf8.ValidString(text):
			return fmt.Errorf("%.100q is not UTF-8; give the file's --encoding", text)
		}
	}
	if err := keys.CheckNames(to.sensor[:]...); err != nil {
		return err
	} else if to.IsText && !d.hasTextTable {
		return fmt.Errorf("%q can only be kept as text, and %s has no companion for text", to.Text, d.Table)
	} else if to.IsText {
		to.table = d.textTable
	}
	b.addReading(to)
	return nil
}
