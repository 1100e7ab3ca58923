package sql

import (
	"maps"
	"math"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// roundings remembers what a statement's text says more exactly than readings can hold. The
// types round as PostgreSQL's do, so only the text can tell.
type roundings struct {
	integers RoundedIntegers
	// insert is the statement whose parameters have yet to be looked at. Few values are large enough to need that.
	insert *execution
	// ofDoubles says that the text may be a driver's print of doubles, in which the fewest digits are padded with zeros.
	ofDoubles bool
	// seen holds the recent readings' sensors and times, once some time has had over six decimals.
	seen map[backend.Reading]bool
	last backend.Reading
}

// RoundedIntegers maps a double to the integer that was rounded to it.
type RoundedIntegers map[float64]string

const (
	exactDigits  = 15
	timeDecimals = 6
	// Below exactIntegers, a double holds every integer.
	exactIntegers = 1 << 53
)

// NoteParameter looks through a parameter's text, if parsing it as its type rounds integers.
func (r *RoundedIntegers) NoteParameter(t types.Type, text string) {
	if len(text) > exactDigits && (t == types.Float8 || t == types.Float8.Array()) {
		found := roundings{integers: *r, ofDoubles: true}
		found.note(text)
		*r = found.integers
	}
}

// Footprint returns about how much memory it takes.
func (r RoundedIntegers) Footprint() int64 { return 80 * int64(len(r)) }

// SetRounded says what was rounded in the parameters of the statements that run until the next call.
func (s *Session) SetRounded(integers RoundedIntegers) { s.rounded = integers }

// noteParameters notes the integers that a statement was given apart from its own text.
func (r *roundings) noteParameters(x *execution) {
	found := roundings{integers: maps.Clone(x.session.rounded)}
	found.note(x.executeText)
	found.noteValues(x.parameters)
	if r.integers == nil {
		r.integers = found.integers
	} else {
		maps.Copy(r.integers, found.integers)
	}
}

func (r *roundings) noteValues(values []types.Value) {
	var pacer cpu.Pacer
	for _, v := range values {
		pacer.Step()
		switch v.Kind() {
		case types.KindInt, types.KindNumeric:
			r.note(v.String())
		case types.KindText:
			r.note(v.Text())
		case types.KindArray:
			for elements := range v.Chunks(readingsPerYield) {
				r.noteValues(elements)
			}
		default:
		}
	}
}

// note looks through some text for long integers, and for seconds with too many decimals.
func (r *roundings) note(text string) {
	const stepBytes = 1 << 10
	var pacer cpu.Pacer
	for start, end := 0, 0; start < len(text); start = end + 1 {
		for end = start; end < len(text) && text[end]-'0' <= 9; {
			end++
		}
		if start/stepBytes != (end+1)/stepBytes {
			pacer.Step()
		}
		if end-start <= timeDecimals {
			continue
		}
		digits, isFraction := text[start:end], start > 0 && text[start-1] == '.'
		switch {
		case isFraction && start >= len(":00.") && text[start-len(":00.")] == ':':
			if r.seen == nil && strings.Trim(digits[timeDecimals:], "0") != "" {
				r.seen = map[backend.Reading]bool{r.last: true}
			}
		case !isFraction && len(digits) > exactDigits && (end == len(text) || !strings.ContainsRune(".eE", rune(text[end]))):
			r.noteInteger(digits)
		}
	}
}

// noteInteger leaves alone one that is too long for 64 bits, which is no count or serial number.
func (r *roundings) noteInteger(digits string) {
	integer, err := strconv.ParseUint(digits, 10, 64)
	if r.ofDoubles && strconv.FormatFloat(float64(integer), 'f', -1, 64) == digits {
		return
	}
	if rounded := float64(integer); err == nil && strconv.FormatFloat(rounded, 'f', 0, 64) != strconv.FormatUint(integer, 10) {
		if r.integers == nil {
			r.integers = RoundedIntegers{}
		}
		r.integers[rounded] = strings.Clone(digits)
	}
}

// noteRow is note for two fields of a COPY. settled says that all earlier rows have been checked.
func (r *roundings) noteRow(time, value string, settled bool) {
	if settled && len(r.integers) > 0 {
		clear(r.integers)
	}
	if r.seen == nil && len(time) > len("2006-01-02 15:04:05.000000") {
		r.note(time[strings.IndexByte(time, ':')+1:])
	}
	if len(value) > exactDigits {
		r.note(value)
	}
}

// check refuses a reading whose value was rounded, and marks one that rounding may have merged
// with an earlier one.
func (r *roundings) check(reading backend.Reading) (backend.Reading, error) {
	size := math.Abs(reading.Value)
	if r.insert != nil && size >= exactIntegers {
		r.noteParameters(r.insert)
		r.insert = nil
	}
	if digits, rounded := r.integers[size]; rounded {
		err := sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "the value %s cannot be stored exactly, because %s", digits, backend.IntegerTooLong)
		err.Hint = "Save it as a text reading, or write it with a decimal point to have it rounded."
		return reading, err
	}
	r.last = backend.Reading{Device: reading.Device, Sensor: reading.Sensor, Time: reading.Time}
	if r.seen == nil {
		return reading, nil
	}
	if r.seen[r.last] {
		backend.Reject(&reading, backend.RejectedInexact, backend.TimesTooClose)
	} else if len(r.seen) >= readingsBatch {
		clear(r.seen)
	}
	r.seen[r.last] = true
	return reading, nil
}
