package bridge

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// A label is a key that names nothing, and yet may tell devices or sensors apart. As a column of an import must, it has to keep one value for each sensor.
// The readings that come with the first value are the sensor's. Those with another are set aside, and their labels join their names.
type label struct{ key, value string }

// mostLabels bounds those of one reading.
const mostLabels = 32

func (s *scope) addLabel(key, value string) {
	if len(s.labels) < mostLabels {
		s.labels = append(slices.Clip(s.labels), label{key, value})
	}
}

// readLabels finds them among an object's readings, and in the envelopes beside those.
func (f *JSONFormat) readLabels(o *object) {
	for i := range o.members {
		switch m := &o.members[i]; {
		case m.role == envelopeKey:
			m.role = readingKey
			if m.value.IsObject() {
				f.readEnvelope(o, m)
			}
		case m.role == readingKey && m.word.namesSource && m.value.IsObject():
			f.readEnvelope(o, m)
		case m.role == readingKey && o.mayIdentify(m) && !f.isMeasured(o, m):
			m.isLabel = true
			if m.word.textIdentifies || !slices.ContainsFunc(o.labels, m.standsIn) {
				o.addLabel(m.key, m.value.String())
			}
			if m.word.plain == "nodeid" && o.hasValue {
				m.role = ignoredKey
			} else if m.value.Type == gjson.String && o.hasValue && !m.word.textIdentifies {
				f.suspectStatus(o, m)
			}
		}
	}
}

// isMeasured reports whether a key has had a number with a fraction, or an unknown one a state such as "ON", and so names nothing.
func (f *JSONFormat) isMeasured(o *object, m *member) bool {
	isText := m.value.Type == gjson.String
	if isText && (o.hasValue || m.word.textIdentifies) {
		return false
	}
	wasMeasured := mix(xxhash.Sum64String(m.key), hashNames(f.Table, &o.names))
	if m.value.Num != math.Trunc(m.value.Num) || isText && f.judge(m.value.Str).isState {
		f.Memory.note(wasMeasured)
		return true
	}
	return f.Memory.knows(wasMeasured)
}

// suspectTime notes a key below another that may give the time, unless a flag has made it a reading.
func (f *JSONFormat) suspectTime(path string) {
	if !f.wordOf(path).isSensor {
		f.mayBeTime = path
	}
}

func (f *JSONFormat) readEnvelope(o *object, envelope *member) {
	areLabels := envelope.word.plain == "tags" || envelope.word.plain == "labels"
	envelope.value.ForEach(func(key, value gjson.Result) bool {
		m, flat := member{key: key.Str, word: f.wordOf(key.Str), value: value}, object{}
		switch path := envelope.key + "." + m.key; {
		case m.word.role == timeKey && !envelope.word.namesSource && f.mayGiveOtherTime(&m):
			f.suspectTime(path)
		case m.word.role == ignoredKey || value.Num != math.Trunc(value.Num):
		case (flat.mayIdentify(&m) && !f.isMeasured(o, &member{key: path, word: m.word, value: value}) || areLabels && value.Type == gjson.String && !m.word.isLoose) && !f.wordOf(path).isSensor:
			o.addLabel(path, value.String())
		}
		return true
	})
}

// mayIdentify is true of any text, unless its key is known to hold other things. A number needs a word for it, or a value beside it whose sensor nothing names.
func (o *object) mayIdentify(m *member) bool {
	isNameless := o.hasValue && o.names[SensorName] == ""
	switch {
	case m.word.isLoose:
		return false
	case m.value.Type == gjson.Number:
		return m.word.mayIdentify || isNameless && m.value.Num < LeastUnixTime
	case m.value.Type != gjson.String:
		return false
	case m.word.textIdentifies:
		return true
	case !o.hasValue && m.word.headsStates, isWrittenDate(m.value.Str):
		return false
	}
	return isNameless || !isNumeral(m.value.Str)
}

func isNumeral(text string) bool {
	if text == "" || text[0] > '9' {
		return false
	}
	_, err := strconv.ParseFloat(text, 64)
	return err == nil
}

// checkLabels returns a doubt if a label has had another value beside one of some fields.
func (f *JSONFormat) checkLabels(s *scope, fields []member) *doubt {
	owner := hashNames(f.Table, &s.names)
	for _, l := range s.labels {
		key, value := mix(owner, xxhash.Sum64String(l.key)), xxhash.Sum64String(l.value)
		for i := range fields {
			if field := &fields[i]; !field.isOwnLabel(l) && !f.Memory.claim(mix(key, xxhash.Sum64String(field.key)), value) {
				if l == (label{s.Tag.Key, s.Tag.Value}) {
					return s.Tag.doubt()
				} else if f.Memory.isFull() {
					return newDoubt(doubtfulName, l.key, "the key %.100[1]q may tell devices or sensors apart, and there are too many to tell; give --key device=%.100[1]s or --sensor-keys %.100[1]s")
				}
				return newDoubt(doubtfulName, l.key, "the key %.100[1]q is %.100[2]q, and was something else beside the same sensor, so it may tell devices or sensors apart; "+
					"give --key device=%.100[1]s, --key sensor=%.100[1]s, or --sensor-keys %.100[1]s if it is only a reading", l.value)
			}
		}
	}
	return nil
}

// standsIn reports whether a member is the one of an envelope from which a label was taken.
func (m *member) standsIn(l label) bool {
	return l.value == m.value.Str && strings.HasSuffix(l.key, "."+m.key)
}

// isOwnLabel reports whether a field only repeats what a label says. One under an unknown key may be a reading of what another label names.
func (m *member) isOwnLabel(l label) bool {
	return m.isLabel && (m.key == l.key || m.word.textIdentifies)
}

// labelledName is that of a reading which is set aside for its name. Rejected readings with equal names, times and values would be one.
func (s *scope) labelledName(key string, cause *doubt) string {
	const mostBytes = 500
	var labels string
	for _, l := range slices.Backward(s.labels) {
		if l.key == s.Tag.Key && cause.key != s.Tag.Key {
			continue
		}
		if next := fmt.Sprintf(",%.50s=%.100s", l.key, l.value); len(labels)+len(next) <= mostBytes && checkSpelling(next) == nil {
			labels = next + labels
		}
	}
	if name := s.sensorOf(key) + labels; CheckName(name) == nil {
		return name
	}
	return s.sensorOf(key)
}

func hashNames(table string, names *[4]string) uint64 {
	hash := xxhash.Sum64String(table)
	for _, name := range names {
		hash = mix(hash, xxhash.Sum64String(name))
	}
	return hash
}

func mix(one, other uint64) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], one)
	binary.LittleEndian.PutUint64(both[8:], other)
	return xxhash.Sum64(both[:])
}
