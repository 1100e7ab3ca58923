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
	// INSERT's times, by their microsecond in the minute, which no time zone changes.
	byLine   map[int32]remainder
	byMicros map[int64]remainder
	// seen holds the recent readings' sensors and times, once some time has had over six decimals.
	seen map[backend.Reading]remainder
	last backend.Reading
}

// RoundedIntegers maps a double to the integer that was rounded to it.
type RoundedIntegers map[float64]string

// remainder is what rounding took from a time.
type remainder struct {
	// digits are the decimals past the sixth, without trailing zeros.
	digits    string
	roundedUp bool
	// several is set if it is one of several that differ.
	several bool
}

// splitSeconds returns the rounded microseconds of the seconds that start text, as in ":07.1234567".
func splitSeconds(text string) (micros int64, _ remainder, ok bool) {
	const whole = len(":00")
	if len(text) < whole || text[0] != ':' || text[1]-'0' > 9 || text[2]-'0' > 9 || strings.HasPrefix(text[whole:], ":") {
		return 0, remainder{}, false
	}
	micros = int64((text[1]-'0')*10+text[2]-'0') * types.Second
	decimals, hasPoint := strings.CutPrefix(text[whole:], ".")
	if !hasPoint {
		return micros, remainder{}, true
	}
	decimals = decimals[:len(decimals)-len(strings.TrimLeft(decimals, "0123456789"))]
	rounded, up := types.RoundFraction(decimals)
	return micros + rounded, remainder{digits: strings.Clone(strings.TrimRight(decimals[min(timeDecimals, len(decimals)):], "0")), roundedUp: up}, true
}

// noteStatement is note for an INSERT.
func (r *roundings) noteStatement(text string) {
	if r.note(text); r.seen == nil {
		return
	}
	r.byMicros = map[int64]remainder{}
	var pacer cpu.Pacer
	for i := strings.IndexByte(text, ':'); i >= 0; i = strings.IndexByte(text, ':') {
		pacer.Step()
		micros, rest, ok := splitSeconds(text[i:])
		// Seconds come two digits after another colon.
		isSeconds := i == len("00") || rest != remainder{}
		text = text[i+1:]
		if !ok || !isSeconds {
			continue
		}
		micros %= types.Minute
		// A whole minute may also be written with no seconds.
		if other, known := r.byMicros[micros]; (known || micros == 0) && other != rest {
			rest = remainder{roundedUp: rest.roundedUp || other.roundedUp, several: true}
		}
		r.byMicros[micros] = rest
	}
}

func (r *roundings) remainderOf(reading *backend.Reading) remainder {
	if r.byMicros == nil {
		return r.byLine[reading.Line]
	}
	_, micros := types.FloorDivide(reading.Time, types.Minute)
	return r.byMicros[micros]
}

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
				r.seen = map[backend.Reading]remainder{r.last: {}}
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
