package plan

import (
	"slices"
	"strings"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Drift says how two runs of a query over one snapshot can differ, volatile functions aside.
// Ranges answer in any order, and replicas cut their readings into blocks differently.
type Drift uint8

// The drifts. Each includes those before it.
const (
	// Steady queries return the same rows, though perhaps in another order.
	Steady Drift = iota
	// DigitsDrift is that of floats which are added in another order.
	DigitsDrift
	// RowsDrift is that of a choice among rows that tie.
	RowsDrift
)

// DriftOf returns the drift of a logical plan. What a Fixed With computes is the same throughout a
// statement, so that counts only if the statement itself is to run again, which acrossRuns says.
func DriftOf(n Node, acrossRuns bool) Drift { return driftOf(n, acrossRuns, ownDrift) }

// UsesAgree reports whether the uses of a query give the same rows when they are computed apart,
// provided that its BucketSums have an Origin.
func UsesAgree(n Node) bool {
	return Steady == driftOf(n, false, func(n Node) Drift {
		if BucketSums(n) != nil {
			return Steady
		}
		return ownDrift(n)
	})
}

// BucketSums returns the calls that can drift, if n groups each device's rows by more than names.
// Such groups are too many to hold. Their rows come in one order, so only summaries make them drift.
func BucketSums(n Node) (calls []*AggregateCall) {
	aggregate, ok := n.(*Aggregate)
	if !ok || mayRegroup(aggregate) {
		return nil
	}
	keys := Map(aggregate.Groups, func(p Projection) Expr { return p.Expr })
	if !comesInOrder(aggregate.Input, keys) || !slices.ContainsFunc(keys, func(key Expr) bool {
		c, isColumn := key.(Column)
		return !isColumn || c.Type.Kind() != types.KindText
	}) {
		return nil
	}
	for i, c := range aggregate.Calls {
		if c.Func.drift(c.Result.Type) == DigitsDrift {
			calls = append(calls, &aggregate.Calls[i])
		}
	}
	return calls
}

func driftOf(n Node, acrossRuns bool, own func(Node) Drift) (drift Drift) {
	var r Rewriter
	r.Node = func(n Node) Node {
		if with, ok := n.(*With); ok && with.Fixed && !acrossRuns {
			return r.Node(with.Body)
		}
		if drift = max(drift, own(n)); drift < RowsDrift {
			r.InNode(n)
		}
		return n
	}
	r.Expr = func(e Expr) Expr {
		if subquery, ok := e.(*Subquery); ok && subquery.Kind == ArraySubquery && !comesInOrder(subquery.Input, nil) {
			drift = RowsDrift
		}
		r.InExpr(e)
		return e
	}
	r.Node(n)
	return drift
}

// ExprDrift is DriftOf for an expression, within one run.
func ExprDrift(e Expr) Drift { return DriftOf(&Values{Rows: [][]Expr{{e}}}, false) }

func ownDrift(n Node) (drift Drift) {
	var keys []Expr
	switch n := n.(type) {
	case *Virtual:
		// These show the cluster as it is at each moment.
		if strings.HasPrefix(n.Name, "shoal.") {
			return RowsDrift
		}
	case *Limit:
		drift = RowsDrift
	case *DistinctOn:
		drift, keys = RowsDrift, n.Keys
	case *Window:
		keys = n.Partition
		for _, call := range n.Calls {
			drift = max(drift, call.drift())
		}
	case *Aggregate:
		keys = Map(n.Groups, func(p Projection) Expr { return p.Expr })
		for _, call := range n.Calls {
			drift = max(drift, call.Func.drift(call.Result.Type))
		}
		if drift == RowsDrift && comesInOrder(n.Input, keys) && !mayRegroup(n) {
			drift = Steady
		}
		if slices.ContainsFunc(n.Calls, func(c AggregateCall) bool { return c.Func.drift(c.Result.Type) == DigitsDrift }) {
			return max(drift, DigitsDrift)
		}
		return drift
	}
	if drift != Steady && comesInOrder(Inputs(n)[0], keys) {
		return Steady
	}
	return drift
}

// mayRegroup reports whether n chooses among ties, in rows that a plan may first group for a DISTINCT call.
func mayRegroup(n *Aggregate) bool {
	return slices.ContainsFunc(n.Calls, func(c AggregateCall) bool { return c.Distinct }) &&
		slices.ContainsFunc(n.Calls, func(c AggregateCall) bool { return c.Func.drift(c.Result.Type) == RowsDrift })
}

// AddsFloats reports whether the last digits of f's result depend on the order of its rows.
func (f AggregateFunc) AddsFloats(result types.Type) bool {
	return f == PairMoments || f.drift(result) == DigitsDrift
}

func (f AggregateFunc) drift(result types.Type) Drift {
	switch {
	case f == First || f == Last || f == AnyValue || f == ArrayAgg || f == StringAgg:
		return RowsDrift
	case result.Kind() == types.KindFloat && f != Min && f != Max && !f.OrderedSet():
		return DigitsDrift
	}
	return Steady
}

func (c WindowCall) drift() Drift {
	switch {
	case c.Func >= Rank && c.Func <= CumeDist:
		return Steady
	case c.Func != 0 || c.Frame.Unit == RowsFrame:
		return RowsDrift
	}
	return c.Aggregate.drift(c.Result.Type)
}

// comesInOrder reports whether the rows of n that agree on the keys always come in one order. Those
// of one device, or of a small table, do. Sorts are stable.
func comesInOrder(n Node, keys []Expr) bool {
	switch n := n.(type) {
	case *Values, *FunctionScan:
		return true
	case *Sort:
		return comesInOrder(n.Input, keys)
	case *Project:
		var below []Expr
		for _, p := range n.Columns {
			if _, renames := p.Expr.(Column); renames && slices.Contains(keys, Expr(p.Column())) {
				below = append(below, p.Expr)
			}
		}
		// A subquery can become a join, which orders rows in its own way.
		return comesInOrder(n.Input, below) && !hasCorrelatedSubquery(n)
	case *Filter:
		return comesInOrder(n.Input, slices.Concat(keys, pinnedColumns(n))) && !hasCorrelatedSubquery(n)
	case *Scan:
		return n.Table.Kind == catalog.GlobalTable || n.Rollup == nil && !slices.ContainsFunc(n.Table.PrimaryKey[:catalog.DeviceKeyLength], func(position int) bool {
			return !slices.Contains(keys, Expr(n.Columns[position]))
		})
	default:
		return false
	}
}

// hasCorrelatedSubquery reports whether a subquery in n's own expressions depends on the rows of its one input.
func hasCorrelatedSubquery(n Node) (found bool) {
	var r Rewriter
	r.Expr = func(e Expr) Expr {
		if _, ok := e.(*Subquery); !ok {
			return r.InExpr(e)
		}
		found = found || ExprTraits(e).Uses(Inputs(n)[0].Output()...)
		return e
	}
	r.InNode(n)
	return found
}

// pinnedColumns returns the columns that have one value in all of n's rows.
func pinnedColumns(n *Filter) (pinned []Expr) {
	own := n.Output()
	for _, condition := range Conjuncts(n.Where) {
		equal, ok := condition.(*Compare)
		if !ok || equal.Op != Equal {
			continue
		}
		for _, sides := range [...][2]Expr{{equal.Left, equal.Right}, {equal.Right, equal.Left}} {
			if _, isColumn := sides[0].(Column); isColumn {
				if traits := ExprTraits(sides[1]); !traits.Volatile && !traits.Uses(own...) {
					pinned = append(pinned, sides[0])
				}
			}
		}
	}
	return pinned
}
