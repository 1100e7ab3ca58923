// Package admission decides which work a node takes on.
//
// Controller.Admit is the one place that refuses work for overload, by its kind, its user and its cost. The
// refusal has code 53000. Package cpu only orders what was admitted, and tells Admit how much of that waits.
// Nothing here affects an answer. Any goroutine may call a Controller.
package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Kind is a kind of work.
type Kind uint8

const (
	// Read is under way for a client or another node, wherever its scans run.
	Read Kind = iota
	// Write is under way in the same sense.
	Write
	// Parked is a scan that waits for its stamp to be closed.
	Parked
	// These are readings that wait in a writeQueue.
	liveReadings
	backlogReadings
	backfillReadings
	// Scan reads this node's own copies. It is admitted again whenever it has proved costlier.
	Scan
	// LateStatement is a plain query that has waited in the cpu.Line for its Age, which is at least LateFrom. Its ticket need not leave.
	LateStatement
)

// mostAtOnce bounds the kinds that are only counted.
var mostAtOnce = [Scan]int64{Read: 8192, Write: 8192, Parked: 4096, liveReadings: 4096, backlogReadings: 4096, backfillReadings: 4096}

const (
	// refuseWithin is the age after which work that turns out not to be cheap is let go on. A refusal would be late too.
	// An earlier one is held back until then, or clients that try again at once would take the cores.
	refuseWithin = 50 * time.Millisecond
	// However old it is, costly work is refused once maxCostly such tasks wait, or maxCostlyOfUser of its user's in a hopeless backlog.
	maxCostly, maxCostlyOfUser = 256, 64
)

// Work is what asks to be admitted.
type Work struct {
	Kind Kind
	User string
	// Cost is what it is known to cost at least.
	Cost time.Duration
	// Age is how long ago its request arrived, and Worked what that had cost before.
	Age, Worked time.Duration
	// Begun marks a read for a write, or for a transaction that a refusal would undo. It is refused only among a crowd of its like.
	Begun bool
	// A LateStatement has Behind more in its input, which share its fate. It is Abandoned if its client has canceled it, or hung up.
	Behind    int
	Abandoned bool
}

// Ticket is the place of admitted work. The zero value has none. It belongs to one goroutine at a time.
type Ticket struct {
	controller *Controller
	kind       Kind
	user       string
	// inside is the queue of a scan, unless that is costly.
	inside *readQueue
	// favoured says that it counts in Controller.favoured.
	favoured bool
}

// Controller decides which work a node takes on.
type Controller struct {
	node      topology.NodeID
	cores     int
	scheduler sched.Scheduler
	cpu       *cpu.Scheduler
	allowance *cpu.Allowance

	// underWay[k] <= mostAtOnce[k], but for those that have resumed, and begun work.
	underWay [Scan]atomic.Int64
	// Cheap scans pass moderate ones, so each tier has its own backlog.
	cheap, moderate                        readQueue
	liveQueue, backlogQueue, backfillQueue writeQueue
	rowQueue                               writeQueue
	livePace                               pace
	line                                   lineGate
	arrears                                arrears
	// crowds judges the tasks that wait in the moderate tier, and in the costlier ones.
	crowds [2]crowdGate
	// favoured counts the scans for begun work that are under way.
	favoured atomic.Int64
	// refusedAt is when a statement or a scan that is not costly was last refused.
	refusedAt atomic.Int64
	// refusals has the times at which this node's clients are told of theirs.
	refusals timetable
	// overloaded is copied for each, which is quicker than writing its message.
	overloaded *sqlstate.Error
	// shedCount counts all work that was refused.
	shedCount atomic.Uint64
}

// New returns the Controller of a node that may use so many cores. Its tasks wait in tasks, which is made on scheduler if it is nil.
func New(node topology.NodeID, cores int, scheduler sched.Scheduler, tasks *cpu.Scheduler) *Controller {
	if tasks == nil {
		tasks = cpu.New(cores, scheduler)
	}
	c := &Controller{node: node, overloaded: Overloaded(node), cores: cores, scheduler: scheduler, cpu: tasks, allowance: tasks.Allowance(), cheap: newReadQueue(cores), moderate: newReadQueue(cores)}
	c.liveQueue.kind, c.rowQueue.kind, c.backlogQueue.kind, c.backfillQueue.kind = liveReadings, liveReadings, backlogReadings, backfillReadings
	return c
}

func (c *Controller) now() time.Duration { return c.scheduler.Now() }

// Admit gives work a place, which it must leave, or else returns code 53000 and leaves the ticket as it was.
func (c *Controller) Admit(t *Ticket, w Work) error {
	inside, favoured := t.inside, t.favoured || w.Kind == Scan && w.Begun
	switch {
	case w.Kind == LateStatement:
		return c.admitLate(w)
	case w.Kind != Scan:
		if w.Kind == Read {
			c.allowance.NoteRead()
		}
		if w.Cost > 0 && !c.hasRoomForCostly(w) {
			return c.shedCostly()
		}
		if c.underWay[w.Kind].Add(1) > mostAtOnce[w.Kind] && !w.Begun {
			c.underWay[w.Kind].Add(-1)
			return c.Shed()
		}
	case t.controller != nil:
		// A scan that has begun only moves on to a costlier tier.
		if inside = c.readQueueFor(w.Cost); t.inside == nil || inside == t.inside || inside == &c.cheap {
			return nil
		} else if !c.hasRoomForCostly(w) {
			return c.shedCostly()
		}
		if t.inside.leave(c.now(), w.Cost, t.user); inside != nil {
			inside.join(t.user)
		}
	default:
		// The node's own scans, such as those of a write, have no user.
		if inside = c.readQueueFor(w.Cost); w.User != "" {
			c.allowance.NoteRead()
		}
		if err := c.enter(inside, w); err != nil {
			return err
		}
	}
	if favoured && !t.favoured {
		c.favoured.Add(1)
	}
	*t = Ticket{c, w.Kind, w.User, inside, favoured}
	return nil
}

