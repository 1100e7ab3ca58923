package catalog

import "shoal/internal/values/types"

// holders has a type for each kind, through which its values pass unchanged when their row is updated.
var holders = [...]types.Type{
	types.KindNull: types.Bytea, types.KindBool: types.Bool, types.KindInt: types.Int8, types.KindDate: types.Date, types.KindTime: types.Time,
	types.KindTimestamp: types.Timestamp, types.KindFloat: types.Float8, types.KindText: types.Bytea, types.KindNumeric: types.Numeric,
	types.KindInterval: types.Interval, types.KindArray: types.ByteaArray,
}

// GainsColumns reports whether a table is of a kind to which columns can be added.
func (c *Catalog) GainsColumns(table *Table) bool {
	return c.PurposeOf(table) == OfRows
}

// CoverLostColumns takes the kinds that a table's rows have at each position, and adds a hidden column for each that lies past its own.
func (t *Table) CoverLostColumns(stored []types.Kind) {
	for len(t.Columns) < len(stored) {
		t.Columns = append(t.Columns, Column{Name: "lost", Type: holders[stored[len(t.Columns)]], Hidden: true})
	}
}
