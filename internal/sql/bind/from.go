package bind

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// source is FROM, or a part of it.
type source struct {
	namespace
	node plan.Node
}

// fromClause joins a list of items to first, which may be nil. Here and below, s is
// the query's scope with the names that a lateral item could use.
func (b *binder) fromClause(nodes []*pg.Node, first *source, s *scope) source {
	if first == nil && len(nodes) == 0 {
		return source{node: oneRow()}
	}
	if first == nil {
		item := b.fromItem(nodes[0], s)
		first, nodes = &item, nodes[1:]
	}
	left := *first
	for _, node := range nodes {
		right, lateral := b.rightSide(node, left, s)
		left = source{left.join(right.namespace), &plan.Join{Left: left.node, Right: right.node, Lateral: lateral}}
	}
	return left
}

func oneRow() plan.Node { return &plan.Values{Rows: [][]plan.Expr{{}}} }

// rightSide binds the right side of a join, and reports whether it uses the left.
func (b *binder) rightSide(node *pg.Node, left source, s *scope) (right source, lateral bool) {
	mark := len(b.references)
	right = b.fromItem(node, &scope{namespace: s.join(left.namespace), parent: s.parent, level: s.level})
	for _, it := range right.items {
		if it.name != "" && slices.ContainsFunc(left.items, func(other item) bool { return other.name == it.name }) {
			b.fail(nowhere, pgerrcode.DuplicateAlias, "table name %q specified more than once", it.name)
		}
	}
	return right, len(b.references) > mark && b.usedSince(mark, left.node.Output())
}

func (b *binder) fromItem(node *pg.Node, s *scope) source {
	b.relations++
	if b.relations > maxRelations {
		b.failTooManyRelations()
	}
	switch n := node.Node.(type) {
	case *pg.Node_RangeVar:
		return b.newSource(b.namedRelation(n.RangeVar, s), n.RangeVar.Relname, n.RangeVar.Alias, s.level)
	case *pg.Node_RangeSubselect:
		visible := s.parent
		if n.RangeSubselect.Lateral {
			visible = s.in(clause{name: "FROM clause of their own query level"})
		}
		return b.newSource(b.innerQuery(n.RangeSubselect.Subquery.GetSelectStmt(), visible), "", n.RangeSubselect.Alias, s.level)
	case *pg.Node_RangeFunction:
		r, name := b.functionInFrom(n.RangeFunction, s.in(dataClause("functions in FROM")))
		return b.newSource(r, name, n.RangeFunction.Alias, s.level)
	case *pg.Node_JoinExpr:
		return b.joinExpr(n.JoinExpr, s)
	default:
		b.refuse(parse.Location(node), "%s", parse.Describe(node))
		return source{}
	}
}

// newSource makes a relation's columns visible in a level.
func (b *binder) newSource(r relation, name string, alias *pg.Alias, l *level) source {
	l.items++
	b.checkCount(nowhere, l.items, "items in FROM")
	name = cmp.Or(alias.GetAliasname(), name)
	columns := b.rename(nowhere, "table", name, r.columns, alias.GetColnames())
	for _, output := range r.node.Output() {
		b.columns[output.ID].level = l
	}
	for _, c := range columns {
		if own, ok := c.expr.(plan.Column); ok {
			b.columns[own.ID].name = cmp.Or(name, "unnamed_subquery") + "." + c.name
		}
	}
	it := item{name: name, columns: columns}
	if scan, ok := r.node.(*plan.Scan); ok {
		it.key = b.columns[scan.Columns[0].ID].key
	}
	return source{namespace{[]item{it}, columns}, r.node}
}

