package sequence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// waitNoter notes how long a change's request has been kept waiting.
type waitNoter struct {
	backend.Writer
	waited time.Duration
}

func (w *waitNoter) Save(ctx context.Context, _ []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	w.waited = time.Duration(backend.TimesheetOf(ctx).Waited.Load())
	return 1, nil
}

func TestWaitingForAnothersChangeOfASequenceCountsTowardTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const held = 100 * time.Millisecond
		c, node := newCounter(&catalog.Sequence{Start: 1, Increment: 1}), new(waitNoter)
		c.saving.Lock()
		time.AfterFunc(held, c.saving.Unlock)
		if _, err := c.take(backend.Afresh(t.Context()), node, 1); err != nil || node.waited <= held/2 {
			t.Errorf("the change began as if its request had waited %v, and gave %v", node.waited, err)
		}
	})
}

// stalled is a cluster that saves nothing until its request ends.
type stalled struct{ backend.Writer }

func (stalled) Save(ctx context.Context, _ []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	time.Sleep(backend.TimesheetOf(ctx).Left())
	return 0, backend.OutOfTime()
}

func TestARequestDoesNotWaitForASequenceByAYoungerOnesDeadline(t *testing.T) {
	for _, younger := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := newCounter(&catalog.Sequence{Start: 1, Increment: 1})
			old := backend.Afresh(t.Context())
			time.Sleep(time.Second)
			// The first is saving. The old request waits for its turn, or shares that of the second.
			for range younger {
				go func() { _, _ = c.take(backend.Afresh(t.Context()), stalled{}, 1) }()
				time.Sleep(time.Millisecond)
			}
			if _, err := c.take(old, stalled{}, 1); !sqlstate.Is(err, sqlstate.Overloaded) || old.Age() > 2*time.Second {
				t.Errorf("behind %d, it ended after %v with %v", younger, old.Age(), err)
			}
			time.Sleep(time.Minute)
			if _, err := c.take(backend.Afresh(t.Context()), new(waitNoter), 1); err != nil {
				t.Errorf("the counter stayed locked: %v", err)
			}
		})
	}
}

// scripted is a cluster whose changes have the given outcomes, and then succeed.
type scripted struct {
	backend.Writer
	outcomes []func(context.Context) error
	saves    int
}

func (s *scripted) Save(ctx context.Context, _ []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if s.saves++; s.saves <= len(s.outcomes) {
		return 0, s.outcomes[s.saves-1](ctx)
	}
	return 1, nil
}

func TestARequestIsNotRefusedASequenceByAnOlderOnesDeadline(t *testing.T) {
	// The old one runs out of time as it waits for the turn, or as it saves.
	for _, held := range []time.Duration{100 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Minute) })
			c, old := newCounter(&catalog.Sequence{Start: 1, Increment: 1}), backend.WithArrival(t.Context(), backend.ArrivedAt(time.Now().Add(-1500*time.Millisecond)))
			c.saving.Lock()
			time.AfterFunc(held, c.saving.Unlock)
			go func() { _, _ = c.take(old, stalled{}, 1) }()
			time.Sleep(time.Millisecond)
			if _, err := c.take(backend.Afresh(t.Context()), new(scripted), 1); err != nil {
				t.Errorf("with the counter held for %v: %v", held, err)
			}
		})
	}
}

func TestAChangeOfASequenceThatIsTriedAgainServesNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCounter(&catalog.Sequence{Start: 1, Increment: 2})
		node := &scripted{outcomes: []func(context.Context) error{func(context.Context) error {
			time.Sleep(time.Second)
			return &backend.ConflictError{Conflicts: []backend.Conflict{{Newest: []types.Value{types.NewInt(101)}}}}
		}}}
		earlier := make(chan taken)
		go func() {
			run, _ := c.take(t.Context(), node, 3)
			earlier <- run
		}()
		time.Sleep(time.Millisecond)
		later, err := c.take(t.Context(), node, 5)
		if first := <-earlier; err != nil || first.first != 101 || later.first != 107 || c.stored[0].Int() != 117 || node.saves != 2 {
			t.Errorf("they got %v and %v in %d attempts, with the error %v, and left %v", first, later, node.saves, err, c.stored)
		}
	})
}

func TestALongRequestWaitsForASequenceOnceInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCounter(&catalog.Sequence{Start: 1, Increment: 1})
		outage := func(ctx context.Context) error {
			time.Sleep(min(backend.TimesheetOf(ctx).Left(), 1500*time.Millisecond))
			return backend.OutOfTime()
		}
		node := &scripted{outcomes: []func(context.Context) error{outage, outage}}
		go func() { _, _ = c.take(backend.Afresh(t.Context()), node, 1) }()
		time.Sleep(time.Millisecond)
		long := backend.Afresh(t.Context())
		long.Worked.Store(int64(backend.LongWork))
		if _, err := c.take(long, node, 1); err == nil || long.Age() > 2*time.Second {
			t.Errorf("it ended after %v with %v", long.Age(), err)
		}
	})
}
