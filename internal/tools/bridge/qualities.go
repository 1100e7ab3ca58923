package bridge

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/quality"
)

// leastSevereCode is where OPC UA's uncertain codes start, and its bad ones follow.
const leastSevereCode = 1 << 30

// ownStatus is a member's status, or the doubt about it.
type ownStatus struct {
	quality string
	doubt   *doubt
	// isCause says that the member is what has put its object's status in doubt. It may be an alarm, and is itself sound.
	isCause bool
}

// verdict is what the packages quality and vocabulary say of a text.
type verdict struct {
	isWords, isSure, isBad, isClassicGood, isClassicBad, isMeasurement, isState, isNumber bool
}

func (f *JSONFormat) judge(text string) verdict {
	const mostVerdicts, longestStatus = 4096, 200
	if len(text) > longestStatus {
		return verdict{}
	}
	v, isKnown := f.verdicts[text]
	if !isKnown {
		if f.verdicts == nil || len(f.verdicts) == mostVerdicts {
			f.verdicts = map[string]verdict{}
		}
		code, isCode := quality.Code(text)
		v = verdict{!isCode && quality.Known(text), quality.IsSurelyStatus(text) || code >= leastSevereCode, quality.Unstated.IsBad(text),
			quality.IsClassicGood(text), quality.IsClassicBad(text), quality.IsMeasurement(text), vocabulary.IsState(text), isCode}
		f.verdicts[strings.Clone(text)] = v
	}
	return v
}

// readStatuses takes the best key that is surely a status for the object's. The others are readings, and are watched for a bad one.
func (f *JSONFormat) readStatuses(o *object) {
	outer, isInDoubt, best := o.quality, o.doubt != nil, -1
	for i := range len(o.members) {
		if o.members[i].role != statusKey {
			continue
		}
		isUnwrapped := f.unwrapStatus(o, i)
		m := &o.members[i]
		if m.role = readingKey; m.value.Type == gjson.Null && m.word.status.Owner == "" && m.word.rank <= usualRank {
			m.role = ignoredKey
		} else if m.isPlain() && (isUnwrapped && o.hasValue || f.isStatus(o, m)) && (best < 0 || f.outranks(m, &o.members[best])) {
			best = i
		}
	}
	if best >= 0 {
		o.members[best].role, o.quality, o.hasStatus = ignoredKey, o.statusOf(&o.members[best]), true
	}
	for i := range o.members {
		switch m := &o.members[i]; {
		case m.word.role != statusKey || m.role != readingKey:
		case m.word.truths != nil:
			if !o.hasValue && f.isCount(o, m, o.members) || f.judge(o.quality).isBad || !f.mayDeny(m) {
				continue
			}
			if !o.hasValue && !isInDoubt {
				m.own = &ownStatus{quality: o.quality, isCause: true}
			}
			o.doubt = cmp.Or(o.doubt, doubtOfStatus(m))
		case m.isPlain():
			f.watchStatus(o, i, outer)
		}
	}
}

// wrapsReadings reports whether an object is an envelope, whose "status" is that of the message and of no machine.
func (o *object) wrapsReadings() bool {
	return slices.ContainsFunc(o.members, func(m member) bool { return m.role == wrapperKey && m.value.Type == gjson.JSON })
}

// readHeaderStatuses lets a key such as "success" speak of an object's readings from within its "meta" or its "result".
func (f *JSONFormat) readHeaderStatuses(o *object) {
	for i := range o.members {
		header := &o.members[i]
		if header.value.Type != gjson.JSON || header.role != envelopeKey && (header.role != readingKey || !header.word.headsStates) {
			continue
		}
		var statuses []member
		header.value.ForEach(func(key, value gjson.Result) bool {
			if w := f.wordOf(key.Str); w.role == statusKey {
				statuses = append(statuses, member{key: key.Str, word: w, value: value})
			}
			return true
		})
		for _, m := range statuses {
			denies := m.word.truths != nil && !f.isCount(o, &m, statuses) && f.mayDeny(&m)
			if o.doubt == nil && (denies || f.judge(m.value.Str).isSure && f.judge(m.value.Str).isBad) {
				o.doubt, header.own = doubtOfStatus(&m), &ownStatus{quality: o.quality, isCause: true}
			}
		}
	}
}

