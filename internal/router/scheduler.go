package router

import (
	"context"
	"math/rand/v2"
	"time"
)

// Scheduler is the router's only source of time, chance, concurrency and
// waiting. One that runs a single task at a time makes the router repeatable.
type Scheduler interface {
	// Now returns monotonic time since some fixed moment.
	Now() time.Duration
	Random() uint64
	// Go starts a task.
	Go(task func())
	NewSignal() Signal
}

// Signal wakes one waiting task.
type Signal interface {
	// Notify ends the current or the next Wait. It never blocks.
	Notify()
	// Wait returns after a Notify, once limit has passed, or once ctx is done.
	Wait(ctx context.Context, limit time.Duration)
}

// workerLinger is how long an idle goroutine keeps its grown stack for the next task.
const workerLinger = time.Second

// goroutines is the Scheduler of a real process.
type goroutines struct {
	started time.Time
	idle    chan func()
}

// NewScheduler returns a Scheduler that uses goroutines and real time.
func NewScheduler() Scheduler {
	return &goroutines{started: time.Now(), idle: make(chan func())}
}

func (g *goroutines) Now() time.Duration { return time.Since(g.started) }

func (*goroutines) Random() uint64 { return rand.Uint64() }

func (g *goroutines) Go(task func()) {
	select {
	case g.idle <- task:
	default:
		go g.work(task)
	}
}

func (g *goroutines) work(task func()) {
	linger := time.NewTimer(workerLinger)
	defer linger.Stop()
	for {
		task()
		select {
		case task = <-g.idle:
		case <-linger.C:
			return
		}
	}
}

func (*goroutines) NewSignal() Signal { return &channelSignal{notified: make(chan struct{}, 1)} }

type channelSignal struct {
	notified chan struct{}
	timer    *time.Timer
}

func (s *channelSignal) Notify() {
	select {
	case s.notified <- struct{}{}:
	default:
	}
}

func (s *channelSignal) Wait(ctx context.Context, limit time.Duration) {
	if s.timer == nil {
		s.timer = time.NewTimer(limit)
	} else {
		s.timer.Reset(limit)
	}
	defer s.timer.Stop()
	select {
	case <-s.notified:
	case <-s.timer.C:
	case <-ctx.Done():
	}
}
