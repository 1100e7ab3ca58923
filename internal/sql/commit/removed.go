package commit

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// discardWrites drops the writes to the tables that the transaction has removed. But the client was told that it had changed their
// stored rows, and its other writes may rest on that. So those rows are written as they were, which fails if another has changed them.
func (v *saver) discardWrites() error {
	removed := func(id catalog.TableID) bool {
		return v.Catalog.TableByID(id) == nil && (id >= catalog.FirstPrivateID || v.Base.TableByID(id) != nil)
	}
	checked := slices.DeleteFunc(slices.Clone(v.Writes.Mutations()), func(m backend.Mutation) bool { return m.Table >= catalog.FirstPrivateID || !removed(m.Table) })
	v.Writes.discard(removed)
	locked := func(id catalog.TableID) bool { return removed(id) || slices.Contains(v.Pending.named(), id) }
	for _, id := range v.Writes.Tables {
		table := v.Catalog.TableByID(id)
		if stored := cmp.Or(v.Base.TableByID(id), table); table != nil && HasReadings(table) && (locked(id) || locked(stored.Rejected) || stored.Name != table.Name) {
			err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a transaction cannot write readings to table %q if it has locked or renamed that, or locked or truncated its rejected readings", table.Name)
			err.Hint = "Use DELETE, or two transactions."
			return err
		}
	}
	for _, m := range checked {
		m.New, m.Moves = m.Old[:min(len(m.Old), len(v.Base.TableByID(m.Table).Columns))], false
		v.Writes.SetRow(MutationID(&m), m)
	}
	return nil
}

// deleteEmptied gives the truncated tables their ids back, and adds the deletion of their rows to the writes. Their locks keep those rows as they are.
func (v *saver) deleteEmptied(ctx context.Context) error {
	ids := maps.Clone(v.Emptied)
	maps.DeleteFunc(ids, func(private, _ catalog.TableID) bool { return v.Catalog.TableByID(private) == nil })
	stays := func(m backend.Mutation) bool {
		return m.Table < catalog.FirstPrivateID && v.Catalog.TableByID(m.Table) != nil
	}
	if len(ids) == 0 || !slices.ContainsFunc(v.Writes.Log, stays) {
		return nil
	}
	backend.TimesheetOf(ctx).ExpectManySteps()
	snapshot, err := v.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	v.draft = v.draft.Renumbered(ids)
	added := slices.DeleteFunc(slices.Clone(v.Writes.Mutations()), func(m backend.Mutation) bool { return ids[m.Table] == 0 })
	v.Writes.discard(func(id catalog.TableID) bool { return ids[id] != 0 })
	for _, id := range slices.Sorted(maps.Values(ids)) {
		stored := v.Base.TableByID(id)
		err := v.session.ListRows(ctx, snapshot, stored, func(id RowID, excess int) {
			v.Writes.SetRow(id, backend.Mutation{Old: []types.Value{}, Seen: snapshot.Stamp, StoredExcess: excess})
		})
		if sqlstate.Is(err, sqlstate.PastLimit) {
			tooLarge := sqlstate.Errorf(sqlstate.PastLimit, "table %q is too large to truncate in a transaction that changes rows of other tables", stored.Name)
			tooLarge.Hint = "Change those in a transaction of their own."
			return tooLarge
		} else if err != nil {
			return err
		}
	}
	for _, m := range added {
		m.Table = ids[m.Table]
		v.Writes.SetRow(MutationID(&m), m)
	}
	return nil
}

// checkDropped refuses a row that does not fit a stored column which the transaction drops or widens. Others see its rows before its definitions.
func (v *saver) checkDropped() error {
	for _, id := range v.Writes.Tables {
		stored, table := v.Base.TableByID(id), v.Catalog.TableByID(id)
		for i := 0; stored != nil && table != nil && i < len(stored.Columns); i++ {
			old := &stored.Columns[i]
			misfits := func(m backend.Mutation) bool { return m.Table == id && i < len(m.New) && !old.Holds(m.New[i]) }
			if (old.NotNull && !table.Columns[i].NotNull || old.Type != table.Columns[i].Type) && slices.ContainsFunc(v.Writes.Mutations(), misfits) {
				return sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a transaction cannot store in table %q what the column %q could not hold until it was dropped or altered; commit that first",
					table.Name, old.Name)
			}
		}
	}
	return nil
}
