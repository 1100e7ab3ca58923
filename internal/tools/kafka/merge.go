package kafka

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/tools/bridge"
)

// Adding partitions to a topic moves its keys, so a backlog can have a device's older records in one partition, and its newer ones in another.
// A record therefore waits while another partition of its topic has older ones to bring. Records that are read as they come never wait.

const (
	// mergeBytes is shared among the partitions whose records wait. One that has more than its share, and leastShare, is not fetched.
	mergeBytes, leastShare = 64 << 20, 64 << 10
	// mergePatience is how long polls wait in all for a partition that brings nothing, as an empty one does.
	mergePatience = 3 * fetchWait
)

// merge orders the records of each topic's partitions by their timestamps. It belongs to the reader.
type merge struct {
	lines map[*partition]*line
	// waited is how long polls have waited so far.
	waited time.Duration
}

// line is the records of one partition that have been fetched, and wait.
type line struct {
	waiting []arrival
	// fetched and released count the bytes so far.
	fetched, released int
	// bound is its topic's, as of the last release.
	bound int64
	// newest is the highest timestamp so far, in milliseconds. mayLag says that the broker may have more.
	newest int64
	mayLag bool
	// heardAt is what waited was when it was assigned, or last brought records.
	heardAt  time.Duration
	isPaused bool
}

func sizeOf(record *kgo.Record) int {
	const restOfLine = 32
	return len(record.Key) + len(record.Value) + restOfLine
}

// follow makes it know just the partitions that are assigned, and returns the others that are paused.
func (m *merge) follow(assigned []*partition) (paused []*partition) {
	lines := make(map[*partition]*line, len(assigned))
	for _, p := range assigned {
		if lines[p] = m.lines[p]; lines[p] == nil {
			lines[p] = &line{mayLag: true, newest: math.MinInt64, heardAt: m.waited}
		}
	}
	for p, l := range m.lines {
		if lines[p] == nil && l.isPaused {
			paused = append(paused, p)
		}
	}
	m.lines = lines
	return paused
}

// add takes a partition's next records. hasMore says that the broker has further ones.
func (m *merge) add(p *partition, records []*kgo.Record, hasMore bool) {
	l := cmp.Or(m.lines[p], new(line))
	m.lines[p] = l
	for _, record := range records {
		l.newest = max(l.newest, record.Timestamp.UnixMilli())
		l.fetched += sizeOf(record)
		l.waiting = append(l.waiting, arrival{Record: record, partition: p, due: l.newest, end: l.fetched})
	}
	l.mayLag, l.heardAt = hasMore, m.waited
}

// release appends the oldest of the records that no partition can precede. Unless one millisecond has more, they fit one post, which a node sorts.
func (m *merge) release(due []arrival) []arrival {
	bounds, oldest, newest := m.bounds(), int64(math.MaxInt64), int64(math.MinInt64)
	var ready []*line
	for p, l := range m.lines {
		if l.bound = bounds[p.topic]; l.upTo(math.MaxInt64) > 0 {
			ready, oldest, newest = append(ready, l), min(oldest, l.waiting[0].due), max(newest, l.newest)
		}
	}
	if ready == nil {
		return due
	}
	isTooMuch := func(millis int64) bool {
		bytes := 0
		for _, l := range ready {
			bytes += l.bytesOf(l.upTo(millis))
		}
		return bytes > bridge.BatchBytes
	}
	if isTooMuch(newest) {
		newest = oldest + int64(sort.Search(int(newest-oldest), func(i int) bool { return isTooMuch(oldest + int64(i) + 1) }))
	}
	for _, l := range ready {
		count := l.upTo(newest)
		due, l.released = append(due, l.waiting[:count]...), l.released+l.bytesOf(count)
		clear(l.waiting[:count])
		l.waiting = l.waiting[count:]
	}
	return due
}

// bounds returns, for each topic, the newest timestamp of its partition that lags most.
func (m *merge) bounds() map[string]int64 {
	bounds := map[string]int64{}
	for p, l := range m.lines {
		if _, isKnown := bounds[p.topic]; !isKnown {
			bounds[p.topic] = math.MaxInt64
		}
		if l.isPaused {
			l.heardAt = m.waited
		}
		if l.mayLag && m.waited-l.heardAt < mergePatience {
			bounds[p.topic] = min(bounds[p.topic], l.newest)
		}
	}
	return bounds
}

// upTo counts the records that wait, and are due by both a time and the bound.
func (l *line) upTo(millis int64) int {
	return sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].due > min(millis, l.bound) })
}

// bytesOf returns the size of the first few that wait.
func (l *line) bytesOf(count int) int {
	if count == 0 {
		return 0
	}
	return l.waiting[count-1].end - l.released
}

// pace returns the partitions that are to be paused, and those that are to be fetched again. isWaiting says that any record is.
func (m *merge) pace() (pause, resume []*partition, isWaiting bool) {
	share := max(mergeBytes/max(len(m.lines), 1), leastShare)
	for p, l := range m.lines {
		switch isWaiting = isWaiting || len(l.waiting) > 0; {
		case !l.isPaused && l.fetched-l.released > share:
			pause, l.isPaused = append(pause, p), true
		case l.isPaused && l.fetched-l.released <= share/2:
			resume, l.isPaused = append(resume, p), false
		}
	}
	return pause, resume, isWaiting
}

// byTopic spells some partitions as the client does.
func byTopic(partitions []*partition) map[string][]int32 {
	numbers := map[string][]int32{}
	for _, p := range partitions {
		numbers[p.topic] = append(numbers[p.topic], p.number)
	}
	return numbers
}
