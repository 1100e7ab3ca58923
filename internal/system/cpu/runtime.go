package cpu

import (
	"context"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Runtime is a Scheduler's source of time and waiting, so that a simulation can run it.
type Runtime interface {
	// Now returns monotonic time since some fixed moment.
	Now() time.Duration
	NewSignal() Signal
	// Yield returns once the goroutines that could run have done so, and the network has
	// been looked at.
	Yield()
	// Idle is a slower Yield, which also lets the core take over what waits behind a long step on another.
	Idle()
	// Sleep is exact to well under a millisecond.
	Sleep(time.Duration)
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
	// timers holds descriptors that are not in use. The collector closes those that it has no room for.
	timers []syscall.RawConn
}

const maxSpareTimers = 128

// RealRuntime returns a Runtime that uses goroutines and real time.
func RealRuntime() Runtime { return &process{started: time.Now()} }

func (p *process) Now() time.Duration { return time.Since(p.started) }

func (*process) Collecting() bool { return Collecting() }

// Yield waits for Go's network poller to report a timer that has run out already. Go polls only when
// it has nothing to run, or else every 10 ms, so runtime.Gosched would leave Raft's messages
// unread, and the shortest sleep would waste a millisecond.
func (p *process) Yield() { p.Sleep(time.Nanosecond) }

// Idle waits just long enough for Go to find nothing in the poller. Only then does it take goroutines
// and timers from other threads.
func (p *process) Idle() { p.Sleep(10 * time.Microsecond) }

// Sleep drops errors, as one that fails costs only time.
func (p *process) Sleep(delay time.Duration) {
	timer, err := p.take()
	if err != nil {
		return
	}
	set, expiry := false, unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}
	_ = timer.Read(func(fd uintptr) (done bool) {
		if set {
			return true
		}
		set = true
		return unix.TimerfdSettime(int(fd), 0, &expiry, nil) != nil
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.timers) < maxSpareTimers {
		p.timers = append(p.timers, timer)
	}
}

func (p *process) take() (syscall.RawConn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.timers) - 1; last >= 0 {
		timer := p.timers[last]
		p.timers = p.timers[:last]
		return timer, nil
	}
	_, timer, err := newTimerFile()
	return timer, err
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
