// Package cpu shares a node's cores among the work that can run long.
//
// Such work is a Task, and calls Yield in its loops. Tasks take turns of under a millisecond, and
// wait here, not in Go's run queue, where Raft and the clock would have to wait behind them. Work
// that is no Task is never held up, so it goes first. Nothing here refuses work: package admission does that.
//
// Invariants:
//   - A task's tier follows the time that it has worked, or that its like have.
//   - The tasks of one user and tier are a flow, and so are all background tasks. Flows that wait
//     share the cores by their tiers' weights, so no flow starves, and a user gains nothing
//     by running more tasks.
//   - Costly and background tasks leave one core free, if there are several, but for a lone user's backlog. Background ones also keep to the Allowance.
//   - The costliest tasks, and crowds of all but cheap ones, wait while the collector marks. It then ends
//     several times sooner, and the longer it runs, the longer it holds all cores at a stretch.
//   - No answer depends on the order of turns.
//
// Any goroutine may call a Scheduler. A nil Scheduler holds nothing up. A Task belongs to one goroutine.
package cpu

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// turnLength is how long a task works before the next gets its turn.
	turnLength = 500 * time.Microsecond
	// pollInterval is how long each core runs cheap tasks before the network is looked at.
	pollInterval = time.Millisecond
	// idleInterval is how often a core that is full of tasks looks at the others. While the collector marks, it
	// does after each turn, since any of them may be marking for 10 ms.
	idleInterval = 2 * time.Millisecond
	// maxHold is how long a turn keeps others waiting. Its task is then taken to be blocked.
	maxHold = 100 * time.Millisecond
	// A flow is a crowd once crowdPerCore of its tasks wait for each core.
	crowdPerCore = 16
	// Within a cheap or moderate flow, a task lets cheaper ones pass for giveWayRatio times its cost, up to maxGiveWay.
	// It does so once, or at each turn if it costs more than was expected.
	giveWayRatio, maxGiveWay = 8, 40 * time.Millisecond
	// maxMarking is how long the collector keeps tasks waiting.
	maxMarking = 500 * time.Millisecond
)

// tier is a class of tasks by cost.
type tier uint8

const (
	cheap tier = iota
	moderate
	costly
	costliest
	background
)

// tiers gives the work at which a task leaves each tier, and the weight of the tier's flows.
var tiers = [...]struct{ until, weight time.Duration }{
	cheap:      {CheapWork, 32},
	moderate:   {CostlyWork, 16},
	costly:     {250 * time.Millisecond, 8},
	costliest:  {1<<63 - 1, 2},
	background: {1<<63 - 1, 4},
}

// A task is cheap until it has worked for CheapWork, and costly from CostlyWork on. A query is capped from CappedWork on.
const (
	CheapWork  = 2 * time.Millisecond
	CappedWork = 4 * time.Millisecond
	CostlyWork = 16 * time.Millisecond
)

type flowID struct {
	user string
	tier tier
	// claims is set for the tasks that wait to take a step which cannot yield.
	claims bool
	// known is set for those whose like have been costly. A query that is slow for once passes a flood of them.
	known bool
}

// flow is the tasks of one user and tier that wait for a turn, in the order of their due.
type flow struct {
	flowID
	// served is the flow's work over its weight. The flow with the least goes next.
	served  time.Duration
	waiting []*Task
}

// Scheduler hands out turns.
type Scheduler struct {
	cores, longCores int
	runtime          Runtime
	// gauge is runtime, unless that cannot tell work from stalls.
	gauge     gauge
	costs     costTable
	turnstile turnstile
	line      Line
	allowance Allowance
	// contention belongs to the caller of noteProbe.
	contention contention
	// resting counts the moderate tasks, known to be costly, that have a turn but wait for their CPU cap.
	resting atomic.Int32

	mu sync.Mutex
	// running holds the tasks that have a turn, of which short are cheap, and long are costly or background ones. claimed counts
	// the steps that cannot yield, which are not in running.
	running              []*Task
	short, long, claimed int
	// flows holds those that wait, or are ahead of served. It is empty while nothing waits.
	flows []*flow
	// served is that of the flow that went last. A flow that was idle starts from it.
	served time.Duration
	// waiting counts the tasks in flows.
	waiting int
	// unpolled is the work since the network was last looked at.
	unpolled time.Duration
	idledAt  time.Duration
	// upkeptAt is when a background task last ended a turn.
	upkeptAt time.Duration
	// reader is the user of the last scan, and sharedAt when that last changed.
	reader   string
	sharedAt time.Duration
	cap      cpuCap
	// markingSince is when the collector was first seen marking, or 0.
	markingSince time.Duration
}

