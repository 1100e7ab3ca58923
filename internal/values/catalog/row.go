package catalog

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Holds reports whether a value of the column's kind is within its type's range, and is not a NULL that it forbids.
func (c *Column) Holds(v types.Value) bool {
	if v.Kind() == types.KindInt && (c.Type == types.Int2 || c.Type == types.Int4) {
		return max(v.Int(), ^v.Int()) <= LargestSerial(c.Type)
	}
	return !c.NotNull || !v.IsNull()
}

// CheckRow fails for a new row that the table cannot hold, or that is of a plant which its writer may not change.
func (t *Table) CheckRow(row []types.Value, plants Plants) error {
	for i := range t.Columns {
		if c := &t.Columns[i]; c.NotNull && row[i].IsNull() {
			err := sqlstate.Errorf(pgerrcode.NotNullViolation, "null value in column %q of relation %q violates not-null constraint", c.Name, t.Name)
			err.Table, err.Column = t.Name, c.Name
			return err
		}
	}
	if key := t.PrimaryKey; t.Kind != GlobalTable {
		return cmp.Or(plants.Check(row[key[0]].Text()), keys.CheckNames(row[key[0]].Text(), row[key[1]].Text(), row[key[2]].Text()))
	} else if t.IsByPlant() {
		return plants.Check(row[key[0]].Text())
	}
	return nil
}
