package cpu

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/waits"
)

// Task is one goroutine's work, and the context that it runs under. Its clock runs from a Yield
// to the next Pause. It must be paused before it waits for anything but the disk, and when it ends.
// The methods of a nil Task do nothing.
type Task struct {
	context.Context
	// Watcher, if set, is told of each turn that ends in a Yield.
	Watcher Watcher
	// Reads marks a query's scan. The scheduler learns from those whether several users share the node.
	Reads bool
	// Trace, if set, is that of the contexts which derive from the task.
	Trace *waits.Trace

	scheduler *Scheduler
	user      string
	// key and expected are what is known of its like.
	key      CostKey
	expected time.Duration
	// worked is the work up to since. The clock runs if active is set.
	worked, since time.Duration
	// scans is the nanoseconds that others have worked for it.
	scans int64
	// kept is set once something may use the task as a context after its end.
	kept uint32
	// began is when it first ran.
	began time.Duration
	// used is its thread's usage when it had worked for usedAt, unless it has paused since.
	used   usage
	usedAt time.Duration
	// turnEnd is the value of worked at which the task must ask for a turn, and turnStart that at
	// which it last did.
	turnStart, turnEnd time.Duration
	active, hasTurn    bool
	// paid is the work of a background task that has been charged to the allowance, and restedAt that at its last rest.
	paid, restedAt time.Duration
	hurried        bool
	// reported is when Watcher was last told, and failure what it answered.
	reported time.Duration
	failure  error

	// Scheduler.mu guards changes of these.
	tier                tier
	seatedAt, due       time.Duration
	queued, indivisible bool
	signal              Signal
}

// Watcher follows a task that runs for more than a turn.
type Watcher interface {
	// TurnEnded is given the time since its last call, waits for a core included. An error is
	// what the task's Yield returns from then on.
	TurnEnded(elapsed time.Duration) error
}

// Start returns a paused task that works for a user. Its first turn is free: it takes no lock, and
// waits for nothing.
func (s *Scheduler) Start(ctx context.Context, user string) *Task {
	t, _ := spareTasks.Get().(*Task)
	t.Reset(ctx, s, user, 0)
	return t
}

var spareTasks = sync.Pool{New: func() any { return new(Task) }}

// Keep says that t may be used as a context after its end.
func (t *Task) Keep() { atomic.StoreUint32(&t.kept, 1) }

// Kept reports whether Keep or Done has been called.
func (t *Task) Kept() bool { return atomic.LoadUint32(&t.kept) != 0 }

// Done implements context.Context. Whatever waits for t, or can be canceled with it, may outlast it.
func (t *Task) Done() <-chan struct{} {
	t.Keep()
	return t.Context.Done()
}

// Recycle follows End, and lets Start return t again unless it is kept.
func (t *Task) Recycle() {
	if !t.Kept() {
		t.Context, t.Trace = nil, nil
		spareTasks.Put(t)
	}
}

// Reset is Start in place, for a request that has already worked that long elsewhere. t must be
// new or paused.
func (t *Task) Reset(ctx context.Context, s *Scheduler, user string, worked time.Duration) {
	*t = Task{Context: ctx, scheduler: s, user: user, worked: worked, turnStart: worked, turnEnd: turnLength, signal: t.signal}
	for worked >= tiers[t.tier].until {
		t.tier++
	}
}

// Fork returns a paused task with t's user and cost so far, for another goroutine.
func (t *Task) Fork(ctx context.Context) *Task {
	forked := &Task{Context: ctx}
	if t != nil {
		forked.Reset(ctx, t.scheduler, t.user, t.worked)
		forked.tier, forked.paid, forked.Trace = t.tier, t.worked, t.Trace
	}
	return forked
}

type taskKey struct{}

// Value implements context.Context.
func (t *Task) Value(key any) any {
	if key == (taskKey{}) {
		return t
	}
	if key == (waits.Key{}) && t.Trace != nil {
		return t.Trace
	}
	return t.Context.Value(key)
}

