package exec

import (
	"cmp"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// lateralJoin runs its right side once for each left row, and keeps their order.
type lateralJoin struct {
	x           *execution
	kind        plan.JoinKind
	left, right operator
	outer       *binding
	on          predicate
	// eager hands on each pair at once, as the next may take a call of the session. stops is the builder's.
	eager, stops bool
	retrier
	// row is the current left row.
	row     int32
	matched bool
	// rightOut holds the right half of the pairs whose left half is leftRows.
	leftOut, rightOut copies
	leftRows          []int32
	next              sink
	done              stop
}

// lateralRight is a lateralJoin as the sink of its right side.
type lateralRight lateralJoin

func (b builder) lateralJoin(n *plan.Join) operator {
	j := &lateralJoin{x: b.x, kind: n.Kind, left: b.operator(n.Left)}
	inner := b.enclosedBy(j.left)
	if j.filtersLeft() {
		inner = inner.stopping()
	}
	j.eager, j.stops, j.retrier = b.splits, b.stops, inner.retrier()
	j.outer, j.right = inner.outer, inner.operator(n.Right)
	j.on = inner.predicate(n.On, j.right)
	j.leftOut.from, j.rightOut.from = j.left, j.right
	return j
}

func (j *lateralJoin) filtersLeft() bool { return j.kind == plan.SemiJoin || j.kind == plan.AntiJoin }

func (j *lateralJoin) column(c plan.Column) *types.Vector {
	if j.filtersLeft() {
		return j.leftOut.column(c)
	}
	return sources{&j.leftOut, &j.rightOut}.column(c)
}

func (j *lateralJoin) run(next sink) error {
	j.next, j.leftRows = next, j.leftRows[:0]
	j.rightOut.truncate()
	return j.left.run(j)
}

func (j *lateralJoin) push(r rows) error {
	for i := range r.n {
		if err := j.x.pace(1); err != nil {
			return err
		}
		j.row, j.matched = r.at(i), false
		j.outer.set(j.row)
		if err := j.done.catch(j.right.run((*lateralRight)(j))); err != nil {
			if j.stops && isOfOneRow(err) {
				// The pairs before it may be all that is wanted.
				return cmp.Or(j.flush(), err)
			}
			return err
		}
		if j.kind != plan.InnerJoin && j.matched == (j.kind == plan.SemiJoin) {
			j.leftRows = append(j.leftRows, j.row)
			j.rightOut.appendNulls(1)
		}
	}
	return j.flush()
}

func (right *lateralRight) push(all rows) error {
	j := (*lateralJoin)(right)
	r, err := j.on.filter(all)
	if err != nil {
		return j.retry(err, all, right.push)
	}
	if r.n == 0 {
		return nil
	}
	j.matched = true
	if j.filtersLeft() {
		return &j.done
	}
	j.rightOut.append(r)
	j.leftRows = column.Extended(j.leftRows, len(j.leftRows)+r.n, j.row)
	if len(j.leftRows) < batchRows && !j.eager {
		return nil
	}
	return j.flush()
}

func (j *lateralJoin) flush() error {
	if len(j.leftRows) == 0 {
		return nil
	}
	j.leftOut.set(pick(j.leftRows))
	err := j.next.push(rows{n: len(j.leftRows)})
	j.leftRows = j.leftRows[:0]
	j.rightOut.truncate()
	return err
}
