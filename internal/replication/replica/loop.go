package replica

import (
	"slices"
	"sort"
	"sync"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
)

// Loop is the Scheduler of a real process. Its goroutine runs the steps that no caller of Run does.
// The Host bounds what it posts.
type Loop struct {
	workers cpu.Workers
	ended   chan struct{}
	alarm   *cpu.Alarm

	mu           sync.Mutex
	posted       sync.Cond
	queue, spare []func()
	// timed is in order of time.
	timed []timedStep
	// running is set while some goroutine runs steps.
	running, closed bool
}

type timedStep struct {
	at   time.Duration
	step func()
}

// preciseUpTo is the longest delay for which a millisecond matters. Longer ones share Go's wake-ups.
const preciseUpTo = 2 * tickInterval

// NewLoop starts a Loop.
func NewLoop() *Loop {
	l := &Loop{workers: cpu.NewWorkers(), ended: make(chan struct{})}
	l.posted.L = &l.mu
	l.alarm = cpu.NewAlarm(l.runDue)
	go l.run()
	return l
}

// Now implements Scheduler.
func (*Loop) Now() time.Duration { return wait.Uptime() }

// Post implements Scheduler.
func (l *Loop) Post(step func()) { l.add(step, 0) }

// callersBatches are a step, the flush that it posts, and the same for what has arrived meanwhile.
const callersBatches = 4

// Run implements Scheduler.
func (l *Loop) Run(step func()) { l.add(step, callersBatches) }

func (l *Loop) add(step func(), batches int) {
	l.mu.Lock()
	if l.running || len(l.queue) > 0 {
		batches = 0
	}
	if !l.closed {
		l.queue = append(l.queue, step)
	}
	l.runAndUnlock(batches)
}

// runAndUnlock has the caller run so many batches, and leaves the rest to the goroutine.
func (l *Loop) runAndUnlock(batches int) {
	for ; batches > 0 && !l.running && len(l.queue) > 0; batches-- {
		l.runBatchLocked()
	}
	wake := l.needsGoroutineLocked()
	l.mu.Unlock()
	if wake {
		l.posted.Signal()
	}
}

func (l *Loop) needsGoroutineLocked() bool { return !l.running && (len(l.queue) > 0 || l.closed) }

// runBatchLocked gives up the lock while the steps run.
func (l *Loop) runBatchLocked() {
	steps := l.queue
	l.queue, l.running = l.spare[:0], true
	l.mu.Unlock()
	for _, step := range steps {
		step()
	}
	clear(steps)
	l.mu.Lock()
	l.spare, l.running = steps, false
}

// After implements Scheduler.
func (l *Loop) After(delay time.Duration, step func()) {
	if delay > preciseUpTo {
		time.AfterFunc(delay, func() { l.Run(step) })
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.Now() + delay
	i := sort.Search(len(l.timed), func(i int) bool { return l.timed[i].at > at })
	if l.timed = slices.Insert(l.timed, i, timedStep{at, step}); i == 0 {
		l.alarm.Set(delay)
	}
}

func (l *Loop) runDue() {
	l.mu.Lock()
	now, due := l.Now(), 0
	for ; due < len(l.timed) && l.timed[due].at <= now && !l.closed; due++ {
		l.queue = append(l.queue, l.timed[due].step)
	}
	if l.timed = slices.Delete(l.timed, 0, due); len(l.timed) > 0 && !l.closed {
		l.alarm.Set(l.timed[0].at - now)
	}
	l.runAndUnlock(callersBatches)
}

// Go implements Scheduler.
func (l *Loop) Go(work func()) { l.workers.Go(work) }

// Compute implements Scheduler.
func (l *Loop) Compute(work func()) { l.workers.Go(work) }

// Close runs the steps already posted, and drops later ones.
func (l *Loop) Close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.posted.Signal()
	<-l.ended
	l.alarm.Close()
}

func (l *Loop) run() {
	defer close(l.ended)
	l.mu.Lock()
	for {
		for !l.needsGoroutineLocked() {
			l.posted.Wait()
		}
		if len(l.queue) == 0 {
			l.mu.Unlock()
			return
		}
		l.runBatchLocked()
	}
}
