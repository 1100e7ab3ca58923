package bind

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// relation is a query's plan and result. Until it is finished, node may have more
// columns than the result, and a result column may be pending.
type relation struct {
	node    plan.Node
	columns []column
}

func (r relation) exprs() []plan.Expr {
	return plan.Map(r.columns, func(c column) plan.Expr { return c.expr })
}

// finish makes node's output exactly the result.
func (b *binder) finish(r relation) relation { return b.withExprs(r, plan.Map(r.exprs(), b.known)) }

// withExprs is finish with the result's columns computed in another way.
func (b *binder) withExprs(r relation, exprs []plan.Expr) relation {
	if !slices.EqualFunc(exprs, r.node.Output(), func(e plan.Expr, c plan.Column) bool { return e == plan.Expr(c) }) {
		r.node = &plan.Project{Input: r.node, Columns: plan.Map(exprs, b.project)}
	}
	r.columns = slices.Clone(r.columns)
	for i, output := range r.node.Output() {
		r.columns[i].expr = output
	}
	return r
}

func (b *binder) query(node *pg.SelectStmt, outer *scope) relation {
	switch {
	case node.IntoClause != nil:
		b.refuse(nowhere, "SELECT INTO")
	case len(node.LockingClause) > 0 && (node != b.outermost || node.Op != pg.SetOperation_SETOP_NONE || len(node.ValuesLists) > 0):
		b.refuse(nowhere, "FOR UPDATE or FOR SHARE anywhere but in a plain, outermost SELECT")
	}
	b.relations++
	if b.relations > maxRelations {
		b.failTooManyRelations()
	}
	outer = b.with(node.WithClause, outer)
	var r relation
	switch {
	case node.Op != pg.SetOperation_SETOP_NONE:
		r = b.sortResult(b.setOperation(node, outer), node, outer)
	case len(node.ValuesLists) > 0:
		r = b.sortResult(b.values(node.ValuesLists, outer), node, outer)
	default:
		r = b.selectQuery(node, outer)
	}
	if node.WithClause != nil {
		r.node = outer.materialize(r.node)
	}
	return r
}

func (b *binder) failTooManyRelations() {
	b.fail(nowhere, sqlstate.PastLimit, "statement is too complex: it expands to more than %d tables and subqueries", maxRelations)
}

func (b *binder) failTooManyColumns(at int32) {
	b.fail(at, pgerrcode.TooManyColumns, "a table or list can have at most %d columns", maxColumns)
}

// cte is one query of WITH.
type cte struct {
	// deepestUse is the greatest binder.withDepth at which it has been used.
	deepestUse int
	node       *pg.CommonTableExpr
	// scope is where it was defined.
	scope *scope
	// first is its first binding, which its first use takes.
	first relation
	used  bool
	// id is set if it is volatile or can drift, and so is computed once for all its uses.
	id    int
	fixed bool
	// recursive is set within WITH RECURSIVE. An unfinished query is one that cannot be used yet,
	// because it is the very one being bound (own) or comes after that.
	recursive, unfinished, own bool
}

// with returns the scope in which an optional WITH clause's queries are visible.
func (b *binder) with(node *pg.WithClause, outer *scope) *scope {
	if node == nil {
		return outer
	}
	var ctes []*cte
	for i, definition := range node.Ctes {
		c := &cte{node: definition.GetCommonTableExpr(), scope: &scope{parent: outer, ctes: slices.Clip(ctes)}, recursive: node.Recursive}
		if c.recursive {
			c.scope = recursiveScope(c.scope, node.Ctes[i:])
		}
		if c.node.Ctequery.GetSelectStmt() == nil {
			b.refuse(c.node.Location, "%s in WITH", parse.Describe(c.node.Ctequery))
		}
		if slices.ContainsFunc(ctes, func(other *cte) bool { return other.node.Ctename == c.node.Ctename }) {
			b.fail(c.node.Location, pgerrcode.DuplicateAlias, "WITH query name %q specified more than once", c.node.Ctename)
		}
		volatile := b.volatile
		c.first = b.bindCTE(c)
		if c.node.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways {
			// As with OFFSET 0, no condition from outside is tested within it.
			c.first.node = &plan.Limit{Input: c.first.node, Offset: plan.Const{Value: types.NewInt(0), Type: types.Int8}}
		}
		if b.volatile > volatile || c.node.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways ||
			c.node.Ctematerialized != pg.CTEMaterialize_CTEMaterializeNever && !plan.UsesAgree(c.first.node) {
			c.id, c.fixed = b.withID(c.node.Ctequery.GetSelectStmt(), c.first.node, b.volatile > volatile)
		}
		ctes = append(ctes, c)
	}
	return &scope{parent: outer, ctes: ctes}
}

