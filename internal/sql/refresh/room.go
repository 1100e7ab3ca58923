package refresh

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
)

// Large refreshes that all began at once would each grow until memory ran out, and none would end. So each first waits, in the order
// of arrival, for as much room as it needed the last time. One that needed more than it could get has all the room the next time.

const (
	// roomPercent is the part of a node's memory that refreshes share.
	roomPercent = 10
	// A refresh needs no room while it is within one of freeParts of that, so only a view that is large for its node waits for others.
	freeParts = 8
	// stepBytes is how much more it takes at a time.
	stepBytes = 1 << 20
	// commitWeight is about what a new row takes in all, as an intent, a notice and an entry of the feed, for each byte of its own.
	commitWeight = 4
)

var errCrowded = errors.New("the refresh needs more room than others have left")

// room is what a schedule's refreshes share.
type room struct {
	*semaphore.Weighted
	size   int64
	budget *memory.Budget
}

func newRoom(budget *memory.Budget) room {
	size := budget.Share(roomPercent, math.MaxInt64/2)
	return room{semaphore.NewWeighted(size), size, budget}
}

// claim is one view's use of the room.
type claim struct {
	room room
	// wanted is what the next refresh waits for. The current one has held, and has needed so much.
	wanted, held, needed int64
}

func (c *claim) enter(ctx context.Context) error {
	if c.held, c.needed = c.wanted, 0; c.held == 0 {
		return nil
	}
	return c.room.Acquire(ctx, c.held)
}

// cover reports whether the refresh has room for so many bytes more.
func (c *claim) cover(bytes int64) bool {
	for c.needed += bytes; c.due() > c.held; {
		step := min(stepBytes, c.room.size-c.held)
		if !c.room.TryAcquire(step) {
			return false
		}
		c.held += step
	}
	return true
}

// due returns how much of the room the refresh must hold.
func (c *claim) due() int64 {
	if c.needed <= c.room.size/freeParts {
		return 0
	}
	return min(c.needed, c.room.size)
}

func (c *claim) hasAll() bool { return c.held == c.room.size }

// settle keeps the room for up to some time, while the node's memory is crowded. A commit leaves its rows there until they have been saved.
func (c *claim) settle(ctx context.Context, most time.Duration) {
	const pause = 50 * time.Millisecond
	for began := time.Now(); c.hasAll() && c.room.budget.Pressure() != memory.Roomy && time.Since(began) < most && wait.Sleep(ctx, pause); {
	}
}

// leave takes the outcome of the refresh.
func (c *claim) leave(err error) {
	if c.held > 0 {
		c.room.Release(c.held)
	}
	const slack = 8
	if c.wanted = min(c.due()+c.due()/slack, c.room.size); errors.Is(err, errCrowded) || memory.IsShortage(err) {
		c.wanted = c.room.size
	}
}
