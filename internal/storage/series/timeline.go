package series

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
	"shoal/internal/values/topology"
)

// timeline is an index by time for all of a LineColumn, and one way to sort its devices into classes. It has a copy of the
// readings from some time on, so a read costs about the same for any window, and visits no group. Readers keep it up to date.
type timeline struct {
	classes *LineClasses
	// used is the tick of Indexes in which it was last read. spent says that it can take no more readings.
	used  atomic.Int64
	spent atomic.Bool
	// credit counts its reads, less what each sweep takes off.
	credit atomic.Int32

	// mu guards the rest. Whoever holds it neither yields nor reads history.
	mu sync.RWMutex
	// sources follows the line's columns, and newest holds the time of the last reading that was taken from each slot of each.
	sources []source
	newest  [][slots]int64
	// No reading that was taken has a stamp above this.
	stamp topology.Stamp
	tiers tiers
}

// source says how much of a column a timeline has: a tile, and so many entries of its log.
type source struct {
	tile  tileID
	taken int
}

// A timeline takes as long to build as some ten reads without it, so it is built at the read numbered timelinePrice within demandTicks.
// It costs dearPrice once memory must be saved for the hottest lines. It is kept while it is read half as often.
const (
	timelinePrice, dearPrice = 16, 64
	readCredit, mostCredit   = 2 * demandTicks, 2 * timelinePrice * demandTicks
)

// mostTimelineReadings bounds those with which a timeline starts.
const mostTimelineReadings = 1 << 20

func (t *timeline) lastUse() int64 {
	if t == nil {
		return never
	}
	return t.used.Load()
}

func (t *timeline) bytes() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return 8*slots*len(t.newest) + t.tiers.bytes()
}

// unpackedReadings holds memory for building timelines, which is several times what they keep.
var unpackedReadings = sync.Pool{New: func() any { return new([]binned) }}

// buildTimeline returns nil if the readings from a time on are too few or too many, or have left memory.
func (r *Reader) buildTimeline(read *LineRead, classes *LineClasses, from int64, need scan.Need) (*timeline, error) {
	const readingBytes = 16
	columns, all := read.Column.Columns, &read.Caches.Indexes
	count, latest := measure(columns, classes, from)
	if count == 0 || count > mostTimelineReadings || latest > farthest || int64(mostAfter(count))*readingBytes > all.LineRoom() {
		return nil, nil
	}
	t := &timeline{classes: classes, sources: make([]source, len(columns)), newest: make([][slots]int64, len(columns)), tiers: tiers{need: need}}
	memory := unpackedReadings.Get().(*[]binned)
	defer unpackedReadings.Put(memory)
	if !t.tiers.start(classes.count, count, scan.Window{From: from, To: latest}, memory) {
		return nil, nil
	}
	t.used.Store(int64(all.Tick()))
	t.credit.Store(mostCredit / 2)
	for i, c := range columns {
		for slot := range slots {
			t.newest[i][slot] = from - 1
		}
		if c == nil {
			continue
		}
		if err := read.Open(i); err != nil {
			return nil, err
		}
		if t.takeFrom(r, i, read.Stamp); t.spent.Load() {
			return nil, nil
		}
	}
	t.tiers.sumUp(r, read.Yield)
	return t, nil
}

// measure returns about how many readings the classes have from a time on, and the time up to which most slots have them.
// It returns none if some have left memory.
func measure(columns []*Column, classes *LineClasses, from int64) (count int, latest int64) {
	var lasts []int64
	for i, c := range columns {
		if c == nil {
			continue
		}
		s := c.Snapshot()
		for _, m := range classes.groups[i].members {
			if s.archivedOf(m.From) >= from {
				return 0, 0
			}
			for _, h := range s.blocksOf(m.From) {
				if h.Last >= from {
					count += int(float64(h.Count) * min(1, (float64(h.Last)-float64(from)+1)/(float64(h.Last)-float64(h.First)+1)))
				}
			}
		}
		const sampled = 16
		for members := classes.groups[i].members; len(members) > 0; members = members[min(len(classes.groups[i].members)/sampled+1, len(members)):] {
			if newest := s.Newest(members[0].From); newest >= from {
				lasts = append(lasts, newest)
			}
		}
		count += s.filled * len(classes.groups[i].members) / slots
	}
	if len(lasts) == 0 {
		return 0, 0
	}
	slices.Sort(lasts)
	return count, lasts[len(lasts)*7/8]
}

