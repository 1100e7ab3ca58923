package cpu

import (
	"context"
	"os"
	"sync"
	"syscall"
	"time"
)

// Runtime is a Scheduler's source of time and waiting, so that a simulation can run it.
type Runtime interface {
	// Now returns monotonic time since some fixed moment.
	Now() time.Duration
	NewSignal() Signal
	// Yield returns once the goroutines that could run have done so, and the network has
	// been looked at.
	Yield()
	// Collecting reports whether the garbage collector is marking.
	Collecting() bool
}

// Signal wakes one waiting goroutine.
type Signal interface {
	// Notify ends the current or the next Wait. It never blocks.
	Notify()
	// Wait returns after a Notify, once limit has passed, or once ctx is done.
	Wait(ctx context.Context, limit time.Duration)
}

// process is the Runtime of a real process.
type process struct {
	started time.Time

	mu sync.Mutex
	// idle holds as many pipes as have been in use at once. The collector closes them.
	idle []*pipe
}

// RealRuntime returns a Runtime that uses goroutines and real time.
func RealRuntime() Runtime { return &process{started: time.Now()} }

func (p *process) Now() time.Duration { return time.Since(p.started) }

func (*process) Collecting() bool { return Collecting() }

type pipe struct{ reader, writer syscall.RawConn }

// Yield waits for Go's network poller to report a byte that it wrote itself. Go polls only when
// it has nothing to run, or else every 10 ms, so runtime.Gosched would leave Raft's messages
// unread, and the shortest sleep would waste a millisecond. A yield that fails costs only time,
// so errors are dropped.
func (p *process) Yield() {
	taken, err := p.take()
	if err != nil {
		return
	}
	token, written := []byte{0}, false
	_ = taken.reader.Read(func(reader uintptr) (done bool) {
		if written {
			_, _ = ReadNow(reader, token)
			return true
		}
		_ = taken.writer.Control(func(writer uintptr) { _, err = WriteNow(writer, token) })
		written = true
		return err != nil
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, taken)
}

func (p *process) take() (*pipe, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		taken := p.idle[last]
		p.idle = p.idle[:last]
		return taken, nil
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	made := new(pipe)
	if made.reader, err = reader.SyscallConn(); err != nil {
		return nil, err
	}
	made.writer, err = writer.SyscallConn()
	return made, err
}

func (*process) NewSignal() Signal { return &channelSignal{notified: make(chan struct{}, 1)} }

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
