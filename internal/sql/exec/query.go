// Package exec runs query plans, both at the node that received the statement (Query)
// and at the replicas (Executor), with one set of operators.
//
// An operator pushes batches of rows to the one above it. Each column lives in a
// vector at a fixed address, which its readers look up when the tree is built, and a
// filter passes on a list of row numbers instead of copying. Trees can be run again
// and again, and are pooled, so a warm query allocates nothing for a row.
//
// Query and Executor are safe for any goroutine. A tree belongs to the one
// that took it from its pool.
//
// A file's prefix says what it is about, and the file of that name is the place to start:
//
//	query     the receiving node: which keys and cutoffs a query needs, gathering them, and EXPLAIN
//	fragment  a replica: running a fragment over batches of devices, and its pages of partial results
//	op        operators: joins, aggregates, sorts, projections, set operations and WITH
//	window    window functions
//	scan      reading rows, readings and summaries from storage, and ruling out what cannot match
//	fusion    one loop for a scan, its joins by device and their aggregate, as most dashboards need
//	rollup    reading a roll-up's frozen and live parts
//	expr      expressions and subqueries
//	tree_*    what a tree of operators owns: its vectors, its memory and its pool
//
// Package column has the vectors, and package aggregate the accumulators.
package exec

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/optimize"
	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// maxNesting bounds the work of optimizing, which tries each subquery in several places.
const maxNesting = 10

// maxOverlays bounds the further plans that a query keeps.
const maxOverlays = 16

// Env is everything besides its plan that a run depends on. It is not kept afterwards.
type Env struct {
	// KeepsTurn leaves the context's task running, for a caller that runs many queries in a row.
	KeepsTurn bool
	// InParts says that the rows are fetched in parts, so that those after some part may never be wanted.
	InParts bool
	// Shares says that the snapshot has just been taken, so that an equal read of it need not be made again. An older one may have been lost.
	Shares bool
	// Freezes says that the query is the freezer's own, which reads frozen parts even where some are missing.
	Freezes   bool
	Functions *builtin.Env
	// Reader and Snapshot are needed only if the query reads tables.
	Reader   backend.Reader
	Snapshot backend.Snapshot
	// Executor, if set, is that of the node's own copies. Reader then takes a backend.OwnRead.
	Executor *Executor
	// Plants are those whose devices the query may see.
	Plants catalog.Plants
	// Only, if set, narrows the reads of one table.
	Only   *Devices
	Params []types.Value
	// Vectors, if set, takes the place of emit for rows that are short.
	Vectors VectorSink
	// Virtual returns the rows of a plan.Virtual.
	Virtual func(name string) ([][]types.Value, error)
	// Growing, if it is set and claims a plan.Virtual, takes the place of Virtual. It returns the rows so far, which
	// are more than have unless there are no more. A reader that will want them all says so with whole.
	Growing func(name string, have int, whole bool) (rows [][]types.Value, claimed bool, err error)
	// Streamed is the same for one whose rows are too many to hold. It hands on the same ones at each call, in batches that are valid only meanwhile.
	Streamed func(name string, emit func([][]types.Value) error) (claimed bool, err error)
	// Changes holds the uncommitted writes of the statement's own transaction.
	Changes map[catalog.TableID]Changes
	// MemoryLimit is in bytes. 0 means DefaultMemoryLimit.
	MemoryLimit int
	// Memory is what the run draws on at this node. It may be nil.
	Memory *memory.Owner
}

// VectorSink takes rows as they lie in their columns, which are valid only during the call.
type VectorSink interface {
	// Vectors is given n rows. picked lists them, or is nil if they are the first.
	Vectors(columns []*types.Vector, picked []int32, n int) error
}

// Changes is what a transaction has done to a table, as rows with all its columns. A
// stored row with the primary key of a Removed row is hidden.
type Changes struct {
	Added, Removed [][]types.Value
}

// Query is a compiled query.
type Query struct {
	logical plan.Node
	cluster version.Cluster
	// tables lists the stored tables that it reads.
	tables []catalog.TableID
	clean  *program
	// overlaid holds a *program for each set of changed tables that has been met, of the first maxOverlays.
	overlaid sync.Map
	overlays atomic.Int64
}

// program is an optimized plan with pools of idle queryTrees, for whole runs and for those in parts.
type program struct {
	plan              plan.Node
	idle, idleInParts treePool[queryTree]
}

// Compile optimizes a logical plan for a cluster at the given version.
func Compile(effort *plan.Effort, cluster version.Cluster, root plan.Node) (_ *Query, err error) {
	defer recoverBug(&err)
	if nesting(root) > maxNesting {
		return nil, sqlstate.Errorf(sqlstate.PastLimit, "subqueries are nested more than %d deep", maxNesting)
	}
	root = withLiveSettings(root)
	optimized, err := optimize.Plan(effort, cluster, root, nil)
	if err != nil {
		return nil, err
	}
	q := &Query{logical: root, cluster: cluster, clean: &program{plan: optimized}}
	plan.Visitor{Node: func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok && !slices.Contains(q.tables, scan.Table.ID) {
			q.tables = append(q.tables, scan.Table.ID)
		}
	}}.WalkNode(root)
	return q, nil
}

// nesting returns how deeply the queries that run for each outer row lie within each other.
func nesting(root plan.Node) (deepest int) {
	depth := 0
	var r plan.Rewriter
	inside := func(n plan.Node) plan.Node {
		depth++
		deepest = max(deepest, depth)
		r.Node(n)
		depth--
		return n
	}
	r.Expr = func(e plan.Expr) plan.Expr { return plan.Rewriter{Node: inside, Expr: r.Expr}.InExpr(e) }
	r.Node = func(n plan.Node) plan.Node {
		if join, ok := n.(*plan.Join); ok && join.Lateral {
			r.Node(join.Left)
			inside(join.Right)
			return plan.Rewriter{Expr: r.Expr}.InNode(n)
		}
		return r.InNode(n)
	}
	r.Node(root)
	return deepest
}

