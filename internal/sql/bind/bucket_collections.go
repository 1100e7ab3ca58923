package bind

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// An array, a time vector or an ordered set forgets which row each of its buckets came from.
// So it has one ending for them all, which is lost if theirs may differ.

// timesIn returns the type of the times that a value is or holds.
func timesIn(t types.Type) (_ types.Type, ok bool) {
	switch {
	case t == types.TimeVector || t == types.Record:
		t = types.Timestamptz
	case t.Kind() == types.KindArray:
		t = t.Elem()
	}
	return t, t.Kind() == types.KindTimestamp
}

func collectsTimes(t types.Type) bool {
	times, ok := timesIn(t)
	return ok && times != t
}

// pooled returns the ending of a result whose times are drawn from some operands.
func (p bucketEnds) pooled(result types.Type, operands []plan.Expr) ending {
	wanted, ok := timesIn(result)
	if !ok {
		return nil
	}
	var ends []ending
	for _, e := range operands {
		if times, _ := timesIn(e.ResultType()); times == wanted {
			ends = append(ends, p.endingOf(e))
		}
	}
	if end, agree := p.common(ends...); agree {
		return p.charged(end)
	}
	return p.lost
}

// throughCollection returns the ending of a function's result, if it makes a collection of times or takes one apart.
func (p bucketEnds) throughCollection(result types.Type, args []plan.Expr) ending {
	if !collectsTimes(result) && !slices.ContainsFunc(args, func(arg plan.Expr) bool { return collectsTimes(arg.ResultType()) }) {
		return nil
	}
	return p.pooled(result, args)
}

// pooledOver is pooled, for operands that have a value in each row of a node.
func (p bucketEnds) pooledOver(rows plan.Node, result types.Type, operands ...plan.Expr) ending {
	end := p.pooled(result, operands)
	if plan.ExprTraits(end).Uses(rows.Output()...) {
		return p.lost
	}
	return end
}
