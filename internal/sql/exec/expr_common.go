package exec

import (
	"math"
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// sharingCommon returns an aggregate of single readings that computes only once each float which it needs several times
// for every row. An average that is split into a sum and a count has its argument twice, and so has a square.
func sharingCommon(n *plan.Aggregate) *plan.Aggregate {
	const mostParts = 200
	scans, parts := false, 0
	plan.Visitor{Node: func(n plan.Node) {
		_, isScan := n.(*plan.ReadingScan)
		scans = scans || isScan
	}}.WalkNode(n.Input)
	for _, e := range plan.Exprs(n) {
		plan.Visitor{Expr: func(plan.Expr) { parts++ }}.WalkExpr(e)
	}
	if traits := plan.ExprTraits(plan.Exprs(n)...); !scans || parts > mostParts || traits.Volatile || traits.HasSubquery {
		return n
	}
	uses, shared := map[string]int{}, map[string]plan.Column{}
	rewriteUnguarded(n, func(e plan.Expr, key string) plan.Expr {
		if uses[key]++; uses[key] > 1 {
			// Its own parts have been counted.
			return e
		}
		return nil
	})
	project := &plan.Project{Input: n.Input}
	upper := rewriteUnguarded(n, func(e plan.Expr, key string) plan.Expr {
		if uses[key] < 2 {
			return nil
		}
		if _, known := shared[key]; !known {
			// No other operator sees these columns, and no plan has so many.
			shared[key] = plan.Column{ID: math.MaxInt32 - plan.ColumnID(len(shared)), Type: types.Float8}
			project.Columns = append(project.Columns, plan.Projection{ID: shared[key].ID, Expr: e})
		}
		return shared[key]
	})
	if len(shared) == 0 {
		return n
	}
	for _, c := range n.Input.Output() {
		if plan.ExprTraits(plan.Exprs(upper)...).Uses(c) {
			project.Columns = append(project.Columns, plan.Projection{ID: c.ID, Expr: c})
		}
	}
	upper.Input = project
	return upper
}

// rewriteUnguarded offers the floats that n computes for every row, the outermost first. If replace returns nil, their parts follow.
func rewriteUnguarded(n *plan.Aggregate, replace func(e plan.Expr, key string) plan.Expr) *plan.Aggregate {
	var rewrite func(e plan.Expr) plan.Expr
	rewrite = func(e plan.Expr) plan.Expr {
		call, isCall := e.(*plan.Call)
		if _, isCase := e.(*plan.Case); (isCall || isCase) && e.ResultType() == types.Float8 && !plan.ExprTraits(e).Constant() {
			if other := replace(e, inputOf([]plan.Expr{e}, nil)); other != nil {
				return other
			}
		}
		if !isCall {
			return e
		}
		return &plan.Call{Func: call.Func, Args: plan.Map(call.Args, rewrite), Type: call.Type}
	}
	calls := slices.Clone(n.Calls)
	for i, c := range calls {
		if c.Filter == nil && !c.Func.OrderedSet() {
			calls[i].Args = plan.Map(quickArgs(c), rewrite)
		}
	}
	return &plan.Aggregate{Input: n.Input, Groups: n.Groups, Calls: calls}
}
