// Package bind turns syntax trees into typed plans. It resolves names against a
// catalog, chooses functions, inserts casts and infers the types of parameters,
// all by PostgreSQL's rules and with its errors.
//
// Where a literal's value cannot matter to the plan, the binder lifts it into a
// parameter. Every other literal is pinned. A Statement is right for any text of
// the same shape that Literals.Fit accepts, and for no other.
//
// Binding depends on nothing but the text, its search path, the declared parameter types and the
// catalog. Its results are immutable, and any goroutine may use them.
package bind

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	maxParameters = 65535
	maxColumns    = 1600
	// maxSteps bounds a plan's size, which views and CTEs can make exponential in
	// that of its text.
	maxSteps = 1_000_000
	// maxRelations bounds the tables, subqueries and functions that a plan reads.
	maxRelations = 2000
	// maxPerQuery bounds one query's FROM items, its windows and its set-returning
	// functions, because planning compares each with all the others.
	maxPerQuery = 64
)

// Statement is a bound query, INSERT, UPDATE or DELETE.
type Statement struct {
	// Parameters are the types of $1, $2 and so on. In the plan, the lifted literals
	// follow them.
	Parameters []types.Type
	Literals   Literals
	// Query gives the result, unless there is a Change, which then says what it gives.
	Query  plan.Node
	Change *Change
	// Unfilled names a view that the statement reads, and that has not been refreshed yet.
	Unfilled string
	// Refreshed names the refreshed views that it reads, also through others.
	Refreshed []string
	// Feed is set if Query calls shoal.changes.
	Feed *Feed
	// Locked has the tables of FOR UPDATE. In Query, a whole row of each follows the result's columns.
	Locked []*catalog.Table
	// Result is nil if the statement returns no rows.
	Result []catalog.Column
	// Role is the weakest that may run the statement.
	Role  catalog.Role
	Needs Needs
	// SmallReads are what someone who is limited to plants needs grants for.
	SmallReads []catalog.SmallRead
	// ShowsDefinitions is set if it reads a table of pg_catalog or information_schema, or calls a function that may look a name up.
	ShowsDefinitions bool
	// ReadsTime is set if the result may depend on the present time.
	ReadsTime bool
	// Relations names the tables and views that the statement itself names.
	Relations []string
	// Size counts the plan's expressions and columns.
	Size int
	// ConstantBytes is what its long constants hold.
	ConstantBytes int
}

// Needs says how much of the cluster's state a statement depends on.
type Needs uint8

// The needs. Each includes those before it.
const (
	NeedsNothing Needs = iota
	// WantsClock takes a snapshot if it can, and otherwise goes by the node's own catalog, of which it shows nothing.
	WantsClock
	// NeedsData is for whatever shows or changes what users have made. It takes a snapshot, whose catalog has every revocation.
	NeedsData
)

// needsOfShowing returns the needs of what may show the catalog, unless it is known to show nothing of it.
func needsOfShowing(nothing bool) Needs {
	if nothing {
		return WantsClock
	}
	return NeedsData
}

// Bind binds a tree that is, or is part of, the given statement. Of the declared
// parameter types, those that are types.Unknown are inferred. The varied literals are
// lifted even where the optimizer would rather have constants.
func Bind(effort *plan.Effort, c *catalog.Catalog, source *parse.Statement, tree *pg.Node, declared []types.Type, varied ...int) (_ *Statement, err error) {
	defer catch(&err)
	b := newBinder(c, source)
	b.effort, b.varied = effort, varied
	return b.bind(tree, declared), nil
}

