package sql

import (
	"context"
	"reflect"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/define"
	"shoal/internal/sql/rules"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// This file holds a table's rows to a new definition. The definition locks the table, and the work is part of its transaction.
// Only a statement that is a whole transaction builds its indexes first, beside others' writes.

// defineWithRows carries out a definition, and whatever that asks of stored rows.
func (x *execution) defineWithRows(s *define.Statement, action audit.Action, text string) (err error) {
	if x.alone() {
		defer func() {
			if err != nil {
				x.dropBuilding(s.Built)
			}
		}()
		if err := x.buildAhead(s, action, text); err != nil {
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
	backend.TimesheetOf(x.ctx).ExpectManySteps()
	defer x.session.hold(x.snapshot).drop()
	if s.Rewrite != nil {
		if err := x.rewriteRows(s, before.Tables[s.Rewrite.Table], x.catalog.Tables[s.Rewrite.Table]); err != nil {
			return err
		}
	}
	return x.keeper(&t.Writes).Meet(demands)
}

// rewriteRows inserts a table's rows under its new id.
func (x *execution) rewriteRows(s *define.Statement, from, to *catalog.Table) error {
	writes := &x.session.transaction.Writes
	converted, err := bind.Converted(x.catalog, s.Source, from, to, s.Rewrite.Using, true)
	if err != nil {
		return err
	}
	c := &change{Change: &bind.Change{Kind: bind.Insert, Table: to, AnySize: true}}
	batch := c.newBatch(x, bind.Insert)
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

// buildAhead stores the indexes that a definition would add to stored columns as Building, and fills them.
func (x *execution) buildAhead(s *define.Statement, action audit.Action, text string) error {
	planned := x.foreseeIndexes(s)
	if planned == nil {
		return nil
	}
	if err := x.audited.AnnounceText(x.ctx, x.session.actor(), action, text); err != nil {
		return err
	}
	if err := x.startBuilding(planned); err != nil {
		return err
	}
	building := map[*catalog.Table][]*catalog.Index{}
	for _, d := range planned {
		table := x.catalog.Tables[d.Table.Name]
		for i := 0; table != nil && i < len(table.Rules.Indexes); i++ {
			index := &table.Rules.Indexes[i]
			if index.Building && slices.ContainsFunc(d.Indexes, func(own *catalog.Index) bool { return own.Name == index.Name }) {
				building[table], s.Built = append(building[table], index), append(s.Built, index.ID)
			}
		}
	}
	held := x.session.hold(x.snapshot)
	defer held.drop()
	for table, indexes := range building {
		if err := x.keeper(&commit.WriteSet{}).Fill(&x.session.engine.committer, x.session.author(nil), table, indexes); err != nil {
			return err
		}
	}
	x.ctx = backend.Afresh(x.ctx)
	return x.renewCatalog()
}

// foreseeIndexes tries a definition on a copy of the catalog. If that fails, so will the statement.
func (x *execution) foreseeIndexes(s *define.Statement) (planned []rules.Demands) {
	if s.Tree.GetIndexStmt() == nil && s.Tree.GetAlterTableStmt() == nil && s.Tree.GetCreateStmt() == nil && s.Tree.GetReindexStmt() == nil {
		return nil
	}
	tried := x.catalog.Clone()
	tried.NextTableID = catalog.FirstPrivateID
	if _, err := x.completed(s).Apply(tried); err != nil {
		return nil
	}
	for _, d := range rules.DemandsOf(x.catalog, tried) {
		stored := x.catalog.Tables[d.Table.Name]
		d.Indexes = slices.DeleteFunc(d.Indexes, func(index *catalog.Index) bool {
			// The statement may also drop what has the name.
			named := slices.ContainsFunc(stored.Rules.Indexes, func(old catalog.Index) bool { return old.Name == index.Name && !old.Building })
			return named || slices.Max(index.Columns) >= len(stored.Columns)
		})
		if d.Table = stored; len(d.Indexes) > 0 {
			planned = append(planned, d)
		}
	}
	return planned
}

// startBuilding commits some indexes as Building. Its lock ends the writes that do not know of them.
func (x *execution) startBuilding(planned []rules.Demands) error {
	err := x.editPrivately(func(c *catalog.Catalog) error {
		for _, d := range planned {
			table := c.Tables[d.Table.Name]
			if !reflect.DeepEqual(table, d.Table) {
				return sqlstate.LostConflict()
			}
			for _, index := range d.Indexes {
				building := *index
				building.ID, building.Building = c.NewID(), true
				building.Lost = slices.ContainsFunc(table.Rules.Indexes, func(old catalog.Index) bool { return old.Name == index.Name && old.Lost })
				table.Rules.Indexes = append(slices.DeleteFunc(slices.Clone(table.Rules.Indexes), func(old catalog.Index) bool { return old.Name == index.Name }), building)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	t := &x.session.transaction
	_, _, err = x.session.engine.committer.Save(x.ctx, &t.Work, committing{x.session}, x.session.author(nil))
	if t.Work, x.session.recent = (commit.Work{}), (sharedSnapshot{}); err != nil {
		return err
	}
	return x.renewCatalog()
}

// dropBuilding drops the indexes of a statement that has failed. If it cannot, they stay until they are dropped or made again.
func (x *execution) dropBuilding(built []catalog.TableID) {
	if built == nil {
		return
	}
	x.session.abandonPending(backend.Forever)
	_ = x.tidyCatalog(backend.Afresh(context.WithoutCancel(x.ctx)), func(c *catalog.Catalog) error {
		for _, table := range c.Tables {
			table.Rules.Indexes = append([]catalog.Index(nil), slices.DeleteFunc(slices.Clone(table.Rules.Indexes), func(index catalog.Index) bool {
				return index.IsUnfinished() && slices.Contains(built, index.ID)
			})...)
		}
		return nil
	})
}
