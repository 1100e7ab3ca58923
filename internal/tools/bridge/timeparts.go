package bridge

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/types"
)

// A time that names no zone may have further parts under keys of their own. The zone of its object, or of the nearest around that, is used.
// Any other zone puts the time in doubt, and so does an AM or a PM that would change it.

// timePart is a member that may be one. Its key is empty if there is none.
type timePart struct {
	key   string
	value gjson.Result
}

// meridiem is a key that has AM or PM.
type meridiem struct {
	timePart
	isPM bool
}

// enclosing is a message or an object that is being read. part is valid once isSearched.
type enclosing struct {
	value      gjson.Result
	part       timePart
	isSearched bool
}

// findPart searches an object's members and those of some levels below for a zone, and notes each AM and PM.
func (f *JSONFormat) findPart(in gjson.Result, levels int) (found timePart) {
	in.ForEach(func(key, value gjson.Result) bool {
		next := timePart{key: key.Str, value: value}
		switch w := f.wordOf(key.Str); {
		case w.isSensor || w.role == ignoredKey || value.Type == gjson.Null:
			return true
		case value.Type == gjson.JSON && !w.headsZones:
			if next = (timePart{}); levels > 1 {
				next = f.findPart(value, levels-1)
			}
		case vocabulary.IsMeridiem(value.Str):
			f.noteMeridiem(meridiem{next, vocabulary.IsPM(value.Str)})
			return true
		case !w.headsZones && !vocabulary.IsZone(value.Str), value.Type == gjson.Number && f.measuresUnder(key.Str, value.Num):
			return true
		}
		if found.key == "" {
			found = next
		}
		return true
	})
	return found
}

// noteMeridiem keeps the first few keys for each of the two.
func (f *JSONFormat) noteMeridiem(m meridiem) {
	alike := 0
	for _, other := range f.meridiems {
		if other.isPM == m.isPM {
			if alike++; other.key == m.key || alike == mostLabels {
				return
			}
		}
	}
	f.meridiems = append(f.meridiems, m)
}

// changingMeridiem returns one of the message's that would make another time of a local one, or nil. A key that has stood beside
// an hour which no clock of twelve shows, as a shift's does, is no part of its sender's times. Some such clocks show 0, as Japan's do.
func (f *JSONFormat) changingMeridiem(local int64) *meridiem {
	const noon = 12
	hour := time.UnixMicro(local).UTC().Hour()
	for i, m := range f.meridiems {
		isApart := mix(mix(hashNames(f.Table, &f.m.Source.names), xxhash.Sum64String(m.key)), noon)
		if hour > noon {
			f.Memory.note(isApart)
		} else if m.isPM != (hour == noon) && !f.Memory.knows(isApart) {
			return &f.meridiems[i]
		}
	}
	return nil
}

// measuresUnder reports whether a key such as "tz" has had a number that is no offset in any unit, as a torque's is.
func (f *JSONFormat) measuresUnder(key string, number float64) bool {
	const quartersPerHour = 4
	wasMeasured := mix(xxhash.Sum64String(f.Table), xxhash.Sum64String(key))
	if quarters := number * quartersPerHour; quarters != math.Trunc(quarters) {
		f.Memory.note(wasMeasured)
	}
	return f.Memory.knows(wasMeasured)
}

func (f *JSONFormat) partIn(e *enclosing, levels int) timePart {
	if !e.isSearched {
		e.part, e.isSearched = f.findPart(e.value, levels), true
	}
	return e.part
}

// zoneAt returns that of a local time, in microseconds, which stands at some depth of the message.
func (f *JSONFormat) zoneAt(depth int, local int64) (*types.Zone, error) {
	stray := f.partIn(&f.whole, MaxDepth)
	if m := f.changingMeridiem(local); m != nil {
		return nil, m.errMayBePart()
	}
	for ; stray.key != "" && depth > 0; depth-- {
		if e := &f.enclosing[depth]; e.value.IsObject() && f.partIn(e, 1).key != "" {
			if zone := e.part.zone(); zone != nil {
				return zone, nil
			}
			stray = e.part
			break
		}
	}
	switch {
	case stray.key != "" && !stray.agreesWith(f.Zone, local):
		return nil, stray.errMayBePart()
	case f.Zone == nil:
		return nil, errors.New("nothing else does; give --time-zone")
	}
	return f.Zone, nil
}

func (p timePart) errMayBePart() error {
	return fmt.Errorf("the key %.100[1]q is %.100[2]s, and may be a part of it; send the time with its offset, or give --sensor-keys %.100[1]s", p.key, p.value.Raw)
}

// zone returns nil unless the part can mean only one. A bare number has no unit, and countries share abbreviations.
func (p timePart) zone() *types.Zone {
	name := p.value.Str
	if offset := strings.TrimPrefix(strings.TrimPrefix(name, "UTC"), "GMT"); name != "" && (offset == "" || name == "Z") {
		return types.FixedZone(0)
	} else if strings.HasPrefix(offset, "+") || strings.HasPrefix(offset, "-") {
		name = offset
	} else if !strings.Contains(name, "/") {
		return nil
	}
	zone, _ := types.ParseZone(name) // It is nil after an error.
	return zone
}

func (p timePart) agreesWith(given *types.Zone, local int64) bool {
	if given == nil {
		return false
	}
	at, _ := given.FromLocal(local)
	own := p.zone()
	return p.value.Str == given.Abbreviation(at) || own != nil && own.Offset(at) == given.Offset(at)
}

// A key may itself be a time, as in {"2024-03-13T10:00:00Z": {"temp": 21.5}}.
//
// A key is one only as a whole: "00:11:22:33:44:55" is an address, and "2024-03-13_oven" a name.
var wholeClock, afterDate = regexp.MustCompile(`^\d\d?:\d\d(:\d\d(\.\d+)?)?( ?[AP]M|Z)?$`), regexp.MustCompile(`^[-+\d\s:.,/)TZAPM]*$`)

// mayBeMoment is the test of a key that does not depend on when it comes.
func mayBeMoment(key string) bool {
	const leastDigits = 10
	isDate := isWrittenDate(key) && afterDate.MatchString(key[len(writtenDate.FindString(key)):])
	return isDate || wholeClock.MatchString(key) || len(key) >= leastDigits && isNumeral(key)
}

// readMoments reads what stands under such keys. A number that is no recent time is a name, and one that is over a day old may be either.
func (f *JSONFormat) readMoments(o *object) {
	const day = 24 * 3600 * 1e9
	for i := range o.members {
		m := &o.members[i]
		if m.role != momentKey {
			continue
		}
		key := member{word: m.word, value: textOf(m.key)}
		if m.role = readingKey; isNumeral(m.key) && !looksLikeTime(&key, f.m.Arrived) {
			continue
		}
		inner := o.scope
		m.role, inner.place = ignoredKey, underKey
		nanos, err := f.readTime(inner.clock, key.value, o.depth)
		if err == nil && (!isNumeral(m.key) || f.m.Arrived-nanos < day) {
			inner.nanos, inner.timeDoubt, inner.array = nanos, nil, nil
		} else {
			inner.timeDoubt = &doubt{doubtfulTime, "a key", fmt.Sprintf("the key %.100q may be a time; send it as in 2024-03-13T10:00:00Z, or under a key such as \"ts\"", m.key)}
			inner.extendName(m.key)
		}
		f.walk(m.value, inner)
	}
}
