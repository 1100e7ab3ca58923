package choose

import (
	"sync"
	"time"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// A range that turns large commands away rests between a node's tries for half as long as it has done so.
	shortestRest, longestRest = 10 * time.Millisecond, 3 * time.Second
	// rebuffsLapse is how long after its last refusal a range is taken to have recovered.
	rebuffsLapse = 2 * longestRest
)

// rebuffs keeps the nodes of a large cluster from burying a range that has no leader, or no room. Each
// try carries the whole command, and those bytes alone would keep its voters from electing one.
type rebuffs struct {
	mutex sync.Mutex
	// The refusals have gone on from since until last, which is 0 if there were none.
	since, last time.Duration
	// tried is when a write was last let through.
	tried  time.Duration
	reason *sqlstate.Error
}

func (b *rebuffs) goOnLocked(proven, now time.Duration) bool {
	return b.last > proven && now-b.last < rebuffsLapse
}

// NoteRebuff records that a range refused a large command, and named no leader that would take it.
func (v *View) NoteRebuff(described *topology.Range, reason *sqlstate.Error, now time.Duration) {
	if described == nil || !v.Large.Load() {
		return
	}
	note := v.Range(described)
	b := &note.rebuffs
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.goOnLocked(time.Duration(note.ProvenAt.Load()), now) {
		b.since, b.tried = now, now
	}
	b.last, b.reason = now, reason
}

// AdmitLarge reports whether a write may try its large commands on a range's members now.
// If not, it returns the reason that the range last gave, if any.
func (v *View) AdmitLarge(described *topology.Range, now time.Duration) (admitted bool, _ *sqlstate.Error) {
	note := v.Range(described)
	b := &note.rebuffs
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.goOnLocked(time.Duration(note.ProvenAt.Load()), now) && now-b.tried < min(max((b.last-b.since)/2, shortestRest), longestRest) {
		return false, b.reason
	}
	b.tried = now
	return true, nil
}
