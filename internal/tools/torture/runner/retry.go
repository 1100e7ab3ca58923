package runner

import (
	"context"
	"time"
)

// Sleep reports whether ctx has outlasted the pause.
func Sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
	return ctx.Err() == nil
}

// Retry repeats an attempt until it succeeds or the time is up, and returns its last error.
func Retry(ctx context.Context, limit time.Duration, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := attempt()
	for err != nil && Sleep(ctx, 100*time.Millisecond) {
		err = attempt()
	}
	return err
}
