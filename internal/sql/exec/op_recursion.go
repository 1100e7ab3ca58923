package exec

import (
	"maps"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
)

// recursion hands on each turn's rows as they are found, so a LIMIT above it ends an endless one.
type recursion struct {
	x *execution
	outputs
	initial, step         operator
	initialCols, stepCols operands
	// current is the side that is running.
	current *operands
	// found collects a turn's rows, and previous holds those of the turn before.
	found    store
	previous *withRows
	// seen is nil for UNION ALL.
	seen   *column.Table
	keys   operands
	held   account
	picked []int32
	next   sink
}

func (b builder) recursion(n *plan.Recursion) operator {
	r := &recursion{x: b.x, outputs: newOutputs(n.Columns), initial: b.operator(n.Initial)}
	r.found = b.store(&r.outputs)
	columnsOf(&r.found, n.Columns)
	r.previous = &withRows{stored: b.store(&r.found), ready: true}
	r.previous.vectors = columnsOf(&r.previous.stored, n.Columns)
	withs := map[int]*withRows{n.ID: r.previous}
	maps.Copy(withs, b.withs)
	b.withs = withs
	r.step = b.operator(n.Step)
	r.initialCols, r.stepCols = b.operands(plan.AsExprs(n.Initial.Output()), r.initial), b.operands(plan.AsExprs(n.Step.Output()), r.step)
	if !n.All {
		r.seen, r.keys = tableFor(plan.AsExprs(n.Columns)), b.keys(plan.AsExprs(n.Columns), &r.outputs)
	}
	return r
}

func (r *recursion) run(next sink) error {
	r.next, r.current = next, &r.initialCols
	r.found.reset()
	if r.seen != nil {
		r.seen.Reset()
	}
	err := r.initial.run(r)
	for r.current = &r.stepCols; err == nil && r.found.n > 0; {
		err = r.startTurn()
		if err == nil {
			err = r.step.run(r)
		}
	}
	return err
}

func (r *recursion) startTurn() error {
	n := r.found.n
	r.previous.stored.reset()
	if err := r.previous.stored.push(rows{n: n}); err != nil {
		return err
	}
	r.found.reset()
	return r.x.pace(n)
}

func (r *recursion) push(batch rows) error {
	columns, err := r.current.eval(batch)
	if err != nil {
		return err
	}
	for i, v := range columns {
		column.Share(r.vectors[i], v)
	}
	fresh, err := r.unseen(batch.n)
	if err != nil || fresh.n == 0 {
		return err
	}
	if err := r.found.push(fresh); err != nil {
		return err
	}
	return r.next.push(fresh)
}

func (r *recursion) unseen(n int) (rows, error) {
	if r.seen == nil {
		return rows{n: n}, nil
	}
	keys, err := r.keys.eval(rows{n: n})
	if err != nil {
		return rows{}, err
	}
	// New rows are numbered in the order in which they come.
	known := r.seen.Len()
	r.picked = r.picked[:0]
	if err := r.x.paceKeys(keys...); err != nil {
		return rows{}, err
	}
	for row, number := range r.seen.Add(keys, n) {
		if int(number) == known {
			r.picked, known = append(r.picked, int32(row)), known+1
		}
	}
	return pick(r.picked), r.x.charge(&r.held, r.seen.Footprint())
}