// mayDeny reports whether a key such as "error" or "success" that is not the status may say that the value is bad. A fraction is a measurement.
func (f *JSONFormat) mayDeny(m *member) bool {
	text := m.value.String()
	truth, err := strconv.ParseBool(text)
	switch plain := vocabulary.Plain(text); {
	case err == nil:
	case m.value.Type == gjson.Null, m.value.Num != math.Trunc(m.value.Num), plain == "ok", plain == "good":
		return false
	default:
		truth = !slices.Contains([]string{"", "0", "00", "no", "none", "null", "noerror", "code0"}, plain)
	}
	return f.judge(m.word.truths[truth]).isBad
}

// unwrapStatus replaces an object such as {"Code": 0, "Symbol": "Good"} by its status, and adds a member for whatever else that holds.
func (f *JSONFormat) unwrapStatus(o *object, at int) bool {
	m := o.members[at]
	if !m.value.IsObject() || m.word.truths != nil {
		return false
	}
	for _, key := range [...]string{"Symbol", "Code", "symbol", "code", "value"} {
		inner := m.value.Get(key)
		if !inner.Exists() || inner.Type == gjson.JSON || (!o.hasValue || m.word.status.Owner != "") && !f.judge(inner.String()).isSure {
			continue
		}
		var others []string
		m.value.ForEach(func(other, value gjson.Result) bool {
			if name := strings.ToLower(other.Str); other.Str != key && name != "code" && name != "name" && name != "description" {
				others = append(others, other.Raw+":"+value.Raw)
			}
			return true
		})
		if o.members[at].value = inner; others != nil {
			o.add(m.key, sensorWord, gjson.Parse("{"+strings.Join(others, ",")+"}"))
		}
		return true
	}
	return false
}

// isStatus reports whether a member is surely the status of its whole object, and no reading.
func (f *JSONFormat) isStatus(o *object, m *member) bool {
	switch w := m.word; {
	case w.rank == flagRank:
		return true
	case w.status.Owner != "":
		return false
	case !o.hasValue:
		// A number may be a measured quality.
		return w.plain == "quality" && m.value.Type != gjson.Number
	case w.truths != nil:
		return m.value.IsBool()
	case w.rank == usualRank && !w.status.MayBeState, m.key == "q" && o.isShort, w.rank == weakRank && m.value.IsBool(), o.isSiemens(m):
		return true
	}
	// A small number under "status" may well be a machine's state.
	v := f.judge(m.value.String())
	return v.isSure || v.isWords && m.value.Type == gjson.String
}

// isSiemens reports whether a member is the quality of Siemens' Industrial Edge, whose 0 is bad.
func (o *object) isSiemens(m *member) bool { return m.key == "qc" && o.has("val") }

// outranks prefers a flag's key, then any to a truth, then a bad status, and then one that says whose code it is.
func (f *JSONFormat) outranks(m, other *member) bool {
	if m.word.rank == flagRank || other.word.rank == flagRank {
		return m.word.rank == flagRank
	} else if (m.word.truths == nil) != (other.word.truths == nil) {
		return m.word.truths == nil
	}
	if isBad, otherIsBad := f.judge(m.truthOrText()).isBad, f.judge(other.truthOrText()).isBad; isBad != otherIsBad {
		return isBad
	}
	return m.word.status.IsQualified && (!other.word.status.IsQualified || strings.HasPrefix(m.word.plain, "opc"))
}

func (m *member) truthOrText() string {
	if m.word.truths != nil && m.value.IsBool() {
		return m.word.truths[m.value.Bool()]
	}
	return m.value.String()
}

