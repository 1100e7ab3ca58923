package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// gather makes a fragment self-contained: what it needs from the receiving node becomes its
// parameters and shipped tables. It fails if some of that depends on the fragment's own rows.
func (p placer) gather(fragment plan.Fragment, spans plan.Expr) (*plan.Gather, bool) {
	h := &hoister{placer: p, gather: &plan.Gather{Fragment: fragment, Spans: spans}, positions: map[plan.Expr]int{}, ok: true}
	h.gather.Fragment.Root = h.inNode(fragment.Root)
	return h.gather, h.ok
}

type hoister struct {
	placer
	gather *plan.Gather
	// positions finds an expression in gather.Args.
	positions map[plan.Expr]int
	ok        bool
}

func (h *hoister) expr(e plan.Expr) plan.Expr {
	if _, ok := e.(plan.Const); ok {
		return e
	}
	if traits := plan.ExprTraits(e); h.isKnown(traits) && !traits.Volatile && !traits.ReadsBatch {
		index, known := h.positions[e]
		if !known {
			index = len(h.gather.Args)
			h.gather.Args, h.positions[e] = append(h.gather.Args, e), index
		}
		return plan.Param{Index: index, Type: e.ResultType()}
	}
	h.ok = h.ok && !callsSession(e)
	return plan.Rewriter{Node: h.node, Expr: h.expr}.InExpr(e)
}

func (h *hoister) node(n plan.Node) plan.Node {
	if traits := plan.NodeTraits(n); h.isKnown(traits) && !traits.ReadsBatch {
		h.gather.Tables = append(h.gather.Tables, n)
		return &plan.Shipped{Index: len(h.gather.Tables) - 1, Columns: n.Output()}
	}
	return h.inNode(n)
}

func (h *hoister) inNode(n plan.Node) plan.Node {
	h.ok = h.ok && canRunAtReplica(n)
	n = plan.Rewriter{}.InNode(n)
	if devices := devicesOf(n); devices != nil {
		// The spans hold only devices with these leading names, so the scan need not test them.
		for part := 0; part < plan.KeyParts && len(pinnedBy(h.gather.Spans, part)) > 0; part++ {
			unpin(devices, part, pinnedBy(h.gather.Spans, part))
		}
	}
	if since := h.oldestRead(n); since != nil {
		h.gather.Since = appendNew(h.gather.Since, since)
	}
	return plan.Rewriter{Node: h.node, Expr: h.expr}.InNode(n)
}

func canRunAtReplica(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.Gather, *plan.With, *plan.Recursion:
		return false
	case *plan.FunctionScan:
		return !n.Func.NeedsSession
	default:
		return true
	}
}

// oldestRead returns how far back a scan reads, if its work grows with that.
func (h *hoister) oldestRead(n plan.Node) plan.Expr {
	summary, _ := n.(*plan.SummaryScan)
	if !isUnbounded(n) && (summary == nil || !slices.ContainsFunc(summary.Stats, func(s plan.Stat) bool { return s.Kind < plan.FirstTimeStat })) {
		return nil
	}
	series := seriesOf(n)
	for _, condition := range plan.Conjuncts(series.Times) {
		bound := comparisonOn(condition, series.Time, nil)
		if bound == nil {
			// Only the replicas work this one out. It is most likely a lower bound.
			return nil
		}
		if traits := plan.ExprTraits(bound.Right); bound.Op != plan.Less && bound.Op != plan.LessOrEqual && h.isKnown(traits) && !traits.HasSubquery {
			return bound.Right
		}
	}
	return plan.Const{Value: types.NewTimestamp(types.MinusInfinity), Type: types.Timestamptz}
}
