package bridge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// MaxDepth bounds the nesting of objects. Each level reads its text again.
const MaxDepth = 16

var (
	// bareWords is a state such as ON, which devices publish with no quotes.
	bareWords = regexp.MustCompile(`^\pL[\pL\pN_ -]*$`)
	// nonFinite matches the numbers that JSON lacks, as Python and C write them, and the strings in which those words are text.
	nonFinite = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\b(?:NaN|nan|Infinity|inf)\b`)
)

// JSONFormat takes each number, truth or string of a message for a reading, named by its path, unless its key gives a name, a time or a status.
// Readings that can be read in two ways are set aside: see doubts.go.
type JSONFormat struct {
	*Settings
	Memory Memory
	words  map[string]*word
	// verdicts holds what some statuses have been found to mean.
	verdicts map[string]verdict
	lastKey  lineKey
	numbered map[uint64]*numbered
	// enclosing has the object that is being read at each depth, if that is one.
	enclosing [MaxDepth + 1]enclosing
	// members has room for those of the object that is being read at each depth.
	members [MaxDepth + 1][]member
	decoding
}

// NewJSONFormat returns one that remembers nothing yet.
func NewJSONFormat(config *Settings) *JSONFormat {
	return &JSONFormat{Settings: config, Memory: NewMemory()}
}

// decoding is the state of one message.
type decoding struct {
	m     *Message
	out   *Batch
	whole enclosing
	// meridiems is valid once whole has been searched.
	meridiems []meridiem
	// doubts has the first of each reason for which readings were set aside.
	doubts [doubtReasons]*doubt
	// mayBeTime is a key that is not known to give the time, and may. untimed counts the other readings that got the time of arrival.
	mayBeTime string
	untimed   int
	// ifUntimed is set while a message with both is read again.
	ifUntimed *doubt
}

// scope is what an object says of the readings in it, and hands down to those below.
type scope struct {
	Source
	quality string
	// nanos is 0 until a key gives the time. timeDoubt says why the nearest such key cannot be trusted, and doubt is any other.
	nanos            int64
	timeDoubt, doubt *doubt
	labels           []label
	depth            int
	// array is the innermost that they are in, or nil if they have a time from within that.
	array *array
	// place is where the object itself stands.
	place place
}

type place uint8

const (
	underKey place = iota
	inArray
	underValue
	// In a dataSet of OPC UA, each key is a sensor's name.
	dataSet
)

// member is a key and its value. role starts as its word's, and ends as readingKey, valueKey, wrapperKey or ignoredKey.
type member struct {
	key   string
	word  *word
	role  role
	value gjson.Result
	// isLabel says that it is among its scope's labels. own is set if its status is not its object's.
	isLabel bool
	own     *ownStatus
}

func (m *member) isPlain() bool { return m.value.Type != gjson.JSON && m.value.Type != gjson.Null }

// object is one that is being read. Each step gives some members their final role, and adds what they say to the scope.
type object struct {
	scope
	text    string
	members []member
	// roles has a bit for each that a member's word has.
	roles uint16
	// hasValue says that it is one reading, and isShort that it has keys of one letter, as gateways such as Kepware's write them.
	hasValue, isShort bool
	// hasUnknown says that a word isUnknown.
	hasUnknown bool
	// hasOPC says that a word isOPC, and hasStatus that a member has given one. timeKey is that of the member which has given the time.
	hasOPC, hasStatus bool
	timeKey           string
}

func (o *object) add(key string, w *word, value gjson.Result) {
	o.members, o.roles, o.hasOPC = append(o.members, member{key: key, word: w, role: w.role, value: value}), o.roles|1<<w.role, o.hasOPC || w.isOPC
	o.hasUnknown = o.hasUnknown || w.isUnknown
}

func (o *object) mayHave(r role) bool { return o.roles&(1<<r) != 0 }

// find returns the first member with a plain key, or nil.
func (o *object) find(plain string) *member {
	for i := range o.members {
		if o.members[i].word.plain == plain {
			return &o.members[i]
		}
	}
	return nil
}

func (s *scope) extendName(part string) {
	if s.names[SensorName] != "" {
		part = s.names[SensorName] + "." + part
	}
	s.names[SensorName] = part
}

// Decode implements Decoder.
func (f *JSONFormat) Decode(m *Message, out *Batch) {
	// Programs in .NET often send a byte-order mark, and those in C their string's final NUL.
	payload := bytes.TrimPrefix(m.Payload, []byte("\ufeff"))
	if trimmed := bytes.TrimRight(payload, "\x00"); bytes.HasSuffix(trimmed, []byte("}")) {
		payload = trimmed
	}
	if len(bytes.TrimSpace(payload)) == 0 {
		return // That clears a retained message.
	}
	s := scope{Source: *m.Source}
	if s.clock.last = cmp.Or(s.clock.last, m.Follows/1000); s.Tag.Value != "" {
		s.addLabel(s.Tag.Key, s.Tag.Value)
	}
	text, isJSON := payload, json.Valid(payload)
	if !isJSON {
		text = nonFinite.ReplaceAllFunc(text, spellInJSON)
		isJSON = json.Valid(text)
	}
	switch {
	case isJSON:
		f.read(m, out, WithoutSchema(gjson.ParseBytes(text)), &s)
	case cmp.Or(s.names[SensorName], s.Spare) != "" && bareWords.Match(payload):
		f.read(m, out, gjson.Parse(`"`+string(payload)+`"`), &s)
	default:
		out.Refuse(m.Topic, m.Payload, fmt.Errorf("the message is not JSON: %w", json.Unmarshal(text, new(json.RawMessage))))
	}
}

// WithoutSchema takes a value out of the envelope that Kafka Connect writes, which has just "schema" and "payload".
func WithoutSchema(whole gjson.Result) gjson.Result {
	if !strings.Contains(whole.Raw, `"schema"`) {
		return whole
	}
	var schema, payload gjson.Result
	isEnvelope := whole.IsObject()
	whole.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "schema":
			schema = value
		case "payload":
			payload = value
		default:
			isEnvelope = false
		}
		return isEnvelope
	})
	if isEnvelope && payload.Exists() && (schema.Raw == "null" || schema.Get("type").Exists()) {
		return payload
	}
	return whole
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

func (f *JSONFormat) read(m *Message, out *Batch, whole gjson.Result, s *scope) {
	walk, before := f.walk, *out
	if isSenML(whole) && f.wordOf("t").rank != flagRank {
		walk = f.walkPack
	}
	f.decoding = decoding{m: m, out: out, whole: enclosing{value: whole}}
	if walk(whole, *s); f.mayBeTime != "" && f.untimed > 0 {
		*out, f.decoding = before, decoding{m: m, out: out, whole: f.whole, meridiems: f.meridiems, ifUntimed: doubtOfUnknownTime(f.mayBeTime)}
		walk(whole, *s)
	}
	for _, d := range f.doubts {
		f.Memory.noted.note(out, m, d)
	}
	f.decoding = decoding{}
}

func (f *JSONFormat) walk(value gjson.Result, s scope) {
	var err error
	switch s.depth++; {
	case s.depth > MaxDepth:
		err = fmt.Errorf("objects are nested over %d deep", MaxDepth)
	case value.IsObject():
		o := object{scope: s, text: value.Raw, members: f.members[s.depth][:0]}
		f.enclosing[s.depth].value = value
		f.parse(&o, value)
		f.readObject(&o)
		f.enclosing[s.depth] = enclosing{}
	case value.IsArray():
		f.walkArray(value, s)
	case s.names[SensorName] == "" && s.Spare == "" && value.Type != gjson.Null:
		err = errors.New("the message is a bare value, so --topic needs a {sensor}")
	default:
		s.names[SensorName] = cmp.Or(s.names[SensorName], s.Spare)
		f.addFields(&s, value.Raw, []member{{key: "value", word: sensorWord, role: valueKey, value: value}})
	}
	if err != nil {
		f.out.Refuse(f.m.Topic, []byte(value.Raw), err)
	}
}

// parse adds an object's members, and those below it that a flag names by their path.
func (f *JSONFormat) parse(o *object, from gjson.Result) {
	from.ForEach(func(key, value gjson.Result) bool {
		w := f.wordOf(key.Str)
		if o.place == dataSet && w.role != ignoredKey && w.rank != flagRank {
			w = sensorWord
		}
		o.add(key.Str, w, value)
		return true
	})
	if len(f.Keys.Named) == 0 {
		return
	}
	for _, path := range f.Keys.Named {
		if strings.Contains(path, ".") {
			if value := from.Get(path); value.Exists() {
				o.add(path, f.wordOf(path), value)
			}
		}
	}
}

func (f *JSONFormat) readObject(o *object) {
	defer f.release(o)
	if o.hasOPC && !f.readOPC(o) {
		return
	}
	o.findValue()
	if o.mayHave(placeKey) || o.mayHave(sensorKey) {
		o.readNames()
	}
	if o.mayHave(timeKey) {
		f.readTimes(o)
	}
	if o.hasValue {
		o.names[SensorName] = cmp.Or(o.names[SensorName], o.Spare)
	}
	if o.mayHave(statusKey) {
		f.readStatuses(o)
	}
	f.readHeaderStatuses(o)
	if f.readLabels(o); !o.hasValue || o.names[SensorName] != "" {
		f.readNumbered(o)
	}
	if o.mayHave(momentKey) {
		f.readMoments(o)
	}
	o.members = keepOnly(o.members, func(m *member) bool { return m.role != ignoredKey })
	if o.hasStatus {
		o.keepLoneStatus()
	}
	if o.timeKey != "" && o.depth > 1 && o.place == underKey && !f.agreesWithArrival(o.nanos) &&
		!slices.ContainsFunc(o.members, func(m member) bool { return m.value.Type != gjson.String || m.role == valueKey }) && !o.hasStatus {
		f.suspectTime(strings.TrimPrefix(o.names[SensorName]+"."+o.timeKey, ".")) // It measures nothing, so it may be a header.
	}
	for i := range o.members {
		if m := &o.members[i]; m.value.Type == gjson.JSON || m.own != nil {
			f.walkMember(o, m)
		}
	}
	f.addFields(&o.scope, o.text, o.members)
}

// release keeps the room of an object's members, and nothing of their message.
func (f *JSONFormat) release(o *object) {
	const mostKept = 1024
	if clear(o.members); cap(o.members) <= mostKept {
		f.members[o.depth] = o.members[:0]
	}
}

// walkMember reads one that is not saved on its object's line.
func (f *JSONFormat) walkMember(o *object, m *member) {
	inner := o.scope
	if m.own != nil {
		if inner.quality, inner.doubt = m.own.quality, cmp.Or(inner.doubt, m.own.doubt); m.own.isCause && !inner.doubt.isOfName() {
			inner.doubt = nil
		}
	}
	switch inner.place = underKey; {
	case m.value.Type != gjson.JSON:
		f.addFields(&inner, o.text, []member{{key: m.key, word: m.word, role: m.role, value: m.value, isLabel: m.isLabel}})
		return
	case m.role == valueKey:
		inner.place = underValue
	case m.word == dataSetWord:
		inner.place = dataSet
	case m.role != wrapperKey:
		inner.extendName(m.key)
	}
	f.walk(m.value, inner)
}

// keepLoneStatus gives a status that has no reading a place.
func (o *object) keepLoneStatus() {
	if len(o.members) > 0 && (!o.hasValue || slices.ContainsFunc(o.members, func(m member) bool { return m.role == valueKey })) {
		return
	}
	if o.names[SensorName] = cmp.Or(o.names[SensorName], o.Spare); !o.hasValue && o.names[SensorName] == "" {
		o.members, o.quality = append(o.members, member{key: "quality", word: sensorWord, value: textOf(o.quality)}), ""
	} else {
		o.members = append(o.members, member{key: "value", word: sensorWord, role: valueKey})
	}
}

func textOf(text string) gjson.Result { return gjson.Result{Type: gjson.String, Str: text} }