func (b *binder) namedRelation(node *pg.RangeVar, s *scope) relation {
	if c := s.cte(node.Relname); c != nil && node.Schemaname == "" {
		return b.useCTE(c)
	}
	schema, name := b.relationSchema(node), node.Relname
	if view := system.LookupView(name); view != nil && system.Holds(schema, name) {
		b.require(view.Role, NeedsNothing)
		if !view.NamesNoPlant {
			b.require(catalog.EveryPlant, NeedsNothing)
		}
		if !view.ServesRepair {
			b.require(view.Role, NeedsData)
		}
		return b.virtual(system.Schema, name, view.Columns)
	}
	if table := pgcatalog.Lookup(schema, name); table != nil {
		return b.systemTable(table)
	}
	b.require(catalog.AnyRole, NeedsData)
	var r relation
	switch table, view := b.catalog.Tables[name], b.catalog.Views[name]; {
	case schema != pgcatalog.PublicSchema || table == nil && view == nil:
		b.failUndefinedTable(node)
	case table != nil:
		r = b.scan(table)
	case view.IsRefreshed():
		r = b.refreshedView(view)
	default:
		r = b.guardedView(view)
	}
	if width, limited := b.widths[name]; limited {
		r.columns = r.columns[:min(len(r.columns), width)]
	}
	if !b.stored {
		b.uses[name] = len(r.columns)
	}
	if b.onUse != nil {
		b.onUse(node, r.columns)
	}
	return r
}

func (b *binder) failUndefinedTable(node *pg.RangeVar) {
	name := writtenName(node)
	if strings.HasPrefix(strings.TrimPrefix(name, pgcatalog.SystemSchema+"."), "pg_") || node.Schemaname == pgcatalog.InformationSchema {
		b.refuse(node.Location, "the system table %q", name)
	}
	if b.catalog != nil && b.catalog.SequenceOwner(node.Relname) != nil {
		b.refuse(node.Location, "using the sequence %q as a table", node.Relname)
	}
	b.check(node.Location, errUndefinedTable(b.catalog, node))
}

func (b *binder) newColumns(definitions []catalog.Column) []plan.Column {
	return plan.Map(definitions, func(c catalog.Column) plan.Column { return b.newColumn(c.Type) })
}

// visibleColumns names the columns that hold a table's rows.
func visibleColumns(definitions []catalog.Column, columns []plan.Column) (visible []column) {
	for i, definition := range definitions {
		if !definition.Hidden {
			visible = append(visible, column{name: definition.Name, expr: columns[i]})
		}
	}
	return visible
}

func (b *binder) systemTable(table *pgcatalog.Table) relation {
	b.require(catalog.AnyRole, needsOfShowing(table.IsFixed))
	return b.virtual(table.Schema, table.Name, table.Columns)
}

func (b *binder) virtual(schema, name string, definitions []catalog.Column) relation {
	b.statement.ShowsDefinitions = b.statement.ShowsDefinitions || schema != system.Schema
	node := &plan.Virtual{Name: schema + "." + name, Columns: b.newColumns(definitions)}
	return relation{node, visibleColumns(definitions, node.Columns)}
}

func (b *binder) scan(table *catalog.Table) relation {
	b.require(b.catalog.RoleFor(catalog.Select, table), NeedsData)
	if table.Kind == catalog.GlobalTable && b.catalog != nil {
		b.statement.SmallReads = append(b.statement.SmallReads, catalog.SmallRead{Table: table, Through: b.guardedViews()})
	}
	node := &plan.Scan{Table: table, Columns: b.newColumns(table.Columns)}
	key := plan.Map(table.PrimaryKey, func(position int) plan.Column { return node.Columns[position] })
	// Line protocol ignores the modifiers of a table of readings and of its companions. The engine's own queries have no catalog.
	constrained := table.Kind != catalog.SeriesTable && b.catalog != nil && b.catalog.Owner(table) == nil
	for i, c := range node.Columns {
		b.columns[c.ID].key = key
		if constrained {
			b.columns[c.ID].modifiers = table.Columns[i].Modifiers
		}
	}
	return relation{node, visibleColumns(table.Columns, node.Columns)}
}

