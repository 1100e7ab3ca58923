package replica

import (
	"sync"
	"time"

	"shoal/internal/system/wait"
)

// Loop is the Scheduler of a real process: one goroutine that runs the steps.
// The Host bounds what it posts.
type Loop struct {
	ended chan struct{}

	mu     sync.Mutex
	posted sync.Cond
	queue  []func()
	closed bool
}

// NewLoop starts a Loop.
func NewLoop() *Loop {
	l := &Loop{ended: make(chan struct{})}
	l.posted.L = &l.mu
	go l.run()
	return l
}

// Now implements Scheduler.
func (*Loop) Now() time.Duration { return wait.Uptime() }

// Post implements Scheduler.
func (l *Loop) Post(step func()) {
	l.mu.Lock()
	if !l.closed {
		l.queue = append(l.queue, step)
	}
	l.mu.Unlock()
	l.posted.Signal()
}

// After implements Scheduler.
func (l *Loop) After(delay time.Duration, step func()) {
	time.AfterFunc(delay, func() { l.Post(step) })
}

// Go implements Scheduler.
func (*Loop) Go(work func()) { go work() }

// Compute implements Scheduler.
func (*Loop) Compute(work func()) { go work() }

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
	var steps []func()
	for {
		l.mu.Lock()
		for len(l.queue) == 0 && !l.closed {
			l.posted.Wait()
		}
		steps, l.queue = l.queue, steps[:0]
		l.mu.Unlock()
		if len(steps) == 0 {
			return
		}
		for _, step := range steps {
			step()
		}
		clear(steps)
	}
}
