// Package plan defines query plans: trees of relational nodes over typed
// expressions. The binder builds logical plans from the nodes in node.go. The
// optimizer rewrites them, and adds the nodes in physical.go.
//
// Every column has an id that is unique in its statement, so an expression can
// name a column of its node's inputs, or of any enclosing query, in the same way.
// The binder has inserted every cast: values that are compared, and the
// alternatives of CASE, VALUES and set operations, are of one types.Kind.
//
// Nodes and expressions are immutable once built. They may be shared, within a
// plan and between goroutines.
package plan

import (
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/catalog"
)

// Node is a relation. Only Sort gives rows an order. Project, Filter and Limit
// keep the order of their input.
type Node interface {
	// Output returns the node's columns. The caller must not change the slice.
	Output() []Column
	rewrite(r Rewriter) Node
}

// Projection computes a column.
type Projection struct {
	ID   ColumnID
	Expr Expr
}

// Column returns the column that p computes.
func (p Projection) Column() Column { return Column{p.ID, p.Expr.ResultType()} }

// SortKey is one item of ORDER BY. The binder fills in the default for NullsFirst.
type SortKey struct {
	Expr       Expr
	Descending bool
	NullsFirst bool
}

// Scan is all the rows of a stored table.
type Scan struct {
	Table *catalog.Table
	// Columns follows Table.Columns.
	Columns []Column
	// Rollup, if it is set, makes the rows its parts. They have a bucket for the time, and its states for the value.
	Rollup *Rollup
}

// Virtual is a table whose rows the session supplies, such as pg_class.
type Virtual struct {
	Name    string
	Columns []Column
}

// Values is a list of rows. A SELECT without FROM reads one row of no columns.
type Values struct {
	Columns []Column
	Rows    [][]Expr
}

// FunctionScan is the values of a set-returning function. One that depends on a
// row, in FROM or in a select list, is the right side of a lateral Join.
type FunctionScan struct {
	Func *builtin.Function
	Args []Expr
	// Columns is the value, and then a bigint for WITH ORDINALITY if there is one.
	Columns []Column
}

// Filter is the rows for which Where is true.
type Filter struct {
	Input Node
	Where Expr
}

// Project computes Columns from each row, and hides the input's columns. To pass
// a column through, list it under its own id or a new one.
type Project struct {
	Input   Node
	Columns []Projection
}

// JoinKind says which rows a join returns.
type JoinKind uint8

// The kinds of join. A right join is a left join with its sides swapped. Semi
// and anti joins return only the left side's columns.
const (
	InnerJoin JoinKind = iota
	LeftJoin
	FullJoin
	SemiJoin
	AntiJoin
)

// Join pairs rows. The binder turns USING into equalities.
type Join struct {
	Kind        JoinKind
	Left, Right Node
	// On is nil for a cross join.
	On Expr
	// Lateral lets Right use Left's columns. A full join is never lateral.
	Lateral bool
	// Devices is set by the optimizer.
	Devices *DeviceJoin
}

// Aggregate returns Groups and then Calls, once for each group. With no Groups it
// returns exactly one row. SELECT DISTINCT is an Aggregate with no Calls.
type Aggregate struct {
	Input  Node
	Groups []Projection
	Calls  []AggregateCall
}

// DistinctOn keeps, of the rows with equal Keys, the one that is first under Order.
// Order is the items of ORDER BY that follow the keys; the query's own order is a
// Sort above.
type DistinctOn struct {
	Input Node
	Keys  []Expr
	Order []SortKey
}

// Window adds a column for each call. Calls over other partitions or orders go in
// another Window above.
type Window struct {
	Input     Node
	Partition []Expr
	Order     []SortKey
	Calls     []WindowCall
}

// Sort orders rows.
type Sort struct {
	Input Node
	Keys  []SortKey
}

// Limit skips Offset rows and returns up to Count. Both are bigints that use no
// column of Input, and either may be nil or NULL.
type Limit struct {
	Input         Node
	Count, Offset Expr
}

// SetKind names a set operation.
type SetKind uint8

// The set operations.
const (
	Union SetKind = iota
	Intersect
	Except
)

// SetOp combines two relations, whose outputs follow Columns by position.
type SetOp struct {
	Kind        SetKind
	All         bool
	Left, Right Node
	Columns     []Column
}

// With computes Definition at most once in each of its runs, for all the WithScans in Body. It is
// for a query that is volatile or has a Drift. Any other is bound anew at each use, which lets it
// run at the replicas.
type With struct {
	ID int
	// Fixed says that Definition depends on no outer row. It is then computed once in the
	// statement, even if the binder has made several Withs of this ID.
	Fixed      bool
	Definition Node
	Body       Node
}

// WithScan is the rows of an enclosing With. Columns follows its definition's output.
type WithScan struct {
	ID int
	// Fixed is the With's. The optimizer sets Large if there can be a row for each reading.
	Fixed, Large bool
	Columns      []Column
}

// GapFill adds a row for each bucket that a group lacks, and has the same columns
// as its input. In an added row, columns other than Bucket, Groups and Fills are NULL.
type GapFill struct {
	Input Node
	// Bucket is a timestamp, date or integer. Groups are the other GROUP BY columns.
	Bucket Column
	Groups []Column
	// First is the earliest bucket. Next uses Bucket to compute the one that follows
	// it, or NULL. Buckets are added while they are below Finish.
	First, Next, Finish Expr
	Fills               []Fill
}

// Fill is a call of locf or interpolate on a column of a GapFill's input.
type Fill struct {
	Column      Column
	Interpolate bool
	// Before stands in for the rows before First, if they give no value, and After for those
	// after a group's last. locf uses only Before.Value.
	Before, After Sample
	// NullIsMissing makes locf replace the NULLs of the input's own rows too.
	NullIsMissing bool
}

// Sample is a value at a time. Either may be nil, and both may use a GapFill's Groups.
type Sample struct{ Time, Value Expr }

// Output implements Node.
func (n *Scan) Output() []Column { return n.Columns }

// Output implements Node.
func (n *Virtual) Output() []Column { return n.Columns }

// Output implements Node.
func (n *Values) Output() []Column { return n.Columns }

// Output implements Node.
func (n *FunctionScan) Output() []Column { return n.Columns }

// Output implements Node.
func (n *Filter) Output() []Column { return n.Input.Output() }

// Output implements Node.
func (n *Project) Output() []Column { return Map(n.Columns, Projection.Column) }

// Output implements Node.
func (n *Join) Output() []Column {
	if n.Kind == SemiJoin || n.Kind == AntiJoin {
		return n.Left.Output()
	}
	return slices.Concat(n.Left.Output(), n.Right.Output())
}

// Output implements Node.
func (n *Aggregate) Output() []Column {
	return append(Map(n.Groups, Projection.Column), Map(n.Calls, func(c AggregateCall) Column { return c.Result })...)
}

// Output implements Node.
func (n *DistinctOn) Output() []Column { return n.Input.Output() }

// Output implements Node.
func (n *Window) Output() []Column {
	return slices.Concat(n.Input.Output(), Map(n.Calls, func(c WindowCall) Column { return c.Result }))
}

// Output implements Node.
func (n *Sort) Output() []Column { return n.Input.Output() }

// Output implements Node.
func (n *Limit) Output() []Column { return n.Input.Output() }

// Output implements Node.
func (n *SetOp) Output() []Column { return n.Columns }

// Output implements Node.
func (n *With) Output() []Column { return n.Body.Output() }

// Output implements Node.
func (n *WithScan) Output() []Column { return n.Columns }

// Output implements Node.
func (n *GapFill) Output() []Column { return n.Input.Output() }