// New returns a Scheduler for that many cores.
func New(cores int, runtime Runtime) *Scheduler {
	gauge, _ := runtime.(gauge)
	s := &Scheduler{
		cores: cores, gauge: gauge, longCores: max(cores-1, 1), runtime: runtime, line: Line{cores: cores, most: cores, runtime: runtime},
		allowance: Allowance{cores: float64(cores), runtime: runtime, level: leastAllowed, liveLevel: mostAllowed, least: 1}, sharedAt: -activeFor,
	}
	if p, ok := runtime.(*process); ok {
		s.contention.read = p.machineTime
	}
	return s
}

// Lend lets cheap statements that queue run on all the process's threads but one. It must be the first call.
func (s *Scheduler) Lend() *Scheduler {
	s.line.most = max(s.cores, mostThreads()-1)
	return s
}

func (s *Scheduler) now() time.Duration { return s.runtime.Now() }

// exchange ends t's turn, if it has one, and waits for its next in the given tier. It reports
// false if t's context ended first.
func (s *Scheduler) exchange(t *Task, worked time.Duration, next tier, indivisible bool) bool {
	s.mu.Lock()
	s.leaveLocked(t, worked)
	t.tier, t.indivisible = next, indivisible
	if next == cheap && t.worked == 0 {
		s.cap.scans++
	}
	if t.Reads && t.user != s.reader {
		s.reader, s.sharedAt = t.user, t.since
	}
	if s.waiting == 0 && s.hasRoomLocked(t.flowID(), 0) {
		s.seatLocked(t)
	} else {
		s.enqueueLocked(t)
		s.dispatchLocked()
		if !s.awaitLocked(t) {
			s.mu.Unlock()
			return false
		}
	}
	// Tasks that hand a core from one to the next keep all else that is ready on it waiting. A lone
	// user's cheap tasks delay only each other.
	inTheWay := next > cheap || t.since-s.sharedAt < activeFor
	poll := s.unpolled >= time.Duration(s.cores)*pollInterval || inTheWay && s.unpolled >= turnLength/2
	idle := poll && inTheWay && (next > cheap || s.waiting > 0) && s.cores > 1 && (s.runtime.Collecting() || s.now()-s.idledAt >= idleInterval)
	var rest time.Duration
	if t.capped() && s.floodedLocked() {
		rest = s.cap.spend(s.now(), worked)
	}
	if poll {
		s.unpolled = 0
	}
	if idle {
		s.idledAt = s.now()
	}
	s.mu.Unlock()
	// The turn stays taken, so a core runs out of tasks and attends to everything else.
	switch {
	case rest > 0:
		s.restFor(t, rest)
	case idle:
		s.runtime.Idle()
	case poll:
		s.runtime.Yield()
	}
	return true
}

// awaitLocked gives up the lock while it waits.
func (s *Scheduler) awaitLocked(t *Task) bool {
	if holdsRunner(t) {
		s.line.queued.Add(1)
		defer s.line.queued.Add(-1)
	}
	for t.queued {
		limit := maxHold
		if s.markingSince != 0 {
			// Nothing says when marking ends, so one of the tasks looks every millisecond or so.
			limit = min(limit, time.Duration(s.waiting)*time.Millisecond)
		}
		s.mu.Unlock()
		t.signal.Wait(t, limit)
		ended := t.Err() != nil
		s.mu.Lock()
		switch {
		case !t.queued:
		case ended:
			f := s.flowLocked(t.flowID())
			f.waiting = slices.DeleteFunc(f.waiting, func(other *Task) bool { return other == t })
			s.waiting, t.queued = s.waiting-1, false
			return false
		default:
			s.endLongTurnsLocked()
		}
	}
	return true
}

func (s *Scheduler) leave(t *Task, worked time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaveLocked(t, worked)
	s.dispatchLocked()
}

// leaveLocked charges t's flow for some work, and frees t's core if it has one.
func (s *Scheduler) leaveLocked(t *Task, worked time.Duration) {
	if s.unpolled += worked; t.tier == cheap {
		s.cap.cheapWork += worked
	}
	if t.tier == background && worked > 0 {
		s.upkeptAt = t.since
	}
	if s.waiting > 0 {
		s.flowLocked(t.flowID()).served += min(worked, maxHold) / tiers[t.tier].weight
	}
	if t.indivisible && t.hasTurn {
		s.claimed--
	} else if i := slices.Index(s.running, t); i >= 0 {
		s.running = slices.Delete(s.running, i, i+1)
		if t.tier >= costly {
			s.long--
		} else if t.tier == cheap {
			s.short--
		}
	}
}

