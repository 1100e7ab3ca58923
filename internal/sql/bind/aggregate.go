package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

const aggregateClause = "the arguments of an aggregate function"

func (b *binder) aggregateCall(node *pg.FuncCall, f plan.AggregateFunc, s *scope) plan.Expr {
	at, mark, enclosing := node.Location, len(b.references), s.level.clause
	s.in(clause{name: aggregateClause})
	call := plan.AggregateCall{Func: f, Distinct: node.AggDistinct}
	args := b.aggregateArguments(node, f, s)
	direct := slices.Clone(b.references[mark:])
	call.Order = b.sortKeys(node.AggOrder, func(key *pg.Node) plan.Expr { return b.known(b.expr(key, s)) })
	call.Filter = b.condition(node.AggFilter, s.in(clause{name: "FILTER"}))
	s.in(enclosing)

	if f.OrderedSet() {
		args = append(args, plan.Map(call.Order, func(key plan.SortKey) plan.Expr { return key.Expr })...)
	}
	signature, ok := f.Resolve(typesOf(args))
	if !ok {
		b.failUndefinedFunction(at, lastName(node.Funcname), args)
	}
	call.Args = b.coerceAll(at, args, signature.Args)
	owner := b.innermostLevel(b.references[mark:], s)
	if f.OrderedSet() {
		last := len(call.Args) - 1
		call.Order[0].Expr, call.Args = call.Args[last], call.Args[:last]
		if slices.ContainsFunc(direct, func(id plan.ColumnID) bool { return b.columns[id].level == owner }) {
			b.refuse(at, "a column as the direct argument of %s", f)
		}
	}
	if call.Distinct {
		for _, key := range call.Order {
			if !slices.ContainsFunc(call.Args, func(arg plan.Expr) bool { return same(unlabeled(arg), unlabeled(key.Expr)) }) {
				b.fail(at, pgerrcode.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
			}
		}
	}
	return b.addAggregate(at, owner, call, signature.Result)
}

func (b *binder) aggregateArguments(node *pg.FuncCall, f plan.AggregateFunc, s *scope) []plan.Expr {
	at := node.Location
	switch {
	case f.OrderedSet() && !node.AggWithinGroup:
		b.fail(at, pgerrcode.WrongObjectType, "WITHIN GROUP is required for ordered-set aggregate %s", f)
	case !f.OrderedSet() && node.AggWithinGroup:
		b.fail(at, pgerrcode.WrongObjectType, "%s is not an ordered-set aggregate, so it cannot have WITHIN GROUP", f)
	case f.OrderedSet() && (len(node.AggOrder) != 1 || node.AggOrder[0].GetSortBy().Node.GetRowExpr() != nil):
		b.fail(at, pgerrcode.UndefinedFunction, "%s takes one item in WITHIN GROUP", f)
	case f == plan.Count && len(node.Args) == 0 && !node.AggStar:
		b.fail(at, pgerrcode.WrongObjectType, "count(*) must be used to call a parameterless aggregate function")
	case f == plan.Count && len(node.Args) == 1 && node.Args[0].GetRowExpr() != nil:
		return []plan.Expr{b.rowIdentity(node.Args[0], s)}
	case f == plan.Count && len(node.Args) == 1 && !node.AggDistinct:
		if key, ok := b.keyOfWholeRow(node.Args[0].GetColumnRef(), s); ok {
			return []plan.Expr{key}
		}
	}
	return b.exprs(node.Args, s)
}

// keyOfWholeRow returns, for table.*, a column that is NULL only where an outer join
// found no row of the table.
func (b *binder) keyOfWholeRow(node *pg.ColumnRef, s *scope) (plan.Expr, bool) {
	if len(node.GetFields()) < 2 || lastName(node.Fields) != "" {
		return nil, false
	}
	it := b.findItem(node, s)
	if it.key == nil {
		return nil, false
	}
	return b.use(node.Location, it.key[0]), true
}

// rowIdentity returns a value that is equal for two rows exactly when they are not distinct.
func (b *binder) rowIdentity(row *pg.Node, s *scope) plan.Expr {
	at := row.GetRowExpr().Location
	return &plan.Array{Type: types.TextArray, Elems: plan.Map(b.exprs(b.fields(row), s), func(field plan.Expr) plan.Expr {
		field = b.known(field)
		switch field.ResultType().Kind() {
		case types.KindFloat, types.KindNumeric, types.KindInterval, types.KindArray:
			// Equal values of these kinds can print differently.
			b.refuse(at, "counting rows with a field of type %s", field.ResultType())
		default:
		}
		return b.coerce(at, field, types.Text, builtin.Explicit)
	})}
}

// innermostLevel returns the query that an aggregate over the given columns belongs to.
func (b *binder) innermostLevel(references []plan.ColumnID, s *scope) *level {
	for outer := s; outer != nil; outer = outer.parent {
		if outer.level != nil && slices.ContainsFunc(references, func(id plan.ColumnID) bool { return b.columns[id].level == outer.level }) {
			return outer.level
		}
	}
	return s.level
}

func (b *binder) addAggregate(at int32, owner *level, call plan.AggregateCall, result types.Type) plan.Column {
	// An inner aggregate of an enclosing query has left only its column behind.
	ofOwner := func(e plan.Expr) bool {
		i := slices.IndexFunc(owner.aggregates, func(inner plan.AggregateCall) bool { return e == plan.Expr(inner.Result) })
		if i >= 0 {
			at = b.columns[owner.aggregates[i].Result.ID].at
		}
		return i >= 0
	}
	inputs := slices.Concat(call.Args, plan.Conjuncts(call.Filter), plan.Map(call.Order, func(key plan.SortKey) plan.Expr { return key.Expr }))
	if owner.clause.name == aggregateClause || contains(inputs, ofOwner) {
		b.fail(at, pgerrcode.GroupingError, "aggregate function calls cannot be nested")
	}
	if !owner.clause.aggregates {
		b.fail(at, pgerrcode.GroupingError, "aggregate functions are not allowed in %s", owner.clause.name)
	}
	for _, earlier := range owner.aggregates {
		call.Result = earlier.Result
		if same(earlier, call) && !isVolatile(call.Args) {
			return earlier.Result
		}
	}
	if len(owner.aggregates) == maxColumns {
		b.failTooManyColumns(at)
	}
	call.Result = b.newColumn(result)
	b.columns[call.Result.ID].at = at
	owner.aggregates = append(owner.aggregates, call)
	return call.Result
}

func isVolatile(exprs []plan.Expr) bool {
	return contains(exprs, func(e plan.Expr) bool {
		call, ok := e.(*plan.Call)
		return ok && call.Func.Volatility == builtin.Volatile
	})
}

// contains reports whether any part of exprs, or of their subqueries, matches.
func contains(exprs []plan.Expr, matches func(plan.Expr) bool) (found bool) {
	var search plan.Rewriter
	search.Node = func(n plan.Node) plan.Node { return search.InNode(n) }
	search.Expr = func(e plan.Expr) plan.Expr {
		found = found || matches(e)
		if found {
			return e
		}
		return search.InExpr(e)
	}
	plan.Map(exprs, search.Expr)
	return found
}

// grouping rewrites what a query computes from its input rows into what it
// computes from its groups.
type grouping struct {
	plan.Rewriter
	b      *binder
	level  *level
	groups []plan.Projection
}

func (b *binder) newGrouping(l *level, keys []plan.Expr) *grouping {
	g := &grouping{b: b, level: l}
	g.Node = func(n plan.Node) plan.Node { return g.InNode(n) }
	g.Expr = g.rewrite
	for _, key := range keys {
		if _, found := g.find(key); !found {
			g.groups = append(g.groups, b.project(key))
		}
	}
	return g
}

func (g *grouping) find(e plan.Expr) (plan.Column, bool) {
	i := slices.IndexFunc(g.groups, func(group plan.Projection) bool { return same(group.Expr, e) })
	if i < 0 {
		return plan.Column{}, false
	}
	return g.groups[i].Column(), true
}

func (g *grouping) rewrite(e plan.Expr) plan.Expr {
	switch e.(type) {
	case plan.Const, plan.Param, *pending:
		return e
	}
	if group, found := g.find(e); found {
		return group
	}
	c, isColumn := e.(plan.Column)
	if !isColumn {
		return g.InExpr(e)
	}
	info := g.b.columns[c.ID]
	if info.level != g.level {
		return e
	}
	ungrouped := func(part plan.Column) bool {
		_, found := g.find(part)
		return !found
	}
	if len(info.key) == 0 || slices.ContainsFunc(info.key, ungrouped) {
		g.b.fail(info.at, pgerrcode.GroupingError, "column %q must appear in the GROUP BY clause or be used in an aggregate function", info.name)
	}
	// The table's key is grouped, so grouping by this column too changes nothing.
	g.groups = append(g.groups, g.b.project(c))
	return g.groups[len(g.groups)-1].Column()
}
