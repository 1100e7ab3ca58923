package wait

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestATimeoutLeavesOutPauses(t *testing.T) {
	const limit, before = 2 * time.Second, Pause + time.Millisecond
	for pause, want := range map[time.Duration]time.Duration{
		0:               limit,
		Pause / 2:       limit,
		3 * time.Second: limit + 3*time.Second + Pause,
		time.Minute:     2*Pause + time.Minute,
	} {
		synctest.Test(t, func(t *testing.T) {
			var stood atomic.Int64
			began := time.Now()
			now := func() time.Duration { return time.Since(began) + time.Duration(stood.Load()) }
			ctx, cancel := withTimeout(t.Context(), limit, now)
			defer cancel()
			child, cancelChild := context.WithCancel(ctx)
			defer cancelChild()
			time.Sleep(before)
			stood.Store(int64(pause))
			<-child.Done()
			for _, err := range []error{ctx.Err(), child.Err(), context.Cause(ctx), context.Cause(child)} {
				if now() != want || !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("with a pause of %v it ended after %v with %v, want %v", pause, now(), err, want)
				}
			}
		})
	}
}

func TestATimeoutEndsWithItsParent(t *testing.T) {
	parent, fail := context.WithCancelCause(t.Context())
	ctx, cancel := WithTimeout(parent, time.Hour)
	defer cancel()
	cause := errors.New("gone")
	fail(cause)
	if <-ctx.Done(); !errors.Is(ctx.Err(), context.Canceled) || !errors.Is(context.Cause(ctx), cause) {
		t.Errorf("it ended with %v, because of %v", ctx.Err(), context.Cause(ctx))
	}
}
