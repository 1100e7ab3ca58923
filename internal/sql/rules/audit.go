package rules

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Breaches returns an error for each of a table's constraints that its stored rows fail, with one such row's key.
// A recovery can bring that about, by losing a parent and not its child, or an update and not the constraint that followed.
func (k *Keeper) Breaches(table *catalog.Table) (found []*sqlstate.Error, _ error) {
	note := func(err error) error {
		if err != nil && pgerrcode.IsIntegrityConstraintViolation(sqlstate.From(err).Code) {
			found = append(found, sqlstate.From(err))
			return nil
		}
		return err
	}
	var demands []Demands
	for i := range table.Rules.Checks {
		demands = append(demands, Demands{Table: table, checks: table.Rules.Checks[i : i+1]})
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
