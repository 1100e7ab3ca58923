package bridge

import (
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// A small whole number under an unknown key may be a reading, or may say which of several machines a message is from. One message cannot tell, but a stream can.
// Such a key becomes a label if the number's first change comes with a leap of a reading that was steady, or if its first numbers take turns.
// It is a reading for good once it has had anything but such a number.

const (
	// highestNumber bounds those of machines. They count from 1, and a 0 shows a switch or a measurement.
	highestNumber = 32
	// Numbers take turns if the first messages have them in one order for rounds rounds. That is looked for up to longestRound.
	rounds, longestRound = 3, 8
	// A reading leaps if it at least doubles or halves, and changes by leastLeap.
	leastLeap = 5
	// mostNumbered bounds the devices that are followed, and longestCompared the object that is kept of each.
	mostNumbered, longestCompared = 50_000, 2 << 10
)

// numbered follows the unknown keys of one device's objects.
type numbered struct {
	keys map[string]*numberedKey
	// last is the object before, while a key has yet to change.
	last []byte
	// leapers are the keys whose readings have leapt meanwhile, so that their leaps show nothing.
	leapers []string
}

type numberedKey struct {
	// first has its first few numbers.
	first      []byte
	hasChanged bool
	isReading  bool
}

func mayNumberMachine(value gjson.Result) bool {
	return value.Type == gjson.Number && value.Num >= 1 && value.Num <= highestNumber && len(value.Raw) <= 2
}

// readNumbered puts an object's readings in doubt if an unknown key shows them to be another machine's.
func (f *JSONFormat) readNumbered(o *object) {
	if !o.hasUnknown {
		return
	}
	owner := hashNames(f.Table, &o.names)
	n, awaitsChange, isEarly := f.numbered[owner], false, false
	if n == nil {
		n = f.follow(owner)
	}
	for i := range o.members {
		m := &o.members[i]
		if !m.word.isUnknown || m.role != readingKey || m.isLabel || m.value.Type == gjson.Null {
			continue
		}
		k := n.keyOf(m)
		if k == nil || k.isReading {
			continue
		}
		if k.isReading = !mayNumberMachine(m.value); !k.isReading && f.isOtherMachine(o, m, n, mix(owner, xxhash.Sum64String(m.key))) {
			m.isLabel = true
			o.addLabel(m.key, m.value.Raw)
			o.doubt = newDoubt(doubtfulName, m.key, "the number under %.100[1]q seems to tell devices or sensors apart; give --key device=%.100[1]s, --key sensor=%.100[1]s, or --sensor-keys %.100[1]s if it is only a reading")
		}
		if !k.hasChanged && !k.isReading {
			awaitsChange, isEarly = true, isEarly || len(k.first) < rounds*longestRound
		}
	}
	if isEarly && o.doubt == nil {
		f.compareOthers(gjson.ParseBytes(n.last), gjson.Parse(o.text), "", n.noteLeaper)
	}
	if awaitsChange && len(o.text) <= longestCompared {
		n.last = append(n.last[:0], o.text...)
	}
}

// keyOf returns nil for a key that there is no room for. Half of the room is for those that start with a machine's number.
func (n *numbered) keyOf(m *member) *numberedKey {
	k := n.keys[m.key]
	if k == nil && (len(n.keys) < mostLabels || len(n.keys) < 2*mostLabels && mayNumberMachine(m.value)) {
		k = new(numberedKey)
		n.keys[strings.Clone(m.key)] = k
	}
	return k
}

func (n *numbered) noteLeaper(key string, a, b float64) bool {
	if isLeap(a, b) && len(n.leapers) < mostLabels && !slices.Contains(n.leapers, key) {
		n.leapers = append(n.leapers, strings.Clone(key))
	}
	return false
}

func (f *JSONFormat) follow(owner uint64) *numbered {
	if f.numbered == nil || len(f.numbered) == mostNumbered {
		f.numbered = map[uint64]*numbered{}
	}
	f.numbered[owner] = &numbered{keys: map[string]*numberedKey{}}
	return f.numbered[owner]
}

// isOtherMachine takes a key's next number. Once it is a label, the memory has the question, whose answer is the sensors' own number.
func (f *JSONFormat) isOtherMachine(o *object, m *member, n *numbered, question uint64) bool {
	question = mix(question, highestNumber)
	k, number := n.keys[m.key], byte(m.value.Num)
	if f.Memory.knows(question) {
		return !f.Memory.claim(question, uint64(number))
	}
	isEarly := len(k.first) < rounds*longestRound
	if isEarly {
		k.first = append(k.first, number)
	}
	isFirstChange := !k.hasChanged && number != k.first[0]
	k.hasChanged = k.hasChanged || isFirstChange
	hasOther := func(test func(key string, a, b float64) bool) bool {
		return f.compareOthers(gjson.ParseBytes(n.last), gjson.Parse(o.text), m.key, test)
	}
	leaps := func(key string, a, b float64) bool { return isLeap(a, b) && !slices.Contains(n.leapers, key) }
	differs := func(_ string, a, b float64) bool { return a != b }
	if isFirstChange && hasOther(leaps) || isEarly && takeTurns(k.first) && hasOther(differs) {
		f.Memory.claim(question, uint64(k.first[0]))
		return true
	}
	return false
}

func isLeap(a, b float64) bool {
	low, high := min(math.Abs(a), math.Abs(b)), max(math.Abs(a), math.Abs(b))
	return low > 0 && math.Abs(a-b) >= leastLeap && (high >= 2*low || a*b < 0)
}

// takeTurns reports whether some numbers are just so many rounds of different ones.
func takeTurns(numbers []byte) bool {
	round := len(numbers) / rounds
	return round > 1 && len(numbers)%rounds == 0 && slices.Equal(numbers[round:], numbers[:len(numbers)-round]) &&
		len(slices.Compact(slices.Sorted(slices.Values(numbers[:round])))) == round
}

// compareOthers reports whether two objects have, at any depth, a reading besides one key's whose two values pass a test.
func (f *JSONFormat) compareOthers(before, now gjson.Result, except string, test func(key string, a, b float64) bool) (passes bool) {
	// An array's keys are positions.
	earlier := map[string]gjson.Result{}
	before.ForEach(func(key, value gjson.Result) bool {
		earlier[key.String()] = value
		return true
	})
	now.ForEach(func(key, value gjson.Result) bool {
		switch w, other := f.wordOf(key.Str), earlier[key.String()]; {
		case except != "" && key.String() == except || w.role == timeKey || w.role == ignoredKey:
		case value.Type == gjson.JSON && other.Type == gjson.JSON:
			passes = f.compareOthers(other, value, "", test)
		case value.Type == gjson.Number && other.Type == gjson.Number:
			passes = test(key.String(), other.Num, value.Num)
		}
		return !passes
	})
	return passes
}
