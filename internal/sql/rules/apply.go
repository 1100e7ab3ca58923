package rules

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Change is what is done to one row. Either version may be nil.
type Change struct{ Old, New []types.Value }

// batch is some changes of one table.
type batch struct {
	table   *catalog.Table
	changes []Change
}

// Apply follows a statement's changes, which Writes already has. It adds what they entail, and checks all but the deferred foreign keys.
func (k *Keeper) Apply(table *catalog.Table, changes []Change) error {
	made, former := []batch{{table, changes}}, formerParents{}
	for i := 0; i < len(made); i++ {
		b := made[i]
		rows := b.newRows()
		k.Deleted += len(b.changes) - len(rows)
		if err := k.Check(b.table, rows); err != nil {
			return err
		}
		for i := range b.table.Rules.Indexes {
			if err := k.enter(b, &b.table.Rules.Indexes[i]); err != nil {
				return err
			}
		}
		for i := range b.table.Rules.References {
			entailed, err := k.act(b, &b.table.Rules.References[i], former)
			if err != nil {
				return err
			}
			if len(entailed.changes) > 0 {
				made = append(made, entailed)
			}
		}
	}
	for _, b := range made {
		if err := k.checkDefaulted(b); err != nil {
			return err
		}
	}
	return k.verify(made, func(key *catalog.ForeignKey) bool { return !k.Deferred(key) }, false)
}

func (b batch) newRows() (rows [][]types.Value) {
	for _, c := range b.changes {
		if c.New != nil {
			rows = append(rows, c.New)
		}
	}
	return rows
}

// Check fails unless some rows meet their table's CHECK constraints.
func (k *Keeper) Check(table *catalog.Table, rows [][]types.Value) error {
	checks := table.Rules.Checks
	if checks == nil {
		return nil
	}
	q, err := k.planned(planKey{table: table, job: "check"}, func() (plan.Node, error) { return bind.Breaches(k.Catalog, table, checks, nil, false) })
	if err != nil {
		return err
	}
	return k.run(q, nil, rows, func(breaches [][]types.Value) error {
		name := checks[slices.IndexFunc(breaches[0], types.Value.Bool)].Name
		return violation(pgerrcode.CheckViolation, table, name, "new row for relation %q violates check constraint %q", table.Name, name)
	})
}

// enter changes an index's entries. It frees the old ones before it takes the new, so rows can swap values.
func (k *Keeper) enter(b batch, index *catalog.Index) (err error) {
	entries, task := b.table.Entries(index), cpu.From(k.Context)
	var freed, taken, takers [][]types.Value
	for _, c := range b.changes {
		if err := task.Yield(); err != nil {
			return err
		}
		old, next := b.table.Entry(index, c.Old), b.table.Entry(index, c.New)
		if slices.Equal(old, next) {
			continue
		}
		if old != nil {
			freed = append(freed, old)
		}
		if next != nil {
			taken, takers = append(taken, next), append(takers, c.New)
		}
	}
	if err := k.free(b.table, entries, freed, index.Building); err != nil {
		return err
	}
	if index.Lost && index.Unique && taken != nil {
		return errLost(b.table)
	}
	held := commit.StoredRows{}
	if index.Unique {
		if held, err = k.find(b.table, entries, taken); err != nil {
			return err
		}
	}
	for i, entry := range taken {
		id := commit.Identify(entries, entry)
		if held[id] != nil {
			return ErrDuplicate(b.table, index, takers[i], k.Env.Functions.Zone)
		}
		if err := cmp.Or(task.Yield(), k.replace(id, nil, entry)); err != nil {
			return err
		}
		if index.Unique {
			held[id] = entry
		}
	}
	return nil
}

// free deletes entries. While an index is being built, one may be missing, and must then stay so, or be that of a row with the same value.
func (k *Keeper) free(table, entries *catalog.Table, freed [][]types.Value, building bool) (err error) {
	var found commit.StoredRows
	if building {
		if found, err = k.find(table, entries, freed); err != nil {
			return err
		}
	}
	for _, entry := range freed {
		id := commit.Identify(entries, entry)
		if building && found[id] == nil {
			entry = nil
		} else if building && !slices.EqualFunc(found[id], entry, types.Equal) {
			continue
		}
		if err := cmp.Or(cpu.From(k.Context).Yield(), k.replace(id, entry, nil)); err != nil {
			return err
		}
	}
	return nil
}

// Holders returns, for each of some rows, the one that the transaction sees with the same values in a unique index, or nil.
// One of another plant than the transaction's is empty.
func (k *Keeper) Holders(table *catalog.Table, index *catalog.Index, rows [][]types.Value) ([][]types.Value, error) {
	entries := table.Entries(index)
	wanted := plan.Map(rows, func(row []types.Value) []types.Value { return table.Entry(index, row) })
	found, err := k.find(table, entries, slices.DeleteFunc(slices.Clone(wanted), func(entry []types.Value) bool { return entry == nil }))
	if err != nil {
		return nil, err
	}
	holders := make([][]types.Value, len(rows))
	var keys [][]types.Value
	for i, entry := range wanted {
		if entry == nil {
			continue
		}
		if entry = found[commit.Identify(entries, entry)]; entry != nil && k.sees(table, entry) {
			holders[i] = table.KeyOfEntry(entry)
			keys = append(keys, holders[i])
		} else if entry != nil {
			holders[i] = []types.Value{}
		}
	}
	if found, err = k.find(table, table, keys); err != nil {
		return nil, err
	}
	for i, key := range holders {
		if len(key) == 0 {
			continue
		}
		if holders[i] = found[commit.Identify(table, key)]; holders[i] == nil {
			return nil, sqlstate.Errorf(pgerrcode.IndexCorrupted, "index %q names a row that table %q lacks; use REINDEX", index.Name, table.Name)
		}
		holders[i] = table.Widen(holders[i])
	}
	return holders, nil
}

// sees reports whether the row of an entry is of one of the transaction's plants.
func (k *Keeper) sees(table *catalog.Table, entry []types.Value) bool {
	return !table.IsByPlant() || k.Env.Plants.Allows(entry[table.DigestColumn()+1].Text())
}

func violation(code sqlstate.Code, table *catalog.Table, constraint, format string, args ...any) *sqlstate.Error {
	err := sqlstate.Errorf(code, format, args...)
	err.Table, err.Constraint = table.Name, constraint
	return err
}

// describeKey writes some of a row's values as PostgreSQL's errors do.
func describeKey(table *catalog.Table, columns []int, row []types.Value, zone *types.Zone) string {
	values := plan.Map(columns, func(at int) string { return types.Format(table.Columns[at].Type, row[at], zone) })
	return "Key (" + strings.Join(plan.Map(table.ColumnNames(columns), pgcatalog.QuoteIdentifier), ", ") + ")=(" + strings.Join(values, ", ") + ")"
}

// ErrDuplicate refuses a row whose values another has in a unique index, or with no index in the primary key. The row may be nil.
func ErrDuplicate(table *catalog.Table, index *catalog.Index, row []types.Value, zone *types.Zone) error {
	name, columns := table.KeyName(), table.PrimaryKey
	if index != nil {
		name, columns = cmp.Or(index.Name, name), index.Columns
	}
	err := violation(pgerrcode.UniqueViolation, table, name, "duplicate key value violates unique constraint %q", name)
	if row != nil {
		err.Detail = describeKey(table, columns, row, zone) + " already exists."
	}
	return err
}
