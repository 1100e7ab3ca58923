package sql

import (
	"cmp"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// answerLocking runs a SELECT ... FOR UPDATE, whose rows end with a whole row of each of some tables. The transaction writes those
// as they are, so it commits only if no other has changed them since.
func (x *execution) answerLocking(query *program, width int, tables []*catalog.Table) error {
	err := x.checkWritable("SELECT FOR UPDATE")
	for _, table := range tables {
		err = cmp.Or(err, x.admitWrite(table))
	}
	if err != nil {
		return err
	}
	writes, holds := &x.session.transaction.Writes, !x.alone()
	x.session.transaction.GuardsReadings = true
	// All are held before any is sent, since a portal's transaction may go on while it is open.
	var result [][]types.Value
	err = x.query(query, func(rows [][]types.Value) error {
		for _, row := range rows {
			x.session.expectCopies(rowCopyBytes * len(tables))
			if err := x.session.charge(rowBytes*len(tables) + types.RowFootprint(row)); err != nil {
				return err
			}
			result = append(result, slices.Clone(row))
		}
		return nil
	})
	for i := 0; i < len(result) && holds && err == nil; i++ {
		rest := result[i][width:]
		for _, table := range tables {
			row := slices.Clip(rest[:len(table.Columns)])
			id := commit.Identify(table, row)
			if _, written := writes.Row(id); !written {
				writes.SetRow(id, backend.Mutation{Old: row, Seen: x.snapshot.Stamp, New: row, StoredExcess: excessOf(row)})
			}
			rest = rest[len(row):]
		}
	}
	if err == nil {
		err = x.pauseIfOpened()
	}
	if err != nil {
		return err
	}
	x.rows = int64(len(result))
	return x.sink.Rows(plan.Map(result, func(row []types.Value) []types.Value { return row[:width] }))
}
