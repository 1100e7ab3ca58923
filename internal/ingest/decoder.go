// Package ingest turns InfluxDB line protocol into readings.
//
// A bad line costs only itself: every other line is decoded, and the bad one is
// reported by its number. A Decoder belongs to one goroutine at a time.
package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
	"shoal/internal/keys"
)

// MaxListedLines is how many bad lines a report names. The rest are only counted.
const MaxListedLines = 10

// maxReasonBytes keeps a reason short when it quotes a huge token.
const maxReasonBytes = 300

// BadLine is a line that was not saved in full, and why.
type BadLine struct {
	Line   int    `json:"line"`
	Reason string `json:"reason"`
}

// Batch is a decoded body.
type Batch struct {
	Readings []cluster.Reading
	// Malformed counts the bad lines, and FirstMalformed lists the first few.
	Malformed      int
	FirstMalformed []BadLine
}

// Decoder decodes bodies, and reuses its memory. The zero value is ready to use.
type Decoder struct {
	batch Batch
	// names holds the batch's device keys and sensor names in one allocation.
	names   strings.Builder
	scratch []byte

	// The line being decoded.
	plain               plainLine
	table               *catalog.Table
	plant, line, device []byte
	sensor              []byte
	otherTags           []tag
}

type tag struct{ key, value []byte }

// Decode decodes body. A line with no timestamp gets now, in Unix microseconds.
// The batch is valid until the next call.
func (d *Decoder) Decode(body []byte, precision Precision, tables *catalog.Catalog, now int64) *Batch {
	d.batch = Batch{Readings: d.batch.Readings[:0]}
	d.table = nil
	d.names.Reset()
	d.names.Grow(len(body) / 3)

	if body = bytes.TrimPrefix(body, []byte("\ufeff")); isPlain(body) {
		d.decodePlain(body, precision, tables, now)
	} else {
		d.decodeAny(body, precision, tables, now)
	}
	return &d.batch
}

func (d *Decoder) decodePlain(body []byte, precision Precision, tables *catalog.Catalog, now int64) {
	number := 0
	for line := range bytes.Lines(body) {
		number++
		d.plain = plainLine{rest: bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))}
		if len(d.plain.rest) == 0 || d.decodeEntry(&d.plain, number, precision, tables, now) == nil {
			continue
		}
		if entry := lineprotocol.NewDecoderWithBytes(line); entry.Next() {
			if err := d.decodeEntry(entry, number, precision, tables, now); err != nil {
				d.reportMalformed(number, err)
			}
		}
	}
}

func (d *Decoder) decodeAny(body []byte, precision Precision, tables *catalog.Catalog, now int64) {
	feed := &lineFeed{rest: body}
	entries := lineprotocol.NewDecoder(feed)
	for entries.Next() {
		afterFirstLine := *feed
		err := d.decodeEntry(entries, feed.line, precision, tables, now)
		if err == nil {
			continue
		}
		d.reportMalformed(afterFirstLine.line, err)
		if _, syntax := errors.AsType[*lineprotocol.DecodeError](err); syntax && feed.line > afterFirstLine.line {
			// An unclosed quote swallowed later lines. Give them their own turn.
			*feed = afterFirstLine
			if feed.midLine {
				_, feed.rest, _ = bytes.Cut(feed.rest, []byte("\n"))
				feed.midLine = false
			}
			entries = lineprotocol.NewDecoder(feed)
		}
	}
}