func (b *binder) expandView(view *catalog.View) (r relation) {
	if slices.Contains(b.views, view.Name) {
		b.fail(nowhere, pgerrcode.InvalidObjectDefinition, "infinite recursion detected in rules for relation %q", view.Name)
	}
	b.views = append(b.views, view.Name)
	b.inStored(view.Query, view.Uses, func(tree *pg.Node) { r = b.innerQuery(tree.GetSelectStmt(), nil) })
	b.views = b.views[:len(b.views)-1]
	if len(r.columns) < len(view.Columns) {
		b.fail(nowhere, pgerrcode.InvalidObjectDefinition, "the query of view %q no longer has all its columns", view.Name)
	}
	return named(r.node, plan.Map(view.Columns, func(c catalog.Column) string { return c.Name }))
}

// functionInFrom also returns the name that the item has without an alias.
func (b *binder) functionInFrom(node *pg.RangeFunction, s *scope) (r relation, name string) {
	expr := node.Functions[0].GetList().Items[0]
	at, call := parse.Location(expr), expr.GetFuncCall()
	if node.IsRowsfrom || len(node.Coldeflist) > 0 {
		b.refuse(at, "ROWS FROM or a column definition list")
	}
	name, _ = columnName(expr)
	if b.isFeedCall(at, call) {
		if node.Ordinality {
			b.refuse(at, "shoal.changes WITH ORDINALITY")
		}
		return b.changes(at, call), name
	}
	if table := pgcatalog.Lookup("", name); table != nil && call != nil && len(call.Args) == 0 && !node.Ordinality {
		// PostgreSQL has a function of the same name behind some system views.
		return b.systemTable(table), name
	}
	var scans []*plan.FunctionScan
	var scalar plan.Expr
	if name == "unnest" && len(call.GetArgs()) > 1 {
		b.checkCount(at, len(call.Args), "arrays in unnest")
		scans = plan.Map(call.Args, func(array *pg.Node) *plan.FunctionScan {
			f, args := b.resolveCall(&pg.FuncCall{Funcname: call.Funcname, Args: []*pg.Node{array}, Location: at}, s)
			if f.Fields != nil {
				b.refuse(at, "unnest of a timevector beside other arguments")
			}
			return b.functionScan(at, f, args)
		})
	} else {
		s.level.clause.sets, s.level.fromCall = true, call
		scalar = b.known(b.expr(expr, s))
		scans, s.level.sets = s.level.sets, nil
		if len(scans) > 1 || len(scans) == 1 && scalar != plan.Expr(scans[0].Columns[0]) {
			b.fail(at, pgerrcode.FeatureNotSupported, "set-returning functions must appear at top level of FROM")
		}
	}
	var number plan.Expr
	switch {
	case len(scans) == 0:
		number = plan.Const{Value: types.NewInt(1), Type: types.Int8}
		r = relation{oneRow(), []column{{name: name, expr: scalar}}}
	case len(scans) == 1 && !node.Ordinality:
		r.node = scans[0]
	default:
		r.node, number = b.zip(scans)
	}
	for _, scan := range scans {
		r.columns = append(r.columns, column{name: name, expr: scan.Columns[0]})
	}
	if len(r.columns) == 1 && node.Alias != nil {
		r.columns[0].name = node.Alias.Aliasname
	}
	if len(scans) == 1 {
		r.columns[0].name = cmp.Or(scans[0].Func.ResultName, r.columns[0].name)
	}
	if len(scans) == 1 && scans[0].Func.Fields != nil {
		r.columns = b.recordColumns(at, scans[0])
	}
	if node.Ordinality {
		r.columns = append(r.columns, column{name: "ordinality", expr: number})
	}
	return b.finish(r), name
}

func (b *binder) recordColumns(at int32, scan *plan.FunctionScan) (columns []column) {
	for i, field := range scan.Func.Fields {
		position := plan.Const{Value: types.NewInt(int64(i + 1)), Type: types.Int4}
		columns = append(columns, column{name: field.Name, expr: b.call(at, builtin.FieldName(field.Type), scan.Columns[0], position)})
	}
	return columns
}

