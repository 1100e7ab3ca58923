package optimize

import (
	"shoal/internal/sql/plan"
)

// maxInlined bounds the size of an expression that is copied to each of its uses.
const maxInlined = 48

// flatten removes projections by writing their expressions where they are used, so that
// rules see through derived tables, CTEs and views. A grouping column keeps its id.
func flatten(root plan.Node) plan.Node {
	f := &flattener{replaced: map[plan.ColumnID]plan.Expr{}, repeating: map[plan.ColumnID]bool{}}
	plan.Visitor{Expr: func(e plan.Expr) {
		subquery, ok := e.(*plan.Subquery)
		if !ok {
			return
		}
		if traits := plan.NodeTraits(subquery.Input); traits.Volatile {
			for _, c := range traits.Free {
				f.repeating[c.ID] = true
			}
		}
	}}.WalkNode(root)
	return f.exact(root)
}

type flattener struct {
	// replaced holds what stands for each column that is gone.
	replaced map[plan.ColumnID]plan.Expr
	// repeating holds the columns that make a volatile subquery run for each row, as a constant would not.
	repeating map[plan.ColumnID]bool
	// outer is that of the enclosing query, or nil.
	outer *flattener
}

func (f *flattener) expr(e plan.Expr) plan.Expr {
	switch e := e.(type) {
	case plan.Column:
		for query := f; query != nil; query = query.outer {
			if replacement := query.replaced[e.ID]; replacement != nil {
				return replacement
			}
		}
		return e
	case *plan.Subquery:
		return f.subquery(e)
	}
	return plan.Rewriter{Expr: f.expr}.InExpr(e)
}

// subquery forgets the replacements that it makes, since a copy of e elsewhere in the plan has the same columns.
func (f *flattener) subquery(e *plan.Subquery) plan.Expr {
	inner := &flattener{replaced: map[plan.ColumnID]plan.Expr{}, repeating: f.repeating, outer: f}
	switch e.Kind {
	case plan.ExistsSubquery:
		return plan.Rewriter{Node: inner.node}.InExpr(e)
	case plan.AnySubquery:
		return plan.Rewriter{Node: inner.asColumns, Expr: inner.expr}.InExpr(e)
	default:
		return plan.Rewriter{Node: inner.exact, Expr: inner.expr}.InExpr(e)
	}
}

// exact flattens n, and keeps its columns and their order.
func (f *flattener) exact(n plan.Node) plan.Node {
	input := f.node(n)
	columns := plan.Map(n.Output(), func(c plan.Column) plan.Projection { return plan.Projection{ID: c.ID, Expr: f.expr(c)} })
	for _, c := range columns {
		delete(f.replaced, c.ID)
	}
	return &plan.Project{Input: input, Columns: columns}
}

// asColumns flattens n so that what stands for each of its columns is a column of the result.
func (f *flattener) asColumns(n plan.Node) plan.Node {
	input := f.node(n)
	own := input.Output()
	columns := plan.Map(own, passThrough)
	for _, c := range n.Output() {
		replacement := f.expr(c)
		if column, ok := replacement.(plan.Column); !ok || !plan.Has(own, column.ID) {
			columns = append(columns, plan.Projection{ID: c.ID, Expr: replacement})
			delete(f.replaced, c.ID)
		}
	}
	if len(columns) == len(own) {
		return input
	}
	return &plan.Project{Input: input, Columns: columns}
}

func (f *flattener) node(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Project:
		return f.project(n)
	case *plan.Join:
		sides := [2]func(plan.Node) plan.Node{f.node, f.node}
		if n.Kind == plan.FullJoin {
			sides[0] = f.asColumns
		}
		if n.Kind == plan.FullJoin || n.Kind == plan.LeftJoin {
			sides[1] = f.asColumns
		}
		join := *n
		join.Left = sides[0](n.Left)
		join.Right = sides[1](n.Right)
		return plan.Rewriter{Expr: f.expr}.InNode(&join)
	case *plan.SetOp, *plan.Recursion, *plan.GapFill:
		return plan.Rewriter{Node: f.exact, Expr: f.expr}.InNode(n)
	case *plan.With:
		definition := f.exact(n.Definition)
		return &plan.With{ID: n.ID, Fixed: n.Fixed, Definition: definition, Body: f.node(n.Body)}
	}
	n = plan.Rewriter{Node: f.node, Expr: f.expr}.InNode(n)
	if aggregate, ok := n.(*plan.Aggregate); ok {
		aggregate.Groups = f.keepIDs(aggregate.Groups, aggregate.Input.Output())
	}
	return n
}

func (f *flattener) project(n *plan.Project) plan.Node {
	input := f.node(n.Input)
	own := input.Output()
	var kept []plan.Projection
	for _, p := range n.Columns {
		if e := f.expr(p.Expr); isPlain(e) && size(e) <= maxInlined && (!f.repeating[p.ID] || plan.ExprTraits(e).Uses(own...)) {
			f.replaced[p.ID] = e
		} else {
			kept = append(kept, plan.Projection{ID: p.ID, Expr: e})
		}
	}
	if len(kept) == 0 {
		return input
	}
	return &plan.Project{Input: input, Columns: append(plan.Map(own, passThrough), kept...)}
}

func (f *flattener) keepIDs(groups []plan.Projection, own []plan.Column) (kept []plan.Projection) {
	for _, group := range groups {
		if column, ok := group.Expr.(plan.Column); ok && plan.Has(own, column.ID) {
			f.replaced[group.ID] = column
			kept = appendNew(kept, passThrough(column))
		} else {
			delete(f.replaced, group.ID)
			kept = append(kept, group)
		}
	}
	return kept
}

func size(exprs ...plan.Expr) (n int) {
	for _, e := range exprs {
		plan.Visitor{Expr: func(plan.Expr) { n++ }}.WalkExpr(e)
	}
	return n
}
