package bind

import (
	"slices"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Shapes returns a query for the catalog.Column.Shape of each of a table's rows.
func Shapes(table *catalog.Table) plan.Node {
	shaped := *table
	shaped.Columns = append(slices.Clip(table.Columns), catalog.Column{Type: types.Bytea, Shape: true})
	scan := newBinder(nil, &parse.Statement{}).scan(&shaped).node.(*plan.Scan)
	return &plan.Project{Input: scan, Columns: passThrough(scan.Columns[len(table.Columns):])}
}

// Rows returns a query for all a table's rows.
func Rows(table *catalog.Table) plan.Node {
	scan := newBinder(nil, &parse.Statement{}).scan(table).node.(*plan.Scan)
	return &plan.Project{Input: scan, Columns: passThrough(scan.Columns)}
}

// Keys returns a query for the primary keys of a table's rows.
func Keys(table *catalog.Table) plan.Node {
	scan := newBinder(nil, &parse.Statement{}).scan(table).node.(*plan.Scan)
	return &plan.Project{Input: scan, Columns: passThrough(plan.Map(table.PrimaryKey, func(position int) plan.Column { return scan.Columns[position] }))}
}

// RowsWithValues returns a query for a table's rows that have a value in any of some columns.
func RowsWithValues(table *catalog.Table, positions []int) plan.Node {
	scan := newBinder(nil, &parse.Statement{}).scan(table).node.(*plan.Scan)
	var lacksAll plan.Expr
	for _, position := range positions {
		lacksAll = plan.Conjoin(lacksAll, &plan.IsNull{Arg: scan.Columns[position]})
	}
	return &plan.Project{Input: filter(scan, &plan.Not{Arg: lacksAll}), Columns: passThrough(scan.Columns)}
}
