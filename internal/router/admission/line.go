package admission

import (
	"sync"
	"time"
)

// A pool of connections keeps its queue to itself, until all of it is too late. So once the line of statements is
// overloaded, it is kept so short that the pool's queue drains through it: whatever has waited LateFrom is refused.

const (
	// LateFrom is the wait in line from which a statement must be admitted.
	LateFrom = 10 * time.Millisecond
	// The line stands once it would take longLine, with over crowdedPerCore waiting for each core.
	longLine, crowdedPerCore = 100 * time.Millisecond, 96
	// Refusing is judged in each period. It ends once it takes under fewRefused of the statements.
	period, fewRefused = 250 * time.Millisecond, 0.05
	// After mostInARow refusals, one statement is let in however late it is.
	mostInARow = 15
	// If over mostRefused are refused for a whole trial, clients ask again at once and have no queue to drain, so refusing
	// only spends the node. For the next futileRest, only statements that are hopeless are refused.
	mostRefused       = 0.9
	trial, futileRest = 8 * time.Second, 32 * time.Second
	// hopeless is a wait that leaves a read too little of its deadline.
	hopeless = time.Second
)

// lineGate decides which late statements are refused. Any goroutine may use it.
type lineGate struct {
	mutex sync.Mutex
	overload
	refusing bool
	inARow   int
	// refused counts those of the period that began at periodAt, when the line had begun begunThen.
	periodAt           time.Duration
	refused, begunThen uint64
	// Over mostRefused have been since trialAt.
	trialAt, restUntil time.Duration
}

// lineState is one look at a cpu.Line.
type lineState struct {
	// backlog is 0 unless the line is crowded.
	backlog time.Duration
	waiting int
	begun   uint64
}

// refuses reports whether a statement that has waited so long is refused.
func (g *lineGate) refuses(now, waited time.Duration, line lineState, behindAt time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.refusing && now-g.periodAt >= period {
		g.judgePeriodLocked(now, line.begun)
	}
	if !g.refusing {
		switch {
		case !g.lasts(now, line.backlog, longLine, line.waiting, behindAt):
			return false
		case now < g.restUntil:
			return waited >= hopeless
		}
		g.refusing, g.periodAt, g.trialAt, g.refused, g.begunThen = true, now, now, 0, line.begun
	}
	if g.inARow++; g.inARow > mostInARow {
		g.inARow = 0
		return false
	}
	g.refused, g.refusedAt = g.refused+1, now
	return true
}

func (g *lineGate) judgePeriodLocked(now time.Duration, begun uint64) {
	switch share := float64(g.refused) / float64(max(begun-g.begunThen, 1)); {
	case share < fewRefused || now-g.periodAt >= 2*period:
		g.refusing = false
	case share < mostRefused:
		g.trialAt = now
	case now-g.trialAt >= trial:
		g.refusing, g.restUntil = false, now+futileRest
	}
	g.periodAt, g.refused, g.begunThen = now, 0, begun
}
