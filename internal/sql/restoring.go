package sql

import (
	"maps"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// JoinRestore implements system.BackupSource.
func (x *execution) JoinRestore(only catalog.TableID) {
	x.session.restores, x.session.restored = true, only
}

// NoteClosed implements commit.Session.
func (s committing) NoteClosed(tables map[string]catalog.TableID) {
	if s.closed == nil {
		s.closed = map[string]catalog.TableID{}
	}
	maps.Copy(s.closed, tables)
}

// TakeClosed implements system.BackupSource.
func (x *execution) TakeClosed(name string) catalog.TableID {
	id := x.session.closed[name]
	delete(x.session.closed, name)
	return id
}

// author describes the session's writes of tables that it named in a stored catalog, which may be nil.
func (s *Session) author(named *catalog.Catalog) backend.Author {
	return backend.Author{Named: named, Holder: s.transaction.Pending.Holder(), Restores: s.restores, Only: s.restored}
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

// InRestore implements system.Session.
func (x *execution) InRestore() bool { return x.session.restores }
