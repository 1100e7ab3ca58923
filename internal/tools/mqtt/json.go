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
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"shoal/internal/tools/naming"
	"shoal/internal/values/quality"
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
	// nanos is 0 until a key gives the time.
	nanos int64
	depth int
	// array is the innermost that they are in, or nil.
	array *array
}

// array notices elements that differ only in a key which names nothing, such as a channel's number.
type array struct {
	// element is the text of the current one, and seen has that of each reading so far.
	element string
	seen    map[reading]string
	clash   error
}

type reading struct {
	names [4]string
	key   string
	nanos int64
}

func (a *array) add(r reading) {
	if a.seen == nil {
		a.seen = map[reading]string{}
	}
	if earlier, repeats := a.seen[r]; repeats && earlier != a.element {
		a.clash = fmt.Errorf(`two elements of an array have %q at the same time; tell them apart by a key "sensor" or "device"`, r.key)
	}
	a.seen[r] = a.element
}

// member is a key and its value. role is the key in lower case, or what it stands for.
type member struct {
	key, role string
	value     gjson.Result
}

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
		err = f.walkObject(m, out, value, s)
	case value.IsArray():
		err = f.walkArray(m, out, value, s)
	case s.names[sensorName] == "" && s.spare == "" && value.Type != gjson.Null:
		err = errors.New("the message is a bare value, so --topic needs a {sensor}")
	default:
		s.names[sensorName] = cmp.Or(s.names[sensorName], s.spare)
		err = f.appendLine(m, out, &s, []member{{"value", "value", value}})
	}
	if err != nil {
		out.refuse(m, []byte(value.Raw), err)
	}
}

func (f *jsonFormat) walkArray(m *message, out *batch, elements gjson.Result, s scope) (err error) {
	start := len(out.lines)
	s.array = new(array)
	elements.ForEach(func(_, element gjson.Result) bool {
		if !element.IsObject() {
			err = fmt.Errorf("the array %q holds other things than objects, so nothing gives their times or sensors", s.names[sensorName])
			return false
		}
		s.array.element = element.Raw
		f.walk(m, out, element, s)
		return true
	})
	if s.array.clash != nil {
		out.lines = out.lines[:start]
	}
	return cmp.Or(s.array.clash, err)
}

// readDataValue gives their roles to the keys that OPC UA writes beside a value, and to a status.
func readDataValue(members []member) {
	isDated := slices.ContainsFunc(members, func(m member) bool { return m.role == "sourcetimestamp" && m.value.Type != gjson.Null })
	for i := range members {
		switch each := &members[i]; each.role {
		case "value":
			if body := each.value.Get("Body"); each.value.IsObject() && body.Exists() {
				each.value = body
			}
		case "sourcetimestamp":
			each.role = "ts"
		case "servertimestamp", "ts", "timestamp", "time":
			if each.role = "ts"; isDated {
				each.value = gjson.Result{}
			}
		case "sourcepicoseconds", "serverpicoseconds":
			each.value = gjson.Result{}
		case "statuscode", "status_code", "status":
			for _, key := range [...]string{"Symbol", "Code", "value"} {
				if inner := each.value.Get(key); each.value.IsObject() && inner.Exists() {
					each.value, each.role = inner, "quality"
				}
			}
			// A small number under "status" may well be a machine's state.
			if code, isCode := quality.Code(each.value.String()); each.role != "status" || each.value.Type == gjson.String && !isCode && quality.Known(each.value.Str) || code >= 1<<30 {
				each.role = "quality"
			}
		}
	}
}

