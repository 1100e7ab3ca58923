package wait

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// Pause is how late a timer must be to show that its process has stood still.
	Pause = 250 * time.Millisecond
	// MostExcused bounds the pauses that one wait leaves out. After more, its client has probably gone.
	MostExcused = 5 * time.Second
)

// WithTimeout is context.WithTimeout by the time in which this process runs. Nobody could be
// heard during a pause, so a wait that spans one goes on afterwards. The result has no Deadline of its own.
func WithTimeout(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return withTimeout(parent, limit, Uptime)
}

func withTimeout(parent context.Context, limit time.Duration, now func() time.Duration) (context.Context, context.CancelFunc) {
	if limit <= Pause {
		return context.WithTimeout(parent, limit)
	}
	t := &timeout{parent: parent, now: now}
	t.Context, t.end = context.WithCancelCause(parent)
	began := now()
	t.watch(began, began+limit, began+limit+MostExcused)
	return t, func() {
		t.end(nil)
		t.timer.Load().Stop()
	}
}

type timeout struct {
	context.Context
	parent context.Context
	now    func() time.Duration
	end    context.CancelCauseFunc
	timer  atomic.Pointer[time.Timer]
}

// watch waits in short steps, since a timer shows only that part of a pause which follows its time.
func (t *timeout) watch(from, until, latest time.Duration) {
	due := min(from+Pause, until)
	t.timer.Store(time.AfterFunc(due-from, func() {
		now := t.now()
		if now-due >= Pause {
			until = min(until+now-from, latest)
		}
		if now >= until {
			t.end(context.DeadlineExceeded)
		} else if t.Context.Err() == nil {
			t.watch(now, until, latest)
		}
	}))
}

func (t *timeout) Err() error {
	err := t.Context.Err()
	if err != nil && context.Cause(t.Context) == context.DeadlineExceeded { //nolint:errorlint // Only that of end is meant.
		return context.DeadlineExceeded
	}
	return err
}

// Value hides the inner context, from which children would take the error Canceled. They use AfterFunc instead.
func (t *timeout) Value(key any) any { return t.parent.Value(key) }

func (t *timeout) AfterFunc(f func()) (stop func() bool) { return context.AfterFunc(t.Context, f) }
