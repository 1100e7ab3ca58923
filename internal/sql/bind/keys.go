package bind

import (
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// Keys returns a query for the primary keys of all a table's rows.
func Keys(table *catalog.Table) plan.Node {
	scan := newBinder(nil, &parse.Statement{}).scan(table).node.(*plan.Scan)
	return &plan.Project{Input: scan, Columns: passThrough(plan.Map(table.PrimaryKey, func(position int) plan.Column { return scan.Columns[position] }))}
}

// Rows returns a query for all a table's rows.
func Rows(table *catalog.Table) plan.Node {
	scan := newBinder(nil, &parse.Statement{}).scan(table).node.(*plan.Scan)
	return &plan.Project{Input: scan, Columns: passThrough(scan.Columns)}
}
