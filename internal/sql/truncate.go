package sql

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// TRUNCATE gives a table a new id, under which nothing is stored. A table of readings keeps that id, and so does one whose
// sequences restart, or one of rejected readings that the commit adds none to. Any other has it only until the commit,
// which deletes the old rows instead, so that this is atomic with the transaction's other rows.

// truncation is the plan of a TRUNCATE.
type truncation struct {
	// The tables of readings, those of rejected readings, those that restart, and the rest.
	readings, rejected, restarted, rows []string
}

// emptiedTable is a table whose rows the commit is to delete.
type emptiedTable struct {
	id catalog.TableID
	// seen is the stamp of the TRUNCATE. A row that is written later makes the commit fail.
	seen topology.Stamp
	// replaceable says that the table may keep its new id instead.
	replaceable bool
	// alone says that the TRUNCATE is a transaction by itself, and so can replace the table if the commit is too large.
	alone bool
}

// maxLoneExcessBytes bounds the large rows that a TRUNCATE by itself deletes. Replicas write each again to delete it.
const maxLoneExcessBytes = 4 << 20

func (p *planner) planTruncate(node *pg.TruncateStmt) error {
	var u truncation
	role := catalog.WriteRole
	for _, item := range node.Relations {
		name := item.GetRangeVar()
		table := p.catalog.Tables[name.Relname]
		if table == nil || cmp.Or(name.Schemaname, pgcatalog.PublicSchema) != pgcatalog.PublicSchema {
			// The binder says what is wrong with the name.
			_, err := p.planQuery(&pg.Node{Node: &pg.Node_DeleteStmt{DeleteStmt: &pg.DeleteStmt{Relation: name}}})
			return err
		}
		switch {
		case table.Kind == catalog.SeriesTable:
			role, u.readings = catalog.AdminRole, append(u.readings, table.Name)
		case p.catalog.Owner(table) != nil:
			u.rejected = append(u.rejected, table.Name)
		case node.RestartSeqs && define.HasSequence(table):
			u.restarted = append(u.restarted, table.Name)
		default:
			u.rows = append(u.rows, table.Name)
		}
	}
	p.role, p.needs = role, bind.NeedsData
	p.run = func(x *execution) (string, error) { return "TRUNCATE TABLE", u.run(x) }
	return nil
}

func (u *truncation) run(x *execution) error {
	if err := x.checkWritable("TRUNCATE"); err != nil {
		return err
	}
	if !x.alone() {
		return u.runPrivately(x)
	}
	if len(u.readings)+len(u.rejected)+len(u.restarted) > 0 {
		return x.editAtOnce(u.edit)
	}
	if err := u.runPrivately(x); err != nil {
		return err
	}
	x.session.recent = sharedSnapshot{}
	err := x.session.save(x.ctx)
	x.session.transaction.work = work{}
	if sqlstate.Is(err, sqlstate.Conflict) || sqlstate.Is(err, sqlstate.PastLimit) {
		// New ids empty the tables however busy or large they are.
		return x.editAtOnce(u.edit)
	}
	return err
}

func (u *truncation) edit(c *catalog.Catalog) error {
	for _, name := range slices.Concat(u.readings, u.rejected) {
		if err := define.Truncate(c, name); err != nil {
			return err
		}
	}
	for _, name := range u.restarted {
		if err := define.Restart(name)(c); err != nil {
			return err
		}
	}
	for _, name := range u.rows {
		table := c.Tables[name]
		if table == nil {
			return errConflict()
		}
		c.Empty(table)
	}
	return nil
}

func (u *truncation) runPrivately(x *execution) error {
	t, before, alone := &x.session.transaction, x.catalog, x.alone()
	if err := x.editPrivately(u.edit); err != nil {
		return err
	}
	emptied := map[catalog.TableID]emptiedTable{}
	maps.Copy(emptied, t.emptied)
	for _, name := range slices.Concat(u.rows, u.rejected) {
		old, id := before.Tables[name].ID, t.catalog.Tables[name].ID
		if earlier, again := emptied[old]; again {
			// The transaction has seen none of the others' rows since the first time.
			emptied[id] = earlier
		} else if old < catalog.FirstPrivateID {
			emptied[id] = emptiedTable{old, x.snapshot.Stamp, slices.Contains(u.rejected, name), alone}
		}
	}
	t.emptied = emptied
	return nil
}

