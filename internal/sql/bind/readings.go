package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// deleteReadings binds a DELETE on a table of readings. Each row of its query has a plant, line,
// device and sensor, the first and last time of a window in which all readings are to go, and their
// count. Windows are the same or do not overlap.
func (b *binder) deleteReadings(node *pg.DeleteStmt, m matches) {
	b.require(catalog.AdminRole, NeedsData)
	if len(node.ReturningList) > 0 {
		b.refuse(parse.Location(node.ReturningList[0]), "RETURNING in a DELETE on a table of readings")
	}
	sensor, time := m.scan.Columns[:catalog.TimeColumn], m.scan.Columns[catalog.TimeColumn]
	var query plan.Node
	if len(node.UsingClause) == 0 && takesOneWindow(m.condition, m.scan) {
		// Summaries answer this, however many readings there are.
		query = &plan.Aggregate{Input: m.node, Groups: plan.Map(plan.AsExprs(sensor), b.project), Calls: []plan.AggregateCall{
			{Result: b.newColumn(time.Type), Func: plan.Min, Args: []plan.Expr{time}},
			{Result: b.newColumn(time.Type), Func: plan.Max, Args: []plan.Expr{time}},
			{Result: b.newColumn(types.Int8), Func: plan.Count},
		}}
	} else {
		one := plan.Const{Type: types.Int8, Value: types.NewInt(1)}
		query = &plan.Project{Input: m.node, Columns: plan.Map(append(plan.AsExprs(sensor), time, time, one), b.project)}
	}
	b.statement.Change.Key, b.statement.Query = nil, b.fitWidths(m.scope.parent.materialize(query))
	b.statement.Change.Hidden = b.hiddenMatches(m)
}

// takesOneWindow reports whether the readings of a sensor that pass a condition have no other
// reading between them.
func takesOneWindow(condition plan.Expr, scan *plan.Scan) bool {
	time, value := scan.Columns[catalog.TimeColumn], scan.Columns[catalog.ValueColumn]
	steady := func(e plan.Expr) bool {
		traits := plan.ExprTraits(e)
		return !traits.Volatile && !traits.Uses(time, value)
	}
	bounds := func(side, other plan.Expr) bool {
		column, ok := side.(plan.Column)
		return ok && column.ID == time.ID && steady(other)
	}
	return !slices.ContainsFunc(plan.Conjuncts(condition), func(e plan.Expr) bool {
		if compare, ok := e.(*plan.Compare); ok && compare.Op != plan.NotEqual && compare.Op < plan.Distinct {
			return !steady(e) && !bounds(compare.Left, compare.Right) && !bounds(compare.Right, compare.Left)
		}
		return !steady(e)
	})
}

// checkOverwrite fails unless a DO UPDATE of readings only puts the proposed value in the place of the stored one.
func (b *binder) checkOverwrite(conflict *pg.OnConflictClause, table *catalog.Table) {
	if !table.StoresLate {
		b.failWithHint(conflict.Location, pgerrcode.FeatureNotSupported, "An admin can allow it with ALTER TABLE ... SET (late_readings = 'store').",
			"ON CONFLICT DO UPDATE is not supported on the table of readings %q, which rejects late readings", table.Name)
	}
	value, plain, setsValue := table.Columns[catalog.ValueColumn].Name, conflict.WhereClause == nil, false
	b.targetPositions(table, conflict.TargetList)
	for _, node := range conflict.TargetList {
		target := node.GetResTarget()
		source := target.Val.GetColumnRef().GetFields()
		plain = plain && len(source) == 2 && source[0].GetString_().GetSval() == "excluded" && source[1].GetString_().GetSval() == target.Name
		setsValue = setsValue || target.Name == value
	}
	if !plain || !setsValue {
		b.failWithHint(conflict.Location, pgerrcode.FeatureNotSupported, "Work out the value and the condition in the statement's SELECT.",
			"on a table of readings, ON CONFLICT DO UPDATE supports only SET %s = excluded.%[1]s, with no WHERE", value)
	}
}
