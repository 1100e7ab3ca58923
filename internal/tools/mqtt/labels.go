package mqtt

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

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
func (f *jsonFormat) readLabels(o *object) {
	for i := range o.members {
		switch m := &o.members[i]; {
		case m.role == envelopeKey:
			m.role = readingKey
			if m.value.IsObject() {
				f.readEnvelope(o, m)
			}
		case m.role == readingKey && m.word.namesSource && m.value.IsObject():
			f.readEnvelope(o, m)
		case m.role == readingKey && (m.word.textIdentifies || o.hasValue) && o.mayIdentify(m) && !f.isMeasured(o, m):
			m.isLabel = true
			o.addLabel(m.key, m.value.String())
			if m.word.plain == "nodeid" && o.hasValue {
				m.role = ignoredKey
			} else if m.value.Type == gjson.String && o.hasValue && !m.word.textIdentifies {
				f.suspectStatus(o, m)
			}
		}
	}
}

// isMeasured reports whether a key has had a number with a fraction, and so names nothing.
func (f *jsonFormat) isMeasured(o *object, m *member) bool {
	if m.value.Type != gjson.Number {
		return false
	}
	hadFraction := mix(xxhash.Sum64String(m.key), hashNames(f.Table, &o.names))
	if m.value.Num != math.Trunc(m.value.Num) {
		return f.memory.agrees(hadFraction, 0)
	}
	return f.memory.knows(hadFraction)
}

// suspectTime notes a key below another that may give the time, unless a flag has made it a reading.
func (f *jsonFormat) suspectTime(path string) {
	if !f.wordOf(path).isSensor {
		f.mayBeTime = path
	}
}

func (f *jsonFormat) readEnvelope(o *object, envelope *member) {
	areLabels := envelope.word.plain == "tags" || envelope.word.plain == "labels"
	envelope.value.ForEach(func(key, value gjson.Result) bool {
		m, flat := member{key: key.Str, word: f.wordOf(key.Str), value: value}, object{}
		switch path := envelope.key + "." + m.key; {
		case m.word.role == timeKey && !envelope.word.namesSource && f.mayGiveOtherTime(&m):
			f.suspectTime(path)
		case m.word.role == ignoredKey || value.Num != math.Trunc(value.Num):
		case (flat.mayIdentify(&m) || areLabels && value.Type == gjson.String && !m.word.isLoose) && !f.wordOf(path).isSensor:
			o.addLabel(path, value.String())
		}
		return true
	})
}

// mayIdentify goes by the key's word. Beside a value it needs none: there any text may, and a number too if nothing names the sensor.
func (o *object) mayIdentify(m *member) bool {
	isNameless := o.hasValue && o.names[sensorName] == ""
	switch {
	case m.word.isLoose:
		return false
	case m.value.Type == gjson.Number:
		return m.word.mayIdentify || isNameless && m.value.Num < leastUnixTime
	case m.value.Type != gjson.String:
		return false
	case m.word.textIdentifies:
		return true
	case !o.hasValue || isWrittenDate(m.value.Str):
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
func (f *jsonFormat) checkLabels(s *scope, fields []member) *doubt {
	owner := hashNames(f.Table, &s.names)
	for _, l := range s.labels {
		key, value := mix(owner, xxhash.Sum64String(l.key)), xxhash.Sum64String(l.value)
		for i := range fields {
			if field := &fields[i]; !field.isLabel && !f.memory.agrees(mix(key, xxhash.Sum64String(field.key)), value) {
				return newDoubt(doubtfulName, l.key, "the key %.100[1]q is %.100[2]q, and was something else beside the same sensor, so it may tell devices or sensors apart; "+
					"give --key device=%.100[1]s, --key sensor=%.100[1]s, or --sensor-keys %.100[1]s if it is only a reading", l.value)
			}
		}
	}
	return nil
}

// labelledName is that of a reading which is set aside for its name. Rejected readings with equal names, times and values would be one.
func (s *scope) labelledName(key string) string {
	const mostBytes = 500
	var labels string
	for _, l := range slices.Backward(s.labels) {
		if next := fmt.Sprintf(",%.50s=%.100s", l.key, l.value); len(labels)+len(next) <= mostBytes && checkSpelling(next) == nil {
			labels = next + labels
		}
	}
	if name := s.sensorOf(key) + labels; checkName(name) == nil {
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

const (
	memoryFile = "labels"
	// mostAnswers bounds a memory, to about 100 MB. Each adds pausePerAnswer to the time between two files.
	mostAnswers, pausePerAnswer = 1 << 22, 20 * time.Microsecond
)

// memory holds what earlier messages have shown, as the hashes of a question and its answer. It outlasts the run.
type memory struct {
	answers    map[uint64]uint64
	hasChanged bool
	listedAt   time.Time
}

// agrees takes the first answer to a question, and reports whether a later one equals it. Once it is full, it has no answer to a new one.
func (m *memory) agrees(question, answer uint64) bool {
	first, isKnown := m.answers[question]
	if isKnown || len(m.answers) == mostAnswers {
		return !isKnown || first == answer
	}
	if m.answers == nil {
		m.answers = map[uint64]uint64{}
	}
	m.answers[question], m.hasChanged = answer, true
	return true
}

func (m *memory) knows(question uint64) bool {
	_, isKnown := m.answers[question]
	return isKnown
}

func (m *memory) forget(question uint64) {
	if m.knows(question) {
		delete(m.answers, question)
		m.hasChanged = true
	}
}

// files returns what is due to be written. The memory may be nil.
func (m *memory) files(isLast bool) map[string][]byte {
	if m == nil || !m.hasChanged || !isLast && time.Since(m.listedAt) < pausePerAnswer*time.Duration(len(m.answers)) {
		return nil
	}
	list, _ := json.Marshal(m.answers)
	m.hasChanged, m.listedAt = false, time.Now()
	return map[string][]byte{memoryFile: list}
}
