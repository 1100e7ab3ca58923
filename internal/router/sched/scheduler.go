// Package sched is the router's only source of time, chance, concurrency and waiting.
//
// The router's packages wait through nothing else but the cluster clock, and hold no lock
// while they wait. So a simulation can run them one task at a time.
package sched

import (
	"context"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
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
	// WithTimeout is context.WithTimeout by the Scheduler's time.
	WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc)
	// Yield returns once the tasks that could run have done so, and the network has
	// been looked at.
	Yield()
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
	pipe    func() (pipe, error)
}

// New returns a Scheduler that uses goroutines and real time.
func New() Scheduler {
	return &goroutines{started: time.Now(), idle: make(chan func()), pipe: sync.OnceValues(newPipe)}
}

func (g *goroutines) Now() time.Duration { return time.Since(g.started) }

func (*goroutines) Random() uint64 { return rand.Uint64() }

func (*goroutines) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, limit)
}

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

// pipe lives as long as its Scheduler. The collector closes it.
type pipe struct {
	reader syscall.RawConn
	writer *os.File
}

func newPipe() (pipe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return pipe{}, err
	}
	raw, err := reader.SyscallConn()
	return pipe{raw, writer}, err
}

// Yield waits for the network poller to report a byte that it wrote itself. Go polls
// only when it has nothing to run, or else every 10 ms, so runtime.Gosched would leave
// Raft's messages unread, and the shortest sleep would waste a millisecond.
// A yield that fails costs only time, so errors are dropped.
func (g *goroutines) Yield() {
	p, err := g.pipe()
	if err != nil {
		return
	}
	token, written := []byte{0}, false
	_ = p.reader.Read(func(descriptor uintptr) (done bool) {
		if written {
			_, _ = syscall.Read(int(descriptor), token)
			return true
		}
		_, err := p.writer.Write(token)
		written = true
		return err != nil
	})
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
