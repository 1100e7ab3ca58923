package console

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
)

// maxChartedBytes bounds the texts that are parsed a second time, for their chart.
const maxChartedBytes = 16 << 10

// markGrouped marks the columns that a lone query's GROUP BY names, if its result may be charted.
func markGrouped(result *Result, text string) {
	columns := result.Columns
	if len(columns) < 3 || columns[0].Category != "D" && columns[0].Name != "time" || len(result.Earlier) > 0 || len(text) > maxChartedBytes {
		return
	}
	tree, err := parse.One(text)
	query := tree.GetSelectStmt()
	if err != nil || len(query.GetTargetList()) != len(columns) {
		return
	}
	for i, target := range query.TargetList {
		own := nameOf(target.GetResTarget().Val)
		columns[i].Grouped = slices.ContainsFunc(query.GroupClause, func(key *pg.Node) bool {
			name := nameOf(key)
			return int(key.GetAConst().GetIval().GetIval()) == i+1 || name != "" && (name == own || name == target.GetResTarget().Name)
		})
	}
}

// nameOf returns the name of a column, or "" for any other expression.
func nameOf(node *pg.Node) string {
	fields := node.GetColumnRef().GetFields()
	if len(fields) == 0 {
		return ""
	}
	return fields[len(fields)-1].GetString_().GetSval()
}
