package sql

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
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
	c, node := newCounter(&catalog.Sequence{Start: 1, Increment: 1}), new(waitNoter)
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

// stalled is a cluster that saves nothing until its request ends.
type stalled struct{ backend.Writer }

func (stalled) Save(ctx context.Context, _ []backend.Mutation) (topology.Stamp, error) {
	time.Sleep(backend.TimesheetOf(ctx).Left())
	return 0, backend.OutOfTime()
}

func TestARequestDoesNotWaitForASequenceByAYoungerOnesDeadline(t *testing.T) {
	for _, younger := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := newCounter(&catalog.Sequence{Start: 1, Increment: 1})
			old := backend.WithArrival(t.Context(), arrival(time.Now()))
			time.Sleep(time.Second)
			// The first is saving. The old request waits for its turn, or shares that of the second.
			for range younger {
				go func() { _, _ = c.take(backend.WithArrival(t.Context(), arrival(time.Now())), stalled{}, 1) }()
				time.Sleep(time.Millisecond)
			}
			if _, err := c.take(old, stalled{}, 1); !sqlstate.Is(err, sqlstate.Overloaded) || old.Age() > 2*time.Second {
				t.Errorf("behind %d, it ended after %v with %v", younger, old.Age(), err)
			}
			time.Sleep(time.Minute)
			if _, err := c.take(backend.WithArrival(t.Context(), arrival(time.Now())), new(waitNoter), 1); err != nil {
				t.Errorf("the counter stayed locked: %v", err)
			}
		})
	}
}
