package series

import (
	"bytes"
	"math"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/prefetch"
	"shoal/internal/values/topology"
)

type point struct {
	time  int64
	value float64
}

// log is readings in the order of their stamps.
//
// In the short form an entry takes one word, which has its time and its value, and one element of stamps.
// The long form has two of each, and holds any reading. The zero log is long.
type log struct {
	slots  []Slot
	words  []uint64
	stamps []uint32
	logForm
}

// logForm says what the numbers of a short log stand for.
type logForm struct {
	// A time is origin plus so many units. unit is 0 in the long form.
	unit, origin int64
	// A value is an integer over divisor, or a float32 if that is 0.
	divisor    float64
	firstStamp topology.Stamp
}

const millisecond = 1000

func (f *logForm) isLong() bool { return f.unit == 0 }

// width returns how many words an entry takes, and how many elements of stamps.
func (f *logForm) width() int {
	if f.isLong() {
		return 2
	}
	return 1
}

// entryBytes returns what an entry takes in all.
func (f *logForm) entryBytes() int { return 1 + (8+4)*f.width() }

func (f *logForm) timeOf(word uint64) int64 { return f.origin + int64(word)>>32*f.unit }

func (f *logForm) valueOf(word uint64) float64 {
	if f.divisor == 0 {
		return float64(math.Float32frombits(uint32(word)))
	}
	return float64(int32(word)) / f.divisor
}

// timePart returns a time's part of a word. That gives the time back only if the form holds it.
func (f *logForm) timePart(time int64) uint64 {
	ticks := time - f.origin
	if f.unit == millisecond {
		ticks /= millisecond
	}
	return uint64(ticks) << 32
}

// valuePart is timePart for a value.
func (f *logForm) valuePart(value float64) uint64 {
	if f.divisor == 0 {
		return uint64(math.Float32bits(float32(value)))
	}
	return uint64(uint32(block.Round(value * f.divisor)))
}

// holds reports whether a word gives a reading back bit for bit.
func (f *logForm) holds(word uint64, time int64, value float64) bool {
	return f.timeOf(word) == time && math.Float64bits(f.valueOf(word)) == math.Float64bits(value)
}

func (f *logForm) holdsStamp(stamp topology.Stamp) bool { return stamp-f.firstStamp <= math.MaxUint32 }

func (l *log) time(i int) int64 {
	if l.isLong() {
		return int64(l.words[2*i])
	}
	return l.timeOf(l.words[i])
}

func (l *log) value(i int) float64 {
	if l.isLong() {
		return math.Float64frombits(l.words[2*i+1])
	}
	return l.valueOf(l.words[i])
}

func (l *log) point(i int) point { return point{l.time(i), l.value(i)} }

func (l *log) stamp(i int) topology.Stamp {
	if l.isLong() {
		return topology.Stamp(l.stamps[2*i]) | topology.Stamp(l.stamps[2*i+1])<<32
	}
	return l.firstStamp + topology.Stamp(l.stamps[i])
}

// through returns how many of the first n entries are at or below a stamp.
func (l *log) through(stamp topology.Stamp, n int) int {
	if l.isLong() {
		return sort.Search(n, func(i int) bool { return l.stamp(i) > stamp })
	}
	if stamp < l.firstStamp {
		return 0
	}
	stamps, most := l.stamps[:n], uint64(stamp-l.firstStamp)
	return sort.Search(n, func(i int) bool { return uint64(stamps[i]) > most })
}

// cut keeps the first n entries.
func (l *log) cut(n int) {
	// A statement that changes only a slice's length needs no write barrier.
	l.slots = l.slots[:n]
	l.words = l.words[:n*l.width()]
	l.stamps = l.stamps[:n*l.width()]
}

func (l log) prefix(n int) log {
	l.cut(n)
	return l
}

// decode fills times and values with those of the entries from position first on.
func (l *log) decode(first int, times []int64, values []float64) {
	values = values[:len(times)]
	if l.isLong() {
		for i := range times {
			times[i], values[i] = int64(l.words[2*(first+i)]), math.Float64frombits(l.words[2*(first+i)+1])
		}
		return
	}
	form := l.logForm
	for i, word := range l.words[first:][:len(times)] {
		times[i], values[i] = form.timeOf(word), form.valueOf(word)
	}
}

// choose looks at as many entries as there are classes, from position first on. It lists those that are in a window
// and whose slots have a class, and returns how many they are.
func (l *log) choose(first int, classOf *[slots]uint8, window scan.Window, classes []int32, times []int64, values []float64) (n int) {
	l.decode(first, times[:len(classes)], values)
	length := uint64(window.To - window.From)
	for i, slot := range l.slots[first:][:len(classes)] {
		class, time := classOf[slot%slots], times[i]
		classes[n], times[n], values[n] = int32(class), time, values[i]
		if uint64(time-window.From) > length {
			class = unwanted
		}
		n += int(1 - class>>7)
	}
	return n
}

