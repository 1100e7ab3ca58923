package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/feed"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// FeedTable is the plan.Virtual that has the rows of a statement's call of shoal.changes.
const FeedTable = "changes"

const feedFunction = "changes"

// The arguments of shoal.changes that follow the table's name, as they are numbered in Feed.Args.
const (
	FeedAfter = iota
	FeedWait
	FeedPlant
	FeedFollow
)

var feedArguments = [...]catalog.Column{
	FeedAfter: {Name: "after", Type: types.Text}, FeedWait: {Name: "wait", Type: types.Interval},
	FeedPlant: {Name: "plant", Type: types.Text}, FeedFollow: {Name: "follow", Type: types.Bool},
}

// Feed is a statement's call of shoal.changes.
type Feed struct {
	Table *catalog.Table
	// View names the refreshed view whose rows those are, if any. The call does not count in Statement.Refreshed.
	View string
	// Args has one row, with NULL for each argument that is not given.
	Args plan.Node
	// Present takes the place of the statement's query if after is NULL. In it the table's rows come before FeedTable's.
	// It has two more parameters than the query: their position, and their plant or NULL.
	Present plan.Node

	call *pg.FuncCall
	// scans has a read of the table for each use of the call. A WITH query is bound at each of its own.
	scans map[plan.ColumnID]plan.Node
}

func (b *binder) isFeedCall(at int32, call *pg.FuncCall) bool {
	names := parse.Names(call.GetFuncname())
	if len(names) == 0 || names[len(names)-1] != feedFunction {
		return false
	}
	schema := b.functionSchema(at, names)
	return schema == system.Schema || schema == "" && slices.Contains(b.searched(), system.Schema)
}

// changes binds shoal.changes in FROM.
func (b *binder) changes(at int32, call *pg.FuncCall) relation {
	switch f := b.statement.Feed; {
	case b.stored || len(b.views) > 0:
		b.refuse(at, "shoal.changes in a view")
	case f != nil && f.call != call:
		b.refuse(at, "a second call of shoal.changes in one statement")
	case len(call.Args) == 0 || call.Args[0].GetAConst().GetSval() == nil:
		b.failWithHint(at, pgerrcode.InvalidParameterValue, "Write shoal.changes('work_orders', after => $1).",
			"the first argument of shoal.changes must be a table's name in quotes, since that decides its columns")
	}
	others := slices.Clip(b.statement.Refreshed)
	table, stored := b.feedSource(at, call.Args[0].GetAConst().GetSval().Sval)
	b.statement.Refreshed = others
	if b.statement.Feed == nil {
		b.statement.Feed = &Feed{Table: table, Args: b.feedArguments(call.Args[1:]), call: call, scans: map[plan.ColumnID]plan.Node{}}
		if b.catalog.Views[table.Name].IsRefreshed() {
			b.statement.Feed.View = table.Name
		}
	}
	own := []catalog.Column{feed.PositionColumn: {Name: "position", Type: types.Text}, feed.DiffColumn: {Name: "diff", Type: types.Int4}}
	definitions := slices.Concat(own, table.Columns)
	node := &plan.Virtual{Name: FeedTable, Columns: b.newColumns(definitions)}
	b.statement.Feed.scans[node.Columns[0].ID] = stored.node
	columns := visibleColumns(definitions, node.Columns)
	for i, c := range stored.columns {
		columns[feed.OwnColumns+i].name = c.name
	}
	return relation{node, columns}
}

