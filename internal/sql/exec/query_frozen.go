package exec

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// frozenBuckets returns those that a run may read of roll-ups, or of their frozen tables. The receiving node
// works them out, as a replica runs no scan for a device that it knows nothing of.
func (g *gather) frozenBuckets() (read []catalog.Buckets) {
	snapshot := g.x.env.Snapshot
	if g.x.env.Freezes || snapshot.Catalog == nil {
		return nil
	}
	for _, series := range g.series {
		_, hasParts := snapshot.Catalog.Freezes[series.Table]
		if hasParts || slices.ContainsFunc(g.rollups, func(n *plan.RollupScan) bool { return n.Table == series.Table }) {
			window := g.timesOf(series)
			read = append(read, catalog.Buckets{Frozen: series.Table, From: max(window.From, snapshot.Cutoff(series.Table)), To: window.To})
		}
	}
	return read
}

// timesOf returns a window that holds all the times of a scan.
func (g *gather) timesOf(series *plan.Series) scan.Window {
	window := scan.Window{From: earliest, To: latest}
	for _, condition := range plan.Conjuncts(series.Times) {
		if compare, ok := condition.(*plan.Compare); ok && compare.Left == plan.Expr(series.Time) {
			if value := g.known(compare.Right); !value.IsNull() {
				narrowTo(&window, comparisonOf(compare.Op), min(max(value.Int(), earliest), latest))
			}
		}
	}
	return window
}

// known returns the value of an expression of the fragment, or NULL if only its replicas can tell.
func (g *gather) known(e plan.Expr) types.Value {
	switch e := e.(type) {
	case plan.Const:
		return e.Value
	case plan.Param:
		if value, err := g.args.list[e.Index].value(); err == nil {
			return value
		}
	}
	return types.Null()
}
