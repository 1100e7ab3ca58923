package lineproto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"strings"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// decodeFields appends a reading for each field of the line, and then their statuses.
func (d *Decoder) decodeFields() error {
	first, own, nameBytes := len(d.batch.Readings), -1, d.nameBytes
	d.numbers, d.numbersMatter = d.numbers[:0], false
	for {
		field, value, err := d.entry.field()
		if err != nil {
			return err
		}
		if field == nil {
			break
		}
		if len(d.batch.Readings)-first == mostReadings || d.nameBytes-nameBytes > mostNameBytes {
			return fmt.Errorf("the line has over %d fields, or over %d MiB of sensor names; send it as several lines", mostReadings, mostNameBytes>>20)
		}
		d.scratch = d.appendSensorName(d.scratch[:0], field)
		if err := keys.CheckNames(d.scratch); err != nil {
			return err
		}
		reading := backend.Reading{Sensor: d.keep(d.scratch), Table: d.table.ID}
		d.fieldsEnd = d.entry.valueAt + len(value)
		isString := value[0] == '"'
		if isString {
			value = value[1 : len(value)-1]
			reading.Detail = d.text(value)
		} else if reading.Value, reading.Detail, err = parseNumber(value); err != nil {
			return d.entry.errorf("the field %.80q is %.80q: %v", field, value, err)
		} else {
			d.numbers = append(d.numbers, numberToken{d.entry.valueAt, d.fieldsEnd, len(d.batch.Readings) - first})
			d.numbersMatter = d.numbersMatter || reading.Detail != nil
		}
		// A number may be a measured quality, unless the table has said that it takes codes.
		if isQuality(field) && (isString || d.table.QualityCodes != quality.Unstated) {
			if !isString {
				value, d.numbersMatter = trimIntegerMark(value), true
			}
			judged := d.judge(value)
			if own, d.meaning = len(d.batch.Readings), max(judged.meaning, d.meaning); judged.detail.Classic != backend.NotClassic {
				reading.Detail = &backend.Detail{Text: judged.detail.Text, IsText: true, Classic: judged.detail.Classic}
			}
		}
		if _, isText := reading.Text(); isText != d.intoText {
			if d.intoText {
				return fmt.Errorf("field %.80q is not a string, and table %q holds text", field, d.table.Name)
			}
			reading.Table = d.table.Text
			if reading.Table == 0 {
				d.unkept = fmt.Errorf("field %.80q is not kept, because table %q has no companion for text", field, d.table.Name)
				if own == len(d.batch.Readings) {
					own = -1
				}
				continue
			}
		}
		d.batch.Readings = append(d.batch.Readings, reading)
	}
	if d.meaning != sound || len(d.statuses) > 0 {
		d.applyQuality(first, own)
	}
	return nil
}

// text returns the Detail of a string, which equal ones share. One that storing would change is
// rejected, as text that is as near to it as text can be.
func (d *Decoder) text(written []byte) *backend.Detail {
	sent, exact := unescape(written, `"\`, backend.MaxTextBytes)
	switch {
	case len(sent) > backend.MaxTextBytes:
		return inexact(Storable(sent, backend.MaxTextBytes), backend.TextTooLong)
	case !exact:
		return inexact(string(sent), backend.TextUnstorable)
	}
	detail := d.texts[string(sent)]
	if detail == nil {
		if d.texts == nil {
			d.texts = map[string]*backend.Detail{}
		}
		detail = &backend.Detail{Text: string(sent), IsText: true}
		d.texts[detail.Text] = detail
	}
	return detail
}

func inexact(text, why string) *backend.Detail {
	return &backend.Detail{Text: text, IsText: true, Reject: backend.RejectedInexact, Why: why}
}

var errNoValue = errors.New("a field must be a finite number, a boolean or a quoted string; NaN and Inf are not allowed")

// parseNumber reads a value that is no string. An integer that a double cannot hold is rejected, as its digits.
func parseNumber(text []byte) (number float64, rejected *backend.Detail, _ error) {
	if number, ok := shortDecimal(text); ok {
		return number, nil, nil
	}
	kind, digits := lineprotocol.Float, trimIntegerMark(text)
	switch whole := digitsOf(digits); {
	case whole >= 0 && len(digits) > 0 && len(digits) <= mostDigits:
		return float64(whole), nil, nil
	// The library would take Go's spellings, such as 1_0 and 0x1p4.
	case len(text) > maxTokenBytes || bytes.ContainsAny(text, "_xX"):
		return 0, nil, errNoValue
	case !strings.ContainsRune("-.0123456789", rune(text[0])):
		kind, digits = lineprotocol.Bool, text
	case text[len(text)-1] == 'i':
		kind = lineprotocol.Int
	case text[len(text)-1] == 'u':
		kind = lineprotocol.Uint
	}
	value, err := lineprotocol.NewValueFromBytes(kind, digits)
	exact := true
	switch {
	case errors.Is(err, lineprotocol.ErrValueOutOfRange):
		whole, isWhole := new(big.Int).SetString(string(digits), 10)
		if !isWhole || kind == lineprotocol.Float {
			return 0, nil, err
		}
		nearest, accuracy := whole.Float64()
		number, exact = nearest, accuracy == big.Exact
	case err != nil:
		return 0, nil, errNoValue
	case kind == lineprotocol.Float:
		number = value.FloatV()
	case kind == lineprotocol.Int:
		number = float64(value.IntV())
		exact = number < math.MaxInt64 && int64(number) == value.IntV()
	case kind == lineprotocol.Uint:
		number = float64(value.UintV())
		exact = number < math.MaxUint64 && uint64(number) == value.UintV()
	case value.BoolV():
		number = 1
	}
	if !exact {
		return 0, inexact(string(digits), backend.IntegerTooLong), nil
	}
	return number, nil, nil
}

func trimIntegerMark(number []byte) []byte {
	if last := len(number) - 1; number[last] == 'i' || number[last] == 'u' {
		return number[:last]
	}
	return number
}

// mostDigits is how many any double holds exactly.
const mostDigits = 15

// shortDecimal reads a number such as -12.345. Its digits and their power of ten are both
// exact as floats, so their quotient is rounded as strconv would round it.
func shortDecimal(text []byte) (value float64, ok bool) {
	negative := text[0] == '-'
	if negative {
		text = text[1:]
	}
	if len(text) == 0 || len(text) > mostDigits {
		return 0, false
	}
	digits, decimals, ok := withoutPoint(text)
	if value = block.Unscale(digits, uint8(decimals)); negative {
		value = -value
	}
	return value, ok
}

// withoutPoint reads digits that may have one point between them, and counts those after it.
func withoutPoint(text []byte) (digits int64, decimals int, ok bool) {
	if len(text) <= 8 && cap(text) >= 8 {
		// The text ends the word, behind zeros. What precedes the point then moves up over it.
		word := (binary.LittleEndian.Uint64(text[:8]) ^ ones*'0') << ((8 - len(text)) * 8 & 63)
		if points := equal(word, '.'^'0'); points != 0 {
			upToPoint := points ^ (points - 1)
			word, decimals = word&^upToPoint|word<<8&upToPoint, bits.LeadingZeros64(upToPoint)/8
		}
		return eightDigits(word), decimals, allDigits(word) && text[0] != '.' && text[len(text)-1] != '.'
	}
	point := len(text) - 1
	for i, c := range text {
		switch {
		case c-'0' <= 9:
			digits = digits*10 + int64(c-'0')
		case c == '.' && i > 0 && i < point && point == len(text)-1:
			point = i
		default:
			return 0, 0, false
		}
	}
	return digits, len(text) - 1 - point, true
}
