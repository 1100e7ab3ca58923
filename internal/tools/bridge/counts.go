package bridge

import (
	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// A number under a key such as "good" or "bad" may be a truth, or may count parts. A truth has two values, and agrees with its opposite.

func (m *member) mayBeCount() bool {
	return m.word.mayCount && m.value.Type == gjson.Number && m.value.Num >= 0 && m.word.rank != flagRank
}

// isCount reports whether one of some members is shown to be a count: by its number, its earlier ones, or its opposite.
func (f *JSONFormat) isCount(o *object, m *member, members []member) bool {
	if !m.mayBeCount() {
		return false
	}
	// A true that is spelled 255 is never both odd and even.
	hasHad := mix(hashNames(f.Table, &o.names), xxhash.Sum64String(m.key))
	if m.value.Num > 1 {
		f.Memory.note(mix(hasHad, m.value.Uint()%2))
		return true
	} else if f.Memory.knows(mix(hasHad, 0)) && f.Memory.knows(mix(hasHad, 1)) {
		return true
	}
	other := m.opposite(members)
	return other != nil && (other.value.Num > 1 || other.value.Num == m.value.Num)
}

// opposite returns the only other member that may be a count, if its word says the reverse.
func (m *member) opposite(members []member) (found *member) {
	for i := range members {
		if other := &members[i]; other.key != m.key && other.mayBeCount() {
			if found != nil || other.word.truths[true] != m.word.truths[false] {
				return nil
			}
			found = other
		}
	}
	return found
}