// deleteEmptied gives the truncated tables their ids back, and adds the deletion of their rows to the writes.
func (v *saver) deleteEmptied(ctx context.Context) error {
	ids := map[catalog.TableID]catalog.TableID{}
	for private, table := range v.emptied {
		if emptied := v.catalog.TableByID(private); emptied != nil && (!table.replaceable || v.rejectsInto(emptied)) {
			ids[private] = table.id
		}
	}
	if len(ids) == 0 {
		return nil
	}
	backend.TimesheetOf(ctx).ExpectManySteps()
	v.draft = v.draft.Renumbered(ids)
	v.writes.renumber(ids)
	v.truncated = slices.Sorted(maps.Values(ids))
	if err := v.addTruncationMarks(ctx, v.truncated); err != nil {
		return err
	}
	snapshot, err := v.config.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	for private, id := range ids {
		// A row that another has deleted is not listed, so no conflict would show that.
		if err := v.checkDigest(ctx, snapshot, id); err != nil {
			return err
		}
		err := v.eachKey(ctx, snapshot, id, func(row rowID) error {
			v.writes.replaceStored(row, v.emptied[private].seen)
			return v.session.charge(rowBytes + len(row.key))
		})
		if err == nil {
			err = v.expectDiscarded(id)
		}
		mark := truncationMark(id)
		if err == nil {
			mark.StoredExcess, err = v.chargeLargeRows(ctx, snapshot, id, v.emptied[private].alone)
		}
		if err != nil {
			return err
		}
		mark.Old, mark.Seen = []types.Value{}, snapshot.Stamp
		v.writes.setRow(mutationID(&mark), mark)
		v.writes.touch(id)
	}
	return nil
}

// chargeLargeRows counts what the keys of a truncated table do not show of the cost of deleting its rows, and returns that.
func (v *saver) chargeLargeRows(ctx context.Context, snapshot backend.Snapshot, id catalog.TableID, alone bool) (excess int, _ error) {
	// The transaction may have changed the columns since it emptied the table.
	stored := snapshot.Catalog.TableByID(id)
	if stored == nil {
		return 0, nil
	}
	tooLarge := sqlstate.Errorf(sqlstate.PastLimit, "the rows of table %q are too large to delete in one commit", stored.Name)
	tooLarge.Hint = "Run the TRUNCATE by itself, outside a transaction block."
	err := v.session.queryUnhidden(ctx, snapshot, id, bind.Rows(stored), func(row []types.Value) error {
		if excess += excessOf(row); alone && excess > maxLoneExcessBytes {
			return tooLarge
		}
		return v.session.chargeFound(row)
	})
	// Replacing the table needs no memory for its rows.
	if sqlstate.Is(err, sqlstate.PastLimit) || alone && sqlstate.Is(err, sqlstate.Overloaded) {
		return 0, tooLarge
	}
	return excess, err
}

// rejectsInto reports whether the commit has readings that would be rejected into a table under its old id.
func (v *saver) rejectsInto(table *catalog.Table) bool {
	owner := v.catalog.Owner(table)
	return owner != nil && owner.ID < catalog.FirstPrivateID && slices.Contains(v.writes.tables, owner.ID)
}

// truncationMark is a row that each truncation of a table writes. Of two that commit at once, neither
// finds the other's new rows, so they must meet here.
func truncationMark(table catalog.TableID) backend.Mutation {
	return ownRow("truncate", uint64(table), 0)
}

// addTruncationMarks makes sure that the tables' marks exist, and are visible.
func (v *saver) addTruncationMarks(ctx context.Context, tables []catalog.TableID) error {
	return unseen(v.session.engine.saveRows(ctx, func(found storedRows, _ bool) ([]backend.Mutation, error) {
		return slices.DeleteFunc(plan.Map(tables, truncationMark), func(m backend.Mutation) bool { return found[mutationID(&m)] != nil }), nil
	}))
}

// truncationFence keeps new keys out of the truncated tables, which holding their rows does not.
func (v *saver) truncationFence(ctx context.Context) backend.Fence {
	fence := backend.Fence{Check: func() error {
		defer v.session.Pause()
		return v.checkNoneArrived(ctx)
	}}
	for _, id := range v.truncated {
		fence.Tables = append(fence.Tables, fencedTable(v.draft.Edited.TableByID(id)))
	}
	return fence
}

func fencedTable(table *catalog.Table) backend.FencedTable {
	if table.Kind == catalog.GlobalTable {
		return backend.FencedTable{ID: table.ID, Span: keys.Point(keys.Global)}
	}
	return backend.FencedTable{ID: table.ID, Span: keys.Prefix()}
}

// checkNoneArrived fails if a truncated table has gained a row since deleteEmptied, other than the commit's own rejected readings.
func (v *saver) checkNoneArrived(ctx context.Context) error {
	if len(v.truncated) == 0 {
		return nil
	}
	own := v.rejectedRows()
	snapshot, err := v.config.Reader.Snapshot(ctx)
	for _, id := range v.truncated {
		if err != nil {
			break
		}
		err = v.eachKey(ctx, snapshot, id, func(row rowID) error {
			if _, written := v.writes.newest[row]; !written && !own[row] {
				return errConflict()
			}
			return nil
		})
	}
	return err
}

// eachKey visits every row that a table has in a snapshot, even those that its retention hides.
func (v *saver) eachKey(ctx context.Context, snapshot backend.Snapshot, id catalog.TableID, visit func(rowID) error) error {
	if err := backend.CheckTables(snapshot.Catalog, id); err != nil {
		return err
	}
	table := v.draft.Edited.TableByID(id)
	row := make([]types.Value, len(table.Columns))
	return v.session.queryUnhidden(ctx, snapshot, id, bind.Keys(table), func(key []types.Value) error {
		for i, position := range table.PrimaryKey {
			row[position] = key[i]
		}
		return visit(identify(table, row))
	})
}
