package backend

import (
	"context"
	"time"
)

// WriteOptions is what a caller has done ahead of a write of readings. The zero value is nothing.
type WriteOptions struct {
	// Snapshot was taken after the request arrived, and only a moment ago. That spares the write a read of the clock.
	Snapshot *Snapshot
	// Turn spares the first batch its wait for room.
	Turn Turn
	// WithStatuses says that each reading which has a status comes with it, under the same Line.
	WithStatuses bool
}

// Turn is a request's place among those that a node lets in at a time. The zero value is none.
type Turn struct {
	Pass interface{ Leave() }
	// Timed means that the wait for it is part of the request's age.
	Timed bool
}

// Leave gives up the place, unless a write has already.
func (t Turn) Leave() {
	if t.Pass != nil {
		t.Pass.Leave()
	}
}

// AwaitTurn returns once the node has room for about that many readings of that age, like the sample, or why it has none.
// So a request can wait before it is decoded. The caller must Leave.
type AwaitTurn func(ctx context.Context, readings int, age time.Duration, sample ...Reading) (Turn, error)
