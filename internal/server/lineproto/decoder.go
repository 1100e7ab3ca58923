// Package lineproto turns InfluxDB line protocol into readings.
//
// A bad line costs only itself: every other line is decoded, and the bad one is
// reported by its number. A Decoder belongs to one goroutine at a time.
package lineproto

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

const (
	// maxReasonBytes keeps a reason short when it quotes a huge token.
	maxReasonBytes = 300
	// maxTags is more than a sensor's name has room for.
	maxTags = 1000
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
	// Malformed counts the bad lines, and FirstMalformed lists the first few.
	Malformed      int
	FirstMalformed []BadLine
	// Last says that no piece of the body follows.
	Last bool
}

// Decoder decodes bodies, and reuses its memory. The zero value is ready to use.
type Decoder struct {
	batch Batch
	// names holds the batch's device keys and sensor names in one allocation.
	names   strings.Builder
	scratch []byte
	// texts holds the batch's strings.
	texts map[string]*backend.Detail

	// What the body is decoded with.
	tables *catalog.Catalog
	clock  timestamps

	// The line being decoded. Its table and first tags may be left from the line before.
	plain plainLine
	table *catalog.Table
	tags  []tag
	// device is its device's key, and otherTags are those that join its sensors' names.
	device    keys.Key
	sensor    []byte
	otherTags []tag
	// intoText says that its table holds text, and markedBad that its quality is bad.
	intoText, markedBad bool
	// unkept says why one of its fields is left out.
	unkept error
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

// Decode decodes body. A line with no timestamp gets now, in Unix microseconds.
// The batch is valid until the next call.
func (d *Decoder) Decode(body []byte, precision Precision, tables *catalog.Catalog, now int64) *Batch {
	d.begin(len(body), precision, tables, now)
	d.decodeLines(trimByteOrderMark(body), goOn)
	d.batch.Last = true
	return &d.batch
}

func (d *Decoder) begin(bodyBytes int, precision Precision, tables *catalog.Catalog, now int64) {
	d.batch = Batch{Readings: d.batch.Readings[:0]}
	d.tables, d.clock, d.table, d.device = tables, newTimestamps(precision, now), nil, ""
	d.texts = nil
	d.plain.forget()
	d.names.Reset()
	d.names.Grow(bodyBytes / 4)
}

func goOn(int, int) bool { return true }

func trimByteOrderMark(body []byte) []byte { return bytes.TrimPrefix(body, []byte("\ufeff")) }

// decodeLines calls next after each line, with its offset and number. It stops if that returns
// false, and reports whether it came to the end.
func (d *Decoder) decodeLines(body []byte, next func(offset, number int) bool) bool {
	if isPlain(body) {
		return d.decodePlain(body, next)
	}
	return d.decodeAny(body, next)
}

func (d *Decoder) decodePlain(body []byte, next func(offset, number int) bool) bool {
	offset, number := 0, 0
	for line := range bytes.Lines(body) {
		number++
		d.decodePlainLine(line, number)
		if !next(offset, number) {
			return false
		}
		offset += len(line)
	}
	return true
}

func (d *Decoder) decodePlainLine(line []byte, number int) {
	text := bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
	if len(text) > 0 && d.decodeEntry(&d.plain, d.plain.start(text), number) != nil {
		d.plain.forget()
		d.decodeFirstEntry(line, number)
	}
}

// decodeFirstEntry leaves a line to the library.
func (d *Decoder) decodeFirstEntry(text []byte, number int) {
	if entry := (copiedTokens{Decoder: lineprotocol.NewDecoderWithBytes(text), rest: text}); entry.Next() {
		if err := d.decodeEntry(&entry, 0, number); err != nil {
			d.reportMalformed(number, err)
		}
	}
}

func (d *Decoder) decodeAny(body []byte, next func(offset, number int) bool) bool {
	feed := &lineFeed{rest: body}
	entries := &copiedTokens{Decoder: lineprotocol.NewDecoder(feed)}
	for entries.Next() {
		afterFirstLine := *feed
		entries.rest, entries.pastTags = body[len(body)-feed.restAtLine:], false
		err := d.decodeEntry(entries, 0, feed.line)
		if err != nil {
			d.reportMalformed(afterFirstLine.line, err)
			if !isSyntaxError(err) {
				// Next would skip the rest of the entry, and hide an unclosed quote in it.
				_, err = entries.TimeBytes()
			}
		}
		if !next(len(body)-afterFirstLine.restAtLine, afterFirstLine.line) {
			return false
		}
		if isSyntaxError(err) && feed.line > afterFirstLine.line {
			// An unclosed quote swallowed later lines. Give them their own turn.
			*feed = afterFirstLine
			if feed.midLine {
				_, feed.rest, _ = bytes.Cut(feed.rest, []byte("\n"))
				feed.midLine = false
			}
			entries.Decoder = lineprotocol.NewDecoder(feed)
		}
	}
	return true
}

func isSyntaxError(err error) bool {
	_, is := errors.AsType[*lineprotocol.DecodeError](err)
	return is
}

func (d *Decoder) reportMalformed(line int, err error) {
	d.batch.Malformed++
	if len(d.batch.FirstMalformed) == backend.MaxListedLines {
		return
	}
	reason := err.Error()
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
		reason = fmt.Sprintf("column %d: %v", syntax.Column, syntax.Err)
	}
	if len(reason) > maxReasonBytes {
		reason = strings.ToValidUTF8(reason[:maxReasonBytes], "") + "..."
	}
	d.batch.FirstMalformed = append(d.batch.FirstMalformed, BadLine{Line: line, Reason: reason})
}

