package sql

import (
	"shoal/internal/contract/backend"
	"shoal/internal/sql/backup"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
)

// Backup implements system.Session.
func (x *execution) Backup() backup.Source {
	source := backup.Source{Cluster: x.config().Cluster, Exporter: x.config().Exporter, Writer: x.config().Writer}
	if x.session.settings.current.Isolation == settings.RepeatableRead {
		source.Kept = x.snapshot
	}
	return source
}

// KeepsOldFunctions implements system.Session.
func (x *execution) KeepsOldFunctions(view *catalog.View) bool {
	return bind.KeepsOldFunctions(x.catalog, view)
}

// IsFirstReleaseBackup implements system.Session. That program does not name itself, and skips
// the kinds of table that it does not know. Later ones send the same query, and turn off the idle timeout.
func (x *execution) IsFirstReleaseBackup() bool {
	const query = "SELECT kind, name, coalesce(statement, '') FROM shoal.definitions ORDER BY position"
	s := x.session.settings.current
	return x.source.Text == query && s.ReadOnly && s.Isolation == settings.RepeatableRead && s.OwnTimeouts.IdleInTransaction == nil
}

// Restore implements system.Session.
func (x *execution) Restore() *backup.Restore { return &x.session.restore }

// NoteClosed implements commit.Session.
func (s committing) NoteClosed(tables map[string]catalog.TableID) { s.restore.NoteClosed(tables) }

// author describes the session's writes of tables that it named in a stored catalog, which may be nil.
func (s *Session) author(named *catalog.Catalog) backend.Author {
	return s.restore.Sign(backend.Author{Named: named, Holder: s.transaction.Pending.Holder()})
}

// checkRestored fails if a statement uses a table of which only a part may be there.
func (x *execution) checkRestored(s *statement) error {
	if !x.session.restore.BarsAny(x.catalog) {
		return nil
	}
	for _, r := range newDependencies(x.catalog, s.reads).relations {
		if r.table == nil {
			continue
		}
		if err := x.session.restore.Check(x.catalog, r.table); err != nil {
			return err
		}
	}
	return nil
}
