package bind

import (
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// column is a name for a value.
type column struct {
	name string
	expr plan.Expr
	// source is the item of the select list that the column came from, if any.
	source *pg.Node
}

// item is a table, subquery or function in FROM, under the name that qualifies
// its columns.
type item struct {
	name    string
	columns []column
	// key is set for a stored table.
	key []plan.Column
}

// namespace is the names that FROM, or a part of it, makes visible.
type namespace struct {
	items []item
	// columns are those that need no qualifier, in the order of SELECT *.
	columns []column
}

func (n namespace) join(other namespace) namespace {
	return namespace{slices.Concat(n.items, other.items), slices.Concat(n.columns, other.columns)}
}

// scope is where names are looked up. One without a level holds only CTEs.
type scope struct {
	namespace
	parent *scope
	level  *level
	ctes   []*cte
}

// level is what one SELECT collects while its expressions are bound.
type level struct {
	// fromCall is the function that an item of FROM consists of.
	fromCall *pg.FuncCall
	clause   clause
	// hasSets says that GROUP BY has ROLLUP, CUBE or GROUPING SETS.
	hasSets bool
	// items counts those of FROM.
	items         int
	aggregates    []plan.AggregateCall
	groupingCalls []groupingCall
	// windowDefinitions is the WINDOW clause.
	windowDefinitions []*pg.WindowDef
	windows           []*plan.Window
	// sets are the set-returning functions of the select list.
	sets    []*plan.FunctionScan
	gapFill *gapFill
	fills   []fill
}

// clause says what expressions may hold at one place in a statement.
type clause struct {
	name                      string
	aggregates, windows, sets bool
	// lifts is set where expressions are never matched with others, and the optimizer
	// needs no constants.
	lifts bool
	// holdsData is set where equal literals are equal by chance.
	holdsData bool
}

func listClause(name string) clause {
	return clause{name: name, aggregates: true, windows: true, sets: true}
}

func conditionClause(name string) clause { return clause{name: name, lifts: true} }

func dataClause(name string) clause { return clause{name: name, lifts: true, holdsData: true} }

// newScope starts a query level.
func newScope(parent *scope, names namespace, c clause) *scope {
	return &scope{namespace: names, parent: parent, level: &level{clause: c}}
}

// in moves on to another clause.
func (s *scope) in(c clause) *scope {
	s.level.clause = c
	return s
}

// columnInfo is what is known of a column that FROM provides.
type columnInfo struct {
	level *level
	name  string
	// key is the primary key of the column's table, if it is of one.
	key []plan.Column
	// modifiers are those of the table's column that it repeats, if its values are sure to fit them.
	modifiers []int64
	// at is the first use of the column that would have to be grouped, or an aggregate's call.
	at int32
}

func (b *binder) newColumn(t types.Type) plan.Column {
	b.step()
	b.columns = append(b.columns, columnInfo{at: nowhere})
	return plan.Column{ID: plan.ColumnID(len(b.columns) - 1), Type: t}
}

func (b *binder) project(e plan.Expr) plan.Projection {
	id := b.newColumn(e.ResultType()).ID
	b.columns[id].modifiers = b.modifiersOf(e)
	return plan.Projection{ID: id, Expr: e}
}

func (b *binder) modifiersOf(e plan.Expr) []int64 {
	if c, ok := e.(plan.Column); ok {
		return b.columns[c.ID].modifiers
	}
	return nil
}

// columnsFor returns a new column for the values of each expression.
func (b *binder) columnsFor(exprs []plan.Expr) []plan.Column {
	return plan.Map(typesOf(exprs), b.newColumn)
}

func passThrough(columns []plan.Column) []plan.Projection {
	return plan.Map(columns, func(c plan.Column) plan.Projection { return plan.Projection{ID: c.ID, Expr: c} })
}

// use records a reference to the columns behind a name.
func (b *binder) use(at int32, e plan.Expr) plan.Expr {
	b.step()
	if c, ok := e.(plan.Column); ok {
		b.references = append(b.references, c.ID)
		if info := &b.columns[c.ID]; info.at == nowhere && info.level != nil && info.level.clause.aggregates {
			info.at = at
		}
		return e
	}
	return plan.Rewriter{Expr: func(operand plan.Expr) plan.Expr { return b.use(at, operand) }}.InExpr(e)
}

// usedSince reports whether any of columns was used after the given number of references.
func (b *binder) usedSince(mark int, columns []plan.Column) bool {
	return slices.ContainsFunc(b.references[mark:], func(id plan.ColumnID) bool {
		return slices.ContainsFunc(columns, func(c plan.Column) bool { return c.ID == id })
	})
}

func (b *binder) columnReference(node *pg.ColumnRef, s *scope) plan.Expr {
	names := parse.Names(node.Fields)
	name := names[len(names)-1]
	if name == "" {
		b.refuse(node.Location, "a reference to a whole row")
	}
	if len(names) > 1 {
		found, ok := b.findColumn(node.Location, b.findItem(node, s).columns, name)
		if !ok {
			b.fail(node.Location, pgerrcode.UndefinedColumn, "column %s.%s does not exist", names[len(names)-2], name)
		}
		return b.use(node.Location, found.expr)
	}
	for outer := s; outer != nil; outer = outer.parent {
		if found, ok := b.findColumn(node.Location, outer.columns, name); ok {
			return b.use(node.Location, found.expr)
		}
	}
	if _, ok := s.item(name); ok {
		b.refuse(node.Location, "a reference to a whole row")
	}
	b.fail(node.Location, pgerrcode.UndefinedColumn, "column %q does not exist", name)
	return nil
}

func (b *binder) findColumn(at int32, columns []column, name string) (column, bool) {
	named := func(c column) bool { return c.name == name }
	i := slices.IndexFunc(columns, named)
	if i < 0 {
		return column{}, false
	}
	if slices.ContainsFunc(columns[i+1:], named) {
		b.fail(at, pgerrcode.AmbiguousColumn, "column reference %q is ambiguous", name)
	}
	return columns[i], true
}

func (s *scope) item(name string) (item, bool) {
	for ; s != nil; s = s.parent {
		if i := slices.IndexFunc(s.items, func(it item) bool { return it.name == name }); i >= 0 {
			return s.items[i], true
		}
	}
	return item{}, false
}

// findItem returns the item that qualifies a column reference.
func (b *binder) findItem(node *pg.ColumnRef, s *scope) item {
	names := parse.Names(node.Fields)
	if len(names) > 4 {
		b.fail(node.Location, pgerrcode.SyntaxError, "improper qualified name (too many dotted names): %s", strings.Join(names, "."))
	}
	b.checkDatabase(node.Location, names[:len(names)-1]...)
	name := names[len(names)-2]
	found, ok := s.item(name)
	if !ok || len(names) > 2 && !pgcatalog.IsSchema(names[len(names)-3]) {
		b.fail(node.Location, pgerrcode.UndefinedTable, "missing FROM-clause entry for table %q", name)
	}
	return found
}

// same reports whether two parts of a plan are written alike.
func same[T any](a, b T) bool { return reflect.DeepEqual(a, b) }
