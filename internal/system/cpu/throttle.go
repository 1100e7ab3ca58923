package cpu

import (
	"context"
	"math"
	"time"
)

const (
	// probeInterval is how often a busy process looks for a queue.
	probeInterval = 10 * time.Millisecond
	// A probe that is queued later than that has met a queue, and one that is jammed late a long one.
	queued, jammed = 2 * time.Millisecond, 8 * time.Millisecond
	// A thread is added once over mostQueued of the recent probes have met a queue, or the threads are busier than mostBusy.
	mostQueued, mostBusy = 0.1, 0.65
	// A lone thread wakes no other, which saves a fifth of its CPU. But all else waits for it, so it may be only loneBusy.
	loneBusy = 0.45
	// recentProbes is about how many count as recent.
	recentProbes = 25
	// A thread is given up after each keepFor in which it was not wanted.
	keepFor = 200 * time.Millisecond
)

// throttle works out how many threads are enough, from probes.
type throttle struct {
	threads, most int
	// busy is the cores in use, and queued the share of probes that met a queue. Both are moving averages.
	busy, queued float64
	wantedAt     time.Duration
}

// probe is one look at the process.
type probe struct {
	now time.Duration
	// late is how long a message that arrived would have waited to be read.
	late time.Duration
	// busy is the cores that were used since the last, and long how many more could do long work.
	busy float64
	long int
	// held means that any thread may be kept from its core for long, with the goroutines that are queued on it.
	held bool
}

func (t *throttle) note(p probe) {
	t.busy += (p.busy - t.busy) / recentProbes
	t.queued -= t.queued / recentProbes
	if p.late >= queued {
		t.queued += 1.0 / recentProbes
	}
	wanted := max(int(math.Ceil(t.busy/mostBusy)), p.long+1, min(int(t.busy/loneBusy)+1, 2))
	switch {
	case p.held:
		wanted = t.most
	case p.late >= jammed:
		wanted = max(wanted, 2*t.threads+1)
	case t.queued > mostQueued:
		wanted, t.queued = max(wanted, t.threads+1), mostQueued/2
	case t.queued > mostQueued/4:
		wanted = max(wanted, t.threads)
	}
	if wanted >= t.threads {
		t.threads, t.wantedAt = min(wanted, t.most), p.now
	} else if p.now-t.wantedAt >= keepFor {
		t.threads, t.wantedAt = (t.threads+wanted)/2, p.now
	}
}

// KeepThreadsFew runs the process on as few threads as keep queues short, and caps costly queries, for as long as
// busy reports true. It keeps all threads while held reports that a host withholds their cores. It asks both once a second.
func (s *Scheduler) KeepThreadsFew(ctx context.Context, busy, held func() bool) {
	most := mostThreads()
	t := throttle{threads: most, most: most, wantedAt: s.now()}
	s.endCap()
	defer s.endCap()
	for ctx.Err() == nil && busy() {
		last, used, isHeld := s.now(), ProcessTime(), held()
		for range time.Second / probeInterval {
			began := s.now()
			s.runtime.Sleep(probeInterval)
			now, usedNow := s.now(), ProcessTime()
			t.note(probe{
				now: now, late: now - began - probeInterval, held: isHeld,
				busy: float64(usedNow-used) / float64(now-last), long: s.longDemand() + s.turnstile.demand() + s.line.demand(),
			})
			s.noteProbe(now-began-probeInterval, now-last)
			last, used = now, usedNow
			LimitThreads(t.threads)
		}
	}
}

// longDemand counts the costly and background tasks that have a turn, and the steps that cannot yield. Once tasks queue, all count.
func (s *Scheduler) longDemand() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting > s.cores {
		return len(s.running) + s.claimed
	}
	return s.long + s.claimed
}
