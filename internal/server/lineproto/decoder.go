// Package lineproto turns InfluxDB line protocol into readings.
//
// A bad line costs only itself: every other line is decoded, and the bad one is
// reported by its number. A Decoder belongs to one goroutine at a time.
package lineproto

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

const (
	// maxReasonBytes keeps a reason short when it quotes a huge token.
	maxReasonBytes = 300
	// maxTags is more than a sensor's name has room for.
	maxTags = 1000
	// maxStatuses has room for a source's Quality beside its gateway's quality. Each makes a reading for every field.
	maxStatuses = 2
	// mostNamesRoom bounds what one name that is kept for long holds on to.
	mostNamesRoom = 32 << 10
	// MaxBadLines is how many malformed lines a Batch lists.
	MaxBadLines = 1000
)

// BadLine is a line that was not saved in full, and why.
type BadLine struct {
	Line   int    `json:"line"`
	Reason string `json:"reason"`
}

// Batch is a decoded body, or a piece of one.
type Batch struct {
	Readings []backend.Reading
	// Parts, if set, takes the place of Readings. It decodes, as often as it is asked, the InParts readings
	// of one device whose names are too long for one piece. Each part is valid until the next.
	Parts   iter.Seq2[[]backend.Reading, error]
	InParts int
	// Statuses counts those of the readings that keep a quality tag, and Untimed the body's lines that were given the present time.
	Statuses, Untimed int
	// Malformed counts the bad lines, MalformedLines has their numbers if the rules say Itemized, and FirstMalformed lists the first ones.
	Malformed      int
	MalformedLines []int32
	FirstMalformed []BadLine
	// Deferred has the numbers of the lines that are sound, but wait for their table or for the right to their plant.
	// FirstDeferred lists the first ones, and Forbidden says that one is of the second kind.
	Deferred      []int32
	FirstDeferred []BadLine
	Forbidden     bool
	// MissingTables names the first tables that lines wait for.
	MissingTables []string
	// Last says that no piece of the body follows.
	Last bool
}

// Rules is what a body is decoded by.
type Rules struct {
	Tables    *catalog.Catalog
	Precision Precision
	// Now is the time of a line that has none, in Unix microseconds.
	Now int64
	// Plants are those that the sender may write. A line of any other is deferred.
	Plants catalog.Plants
	// Tags is nil unless the sender has its own.
	Tags *catalog.TagMap
	// StraysInto, if set, takes as rejected the readings of the lines that lack their table. No other line then gives any.
	StraysInto *catalog.Table
	// Reject, if set, has all readings rejected for that reason.
	Reject backend.RejectReason
	// Itemized says that the sender wants the numbers of the deferred and the malformed lines, and will keep those itself.
	Itemized bool
}

// Decoder decodes bodies, and reuses its memory. The zero value is ready to use.
type Decoder struct {
	batch Batch
	// names holds the latest device keys and sensor names, which share allocations of namesRoom.
	// nameBytes is what all the batch's would take if no lines shared a form.
	names                []byte
	namesRoom, nameBytes int
	forms                *forms
	scratch              []byte
	// texts holds the batch's strings.
	texts  map[string]*backend.Detail
	judged map[statusKey]status

	// What the body is decoded with.
	rules Rules
	clock timestamps

	// The line being decoded. Its table and first tags may be left from the line before.
	entry scanner
	table *catalog.Table
	tags  []tag
	// missing stands in for a table that does not exist, so that its line is still judged.
	missing catalog.Table
	// device is its device's key, and otherTags are those that join its sensors' names.
	device    keys.Key
	sensor    []byte
	otherTags []tag
	// With a TagMap, measurement starts its sensors' names, and mapped holds the names that were made.
	measurement []byte
	mapped      [otherTag][]byte
	// statuses are its quality tags.
	statuses []*backend.Detail
	// intoText says that its table holds text, and meaning is the worst of its statuses'.
	intoText bool
	meaning  meaning
	// unkept says why one of its fields is left out, and forbidden why its plant may not be written.
	unkept, forbidden error
	// numbers lists its values that are no strings, and numbersMatter says that one of those has decided more
	// than its own reading's value. fieldsEnd is where its last field ends.
	numbers       []numberToken
	numbersMatter bool
	fieldsEnd     int
}

type tag struct {
	key, value []byte
	role       tagRole
}

