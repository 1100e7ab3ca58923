package replica

import (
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

	mu           sync.Mutex
	posted       sync.Cond
	queue, spare []func()
	// running is set while some goroutine runs steps.
	running, closed bool
}

// NewLoop starts a Loop.
func NewLoop() *Loop {
	l := &Loop{workers: cpu.NewWorkers(), ended: make(chan struct{})}
	l.posted.L = &l.mu
	go l.run()
	return l
}

// Now implements Scheduler.
func (*Loop) Now() time.Duration { return wait.Uptime() }

// Post implements Scheduler.
func (l *Loop) Post(step func()) { l.add(step, 0) }

// Run implements Scheduler. The second batch is the flush that most steps post.
func (l *Loop) Run(step func()) { l.add(step, 2) }

// add queues a step. If the Loop was idle, the caller runs so many batches.
func (l *Loop) add(step func(), batches int) {
	l.mu.Lock()
	if l.running || len(l.queue) > 0 {
		batches = 0
	}
	if !l.closed {
		l.queue = append(l.queue, step)
	}
	for ; batches > 0 && len(l.queue) > 0; batches-- {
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
	time.AfterFunc(delay, func() { l.Post(step) })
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
