package commit

import (
	"context"
	"sync"
	"time"

	"shoal/internal/contract/backend"
)

const (
	// maxTurnRows is the size of the largest commit that takes a turn.
	maxTurnRows = 64
	// longestTurn is how long a commit may hold up those behind it. After that they all
	// go ahead, so a range that has no majority keeps no queue waiting.
	longestTurn = 200 * time.Millisecond
)

// turns lets a node's commits to the same rows go one after the other, in the order of
// their arrival. Otherwise each would find the others' intents, and most would abort.
// No answer depends on it. The zero value is ready, and any goroutine may use it.
type turns struct {
	mu sync.Mutex
	// last holds the newest turn that includes each row.
	last map[RowID]*turn
}

// turn is one commit's place. It waits only for earlier ones, so there is no deadlock.
type turn struct {
	rows []RowID
	once sync.Once
	// stalled may be read once ended is closed.
	ended   chan struct{}
	stalled bool
}

// take waits for the earlier commits to any of the rows, and returns what ends the turn.
func (q *turns) take(ctx context.Context, mutations []backend.Mutation) (end func(), _ error) {
	if len(mutations) > maxTurnRows {
		return func() {}, nil
	}
	own, earlier := q.join(mutations)
	for _, other := range earlier {
		if err := other.await(ctx); err != nil {
			q.end(own, false)
			return nil, err
		}
		if other.stalled {
			q.end(own, true)
			return func() {}, nil
		}
	}
	limit := time.AfterFunc(longestTurn, func() { q.end(own, true) })
	return func() {
		limit.Stop()
		q.end(own, false)
	}, nil
}

// await returns nil once the turn has ended, unless the caller's request must end first.
func (t *turn) await(ctx context.Context) error {
	for {
		if err := backend.TimesheetOf(ctx).Contend(); err != nil {
			return err
		}
		select {
		case <-t.ended:
			// Its commit may only have given up, and those as old behind it must not all start now.
			return backend.TimesheetOf(ctx).Contend()
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(longestTurn):
		}
	}
}

func (q *turns) join(mutations []backend.Mutation) (own *turn, earlier []*turn) {
	own = &turn{ended: make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.last == nil {
		q.last = map[RowID]*turn{}
	}
	for i := range mutations {
		id := MutationID(&mutations[i])
		if other := q.last[id]; other != nil {
			earlier = append(earlier, other)
		}
		q.last[id], own.rows = own, append(own.rows, id)
	}
	return own, earlier
}

func (q *turns) end(t *turn, stalled bool) {
	t.once.Do(func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		for _, id := range t.rows {
			if q.last[id] == t {
				delete(q.last, id)
			}
		}
		t.stalled = stalled
		close(t.ended)
	})
}