// decodeEntry appends one line's readings, or none of them. Its first repeated tokens are
// those of the line before, and entry is past them.
func (d *Decoder) decodeEntry(entry tokens, repeated, line int) error {
	d.tags = d.tags[:max(repeated-1, 0)]
	if repeated == 0 {
		if err := d.decodeTable(entry); err != nil {
			return err
		}
	}
	if err := d.decodeTags(entry); err != nil {
		return err
	}
	if err := d.readTags(); err != nil {
		return err
	}
	first := len(d.batch.Readings)
	err := d.decodeFields(entry, line)
	at := d.clock.now
	if err == nil {
		var text []byte
		text, err = entry.TimeBytes()
		if text != nil {
			at, err = d.clock.parse(text)
		}
	}
	if err != nil {
		d.batch.Readings = d.batch.Readings[:first]
		return err
	}
	for i := first; i < len(d.batch.Readings); i++ {
		d.batch.Readings[i].Time = at
	}
	if d.unkept != nil {
		d.reportMalformed(line, d.unkept)
	}
	return nil
}

func (d *Decoder) decodeTable(entry tokens) error {
	name, err := entry.Measurement()
	if err != nil || d.table != nil && d.table.Name == string(name) {
		return err
	}
	table := d.tables.Tables[string(name)]
	switch {
	case table == nil:
		return fmt.Errorf("no table is named %q; use the measurement \"readings\", or create a table like it", name)
	case table.Kind != catalog.SeriesTable:
		return fmt.Errorf("table %q does not hold readings; write to it with SQL", name)
	}
	d.table, d.intoText = table, table.HoldsText()
	return nil
}

func (d *Decoder) decodeTags(entry tokens) error {
	for {
		key, value, err := entry.NextTag()
		if err != nil {
			return d.explainTagError(err)
		}
		if key == nil {
			return nil
		}
		if len(d.tags) == maxTags {
			return fmt.Errorf("the line has over %d tags", maxTags)
		}
		role := plantTag
		for role < otherTag && roleKeys[role] != string(key) {
			role++
		}
		d.tags = append(d.tags, tag{key, value, role})
	}
}