func (b *binder) bind(tree *pg.Node, declared []types.Type) *Statement {
	if b.source.Parameters > maxParameters {
		b.fail(nowhere, sqlstate.PastLimit, "a statement can have at most %d parameters", maxParameters)
	}
	b.statement.Parameters = slices.Clone(declared)
	for len(b.statement.Parameters) < b.source.Parameters {
		b.statement.Parameters = append(b.statement.Parameters, types.Unknown)
	}
	switch node := tree.Node.(type) {
	case *pg.Node_SelectStmt:
		b.outermost = node.SelectStmt
		result := b.finish(b.query(node.SelectStmt, nil))
		for _, table := range b.statement.Locked {
			result.columns = result.columns[:len(result.columns)-len(table.Columns)]
		}
		b.statement.Query, b.statement.Result = b.fitWidths(result.node), describe(result.columns)
		for i, c := range result.columns {
			b.statement.Result[i].Modifiers = b.modifiersOf(c.expr)
		}
	case *pg.Node_InsertStmt:
		b.insert(node.InsertStmt)
	case *pg.Node_UpdateStmt:
		b.update(node.UpdateStmt)
	case *pg.Node_DeleteStmt:
		b.delete(node.DeleteStmt)
	default:
		b.check(nowhere, parse.RefuseStatement(tree))
	}
	if i := slices.Index(b.statement.Parameters, types.Unknown); i >= 0 {
		b.fail(nowhere, pgerrcode.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
	}
	b.statement.Literals, b.statement.Relations = b.literals.finish(), slices.Collect(maps.Keys(b.uses))
	if b.statement.Feed != nil {
		b.finishFeed()
	}
	if change := b.statement.Change; change != nil {
		b.statement.Relations = append(b.statement.Relations, change.Table.Name)
	}
	return b.statement
}

// binder holds the state of one binding. Its methods report errors by panicking
// with a failure, which each exported function catches.
type binder struct {
	catalog *catalog.Catalog
	// cluster tells the cluster's version. A default that is being defined has it, though it has no catalog.
	cluster   *catalog.Catalog
	source    *parse.Statement
	statement *Statement
	literals  literalTracker
	varied    []int
	effort    *plan.Effort
	// constantParts is the size of the long constants so far.
	constantParts int

	// outermost is the statement, if that is a query.
	outermost *pg.SelectStmt
	// stored is set within a view or a default, whose locations are not in source.
	stored bool
	// widths limits the columns of the relations that the enclosing view reads.
	widths map[string]int
	// view is the one whose text is being bound, if any. keptOld is set once that has needed a function as it was before version 7.
	view    *catalog.View
	keptOld bool
	// views are the views being expanded, outermost first.
	views []string
	// uses collects the relations that source itself names, for View.Uses.
	uses map[string]int
	// onUse, if set, is told of each table or view that FROM names.
	onUse func(*pg.RangeVar, []column)
	// onString, if set, is told of each string and the type that it is read as.
	onString func(at int32, text string, t types.Type)
	// onOrigin, if set, is told of each call of time_bucket that may have an origin.
	onOrigin func(*pg.FuncCall, *builtin.Function, []plan.Expr)
	// quoted collects the strings of a definition by their offsets. It is nil for any other statement.
	quoted map[int32]quotedLiteral

	// columns is indexed by plan.ColumnID.
	columns []columnInfo
	// coversBuckets is set once there is a call whose width fitWidths must fit.
	coversBuckets bool
	// references lists every use of a column so far, in order.
	references []plan.ColumnID
	// volatile counts the calls of volatile functions so far.
	volatile int
	// functions holds one pointer for each function, so that equal calls compare equal.
	functions        map[string]*builtin.Function
	relations, withs int
	// withDepth counts the queries of WITH that are being bound, one within the other.
	withDepth int
	// sharedIDs holds the ids of the Fixed Withs. parsed keeps stored trees, which are in its keys.
	sharedIDs map[sharedKey]int
	origins   map[originKey]int
	parsed    map[storedText]*pg.Node
	// existential holds the queries of EXISTS.
	existential map[*pg.SelectStmt]bool
	// operands belong to the construct that withOperands is binding.
	operands []operand
}

func newBinder(c *catalog.Catalog, source *parse.Statement) *binder {
	return &binder{
		catalog:   c,
		cluster:   c,
		source:    source,
		statement: &Statement{Role: catalog.AnyRole},
		literals:  newLiteralTracker(source.Literals),
		uses:      map[string]int{},
		columns:   make([]columnInfo, 1),
		functions: map[string]*builtin.Function{},
		sharedIDs: map[sharedKey]int{}, origins: map[originKey]int{},
		parsed: map[storedText]*pg.Node{}, existential: map[*pg.SelectStmt]bool{},
	}
}

func (b *binder) require(role catalog.Role, needs Needs) {
	b.statement.Role, b.statement.Needs = b.statement.Role|role, max(b.statement.Needs, needs)
}

// step counts one unit of the plan's size.
func (b *binder) step() {
	b.statement.Size++
	if b.statement.Size > maxSteps {
		b.fail(nowhere, sqlstate.PastLimit, "statement is too complex: it expands to more than %d expressions", maxSteps)
	}
	b.effort.Reach(b.statement.Size + b.constantParts)
}

// counted counts the memory of a value that the plan is to hold. A view or a CTE makes its own at each use.
func (b *binder) counted(value types.Value, t types.Type) plan.Const {
	if parts := len(value.Text()) / plan.PartBytes; parts > 0 {
		b.constantParts += parts
		b.statement.ConstantBytes += len(value.Text())
		b.effort.Reach(b.statement.Size + b.constantParts)
		b.effort.Step(parts)
	}
	return plan.Const{Value: value, Type: t}
}

func (b *binder) checkCount(at int32, count int, plural string) {
	if count > maxPerQuery {
		b.fail(at, sqlstate.PastLimit, "a query can have at most %d %s", maxPerQuery, plural)
	}
}

// storedText is a text of the catalog. It can mean something else in another view.
type storedText struct{ view, text string }

// inStored runs bind on a tree that came from the catalog.
func (b *binder) inStored(text string, widths map[string]int, bind func(tree *pg.Node)) {
	key := storedText{text: text}
	if len(b.views) > 0 {
		key.view = b.views[len(b.views)-1]
	}
	tree := b.parsed[key]
	if tree == nil {
		var err error
		tree, err = parse.One(text)
		b.check(nowhere, err)
		b.parsed[key] = tree
	}
	outerStored, outerWidths, outerView := b.stored, b.widths, b.view
	b.stored, b.widths = true, widths
	if key.view != "" {
		b.view = b.catalog.Views[key.view]
	}
	bind(tree)
	b.stored, b.widths, b.view = outerStored, outerWidths, outerView
}

// nowhere is the location of something that has none.
const nowhere int32 = -1

type failure struct{ err *sqlstate.Error }

func catch(err *error) {
	switch caught := recover().(type) {
	case nil:
	case failure:
		*err = caught.err
	case plan.Abort:
		*err = caught.Err
	default:
		panic(caught)
	}
}

func (b *binder) check(at int32, err error) {
	if err == nil {
		return
	}
	located := *sqlstate.From(err)
	if !b.stored {
		located.Position = parse.Position(b.source.Text, int(at))
	}
	panic(failure{&located})
}

func (b *binder) fail(at int32, code sqlstate.Code, format string, args ...any) {
	b.check(at, sqlstate.Errorf(code, format, args...))
}

func (b *binder) failWithHint(at int32, code sqlstate.Code, hint, format string, args ...any) {
	b.check(at, &sqlstate.Error{Code: code, Message: fmt.Sprintf(format, args...), Hint: hint})
}

func (b *binder) refuse(at int32, format string, args ...any) {
	b.check(at, sqlstate.NotSupported(format, args...))
}

func describe(columns []column) []catalog.Column {
	described := make([]catalog.Column, len(columns))
	for i, c := range columns {
		described[i] = catalog.Column{Name: c.name, Type: c.expr.ResultType()}
	}
	return described
}
