package bind

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
)

// The binder binds a piece of syntax anew wherever the plan needs it: a view or a CTE at each use,
// FROM for each grouping set, the operand of BETWEEN for each bound. If it can drift, its copies
// must not be computed apart. So each becomes a plan.With, and all of them get one id.
// The exception is plan.BucketSums, which are made not to drift.

// sharedKey tells apart the queries that give the same rows throughout a statement.
type sharedKey struct {
	syntax *pg.SelectStmt
	// reads lists the Withs around the query that it reads.
	reads string
}

// withID returns the id of a With for a query, and whether that is Fixed. One that is apart gets a new id.
func (b *binder) withID(syntax *pg.SelectStmt, definition plan.Node, apart bool) (id int, fixed bool) {
	traits := plan.NodeTraits(definition)
	key, fixed := sharedKey{syntax, fmt.Sprint(traits.Withs)}, traits.Closed()
	if id := b.sharedIDs[key]; id > 0 && fixed && !apart {
		return id, true
	}
	b.withs++
	if fixed && !apart {
		b.sharedIDs[key] = b.withs
	}
	return b.withs, fixed
}

// originKey names the nth of the plan.BucketSums in a query.
type originKey struct {
	syntax *pg.SelectStmt
	nth    int
}

// noteOrigins lets the optimizer find the calls that the bindings of one query have in common.
func (b *binder) noteOrigins(syntax *pg.SelectStmt, bound plan.Node) {
	key := originKey{syntax: syntax}
	plan.Visitor{Node: func(n plan.Node) {
		for _, call := range plan.BucketSums(n) {
			if key.nth++; b.origins[key] == 0 {
				b.origins[key] = len(b.origins) + 1
			}
			call.Origin = cmp.Or(call.Origin, b.origins[key])
		}
	}}.WalkNode(bound)
}

// innerQuery binds a view, or a query in FROM or in an expression.
func (b *binder) innerQuery(node *pg.SelectStmt, outer *scope) relation {
	volatile := b.volatile
	r := b.finish(b.query(node, outer))
	if b.noteOrigins(node, r.node); b.volatile > volatile {
		return r
	}
	return b.shared(node, r)
}

// shared makes all the bindings of a query give the same rows.
func (b *binder) shared(node *pg.SelectStmt, r relation) relation {
	if plan.UsesAgree(r.node) {
		return r
	}
	id, fixed := b.withID(node, r.node, false)
	if !fixed {
		return r
	}
	return b.inFixedWith(id, r)
}

// inFixedWith returns r as the scan of a With that runs once.
func (b *binder) inFixedWith(id int, r relation) relation {
	scan := &plan.WithScan{ID: id, Fixed: true, Columns: b.columnsFor(r.exprs())}
	shared := relation{&plan.With{ID: id, Fixed: true, Definition: r.node, Body: scan}, slices.Clone(r.columns)}
	for i, c := range scan.Columns {
		shared.columns[i].expr = c
	}
	return shared
}

const volatileOperand = "a volatile function as the operand of %s"

// refuseVolatile is for operands that the plan may not compute exactly once for each row.
func (b *binder) refuseVolatile(at int32, construct string, operands ...plan.Expr) {
	if b.volatile > 0 && plan.ExprTraits(operands...).Volatile {
		b.refuse(at, volatileOperand, construct)
	}
}

// operand is an expression that a construct uses several times, and computes once.
type operand struct {
	syntax *pg.Node
	plan.Projection
}

// repeated binds an operand that the plan holds more than once, within withOperands. Each copy is bound
// anew, so that subqueries get their own columns and the plan's true size is counted.
func (b *binder) repeated(construct string, node *pg.Node, s *scope) plan.Expr {
	if i := slices.IndexFunc(b.operands, func(o operand) bool { return o.syntax == node }); i >= 0 {
		return b.operands[i].Column()
	}
	volatile, relations := b.volatile, b.relations
	e := b.expr(node, s)
	if b.volatile > volatile {
		b.refuse(parse.Location(node), volatileOperand, construct)
	}
	if b.relations == relations || plan.ExprDrift(e) < plan.RowsDrift {
		return e
	}
	b.operands = append(b.operands, operand{node, b.project(e)})
	return b.operands[len(b.operands)-1].Column()
}

// withOperands binds a construct that may call repeated. If an operand is to be computed once, the
// construct becomes a subquery over a row that holds it.
func (b *binder) withOperands(bind func() plan.Expr) plan.Expr {
	outer := b.operands
	b.operands = nil
	e := bind()
	own := b.operands
	b.operands = outer
	if own == nil {
		return e
	}
	row := &plan.Project{Input: oneRow(), Columns: plan.Map(own, func(o operand) plan.Projection { return o.Projection })}
	return &plan.Subquery{Kind: plan.ScalarSubquery, Input: &plan.Project{Input: row, Columns: []plan.Projection{b.project(e)}}, Type: e.ResultType()}
}
