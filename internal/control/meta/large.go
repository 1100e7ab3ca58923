package meta

import (
	"context"
	"slices"
	"time"

	"shoal/internal/contract/backend"
)

const (
	// A change of largeChangeBytes takes long to encode, log and apply, so that
	// its slowness says nothing of a majority. It gets largeChangeTimeout while there is one.
	largeChangeBytes   = 256 << 10
	largeChangeTimeout = 30 * time.Second
	// The majority is missing after missedProbes in a row. They are counted, and not
	// timed, so that this node's own stall is only one.
	probeEvery, missedProbes = 200 * time.Millisecond, 5
)

// appliedLately reports whether a command's outcome is remembered, and is far from being forgotten.
func (s *state) appliedLately(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(keepLast(s.outcomes, rememberedCommands/8), func(o outcome) bool { return o.Command == id })
}

// forLargeChange returns a context that ends after largeChangeTimeout, or once no replica
// claims to be part of a majority. It makes the request a long one.
func (c *Client) forLargeChange(ctx context.Context) (context.Context, context.CancelFunc) {
	if request := backend.TimesheetOf(ctx); request != nil {
		request.Worked.Add(int64(backend.LongWork))
	}
	ctx, stop := context.WithTimeout(ctx, largeChangeTimeout)
	ctx, fail := context.WithCancelCause(ctx)
	go func() {
		for missed := 0; missed < missedProbes && ctx.Err() == nil; {
			before := c.presentAt.Load()
			probe, cancel := context.WithTimeout(ctx, probeEvery)
			_, _ = c.ask(probe, request{}) // Only presentAt matters.
			<-probe.Done()
			cancel()
			if missed++; c.presentAt.Load() != before {
				missed = 0
			}
		}
		fail(errUnavailable)
	}()
	return ctx, stop
}
