// Package wait blocks a goroutine until something happens or its context ends. It uses real
// time and channels, so code that the simulation runs waits through its scheduler instead.
package wait

import (
	"context"
	"time"
)

// Sleep reports whether the pause ended before ctx did.
func Sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}

// For turns a call that takes a callback into one that blocks. The callback must run at
// most once, and may do so after ctx has ended.
func For[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type outcome struct {
		result T
		err    error
	}
	finished := make(chan outcome, 1)
	start(func(result T, err error) { finished <- outcome{result, err} })
	select {
	case o := <-finished:
		return o.result, o.err
	case <-ctx.Done():
		var none T
		return none, ctx.Err()
	}
}

// ForError is For when there is no result.
func ForError(ctx context.Context, start func(done func(error))) error {
	_, err := For(ctx, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}