func (f *jsonFormat) walkObject(m *message, out *batch, object gjson.Result, s scope) error {
	members := make([]member, 0, 16)
	object.ForEach(func(key, value gjson.Result) bool {
		members = append(members, member{key.Str, strings.ToLower(key.Str), value})
		return true
	})
	has := func(key string) bool {
		return slices.ContainsFunc(members, func(m member) bool { return m.key == key || key == "value" && m.role == key })
	}
	isShort := has("v") && (has("t") || has("id")) && !has("value")
	hasValue, outer, fields := isShort || has("value"), s.names, members[:0]
	if hasValue {
		readDataValue(members)
	}
	// What the topic names, a key of the same name does not: it may be a model or a voltage.
	hasTime, namesAll := false, s.byWildcards && has("plant") && has("line") && has("device")
	for _, each := range members {
		if long, known := shortKeys[each.key]; known && (isShort || hasValue && long == "sensor" && (each.key != "id" || s.depth > 1)) && !has(long) {
			each.role = long
		}
		isPlain := each.value.Type != gjson.JSON && each.value.Type != gjson.Null
		switch part := slices.Index(naming.Parts[:], each.role); {
		case isPlain && part >= 0 && each.value.String() == outer[part]:
		case isPlain && part == sensorName && (hasValue || each.value.Type == gjson.String):
			s.names[part] = strings.TrimPrefix(outer[part]+"."+each.value.String(), ".")
		case isPlain && part >= 0 && part != sensorName && (!s.isGiven[part] || namesAll) && each.value.Num == math.Trunc(each.value.Num):
			s.names[part] = each.value.String()
		case isPlain && each.role == "quality" && (hasValue || each.value.Type != gjson.Number):
			s.quality = each.value.String()
		case isPlain && slices.Contains(timeKeys, each.role):
			nanos, err := f.readTime(each.value)
			if hasTime && (err != nil || nanos != s.nanos) {
				return fmt.Errorf("%q is a second time", each.key)
			} else if err != nil {
				return err
			}
			s.nanos, hasTime = nanos, true
		case each.value.Type != gjson.Null:
			fields = append(fields, each)
		}
	}
	if hasValue {
		s.names[sensorName] = cmp.Or(s.names[sensorName], s.spare)
	}
	for _, each := range fields {
		if inner := s; each.value.Type == gjson.JSON {
			if !slices.Contains(wrapperKeys, each.role) && each.role != "value" {
				inner.names[sensorName] = strings.TrimPrefix(s.names[sensorName]+"."+each.key, ".")
			}
			f.walk(m, out, each.value, inner)
		}
	}
	return f.appendLine(m, out, &s, fields)
}

// appendLine adds the fields that are plain values, if there are any.
func (f *jsonFormat) appendLine(m *message, out *batch, s *scope, fields []member) error {
	line, err := appendKey(out.lines, f.Table, &s.names)
	line, separator := appendTag(line, "quality", s.quality), byte(' ')
	for _, each := range fields {
		if each.value.Type == gjson.JSON || each.value.Type == gjson.Null {
			continue
		} else if math.IsInf(each.value.Num, 0) {
			out.refuse(m, m.payload, fmt.Errorf("%q is infinite, and is left out", each.key))
			continue
		} else if each.role == "value" && s.names[sensorName] != "" {
			each.key = "value"
		} else if s.array != nil {
			s.array.add(reading{s.names, each.key, s.nanos})
		}
		line, separator, err = append(appendName(append(line, separator), each.key), '='), ',', cmp.Or(err, checkName(each.key))
		switch raw := each.value.Raw; {
		case each.value.Type == gjson.String:
			line = appendString(line, each.value.Str)
		case len(raw) > 15 && !strings.ContainsAny(raw, ".eE"):
			// The cluster keeps the digits of an integer that a double cannot hold.
			line = append(append(line, raw...), map[bool]byte{true: 'i', false: 'u'}[raw[0] == '-'])
		default:
			line = append(line, raw...)
		}
	}
	switch {
	case separator == ' ':
		return nil
	case s.nanos == 0 && m.retained:
		return errRetained
	case s.quality != "":
		err = cmp.Or(err, checkName(s.quality))
	}
	if err == nil {
		out.lines = appendTime(line, cmp.Or(s.nanos, m.arrived))
	}
	return err
}

// readTime reads RFC 3339, or a Unix time since 2001 in s, ms, µs or ns, which its digits tell apart.
func (f *jsonFormat) readTime(value gjson.Result) (int64, error) {
	text := value.String()
	if value.Type == gjson.Number && strings.ContainsAny(value.Raw, "eE") {
		text = strconv.FormatFloat(value.Num, 'f', -1, 64)
	} else if value.Type == gjson.Number {
		text = value.Raw
	}
	if whole, fraction, _ := strings.Cut(text, "."); len(whole) >= 10 && len(whole) <= 19 && len(whole)%3 == 1 && whole[0] > '0' {
		if nanos, err := strconv.ParseInt((whole + fraction + "000000000")[:19], 10, 64); err == nil {
			return nanos, nil
		}
	}
	text = strings.Replace(text, " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05"} {
		at, err := time.Parse(layout, text)
		switch {
		case err != nil || at.Unix() <= 0 || at.Unix() >= math.MaxInt64/int64(time.Second)-86400:
		case strings.Contains(layout, "Z"):
			return at.UnixNano(), nil
		case f.Zone == nil:
			return 0, fmt.Errorf("the time %s names no zone; give --time-zone", value.Raw)
		default:
			// A live message in the hour that repeats is of the offset that holds now.
			offset := f.Zone.Offset(time.Now().UnixMicro())
			if f.Zone.Offset(at.UnixMicro()-offset) != offset {
				instant, _ := f.Zone.FromLocal(at.UnixMicro())
				offset = at.UnixMicro() - instant
			}
			return at.UnixNano() - offset*1000, nil
		}
	}
	return 0, fmt.Errorf("the time %.100s is neither as in 2024-03-13T10:00:00Z nor a Unix time in s, ms, µs or ns", value.Raw)
}
