package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// lockedTargets carries out FOR UPDATE and its like. It returns a whole row of each table that they name, which are to follow the result's columns.
func (b *binder) lockedTargets(node *pg.SelectStmt, from source, s *scope) (targets []column) {
	var names []string
	all := false
	for _, item := range node.LockingClause {
		clause := item.GetLockingClause()
		if clause.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip {
			b.refuse(nowhere, "SKIP LOCKED")
		}
		all = all || len(clause.LockedRels) == 0
		for _, relation := range clause.LockedRels {
			name := relation.GetRangeVar()
			if _, found := s.item(name.Relname); !found {
				b.fail(name.Location, pgerrcode.UndefinedTable, "relation %q in FOR UPDATE clause not found in FROM clause", name.Relname)
			}
			names = append(names, name.Relname)
		}
	}
	for _, item := range s.items {
		if !all && !slices.Contains(names, item.name) {
			continue
		}
		scan := joinedScan(from.node, item.key)
		if scan == nil || b.catalog.Tables[scan.Table.Name] != scan.Table || !b.catalog.GainsColumns(scan.Table) || scan.Table.Source != 0 {
			b.refuse(nowhere, "FOR UPDATE or FOR SHARE of %q, which is not a table of rows, or is on the nullable side of a join,", item.name)
		}
		b.require(b.catalog.RoleFor(catalog.Update, scan.Table), NeedsData)
		b.statement.Locked = append(b.statement.Locked, scan.Table)
		targets = append(targets, plan.Map(scan.Columns, func(c plan.Column) column { return column{expr: b.use(nowhere, c)} })...)
	}
	return targets
}

// joinedScan returns the scan that has a key, if each row of n has one of its rows.
func joinedScan(n plan.Node, key []plan.Column) *plan.Scan {
	switch n := n.(type) {
	case *plan.Scan:
		if len(key) > 0 && slices.Contains(n.Columns, key[0]) {
			return n
		}
	case *plan.Project:
		// One that follows USING passes on its input.
		if scan := joinedScan(n.Input, key); scan != nil && !slices.ContainsFunc(scan.Columns, func(c plan.Column) bool { return !plan.Has(n.Output(), c.ID) }) {
			return scan
		}
	case *plan.Join:
		if scan := joinedScan(n.Left, key); scan != nil && (n.Kind == plan.InnerJoin || n.Kind == plan.LeftJoin) {
			return scan
		} else if n.Kind == plan.InnerJoin {
			return joinedScan(n.Right, key)
		}
	}
	return nil
}

// checkLockable fails if a row of the result need not stand for one row of each table.
func (b *binder) checkLockable(q *selection) {
	l := q.scope.level
	if len(q.node.DistinctClause)+len(q.node.GroupClause)+len(l.aggregates)+len(l.windows)+len(l.sets) > 0 || q.having != nil {
		b.fail(nowhere, pgerrcode.FeatureNotSupported, "FOR UPDATE and FOR SHARE are not allowed with DISTINCT, grouping, window functions or set-returning functions")
	}
}