// lags reports whether a column has readings at a stamp that the timeline lacks.
func (t *timeline) lags(group int, c *Column, stamp topology.Stamp) bool {
	if c == nil {
		return false
	}
	s, own := c.Snapshot(), t.sources[group]
	return own.tile == 0 || s.id != own.tile || own.taken < s.filled && s.log.stamp(own.taken) <= stamp
}

// takeFrom takes what it lacks of the column at which a reader points. The reader's stamp is no lower than the timeline's.
func (t *timeline) takeFrom(r *Reader, group int, stamp topology.Stamp) {
	own, newest, selected := &t.sources[group], &t.newest[group], t.classes.groups[group]
	if own.tile != 0 && r.tile.id == own.tile {
		for ; own.taken < len(r.log.slots); own.taken++ {
			if slot, p := r.log.slots[own.taken]%slots, r.log.point(own.taken); selected.classes.of[slot] != unwanted && p.time > newest[slot] {
				newest[slot] = p.time
				t.tiers.add(selected.classes.of[slot], p.time, p.value)
			}
			t.stamp = max(t.stamp, r.log.stamp(own.taken))
		}
	} else {
		for _, m := range selected.members {
			if r.tile.archivedOf(m.From) > newest[m.From] {
				t.spent.Store(true)
				return
			}
			// Only history can fail.
			_ = r.Readings(m.From, scan.Window{From: newest[m.From] + 1, To: math.MaxInt64}, false, func(times []int64, values []float64) bool {
				for i, time := range times {
					t.tiers.add(m.To, time, values[i])
				}
				newest[m.From] = times[len(times)-1]
				return !t.tiers.full()
			})
		}
		// A tile may have more for a later stamp.
		if *own, t.stamp = (source{r.tile.id, len(r.log.slots)}), stamp; r.limited {
			own.tile = 0
		}
	}
	if t.tiers.flush(r); t.tiers.full() {
		t.spent.Store(true)
	}
}

// catchUp brings the timeline to a read's stamp, unless it is past that.
func (t *timeline) catchUp(r *Reader, read *LineRead) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, c := range read.Column.Columns {
		if t.stamp <= read.Stamp && !t.spent.Load() && t.lags(i, c, read.Stamp) {
			r.Reset(c, read.Stamp, nil, read.Caches)
			t.takeFrom(r, i, read.Stamp)
		}
	}
}

// read adds the readings of a window that starts no earlier than the timeline, or reports that it cannot.
func (t *timeline) read(r *Reader, f *frame, read *LineRead) (done bool) {
	if tick := int64(read.Caches.Indexes.Tick()); t.used.Load() != tick {
		t.used.Store(tick)
	}
	if t.credit.Load() < mostCredit {
		t.credit.Add(readCredit)
	}
	columns, lags := read.Column.Columns, false
	for _, c := range columns {
		if c != nil {
			v := c.shared.Load()
			prefetch.Value(&v.log)
			prefetch.Value(&v.length)
		}
	}
	t.mu.RLock()
	for i, c := range columns {
		lags = lags || t.lags(i, c, read.Stamp)
	}
	if lags {
		t.mu.RUnlock()
		t.catchUp(r, read)
		t.mu.RLock()
	}
	defer t.mu.RUnlock()
	if t.stamp > read.Stamp || t.spent.Load() || read.Present != nil && (read.Window.To < t.tiers.latest || len(t.tiers.beyond) > 0) {
		return false
	}
	t.tiers.read(r, f, read.Window)
	for i := 0; i < len(columns) && read.Present != nil; i++ {
		for _, m := range t.classes.groups[i].members {
			if t.newest[i][m.From%slots] >= read.Window.From {
				read.Present[m.To]++
			}
		}
	}
	return true
}
