package lineproto

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// decodeFields appends a reading for each field of the line.
func (d *Decoder) decodeFields(entry tokens, line int) error {
	first, status, nameBytes := len(d.batch.Readings), -1, d.names.Len()
	for {
		field, value, err := entry.NextField()
		if err != nil {
			return explainFieldError(err)
		}
		if field == nil {
			break
		}
		if len(d.batch.Readings)-first == mostReadings || d.names.Len()-nameBytes > mostNameBytes {
			return fmt.Errorf("the line has over %d fields, or over %d MiB of sensor names; send it as several lines", mostReadings, mostNameBytes>>20)
		}
		d.scratch = d.appendSensorName(d.scratch[:0], field)
		if err := keys.CheckNames(d.scratch); err != nil {
			return err
		}
		reading := backend.Reading{Device: d.device, Sensor: d.keep(d.scratch), Table: d.table.ID, Line: int32(line)}
		if value.Kind() == lineprotocol.Float {
			reading.Value = value.FloatV()
		} else {
			d.setValue(&reading, value)
		}
		if reading.Detail != nil && isQuality(field) {
			status, d.markedBad = len(d.batch.Readings), d.markedBad || quality.Unstated.IsBad(reading.Detail.Text)
		}
		if _, isText := reading.Text(); isText != d.intoText {
			if d.intoText {
				return fmt.Errorf("field %q is not a string, and table %q holds text", field, d.table.Name)
			}
			reading.Table = d.table.Text
			if reading.Table == 0 {
				d.unkept = fmt.Errorf("field %q is not kept, because table %q has no companion for text", field, d.table.Name)
				continue
			}
		}
		d.batch.Readings = append(d.batch.Readings, reading)
	}
	for i := first; d.markedBad && i < len(d.batch.Readings); i++ {
		// The quality itself stays, to say what was wrong.
		if i != status {
			backend.Reject(&d.batch.Readings[i], backend.RejectedBad, "")
		}
	}
	return nil
}

// setValue gives a reading a value that is not a float. One that storing would change is
// rejected, as text that is as near to it as text can be.
func (d *Decoder) setValue(reading *backend.Reading, value lineprotocol.Value) {
	inexact := func(text, why string) {
		reading.Detail = &backend.Detail{Text: text, IsText: true, Reject: backend.RejectedInexact, Why: why}
	}
	switch value.Kind() {
	case lineprotocol.Bool:
		if value.BoolV() {
			reading.Value = 1
		}
	case lineprotocol.Int:
		reading.Value = float64(value.IntV())
		if reading.Value >= math.MaxInt64 || int64(reading.Value) != value.IntV() {
			inexact(strconv.FormatInt(value.IntV(), 10), backend.IntegerTooLong)
		}
	case lineprotocol.Uint:
		reading.Value = float64(value.UintV())
		if reading.Value >= math.MaxUint64 || uint64(reading.Value) != value.UintV() {
			inexact(strconv.FormatUint(value.UintV(), 10), backend.IntegerTooLong)
		}
	default:
		sent := value.BytesV()
		reading.Detail = d.texts[string(sent)]
		if reading.Detail != nil {
			return
		}
		text := storable(string(sent))
		if len(sent) > backend.MaxTextBytes {
			inexact(text, backend.TextTooLong)
			return
		} else if text != string(sent) {
			inexact(text, backend.TextUnstorable)
			return
		}
		if d.texts == nil {
			d.texts = map[string]*backend.Detail{}
		}
		reading.Detail = &backend.Detail{Text: text, IsText: true}
		d.texts[text] = reading.Detail
	}
}

// storable returns text without what SQL's type cannot hold, and within the limit of its length.
func storable(text string) string {
	const replacement = "\uFFFD"
	text = strings.ReplaceAll(strings.ToValidUTF8(text, replacement), "\x00", replacement)
	if len(text) > backend.MaxTextBytes {
		return strings.ToValidUTF8(text[:backend.MaxTextBytes], "")
	}
	return text
}

func isQuality(key []byte) bool { return bytes.EqualFold(key, []byte("quality")) }
