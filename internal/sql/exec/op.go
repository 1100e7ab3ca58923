package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// batchRows is about how many rows an operator hands on at once.
const batchRows = 1024

// rows names some rows of an operator's vectors.
type rows struct {
	n int
	// picked lists the n rows. If it is nil they are all of the vectors' rows.
	picked []int32
}

func pick(list []int32) rows { return rows{len(list), list} }

// at returns the position in the vectors of the i-th row.
func (r rows) at(i int) int32 {
	if r.picked == nil {
		return int32(i)
	}
	return r.picked[i]
}

// slice returns r from its i-th row up to its j-th. It may use the memory of scratch.
func (r rows) slice(i, j int, scratch *[]int32) rows {
	if j-i == r.n {
		return r
	}
	if r.picked == nil {
		*scratch = column.Sequence(*scratch, j)
		r.picked = *scratch
	}
	return pick(r.picked[i:j])
}

// source has columns that expressions can read.
type source interface {
	// column returns the vector that holds a column during each push, or nil if there
	// is no such column. It is called only while operators are built, and a column
	// that nobody asks for is never computed.
	column(c plan.Column) *types.Vector
}

// operator produces a relation. It can be run any number of times.
type operator interface {
	source
	// run pushes all the rows to next, and stops at the first error.
	run(next sink) error
}

// sink consumes a relation.
type sink interface {
	// push is given at least one row. The rows are valid only during the call.
	push(r rows) error
}

// stop ends a run early. Whoever returns one from push catches that very pointer.
type stop struct{ _ bool }

func (*stop) Error() string { return "BUG: an early stop was not caught" }

// catch returns err, unless it is s.
func (s *stop) catch(err error) error {
	if errors.Is(err, s) {
		return nil
	}
	return err
}

// execution is what all the operators of one tree share.
type execution struct {
	ctx context.Context
	// task is ctx's, and unpaced counts the rows since it last yielded.
	task      *cpu.Task
	unpaced   int
	functions *builtin.Env
	params    []types.Value
	// failures holds the errors of a fragment's parameters that could not be computed. They
	// count only if the parameter is used, as it may be in a branch that is never taken.
	failures map[int]error
	// epoch counts runs. What is constant for a run is kept until it changes.
	epoch uint64
	warmer
	meter
	costs

	// env and gathers are set at the receiving node, and replica in a fragment.
	env     *Env
	gathers []*gather
	replica *replica
}

func (x *execution) begin(ctx context.Context, functions *builtin.Env, params []types.Value, memoryLimit int) {
	x.ctx, x.task, x.functions, x.params, x.limit = ctx, cpu.From(ctx), functions, params, cmp.Or(memoryLimit, DefaultMemoryLimit)
	x.epoch++
}

// yield lets other work run, and fails if the run has been canceled or refused.
func (x *execution) yield() error {
	x.unpaced = 0
	return cmp.Or(x.task.Yield(), x.ctx.Err())
}

// pace notes work on some rows, and yields now and then. Even no rows count for some.
func (x *execution) pace(rows int) error {
	const leastRows, yieldRows = 16, 512
	x.unpaced += max(rows, leastRows)
	if x.unpaced < yieldRows {
		return nil
	}
	return x.yield()
}

// paceBytes is pace for work on values of any size.
func (x *execution) paceBytes(bytes int) error {
	const rowBytes = 256
	return x.pace(bytes / rowBytes)
}

// recoverBug turns a panic into the statement's error, so that one query's bug does
// not take down a node. The tree that panicked must not be used again.
func recoverBug(err *error) {
	if cause := recover(); cause != nil {
		*err = sqlstate.FromPanic(cause)
	}
}

