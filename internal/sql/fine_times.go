package sql

import (
	"iter"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/types"
)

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

// secondsIn yields the seconds of the times in a text, as microseconds of their minute.
func secondsIn(text string) iter.Seq2[int64, remainder] {
	return func(yield func(int64, remainder) bool) {
		var pacer cpu.Pacer
		for i := strings.IndexByte(text, ':'); i >= 0; i = strings.IndexByte(text, ':') {
			pacer.Step()
			micros, rest, ok := splitSeconds(text[i:])
			// Seconds come two digits after another colon.
			if ok && (i == len("00") || rest != remainder{}) && !yield(micros%types.Minute, rest) {
				return
			}
			text = text[i+1:]
		}
	}
}

// HasFineTime reports whether a text has seconds that are no whole number of microseconds.
func HasFineTime(text string) bool {
	var pacer cpu.Pacer
	for i := strings.IndexByte(text, ':'); i >= 0; i = strings.IndexByte(text, ':') {
		pacer.Step()
		if seventh := i + len(":00.000000"); seventh < len(text) && text[i+len(":00")] == '.' && text[seventh]-'0' <= 9 {
			if _, rest, _ := splitSeconds(text[i:]); rest.digits != "" {
				return true
			}
		}
		text = text[i+1:]
	}
	return false
}

// joinRemainder records a remainder. unseen says that the key may also have a time with none.
func joinRemainder(remainders map[int64]remainder, key int64, rest remainder, unseen bool) (several bool) {
	if other, known := remainders[key]; (known || unseen) && other != rest {
		rest = remainder{roundedUp: rest.roundedUp || other.roundedUp, several: true}
	}
	remainders[key] = rest
	return rest.several
}

// noteStatement looks through the text of an INSERT, and through the times of its parameters.
func (r *roundings) noteStatement(x *execution) {
	r.note(x.source.Text)
	if len(x.session.rounded.Times) == 0 && !HasFineTime(x.source.Text) && !HasFineTime(x.executeText) {
		return
	}
	texts := slices.Concat([]string{x.source.Text, x.executeText}, x.session.rounded.Times)
	r.seen, r.byMicros = map[backend.Reading]remainder{}, map[int64]remainder{}
	shared := false
	for _, text := range texts {
		for micros, rest := range secondsIn(text) {
			// A whole minute may also be written with no seconds.
			shared = joinRemainder(r.byMicros, micros, rest, micros == 0) || shared
		}
	}
	if shared {
		r.tellApart(texts, x.session.Zone())
	}
}

// tellApart reads in full the times that share their microsecond of a minute with different ones.
// Where one of them is no timestamp by itself, they all stay in doubt.
func (r *roundings) tellApart(texts []string, zone *types.Zone) {
	const longestTime = 100
	r.byTime = map[int64]remainder{}
	inDoubt := map[int64]bool{}
	var pacer cpu.Pacer
	for _, text := range texts {
		for literal := range strings.FieldsFuncSeq(text, func(c rune) bool { return strings.ContainsRune(`'"{},$`, c) }) {
			pacer.Step()
			var micros int64
			var rest remainder
			for micros, rest = range secondsIn(literal) {
				inDoubt[micros] = inDoubt[micros] || len(literal) > longestTime
			}
			if !r.byMicros[micros].several || len(literal) > longestTime || !strings.ContainsAny(literal, "0123456789") {
				continue
			}
			if at, err := types.ParseText(types.Timestamptz, literal, zone); err == nil {
				joinRemainder(r.byTime, at.Int(), rest, false)
				continue
			}
			for micros := range secondsIn(literal) {
				inDoubt[micros] = true
			}
		}
	}
	for at := range r.byTime {
		if _, micros := types.FloorDivide(at, types.Minute); inDoubt[micros] {
			delete(r.byTime, at)
		}
	}
}

func (r *roundings) remainderOf(reading *backend.Reading) remainder {
	if r.byMicros == nil {
		return r.byLine[reading.Line]
	}
	if rest, known := r.byTime[reading.Time]; known {
		return rest
	}
	_, micros := types.FloorDivide(reading.Time, types.Minute)
	return r.byMicros[micros]
}
