package bridge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

const (
	// lineFields is how many fields share a line. However long their names and strings are, it fits a post.
	lineFields = 400
	// mostNumberBytes is more than any double needs.
	mostNumberBytes = 2000
)

// addFields adds those of an object that are no objects or arrays themselves. text is the object's.
func (f *JSONFormat) addFields(s *scope, text string, fields []member) {
	fields = keepOnly(fields, func(each *member) bool {
		return each.value.Type != gjson.JSON && each.own == nil && (each.value.Type != gjson.Null || s.quality != "")
	})
	if len(fields) == 0 {
		return
	} else if s.array != nil {
		s.array.hold(s, text, fields)
		return
	}
	ofTime, other := s.timeDoubt, s.doubt
	if s.nanos == 0 && ofTime == nil {
		f.lookForTime(fields)
		if ofTime = f.ifUntimed; f.m.Unstamped {
			ofTime = cmp.Or(ofTime, doubtOfStamp)
		}
	}
	if len(s.labels) > 0 && !other.isOfName() {
		other = cmp.Or(f.checkLabels(s, fields), other)
	}
	d := cmp.Or(ofTime, other)
	_, err := f.keyOf(&s.names)
	if err = cmp.Or(err, f.out.CheckRoom()); err == nil && s.nanos == 0 && f.m.Retained && d == nil {
		err = ErrRetained
	} else if err == nil && s.quality != "" {
		err = checkSpelling(s.quality)
	}
	if err != nil {
		f.out.Refuse(f.m.Topic, []byte(text), err)
		return
	}
	reason, nanos := notInDoubt, cmp.Or(s.nanos, f.m.Arrived)
	if d != nil {
		reason, f.doubts[d.reason] = d.reason, cmp.Or(f.doubts[d.reason], d)
	}
	var receipt []byte
	if s.nanos == 0 || f.m.CountsFromArrival {
		receipt = f.m.Receipt
	}
	fields = keepOnly(fields, func(each *member) bool { return f.checkField(s, each, receipt, reason, nanos) })
	if !other.isOfName() {
		f.addLines(&s.names, s.quality, fields, receipt, reason, nanos)
		return
	}
	for i, names := 0, s.names; i < len(fields); i++ {
		names[SensorName], fields[i].key = s.labelledName(fields[i].key, other), "value"
		f.addLines(&names, s.quality, fields[i:i+1], receipt, reason, nanos)
	}
}

// lineKey is the start of the lines that have some names.
type lineKey struct {
	names [4]string
	text  []byte
	err   error
}

// keyOf returns what AppendKey does. It is valid until the next call.
func (f *JSONFormat) keyOf(names *[4]string) ([]byte, error) {
	if k := &f.lastKey; k.text == nil || k.names != *names {
		k.names = *names
		k.text, k.err = AppendKey(k.text[:0], f.Table, names)
	}
	return f.lastKey.text, f.lastKey.err
}

// keepOnly is slices.DeleteFunc turned round, and copies no member that stays where it is.
func keepOnly(members []member, stays func(*member) bool) []member {
	count := 0
	for i := range members {
		if !stays(&members[i]) {
			continue
		}
		if count != i {
			members[count] = members[i]
		}
		count++
	}
	clear(members[count:])
	return members[:count]
}

// checkField reports whether a field has a value that can be saved. Of any other it keeps the status.
func (f *JSONFormat) checkField(s *scope, field *member, receipt []byte, reason doubtReason, nanos int64) bool {
	if field.role == valueKey && s.names[SensorName] != "" {
		field.key = "value"
	}
	nameErr := s.checkKey(field.key)
	if err := cmp.Or(nameErr, field.checkNumber()); err != nil {
		f.out.Refuse(f.m.Topic, fmt.Appendf(nil, "%.1100q at %d ns: %.1000s", s.sensorOf(field.key), nanos, field.value.Raw), err)
	} else if field.isPlain() {
		if len(field.value.Str) > backend.MaxTextBytes {
			f.out.Refuse(f.m.Topic, []byte(s.sensorOf(field.key)), ErrLongString)
		}
		return true
	}
	if nameErr == nil && s.quality != "" {
		line, _ := AppendKey(reason.appendMark(f.out.Lines), f.Table, &[4]string{s.names[PlantName], s.names[LineName], s.names[DeviceName]})
		f.out.Lines = AppendTime(appendReceipts(AppendStatus(line, s.sensorOf(field.key), s.quality), len(f.out.Lines)+int(reason), receipt), nanos)
	}
	return false
}

func (f *JSONFormat) addLines(names *[4]string, status string, values []member, receipt []byte, reason doubtReason, nanos int64) {
	// A table may take a numeric quality for the status of its line, so each line has it.
	code := -1
	if len(values) > lineFields {
		code = slices.IndexFunc(values, func(each member) bool { return strings.EqualFold(each.key, "quality") })
	}
	for from := 0; from < len(values); from += lineFields {
		key, _ := f.keyOf(names)
		line := append(AppendTag(append(reason.appendMark(f.out.Lines), key...), "quality", status), ' ')
		for i := from; i < min(from+lineFields, len(values)); i++ {
			line = append(values[i].appendField(line), ',')
		}
		if code >= 0 && code/lineFields != from/lineFields {
			line = append(values[code].appendField(line), ',')
		}
		f.out.Lines = AppendTime(appendReceipts(line[:len(line)-1], len(f.out.Lines)+int(reason), receipt), nanos)
	}
}

// sensorOf returns the name that the cluster gives a field's sensor.
func (s *scope) sensorOf(key string) string {
	switch {
	case s.names[SensorName] == "":
		return key
	case key == "value":
		return s.names[SensorName]
	}
	return s.names[SensorName] + "." + key
}

// checkKey fails for one that would make its whole line malformed.
func (s *scope) checkKey(key string) error {
	switch {
	case key != "" && strings.TrimLeftFunc(key, func(r rune) bool { return r < ' ' }) == "":
		return fmt.Errorf("the name %.100q has only control characters", key)
	case key != "" && len(s.names[SensorName])+len(key) >= keys.MaxNameBytes/4:
		return CheckName(s.sensorOf(key))
	}
	return checkSpelling(key)
}

func (m *member) checkNumber() error {
	switch {
	case math.IsInf(m.value.Num, 0) || math.IsNaN(m.value.Num):
		return fmt.Errorf("%q is infinite, and is left out", m.key)
	case m.value.Type == gjson.Number && len(m.value.Raw) > mostNumberBytes:
		return fmt.Errorf("%q has over %d digits, and is left out", m.key, mostNumberBytes)
	}
	return nil
}

func (m *member) appendField(line []byte) []byte {
	line = append(appendName(line, m.key), '=')
	switch raw := m.value.Raw; {
	case m.value.Type == gjson.String:
		return AppendString(line, m.value.Str)
	case len(raw) > 15 && !strings.ContainsAny(raw, ".eE"):
		// The cluster keeps the digits of an integer that a double cannot hold.
		return append(append(line, raw...), map[bool]byte{true: 'i', false: 'u'}[raw[0] == '-'])
	default:
		return append(line, raw...)
	}
}
