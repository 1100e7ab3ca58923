package mqtt

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"shoal/internal/tools/naming"
)

// maxDepth bounds the nesting of objects. Each level reads its text again.
const maxDepth = 16

var (
	timeKeys = []string{"ts", "timestamp", "timestamp_ms", "time"}
	// Objects under wrapperKeys add nothing to the names of their sensors.
	wrapperKeys = []string{"values", "fields", "metrics", "readings", "data", "payload"}
	// bareWords is a state such as ON, which devices publish with no quotes.
	bareWords = regexp.MustCompile(`^\pL[\pL\pN_ -]*$`)
	// nonFinite matches the numbers that JSON lacks, as Python and C write them, and the strings in which those words are text.
	nonFinite = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\b(?:NaN|nan|Infinity|inf)\b`)
	// shortKeys count beside a value only, as gateways such as Kepware's write them.
	shortKeys = map[string]string{"v": "value", "id": "sensor", "name": "sensor", "tag": "sensor", "t": "ts", "q": "quality"}
)

// jsonFormat takes each number, truth or string of a message for a reading, named by its path.
type jsonFormat struct {
	*Config
	topics *topics
}

// scope is what an object says of the readings in it, and hands down to those below.
type scope struct {
	topicNames
	quality string
	// nanos is 0 until a key gives the time. timeErr says why the nearest such key cannot be read.
	nanos   int64
	timeErr error
	depth   int
	// array is the innermost that they are in, or nil if they have a time from within that.
	array *array
}

// member is a key and its value. role is the key in lower case, or what it stands for.
type member struct {
	key, role string
	value     gjson.Result
}

func (m *member) isPlain() bool { return m.value.Type != gjson.JSON && m.value.Type != gjson.Null }

func (f *jsonFormat) decode(m *message, out *batch) {
	// Programs in .NET often send a byte-order mark, and those in C their string's final NUL.
	payload := bytes.TrimPrefix(m.payload, []byte("\ufeff"))
	if trimmed := bytes.TrimRight(payload, "\x00"); bytes.HasSuffix(trimmed, []byte("}")) {
		payload = trimmed
	}
	if len(bytes.TrimSpace(payload)) == 0 {
		return // That clears a retained message.
	}
	s := scope{topicNames: *f.topics.names(m.topic)}
	text, isJSON := payload, json.Valid(payload)
	if !isJSON {
		text = nonFinite.ReplaceAllFunc(text, spellInJSON)
		isJSON = json.Valid(text)
	}
	switch {
	case isJSON:
		f.walk(m, out, gjson.ParseBytes(text), s)
	case cmp.Or(s.names[sensorName], s.spare) != "" && bareWords.Match(payload):
		f.walk(m, out, gjson.Parse(`"`+string(payload)+`"`), s)
	default:
		out.refuse(m, m.payload, fmt.Errorf("the message is not JSON: %w", json.Unmarshal(text, new(json.RawMessage))))
	}
}

// spellInJSON makes NaN no reading, and an infinity a number that is too large.
func spellInJSON(token []byte) []byte {
	switch {
	case token[0] == '"':
		return token
	case bytes.ContainsRune(token, 'f'):
		return slices.Concat(token[:bytes.IndexAny(token, "Ii")], []byte("1e999"))
	}
	return []byte("null")
}

func (f *jsonFormat) walk(m *message, out *batch, value gjson.Result, s scope) {
	var err error
	switch s.depth++; {
	case s.depth > maxDepth:
		err = fmt.Errorf("objects are nested over %d deep", maxDepth)
	case value.IsObject():
		f.walkObject(m, out, value, s)
	case value.IsArray():
		f.walkArray(m, out, value, s)
	case s.names[sensorName] == "" && s.spare == "" && value.Type != gjson.Null:
		err = errors.New("the message is a bare value, so --topic needs a {sensor}")
	default:
		s.names[sensorName] = cmp.Or(s.names[sensorName], s.spare)
		f.addFields(m, out, &s, value.Raw, []member{{"value", "value", value}})
	}
	if err != nil {
		out.refuse(m, []byte(value.Raw), err)
	}
}

func (f *jsonFormat) walkObject(m *message, out *batch, object gjson.Result, s scope) {
	members := make([]member, 0, 16)
	object.ForEach(func(key, value gjson.Result) bool {
		members = append(members, member{key.Str, strings.ToLower(key.Str), value})
		return true
	})
	has := func(key string) bool {
		return slices.ContainsFunc(members, func(m member) bool { return m.key == key || key == "value" && m.role == key })
	}
	isShort := has("v") && (has("t") || has("id")) && !has("value") || len(members) == 3 && has("id") && has("t") && object.Get("q").IsBool()
	hasValue, outer, fields := isShort || has("value") || lacksOnlyValue(members), s.names, members[:0]
	if hasValue {
		others := readDataValue(members)
		members = append(members, others...)
	}
	// What the topic names, a key of the same name does not: it may be a model or a voltage.
	hasTime, hasQuality, namesAll := false, false, s.byWildcards && has("plant") && has("line") && has("device")
	for _, each := range members {
		if long, known := shortKeys[each.key]; known && (isShort || hasValue && long == "sensor" && (each.key != "id" || s.depth > 1)) && !has(long) {
			each.role = long
		}
		isPlain := each.isPlain()
		switch part := slices.Index(naming.Parts[:], each.role); {
		case isPlain && part >= 0 && each.value.String() == outer[part]:
		case isPlain && part == sensorName && (hasValue || each.value.Type == gjson.String):
			s.names[part] = strings.TrimPrefix(outer[part]+"."+each.value.String(), ".")
		case isPlain && part >= 0 && part != sensorName && (!s.isGiven[part] || namesAll) && each.value.Num == math.Trunc(each.value.Num):
			s.names[part] = each.value.String()
		case isPlain && each.role == "quality" && (hasValue || each.value.Type != gjson.Number):
			s.quality, hasQuality = each.value.String(), true
		case isPlain && slices.Contains(timeKeys, each.role):
			nanos, err := f.readTime(m, s.clock, each.value)
			if hasTime && (s.timeErr != nil || err != nil || nanos != s.nanos) {
				err = cmp.Or(s.timeErr, fmt.Errorf("%q is a second time", each.key))
			}
			s.nanos, s.timeErr, s.array, hasTime = nanos, err, nil, true
		// A null stands for a sensor that has only a status.
		case each.value.Type != gjson.Null, each.value.Exists() && part < 0 && each.role != "quality" && each.role != "status" && !slices.Contains(timeKeys, each.role):
			fields = append(fields, each)
		}
	}
	isLoneStatus := hasQuality && (len(fields) == 0 || hasValue && !slices.ContainsFunc(fields, func(each member) bool { return each.role == "value" }))
	if hasValue || isLoneStatus {
		s.names[sensorName] = cmp.Or(s.names[sensorName], s.spare)
	}
	if isLoneStatus && !hasValue && s.names[sensorName] == "" {
		fields, s.quality = append(fields, member{"quality", "quality", gjson.Result{Type: gjson.String, Str: s.quality}}), ""
	} else if isLoneStatus {
		fields = append(fields, member{key: "value", role: "value"})
	}
	for _, each := range fields {
		if inner := s; each.value.Type == gjson.JSON {
			if !slices.Contains(wrapperKeys, each.role) && each.role != "value" {
				inner.names[sensorName] = strings.TrimPrefix(s.names[sensorName]+"."+each.key, ".")
			}
			f.walk(m, out, each.value, inner)
		}
	}
	f.addFields(m, out, &s, object.Raw, fields)
}
