package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A long queue may be a burst, or what a stall has left behind, and then a late answer is better than none. So a
// queue counts as overloaded only once it has stood for a while, on a node that is not catching up.

const (
	// Patience is how long a queue must have stood without shrinking by a quarter. After mostPatience nothing excuses it.
	Patience, mostPatience = time.Second, 5 * time.Second
	// A queue that has not been seen for lapse has not stood meanwhile.
	lapse = 250 * time.Millisecond
	// The arrears are reckoned every reckonInterval, against a rate that looks back about usualWindow. They fade
	// over arrearsLife while nothing queues, since clients may simply have asked less.
	reckonInterval, usualWindow, arrearsLife = 100 * time.Millisecond, 10 * time.Second, 2 * time.Second
	// busyBacklog is that from which a node works as fast as it can.
	busyBacklog = 50 * time.Millisecond
)

// overload judges one queue. Its owner's lock guards it.
type overload struct {
	// The queue has stood from since to seenAt. It last shrank at shrankAt, and length is its longest before the first time, or that at the last.
	since, seenAt, shrankAt time.Duration
	length                  int
	// refusedAt is when its owner last refused work for it, or 0.
	refusedAt time.Duration
}

// lasts takes a look at a queue of some length, and reports whether it is overloaded. It stands from when its backlog
// reaches limit until that has halved. The node was last in arrears at behindAt.
func (o *overload) lasts(now, backlog, limit time.Duration, length int, behindAt time.Duration) bool {
	switch stood := o.seenAt != 0 && now-o.seenAt < lapse; {
	case backlog < limit/2 || !stood && backlog < limit:
		o.seenAt = 0
		return false
	case !stood:
		o.since, o.shrankAt, o.length = now, now, length
	case length <= o.length*3/4:
		o.shrankAt, o.length = now, length
	case o.shrankAt == o.since:
		o.length = max(o.length, length)
	}
	if o.seenAt = now; backlog < limit {
		return false
	}
	return o.refusedWithin(now, Patience) || now-o.since >= mostPatience || now-o.shrankAt >= Patience && now-behindAt >= Patience/2
}

func (o *overload) refusedWithin(now, span time.Duration) bool {
	return o.refusedAt != 0 && now-o.refusedAt < span
}

// arrears estimates how many reads a node has yet to make up for. After a stall most of them wait in its clients' pools,
// where it cannot see them. But it knows how many fewer than usual it has ended. Any goroutine may use it.
type arrears struct {
	// ended counts reads and scans, and reckonedAt is when it was last read.
	ended, reckonedAt atomic.Int64
	// behindAt is when some were last owed.
	behindAt atomic.Int64

	mutex sync.Mutex
	// endedThen is what was read.
	endedThen int64
	// usual is how many end in a second while nothing queues, as watched for so long.
	usual, owed float64
	watched     time.Duration
}

// reckon brings the arrears up to date, and returns when some were last owed.
func (a *arrears) reckon(now, backlog time.Duration) (behindAt time.Duration) {
	last := a.reckonedAt.Load()
	if elapsed := now - time.Duration(last); elapsed >= reckonInterval && a.reckonedAt.CompareAndSwap(last, int64(now)) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		fresh := a.ended.Load() - a.endedThen
		a.endedThen += fresh
		ended, expected := float64(fresh), a.usual*min(elapsed, mostPatience).Seconds()
		if backlog < busyBacklog {
			// A stall counts as one interval, however long it was.
			a.watched = min(a.watched+reckonInterval, usualWindow)
			a.usual += (ended/elapsed.Seconds() - a.usual) * float64(reckonInterval) / float64(a.watched)
			a.owed *= math.Exp(-float64(elapsed) / float64(arrearsLife))
		}
		if a.owed = max(a.owed+expected-ended, 0); a.owed > 0 {
			a.behindAt.Store(int64(now))
		}
	}
	return time.Duration(a.behindAt.Load())
}