func (c *Controller) admitLate(w Work) error {
	if !w.Abandoned {
		now := c.now()
		if !c.line.refuses(w.Age, c.lineState(now)) {
			return nil
		}
		c.refusedAt.Store(int64(now))
	}
	c.shedCount.Add(uint64(w.Behind))
	return c.Shed()
}

// enter admits a new scan to its queue, which is nil if it is costly.
func (c *Controller) enter(queue *readQueue, w Work) error {
	switch now := c.now(); {
	case queue == nil:
		if !c.hasRoomForCostly(w) {
			return c.shedCostly()
		}
	case w.Begun:
		if queue == &c.moderate && !c.hasRoomForCostly(w) {
			return c.shedCostly()
		}
		queue.join(w.User)
	case !queue.enter(now, w.User, c.behindAt(now)):
		if c.refusedAt.Store(int64(now)); queue == &c.cheap {
			return c.Shed()
		}
		return c.shedCostly()
	}
	return nil
}

// behindAt returns when the node was last catching up.
func (c *Controller) behindAt(now time.Duration) time.Duration {
	return c.arrears.reckon(now, c.Backlog())
}

func (c *Controller) lineState(now time.Duration) lineState {
	line := c.cpu.Line()
	state := lineState{progress: progress{now, c.arrears.ended.Load()}, crowded: crowdedPerCore * c.cores, behindAt: c.behindAt(now)}
	if state.waiting, state.filledAt = line.Length(); state.waiting >= state.crowded {
		state.backlog = line.Backlog()
	}
	return state
}

func (c *Controller) readQueueFor(cost time.Duration) *readQueue {
	switch {
	case cost < cpu.CheapWork:
		return &c.cheap
	case cost < cpu.CostlyWork:
		return &c.moderate
	}
	return nil
}

// crowdGate judges the tasks that wait in some tiers.
type crowdGate struct {
	mutex sync.Mutex
	overload
}

// hasRoomForCostly is for work that is not cheap. Like a read queue, it refuses only a user who has more than a
// modest share of an overload. A node that refuses cheaper reads takes no costly ones.
func (c *Controller) hasRoomForCostly(w Work) bool {
	// Large writes hold memory while they take turns, so a flood of them would end none. It gets no patience.
	limit := hopeless
	if w.Begun {
		if limit = MaxBacklog; c.favoured.Load() < maxCostlyOfUser {
			return true
		}
	}
	now, crowd, gate := c.now(), c.cpu.CrowdFor(w.User, w.Cost), &c.crowds[0]
	backlog := time.Duration(float64(w.Cost) * float64(crowd.All) / crowd.Cores)
	full := float64(crowd.All) >= maxServing*crowd.Cores
	if w.Cost >= cpu.CostlyWork {
		gate, full = &c.crowds[1], crowd.All >= maxCostly || crowd.Own >= maxCostlyOfUser && backlog >= limit || c.RefusedAfter(now-lapse)
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	overloaded := gate.lasts(now, backlog, MaxBacklog, crowd.All, c.behindAt(now)) || backlog >= limit
	if overloaded && crowd.Own >= modestShare && w.Age < refuseWithin && w.Worked < cpu.CostlyWork {
		gate.refusedAt = now
		return false
	}
	return !full
}

// Leave ends work. A scan says how long it has worked. Only the first call counts.
func (t *Ticket) Leave(worked time.Duration) {
	if c := t.controller; c != nil && (t.kind == Read || t.kind == Scan) {
		now := c.now()
		if c.arrears.ended.Add(1); t.inside != nil {
			t.inside.leave(now, worked, t.user)
		}
		c.behindAt(now)
	}
	if t.kind != Scan {
		t.Pause()
	}
	t.clear()
}

func (t *Ticket) clear() {
	if t.favoured {
		t.controller.favoured.Add(-1)
	}
	*t = Ticket{}
}

// StepAside is Leave for a scan that has not been served here.
func (t *Ticket) StepAside() {
	if t.inside != nil {
		t.inside.stepAside(t.user)
	}
	t.clear()
}

// Pause lets others have the place of a read that only waits for its client.
func (t *Ticket) Pause() { t.count(-1) }

// Resume undoes Pause. It cannot be refused.
func (t *Ticket) Resume() { t.count(1) }

func (t *Ticket) count(change int64) {
	if t.controller != nil {
		t.controller.underWay[t.kind].Add(change)
	}
}

// Backlog estimates how long a read that is not costly may now wait for its turn on this node.
func (c *Controller) Backlog() time.Duration {
	return max(c.cheap.backlog()+c.cpu.Line().Backlog(), c.moderate.backlog())
}

// HasFewReads is that of cpu.Allowance.
func (c *Controller) HasFewReads() bool { return c.allowance.HasFewReads() }

// RefusedAfter reports whether the node has refused such a read since the given time.
func (c *Controller) RefusedAfter(moment time.Duration) bool {
	return c.refusedAt.Load() > int64(max(moment, 0))
}
