package backend

import (
	"context"
	"errors"
	"time"

	"shoal/internal/values/topology"
)

// Guesser saves a query the round trip for its snapshot. The query starts from the node's own
// catalog and idea of the time, and its first Read brings the stamp and confirms the rest.
// Nothing that depends on a guess may take effect, or reach a client, before it is confirmed.
type Guesser interface {
	// Guess returns a snapshot for a statement that has already arrived, unless it is as cheap
	// to take a real one.
	Guess(ctx context.Context) (Snapshot, bool)
	// Confirm does for a guess what its first Read would. It does nothing for other snapshots.
	Confirm(ctx context.Context, snapshot *Snapshot) error
}

// Guess is shared by the copies of a guessed Snapshot. It belongs to the statement's goroutine.
type Guess struct {
	// Stamp is 0 until the guess is confirmed.
	Stamp topology.Stamp
	// At is when it was made, by the Guesser's timer.
	At time.Duration
}

// ErrWrongGuess means that the catalog or the time was not as guessed. No result was consumed,
// and the statement must start again from a real snapshot.
var ErrWrongGuess = errors.New("the node's catalog or time was out of date")

// Unconfirmed reports whether the snapshot is a guess that has no stamp yet.
func (s *Snapshot) Unconfirmed() bool { return s.Guess != nil && s.Guess.Stamp == 0 }

// KnownStamp returns the stamp of any snapshot, guessed or not, or 0 while it is Unconfirmed.
func (s *Snapshot) KnownStamp() topology.Stamp {
	if s.Guess != nil {
		return s.Guess.Stamp
	}
	return s.Stamp
}
