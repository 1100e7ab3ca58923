package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// world is simulated time and chance.
type world struct {
	random *rand.Rand
	now    time.Duration
	queue  eventQueue
	// scheduled breaks ties between events, in the order of their scheduling.
	scheduled uint64
	// fingerprint mixes the times of all events so far.
	fingerprint uint64
	// spins counts the looks at a timer since time last advanced.
	spins int
	// failure is the first broken promise. It ends the run.
	failure error
	// trace is nil unless the run is being narrated.
	trace io.Writer
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].order < q[j].order)
}

// Push and Pop only complete heap.Interface. Going through them would allocate
// for every event, so world changes the slice itself and calls heap.Fix.
func (q *eventQueue) Push(added any) { *q = append(*q, added.(event)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// after schedules run.
func (w *world) after(delay time.Duration, run func()) {
	w.scheduled++
	w.queue = append(w.queue, event{w.now + max(delay, 0), w.scheduled, run})
	heap.Fix(&w.queue, len(w.queue)-1)
}

// runUntil runs events until done returns true, limit has passed or the run has
// failed. It returns what done last returned.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for w.failure == nil && !done() {
		if len(w.queue) == 0 || w.queue[0].at > end {
			w.now = end
			return false
		}
		next, last := w.queue[0], len(w.queue)-1
		w.queue[0], w.queue = w.queue[last], w.queue[:last]
		if last > 0 {
			heap.Fix(&w.queue, 0)
		}
		if next.at > w.now {
			w.now, w.spins = next.at, 0
		}
		w.fingerprint = (w.fingerprint ^ uint64(next.at) ^ next.order) * 0x100000001b3
		next.run()
	}
	return w.failure == nil
}

func (w *world) runFor(length time.Duration) { w.runUntil(length, func() bool { return false }) }

func (w *world) chance(probability float64) bool { return w.random.Float64() < probability }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)+1))
}

func pick[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
		w.logf("FAILED: %v", w.failure)
	}
}