// From returns the task that ctx is or derives from, or nil. Only the task's own goroutine may
// yield or pause it.
func From(ctx context.Context) *Task {
	t, _ := ctx.Value(taskKey{}).(*Task)
	return t
}

// Yield yields ctx's task, if it has one, and returns ctx's error.
func Yield(ctx context.Context) error {
	return cmp.Or(From(ctx).Yield(), ctx.Err())
}

// Yield lets other tasks run if t's turn is over, and returns its context's error. A loop calls it
// every few hundred microseconds or sooner, holding no lock. It usually costs one read of the clock.
func (t *Task) Yield() error {
	if t == nil {
		return nil
	}
	if t.scheduler != nil {
		t.tick()
		if t.worked >= t.turnEnd {
			t.takeTurn(false)
		}
	}
	if t.failure != nil {
		return t.failure
	}
	return t.Err()
}

// Enter is Yield with no free turn, for work that comes in crowds. Its queue then forms here.
func (t *Task) Enter() error {
	if t != nil && !t.hasTurn {
		t.turnEnd = 0
	}
	return t.Yield()
}

// Claim waits for a turn that lasts until the next Yield or Pause, however long that takes. It is
// for a costly step that cannot yield, and that waits for nothing.
func (t *Task) Claim() error {
	if t == nil {
		return nil
	}
	if t.scheduler != nil {
		t.tick()
		t.takeTurn(true)
		t.turnEnd = 0
	}
	return t.Err()
}

// Pause stops t's clock and gives up its core, until the next Yield.
func (t *Task) Pause() {
	if t == nil || !t.active {
		return
	}
	t.tick()
	t.active = false
	if t.tier == background {
		t.pay()
	}
	t.release()
}

func (t *Task) release() {
	if t.hasTurn {
		t.scheduler.leave(t, t.worked-t.turnStart)
		t.hasTurn, t.turnStart, t.turnEnd = false, t.worked, 0
	}
}

// User returns whom t works for.
func (t *Task) User() string {
	if t == nil {
		return ""
	}
	return t.user
}

// Costly reports whether t has proved to be costly.
func (t *Task) Costly() bool { return t.tier >= costly }

// Tick brings Worked up to date.
func (t *Task) Tick() {
	if t != nil && t.active {
		t.tick()
	}
}

// Worked returns how long t had worked at its last Yield, Pause or Tick.
func (t *Task) Worked() time.Duration {
	if t == nil {
		return 0
	}
	return t.worked
}

func (t *Task) tick() {
	now := t.scheduler.now()
	if t.active {
		t.charge(now - t.since)
	} else {
		t.reported, t.began, t.used.thread = now, cmp.Or(t.began, now), 0
	}
	t.since, t.active = now, true
}

func (t *Task) takeTurn(indivisible bool) {
	next, ended := t.tier, t.worked > t.turnStart
	if indivisible {
		next = max(next, costly)
	}
	// One long turn may have been the machine's stall, so it costs only one tier.
	if t.worked >= tiers[next].until {
		next++
	}
	if t.worked >= turnLength || next > cheap {
		StepAside(t.Context)
	}
	if next == background {
		t.rest()
	}
	t.hasTurn = t.scheduler.exchange(t, t.worked-t.turnStart, next, indivisible)
	now, length := t.scheduler.now(), turnLength
	if next == background && (t.hurried || !t.scheduler.allowance.isStill()) {
		length = t.scheduler.backgroundTurn(now, t.since)
	}
	if waited := now - t.since; waited >= turnLength/4 {
		waits.Of(t).Add(waits.Queue, waited)
	}
	t.since, t.turnStart, t.turnEnd = now, t.worked, t.worked+length
	if ended || next > cheap {
		t.measure()
	}
	if ended && t.Watcher != nil && t.failure == nil {
		t.failure, t.reported = t.Watcher.TurnEnded(now-t.reported), now
	}
}

func (t *Task) flowID() flowID {
	return flowID{t.user, t.tier, t.indivisible, t.expected >= CappedWork && t.tier < costliest}
}
