package exec

import (
	"bytes"
	"context"
	"slices"

	"shoal/internal/sql/feed"
	"shoal/internal/sql/plan"
	"shoal/internal/values/wire"
)

// Combine appends to out one partial result that stands for those of several disjoint
// sets of spans. Partial aggregates of the same group become one row, and other rows are joined.
func (e *Executor) Combine(ctx context.Context, encoded, args []byte, results [][]byte, out []byte) (combined []byte, err error) {
	defer recoverBug(&err)
	if feed.IsFragment(encoded) {
		return append(out, bytes.Join(results, nil)...), nil
	}
	f, err := e.lookup(encoded)
	if err != nil {
		return nil, err
	}
	joined, merger := bytes.Join(results, nil), f.merger()
	if merger == nil || len(joined) == 0 || !isWhole(ctx, joined, f.plan.Root.Output()) {
		return append(out, joined...), nil
	}
	combined, _, err = e.execute(ctx, merger, args, nil, joined, out)
	return combined, err
}

// noSink wants no rows.
type noSink struct{}

func (noSink) push(rows) error { return nil }

// isWhole reports whether a result holds only rows, and leaves no device's rows to be fetched.
func isWhole(ctx context.Context, result []byte, columns []plan.Column) bool {
	r := wire.NewReader(result)
	interrupted, err := (&decoder{x: &execution{ctx: ctx}, outputs: newOutputs(columns)}).decode(&r, noSink{})
	return !interrupted && err == nil
}

// newMerger returns a fragment that reads the results of f as its one shipped table, and gives
// a result of the same form with a row for each group. It is nil unless f ends in partial aggregates.
func newMerger(f plan.Fragment) *fragment {
	project, isProject := f.Root.(*plan.Project)
	if !isProject || f.Single || f.Measures {
		return nil
	}
	partial, isAggregate := project.Input.(*plan.Aggregate)
	if !isAggregate {
		return nil
	}
	// The results must hold the aggregate's own columns, and all of them.
	var columns []plan.Column
	for _, projected := range project.Columns {
		if column, isColumn := projected.Expr.(plan.Column); isColumn && !plan.Has(columns, column.ID) {
			columns = append(columns, column)
		}
	}
	if len(columns) != len(project.Columns) || len(columns) != len(partial.Output()) {
		return nil
	}
	merging := &plan.Aggregate{Input: &plan.Shipped{Columns: columns}}
	for _, group := range partial.Groups {
		merging.Groups = append(merging.Groups, plan.Projection{ID: group.ID, Expr: group.Column()})
	}
	for _, call := range partial.Calls {
		merge := mergingCall(call, partial.Calls)
		if slices.Contains(merge.Args, nil) {
			return nil
		}
		merging.Calls = append(merging.Calls, merge)
	}
	return &fragment{plan: plan.Fragment{Root: &plan.Project{Input: merging, Columns: project.Columns}}}
}

// mergingCall returns the call that makes one result of c out of several. An argument is nil if
// it needs a result that is not among all.
func mergingCall(c plan.AggregateCall, all []plan.AggregateCall) plan.AggregateCall {
	beside := func(f plan.AggregateFunc, arg int) plan.Expr {
		for _, other := range all {
			if other.Func == f && inputOf(other.Args, other.Filter) == inputOf(c.Args[arg:arg+1], c.Filter) {
				return other.Result
			}
		}
		return nil
	}
	merge := plan.AggregateCall{Result: c.Result, Func: c.Func, Args: []plan.Expr{c.Result}}
	switch c.Func {
	case plan.Count:
		merge.Func = plan.SumCounts
	case plan.SumCounts, plan.Sum, plan.Min, plan.Max, plan.BoolAnd, plan.BoolOr, plan.BitAnd, plan.BitOr, plan.BitXor, plan.PairMoments:
	case plan.First:
		merge.Args = append(merge.Args, beside(plan.Min, 1))
	case plan.Last:
		merge.Args = append(merge.Args, beside(plan.Max, 1))
	case plan.Spread:
		if len(c.Args) == 1 {
			merge.Args = append(merge.Args, beside(plan.Sum, 0), beside(plan.Count, 0))
		} else {
			merge.Args = append(merge.Args, beside(plan.Sum, 1), beside(plan.SumCounts, 2))
		}
	default:
		merge.Args = []plan.Expr{nil}
	}
	return merge
}

// inputOf returns the same text for calls that aggregate the same values.
func inputOf(args []plan.Expr, filter plan.Expr) string {
	return string(plan.Fragment{Root: &plan.Aggregate{Calls: []plan.AggregateCall{{Args: args, Filter: filter}}}}.Encode())
}
