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
	// byLine holds the remainders of a COPY's rows that are yet to be checked. byMicros holds those of an
	// INSERT's times, by their microsecond in the minute, which no time zone changes. byTime tells apart those that share one.
	byLine           map[int32]remainder
	byMicros, byTime map[int64]remainder
	// seen holds the recent readings' sensors and times, once some time has had over six decimals.
	seen map[backend.Reading]remainder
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

// Rounded is what the texts of parameters say more exactly than their values.
type Rounded struct {
	Integers RoundedIntegers
	// Times holds the texts that may have times, if any of them HasFineTime.
	Times []string
}

// Footprint returns about how much memory it takes.
func (r Rounded) Footprint() int64 {
	size := 80 * len(r.Integers)
	for _, text := range r.Times {
		size += 16 + len(text)
	}
	return int64(size)
}

// SetRounded says what was rounded in the parameters of the statements that run until the next call.
func (s *Session) SetRounded(rounded Rounded) { s.rounded = rounded }

// noteParameters notes the integers that a statement was given apart from its own text.
func (r *roundings) noteParameters(x *execution) {
	found := roundings{integers: maps.Clone(x.session.rounded.Integers)}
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

// note looks through some text for long integers.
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
		if end-start <= exactDigits {
			continue
		}
		if isFraction := start > 0 && text[start-1] == '.'; !isFraction && (end == len(text) || !strings.ContainsRune(".eE", rune(text[end]))) {
			r.noteInteger(text[start:end])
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
func (r *roundings) noteRow(line int, time, value string, settled bool) {
	if settled && len(r.integers) > 0 {
		clear(r.integers)
	}
	if settled && len(r.byLine) > 0 {
		clear(r.byLine)
	}
	if point := strings.LastIndexByte(time, '.'); point >= len(":00") && len(time)-point > len(".000000") && time[point+len(".000000")]-'0' <= 9 {
		if _, rest, _ := splitSeconds(time[point-len(":00"):]); rest.digits != "" {
			if r.seen == nil {
				r.seen, r.byLine = map[backend.Reading]remainder{r.last: {}}, map[int32]remainder{}
			}
			r.byLine[int32(line)] = rest
		}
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
	rest := r.remainderOf(&reading)
	if first, known := r.seen[r.last]; known {
		if first != rest || rest.several {
			backend.Reject(&reading, backend.RejectedInexact, backend.TimesTooClose)
		}
		return reading, nil
	}
	if len(r.seen) >= readingsBatch {
		clear(r.seen)
	}
	r.seen[r.last] = rest
	return reading, nil
}
