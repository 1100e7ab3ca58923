package statemachine

import "errors"

// ErrHole is what a Mender's Fill returns if it has stored the last piece, and some history is missing still.
var ErrHole = errors.New("some history is missing after a pull")

// Mender is a History that checks what it holds. A range with a hole is not Complete, unless that is excused, and wants
// the hole again and again. Yet it serves peers, since each may have another hole.
type Mender interface {
	// Holed reports whether the range lacks a hole, and nothing else. It never waits.
	Holed() bool
	// Damaged reports whether the hole is what a disk has lost, here or where it was pulled from. It never waits.
	Damaged() bool
	// Settle is for a Holed range whose voters all lack the hole. From then on only the reads that may meet
	// it are refused. It fails unless the range is now Complete, since all that it lacked has expired or been dropped.
	Settle() error
	// Excuse is Settle while some voters are silent. If it finds nothing missing the range is Complete, and yet
	// stays Holed, so that it takes what only they have once they answer.
	Excuse() error
}
