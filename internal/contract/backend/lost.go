package backend

import "shoal/internal/values/sqlstate"

// ErrSnapshotLost means that a range cannot be read at one snapshot, and can at any that is taken from now on.
var ErrSnapshotLost = &sqlstate.Error{
	Code:    sqlstate.SnapshotTooOld,
	Message: "the snapshot was lost when most of a range's nodes restarted",
	Hint:    "Start the transaction again.",
}

// ErrRunAgain stands for ErrSnapshotLost where the client chose no snapshot, and need only repeat its request.
var ErrRunAgain = &sqlstate.Error{Code: sqlstate.Conflict, Message: ErrSnapshotLost.Message, Hint: sqlstate.RetryHint}

// IsSnapshotLost reports whether err is ErrSnapshotLost, here or on another node.
func IsSnapshotLost(err error) bool {
	return sqlstate.Is(err, ErrSnapshotLost.Code) && sqlstate.From(err).Message == ErrSnapshotLost.Message
}
