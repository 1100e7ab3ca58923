package exec

import (
	"cmp"
	"context"

	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// freeParts is how many operators and expressions a tree has before they, and their vectors, are counted.
	freeParts = 256
	// A part of a tree takes as much memory as partWeight parts of a plan.
	partWeight = 2
)

// costs counts what a tree's expressions take, as opposed to the rows that its operators keep.
type costs struct {
	parts int
	// effort is set while the tree is built.
	effort *plan.Effort
	// applying is the account of the call that is being applied.
	applying      *account
	own, patterns account
}

// build makes the tree's operators, and holds their memory meanwhile.
func (x *execution) build(ctx context.Context, held memory.Reservation, operators func(builder)) (err error) {
	defer plan.Catch(&err)
	defer held.Release()
	x.effort = plan.NewEffort(ctx, &held)
	operators(builder{x: x})
	x.effort = nil
	return nil
}

func (x *execution) addPart() {
	x.parts++
	x.effort.Reach(partWeight * x.parts)
}

// chargeParts begins a run.
func (x *execution) chargeParts() error {
	return x.charge(&x.own, (x.parts-freeParts)*partWeight*plan.PartBytes)
}

// Yield implements builtin.Meter.
func (x *execution) Yield() error { return x.yield() }

// Hold implements builtin.Meter.
func (x *execution) Hold(bytes int) error { return x.charge(cmp.Or(x.applying, &x.own), bytes) }

// HoldPatterns implements builtin.Meter.
func (x *execution) HoldPatterns(bytes int) error { return x.charge(&x.patterns, bytes) }

// counting returns e, with its costs counted if the tree is large.
func (x *execution) counting(e evaluator) evaluator {
	if x.parts <= freeParts {
		return e
	}
	return &countedExpr{x: x, inner: e}
}

// countedExpr is an evaluator in a large tree, where even one batch takes much time and memory.
type countedExpr struct {
	x     *execution
	inner evaluator
	held  account
}

func (c *countedExpr) eval(r rows) (*types.Vector, error) {
	out, err := c.inner.eval(r)
	if read, ok := c.inner.(*columnRead); err != nil || ok && out == read.source {
		return out, err
	}
	bytes := 8*(len(out.Ints)+len(out.Floats)) + 16*len(out.Strings) + 32*len(out.Values)
	const rowsPerStep = 32
	return out, cmp.Or(c.x.charge(&c.held, bytes), c.x.pace(r.n/rowsPerStep))
}

// paceKeys comes before a batch of keys is hashed, which cannot be interrupted. Its rows can
// share a long value, so the work is not bounded by their memory.
func (x *execution) paceKeys(keys ...*types.Vector) error {
	const maxKeyBytes = 2 << 30
	bytes := 0
	for _, key := range keys {
		for _, s := range key.Strings {
			bytes += len(s)
		}
		for i := range key.Values {
			bytes += len(key.Values[i].Text())
		}
	}
	if bytes > maxKeyBytes {
		return sqlstate.Errorf(sqlstate.PastLimit, "the values that one batch of rows is grouped or joined by are larger than %d GiB together", maxKeyBytes>>30)
	}
	if bytes < pageBytes {
		return nil
	}
	return x.yield()
}