// tagRole is the part of a reading's identity that a tag gives.
type tagRole uint8

const (
	plantTag tagRole = iota
	lineTag
	deviceTag
	sensorTag
	otherTag
)

var roleKeys = [otherTag]string{"plant", "line", "device", "sensor"}

func roleOf(key []byte) tagRole {
	switch string(key) {
	case "plant":
		return plantTag
	case "line":
		return lineTag
	case "device":
		return deviceTag
	case "sensor":
		return sensorTag
	}
	return otherTag
}

// Decode decodes body. The batch is valid until the next call.
func (d *Decoder) Decode(body []byte, rules Rules) *Batch {
	d.begin(len(body), rules)
	d.decodeLines(trimByteOrderMark(body), goOn)
	d.batch.Last = true
	return &d.batch
}

func (d *Decoder) begin(bodyBytes int, rules Rules) {
	d.batch = Batch{Readings: d.batch.Readings[:0]}
	d.rules, d.clock, d.table, d.device = rules, newTimestamps(rules.Precision, rules.Now), nil, ""
	d.texts = nil
	d.entry.forget()
	d.namesRoom, d.nameBytes = min(bodyBytes/16, mostNamesRoom), 0
}

func goOn(int, int) bool { return true }

func trimByteOrderMark(body []byte) []byte { return bytes.TrimPrefix(body, []byte("\ufeff")) }

// decodeLines calls next after each line, with its offset and number. It stops if that returns
// false, and reports whether it came to the end.
func (d *Decoder) decodeLines(body []byte, next func(offset, number int) bool) bool {
	d.borrowForms()
	defer d.returnForms()
	for offset, number := 0, 1; offset < len(body); {
		length, lines := d.decodeFirstEntry(body[offset:], number)
		if !next(offset, number) {
			return false
		}
		offset, number = offset+length, number+lines
	}
	return true
}

// decodeFirstEntry returns the entry's length in bytes and in lines.
func (d *Decoder) decodeFirstEntry(text []byte, number int) (length, lines int) {
	if start, isEntry := entryStart(text); isEntry {
		if length := d.fillForm(text[start:], number); length > 0 {
			return start + length, 1
		}
		err := d.decodeEntry(d.entry.start(text[start:]), number)
		if err == nil {
			return start + d.entry.at, 1 + d.entry.breaks
		}
		d.entry.forget()
		if errors.As(err, new(deferral)) {
			d.batch.Deferred, d.batch.FirstDeferred = append(d.batch.Deferred, int32(number)), listed(d.batch.FirstDeferred, number, err)
		} else {
			d.reportMalformed(number, err)
		}
	}
	length, _ = EntryLength(text)
	return length, bytes.Count(text[:length], []byte("\n"))
}

// deferral is why a line cannot be saved until an admin has changed something.
type deferral struct{ error }

func (d *Decoder) reportMalformed(line int, err error) {
	d.batch.Malformed, d.batch.FirstMalformed = d.batch.Malformed+1, listed(d.batch.FirstMalformed, line, err)
	if d.rules.Itemized {
		d.batch.MalformedLines = append(d.batch.MalformedLines, int32(line))
	}
}

func listed(first []BadLine, line int, err error) []BadLine {
	if len(first) == MaxBadLines {
		return first
	}
	reason := err.Error()
	if len(reason) > maxReasonBytes {
		reason = strings.ToValidUTF8(reason[:maxReasonBytes], "") + "..."
	}
	return append(first, BadLine{Line: line, Reason: reason})
}

