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
	// A replica denies that it is part of a majority only after a long wait of its own, so deniedProbes are enough.
	deniedProbes = 2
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
		awaitLoss(ctx, c.probe)
		fail(errUnavailable)
	}()
	return ctx, stop
}

// probe asks all replicas at once, and tells what they have said of a majority by the end of ctx.
func (c *Client) probe(ctx context.Context) (claimed, denied bool) {
	before, attempts := c.presentAt.Load(), make(chan attempt)
	for _, member := range c.View().Meta.Replicas {
		go c.attempt(ctx, member.Node, request{}, attempts)
	}
	for {
		select {
		case a := <-attempts:
			denied = denied || a.err == nil && a.reply.Absent && !a.reply.Declined
		case <-ctx.Done():
			return c.presentAt.Load() != before, denied
		}
	}
}

// awaitLoss returns once the majority is missing, or ctx has ended.
func awaitLoss(ctx context.Context, probe func(context.Context) (claimed, denied bool)) {
	for missed, denials := 0, 0; missed < missedProbes && denials < deniedProbes && ctx.Err() == nil; {
		period, cancel := context.WithTimeout(ctx, probeEvery)
		claimed, denied := probe(period)
		cancel()
		if missed++; claimed {
			missed, denials = 0, 0
		} else if denied {
			denials++
		}
	}
}
