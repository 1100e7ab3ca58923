package sql

import (
	"fmt"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/commit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// reportBreaches ends a REINDEX of a table or of the database, with a warning of each constraint that stored rows fail.
// An error would take the indexes back, and without those no missing parent could be added.
func (x *execution) reportBreaches(node *pg.ReindexStmt, isAlone bool) error {
	var names []string
	switch node.Kind {
	case pg.ReindexObjectType_REINDEX_OBJECT_TABLE:
		names = []string{node.Relation.Relname}
	case pg.ReindexObjectType_REINDEX_OBJECT_DATABASE:
		names = slices.Sorted(maps.Keys(x.catalog.Tables))
	default:
		return nil
	}
	if !isAlone {
		return x.warnOfBreaches(names)
	}
	// No writer need wait for the reading.
	if err := x.saveSoFar(); err != nil {
		return err
	}
	x.ctx = backend.Afresh(x.ctx)
	err := x.renewCatalog()
	if err == nil {
		err = x.warnOfBreaches(names)
	}
	if err != nil {
		return sqlstate.Partly("the indexes were built, but the constraints were not checked", err)
	}
	return nil
}

func (x *execution) warnOfBreaches(names []string) error {
	backend.TimesheetOf(x.ctx).ExpectManySteps()
	defer x.session.hold(x.snapshot).drop()
	for _, name := range names {
		table := x.catalog.Tables[name]
		if table == nil || x.catalog.PurposeOf(table) != catalog.OfRows || slices.Contains(x.catalog.Restoring, table.ID) {
			continue
		}
		breaches, err := x.keeper(&x.session.transaction.Writes).Breaches(table)
		if err != nil {
			return err
		}
		for _, breach := range breaches {
			x.warn(breach.Code, describeBreach(table, breach))
		}
	}
	return nil
}

func describeBreach(table *catalog.Table, breach *sqlstate.Error) string {
	if breach.Detail == "" {
		return breach.Message
	}
	return fmt.Sprintf("rows of %q have no parent by %q, such as this: %s", table.Name, breach.Constraint, breach.Detail)
}

// saveSoFar commits the work of a statement that is a whole transaction, and that has more to do.
func (x *execution) saveSoFar() error {
	s, t := x.session, &x.session.transaction
	_, _, err := s.engine.committer.Save(x.ctx, &t.Work, committing{s}, s.author(nil))
	t.Work, s.recent = commit.Work{}, sharedSnapshot{}
	return err
}
