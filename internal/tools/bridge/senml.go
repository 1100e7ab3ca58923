package bridge

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// This file reads SenML, as RFC 8428 has it.

const (
	// senMLVersion is the newest that is known. A time below leastAbsoluteTime, in seconds, counts from now.
	senMLVersion, leastAbsoluteTime = 10, 1 << 28
	// latestTime is about the last second that nanoseconds can hold.
	latestTime = 9e9
)

var errNoRecord = errors.New("a record of SenML must be an object")

var senMLLabels = []string{"bn", "bt", "bu", "bv", "bs", "bver", "n", "u", "v", "vs", "vb", "vd", "s", "t", "ut"}

// isSenML reports whether a message is a pack, or a lone record. Its first value must have a name, and only records with base fields may come before that.
func isSenML(whole gjson.Result) bool {
	// Most messages are told by their first key. A pack's may be any.
	if rest := strings.TrimLeft(whole.Raw, "{ \t\r\n\""); whole.IsObject() && !slices.Contains(senMLLabels, rest[:max(strings.IndexByte(rest, '"'), 0)]) {
		return false
	}
	var hasBase, hasName, hasValue, hasOthers, hasAnyBase bool
	note := func(key, value gjson.Result) bool {
		hasAnyBase = hasAnyBase || strings.HasPrefix(key.Str, "b") && slices.Contains(senMLLabels, key.Str)
		switch isText := value.Type == gjson.String; key.Str {
		case "bn", "n":
			hasName, hasBase = hasName || isText, hasBase || isText && key.Str == "bn"
		case "bt", "bver":
			hasBase = hasBase || value.Num >= leastAbsoluteTime || key.Str == "bver"
		case "v", "vs", "vb", "vd", "s":
			hasValue = true
		default:
			hasOthers = hasOthers || !slices.Contains(senMLLabels, key.Str)
		}
		return true
	}
	isPack := func() bool { return hasName && hasValue && (whole.IsArray() || !hasOthers) || hasBase && !hasOthers }
	if whole.IsObject() {
		whole.ForEach(note)
	} else if whole.IsArray() {
		whole.ForEach(func(_, record gjson.Result) bool {
			if record.IsObject() {
				record.ForEach(note)
			}
			return hasAnyBase && !hasValue && !isPack()
		})
	}
	return isPack()
}

// record is one of a pack, with the base fields that hold for it.
type record struct {
	text   string
	fields map[string]gjson.Result
	// others has the keys that SenML does not define, in turn with their values.
	others []gjson.Result
}

func (r *record) name() string { return r.fields["bn"].String() + r.fields["n"].String() }

func (r *record) unit() string { return cmp.Or(r.fields["u"].String(), r.fields["bu"].String()) }

// eachRecord visits those of a pack. Each is valid until the next.
func eachRecord(pack gjson.Result, visit func(*record)) {
	r := record{fields: map[string]gjson.Result{}}
	take := func(_, element gjson.Result) bool {
		for label := range r.fields {
			if label[0] != 'b' {
				delete(r.fields, label)
			}
		}
		if r.text, r.others = element.Raw, r.others[:0]; element.IsObject() {
			element.ForEach(func(key, value gjson.Result) bool {
				if slices.Contains(senMLLabels, key.Str) {
					r.fields[key.Str] = value
				} else {
					r.others = append(r.others, key, value)
				}
				return true
			})
		}
		visit(&r)
		return true
	}
	if pack.IsArray() {
		pack.ForEach(take)
	} else {
		take(pack, pack)
	}
}

func (f *JSONFormat) walkPack(pack gjson.Result, s scope) {
	// One name may have several units, as a position's longitude and latitude do.
	units, isShared := map[string]string{}, map[string]bool{}
	var unknown *doubt
	eachRecord(pack, func(r *record) {
		if first, isSeen := units[r.name()]; !isSeen {
			units[r.name()] = r.unit()
		} else if first != r.unit() && first != "" && r.unit() != "" {
			isShared[r.name()] = true
		} else if first == "" {
			units[r.name()] = r.unit()
		}
		unknown = cmp.Or(unknown, r.doubtOfMeaning())
	})
	s.depth, s.doubt = 1, unknown
	eachRecord(pack, func(r *record) {
		if !strings.HasPrefix(r.text, "{") {
			if r.text != "null" {
				f.out.Refuse(f.m.Topic, []byte(r.text), errNoRecord)
			}
			return
		}
		o := object{scope: s, text: r.text, members: f.members[s.depth][:0], hasValue: true}
		if r.name() != "" {
			o.extendName(r.name())
		}
		if o.names[SensorName] = cmp.Or(o.names[SensorName], o.Spare, "value"); isShared[r.name()] {
			o.names[SensorName] += ",u=" + r.unit()
		} else if r.unit() != "" && !f.wordOf("u").isSensor {
			o.addLabel("u", r.unit())
		}
		f.readRecord(&o, r)
	})
}

// doubtOfMeaning is set if the specification forbids a reader that knows no more than this one to use the pack.
func (r *record) doubtOfMeaning() *doubt {
	if version := r.fields["bver"]; version.Float() > senMLVersion {
		return newDoubt(doubtfulName, "bver", "the pack's %s is %.20s, and only SenML's versions up to %d are known", version.Raw, senMLVersion)
	}
	for i := 0; i < len(r.others); i += 2 {
		if key := r.others[i].Str; strings.HasSuffix(key, "_") {
			return newDoubt(doubtfulName, key, "the pack has the field %.100q, which SenML says must be understood")
		}
	}
	return nil
}

// readRecord reads a record as an object with a value, so that a key which SenML does not define means what it does elsewhere.
func (f *JSONFormat) readRecord(o *object, r *record) {
	for _, label := range [...]string{"v", "vs", "vb", "vd", "s"} {
		value, isSet := r.fields[label]
		if base := r.fields["b"+label]; base.Num != 0 && value.Type == gjson.Number {
			value.Num += base.Num
			value.Raw = strconv.FormatFloat(value.Num, 'g', -1, 64)
		}
		if isSet && label == "s" {
			o.add("sum", sensorWord, value)
		} else if isSet {
			o.add("value", sensorWord, value)
			o.members[len(o.members)-1].role = valueKey
		}
	}
	base, offset := r.fields["bt"], r.fields["t"]
	// Each is rounded by itself, since a double has no room for the microseconds of their sum.
	micros := func(seconds float64) int64 { return int64(math.Round(seconds * 1e6)) }
	switch seconds := base.Num + offset.Num; {
	case base.Type > gjson.Number || offset.Type > gjson.Number || !(math.Abs(base.Num)+math.Abs(offset.Num) < latestTime) || seconds <= -leastAbsoluteTime:
		written := strings.Trim(base.Raw+"+"+offset.Raw, "+")
		o.timeDoubt = newDoubt(doubtfulTime, "t", "SenML's %s and bt count seconds, and are %.100s; if this is not SenML, give --key ts=t, --key sensor=n and --key value=v", written)
		o.add("t", sensorWord, textOf(written))
	case seconds >= leastAbsoluteTime:
		o.nanos = (micros(base.Num) + micros(offset.Num)) * 1000
	case seconds != 0 && !f.m.Retained && !f.m.Unstamped:
		o.nanos, f.m.CountsFromArrival = f.m.Arrived+micros(seconds)*1000, true
	}
	for i := 0; i < len(r.others); i += 2 {
		o.add(r.others[i].Str, f.wordOf(r.others[i].Str), r.others[i+1])
	}
	f.readObject(o)
}
