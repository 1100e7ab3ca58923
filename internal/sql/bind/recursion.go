package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
)

// recursiveScope returns the scope of a query of WITH RECURSIVE, in which its own name and
// those of the queries after it mean nothing yet.
func recursiveScope(outer *scope, rest []*pg.Node) *scope {
	return &scope{parent: outer, ctes: plan.Map(rest, func(definition *pg.Node) *cte {
		return &cte{node: definition.GetCommonTableExpr(), unfinished: true, own: definition == rest[0]}
	})}
}

func (b *binder) failUnfinished(c *cte) {
	if !c.own {
		b.refuse(c.node.Location, "a reference to a later query of WITH RECURSIVE")
	}
	b.fail(c.node.Location, pgerrcode.InvalidRecursion, "recursive query %q does not have the form non-recursive-term UNION [ALL] recursive-term", c.node.Ctename)
}

// recursiveUnion binds a query of WITH RECURSIVE that is a UNION, if its right side refers to it.
func (b *binder) recursiveUnion(c *cte) (_ relation, recursive bool) {
	at, node := c.node.Location, c.node.Ctequery.GetSelectStmt()
	if c.node.SearchClause != nil || c.node.CycleClause != nil {
		b.refuse(at, "SEARCH or CYCLE")
	}
	if node.Op != pg.SetOperation_SETOP_UNION {
		return relation{}, false
	}
	outer := b.with(node.WithClause, c.scope)
	initial := b.finish(b.query(node.Larg, outer))
	initial.columns = b.rename(at, "WITH query", c.node.Ctename, initial.columns, c.node.Aliascolnames)
	b.withs++
	previous := &cte{node: c.node, first: initial, id: b.withs}
	step := b.query(node.Rarg, &scope{parent: outer, ctes: []*cte{previous}})
	switch {
	case !previous.used:
		return relation{}, false
	case len(node.SortClause) > 0 || node.LimitCount != nil || node.LimitOffset != nil:
		b.refuse(at, "ORDER BY, LIMIT or OFFSET in a recursive query")
	case len(step.columns) != len(initial.columns):
		b.fail(at, pgerrcode.SyntaxError, "each UNION query must have the same number of columns")
	}
	wanted, exprs := typesOf(initial.exprs()), step.exprs()
	for i, e := range exprs {
		common, err := builtin.CommonType("UNION", typesOf([]plan.Expr{initial.columns[i].expr, e}))
		b.check(at, err)
		if common != wanted[i] {
			b.failWithHint(at, pgerrcode.DatatypeMismatch, "Cast the output of the non-recursive term to the correct type.",
				"recursive query %q column %d has type %s in non-recursive term but type %s overall", c.node.Ctename, i+1, wanted[i], common)
		}
	}
	recursion := &plan.Recursion{
		ID: previous.id, All: node.All, Columns: plan.Map(wanted, b.newColumn),
		Initial: initial.node, Step: b.withExprs(step, b.coerceAll(at, exprs, wanted)).node,
	}
	b.checkLinear(c, recursion, previous.deepestUse > b.withDepth)
	r := named(recursion, plan.Map(initial.columns, func(c column) string { return c.name }))
	if node.WithClause != nil {
		r.node = outer.materialize(r.node)
	}
	return r, true
}

// checkLinear checks that a step gives the same rows from those of one turn as it would from all.
// PostgreSQL checks only the text, so it allows more of a step that reads them through a WITH of its own.
func (b *binder) checkLinear(c *cte, n *plan.Recursion, throughWith bool) {
	isPrevious := func(node plan.Node) bool {
		scan, ok := node.(*plan.WithScan)
		return ok && scan.ID == n.ID
	}
	var reaches func(plan.Node) bool
	reaches = func(node plan.Node) bool {
		inputs := plan.Inputs(node)
		switch node := node.(type) {
		case *plan.Aggregate:
			if len(node.Calls) > 0 {
				return false
			}
		case *plan.Join:
			if node.Kind == plan.FullJoin {
				return false
			}
			if node.Kind == plan.LeftJoin {
				inputs = []plan.Node{node.Left}
			}
		case *plan.SetOp:
			if node.Kind != plan.Union && node.All {
				return false
			}
			if node.Kind == plan.Except {
				inputs = []plan.Node{node.Left}
			}
		}
		return isPrevious(node) || slices.ContainsFunc(inputs, reaches)
	}
	references := 0
	plan.Visitor{Node: func(node plan.Node) {
		if isPrevious(node) {
			references++
		}
	}}.WalkNode(n.Step)
	switch {
	case references == 1 && reaches(n.Step):
	case throughWith:
		b.refuse(c.node.Location, "using the recursive query %q through WITH, other than once and in a plain or inner join,", c.node.Ctename)
	default:
		b.fail(c.node.Location, pgerrcode.InvalidRecursion,
			"recursive reference to query %q must appear once, and not within a subquery, an outer join, EXCEPT or an aggregate", c.node.Ctename)
	}
}
