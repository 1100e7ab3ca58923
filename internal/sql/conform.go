package sql

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/backup"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/rules"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// This file holds a table's rows to a new definition. The definition locks the table, and the work is part of its transaction.

// defineWithRows carries out a definition, and whatever that asks of stored rows.
func (x *execution) defineWithRows(s *define.Statement, action audit.Action, text string) (err error) {
	if x.alone() {
		defer func() {
			// The statement may start again.
			if err != nil {
				x.dropBuilding(err)
			}
		}()
		if x.building, err = x.buildAhead(s, action, text); err != nil {
			return err
		}
	}
	var before *catalog.Catalog
	err = x.applyDefinition(s, func(edit func(*catalog.Catalog) error) error {
		return x.editCatalog(action, text, func(c *catalog.Catalog) error {
			before = x.catalog
			return edit(c)
		})
	})
	if err != nil || x.catalog == before || s.Tree.GetRenameStmt() != nil {
		return err
	}
	return x.conform(s, before)
}

// conform follows an edit of the transaction's own catalog.
func (x *execution) conform(s *define.Statement, before *catalog.Catalog) error {
	t, demands := &x.session.transaction, rules.DemandsOf(before, x.catalog)
	if demands == nil && s.Rewrite == nil {
		return nil
	}
	isStored := func(d rules.Demands) bool { return d.Table.ID < catalog.FirstPrivateID }
	if t.snapshot.Catalog != nil && (slices.ContainsFunc(demands, isStored) || s.Rewrite != nil && before.Tables[s.Rewrite.Table].ID < catalog.FirstPrivateID) {
		err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a REPEATABLE READ transaction cannot hold a table's rows to a new constraint, index or type")
		err.Hint = "Its snapshot may not show them all. Use READ COMMITTED."
		return err
	}
	if err := x.checkWhole(before, demands, s.Rewrite); err != nil {
		return err
	}
	backend.TimesheetOf(x.ctx).ExpectManySteps()
	defer x.session.hold(x.snapshot).drop()
	// The rows that are stored again may need a parent's new index, and may be the parents of others.
	if err := x.keeper(&t.Writes).MeetOwn(demands); err != nil {
		return err
	}
	if s.Rewrite != nil {
		if err := x.rewriteRows(s, before.Tables[s.Rewrite.Table], x.catalog.Tables[s.Rewrite.Table]); err != nil {
			return err
		}
	}
	return x.keeper(&t.Writes).MeetKeys(demands)
}

// checkWhole refuses to judge or copy the rows of a table of which a restore has stored only some. The rewrite may be nil.
func (x *execution) checkWhole(before *catalog.Catalog, demands []rules.Demands, rewrite *define.Rewrite) (err error) {
	for _, d := range demands {
		for _, table := range d.Reads(x.catalog) {
			err = cmp.Or(err, x.session.restore.Check(before, table))
		}
	}
	if rewrite != nil {
		// Not even the restore's own session may, since the copy would be open.
		err = cmp.Or(err, new(backup.Restore).Check(before, before.Tables[rewrite.Table]))
	}
	return err
}

// rewriteRows inserts a table's rows under its new id.
func (x *execution) rewriteRows(s *define.Statement, from, to *catalog.Table) error {
	writes := &x.session.transaction.Writes
	converted, err := bind.Converted(x.catalog, s.Source, from, to, s.Rewrite.Using, true)
	if err != nil {
		return err
	}
	c := &change{Change: &bind.Change{Kind: bind.Insert, Table: to}}
	batch := c.newBatch(x, bind.Insert)
	// What a restore has let in may stay, as long as it stays the same.
	isRetyped := func(at int) bool {
		_, found := s.Rewrite.Using[at]
		return found
	}
	batch.anySize = len(s.Rewrite.Using) == 0
	batch.anyPadding = slices.Equal(from.PrimaryKey, to.PrimaryKey) && !slices.ContainsFunc(to.PrimaryKey, isRetyped)
	if err = x.keeper(writes).Run(converted, batch.add); err == nil {
		err = c.addTo(x, writes, batch.changes)
	}
	if sqlstate.Is(err, sqlstate.PastLimit) {
		tooLarge := *sqlstate.From(err)
		tooLarge.Hint = "The change stores every row again. Add a column instead, and fill it in parts."
		return &tooLarge
	}
	return err
}
