package sql

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
)

// JoinRestore implements system.BackupSource.
func (x *execution) JoinRestore() { x.session.restores = true }

// writing returns the context of the session's writes.
func (s *Session) writing(ctx context.Context) context.Context {
	if s.restores {
		return backend.Restoring(ctx)
	}
	return ctx
}

// checkRestored fails if a statement uses a table of which only a part may be there.
func (x *execution) checkRestored(s *statement) error {
	if len(x.catalog.Restoring) == 0 || x.session.restores {
		return nil
	}
	for _, r := range newDependencies(x.catalog, s.reads).relations {
		if r.table != nil && slices.Contains(x.catalog.Restoring, r.table.ID) {
			err := sqlstate.Errorf(sqlstate.Unavailable, "table %q cannot be used until its restore has ended; if that has stopped, drop or truncate it", r.table.Name)
			err.Hint = "An admin's session can read what is there after SELECT shoal.join_restore()."
			return err
		}
	}
	return nil
}
