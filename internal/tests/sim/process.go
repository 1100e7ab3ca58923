package sim

import (
	"context"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"shoal/internal/router/sched"
)

// maxSpins is far more looks at the timers than any one moment needs.
const maxSpins = 200_000

// process is one run of a program: its timer, its queued work and its tasks. It
// can be paused and killed.
type process struct {
	*world
	dead, paused bool
	// disturbances counts the pauses and changes of the timer's rate.
	disturbances int
	// held is the work that came due during a pause.
	held []func()

	// The timer read timerBase at the world's time timerSince, and runs at timerRate.
	timerBase, timerSince time.Duration
	timerRate             float64

	tasks   []*task
	running *task
}

func newProcess(w *world) *process {
	return &process{world: w, timerBase: time.Second, timerSince: w.now, timerRate: 1}
}

// Now returns the process's own monotonic time.
func (p *process) Now() time.Duration {
	p.spins++
	if p.spins == maxSpins {
		panic("a loop makes no progress, and never waits")
	}
	return p.timerBase + time.Duration(float64(p.now-p.timerSince)*p.timerRate)
}

func (p *process) setTimerRate(rate float64) {
	p.disturbances++
	p.timerBase, p.timerSince, p.timerRate = p.Now(), p.now, rate
}

// do schedules work after a delay in the world's time.
func (p *process) do(delay time.Duration, work func()) {
	p.after(delay, func() { p.perform(work) })
}

func (p *process) perform(work func()) {
	switch {
	case p.dead:
	case p.paused:
		p.held = append(p.held, work)
	default:
		work()
	}
}

// Post schedules work for now. It runs in the order of the calls.
func (p *process) Post(work func()) { p.do(0, work) }

// After schedules work for when the process's timer has advanced by delay.
func (p *process) After(delay time.Duration, work func()) { p.at(p.Now()+delay, work) }

func (p *process) at(due time.Duration, work func()) {
	const frozenPoll = 20 * time.Millisecond
	delay := frozenPoll
	if p.timerRate > 0 {
		delay = time.Duration(float64(due-p.Now())/p.timerRate) + time.Microsecond
	}
	p.do(delay, func() {
		if p.Now() < due {
			p.at(due, work)
			return
		}
		work()
	})
}

func (p *process) resume() {
	p.disturbances++
	held := p.held
	p.paused, p.held = false, nil
	for _, work := range held {
		p.perform(work)
	}
}

func (p *process) kill() {
	p.dead = true
	for _, t := range slices.Clone(p.tasks) {
		t.stop()
	}
}

// task is a coroutine. It runs only within an event, and gives way only in Wait.
type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// killed is the panic that unwinds the tasks of a dead process.
type killed struct{}

// tasks is the sched.Scheduler of a process.
type tasks struct{ *process }

func (p tasks) Random() uint64 { return p.random.Uint64() }

func (p tasks) Go(body func()) {
	p.Post(func() {
		t := &task{}
		t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				if cause := recover(); cause != nil && cause != (killed{}) {
					p.failf("panic: %v\n%s", cause, debug.Stack())
				}
				p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
			}()
			t.yield = yield
			body()
		})
		p.tasks = append(p.tasks, t)
		p.switchTo(t)
	})
}

func (p *process) switchTo(t *task) {
	p.running = t
	t.next()
	p.running = nil
}

// timeout is a context that ends by a process's timer. Only its Err shows that.
type timeout struct {
	context.Context
	process  *process
	at       time.Duration
	canceled bool
}

func (t *timeout) Err() error {
	if t.canceled {
		return context.Canceled
	}
	if t.process.Now() >= t.at {
		return context.DeadlineExceeded
	}
	return t.Context.Err()
}

func (p tasks) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	t := &timeout{ctx, p.process, p.Now() + limit, false}
	if outer, isLimited := ctx.(*timeout); isLimited {
		t.at = min(t.at, outer.at)
	}
	return t, func() { t.canceled = t.canceled || t.Err() == nil }
}

func (p tasks) Yield() { p.sleep(0) }

func (p tasks) Idle() { p.sleep(0) }

func (p tasks) Sleep(length time.Duration) { p.sleep(length) }

func (tasks) Collecting() bool { return false }

func (p tasks) NewSignal() sched.Signal { return &signal{process: p.process} }

type signal struct {
	process  *process
	notified bool
	waiter   *task
	// waits tells a wake-up that is meant for an earlier Wait.
	waits int
}

func (s *signal) Notify() {
	if !s.notified && s.waiter != nil {
		s.process.Post(s.waker())
	}
	s.notified = true
}

func (s *signal) waker() func() {
	wait := s.waits
	return func() {
		if s.waiter != nil && s.waits == wait {
			s.process.switchTo(s.waiter)
		}
	}
}

// Wait notices a canceled context only when it starts.
func (s *signal) Wait(ctx context.Context, limit time.Duration) {
	if s.process.dead {
		panic(killed{})
	}
	if !s.notified && ctx.Err() == nil {
		s.waiter = s.process.running
		s.waits++
		s.process.After(limit, s.waker())
		if !s.waiter.yield(struct{}{}) {
			panic(killed{})
		}
	}
	s.notified, s.waiter = false, nil
}

// await blocks the running task until the function given to start has been called.
func (p tasks) await(start func(done func())) {
	woken, finished := p.NewSignal(), false
	start(func() {
		finished = true
		woken.Notify()
	})
	for !finished {
		woken.Wait(context.Background(), time.Hour)
	}
}

// sleep blocks the running task for a while of the world's time.
func (p tasks) sleep(length time.Duration) {
	p.await(func(done func()) { p.do(length, done) })
}