func (b *binder) joinExpr(node *pg.JoinExpr, s *scope) source {
	left := b.fromItem(node.Larg, s)
	right, lateral := b.rightSide(node.Rarg, left, s)
	join := &plan.Join{Left: left.node, Right: right.node, Lateral: lateral}
	switch node.Jointype {
	case pg.JoinType_JOIN_LEFT:
		join.Kind = plan.LeftJoin
	case pg.JoinType_JOIN_RIGHT:
		join.Kind, join.Left, join.Right = plan.LeftJoin, right.node, left.node
	case pg.JoinType_JOIN_FULL:
		join.Kind = plan.FullJoin
	default:
	}
	if lateral && (node.Jointype == pg.JoinType_JOIN_RIGHT || node.Jointype == pg.JoinType_JOIN_FULL) {
		b.fail(nowhere, pgerrcode.InvalidColumnReference, "the combining JOIN type must be INNER or LEFT for a LATERAL reference")
	}
	joined := source{left.join(right.namespace), join}
	if using := usingNames(node, left, right); len(using) > 0 {
		joined.columns, join.On = b.joinUsing(node.Jointype, using, left.columns, right.columns)
		if alias := node.JoinUsingAlias; alias != nil {
			if slices.ContainsFunc(joined.items, func(it item) bool { return it.name == alias.Aliasname }) {
				b.fail(nowhere, pgerrcode.DuplicateAlias, "table name %q specified more than once", alias.Aliasname)
			}
			joined.items = append(joined.items, item{name: alias.Aliasname, columns: joined.columns[:len(using)]})
		}
	} else if node.Quals != nil {
		on := &scope{namespace: joined.namespace, parent: s.parent, level: s.level}
		join.On = b.argument("JOIN/ON", node.Quals, on.in(conditionClause("JOIN conditions")), types.Bool)
	}
	if node.Alias != nil {
		// Names that go by position rely on their columns.
		for _, c := range joined.columns[:min(len(joined.columns), len(node.Alias.Colnames))] {
			b.use(nowhere, c.expr)
		}
		return b.newSource(relation{join, joined.columns}, "", node.Alias, s.level)
	}
	return joined
}

func usingNames(node *pg.JoinExpr, left, right source) []string {
	names := parse.Names(node.UsingClause)
	if node.IsNatural {
		for _, c := range left.columns {
			if slices.ContainsFunc(right.columns, func(other column) bool { return other.name == c.name }) {
				names = append(names, c.name)
			}
		}
	}
	return names
}

// joinUsing returns the columns and the condition of a join on equally named columns.
func (b *binder) joinUsing(kind pg.JoinType, names []string, left, right []column) (columns []column, on plan.Expr) {
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			b.fail(nowhere, pgerrcode.DuplicateColumn, "column name %q appears more than once in USING clause", name)
		}
		find := func(side string, columns []column) plan.Expr {
			c, found := b.findColumn(nowhere, columns, name)
			if !found {
				b.fail(nowhere, pgerrcode.UndefinedColumn, "column %q specified in USING clause does not exist in %s table", name, side)
			}
			return b.use(nowhere, c.expr)
		}
		pair := []plan.Expr{find("left", left), find("right", right)}
		unified := b.unify("JOIN/USING", pair, nil)
		on = plan.Conjoin(on, b.operator(nowhere, "=", pair...))
		merged := unified[0]
		switch kind {
		case pg.JoinType_JOIN_RIGHT:
			merged = unified[1]
		case pg.JoinType_JOIN_FULL:
			merged = &plan.Coalesce{Args: unified}
		default:
		}
		columns = append(columns, column{name: name, expr: merged})
	}
	others := slices.DeleteFunc(slices.Concat(left, right), func(c column) bool { return slices.Contains(names, c.name) })
	return append(columns, others...), on
}
