package exec

import (
	"cmp"
	"context"
	"errors"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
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
	return g.x.env.Executor != nil && len(g.failures) == 0 && bytes <= mostOwnBytes && len(g.rollups) == 0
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
	g := o.gather
	if err := g.x.yield(); err != nil {
		return err
	}
	return cmp.Or(o.pushAll(g.x, o.n, g.next), g.x.pace(o.n))
}

// give is fragmentTree.readArgs without the encoding.
func (o *ownRead) give(ctx context.Context, t *fragmentTree) {
	g := o.gather
	t.functions.Follow(g.x.functions)
	t.begin(ctx, &t.functions, append(t.params[:0], g.arguments...), g.x.env.MemoryLimit)
	t.failures, t.state.from, t.state.tables = nil, position{}, append(t.state.tables[:0], g.shipped...)
	t.state.cutoffs = cutoffsIn(t.state.cutoffs[:0], g.scanned, &g.x.env.Snapshot)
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