// decodeEntry appends one entry's readings, or none of them. Its first repeated tokens are
// those of the entry before, and the scanner is past them.
func (d *Decoder) decodeEntry(repeated, line int) error {
	d.tags = d.tags[:max(repeated-1, 0)]
	if repeated == 0 {
		if err := d.decodeTable(); err != nil {
			return err
		}
	}
	if err := d.decodeTags(); err != nil {
		return err
	}
	if err := d.readTags(); err != nil && d.table == &d.missing {
		return fmt.Errorf("%w, and %w", err, errNoTable(d.table.Name))
	} else if err != nil {
		return err
	}
	first, nameBytes := len(d.batch.Readings), d.nameBytes
	var time int64
	var timed bool
	err := d.decodeFields()
	if err == nil {
		time, timed, err = d.readTime(&d.entry.cursor)
	}
	for i := first; d.rules.Reject != "" && i < len(d.batch.Readings); i++ {
		backend.Reject(&d.batch.Readings[i], d.rules.Reject, "")
	}
	switch {
	case err != nil:
	case d.forbidden != nil:
		err, d.batch.Forbidden = deferral{d.forbidden}, true
	case d.rules.StraysInto != nil:
		timed = !d.keepIfStray(first) || timed
	case d.table == &d.missing:
		err = deferral{errNoTable(d.table.Name)}
		d.batch.noteMissing(d.table.Name)
	}
	if err != nil {
		d.batch.Readings = d.batch.Readings[:first]
		return err
	}
	d.finishEntry(first, line, time, timed)
	if d.unkept != nil {
		d.reportMalformed(line, d.unkept)
	} else if d.rules.StraysInto == nil {
		d.learnForm(d.batch.Readings[first:], d.nameBytes-nameBytes)
	}
	return nil
}

// readTime moves from an entry's last field past its end. timed is false if it gets the present time.
func (d *Decoder) readTime(s *cursor) (time int64, timed bool, err error) {
	// Most timestamps are as long as the one before.
	if end := s.at + d.clock.digits; s.ended == ' ' && end < len(s.text) && s.text[end] == '\n' {
		if time, timed = d.clock.parseRecent(s.text[s.at:end]); timed {
			s.take(d.clock.digits)
			return time, true, nil
		}
	}
	digits, err := s.timestamp()
	if len(digits) == 0 {
		return d.clock.now, false, err
	}
	d.clock.digits = len(digits)
	time, err = d.clock.parse(digits)
	return time, true, err
}

// finishEntry gives the readings from first on what they share.
func (d *Decoder) finishEntry(first, line int, time int64, timed bool) {
	for i := first; i < len(d.batch.Readings); i++ {
		r := &d.batch.Readings[i]
		if r.Device, r.Time, r.Line = d.device, time, int32(line); r.IsStatus() {
			d.batch.Statuses++
		}
	}
	if !timed {
		d.batch.Untimed++
	}
}

func (d *Decoder) decodeTable() error {
	name, err := d.entry.measurement()
	if d.measurement = nil; d.rules.Tags != nil {
		if string(name) != d.rules.Tags.Measurement() {
			d.measurement = name[:min(len(name), maxTokenBytes)]
		}
		name = []byte(d.rules.Tags.Table)
	}
	if err != nil || d.table != nil && d.table.Name == string(name) {
		return err
	}
	table := d.rules.Tables.Tables[string(name)]
	switch {
	case table == nil && (name[0] == '{' || name[0] == '['):
		return errors.New("this looks like JSON; post line protocol, or publish it to a broker for shoal mqtt")
	case table == nil && len(name) > catalog.MaxNameBytes:
		return fmt.Errorf("the measurement %.80q is too long to name a table", name)
	case table == nil && !isPlainText(d.entry.text[:d.entry.at]):
		return fmt.Errorf("the measurement %.80q has a NUL or is not UTF-8, so it can name no table", name)
	case table == nil:
		d.standIn(string(name))
		return nil
	case table.Source != 0:
		return fmt.Errorf("table %q belongs to a roll-up, and takes no readings", name)
	case table.Kind != catalog.SeriesTable:
		return fmt.Errorf("table %q does not hold readings; write to it with SQL", name)
	}
	d.table, d.intoText = table, table.HoldsText()
	return nil
}

func isPlainText(text []byte) bool { return utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 }

func errNoTable(name string) error {
	return fmt.Errorf("no table is named %.80q; use the measurement \"readings\", or create a table like it", name)
}

func (d *Decoder) decodeTags() error {
	for {
		key, value, err := d.entry.tag()
		if key == nil {
			return err
		}
		if len(d.tags) == maxTags {
			return fmt.Errorf("the line has over %d tags", maxTags)
		}
		role := roleOf(key)
		if d.rules.Tags != nil && role != sensorTag {
			role = otherTag
		}
		d.tags = append(d.tags, tag{key, value, role})
	}
}

