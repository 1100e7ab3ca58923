package rules

import (
	"reflect"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Demands is what a definition asks of the rows that a table already has.
type Demands struct {
	Table   *catalog.Table
	checks  []catalog.Check
	notNull []int
	Indexes []*catalog.Index
	keys    []*catalog.ForeignKey
}

// DemandsOf returns those of the step from one catalog to the next. A table with a new id has no rows, but its children may.
func DemandsOf(before, after *catalog.Catalog) (all []Demands) {
	for name, table := range after.Tables {
		old := before.Tables[name]
		if old == nil || old.ID != table.ID || table.KeepsRulesOf(old) && table.Rules.ForeignKeys == nil {
			continue
		}
		d := Demands{Table: table, checks: slices.DeleteFunc(slices.Clone(table.Rules.Checks), func(c catalog.Check) bool {
			return slices.ContainsFunc(old.Rules.Checks, func(o catalog.Check) bool { return asksTheSame(o, c, old, table) })
		})}
		for i, c := range table.Columns {
			if c.NotNull && (i < len(old.Columns) && !old.Columns[i].NotNull || i >= len(old.Columns) && c.Missing.IsNull()) {
				d.notNull = append(d.notNull, i)
			}
		}
		for i := range table.Rules.Indexes {
			if index := &table.Rules.Indexes[i]; old.IndexByID(index.ID) == nil {
				d.Indexes = append(d.Indexes, index)
			}
		}
		for i := range table.Rules.ForeignKeys {
			key := &table.Rules.ForeignKeys[i]
			had := slices.ContainsFunc(old.Rules.ForeignKeys, func(o catalog.ForeignKey) bool { return reflect.DeepEqual(&o, key) })
			if !had || before.Tables[key.Parent].ID != after.Tables[key.Parent].ID {
				d.keys = append(d.keys, key)
			}
		}
		if len(d.checks)+len(d.notNull)+len(d.Indexes)+len(d.keys) > 0 {
			all = append(all, d)
		}
	}
	return all
}

// asksTheSame reports whether a check of a table is one of an earlier version of it. Its text may since have come to name other columns.
func asksTheSame(old, next catalog.Check, then, now *catalog.Table) bool {
	isRetyped := func(at int) bool { return !bind.Comparable(then.Columns[at].Type, now.Columns[at].Type) }
	return old.Condition == next.Condition && slices.Equal(old.Columns, next.Columns) && !slices.ContainsFunc(next.Columns, isRetyped)
}

// Reads returns the tables whose rows the demands concern.
func (d Demands) Reads(c *catalog.Catalog) []*catalog.Table {
	return append(plan.Map(d.keys, func(key *catalog.ForeignKey) *catalog.Table { return c.Tables[key.Parent] }), d.Table)
}

// MeetOwn holds the rows that the transaction sees to some demands other than foreign keys, and adds the entries of their indexes
// to its writes. The tables must be locked.
func (k *Keeper) MeetOwn(all []Demands) error {
	for _, d := range all {
		if err := k.checkRows(d); err != nil {
			return err
		}
		err := k.eachBatch(d.Table, len(d.Indexes), func(i int, rows [][]types.Value) error {
			b := batch{table: d.Table}
			for _, row := range rows {
				b.changes = append(b.changes, Change{New: row})
			}
			return k.enter(b, d.Indexes[i])
		})
		if sqlstate.Is(err, sqlstate.PastLimit) {
			tooLarge := sqlstate.Errorf(sqlstate.PastLimit, "table %q is too large to be given an index within a transaction", d.Table.Name)
			tooLarge.Hint = "Make the index or the constraint in a statement of its own, outside a transaction block."
			return tooLarge
		} else if err != nil {
			return err
		}
	}
	return nil
}

// MeetKeys follows MeetOwn, and finds the parents.
func (k *Keeper) MeetKeys(all []Demands) error {
	for _, d := range all {
		if err := k.eachBatch(d.Table, len(d.keys), func(i int, rows [][]types.Value) error {
			return k.findParents(k.linkOf(d.Table, d.keys[i]), rows, false)
		}); err != nil {
			return err
		}
	}
	return nil
}

// eachBatch reads a table once, and gives each batch of its rows to each of some jobs.
func (k *Keeper) eachBatch(table *catalog.Table, jobs int, do func(job int, rows [][]types.Value) error) error {
	if jobs == 0 {
		return nil
	}
	const batchRows = 1 << 15
	var held [][]types.Value
	bytes := 0
	flush := func() (err error) {
		for job := 0; job < jobs && err == nil; job++ {
			err = do(job, held)
		}
		held, bytes = held[:0], 0
		return err
	}
	err := k.Run(bind.Rows(table), func(rows [][]types.Value) error {
		for _, row := range rows {
			held, bytes = append(held, slices.Clone(row)), bytes+types.RowFootprint(row)
		}
		if len(held) < batchRows && bytes < batchBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// batchBytes bounds the rows of a batch, which nothing is charged for.
const batchBytes = 8 << 20

func (k *Keeper) checkRows(d Demands) error {
	if len(d.checks)+len(d.notNull) == 0 {
		return nil
	}
	breaches, err := bind.Breaches(k.Catalog, d.Table, d.checks, d.notNull, true)
	if err != nil {
		return err
	}
	return k.Run(breaches, func(rows [][]types.Value) error {
		i, name := slices.IndexFunc(rows[0], types.Value.Bool), d.Table.Name
		if i < len(d.checks) {
			return violation(pgerrcode.CheckViolation, d.Table, d.checks[i].Name, "check constraint %q of relation %q is violated by some row", d.checks[i].Name, name)
		}
		column := d.Table.Columns[d.notNull[i-len(d.checks)]].Name
		err := violation(pgerrcode.NotNullViolation, d.Table, "", "column %q of relation %q contains null values", column, name)
		err.Column = column
		return err
	})
}