func (b *binder) bindCTE(c *cte) relation {
	b.withDepth++
	defer func() { b.withDepth-- }()
	if c.recursive {
		if r, ok := b.recursiveUnion(c); ok {
			return r
		}
	}
	r := b.finish(b.query(c.node.Ctequery.GetSelectStmt(), c.scope))
	if c.node.Ctematerialized != pg.CTEMaterialize_CTEMaterializeNever {
		b.noteOrigins(c.node.Ctequery.GetSelectStmt(), r.node)
	}
	r.columns = b.rename(c.node.Location, "WITH query", c.node.Ctename, r.columns, c.node.Aliascolnames)
	return r
}

func (s *scope) cte(name string) *cte {
	for ; s != nil; s = s.parent {
		if i := slices.IndexFunc(s.ctes, func(c *cte) bool { return c.node.Ctename == name }); i >= 0 {
			return s.ctes[i]
		}
	}
	return nil
}

func (b *binder) useCTE(c *cte) relation {
	firstUse := !c.used
	c.used, c.deepestUse = true, max(c.deepestUse, b.withDepth)
	switch {
	case c.unfinished:
		b.failUnfinished(c)
	case c.id > 0:
		columns := b.columnsFor(c.first.exprs())
		return named(&plan.WithScan{ID: c.id, Fixed: c.fixed, Columns: columns}, plan.Map(c.first.columns, func(c column) string { return c.name }))
	case firstUse:
		return c.first
	}
	return b.bindCTE(c)
}

// materialize puts the shared queries of a WITH clause's scope around its body.
func (s *scope) materialize(body plan.Node) plan.Node {
	for _, c := range slices.Backward(s.ctes) {
		if c.id > 0 && c.used {
			body = &plan.With{ID: c.id, Fixed: c.fixed, Definition: c.first.node, Body: body}
		}
	}
	return body
}

// named names the leading columns of a node.
func named(node plan.Node, names []string) relation {
	r, output := relation{node: node}, node.Output()
	for i, name := range names {
		r.columns = append(r.columns, column{name: name, expr: output[i]})
	}
	return r
}

// rename applies a list of column aliases.
func (b *binder) rename(at int32, noun, name string, columns []column, aliases []*pg.Node) []column {
	if len(aliases) > len(columns) {
		b.fail(at, pgerrcode.InvalidColumnReference, "%s %q has %d columns available but %d columns specified", noun, name, len(columns), len(aliases))
	}
	columns = slices.Clone(columns)
	for i, alias := range parse.Names(aliases) {
		columns[i].name = alias
	}
	return columns
}

func (b *binder) setOperation(node *pg.SelectStmt, outer *scope) relation {
	name := strings.TrimPrefix(node.Op.String(), "SETOP_")
	left, right := b.query(node.Larg, outer), b.query(node.Rarg, outer)
	if len(left.columns) != len(right.columns) {
		at := nowhere
		if len(right.columns) > 0 {
			at = parse.Location(right.columns[0].source)
		}
		b.fail(at, pgerrcode.SyntaxError, "each %s query must have the same number of columns", name)
	}
	set := &plan.SetOp{Kind: map[string]plan.SetKind{"UNION": plan.Union, "INTERSECT": plan.Intersect, "EXCEPT": plan.Except}[name], All: node.All}
	leftExprs, rightExprs := left.exprs(), right.exprs()
	for i := range leftExprs {
		pair := b.unify(name, []plan.Expr{leftExprs[i], rightExprs[i]}, []*pg.Node{left.columns[i].source, right.columns[i].source})
		leftExprs[i], rightExprs[i] = pair[0], pair[1]
		set.Columns = append(set.Columns, b.newColumn(pair[0].ResultType()))
	}
	set.Left, set.Right = b.withExprs(left, leftExprs).node, b.withExprs(right, rightExprs).node
	return named(set, plan.Map(left.columns, func(c column) string { return c.name }))
}

// valueRows returns the rows of VALUES, which are all of one length.
func (b *binder) valueRows(lists []*pg.Node) [][]*pg.Node {
	return plan.Map(lists, func(list *pg.Node) []*pg.Node {
		row := list.GetList().Items
		if len(row) != len(lists[0].GetList().Items) {
			b.fail(parse.Location(row[0]), pgerrcode.SyntaxError, "VALUES lists must all be the same length")
		}
		if len(row) > maxColumns {
			b.failTooManyColumns(parse.Location(row[0]))
		}
		return row
	})
}

