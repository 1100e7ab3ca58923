package storage

import (
	"cmp"
	"time"
)

const usualLateNanos = 100_000

// LateCost estimates the time that a command of some bytes with late readings takes to apply. Any goroutine may call it.
func (r *Range) LateCost(bytes int) time.Duration {
	return time.Duration(cmp.Or(r.lateNanos.Load(), usualLateNanos) * int64(bytes) >> 10)
}

func (r *Range) noteLateCost(bytes int, since time.Time) {
	// One stall of the machine must not slow a whole replay.
	const memory, mostRise = 16, 4
	old := cmp.Or(r.lateNanos.Load(), usualLateNanos)
	r.lateNanos.Store(old + (min(int64(time.Since(since))<<10/int64(bytes), mostRise*old)-old)/memory)
}
