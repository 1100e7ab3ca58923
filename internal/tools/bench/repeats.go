package bench

import (
	"sync"

	"shoal/internal/tools/bench/fleet"
)

const (
	// queriesPerRepeat first attempts pay for one repeat, and up to maxSavedRepeats can be saved.
	queriesPerRepeat = 10
	maxSavedRepeats  = 1000
)

// repeatBudget keeps a run with faults from multiplying its load when the store is slow. It
// starts full, and is safe for concurrent use.
type repeatBudget struct {
	mutex sync.Mutex
	// debt is how many first attempts would fill the budget again.
	debt int
}

func (b *repeatBudget) earn() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-1, 0)
}

// spend keeps half of the savings for queries whose node is silent. Those may never be
// answered, and must not find the budget used up by ones that were only slow.
func (b *repeatBudget) spend(silent bool) bool {
	limit := maxSavedRepeats * queriesPerRepeat
	if !silent {
		limit /= 2
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt >= limit {
		return false
	}
	b.debt += queriesPerRepeat
	return true
}

const (
	// ownPause is the gap in the schedule that shows that this process stood still.
	ownPause = resendAfter / 3
	// catchUpTime is what the connections then get to read the answers that came meanwhile.
	catchUpTime = 5 * fleet.Millisecond
)

// pauseWatch keeps the generator from taking a pause of its own for the silence of all nodes.
type pauseWatch struct{ last, caughtUp fleet.Time }

// justEnded is called every few milliseconds. However often the process pauses, it is false at least on every other call that comes late.
func (w *pauseWatch) justEnded(now fleet.Time) bool {
	if now-w.last > ownPause && w.last >= w.caughtUp {
		w.caughtUp = now + catchUpTime
	}
	w.last = now
	return now < w.caughtUp
}