func (b *binder) values(lists []*pg.Node, outer *scope) relation {
	s, nodes := newScope(outer, namespace{}, dataClause("VALUES")), b.valueRows(lists)
	values := &plan.Values{Rows: plan.Map(nodes, func(row []*pg.Node) []plan.Expr { return b.exprs(row, s) })}
	var names []string
	for i := range nodes[0] {
		unified := b.unify("VALUES", plan.Map(values.Rows, func(row []plan.Expr) plan.Expr { return row[i] }),
			plan.Map(nodes, func(row []*pg.Node) *pg.Node { return row[i] }))
		for position, e := range unified {
			values.Rows[position][i] = e
		}
		values.Columns, names = append(values.Columns, b.newColumn(unified[0].ResultType())), append(names, "column"+strconv.Itoa(i+1))
	}
	return named(values, names)
}

// sortResult applies the ORDER BY and LIMIT of a set operation or of VALUES.
func (b *binder) sortResult(r relation, node *pg.SelectStmt, outer *scope) relation {
	s := newScope(outer, namespace{columns: r.columns}, clause{name: "ORDER BY"})
	order := b.sortKeys(node.SortClause, func(key *pg.Node) plan.Expr {
		if i, found := b.findOutput("ORDER BY", key, r.columns); found {
			return r.columns[i].expr
		}
		e := b.known(b.expr(key, s))
		if node.Op != pg.SetOperation_SETOP_NONE {
			b.failWithHint(parse.Location(key), pgerrcode.FeatureNotSupported, "Only result column names can be used, not expressions or functions.",
				"invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
		}
		return e
	})
	r.node = b.sortAndLimit(r.node, order, node, newScope(outer, namespace{}, clause{}))
	return r
}

func (b *binder) sortKeys(nodes []*pg.Node, bindKey func(*pg.Node) plan.Expr) []plan.SortKey {
	var items []*pg.SortBy
	for _, by := range plan.Map(nodes, (*pg.Node).GetSortBy) {
		if by.Node.GetRowExpr() == nil {
			items = append(items, by)
			continue
		}
		// A row orders by its fields. COLLATE changes nothing, but keeps a field from
		// being taken for an output's name or number.
		for _, field := range b.fields(by.Node) {
			plain := &pg.CollateClause{Arg: field, Collname: []*pg.Node{pg.MakeStrNode("default")}}
			items = append(items, &pg.SortBy{
				Node: &pg.Node{Node: &pg.Node_CollateClause{CollateClause: plain}}, SortbyDir: by.SortbyDir, UseOp: by.UseOp,
				SortbyNulls: pg.SortByNulls_SORTBY_NULLS_DEFAULT, Location: by.Location,
			})
		}
	}
	return plan.Map(items, func(by *pg.SortBy) plan.SortKey {
		key := plan.SortKey{Expr: bindKey(by.Node), Descending: by.SortbyDir == pg.SortByDir_SORTBY_DESC}
		if by.SortbyDir == pg.SortByDir_SORTBY_USING {
			symbol := lastName(by.UseOp)
			key.Descending = symbol == ">"
			if symbol != "<" && symbol != ">" {
				b.fail(by.Location, pgerrcode.WrongObjectType, "operator %s is not a valid ordering operator", symbol)
			}
		}
		key.NullsFirst = by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || key.Descending && by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_DEFAULT
		return key
	})
}

func (b *binder) sortAndLimit(input plan.Node, order []plan.SortKey, node *pg.SelectStmt, s *scope) plan.Node {
	if len(order) > 0 {
		input = &plan.Sort{Input: input, Keys: order}
	}
	if node.LimitCount == nil && node.LimitOffset == nil {
		return input
	}
	if node.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		b.refuse(parse.Location(node.LimitCount), "FETCH ... WITH TIES")
	}
	limit := &plan.Limit{Input: input}
	if node.LimitCount != nil {
		limit.Count = b.rowCount("LIMIT", node.LimitCount, s.in(clause{name: "LIMIT"}))
	}
	if node.LimitOffset != nil {
		limit.Offset = b.rowCount("OFFSET", node.LimitOffset, s.in(dataClause("OFFSET")))
	}
	return limit
}

func (b *binder) rowCount(construct string, node *pg.Node, s *scope) plan.Expr {
	count := b.argument(construct, node, s, types.Int8)
	b.checkNoColumns(construct, node, s, count)
	return count
}

// checkNoColumns checks that e, which node was bound to, is the same for all of a level's rows.
func (b *binder) checkNoColumns(construct string, node *pg.Node, s *scope, e plan.Expr) {
	if b.dependsOn(s.level, e) {
		b.fail(parse.Location(node), pgerrcode.InvalidColumnReference, "argument of %s must not contain variables", construct)
	}
}
