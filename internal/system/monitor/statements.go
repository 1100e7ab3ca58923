package monitor

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"shoal/internal/system/waits"
	"shoal/internal/values/sqlstate"
)

const (
	// A query is slow from slowQuery on, and anything that writes from slowWrite.
	slowQuery, slowWrite = 25 * time.Millisecond, 100 * time.Millisecond
	// Of each second's slow statements, the slowest perShape of each shape are kept, and perSecond in all.
	perShape, perSecond = 3, 24
	// maxSlow bounds those that a node keeps.
	maxSlow = 4096
	// maxTotals bounds the shapes that are counted. The tenth that have taken the least time then make room.
	maxTotals = 2000
)

// Source names the runs of one statement by one caller, whatever their literals.
type Source struct {
	Shape, User string
	// Owner tells User from others that have had the name. It is empty if only an admin may see the runs.
	Owner string
}

// Slow is one slow run.
type Slow struct {
	Source
	// Age is how long ago it ended, so that no two clocks need agree.
	Age, Elapsed time.Duration
	waits.Record
	Rows int64
	// Code is the SQLSTATE of its error, if any.
	Code string
	// Peers counts the node's slow runs of that second, including those that were not kept.
	Peers int
}

// Total sums the runs of a Source.
type Total struct {
	Source
	Calls, Errors, Rows int64
	Time, Min, Max      time.Duration
	// Squares is the sum of the squared times, in square milliseconds.
	Squares float64
	Waits   waits.Times
}

// Add takes in the runs of another Total.
func (t *Total) Add(other *Total) {
	if t.Calls == 0 || other.Min < t.Min {
		t.Min = other.Min
	}
	t.Calls, t.Errors, t.Rows = t.Calls+other.Calls, t.Errors+other.Errors, t.Rows+other.Rows
	t.Time, t.Max, t.Squares = t.Time+other.Time, max(t.Max, other.Max), t.Squares+other.Squares
	for kind, waited := range other.Waits {
		t.Waits[kind] += waited
	}
}

// totalLocked looks first where the last shape of that length was, as hashing a shape takes longer than all else here.
func (m *Monitor) totalLocked(s *Statement) *Total {
	last := &m.lastTotals[len(s.Shape)%len(m.lastTotals)]
	if *last != nil && (*last).Source == s.Source {
		return *last
	}
	t := m.totals[s.Source]
	if t == nil {
		if len(m.totals) >= maxTotals {
			all := slices.SortedFunc(maps.Values(m.totals), func(a, b *Total) int { return cmp.Compare(a.Time, b.Time) })
			for _, least := range all[:maxTotals/10] {
				delete(m.totals, least.Source)
			}
			clear(m.lastTotals[:])
		}
		t = &Total{Source: s.Source}
		m.totals[s.Source] = t
	}
	*last = t
	return t
}

func (m *Monitor) addToTotalLocked(s *Statement) {
	millis := s.Elapsed.Seconds() * 1000
	run := Total{Calls: 1, Rows: s.Rows, Time: s.Elapsed, Min: s.Elapsed, Max: s.Elapsed, Squares: millis * millis, Waits: s.Times}
	if s.Err != nil {
		run.Errors = 1
	}
	m.totalLocked(s).Add(&run)
}

// Totals returns up to limit of them, costliest first.
func (m *Monitor) Totals(limit int) (totals []Total) {
	m.mu.Lock()
	for _, t := range m.totals {
		totals = append(totals, *t)
	}
	m.mu.Unlock()
	slices.SortFunc(totals, func(a, b Total) int { return cmp.Compare(b.Time, a.Time) })
	return totals[:min(len(totals), limit)]
}

// ResetTotals forgets them.
func (m *Monitor) ResetTotals() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.totals)
	clear(m.lastTotals[:])
}

// slowLog keeps the newest slow runs. Their Age holds the Monitor's uptime at their end.
type slowLog struct {
	// kept is oldest first, and is followed by current, which has those of one second.
	kept, current []Slow
	second        time.Duration
	count         int
}

func (l *slowLog) add(now time.Duration, s *Statement) {
	if second := now.Truncate(time.Second); second != l.second {
		l.kept = append(l.kept, l.counted()...)
		l.kept = l.kept[max(len(l.kept)-maxSlow, 0):]
		l.current, l.second, l.count = l.current[:0], second, 0
	}
	l.count++
	// A run competes with those of its own source if that has its share, and otherwise with all.
	same := 0
	for i := range l.current {
		if l.current[i].Source == s.Source {
			same++
		}
	}
	place := len(l.current)
	if same >= perShape || place >= perSecond {
		place = -1
		for i := range l.current {
			if rival := &l.current[i]; (same < perShape || rival.Source == s.Source) && rival.Elapsed < s.Elapsed && (place < 0 || rival.Elapsed < l.current[place].Elapsed) {
				place = i
			}
		}
	} else {
		l.current = append(l.current, Slow{})
	}
	if place < 0 {
		return
	}
	l.current[place] = Slow{Source: s.Source, Age: now, Elapsed: s.Elapsed, Record: s.Record, Rows: s.Rows}
	l.current[place].Keys = s.Keys.Clone()
	if s.Err != nil {
		l.current[place].Code = sqlstate.From(s.Err).Code
	}
}

func (l *slowLog) counted() []Slow {
	for i := range l.current {
		l.current[i].Peers = l.count
	}
	return l.current
}

// Slow returns up to limit of the newest slow runs.
func (m *Monitor) Slow(limit int) []Slow {
	m.mu.Lock()
	slow := slices.Concat(m.slow.kept[max(len(m.slow.kept)-limit, 0):], m.slow.counted())
	m.mu.Unlock()
	now := time.Since(m.started)
	for i := range slow {
		slow[i].Age = now - slow[i].Age
	}
	return slow[max(len(slow)-limit, 0):]
}
