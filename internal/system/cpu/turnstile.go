package cpu

import (
	"sync"
	"time"
)

const (
	// Up to turnstileGroup requests pass in each turnstileWindow with no wait. Further ones go in groups of that size.
	turnstileGroup, turnstileWindow = 16, 500 * time.Microsecond
	// crowdPerThread is how many must wait, or arrive between two probes, for the process to get another thread.
	crowdPerThread = 24
	// longestAtTurnstile leaves a request most of its deadline, however busy the process is.
	longestAtTurnstile = 200 * time.Millisecond
)

// turnstile lets in a crowd of requests only as fast as some thread runs out of other work. In Go's run queue they
// would all go before the clock's messages and the queries that arrive meanwhile, since Go reads the network last.
type turnstile struct {
	mu sync.Mutex
	// passed counts those that have not waited since a time.
	passed int
	since  time.Duration
	// arrivals counts all since the last call of demand.
	arrivals int
	// waiting is oldest first. Its first one lets the others in.
	waiting []entrant
}

type entrant struct {
	arrived time.Duration
	// leads says whether it has become the first, or may pass.
	leads chan bool
}

// AwaitEntry is called as a request arrives whose like come in crowds, before anything is spent on it.
// It returns how long the request had to wait.
func (s *Scheduler) AwaitEntry() time.Duration {
	if s == nil {
		return 0
	}
	t, arrived := &s.turnstile, s.now()
	t.mu.Lock()
	if arrived-t.since >= turnstileWindow {
		t.passed, t.since = 0, arrived
	}
	t.arrivals++
	first := len(t.waiting) == 0
	if t.passed++; first && t.passed <= turnstileGroup {
		t.mu.Unlock()
		return 0
	}
	own := entrant{arrived, make(chan bool, 1)}
	t.waiting = append(t.waiting, own)
	t.mu.Unlock()
	if first || <-own.leads {
		s.runtime.Idle()
		t.release(s.now())
	}
	return s.now() - arrived
}

// release lets in the first, with a group.
func (t *turnstile) release(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := 1
	for ; count < len(t.waiting) && (count < turnstileGroup || now-t.waiting[count].arrived >= longestAtTurnstile); count++ {
		t.waiting[count].leads <- false
	}
	if t.waiting = t.waiting[count:]; len(t.waiting) > 0 {
		t.waiting[0].leads <- true
	}
}

// demand returns how many threads the crowd could use. Those that have just passed count too, as their work is still to come.
func (t *turnstile) demand() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	crowd := len(t.waiting) + t.arrivals
	t.arrivals = 0
	return crowd / crowdPerThread
}
