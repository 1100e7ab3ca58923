package bridge

import (
	"math"
	"slices"

	"github.com/tidwall/gjson"
)

func (o *object) has(key string) bool {
	for i := range o.members {
		if o.members[i].key == key && o.members[i].role != ignoredKey && !o.members[i].word.isSensor {
			return true
		}
	}
	return false
}

// findValue decides whether the object is one reading, whose other keys speak of that.
func (o *object) findValue() {
	o.hasValue = o.hasValue || o.mayHave(valueKey)
	for i := 0; i < len(o.members) && o.mayHave(mayBeValueKey); i++ {
		m := &o.members[i]
		if m.role != mayBeValueKey {
			continue
		}
		switch m.role = readingKey; {
		case o.hasValue:
		case m.key == "v" && (o.has("t") || o.has("id")):
			m.role, o.hasValue, o.isShort = valueKey, true, true
		// Elsewhere, v is a voltage.
		case m.word.plain != "v" && slices.ContainsFunc(o.members, func(other member) bool {
			return other.role == sensorKey && other.word.rank != ownRank || other.word.plain == "qc"
		}):
			m.role, o.hasValue = valueKey, true
		}
	}
	if !o.hasValue && len(o.members) == 3 && o.has("id") && o.has("t") && o.has("q") && o.find("q").value.IsBool() {
		o.hasValue, o.isShort = true, true
	}
}

// readNames takes the plant, the line, the device and the best name of the sensor. The keys that give none are readings.
func (o *object) readNames() {
	// What the topic names, a key of the same name does not: it may be a model or a voltage.
	outer, namesAll := o.names, o.ByWildcards && o.has("plant") && o.has("line") && o.has("device")
	var best [4]*member
	for i := range o.members {
		m := &o.members[i]
		if m.role != placeKey && m.role != sensorKey {
			continue
		}
		part := m.word.part
		switch m.role = readingKey; {
		case m.value.Type == gjson.Null && (m.word.rank <= ownRank || part != SensorName || o.namesSensor(m)):
			m.role = ignoredKey
		case !m.isPlain(), best[part] != nil && best[part].word.rank < m.word.rank:
		case part == SensorName && o.namesSensor(m):
			best[part] = m
		case part != SensorName && (m.word.rank == flagRank || (!o.isGiven[part] || namesAll) && m.value.Num == math.Trunc(m.value.Num)):
			best[part] = m
		case m.word.rank <= usualRank && (part != SensorName || m.word.rank == ownRank) && m.value.String() == outer[part]:
			m.role = ignoredKey
		}
	}
	for part, m := range best {
		if m == nil {
			continue
		}
		if m.role = ignoredKey; part != SensorName {
			o.names[part], o.isGiven[part] = m.value.String(), o.isGiven[part] || m.word.rank == flagRank
		} else if m.value.String() != outer[part] {
			o.extendName(m.value.String())
		}
	}
}

// namesSensor reports whether a key may give a sensor's name. The rest of the vocabulary does so only where nothing else has.
func (o *object) namesSensor(m *member) bool {
	isOpen := o.names[SensorName] == "" || o.place == inArray
	rank := m.word.rank
	switch {
	case rank <= ownRank:
		return o.hasValue || m.value.Type == gjson.String || rank == flagRank
	case !o.hasValue:
		return false
	case m.word.plain == "id":
		// That of a whole message may well be the message's own.
		return o.isShort || o.depth > 1 && (rank == usualRank || isOpen)
	case rank == weakRank:
		// A number under "signal" is its strength.
		return m.value.Type == gjson.String && (o.place == inArray || isOpen && o.Spare == "")
	}
	return rank == usualRank || isOpen
}
