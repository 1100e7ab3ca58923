package exec

import (
	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// binding shows one row of an enclosing query to the query inside it.
type binding struct {
	row    copies
	parent *binding
}

// enclosedBy returns a builder for a query that is run for each row of from.
func (b builder) enclosedBy(from source) builder {
	b.outer = &binding{row: copies{from: from}, parent: b.outer}
	return b
}

func (o *binding) column(c plan.Column) *types.Vector {
	if o == nil {
		return nil
	}
	if v := o.row.column(c); v != nil {
		return v
	}
	return o.parent.column(c)
}

func (o *binding) set(row int32) {
	for i, v := range o.row.vectors {
		column.Fill(v, o.row.originals[i].Get(int(row)), 1)
	}
}

// shows reports whether setting a row would change nothing.
func (o *binding) shows(row int32) bool {
	for i, v := range o.row.vectors {
		if v.Get(0) != o.row.originals[i].Get(int(row)) {
			return false
		}
	}
	return true
}

// subquery runs a query once for each row.
type subquery struct {
	// elemBytes is what elems hold, and what the array that is made of them will.
	elemBytes int
	x         *execution
	kind      plan.SubqueryKind
	volatile  bool
	outer     *binding
	input     operator
	// item is the test of an AnySubquery, or the column of a scalar or array one.
	item operand
	retrier
	// result, found and elems are the state of the current run.
	result        types.Value
	found         bool
	elems         []types.Value
	held, outHeld account
	// answers remembers results by the outer values, where a run costs a round to the
	// replicas. It is nil elsewhere.
	answers *answers
	done    stop
	out     types.Vector
}

func (b builder) subquery(e *plan.Subquery, from source) operand {
	if result, ok := b.hashedSubquery(e, from); ok {
		return result
	}
	inner, gathers := b.enclosedBy(from), len(b.x.gathers)
	if stopsEarly(e.Kind) {
		inner = inner.stopping()
	}
	s := &subquery{x: b.x, kind: e.Kind, outer: inner.outer, input: inner.operator(e.Input), out: *newVector(e.Type)}
	switch e.Kind {
	case plan.AnySubquery:
		s.item, s.retrier = inner.expr(e.Test, s.input), inner.retrier()
	case plan.ScalarSubquery, plan.ArraySubquery:
		s.item = inner.expr(e.Input.Output()[0], s.input)
	case plan.ExistsSubquery:
	}
	traits := plan.ExprTraits(e)
	s.volatile = traits.Volatile
	if plan.ExprTraits(e.Test).Volatile {
		return operand{s, perRow}
	}
	if len(traits.Free) == 0 && !traits.Reruns {
		// Like PostgreSQL, run it once even if it is volatile.
		return operand{s, perRun}
	}
	if len(b.x.gathers) > gathers && !traits.Volatile && !traits.Reruns {
		s.answers = &answers{outer: columnsOf(s.outer, traits.Free), results: map[string]types.Value{}}
	}
	for _, c := range traits.Free {
		if traits.Volatile || from.column(c) != nil {
			return operand{s, perRow}
		}
	}
	return operand{s, perOuterRow}
}

// hashedSubquery builds x IN (a query that is the same for all rows).
func (b builder) hashedSubquery(e *plan.Subquery, from source) (operand, bool) {
	test, ok := e.Test.(*plan.Compare)
	if !ok || test.Op != plan.Equal {
		return operand{}, false
	}
	traits, members := plan.NodeTraits(e.Input), perRun
	if len(traits.Free) > 0 {
		return operand{}, false
	}
	if traits.Reruns {
		members = perOuterRow
	}
	own := e.Input.Output()
	if member, ok := test.Right.(plan.Column); !ok || !plan.Has(own, member.ID) || plan.ExprTraits(test.Left).Uses(own...) {
		return operand{}, false
	}
	m, result := b.membership(test.Left, from, members)
	input := b.operator(e.Input)
	loader := &memberLoader{m, b.expr(test.Right, input)}
	m.load = func() error { return input.run(loader) }
	return result, true
}

type memberLoader struct {
	set    *membership
	member operand
}

func (l *memberLoader) push(r rows) error {
	members, err := l.member.eval(r)
	if err != nil {
		return err
	}
	return l.set.add(members)
}

func (s *subquery) eval(r rows) (*types.Vector, error) {
	s.out.Resize(s.out.Kind, r.n)
	bytes := 0
	for i := range r.n {
		if i > 0 && !s.volatile && s.outer.shows(r.at(i)) {
			s.out.Set(i, s.result)
			continue
		}
		if err := s.x.pace(1); err != nil {
			return nil, err
		}
		s.outer.set(r.at(i))
		compute := s.compute
		if s.answers != nil {
			compute = s.recall
		}
		if err := compute(); err != nil {
			return nil, err
		}
		s.out.Set(i, s.result)
		bytes += s.result.Footprint()
		if err := s.x.charge(&s.outHeld, bytes); err != nil {
			return nil, err
		}
	}
	return &s.out, nil
}

// compute sets s.result for the current outer row.
func (s *subquery) compute() error {
	s.result, s.found, s.elems, s.elemBytes = types.Null(), false, s.elems[:0], 0
	if s.kind == plan.ExistsSubquery || s.kind == plan.AnySubquery {
		s.result = types.NewBool(false)
	}
	err := s.done.catch(s.input.run(s))
	if s.kind == plan.ArraySubquery && err == nil {
		s.result = types.NewArray(s.elems)
	}
	return err
}

type answers struct {
	outer   []*types.Vector
	results map[string]types.Value
	key     []byte
	epoch   uint64
	bytes   int
	held    account
}

// recall is compute, unless the same outer values have been seen before.
func (s *subquery) recall() error {
	a := s.answers
	if a.epoch != s.x.epoch {
		a.epoch, a.bytes = s.x.epoch, 0
		clear(a.results)
	}
	a.key = a.key[:0]
	for _, v := range a.outer {
		a.key = types.AppendValue(a.key, v.Get(0))
	}
	if result, ok := a.results[string(a.key)]; ok {
		s.result = result
		return nil
	}
	if err := s.compute(); err != nil {
		return err
	}
	a.results[string(a.key)] = s.result
	a.bytes += 2 * (len(a.key) + s.result.Footprint())
	return s.x.charge(&a.held, a.bytes)
}

func (s *subquery) push(r rows) error {
	if s.kind == plan.ExistsSubquery {
		s.result = types.NewBool(true)
		return &s.done
	}
	if s.kind == plan.ScalarSubquery && (s.found || r.n > 1) {
		return sqlstate.Errorf(pgerrcode.CardinalityViolation, "more than one row returned by a subquery used as an expression")
	}
	items, err := s.item.eval(r)
	if err != nil {
		return s.retry(err, r, s.push)
	}
	for i := range r.n {
		switch item := items.Get(i); {
		case s.kind == plan.ArraySubquery:
			s.elems, s.elemBytes = append(s.elems, item), s.elemBytes+item.Footprint()+len(item.Text())
		case s.kind == plan.ScalarSubquery || item.IsNull():
			s.result, s.found = item, true
		case item.Bool():
			s.result = item
			return &s.done
		}
	}
	return s.x.charge(&s.held, s.elemBytes)
}
