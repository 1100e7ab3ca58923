package cpu

import "time"

// Turns keep costly queries behind cheap ones, but not behind the threads of other processes, such as other nodes. So while those fill the
// machine, and a node that answers cheap queries reads its messages late, costly ones get fewer cores. No core is left idle for that.

const (
	// Until a CPU cap has been used for lastingCap, nothing is refused for it. Cold caches make any query costly for a moment.
	lastingCap = 2 * time.Second
	// Fewer tasks than leastFlood are not capped. On a machine that others fill, that would only multiply their time.
	leastFlood = 6
	// Each probe that meets a queue, or a long one, cuts the CPU cap by these factors. Any other raises it.
	// It thus settles where about one in twenty meets a queue.
	queuedCut, jammedCut, capRise = 0.8, 0.6, 1.01
	// While the cores are not contended, each probe raises it by freeRise.
	freeRise = 1.05
	// The CPU cap is at least half of the cores at halvingScans cheap scans a second, and at least leastShare at any rate.
	halvingScans, leastShare = 100, 1.0 / 8
	// capCredit is how much of an unused CPU cap is saved up, and longestRest bounds one wait for more.
	capCredit, longestRest = 10 * time.Millisecond, maxHold / 2
)

// cpuCap bounds the cores that costly queries take together.
type cpuCap struct {
	// cores is the bound, or 0 while there is none. Their work so far has used it up until spentUntil.
	cores      float64
	spentUntil time.Duration
	// worked is theirs since the last probe, and cheapWork that of so many cheap scans.
	worked, cheapWork time.Duration
	scans             int
	// These are moving averages of those, for each second.
	used, cheapUsed, scanRate float64
	// lateShare is that of the recent probes which met a queue.
	lateShare float64
	// lasted is for how long at least half of the bound has been used.
	lasted time.Duration
}

// note takes a probe, made so long after the last, of a node that has so many cores.
func (r *cpuCap) note(late, elapsed time.Duration, cores float64, contended bool) {
	const recent = 4
	r.used += (float64(r.worked)/float64(elapsed) - r.used) / recent
	r.scanRate += (float64(r.scans)/elapsed.Seconds() - r.scanRate) / recentProbes
	r.cheapUsed += (float64(r.cheapWork)/float64(elapsed) - r.cheapUsed) / recentProbes
	r.worked, r.cheapWork, r.scans = 0, 0, 0
	// Where cheap scans take more than costly ones, those are not what fills the node.
	least, current := max(cores*max(halvingScans/(halvingScans+r.scanRate), leastShare), r.cheapUsed), r.used
	if r.cores > 0 {
		current = min(current, r.cores)
	}
	switch {
	case !contended:
		r.cores *= freeRise
	case late >= jammed && current >= least/2:
		r.cores = max(current*jammedCut, least)
	case late >= queued && current >= least/2:
		r.cores = max(current*queuedCut, least)
	case r.cores > 0:
		r.cores = max(r.cores*capRise, least)
	}
	if r.cores >= cores {
		r.cores, r.lasted = 0, 0
	} else if r.cores > 0 && r.used >= r.cores/2 {
		r.lasted = min(r.lasted+elapsed, 2*lastingCap)
	} else {
		r.lasted = max(r.lasted-elapsed, 0)
	}
	r.lateShare += (float64(min(late/queued, 1)) - r.lateShare) / recentProbes
}

// spend charges some work, and returns how long to rest before any more.
func (r *cpuCap) spend(now, worked time.Duration) time.Duration {
	if r.worked += worked; r.cores == 0 {
		return 0
	}
	r.spentUntil = min(max(r.spentUntil, now-capCredit)+time.Duration(float64(worked)/r.cores), now+longestRest)
	return r.spentUntil - now
}

// capped reports whether t is a costly query, or a scan for one.
func (t *Task) capped() bool {
	return max(t.worked, t.expected) >= CappedWork && t.tier > cheap && !t.indivisible && (t.Reads || t.key != 0)
}

// restFor keeps t's place meanwhile, so that its like queue where admission counts them. Other flows may use that.
func (s *Scheduler) restFor(t *Task, length time.Duration) {
	if t.tier == moderate && t.flowID().known {
		s.resting.Add(1)
		defer s.resting.Add(-1)
	}
	s.runtime.Sleep(length)
}

// noteProbe adjusts the CPU cap and the allowance. One goroutine at a time may call it.
func (s *Scheduler) noteProbe(late, elapsed time.Duration) {
	s.allowance.note(late, s.line.takeSlowest(), elapsed)
	s.mu.Lock()
	flooded := s.cap.worked > 0 || s.cap.cores > 0
	s.mu.Unlock()
	contended := flooded && s.contention.holds(s.now())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cap.note(late, elapsed, float64(s.cores), contended)
}

func (s *Scheduler) floodedLocked() bool { return s.waiting+len(s.running)-s.short >= leastFlood }

// Short reports whether the node's messages have lately often waited for a core.
func (s *Scheduler) Short() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cap.lateShare > 2*mostQueued
}

// endCap comes before the first probe, and after the last. Nothing stays held up that only a probe would let go.
func (s *Scheduler) endCap() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cap = cpuCap{}
	s.allowance.note(0, 0, 0)
}
