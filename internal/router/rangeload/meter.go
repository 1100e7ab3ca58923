// Package rangeload measures the work that each range causes on a node, and where in
// the range that work falls. Any goroutine may use a Meter. Its memory is bounded
// by the number of ranges used since the last Collect.
package rangeload

import (
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// FewestSamples is how many it takes to tell where load falls.
	FewestSamples = 24
	// readOverhead is about what serving a read costs beside its scan.
	readOverhead = 30 * time.Microsecond
	// maxSamples bounds the samples of one kind that a range keeps between collections.
	maxSamples = 32
)

// Sample is one piece of work. A range's samples are drawn in proportion to cost,
// so each stands for an equal share of the total.
type Sample struct {
	// Served is the part of the work that fell in the range.
	Served keys.Span
	// Whole is the extent of the request, which a new cut should not cross.
	Whole keys.Span
}

// Usage is a range's work on one node between two collections.
type Usage struct {
	Queries  int64
	ReadTime time.Duration
	Readings int64
	Reads    []Sample
	Writes   []Sample
}

// Meter gathers Usage, and looks out for surges. The zero value is ready to use.
type Meter struct {
	mu     sync.Mutex
	ranges map[topology.RangeID]*rangeMeter
	surges surges
	recent fading
	// rangeRecent is each range's ReadLoad.
	rangeRecent map[topology.RangeID]fading
}

type rangeMeter struct {
	queries       int64
	reads, writes sampler
}

// RecordReads notes that some queries over whole each spent elapsed on the served part of a range.
func (m *Meter) RecordReads(id topology.RangeID, whole, served keys.Span, elapsed time.Duration, reads int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.rangeLocked(id)
	r.queries += int64(reads)
	elapsed += readOverhead
	sample, times := Sample{Served: served, Whole: whole}, time.Duration(reads)
	r.reads.add(sample, int64(times*elapsed))
	now := time.Since(epoch)
	m.surges.add(now, id, sample, times*elapsed)
	m.recent = fading{now, m.recent.at(now, shortestSurge) + float64(times*min(elapsed, costliestRead))}
	if m.rangeRecent == nil {
		m.rangeRecent = map[topology.RangeID]fading{}
	}
	m.rangeRecent[id] = fading{now, m.rangeRecent[id].at(now, rangeLoadOver) + float64(times*min(elapsed, 2*costliestRead))}
}

// RecordWrite notes that the range's leader accepted readings for the devices in span.
func (m *Meter) RecordWrite(id topology.RangeID, span keys.Span, readings int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rangeLocked(id).writes.add(Sample{Served: span, Whole: span}, int64(readings))
}

// Collect returns the usage since the last call.
func (m *Meter) Collect() map[topology.RangeID]Usage {
	m.mu.Lock()
	ranges := m.ranges
	m.ranges = nil
	m.surges.forgetQuiet(time.Since(epoch))
	maps.DeleteFunc(m.rangeRecent, func(id topology.RangeID, _ fading) bool { return ranges[id] == nil })
	m.mu.Unlock()

	usage := make(map[topology.RangeID]Usage, len(ranges))
	for id, r := range ranges {
		usage[id] = Usage{
			Queries:  r.queries,
			ReadTime: time.Duration(r.reads.total),
			Readings: r.writes.total,
			Reads:    r.reads.samples,
			Writes:   r.writes.samples,
		}
	}
	return usage
}

func (m *Meter) rangeLocked(id topology.RangeID) *rangeMeter {
	r := m.ranges[id]
	if r == nil {
		if m.ranges == nil {
			m.ranges = map[topology.RangeID]*rangeMeter{}
		}
		r = &rangeMeter{}
		m.ranges[id] = r
	}
	return r
}

// sampler keeps a cost-weighted reservoir (Chao's algorithm).
type sampler struct {
	total   int64
	samples []Sample
}

func (s *sampler) add(sample Sample, cost int64) {
	s.total += cost
	switch {
	case len(s.samples) < maxSamples:
		s.samples = append(s.samples, sample.clone())
	case s.total > 0 && rand.Int64N(s.total) < cost*maxSamples:
		s.samples[rand.IntN(maxSamples)] = sample.clone()
	}
}

// clone detaches a sample from the request buffer that its keys may point into.
func (s Sample) clone() Sample {
	clone := func(span keys.Span) keys.Span {
		both := keys.Key(strings.Join([]string{string(span.Start), string(span.End)}, ""))
		return keys.Span{Start: both[:len(span.Start)], End: both[len(span.Start):]}
	}
	served := clone(s.Served)
	if s.Whole == s.Served {
		return Sample{Served: served, Whole: served}
	}
	return Sample{Served: served, Whole: clone(s.Whole)}
}
