package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/version"
)

// localize returns n with expressions that can run at the replicas for each row of r, if
// there are such. Its inputs are as they were.
func (p placer) localize(n plan.Node, r *region) (plan.Node, bool) {
	t := &rowPlacer{placer: p, row: r, ok: true}
	local := plan.Rewriter{Expr: t.expr}.InNode(n)
	return local, t.ok
}

// isKnown reports whether the receiving node has all the columns that something uses.
func (p placer) isKnown(traits plan.Traits) bool {
	return all(traits.Free, func(c plan.Column) bool { return plan.Has(p.outer, c.ID) })
}

// rowPlacer prepares what runs for each row of a region. Scans must read only that row's device.
// What does not depend on the row is left for the receiving node to compute and send.
type rowPlacer struct {
	placer
	row *region
	ok  bool
}

func (t *rowPlacer) expr(e plan.Expr) plan.Expr {
	traits := plan.ExprTraits(e)
	switch {
	case !traits.HasSubquery && !traits.NeedsSession:
		return e
	case t.isKnown(traits) && !traits.Volatile:
		return inSubqueries(t.central)(e)
	case callsSession(e):
		t.ok = false
	}
	return plan.Rewriter{Node: t.subquery, Expr: t.expr}.InExpr(e)
}

// subquery sends along the whole of a query that IN tests a row against, whatever its size.
func (t *rowPlacer) subquery(n plan.Node) plan.Node {
	if t.isKnown(plan.NodeTraits(n)) {
		return t.central(n)
	}
	return t.node(n)
}

func (t *rowPlacer) node(n plan.Node) plan.Node {
	if traits := plan.NodeTraits(n); t.isKnown(traits) {
		// Every row would go through all of it, and see the same rows.
		n = t.central(n)
		t.ok = t.ok && isSmall(n) && !traits.Volatile
		return n
	}
	if filter, ok := n.(*plan.Filter); ok && isGlobalScan(filter.Input) {
		// Only the rows that some outer row may want are sent along.
		own := filter.Input.Output()
		early, late := partition(plan.Conjuncts(filter.Where), func(e plan.Expr) bool {
			return isPlain(e) && !hasCall(e) && usesOnly(e, own, plan.ExprTraits(e).Free)
		})
		n = &plan.Filter{Input: filtered(filter.Input, early), Where: plan.Conjoin(late...)}
	}
	n = plan.Rewriter{Node: t.node, Expr: t.expr}.InNode(n)
	if devices := devicesOf(n); devices != nil && !t.row.tie(devices) || !canRunAtReplica(n) || t.o.cluster < version.V7 && interpolates(n) {
		t.ok = false
	}
	return n
}

// interpolates reports whether n has a fill that release 0.5.0 may extend past its samples.
func interpolates(n plan.Node) bool {
	gaps, ok := n.(*plan.GapFill)
	return ok && slices.ContainsFunc(gaps.Fills, func(f plan.Fill) bool { return f.Interpolate })
}
