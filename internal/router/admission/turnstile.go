package admission

import (
	"context"
	"time"

	"shoal/internal/router/deadline"
)

const (
	// turnBytes is how much text a core starts on between yields. Decoding, replicating and
	// applying it takes a few milliseconds in all.
	turnBytes = 256 << 10
	// maxTurns bounds the yields that one request is charged.
	maxTurns = 16
	// A request that has queued for turnLimit is refused. One of largeText may be a bulk
	// load's, and queues for up to BulkLimit.
	turnLimit = time.Second
	largeText = 1 << 20
)

// turnstile starts requests that bring readings only as the node runs out of other work.
// Otherwise they would all be decoded at once, and their queue would form in Go's run queue
// and in the ranges' logs, ahead of the entries that readers wait for.
type turnstile struct {
	// queue is full while a request has its turn. Those that wait are served in order.
	queue chan struct{}
	// owed is the text that was let in since the last yield. It belongs to the queue's holder.
	owed int64
}

// AwaitTurn returns once the node has time for about that much text of readings, or with
// code 53000 if it is overloaded.
func (c *Controller) AwaitTurn(ctx context.Context, textBytes int64) error {
	if err := c.BeginWrite(); err != nil {
		return err
	}
	defer c.EndWrite()
	t, began, limit := &c.turnstile, c.now(), turnLimit
	if textBytes >= largeText {
		limit = deadline.BulkLimit
	}
	t.queue <- struct{}{}
	defer func() { <-t.queue }()
	if c.now()-began > limit {
		return c.Shed()
	}
	turn := turnBytes * int64(c.cores)
	for ; t.owed >= turn; t.owed -= turn {
		c.scheduler.Yield()
	}
	t.owed += min(textBytes, maxTurns*turn)
	return ctx.Err()
}