// statusOf labels Siemens' codes, which mean other things elsewhere.
func (o *object) statusOf(m *member) string {
	switch status := m.truthOrText(); {
	case !o.isSiemens(m):
		return status
	case status == "0":
		return quality.AsBad(status)
	case status == "1":
		return status + " (Uncertain)"
	case status == "2", status == "3":
		return status + " (Good)"
	default:
		return status
	}
}

// watchStatus lets a reading whose key may be a status say that others are bad, if it surely does. If it only may, they are in doubt.
// outer is the status that the object has from above, which the member itself keeps.
func (f *JSONFormat) watchStatus(o *object, at int, outer string) {
	m := &o.members[at]
	if !o.hasValue && m.word.rank == weakRank {
		return
	}
	status := m.value.String()
	v, sentGood := f.judge(status), mix(hashNames(f.Table, &o.names), xxhash.Sum64String(m.key))
	switch {
	case v.isClassicGood:
		f.Memory.note(sentGood)
		return
	case v.isMeasurement:
		f.Memory.forget(sentGood)
		return
	case !v.isBad && !v.isClassicBad && !quality.IsTroubleLetter(status):
		return
	}
	owner, isSure := o.ownerOf(at)
	isStray := owner == nil && m.word.status.Owner != ""
	// Elsewhere, a status of 5 or "Fault" is the machine's, and a quality of 20 is measured unless the table says otherwise.
	speaksOfValue := !isStray && (o.hasValue || o.wrapsReadings() && owner == nil && !f.judge(status).isNumber || (owner != nil || m.word.status.IsQualified) && !m.value.IsBool())
	var said ownStatus
	switch {
	case isStray && !o.hasValue:
		return
	case v.isClassicBad && f.Memory.knows(sentGood) && !isStray:
		said.quality = quality.AsBad(status)
	case v.isBad && (v.isSure || f.Memory.knows(sentGood) && !isStray):
		said.quality = status
	case speaksOfValue && (v.isBad && !o.hasStatus || quality.IsTroubleLetter(status) && m.word.status.MayBeState || m.word.plain == "qc" && status == "0"):
		isSure = false
	default:
		return
	}
	if !isSure {
		said = ownStatus{quality: o.quality, doubt: doubtOfStatus(m)}
	}
	switch m.own = &(ownStatus{quality: outer}); {
	case owner != nil:
		owner.own = &said
	case said.doubt != nil:
		o.doubt = said.doubt
	case !f.judge(o.quality).isBad:
		o.quality = said.quality
	}
}

// ownerOf returns the member that a key such as flow_quality speaks of, or nil. isSure is false if that is only likely, or if there should be one.
func (o *object) ownerOf(at int) (owner *member, isSure bool) {
	m := &o.members[at]
	if m.word.status.Owner == "" {
		return nil, true
	}
	// It mostly stands just before.
	for back := range len(o.members) {
		other := &o.members[(at-back+len(o.members))%len(o.members)]
		switch {
		case other.word.role == statusKey || other.role == ignoredKey:
		case other.word.plain == m.word.ownerPlain:
			return other, true
		case strings.HasPrefix(other.key, m.word.status.Owner) && strings.ContainsAny(other.key, "(["):
			owner = other
		}
	}
	return owner, false
}

// suspectStatus is for text beside a value, under a key that means nothing.
func (f *JSONFormat) suspectStatus(o *object, m *member) {
	if v := f.judge(m.value.Str); v.isSure && v.isBad && !o.hasStatus {
		o.doubt = doubtOfStatus(m)
	}
}

func doubtOfStatus(m *member) *doubt {
	return newDoubt(doubtfulStatus, m.key, "the key %.100[1]q is %.100[2]q, which may be a bad quality; give --key quality=%.100[1]s, or --sensor-keys %.100[1]s if it is only a reading", m.value.String())
}
