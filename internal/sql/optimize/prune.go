package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
)

// prune removes what computes, or sends, columns that nothing uses.
func prune(root plan.Node) plan.Node { return usedColumns{}.exact(root) }

// usedColumns holds the columns that the nodes seen so far use. Every user of a column
// is seen before the node that defines it.
type usedColumns map[plan.ColumnID]bool

func (u usedColumns) exact(n plan.Node) plan.Node {
	for _, c := range n.Output() {
		u[c.ID] = true
	}
	return u.node(n)
}

func (u usedColumns) expr(e plan.Expr) plan.Expr {
	switch e := e.(type) {
	case plan.Column:
		u[e.ID] = true
	case *plan.Subquery:
		pruned := *e
		if e.Test != nil {
			pruned.Test = u.expr(e.Test)
		}
		if e.Kind == plan.ScalarSubquery || e.Kind == plan.ArraySubquery {
			pruned.Input = u.exact(e.Input)
		} else {
			pruned.Input = u.node(e.Input)
		}
		return &pruned
	}
	return plan.Rewriter{Expr: u.expr}.InExpr(e)
}

func (u usedColumns) node(n plan.Node) plan.Node {
	switch n := (plan.Rewriter{Expr: u.expr}).InNode(u.trim(n)).(type) {
	case *plan.Join:
		n.Right = u.node(n.Right)
		n.Left = u.node(n.Left)
		return n
	case *plan.With:
		n.Body = u.node(n.Body)
		n.Definition = u.exact(u.blankUnread(n))
		return n
	case *plan.SetOp, *plan.Recursion, *plan.Gather:
		return plan.Rewriter{Node: u.exact}.InNode(n)
	default:
		return plan.Rewriter{Node: u.node}.InNode(n)
	}
}

// blankUnread returns a With's definition, with NULL for the columns that none of its scans uses.
func (u usedColumns) blankUnread(with *plan.With) plan.Node {
	project, ok := (plan.Rewriter{}).InNode(with.Definition).(*plan.Project)
	if !ok {
		return with.Definition
	}
	read := make([]bool, len(project.Columns))
	plan.Visitor{Node: func(n plan.Node) {
		if scan := scanOf(n, with); scan != nil {
			for i, c := range scan.Columns {
				read[i] = read[i] || u[c.ID]
			}
		}
	}}.WalkNode(with.Body)
	if plan.NodeTraits(project).Volatile {
		return project
	}
	for i, p := range project.Columns {
		if !read[i] {
			project.Columns[i].Expr = plan.Const{Type: p.Expr.ResultType()}
		}
	}
	return project
}

func keep[T any](u usedColumns, items []T, column func(T) plan.Column) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !u[column(item).ID] })
}

// trim returns n without its unused columns.
func (u usedColumns) trim(n plan.Node) plan.Node {
	switch n := (plan.Rewriter{}).InNode(n).(type) {
	case *plan.Project:
		for _, p := range n.Columns {
			// Such a call may be there for its effect.
			if traits := plan.ExprTraits(p.Expr); traits.Volatile && traits.NeedsSession {
				u[p.ID] = true
			}
		}
		n.Columns = keep(u, n.Columns, plan.Projection.Column)
		return n
	case *plan.Aggregate:
		n.Calls = keep(u, n.Calls, func(c plan.AggregateCall) plan.Column { return c.Result })
		return n
	case *plan.Window:
		n.Calls = keep(u, n.Calls, func(c plan.WindowCall) plan.Column { return c.Result })
		if len(n.Calls) == 0 {
			return u.trim(n.Input)
		}
		return n
	case *plan.RowScan:
		n.Fields = keep(u, n.Fields, func(f plan.Field) plan.Column { return f.Column })
		return n
	case *plan.SummaryScan:
		n.Stats = keep(u, n.Stats, func(s plan.Stat) plan.Column { return s.Column })
		return n
	case *plan.RollupScan:
		n.States = keep(u, n.States, func(s plan.State) plan.Column { return s.Column })
		return n
	case *plan.Gather:
		sent := keep(u, plan.Map(n.Output(), passThrough), plan.Projection.Column)
		n.Fragment.Root = prune(&plan.Project{Input: n.Fragment.Root, Columns: sent})
		return n
	default:
		return n
	}
}
