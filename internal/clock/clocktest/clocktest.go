// Package clocktest has a cluster clock for tests that run no keepers.
package clocktest

import (
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

// Clock is one counter that all nodes share, and read at once. Any goroutine may use it.
type Clock struct {
	// Now returns the time since some fixed moment.
	Now func() time.Duration
	// Pace is what Tempo returns.
	Pace clock.Tempo
	// pushed is how far the counter has been pushed ahead of the time.
	pushed atomic.Uint64
}

// Reached returns the counter.
func (c *Clock) Reached() topology.Stamp {
	return topology.Stamp(c.Now()/clock.Tick) + topology.Stamp(c.pushed.Load())
}

// Estimate is exact.
func (c *Clock) Estimate() topology.Stamp { return c.Reached() }

// Tempo returns Pace.
func (c *Clock) Tempo() clock.Tempo { return c.Pace }

// Next is exact.
func (c *Clock) Next(period topology.Stamp, after time.Duration) (stamp topology.Stamp, in time.Duration) {
	now := c.Now() + time.Duration(c.pushed.Load())*clock.Tick
	stamp = topology.Stamp((now + after) / clock.Tick)
	stamp += period - stamp%period
	return stamp, time.Duration(stamp)*clock.Tick - now
}

// ReadFunc never fails.
func (c *Clock) ReadFunc(done func(clock.Reading, error)) {
	done(clock.Reading{Stamp: c.Reached()}, nil)
}

// Raise pushes the counter to at least stamp.
func (c *Clock) Raise(stamp topology.Stamp, _ uint64) {
	if reached := c.Reached(); stamp > reached {
		c.pushed.Add(uint64(stamp - reached))
	}
}
