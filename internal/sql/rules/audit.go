package rules

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Breaches returns an error for each of a table's constraints that its stored rows fail, with one such row's key.
// A recovery can bring that about, by losing a parent and not its child, or an update and not the constraint that followed.
func (k *Keeper) Breaches(table *catalog.Table) (found []*sqlstate.Error, _ error) {
	note := func(err error) error {
		switch {
		case err == nil:
		case pgerrcode.IsIntegrityConstraintViolation(sqlstate.From(err).Code):
			found = append(found, sqlstate.From(err))
			return nil
		case pgerrcode.IsDataException(sqlstate.From(err).Code):
			found = append(found, sqlstate.Errorf(sqlstate.From(err).Code, "a check of relation %q fails on some row: %v", table.Name, err))
			return nil
		}
		return err
	}
	var demands []Demands
	for i, check := range table.Rules.Checks {
		one := table.Rules.Checks[i : i+1]
		if _, err := bind.Breaches(k.Catalog, table, one, nil, true); err != nil {
			// An earlier release has left it so.
			cause := sqlstate.From(err)
			found = append(found, sqlstate.Errorf(cause.Code, "constraint %q of relation %q does not work: %s", check.Name, table.Name, cause.Message))
		} else {
			demands = append(demands, Demands{Table: table, checks: one})
		}
	}
	for at, c := range table.Columns {
		if c.NotNull && !slices.Contains(table.PrimaryKey, at) {
			demands = append(demands, Demands{Table: table, notNull: []int{at}})
		}
	}
	for _, d := range demands {
		if err := note(k.checkRows(d)); err != nil {
			return nil, err
		}
	}
	for i := range table.Rules.ForeignKeys {
		l := k.linkOf(table, &table.Rules.ForeignKeys[i])
		if l.index.Lost {
			continue
		}
		err := k.eachBatch(table, 1, func(_ int, rows [][]types.Value) error { return k.findParents(l, rows, false) })
		if err := note(err); err != nil {
			return nil, err
		}
	}
	return found, nil
}