// extent returns the earliest and the latest time of the entries from position first up to end.
func (l *log) extent(first, end int) scan.Window {
	from, to := int64(math.MaxInt64), int64(never)
	if l.isLong() {
		for i := first; i < end; i++ {
			from, to = min(from, int64(l.words[2*i])), max(to, int64(l.words[2*i]))
		}
		return scan.Window{From: from, To: to}
	}
	origin, unit := l.origin, l.unit
	for _, word := range l.words[first:end] {
		time := origin + int64(word)>>32*unit
		from, to = min(from, time), max(to, time)
	}
	return scan.Window{From: from, To: to}
}

// has reports whether a slot has a reading in a window among the entries from position first up to end.
func (l *log) has(first, end int, slot Slot, window scan.Window) bool {
	for i := first; ; i++ {
		skipped := bytes.IndexByte(l.slots[i:end], slot)
		if i += skipped; skipped < 0 || l.time(i) >= window.From && l.time(i) <= window.To {
			return skipped >= 0
		}
	}
}

// prefetchPoints starts to load the times and values from position first up to end.
func (l *log) prefetchPoints(first, end int) {
	prefetch.Slice(l.words[first*l.width() : end*l.width()])
}

// prefetch starts to load those entries' slots too.
func (l *log) prefetch(first, end int) {
	prefetch.Slice(l.slots[first:end])
	l.prefetchPoints(first, end)
}

// newPoints returns a long log of n entries that keeps no stamps, and need not be in their order.
func newPoints(n int) log {
	b := newBody(2*n + wordsFor[Slot](n))
	return log{slots: carve[Slot](&b, n)[:n], words: carve[uint64](&b, 2*n)[:2*n]}
}

func (l *log) setPoint(i int, slot Slot, p point) {
	l.slots[i], l.words[2*i], l.words[2*i+1] = slot, uint64(p.time), math.Float64bits(p.value)
}

// addPoint adds an entry to such a log.
func (l *log) addPoint(slot Slot, p point) {
	l.slots = append(l.slots, slot)
	l.words = append(l.words, uint64(p.time), math.Float64bits(p.value))
}

// add reports false, and adds nothing, if the log's form cannot hold the entry.
func (l *log) add(slot Slot, p point, stamp topology.Stamp) bool {
	if l.isLong() {
		l.addPoint(slot, p)
		l.stamps = append(l.stamps, uint32(stamp), uint32(stamp>>32))
		return true
	}
	word := l.timePart(p.time) | l.valuePart(p.value)
	if !l.holds(word, p.time, p.value) || !l.holdsStamp(stamp) {
		return false
	}
	l.slots = append(l.slots, slot)
	l.words = append(l.words, word)
	l.stamps = append(l.stamps, uint32(stamp-l.firstStamp))
	return true
}

// addAll adds the entries of another log, which its form must hold.
func (l *log) addAll(from *log) {
	if l.logForm == from.logForm {
		l.slots, l.words, l.stamps = append(l.slots, from.slots...), append(l.words, from.words...), append(l.stamps, from.stamps...)
		return
	}
	for i, slot := range from.slots {
		l.add(slot, from.point(i), from.stamp(i))
	}
}

// shortestForm returns one that holds all the entries. It is short if it can be, unless the log is long and empty.
func (l *log) shortestForm() logForm {
	if !l.isLong() || len(l.slots) == 0 {
		return l.logForm
	}
	form := logForm{unit: millisecond, origin: l.time(len(l.slots) - 1), divisor: 1, firstStamp: l.stamp(0)}
	// A finer form may not hold what a coarser one did, so each change starts again.
	for i := 0; i < len(l.slots); i++ {
		p := l.point(i)
		word := form.timePart(p.time) | form.valuePart(p.value)
		if form.holds(word, p.time, p.value) {
			continue
		}
		switch holdsTime := form.timeOf(word) == p.time; {
		case !holdsTime && form.unit == millisecond:
			form.unit = 1
		case !holdsTime, form.divisor == 0:
			return logForm{}
		case form.divisor < mostDivisor:
			form.divisor *= 10
		default:
			form.divisor = 0
		}
		i = -1
	}
	if !form.holdsStamp(l.stamp(len(l.slots) - 1)) {
		return logForm{}
	}
	return form
}

// mostDivisor has as many digits as a short value.
const mostDivisor = 1e9

// successor returns an empty log whose form will most likely hold the readings that follow.
func (l *log) successor() log {
	form := l.shortestForm()
	if last := len(l.slots) - 1; !form.isLong() && last >= 0 {
		form.origin, form.firstStamp = l.time(last), l.stamp(last)
	}
	return log{logForm: form}
}