// feedSource binds the relation whose changes are read as a SELECT from it would be, and so needs the same rights.
func (b *binder) feedSource(at int32, written string) (*catalog.Table, relation) {
	names, _ := pgcatalog.SplitIdentifier(written)
	if len(names) == 0 || len(names) > 2 {
		b.fail(at, pgerrcode.InvalidName, "%.80q is not the name of a table", written)
	}
	name := &pg.RangeVar{Relname: names[len(names)-1], Location: at}
	if len(names) == 2 {
		name.Schemaname = names[0]
	}
	r := b.namedRelation(name, newScope(nil, namespace{}, clause{}))
	scan, isTable := r.node.(*plan.Scan)
	switch {
	case !isTable || b.catalog.Tables[name.Relname] == nil && !b.catalog.Views[name.Relname].IsRefreshed():
		b.failWithHint(at, pgerrcode.WrongObjectType, "To follow a query, use CREATE MATERIALIZED VIEW ... WITH (refresh = '1s').", "%q is not a table, and has no changes", name.Relname)
	case scan.Table.Feed.Period == 0:
		b.check(at, feed.ErrNone(scan.Table))
	}
	return scan.Table, r
}

// feedArguments binds them apart from the query, which runs only once they are known.
func (b *binder) feedArguments(args []*pg.Node) plan.Node {
	row := make([]plan.Expr, len(feedArguments))
	for position, arg := range args {
		at := parse.Location(arg)
		if named := arg.GetNamedArgExpr(); named != nil {
			position, arg = slices.IndexFunc(feedArguments[:], func(c catalog.Column) bool { return c.Name == named.Name }), named.Arg
		}
		if position < 0 || position >= len(row) || row[position] != nil {
			b.fail(at, pgerrcode.UndefinedFunction, "shoal.changes takes a table's name, and then after, wait, plant and follow, once each")
		}
		wanted, value := feedArguments[position], b.expr(arg, newScope(nil, namespace{}, dataClause("the arguments of shoal.changes")))
		if t := value.ResultType(); wanted.Type == types.Interval && (t == types.Text || t == types.Varchar) {
			// Drivers send a string as text.
			value = b.coerce(at, value, wanted.Type, builtin.Explicit)
		}
		row[position] = b.assign(at, value, wanted)
	}
	for i, wanted := range feedArguments {
		if row[i] == nil {
			row[i] = plan.Const{Type: wanted.Type}
		}
	}
	return &plan.Values{Columns: b.newColumns(feedArguments[:]), Rows: [][]plan.Expr{row}}
}

// finishFeed makes Feed.Present, once the statement's parameters are known.
func (b *binder) finishFeed() {
	f := b.statement.Feed
	if b.statement.Change != nil {
		b.refuse(f.call.Location, "shoal.changes in a statement that writes")
	}
	first := len(b.statement.Parameters) + len(b.statement.Literals.slots)
	position, plant := plan.Param{Index: first, Type: types.Text}, plan.Param{Index: first + 1, Type: types.Text}
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr { return r.InExpr(e) }
	r.Node = func(n plan.Node) plan.Node {
		last, isVirtual := n.(*plan.Virtual)
		if !isVirtual || last.Name != FeedTable {
			return r.InNode(n)
		}
		stored := f.scans[last.Columns[0].ID]
		if f.Table.IsByPlant() {
			own := b.coerce(nowhere, stored.Output()[f.Table.PrimaryKey[0]], types.Text, builtin.Explicit)
			stored = &plan.Filter{Input: stored, Where: &plan.Or{Args: []plan.Expr{&plan.IsNull{Arg: plant}, &plan.Compare{Op: plan.Equal, Left: own, Right: plant}}}}
		}
		exprs := append([]plan.Expr{feed.PositionColumn: position, feed.DiffColumn: integer(1)}, plan.Map(stored.Output(), func(c plan.Column) plan.Expr { return c })...)
		return &plan.SetOp{
			Kind: plan.Union, All: true, Columns: last.Columns, Left: &plan.Project{Input: stored, Columns: plan.Map(exprs, b.project)},
			Right: &plan.Virtual{Name: FeedTable, Columns: plan.Map(last.Columns, func(c plan.Column) plan.Column { return b.newColumn(c.Type) })},
		}
	}
	f.Present, f.call, f.scans = r.Node(b.statement.Query), nil, nil
}
