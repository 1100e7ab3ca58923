package statemachine

// Revivable is a Range whose History needs care when an operator makes it the only copy.
type Revivable interface {
	// Revive is Save for a replica from which the range starts again. It deletes the history that the replica
	// got ahead of its own log, since other writes will take the place of those. It gives up the history
	// that it lacks, so the result is complete once it is saved. The receiver is not used again.
	//
	// The parts are in key order, and lie in the range's span. What they leave out is deleted in the same save.
	Revive(parts []Part, done func(error)) []Range

	// Any goroutine may call the rest.

	// LacksSince returns a time, in Unix microseconds, before which a range that is not complete lacks nothing.
	LacksSince() int64
	// Salvage returns a piece of whatever history the range has from a time on, complete or not. It
	// starts at the position from, which is nil at first. next is empty after the last piece.
	Salvage(since int64, from []byte) (piece, next []byte, err error)
	// AddSalvaged keeps the part of another replica's piece that lies in the range's span.
	AddSalvaged(piece []byte) error
}
