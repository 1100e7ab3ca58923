package exec

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// A small read that the node's own copies can serve whole has nothing to encode: its fragment is given the arguments
// as values, and leaves its rows in the gather's vectors. Those are pushed once the views are closed. Anything unusual,
// such as an error or a second page, ends the attempt with nothing pushed, and the read is then made in the general way.

const (
	// mostOwnBytes bounds the arguments of such a read, and mostOwnRows its rows.
	mostOwnBytes, mostOwnRows = 64 << 10, 4 * batchRows
	// ownRest is how many reads of a gather are made in the general way after an attempt has been wasted.
	ownRest = 32
)

var errNotSmall = errors.New("BUG: a result that needs pages was not caught")

// ownRead is a gather's backend.OwnRead.
type ownRead struct {
	gather *gather
	// fragment is that of executor.
	executor *Executor
	fragment *fragment
	// from has the fragment's columns while it runs, and n counts the rows that the gather has of them.
	from []*types.Vector
	n    int
	pager
	// rest counts down from ownRest.
	rest int
	held account
	// last is what the gather's rows answer, unless its stamp is 0. volatile says that they never answer twice.
	last     question
	volatile bool
}

// question is all that a fragment's rows depend on.
type question struct {
	stamp               topology.Stamp
	now, statementStart int64
	zone                *types.Zone
	cutoffs             cutoffs
	spans               []keys.Span
	arguments           []types.Value
}

// repeats reports whether the gather has the rows of a read already. Screens that show the same panel ask the very
// same thing within one batch of statements, and those run one after another.
func (o *ownRead) repeats(read *backend.Read) bool {
	g, last := o.gather, &o.last
	env := g.x.functions
	return last.stamp == read.Snapshot.Stamp && last.stamp != 0 && slices.Equal(last.spans, read.Spans) && slices.Equal(last.arguments, g.arguments) &&
		last.now == env.Now && last.statementStart == env.StatementStart && last.zone == env.Zone && o.executor == g.x.env.Executor &&
		slices.Equal(last.cutoffs, cutoffsIn(make(cutoffs, 0, 4), g.scanned, &read.Snapshot))
}

// remember follows a read that has been served.
func (o *ownRead) remember() {
	g, last := o.gather, &o.last
	if env := g.x.functions; !o.volatile && len(g.shipped) == 0 {
		last.stamp, last.now, last.statementStart, last.zone = g.read.Snapshot.Stamp, env.Now, env.StatementStart, env.Zone
		last.spans, last.arguments = append(last.spans[:0], g.read.Spans...), append(last.arguments[:0], g.arguments...)
	}
}

// suits reports whether the read whose arguments have just been computed is worth an attempt.
func (o *ownRead) suits() bool {
	g := o.gather
	if o.rest > 0 {
		o.rest--
		return false
	}
	bytes := valuesFootprint(g.arguments)
	for _, table := range g.shipped {
		bytes += len(table)
	}
	return g.x.env.Executor != nil && len(g.failures) == 0 && bytes <= mostOwnBytes && len(g.rollups) == 0 && g.profile == nil
}

// Args implements backend.OwnRead.
func (o *ownRead) Args() ([]byte, error) { return o.gather.encodeArgs() }

// Run implements scan.Runner.
func (o *ownRead) Run(ctx context.Context, views []scan.View) (err error) {
	defer recoverBug(&err)
	g := o.gather
	if executor := g.x.env.Executor; o.executor != executor {
		if o.fragment, err = executor.lookup(g.fragment); err != nil {
			return err
		}
		o.executor = executor
	}
	o.n, o.rest = 0, ownRest
	truncate(g.vectors)
	if err = o.executor.runOwn(ctx, o, views); err == nil {
		o.rest = 0
	}
	return err
}

// Consume implements backend.OwnRead.
func (o *ownRead) Consume() error {
	o.remember()
	if err := o.gather.x.yield(); err != nil {
		return err
	}
	return o.pushRows()
}

func (o *ownRead) pushRows() error {
	g := o.gather
	return cmp.Or(o.pushAll(g.x, o.n, g.next), g.x.pace(o.n))
}

// give is fragmentTree.readArgs without the encoding.
func (o *ownRead) give(ctx context.Context, t *fragmentTree) {
	g := o.gather
	t.functions.Follow(g.x.functions)
	t.begin(ctx, &t.functions, append(t.params[:0], g.arguments...), g.x.env.MemoryLimit)
	t.failures, t.state.from, t.state.tables = nil, position{}, append(t.state.tables[:0], g.shipped...)
	o.last.cutoffs = cutoffsIn(o.last.cutoffs[:0], g.scanned, &g.x.env.Snapshot)
	t.state.cutoffs = append(t.state.cutoffs[:0], o.last.cutoffs...)
}

// push keeps the fragment's rows.
func (o *ownRead) push(r rows) error {
	if o.n += r.n; o.n > mostOwnRows {
		return errNotSmall
	}
	bytes := 0
	for i, v := range o.gather.vectors {
		column.Append(v, o.from[i], r.picked)
		bytes += column.Footprint(v)
	}
	if bytes > pageBytes {
		return errNotSmall
	}
	return o.gather.x.charge(&o.held, bytes)
}
