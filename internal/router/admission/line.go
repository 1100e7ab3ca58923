package admission

import (
	"sync"
	"time"
)

// A pool of connections keeps its queue to itself, until all of it is too late. So once the line of statements is
// overloaded, it is kept shorter than the pools are large, and their queues drain through it. Only what the line has no
// room for is refused, so the node always has work. But a refusal costs a fifth of a small answer or more, nearly all in
// its socket. Where refusing would leave too little of the node, it rests from that, and answers all that it can.

const (
	// LateFrom is the wait in line from which a statement must be admitted. Users take turns, so a modest one's do not wait so long.
	LateFrom = 10 * time.Millisecond
	// The line stands once it would take longLine, with over crowdedPerCore waiting for each core. It then has room for half of that.
	longLine, crowdedPerCore = 100 * time.Millisecond, 96
	// After mostInARow refusals, one statement is let in however long the line is.
	mostInARow = 31
	// Refusing should leave the node keptShare of its peak. It may fall short of that by mostShortfall of work, to drain the
	// pools. If they have not drained by then, too much is offered or clients ask again at once, and a rest follows.
	keptShare, mostShortfall, rest = 0.4, 600 * time.Millisecond, 15 * time.Second
	// period is how often that is reckoned.
	period = 100 * time.Millisecond
	// hopeless is a wait that leaves a read too little of its deadline.
	hopeless = time.Second
)

// lineGate decides which late statements are refused. Any goroutine may use it.
type lineGate struct {
	mutex sync.Mutex
	spell
}

// spell is what is known of the time since the line was last empty.
type spell struct {
	filledAt time.Duration
	overload
	// room is how many may wait, or 0 while the gate is not refusing.
	room, inARow int
	// peak is how many reads ended in a second while the line stood and none was refused. That was measured from steady on.
	peak           float64
	steady, period progress
	shortfall      time.Duration
	restUntil      time.Duration
}

// progress says how many reads the node had ended at some time.
type progress struct {
	at    time.Duration
	ended int64
}

func (p progress) rateSince(earlier progress) float64 {
	return float64(p.ended-earlier.ended) / (p.at - earlier.at).Seconds()
}

// lineState is one look at a cpu.Line, and at its node.
type lineState struct {
	progress
	// backlog is 0 unless the line is crowded.
	backlog          time.Duration
	waiting, crowded int
	// The line was last empty at filledAt, and the node in arrears at behindAt.
	filledAt, behindAt time.Duration
}

// refuses reports whether a statement that has waited so long is refused.
func (g *lineGate) refuses(waited time.Duration, line lineState) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if line.filledAt > g.filledAt {
		g.spell = spell{filledAt: line.filledAt}
	}
	if g.room > 0 && line.at-g.period.at >= period {
		g.reckon(line.progress)
	}
	if g.room == 0 {
		stood := g.since
		overloaded := g.lasts(line.at, line.backlog, longLine, line.waiting, line.behindAt)
		if g.since != stood {
			g.steady = line.progress
		}
		if resting := line.at < g.restUntil; resting || !overloaded {
			return resting && waited >= hopeless
		}
		g.beginRefusing(line)
	}
	if line.waiting < g.room || g.inARow == mostInARow {
		g.inARow = 0
		return false
	}
	g.inARow, g.refusedAt = g.inARow+1, line.at
	return true
}

func (s *spell) beginRefusing(line lineState) {
	if line.at-s.steady.at >= Patience/2 {
		s.peak = line.rateSince(s.steady)
	}
	s.room = max(int(float64(line.waiting)*float64(longLine)/float64(line.backlog)), line.crowded) / 2
	s.period = line.progress
}

// reckon ends the refusing once it is not needed, or has cost too much.
func (s *spell) reckon(now progress) {
	if s.peak > 0 {
		// A stall adds little.
		lost := (keptShare - now.rateSince(s.period)/s.peak) * float64(min(now.at-s.period.at, 2*period))
		s.shortfall = max(s.shortfall+time.Duration(lost), 0)
	}
	switch s.period = now; {
	case s.shortfall >= mostShortfall:
		s.room, s.shortfall, s.restUntil, s.seenAt = 0, 0, now.at+rest, 0
	case !s.refusedWithin(now.at, lapse):
		s.room = 0
	}
}
