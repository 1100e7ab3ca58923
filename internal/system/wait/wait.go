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

// Future is a result that is set once. Any goroutine may wait for it.
type Future[T any] struct {
	done   chan struct{}
	result T
	err    error
}

// NewFuture returns a Future that is not set.
func NewFuture[T any]() *Future[T] { return &Future[T]{done: make(chan struct{})} }

// Set ends every Get.
func (f *Future[T]) Set(result T, err error) {
	f.result, f.err = result, err
	close(f.done)
}

// Get returns the result, or ctx's error if that ends first.
func (f *Future[T]) Get(ctx context.Context) (T, error) {
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
		var none T
		return none, ctx.Err()
	}
}

// Peek returns the result if it has been set without an error.
func (f *Future[T]) Peek() (result T, ok bool) {
	select {
	case <-f.done:
		return f.result, f.err == nil
	default:
		return result, false
	}
}

// For turns a call that takes a callback into one that blocks. The callback must run at
// most once, and may do so after ctx has ended.
func For[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	outcome := NewFuture[T]()
	start(outcome.Set)
	return outcome.Get(ctx)
}

// ForError is For when there is no result.
func ForError(ctx context.Context, start func(done func(error))) error {
	_, err := For(ctx, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}