// explainTagError names the usual cause of a tag that runs on into the fields.
func (d *Decoder) explainTagError(err error) error {
	ranOn := func(t tag) bool { return bytes.ContainsAny(t.key, " ,") || bytes.ContainsAny(t.value, " ,") }
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok && slices.ContainsFunc(d.tags, ranOn) {
		syntax.Err = fmt.Errorf("%w (a trailing backslash escapes the comma or space after a tag)", syntax.Err)
	}
	return err
}

// readTags finds the line's device, and the parts of its sensors' names.
func (d *Decoder) readTags() error {
	var named [otherTag][]byte
	d.otherTags, d.markedBad, d.unkept = d.otherTags[:0], false, nil
	for i := range d.tags {
		switch t := &d.tags[i]; {
		case t.role == otherTag:
			d.otherTags = append(d.otherTags, *t)
		case named[t.role] != nil:
			return fmt.Errorf("tag %q is repeated", t.key)
		default:
			named[t.role] = t.value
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
		d.device = keys.Key(d.keep(d.scratch))
	}
	return nil
}

func (d *Decoder) sortOtherTags() error {
	slices.SortFunc(d.otherTags, func(a, b tag) int { return bytes.Compare(a.key, b.key) })
	for i := 1; i < len(d.otherTags); i++ {
		if bytes.Equal(d.otherTags[i-1].key, d.otherTags[i].key) {
			return fmt.Errorf("tag %q is repeated", d.otherTags[i].key)
		}
	}
	d.markedBad = slices.ContainsFunc(d.otherTags, func(t tag) bool { return isQuality(t.key) && quality.Unstated.IsBad(string(t.value)) })
	d.otherTags = slices.DeleteFunc(d.otherTags, tag.describesDelivery)
	return nil
}

// describesDelivery reports whether a tag says how a reading arrived, and so is
// no part of which sensor took it.
func (t tag) describesDelivery() bool {
	return string(t.key) == "host" || isQuality(t.key)
}

// explainFieldError says what the library's "unrecognized type" means.
func explainFieldError(err error) error {
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok && strings.Contains(err.Error(), "unrecognized type") {
		syntax.Err = errors.New("a field must be a finite number, a boolean or a quoted string; NaN and Inf are not allowed")
	}
	return err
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
		name = append(append(name, ','), t.key...)
		name = append(append(name, '='), t.value...)
	}
	return name
}

func (d *Decoder) keep(name []byte) string {
	d.names.Write(name)
	return d.names.String()[d.names.Len()-len(name):]
}

// copiedTokens is the library's Decoder, with tags that last until the next line. It reuses
// its own buffer within a line.
type copiedTokens struct {
	*lineprotocol.Decoder
	text []byte
	// rest is the body from the line's start, and once pastTags is set, from the end of its last string.
	rest     []byte
	pastTags bool
}

func (c *copiedTokens) Measurement() ([]byte, error) {
	c.text = c.text[:0]
	return c.Decoder.Measurement()
}

func (c *copiedTokens) NextTag() (key, value []byte, err error) {
	key, value, err = c.Decoder.NextTag()
	if key == nil {
		return nil, nil, err
	}
	start := len(c.text)
	c.text = append(append(c.text, key...), value...)
	return c.text[start : start+len(key)], c.text[start+len(key):], err
}

// lineFeed hands the library one line at a time. The library reads no further
// than it must, so line is the number of the line that it is on.
type lineFeed struct {
	rest    []byte
	line    int
	midLine bool
	// restAtLine is the length that rest had at the start of that line.
	restAtLine int
}

func (f *lineFeed) Read(into []byte) (int, error) {
	if len(f.rest) == 0 {
		return 0, io.EOF
	}
	if !f.midLine {
		f.line, f.restAtLine = f.line+1, len(f.rest)
	}
	chunk := f.rest[:min(len(into), len(f.rest))]
	end := bytes.IndexByte(chunk, '\n')
	f.midLine = end < 0
	if !f.midLine {
		chunk = chunk[:end+1]
	}
	f.rest = f.rest[len(chunk):]
	return copy(into, chunk), nil
}
