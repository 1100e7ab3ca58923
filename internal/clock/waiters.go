package clock

import (
	"slices"
	"sort"
	"time"

	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// majorityTimeout is how long a caller waits for a majority.
const majorityTimeout = 1500 * time.Millisecond

var errNoMajority = &sqlstate.Error{
	Code:    sqlstate.Unavailable,
	Message: "the cluster clock has no majority, so no span from (min) to max can be read or written",
	Hint:    "Start or reconnect the nodes that shoal.nodes lists as keepers. If one is down, check that the others' wall clocks agree.",
}

var errSlow = sqlstate.Errorf(sqlstate.Overloaded, "the cluster clock is answering too slowly; try again")

func (c *Clock) timeoutError() error {
	if c.silence.length(c.now) < MissingAfter {
		return errSlow
	}
	return errNoMajority
}

type readWaiter struct {
	// round is the first that was sent after the read began.
	round uint64
	since time.Duration
	done  func(Reading, error)
}

type stampWaiter struct {
	stamp topology.Stamp
	since time.Duration
	done  func(error)
}

// waiters are the callers that have not been answered yet.
type waiters struct {
	// reads are in order of arrival, and stamps in order of stamp.
	reads    []readWaiter
	stamps   []stampWaiter
	finished finished
	// served reads have waited so long in all.
	served uint64
	waited time.Duration
}

// finished holds callbacks until the lock is released.
type finished struct {
	reads   []readWaiter
	reading Reading
	others  []func()
}

func (f finished) run() {
	for _, w := range f.reads {
		w.done(f.reading, nil)
	}
	for _, callback := range f.others {
		callback()
	}
}

func (w *waiters) none() bool { return len(w.reads)+len(w.stamps) == 0 }

// readsAwait reports whether some read began before the given round was sent.
func (w *waiters) readsAwait(round uint64) bool { return len(w.reads) > 0 && w.reads[0].round <= round }

func (w *waiters) finish(callback func()) { w.finished.others = append(w.finished.others, callback) }

func (w *waiters) takeFinished() finished {
	taken := w.finished
	w.finished = finished{}
	return taken
}

func (w *waiters) await(stamp topology.Stamp, now time.Duration, done func(error)) {
	i := sort.Search(len(w.stamps), func(i int) bool { return w.stamps[i].stamp > stamp })
	w.stamps = slices.Insert(w.stamps, i, stampWaiter{stamp, now, done})
}

// highestUpTo returns the highest awaited stamp that is at most limit, or 0.
func (w *waiters) highestUpTo(limit topology.Stamp) topology.Stamp {
	if n := sort.Search(len(w.stamps), func(i int) bool { return w.stamps[i].stamp > limit }); n > 0 {
		return w.stamps[n-1].stamp
	}
	return 0
}

// serveReads answers the reads that began before the given round was sent.
func (w *waiters) serveReads(round uint64, reading Reading, now time.Duration) {
	n := sort.Search(len(w.reads), func(i int) bool { return w.reads[i].round > round })
	for _, read := range w.reads[:n] {
		w.served++
		w.waited += now - read.since
	}
	w.finished.reads, w.finished.reading = append(w.finished.reads, w.reads[:n]...), reading
	w.reads = slices.Delete(w.reads, 0, n)
}

func (w *waiters) serveStamps(reached topology.Stamp) {
	n := 0
	for ; n < len(w.stamps) && w.stamps[n].stamp <= reached; n++ {
		done := w.stamps[n].done
		w.finish(func() { done(nil) })
	}
	w.stamps = slices.Delete(w.stamps, 0, n)
}

// excuse takes a time for which this node's own timer was late. Those who waited meanwhile could not be answered.
func (w *waiters) excuse(late time.Duration) {
	if late < wait.Pause {
		return
	}
	late = min(late, wait.MostExcused)
	for i := range w.reads {
		w.reads[i].since += late
	}
	for i := range w.stamps {
		w.stamps[i].since += late
	}
}

// expire fails those who have waited since before the given time.
func (w *waiters) expire(before time.Duration, err error) {
	n := 0
	for ; n < len(w.reads) && w.reads[n].since <= before; n++ {
		done := w.reads[n].done
		w.finish(func() { done(Reading{}, err) })
	}
	w.reads = slices.Delete(w.reads, 0, n)
	w.stamps = slices.DeleteFunc(w.stamps, func(waiter stampWaiter) bool {
		if waiter.since <= before {
			w.finish(func() { waiter.done(err) })
		}
		return waiter.since <= before
	})
}
