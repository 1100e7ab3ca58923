package mqtt

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"shoal/internal/values/keys"
)

const (
	// lineFields is how many fields share a line. However long their names and strings are, it fits a post.
	lineFields = 400
	// mostNumberBytes is more than any double needs.
	mostNumberBytes = 2000
)

// addFields adds those of an object that are no objects or arrays themselves. text is the object's.
func (f *jsonFormat) addFields(m *message, out *batch, s *scope, text string, fields []member) {
	fields = slices.DeleteFunc(fields, func(each member) bool {
		return each.value.Type == gjson.JSON || each.value.Type == gjson.Null && s.quality == ""
	})
	if len(fields) == 0 {
		return
	} else if s.array != nil {
		s.array.hold(s, text, fields)
		return
	}
	_, err := appendKey(out.lines, f.Table, &s.names)
	if err = cmp.Or(s.timeErr, err, out.checkRoom()); err == nil && s.nanos == 0 && m.retained {
		err = errRetained
	} else if err == nil && s.quality != "" {
		err = checkSpelling(s.quality)
	}
	if err != nil {
		out.refuse(m, []byte(text), err)
		return
	}
	nanos, values := cmp.Or(s.nanos, m.arrived), fields[:0]
	for _, each := range fields {
		if each.role == "value" && s.names[sensorName] != "" {
			each.key = "value"
		}
		nameErr := s.checkKey(each.key)
		if err := cmp.Or(nameErr, each.checkNumber()); err != nil {
			out.refuse(m, fmt.Appendf(nil, "%.1100q at %d ns: %.1000s", s.sensorOf(each.key), nanos, each.value.Raw), err)
		} else if each.isPlain() {
			values = append(values, each)
			continue
		}
		if nameErr == nil && s.quality != "" {
			line, _ := appendKey(out.lines, f.Table, &[4]string{s.names[plantName], s.names[lineName], s.names[deviceName]})
			out.lines = appendTime(appendStatus(line, s.sensorOf(each.key), s.quality), nanos)
		}
	}
	// A table may take a numeric quality for the status of its line, so each line has it.
	code := slices.IndexFunc(values, func(each member) bool { return each.role == "quality" })
	for from := 0; from < len(values); from += lineFields {
		line, _ := appendKey(out.lines, f.Table, &s.names)
		line = append(appendTag(line, "quality", s.quality), ' ')
		for _, each := range values[from:min(from+lineFields, len(values))] {
			line = append(each.appendField(line), ',')
		}
		if code >= 0 && code/lineFields != from/lineFields {
			line = append(values[code].appendField(line), ',')
		}
		out.lines = appendTime(line[:len(line)-1], nanos)
	}
}

// sensorOf returns the name that the cluster gives a field's sensor.
func (s *scope) sensorOf(key string) string {
	switch {
	case s.names[sensorName] == "":
		return key
	case key == "value":
		return s.names[sensorName]
	}
	return s.names[sensorName] + "." + key
}

// checkKey fails for one that would make its whole line malformed.
func (s *scope) checkKey(key string) error {
	switch {
	case key != "" && strings.TrimLeftFunc(key, func(r rune) bool { return r < ' ' }) == "":
		return fmt.Errorf("the name %.100q has only control characters", key)
	case key != "" && len(s.names[sensorName])+len(key) >= keys.MaxNameBytes/4:
		return checkName(s.sensorOf(key))
	}
	return checkSpelling(key)
}

func (m *member) checkNumber() error {
	switch {
	case math.IsInf(m.value.Num, 0):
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
		return appendString(line, m.value.Str)
	case len(raw) > 15 && !strings.ContainsAny(raw, ".eE"):
		// The cluster keeps the digits of an integer that a double cannot hold.
		return append(append(line, raw...), map[bool]byte{true: 'i', false: 'u'}[raw[0] == '-'])
	default:
		return append(line, raw...)
	}
}