func (q *Query) program(ctx context.Context, env *Env) (*program, error) {
	if len(env.Changes) == 0 {
		return q.clean, nil
	}
	var changed []catalog.TableID
	for _, table := range q.tables {
		if changes := env.Changes[table]; len(changes.Added)+len(changes.Removed) > 0 {
			changed = append(changed, table)
		}
	}
	if changed == nil {
		return q.clean, nil
	}
	key := fmt.Sprint(changed)
	found, ok := q.overlaid.Load(key)
	if !ok {
		held := env.Memory.Reserve(memory.Statements)
		defer held.Release()
		optimized, err := optimize.Plan(plan.NewEffort(ctx, &held), q.cluster, q.logical, changed)
		if err != nil {
			return nil, err
		}
		found = &program{plan: optimized}
		if q.overlays.Add(1) <= maxOverlays {
			found, _ = q.overlaid.LoadOrStore(key, found)
		}
	}
	return found.(*program), nil
}

// Run hands the query's rows to emit in batches, which are valid only during the call.
// It stops at the first error, emit's included, and returns it.
func (q *Query) Run(ctx context.Context, env *Env, emit func([][]types.Value) error) (err error) {
	defer recoverBug(&err)
	p, err := q.program(ctx, env)
	if err != nil {
		return err
	}
	idle := &p.idle
	if env.InParts {
		idle = &p.idleInParts
	}
	tree := idle.get()
	if tree == nil || !tree.resume(env.Memory.Reserve(memory.Queries)) {
		if tree, err = newQueryTree(ctx, env, p.plan, nil); err != nil {
			return err
		}
	}
	tree.warm(tree)
	err = tree.run(ctx, env, emit)
	idle.put(tree, &tree.meter)
	return err
}

// queryTree is the operators that run a query at the receiving node.
type queryTree struct {
	execution
	root    operator
	columns []*types.Vector
	emit    func([][]types.Value) error
	cells   []types.Value
	rows    [][]types.Value
	emitted account
}

func newQueryTree(ctx context.Context, env *Env, root plan.Node, profile profile) (*queryTree, error) {
	t := &queryTree{}
	t.operators = env.Memory.Reserve(memory.Queries)
	return t, t.build(ctx, env.Memory.Reserve(memory.Queries), func(b builder) {
		calls := sessionCalls(root)
		b.measuresReplicas = profile != nil && env.Snapshot.Catalog != nil && env.Snapshot.Catalog.ClusterVersion >= version.V7
		b.profile, b.singly, b.changesSession = profile, callsInterfere(calls), slices.ContainsFunc(calls, changesSession)
		if env.InParts {
			b = b.stopping()
		}
		t.root = b.operator(root)
		t.columns, t.root = columnsOf(t.root, root.Output()), unrenamed(t.root)
	})
}

func (t *queryTree) run(ctx context.Context, env *Env, emit func([][]types.Value) error) error {
	t.begin(ctx, env.Functions, env.Params, env.MemoryLimit)
	t.results = env.Memory.Reserve(memory.Results)
	defer t.release()
	if !env.KeepsTurn {
		defer t.task.Pause()
	}
	t.env, t.emit = env, emit
	outer := env.Functions.Meter
	env.Functions.Meter = &t.execution
	err := cmp.Or(t.yield(), t.chargeParts())
	if err == nil {
		err = t.root.run(t)
	}
	env.Functions.Meter = outer
	t.ctx, t.task, t.functions, t.params, t.env, t.emit = nil, nil, nil, nil, nil, nil
	return err
}

// writtenCopies is how many times its length it takes to write a row out, with its escapes. Rows are written one at a time.
const writtenCopies = 3

func writtenBytes(row []types.Value) (bytes int) {
	for _, value := range row {
		bytes += value.WrittenBytes()
	}
	return bytes
}

// areShort reports whether writing some rows out takes too little memory to count.
func (t *queryTree) areShort(r rows) bool {
	const mostBytes = 16 << 10
	bytes := 0
	for _, v := range t.columns {
		switch v.Kind.Layout() {
		case types.LayoutStrings:
			for i := range r.n {
				bytes += len(v.Strings[r.at(i)])
			}
		case types.LayoutValues:
			for i := range r.n {
				bytes += v.Values[r.at(i)].WrittenBytes()
			}
		default:
		}
	}
	return bytes <= mostBytes
}

func (t *queryTree) push(r rows) error {
	if sink := t.env.Vectors; sink != nil && r.n <= batchRows && t.areShort(r) {
		return sink.Vectors(t.columns, r.picked, r.n)
	}
	for start := 0; start < r.n; start += batchRows {
		n := min(r.n-start, batchRows)
		t.cells, t.rows = slices.Grow(t.cells[:0], n*len(t.columns)), t.rows[:0]
		widest := 0
		for i := range n {
			from := len(t.cells)
			t.cells = rowOf(t.cells, t.columns, int(r.at(start+i)))
			t.rows = append(t.rows, slices.Clip(t.cells[from:]))
			widest = max(widest, writtenBytes(t.cells[from:]))
		}
		if err := t.charge(&t.emitted, len(t.cells)*types.Null().Footprint()+writtenCopies*widest); err != nil {
			return err
		}
		if err := t.emit(t.rows); err != nil {
			return err
		}
	}
	return nil
}
