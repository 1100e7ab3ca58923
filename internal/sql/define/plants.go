package define

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const byPlantOption = "by_plant"

func (e *editor) setByPlant(table *catalog.Table, option *pg.DefElem, reset bool) error {
	// The same statement may just have given it a device key.
	if table.Kind != catalog.GlobalTable && (!reset || e.Rewrite == nil) {
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "only a small table can have %s, and %q is stored by device", byPlantOption, table.Name)
	}
	isOn, err := parse.Flag(option)
	if table.ByPlant = isOn && !reset; err != nil || !table.ByPlant {
		return err
	}
	return e.catalog.CheckV7(byPlantOption)
}

// checkPlantKey refuses a key with which a table's rows can no longer be kept apart by plant.
func checkPlantKey(table *catalog.Table) error {
	if table.ByPlant && !table.HasPlantKey() {
		return sqlstate.Errorf(pgerrcode.InvalidTableDefinition, "with %s, the primary key of %q must start with a text named plant", byPlantOption, table.Name)
	}
	return nil
}
