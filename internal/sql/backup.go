package sql

import (
	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/backup"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/refresh"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// Backup implements system.Session.
func (x *execution) Backup() backup.Source {
	c := x.config()
	source := backup.Source{Cluster: c.Cluster, Exporter: c.Exporter, Writer: c.Writer, Schema: c.Schema, Reader: c.Reader, Payer: &x.session.entry.Memory}
	if x.session.settings.current.Isolation == settings.RepeatableRead {
		source.Kept = x.snapshot
	}
	return source
}

// KeepsOldFunctions implements system.Session.
func (x *execution) KeepsOldFunctions(view *catalog.View) bool {
	return bind.KeepsOldFunctions(x.catalog, view)
}

// Newest implements system.Session.
func (x *execution) Newest() *catalog.Catalog { return x.session.newestCatalog() }

// ReviseOldViews implements system.Session.
func (*execution) ReviseOldViews(c *catalog.Catalog) { define.ReviseOldViews(c) }

// CheckBackupCommand implements system.Session. Those up to release 0.5.0 do not name themselves, and list the tables by one query.
// All but the first turn off the idle timeout.
func (x *execution) CheckBackupCommand() error {
	const query = "SELECT kind, name, coalesce(statement, '') FROM shoal.definitions ORDER BY position"
	s, harm := x.session.settings.current, ""
	switch backsUp := s.ReadOnly && s.Isolation == settings.RepeatableRead; {
	case x.source.Text != query:
		return nil
	case backsUp && s.OwnTimeouts.IdleInTransaction == nil:
		harm = "the backup command of release 0.1.0 would leave out the text readings of this cluster"
	case (backsUp || x.session.restore.Joined()) && x.catalog.ClusterVersion >= version.V7:
		harm = "the backup and restore commands of releases before 0.6.0 would change the results of this cluster's views and roll-ups"
	default:
		return nil
	}
	return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "%s; use the program that the nodes run", harm)
}

// Restore implements system.Session.
func (x *execution) Restore() *backup.Restore { return &x.session.restore }

// NoteClosed implements commit.Session.
func (s committing) NoteClosed(tables map[string]catalog.TableID) { s.restore.NoteClosed(tables) }

// author describes the session's writes of tables that it named in a stored catalog, which may be nil.
func (s *Session) author(named *catalog.Catalog) backend.Author {
	return s.restore.Sign(backend.Author{Named: named, Holder: s.transaction.Pending.Holder(), Claims: s.claims(), Deadline: s.currentDeadline(), Sender: s.sender})
}

// checkRestored fails if a statement uses a table of which only a part may be there.
func (x *execution) checkRestored(s *statement) error {
	if s.unfilled != "" {
		return x.mayWaitFor(refresh.ErrUnfilled(s.unfilled))
	}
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
