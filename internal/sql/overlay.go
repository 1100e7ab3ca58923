package sql

import (
	"slices"

	"shoal/internal/sql/commit"
	"shoal/internal/sql/exec"
	"shoal/internal/values/catalog"
)

// overlays is the transaction's writes as a statement found them, for one that runs a query for
// each of its rows, and adds readings meanwhile.
type overlays struct {
	writes  commit.WriteSet
	byTable map[catalog.TableID]exec.Changes
}

// ownChanges returns what the transaction did to a table before the statement.
func (x *execution) ownChanges(table *catalog.Table) (_ exec.Changes, err error) {
	o := x.overlays
	if o == nil {
		o = &overlays{writes: x.session.transaction.Writes}
	}
	if !slices.Contains(o.writes.Tables, table.ID) {
		return exec.Changes{}, nil
	}
	if x.session.transaction.choosesAnew(table.ID) {
		return exec.Changes{}, errTwoChoices(table)
	}
	changes, known := o.byTable[table.ID]
	if !known {
		own := x.snapshot
		if own.Catalog = x.catalog; table.Kind != catalog.SeriesTable {
			changes = o.writes.Changes(table)
		} else if changes, err = o.writes.ReadingChanges(x.ctx, x.config().Writer, own, table.ID); err != nil {
			return changes, err
		}
		if o.byTable == nil {
			o.byTable = map[catalog.TableID]exec.Changes{}
		}
		o.byTable[table.ID] = changes
	}
	return changes, nil
}
