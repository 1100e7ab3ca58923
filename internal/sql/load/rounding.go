package load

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

// roundings remembers the integers in a statement's text that a double cannot hold. The
// types round as PostgreSQL's do, so only the text can tell.
type roundings struct {
	integers RoundedIntegers
	// insert is the source that has yet to be looked at. Few values are large enough to need that.
	insert *Source
	// ofDoubles says that the text may be a driver's print of doubles, in which the fewest digits are padded with zeros.
	ofDoubles bool
}

// Source is all that an INSERT can have its integers from.
type Source struct {
	Texts      [2]string
	Parameters []types.Value
	Rounded    RoundedIntegers
}

// RoundedIntegers maps a double to the integer that was rounded to it.
type RoundedIntegers map[float64]string

const (
	exactDigits = 15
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

// noteSource notes the integers in a statement and in its parameters.
func (r *roundings) noteSource(source *Source) {
	r.integers = maps.Clone(source.Rounded)
	for _, text := range source.Texts {
		r.note(text)
	}
	r.noteValues(source.Parameters)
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

// noteField is note for a value in a COPY. settled says that all earlier rows have been checked.
func (r *roundings) noteField(value string, settled bool) {
	if settled && len(r.integers) > 0 {
		clear(r.integers)
	}
	if len(value) > exactDigits {
		r.note(value)
	}
}

// check refuses a value that was rounded.
func (r *roundings) check(value float64) error {
	size := math.Abs(value)
	if size < exactIntegers {
		return nil
	}
	if r.insert != nil {
		r.noteSource(r.insert)
		r.insert = nil
	}
	digits, rounded := r.integers[size]
	if !rounded {
		return nil
	}
	err := sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "the value %s cannot be stored exactly, because %s", digits, backend.IntegerTooLong)
	err.Hint = "Save it as a text reading, or write it with a decimal point to have it rounded."
	return err
}
