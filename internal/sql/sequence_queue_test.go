package sql

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// waitNoter notes how long a change's request has been kept waiting.
type waitNoter struct {
	backend.Writer
	waited time.Duration
}

func (w *waitNoter) Save(ctx context.Context, _ []backend.Mutation) (topology.Stamp, error) {
	w.waited = time.Duration(backend.TimesheetOf(ctx).Waited.Load())
	return 1, nil
}

func TestWaitingForAnothersChangeOfASequenceCountsTowardTheDeadline(t *testing.T) {
	c, node := &counter{sequence: &catalog.Sequence{Start: 1, Increment: 1}}, new(waitNoter)
	// A crowded machine may start the wait late, but not every time.
	for held := 100 * time.Millisecond; held < 10*time.Second; held *= 4 {
		request := backend.WithArrival(t.Context(), arrival(time.Now()))
		c.saving.Lock()
		time.AfterFunc(held, c.saving.Unlock)
		if _, err := c.take(request, node, 1); err != nil {
			t.Fatal(err)
		}
		if node.waited > held/2 {
			return
		}
	}
	t.Errorf("the change began as if its request had waited %v", node.waited)
}