// readTags finds the line's device, and the parts of its sensors' names.
func (d *Decoder) readTags() error {
	var named [otherTag][]byte
	d.otherTags, d.statuses, d.meaning, d.unkept, d.forbidden = d.otherTags[:0], d.statuses[:0], sound, nil, nil
	for i := range d.tags {
		switch t := &d.tags[i]; {
		case t.role == otherTag:
			d.otherTags = append(d.otherTags, *t)
		case named[t.role] != nil:
			return fmt.Errorf("tag %.80q is repeated", t.key)
		default:
			named[t.role] = t.value
		}
	}
	if d.rules.Tags != nil {
		if err := d.mapTags(&named); err != nil {
			return err
		}
	}
	for role := range sensorTag {
		if named[role] == nil {
			return fmt.Errorf("tag %q is missing", roleKeys[role])
		}
	}
	if len(d.otherTags) > 0 {
		if err := d.sortOtherTags(); err != nil {
			return err
		}
	}
	d.sensor = named[sensorTag]
	d.scratch = keys.AppendDevice(d.scratch[:0], named[plantTag], named[lineTag], named[deviceTag])
	if string(d.device) != string(d.scratch) {
		if err := keys.CheckNames(named[:sensorTag]...); err != nil {
			return err
		}
		if plants := d.rules.Plants; plants != nil && !plants.Allows(string(named[plantTag])) {
			d.forbidden = plants.Check(string(named[plantTag]))
			return nil
		}
		d.device = keys.Key(d.keep(d.scratch))
	}
	return nil
}

func (d *Decoder) sortOtherTags() error {
	slices.SortFunc(d.otherTags, func(a, b tag) int { return bytes.Compare(a.key, b.key) })
	for i := 1; i < len(d.otherTags); i++ {
		if bytes.Equal(d.otherTags[i-1].key, d.otherTags[i].key) {
			return fmt.Errorf("tag %.80q is repeated", d.otherTags[i].key)
		}
	}
	// Those that say how a reading arrived, or that name its device, are no part of its sensor's name.
	d.otherTags = slices.DeleteFunc(d.otherTags, func(t tag) bool {
		if !isQuality(t.key) {
			return saysHowItArrived(t.key) || t.role != otherTag
		}
		judged := d.judge(t.value)
		d.statuses, d.meaning = append(d.statuses, judged.detail), max(d.meaning, judged.meaning)
		return true
	})
	if len(d.statuses) > maxStatuses {
		return fmt.Errorf(`tag "quality" is repeated, in %d spellings`, len(d.statuses))
	}
	return nil
}

// appendSensorName names the sensor of one field. Tags that Shoal has no column
// for become part of the name, so that they never merge two sensors.
func (d *Decoder) appendSensorName(name, field []byte) []byte {
	switch {
	case d.sensor == nil:
		name = append(name, field...)
	case string(field) == "value":
		name = append(name, d.sensor...)
	default:
		name = append(append(append(name, d.sensor...), '.'), field...)
	}
	for _, t := range d.otherTags {
		name = t.appendTo(append(name, ','))
	}
	return name
}

var keyEscapes = strings.NewReplacer(",", `\,`, "=", `\=`)

// appendTo spells a tag so that it reads as no other, nor as several. It has backslashes only where it otherwise would.
func (t tag) appendTo(name []byte) []byte {
	// A token that is cut here is still too long.
	key, value := t.key[:min(len(t.key), maxTokenBytes)], t.value[:min(len(t.value), maxTokenBytes)]
	if bytes.ContainsAny(key, ",=") {
		key = []byte(keyEscapes.Replace(string(key)))
	}
	if comma := bytes.IndexByte(value, ','); comma >= 0 && bytes.IndexByte(value[comma:], '=') >= 0 {
		value = bytes.ReplaceAll(value, []byte(","), []byte(`\,`))
	}
	return append(append(append(name, key...), '='), value...)
}

func (d *Decoder) keep(name []byte) string {
	room, kept := d.reserve(len(name))
	copy(room, name)
	return kept
}

// reserve returns zeroed room for a name, and the name that it will be once that is filled. The room is never used again.
func (d *Decoder) reserve(length int) (room []byte, name string) {
	if d.nameBytes += length; cap(d.names)-len(d.names) < length {
		d.names = make([]byte, 0, max(d.namesRoom, length))
	}
	d.names = d.names[:len(d.names)+length]
	room = d.names[len(d.names)-length:]
	return room, unsafe.String(unsafe.SliceData(room), length)
}