// builder makes operators and expressions.
type builder struct {
	x *execution
	// outer holds the columns of enclosing queries, and is nil at the top.
	outer *binding
	withs map[int]*withRows
	// fusion is that of the nearest EachBatch above.
	fusion *fusion
	// contest is that of the nearest sort above, unless a limit lies between. It may be nil.
	contest *contest
	// unionReads is that of the outermost union above, or nil.
	unionReads *unionReads
	// singly is set if calls of the session's functions need one row at a time, and splits if the
	// node that is being built has such a call.
	singly, splits bool
	// stops is set if the reader of the node that is being built may not want all its rows.
	stops bool
	// changesSession is set if some call in the plan does.
	changesSession bool
	// plain is the Executor's Plain.
	plain bool
	// profile is set for EXPLAIN ANALYZE.
	profile profile
	// measuresReplicas says that they all can report their work.
	measuresReplicas bool
}

func (b builder) operator(n plan.Node) operator {
	b.x.addPart()
	split := b.splits
	b.splits = b.singly && mayCallSession(n)
	b.stops = b.stops && !readsAllFirst(n)
	op := b.bareOperator(n)
	if split {
		op = &oneByOne{operator: op, x: b.x}
	}
	if b.profile == nil {
		return op
	}
	return &measured{operator: op, work: b.profile.of(n)}
}

func (b builder) bareOperator(n plan.Node) operator {
	switch n := n.(type) {
	case *plan.Virtual:
		return b.virtual(n)
	case *plan.Changed:
		return b.changed(n)
	case *plan.Cutoff:
		return b.cutoff(n)
	case *plan.Values:
		return b.values(n)
	case *plan.FunctionScan:
		return b.functionScan(n)
	case *plan.Filter:
		return b.filter(n)
	case *plan.Project:
		return b.project(n)
	case *plan.Join:
		return b.join(n)
	case *plan.Aggregate:
		return b.aggregate(n)
	case *plan.DistinctOn:
		return b.distinctOn(n)
	case *plan.Window:
		return b.window(n)
	case *plan.Sort:
		return b.sort(n)
	case *plan.Limit:
		return b.limit(n)
	case *plan.SetOp:
		if n.Kind == plan.Union {
			return b.union(n)
		}
		return b.setOp(n)
	case *plan.With:
		return b.with(n)
	case *plan.Recursion:
		return b.recursion(n)
	case *plan.WithScan:
		return b.withScan(n)
	case *plan.GapFill:
		return b.gapFill(n)
	case *plan.Gather:
		if b.outer != nil && plan.NodeTraits(n).Constant() {
			return b.once(b.gather(n))
		}
		return b.gather(n)
	case *plan.Shipped:
		return b.once(b.shipped(n))
	case *plan.EachBatch:
		return b.eachBatch(n)
	case *plan.RowScan:
		return b.rowScan(n)
	case *plan.ReadingScan:
		return b.readingScan(n)
	case *plan.SummaryScan:
		return b.summaryScan(n)
	case *plan.RollupScan:
		return b.rollupScan(n)
	default:
		panic(fmt.Sprintf("no operator for %T", n))
	}
}

// pager pushes the rows of long vectors a batch at a time.
type pager struct {
	picked []int32
}

func (p *pager) pushAll(x *execution, n int, next sink) error {
	if n <= batchRows {
		return pushAny(next, rows{n: n})
	}
	return p.pushSome(x, 0, n, next)
}

// pushSome pushes the rows from one up to another.
func (p *pager) pushSome(x *execution, from, to int, next sink) error {
	for start := from; start < to; start += batchRows {
		p.picked = column.Consecutive(p.picked, start, min(start+batchRows, to))
		if err := x.pushPicked(p.picked, next); err != nil {
			return err
		}
	}
	return nil
}

// pushPicked pushes a list of rows of any length.
func (x *execution) pushPicked(picked []int32, next sink) error {
	for len(picked) > 0 {
		n := min(len(picked), batchRows)
		if err := x.pace(n); err != nil {
			return err
		}
		if err := next.push(pick(picked[:n])); err != nil {
			return err
		}
		picked = picked[n:]
	}
	return nil
}

// pushAny pushes r unless it is empty.
func pushAny(next sink, r rows) error {
	if r.n == 0 {
		return nil
	}
	return next.push(r)
}
