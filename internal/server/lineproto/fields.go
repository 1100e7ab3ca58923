package lineproto

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

// decodeFields appends a reading for each field of the line.
func (d *Decoder) decodeFields(entry tokens, line int) error {
	first, quality, nameBytes := len(d.batch.Readings), -1, d.names.Len()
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
			quality, d.markedBad = len(d.batch.Readings), d.markedBad || IsBadQuality([]byte(reading.Detail.Text))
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
		if i != quality {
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

// lineTime is a line's time, with the nanoseconds that storing it drops.
type lineTime struct {
	// end is the position after the line's readings.
	end   int
	nanos int16
}

// rejectCollisions marks the readings that only their nanoseconds tell from an earlier one of
// the same sensor. They would otherwise be taken for its repeats.
func (d *Decoder) rejectCollisions() {
	if len(d.fineTimes) == 0 {
		return
	}
	readings := d.batch.Readings
	nanosOf := func(visit func(r *backend.Reading, nanos int16)) {
		fine := d.fineTimes
		for i := range readings {
			for len(fine) > 0 && fine[0].end <= i {
				fine = fine[1:]
			}
			if len(fine) > 0 && readings[fine[0].end-1].Line == readings[i].Line {
				visit(&readings[i], fine[0].nanos)
			} else {
				visit(&readings[i], 0)
			}
		}
	}
	// Few microseconds come with two remainders, and only those need their sensors compared.
	const several = -1
	byTime, shared := make(map[int64]int16, len(d.fineTimes)), false
	nanosOf(func(r *backend.Reading, nanos int16) {
		if seen, ok := byTime[r.Time]; ok && seen != nanos {
			nanos, shared = several, true
		}
		byTime[r.Time] = nanos
	})
	if !shared {
		return
	}
	first := map[backend.Reading]int16{}
	nanosOf(func(r *backend.Reading, nanos int16) {
		if byTime[r.Time] != several || r.Detail != nil && r.Detail.Reject != "" {
			return
		}
		key := backend.Reading{Device: r.Device, Sensor: r.Sensor, Time: r.Time, Table: r.Table}
		if seen, ok := first[key]; !ok {
			first[key] = nanos
		} else if seen != nanos {
			backend.Reject(r, backend.RejectedInexact, backend.TimesTooClose)
		}
	})
}
