package backend

import (
	"context"
	"errors"
)

// SaveUnlessConflicts saves some mutations, or returns the rows that are in their way.
func SaveUnlessConflicts(ctx context.Context, w Writer, mutations ...Mutation) ([]Conflict, error) {
	_, err := w.Save(ctx, mutations, Author{})
	conflict, isConflict := errors.AsType[*ConflictError](err)
	if !isConflict {
		return nil, err
	}
	if TimesheetOf(ctx).EndContest(); conflict.GiveUp != nil {
		conflict.GiveUp()
	}
	return conflict.Conflicts, nil
}