// hasRoomLocked does not count costlier tasks against a cheap or a moderate one: they give way within a turn, and
// it would gain nothing by waiting for that here. Steps that cannot yield keep only each other waiting.
func (s *Scheduler) hasRoomLocked(wanted flowID, waiting int) bool {
	switch crowd := wanted.tier > cheap && wanted.tier < background && waiting >= crowdPerCore*s.cores; {
	case (crowd || wanted.tier == costliest) && s.markingLocked():
		return false
	case wanted.claims:
		return s.claimed < s.longCores && len(s.running)-s.long < s.cores
	case wanted.tier == cheap:
		return s.short < s.line.most
	case wanted.tier == moderate:
		// Cheap tasks may always fill their own places, so these get their share by weight beside those.
		taken := len(s.running) - s.long
		if !wanted.known {
			taken -= int(s.resting.Load())
		}
		return taken < s.cores || taken-s.short < s.cores/3
	}
	// A lone user's cheap queries wait for the connections of its costly ones, so an idle core would not help them.
	backedUp := wanted.tier == costly && waiting >= leastFlood && s.cap.cores == 0 && s.now()-s.sharedAt >= activeFor
	return (s.long < s.longCores || backedUp) && len(s.running) < s.cores
}

// markingLocked reports whether tasks should give way to the collector.
func (s *Scheduler) markingLocked() bool {
	if !s.runtime.Collecting() {
		s.markingSince = 0
		return false
	}
	now := s.now()
	s.markingSince = cmp.Or(s.markingSince, now)
	return now-s.markingSince < maxMarking
}

func (s *Scheduler) seatLocked(t *Task) {
	if t.indivisible {
		s.claimed++
		return
	}
	s.running, t.seatedAt = append(s.running, t), t.since
	if t.tier >= costly {
		s.long++
	} else if t.tier == cheap {
		s.short++
	}
}

func (s *Scheduler) flowLocked(id flowID) *flow {
	for _, f := range s.flows {
		if f.flowID == id {
			return f
		}
	}
	f := &flow{flowID: id, served: s.served}
	s.flows = append(s.flows, f)
	return f
}

func (s *Scheduler) enqueueLocked(t *Task) {
	if t.signal == nil {
		t.signal = s.runtime.NewSignal()
	}
	f := s.flowLocked(t.flowID())
	if len(f.waiting) == 0 {
		f.served = max(f.served, s.served)
	}
	t.due = t.since + min(giveWayRatio*t.worked, maxGiveWay)
	if t.worked < 2*t.expected {
		// It keeps its place, since many tasks that are half done have answered nobody.
		t.due = t.began + min(giveWayRatio*t.expected, maxGiveWay)
	}
	place := len(f.waiting)
	for place > 0 && t.tier <= moderate && f.waiting[place-1].due > t.due {
		place--
	}
	f.waiting = slices.Insert(f.waiting, place, t)
	s.waiting, t.queued = s.waiting+1, true
}

// dispatchLocked gives the free cores to the flows that have had the least.
func (s *Scheduler) dispatchLocked() {
	for s.waiting > 0 {
		var next *flow
		for _, f := range s.flows {
			if len(f.waiting) > 0 && s.hasRoomLocked(f.flowID, len(f.waiting)) && (next == nil || f.served < next.served) {
				next = f
			}
		}
		if next == nil {
			return
		}
		t := next.waiting[0]
		next.waiting[0], next.waiting = nil, next.waiting[1:]
		s.waiting--
		s.advanceLocked(next)
		s.seatLocked(t)
		t.seatedAt, t.queued = s.now(), false
		t.signal.Notify()
	}
	clear(s.flows)
	s.flows = s.flows[:0]
}

// advanceLocked notes that a flow goes next. Flows that were passed over for want of room may
// fall only a turn behind it, so that they save up no claim on the cores. Idle ones are forgotten.
func (s *Scheduler) advanceLocked(next *flow) {
	s.served = max(s.served, next.served)
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool {
		return f != next && len(f.waiting) == 0 && f.served < s.served-turnLength
	})
	floor := s.served - turnLength
	least := floor
	for _, f := range s.flows {
		if len(f.waiting) > 0 {
			least = min(least, f.served)
		}
	}
	// They move up together, which keeps their shares among themselves.
	for _, f := range s.flows {
		if f.served < s.served {
			f.served = min(f.served+floor-least, s.served)
		}
	}
}

// endLongTurnsLocked frees the cores of tasks that block without having paused.
func (s *Scheduler) endLongTurnsLocked() {
	now := s.now()
	for _, t := range slices.Clone(s.running) {
		if now-t.seatedAt >= maxHold {
			s.leaveLocked(t, 0)
		}
	}
	s.dispatchLocked()
}