func (d *Decoder) reportMalformed(line int, err error) {
	d.batch.Malformed++
	if len(d.batch.FirstMalformed) == MaxListedLines {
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

// decodeEntry appends one line's readings, or none of them.
func (d *Decoder) decodeEntry(entry tokens, line int, precision Precision, tables *catalog.Catalog, now int64) error {
	if err := d.decodeTable(entry, tables); err != nil {
		return err
	}
	if err := d.decodeTags(entry); err != nil {
		return err
	}
	first := len(d.batch.Readings)
	err := d.decodeFields(entry, line)
	at := now
	if err == nil {
		var text []byte
		if text, err = entry.TimeBytes(); text != nil {
			at, err = precision.parseTimestamp(text, now)
		}
	}
	if err != nil {
		d.batch.Readings = d.batch.Readings[:first]
		return err
	}
	for i := first; i < len(d.batch.Readings); i++ {
		d.batch.Readings[i].Time = at
	}
	return nil
}

func (d *Decoder) decodeTable(entry tokens, tables *catalog.Catalog) error {
	name, err := entry.Measurement()
	if err != nil || d.table != nil && d.table.Name == string(name) {
		return err
	}
	table := tables.Tables[string(name)]
	switch {
	case table == nil:
		return fmt.Errorf("no table is named %q; use the measurement \"readings\", or create a table like it", name)
	case table.Kind != catalog.SeriesTable:
		return fmt.Errorf("table %q does not hold readings; write to it with SQL", name)
	}
	d.table = table
	return nil
}

func (d *Decoder) decodeTags(entry tokens) error {
	d.plant, d.line, d.device, d.sensor, d.otherTags = nil, nil, nil, nil, d.otherTags[:0]
	// The library reuses its buffer within a line, so the tags are copied out.
	d.scratch = d.scratch[:0]
	for {
		key, value, err := entry.NextTag()
		if err != nil {
			return explainTagError(err, d.scratch)
		}
		if key == nil {
			return d.checkTags()
		}
		var slot *[]byte
		switch string(key) {
		case "plant":
			slot = &d.plant
		case "line":
			slot = &d.line
		case "device":
			slot = &d.device
		case "sensor":
			slot = &d.sensor
		default:
			d.otherTags = append(d.otherTags, tag{key: d.copyOut(key), value: d.copyOut(value)})
			continue
		}
		if *slot != nil {
			return fmt.Errorf("tag %q is repeated", key)
		}
		*slot = d.copyOut(value)
	}
}

// explainTagError names the usual cause of a tag that runs on into the fields.
func explainTagError(err error, tagsSoFar []byte) error {
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok && bytes.ContainsAny(tagsSoFar, " ,") {
		syntax.Err = fmt.Errorf("%w (a trailing backslash escapes the comma or space after a tag)", syntax.Err)
	}
	return err
}

func (d *Decoder) copyOut(text []byte) []byte {
	d.scratch = append(d.scratch, text...)
	return d.scratch[len(d.scratch)-len(text):]
}

func (d *Decoder) checkTags() error {
	switch {
	case d.plant == nil:
		return errors.New(`tag "plant" is missing`)
	case d.line == nil:
		return errors.New(`tag "line" is missing`)
	case d.device == nil:
		return errors.New(`tag "device" is missing`)
	}
	slices.SortFunc(d.otherTags, func(a, b tag) int { return bytes.Compare(a.key, b.key) })
	for i := 1; i < len(d.otherTags); i++ {
		if bytes.Equal(d.otherTags[i-1].key, d.otherTags[i].key) {
			return fmt.Errorf("tag %q is repeated", d.otherTags[i].key)
		}
	}
	d.otherTags = slices.DeleteFunc(d.otherTags, tag.describesDelivery)
	return keys.CheckNames(d.plant, d.line, d.device)
}

// describesDelivery reports whether a tag says how a reading arrived, and so is
// no part of which sensor took it.
func (t tag) describesDelivery() bool {
	return string(t.key) == "host" || bytes.EqualFold(t.key, []byte("quality"))
}

func (d *Decoder) decodeFields(entry tokens, line int) error {
	var buffer [256]byte
	device := keys.Key(d.keep(keys.AppendDevice(buffer[:0], d.plant, d.line, d.device)))
	first := len(d.batch.Readings)
	for {
		field, value, err := entry.NextField()
		if err != nil {
			return explainFieldError(err)
		}
		if field == nil {
			break
		}
		number, ok := asNumber(value)
		if !ok && string(field) == "value" {
			return errors.New(`field "value" is a string where a number belongs`)
		}
		if !ok {
			continue
		}
		sensor := d.appendSensorName(buffer[:0], field)
		if err := keys.CheckNames(sensor); err != nil {
			return err
		}
		d.batch.Readings = append(d.batch.Readings, cluster.Reading{
			Device: device, Sensor: d.keep(sensor), Value: number, Table: d.table.ID, Line: int32(line),
		})
	}
	if len(d.batch.Readings) == first {
		return errors.New("every field is a string, where a number or a boolean belongs")
	}
	return nil
}

// explainFieldError says what the library's "unrecognized type" means.
func explainFieldError(err error) error {
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok && strings.Contains(err.Error(), "unrecognized type") {
		syntax.Err = errors.New("a field must be a finite number, a boolean or a quoted string; NaN and Inf are not allowed")
	}
	return err
}

func asNumber(value lineprotocol.Value) (float64, bool) {
	switch value.Kind() {
	case lineprotocol.Float:
		return value.FloatV(), true
	case lineprotocol.Int:
		return float64(value.IntV()), true
	case lineprotocol.Uint:
		return float64(value.UintV()), true
	case lineprotocol.Bool:
		if value.BoolV() {
			return 1, true
		}
		return 0, true
	default:
		return 0, false
	}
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

// lineFeed hands the library one line at a time. The library reads no further
// than it must, so line is the number of the line that it is on.
type lineFeed struct {
	rest    []byte
	line    int
	midLine bool
}

func (f *lineFeed) Read(into []byte) (int, error) {
	if len(f.rest) == 0 {
		return 0, io.EOF
	}
	if !f.midLine {
		f.line++
	}
	chunk := f.rest[:min(len(into), len(f.rest))]
	end := bytes.IndexByte(chunk, '\n')
	if f.midLine = end < 0; !f.midLine {
		chunk = chunk[:end+1]
	}
	f.rest = f.rest[len(chunk):]
	return copy(into, chunk), nil
}
