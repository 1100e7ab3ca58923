package rangeload

import (
	"maps"
	"math"
	"time"

	"shoal/internal/values/topology"
)

const (
	// A surge lasts at least shortestSurge and FewestSamples reads, and none of those adds more
	// than costliestRead. So neither one page of panels, nor one long query, nor a stall makes one.
	shortestSurge = 30 * time.Millisecond
	costliestRead = 2 * time.Millisecond
	rangeLoadOver = 250 * time.Millisecond
	// MaxQueuedSurges bounds those that wait to be taken. One that lasts is found again.
	MaxQueuedSurges = 16
)

var epoch = time.Now()

// Surge is a sudden rise in a range's reads.
type Surge struct {
	Range topology.RangeID
	// Load is the milliseconds a second that the reads have taken since they rose.
	Load  float64
	Reads []Sample
}

// surges follows the backlog that each range's reads would build up, were they served at
// a fixed pace. The steeper a rise, the sooner that reaches its limit.
type surges struct {
	// pace is in seconds of work a second. Nothing is followed while it is 0.
	pace   float64
	limit  time.Duration
	ranges map[topology.RangeID]*backlog
	found  chan Surge
}

type backlog struct {
	// It was last empty at since, has been given work from then on, and held left at updated.
	since, updated time.Duration
	work, left     time.Duration
	reads          sampler
}

// fading is a sum in which older terms count for less.
type fading struct {
	updated time.Duration
	sum     float64
}

func (f fading) at(now, over time.Duration) float64 {
	return f.sum * math.Exp(-float64(now-f.updated)/float64(over))
}

// ReadLoad returns the milliseconds a second that all reads took, over about as long as a
// surge takes to notice.
func (m *Meter) ReadLoad() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return 1000 * m.recent.at(time.Since(epoch), shortestSurge) / float64(shortestSurge)
}

// RangeLoad is ReadLoad for one range, over a time that a few long reads do not fill.
func (m *Meter) RangeLoad(id topology.RangeID) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return 1000 * m.rangeRecent[id].at(time.Since(epoch), rangeLoadOver) / float64(rangeLoadOver)
}

// SetSurge says that a range's reads surge once they have done backlog more work than a
// load, in milliseconds a second, allows.
func (m *Meter) SetSurge(load float64, backlog time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.surges.prepare()
	m.surges.pace, m.surges.limit = load/1000, backlog
}

// Surges delivers each surge as it is found, and again for as long as it lasts.
func (m *Meter) Surges() <-chan Surge {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.surges.prepare()
	return m.surges.found
}

func (s *surges) prepare() {
	if s.found == nil {
		s.ranges, s.found = map[topology.RangeID]*backlog{}, make(chan Surge, MaxQueuedSurges)
	}
}

func (s *surges) leftAt(now time.Duration, b *backlog) time.Duration {
	return b.left - time.Duration(s.pace*float64(now-b.updated))
}

func (s *surges) add(now time.Duration, id topology.RangeID, sample Sample, cost time.Duration) {
	if s.pace == 0 {
		return
	}
	b := s.ranges[id]
	if b == nil {
		b = new(backlog)
		s.ranges[id] = b
	}
	cost = min(cost, costliestRead)
	b.left = s.leftAt(now, b)
	if b.left <= 0 {
		*b = backlog{since: now - cost}
	}
	b.updated, b.work, b.left = now, b.work+cost, b.left+cost
	if b.left > s.limit/8 {
		b.reads.add(sample, int64(cost))
	}
	if b.left < s.limit || now-b.since < shortestSurge || len(b.reads.samples) < FewestSamples {
		return
	}
	select {
	case s.found <- Surge{Range: id, Load: 1000 * float64(b.work) / float64(now-b.since), Reads: b.reads.samples}:
	default:
	}
	*b = backlog{}
}

func (s *surges) forgetQuiet(now time.Duration) {
	maps.DeleteFunc(s.ranges, func(_ topology.RangeID, b *backlog) bool { return s.leftAt(now, b) <= 0 })
}
