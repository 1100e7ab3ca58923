package refresh

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/semaphore"

	"shoal/internal/system/memory"
)

// Large refreshes that all began at once would each grow until memory ran out, and none would end. So each first waits, in the order
// of arrival, for as much room as it needed the last time. One that needed more than it could get has all the room the next time.

const (
	// roomPercent is the part of a node's memory that refreshes share.
	roomPercent = 10
	// A refresh needs no room for its first freeBytes, so a small view waits for no other. It takes more in steps of that size.
	freeBytes = 1 << 20
)

var errCrowded = errors.New("the refresh needs more room than others have left")

// room is what a schedule's refreshes share.
type room struct {
	*semaphore.Weighted
	size int64
}

func newRoom(budget *memory.Budget) room {
	size := budget.Share(roomPercent, math.MaxInt64/2)
	return room{semaphore.NewWeighted(size), size}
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

// cover reports whether the refresh has room for so many bytes in all.
func (c *claim) cover(bytes int64) bool {
	c.needed = min(max(bytes-freeBytes, 0), c.room.size)
	for c.needed > c.held {
		step := min(freeBytes, c.room.size-c.held)
		if !c.room.TryAcquire(step) {
			return false
		}
		c.held += step
	}
	return true
}

func (c *claim) hasAll() bool { return c.held == c.room.size }

// leave takes the outcome of the refresh.
func (c *claim) leave(err error) {
	if c.held > 0 {
		c.room.Release(c.held)
	}
	const slack = 8
	if c.wanted = min(c.needed+c.needed/slack, c.room.size); errors.Is(err, errCrowded) || memory.IsShortage(err) {
		c.wanted = c.room.size
	}
}
