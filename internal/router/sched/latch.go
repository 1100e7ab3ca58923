package sched

import (
	"context"
	"sync/atomic"
	"time"
)

// Latch notifies its signal once it has been counted down to zero.
type Latch struct {
	left   atomic.Int64
	signal Signal
}

// NewLatch returns a latch that waits for count events.
func NewLatch(s Scheduler, count int) *Latch {
	l := &Latch{signal: s.NewSignal()}
	l.left.Store(int64(count))
	return l
}

// Add expects one more event. The count must not have reached zero.
func (l *Latch) Add() { l.left.Add(1) }

// CountDown reports one event.
func (l *Latch) CountDown() {
	if l.left.Add(-1) == 0 {
		l.signal.Notify()
	}
}

// Wait returns once the count is zero.
func (l *Latch) Wait() {
	for l.left.Load() > 0 {
		l.signal.Wait(context.Background(), time.Minute)
	}
}

// WaitFor reports whether the count reached zero within limit, and before ctx ended.
func (l *Latch) WaitFor(ctx context.Context, limit time.Duration) bool {
	l.signal.Wait(ctx, limit)
	return l.left.Load() == 0
}

// Sleep returns after about the given time, or with ctx's error.
func Sleep(ctx context.Context, s Scheduler, length time.Duration) error {
	s.NewSignal().Wait(ctx, length)
	return ctx.Err()
}
