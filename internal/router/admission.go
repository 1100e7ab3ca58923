package router

import (
	"sync/atomic"
	"time"

	"shoal/internal/sqlstate"
)

const (
	// maxBacklogPerCore is the backlog that shows a node to be overloaded. Until it has
	// refused nothing for calmAfter, it then runs only tightBacklogPerCore statements, so that
	// Raft and the requests of other nodes do not wait behind a full backlog.
	maxBacklogPerCore   = 512
	tightBacklogPerCore = 128
	calmAfter           = 250 * time.Millisecond
	// maxParked bounds the requests that wait for a stamp to be closed.
	maxParked = 4096
	// maxAsking bounds the reads and writes that a node has under way for its clients.
	maxAsking = 8192
	// maxServingPerCore bounds the light reads, and maxServingHeavy the heavy ones,
	// that a node has taken and not answered.
	maxServingPerCore = 256
	maxServingHeavy   = 64
)

// backlog counts the statements that wait for their snapshot. On a node that is short
// of cores this is where they queue: the clock has woken them, and they wait to run.
// It is also where refusing one costs least.
type backlog struct {
	waiting, tightUntil atomic.Int64
}

// enter reports whether there is room for one more, beside the given number that are
// past their snapshots. If so, leave follows.
func (b *backlog) enter(now time.Duration, cores, running int) bool {
	limit := maxBacklogPerCore * cores
	if int64(now) < b.tightUntil.Load() {
		limit = tightBacklogPerCore*cores - running
	}
	if b.waiting.Add(1) <= int64(limit) {
		return true
	}
	b.leave()
	b.tighten(now)
	return false
}

func (b *backlog) tighten(now time.Duration) { b.tightUntil.Store(int64(now + calmAfter)) }

func (b *backlog) leave() { b.waiting.Add(-1) }

// admit counts one more read or write in asking, unless there are too many.
func (r *Router) admit() error {
	if r.asking.Add(1) > maxAsking {
		r.asking.Add(-1)
		return r.shed()
	}
	return nil
}

func (r *Router) shed() *sqlstate.Error {
	r.counters.shed.Add(1)
	return sqlstate.Errorf(sqlstate.Overloaded, "node %d is overloaded; try again", r.config.Node)
}

// occupy counts one more read in its lane, or returns nil if the lane is full.
func (r *Router) occupy(heavy bool) *atomic.Int64 {
	count, limit := &r.servingLight, maxServingPerCore*r.config.Cores
	if heavy {
		count, limit = &r.servingHeavy, maxServingHeavy
	}
	if count.Add(1) > int64(limit) {
		count.Add(-1)
		return nil
	}
	return count
}
