package cpu

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Beside queries, the allowance lies between leastAllowed and mostAllowed of the cores. It is at least half of
	// them at halvingReads a second for each core, and all of them at none.
	leastAllowed, mostAllowed, halvingReads = 1.0 / 16, 1.0 / 2, 25
	// A probe that meets no queue raises it by this factor. One that does cuts it as it does the CPU cap.
	allowedRise = 1.02
	// A statement also waits for the others of its batch, so its wait counts for a part in lineRatio.
	lineRatio = 4
	// While statements wait for longLine, or the collector marks on a node that has lately had queues, background tasks
	// stand still. They do so for up to mostStill, which takes stillRatio times as long to regain.
	longLine, mostStill, stillRatio = 8 * time.Millisecond, 5 * time.Second, 2
	// readsInterval is how often the rate of reads is measured. It is low under fewReads a second.
	readsInterval, fewReads = 250 * time.Millisecond, 50
)

// Allowance is the part of a node's cores that queries leave to all work that can wait: background tasks, backlogs
// and floods of writes. It shrinks as soon as statements or messages wait for a core, and grows while none do.
// Any goroutine may call it.
type Allowance struct {
	cores   float64
	runtime Runtime
	reads   atomic.Int64

	mu sync.Mutex
	// level is what the probes allow, and least what the rate of reads does, as measured at measuredAt.
	level, least, rate float64
	measuredAt         time.Duration
	// liveLevel is like level, but only a queue that is twice as long cuts it.
	liveLevel float64
	// The work so far has used it up until spentUntil.
	spentUntil time.Duration
	// still says that background tasks stand still, and stood counts how much of mostStill they have used.
	still bool
	stood time.Duration
}

// Allowance returns the node's. Background tasks keep to it by themselves.
func (s *Scheduler) Allowance() *Allowance { return &s.allowance }

// NoteRead counts a read or a scan for a client.
func (a *Allowance) NoteRead() { a.reads.Add(1) }

// Share returns the present part of the cores. It is 1 only while the node answers no queries.
func (a *Allowance) Share() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.shareLocked(a.runtime.Now())
}

// LiveShare is Share for live writes, which clients wait for. They give way later.
func (a *Allowance) LiveShare() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(a.shareLocked(a.runtime.Now()), a.liveLevel)
}

// HasFewReads reports whether the node has lately had no more than monitoring and a few people cause.
func (a *Allowance) HasFewReads() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.shareLocked(a.runtime.Now())
	return a.rate < fewReads
}

func (a *Allowance) shareLocked(now time.Duration) float64 {
	if elapsed := now - a.measuredAt; elapsed >= readsInterval {
		a.rate = float64(a.reads.Swap(0)) / elapsed.Seconds()
		a.least, a.measuredAt = max(halvingReads/(halvingReads+a.rate/a.cores), leastAllowed), now
	}
	return max(a.level, a.least)
}

// Spend charges CPU that has been used, and returns how long the caller should rest before it uses more.
func (a *Allowance) Spend(work time.Duration) (rest time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.runtime.Now()
	share := a.shareLocked(now)
	if share == 1 {
		a.spentUntil = now
		return 0
	}
	// A debt is bounded, so that it does not outlast the waits that made it dear.
	own := time.Duration(float64(work) / (share * a.cores))
	a.spentUntil = max(min(a.spentUntil, now+longestDebt), now-allowedCredit) + own
	return max(a.spentUntil-now, 0)
}

// allowedCredit is how much of an unused allowance is saved up, and longestDebt how long others' work makes anyone rest.
const allowedCredit, longestDebt = 10 * time.Millisecond, time.Second

// note takes a probe that was so late, and the longest that a statement has waited in line in the time since the last.
func (a *Allowance) note(late, inLine, elapsed time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	// Marking takes a quarter of the cores. The allowance would take several probes to make room for that.
	crowdedOut := elapsed > 0 && a.runtime.Collecting() && a.shareLocked(a.runtime.Now()) < mostAllowed
	if a.still = (inLine >= longLine || crowdedOut) && a.stood < mostStill; a.still {
		a.stood += elapsed
	} else {
		a.stood = max(a.stood-elapsed/stillRatio, 0)
	}
	late = max(late, inLine/lineRatio)
	a.level, a.liveLevel = adjusted(a.level, late, queued), adjusted(a.liveLevel, late, 2*queued)
}

func (a *Allowance) isStill() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.still
}

// adjusted returns a level after a probe, which cuts it if it was at least so late.
func adjusted(level float64, late, cutsFrom time.Duration) float64 {
	switch {
	case late < cutsFrom:
		level *= allowedRise
	case late < jammed:
		level *= queuedCut
	default:
		level *= jammedCut
	}
	return min(max(level, leastAllowed), mostAllowed)
}
