package exec

import (
	"cmp"
	"slices"
	"unsafe"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

func truth(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func isTrue(v *types.Vector, i int) bool { return v.Ints[i] != 0 && !v.IsNull(i) }

// truePositions returns those of n booleans that are true, in the memory of dst.
func truePositions(dst []int32, v *types.Vector, n int) []int32 {
	dst = simd.Positions(column.Resized(dst, n), v.Ints[:n])
	if len(v.Nulls) > 0 {
		return column.Unset(dst, v.Nulls)
	}
	return dst
}

// booleans makes out n booleans, none of them NULL, for the caller to fill in.
func booleans(out *types.Vector, n int) []int64 {
	out.Kind, out.Ints, out.Nulls = types.KindBool, column.Resized(out.Ints, n), out.Nulls[:0]
	return out.Ints
}

func comparisonOf(op plan.CompareOp) builtin.Comparison {
	return [...]builtin.Comparison{
		plan.Equal: builtin.Equal, plan.NotEqual: builtin.NotEqual,
		plan.Less: builtin.Less, plan.LessOrEqual: builtin.LessOrEqual,
		plan.Greater: builtin.Greater, plan.GreaterOrEqual: builtin.GreaterOrEqual,
		plan.Distinct: builtin.NotEqual, plan.NotDistinct: builtin.Equal,
	}[op]
}

type comparison struct {
	x *execution
	// left varies at least as much as right.
	left, right operand
	accepts     builtin.Comparison
	// nullIsValue is set for IS [NOT] DISTINCT FROM.
	nullIsValue bool
	out         types.Vector
}

func (b builder) compare(e *plan.Compare, from source) operand {
	c := &comparison{x: b.x, left: b.expr(e.Left, from), right: b.expr(e.Right, from), accepts: comparisonOf(e.Op)}
	c.nullIsValue = e.Op == plan.Distinct || e.Op == plan.NotDistinct
	if c.left.variation < c.right.variation {
		c.left, c.right, c.accepts = c.right, c.left, c.accepts.Mirror()
	}
	return operand{c, c.left.variation}
}

func (c *comparison) eval(r rows) (*types.Vector, error) {
	left, err := c.left.eval(r)
	if err != nil {
		return nil, err
	}
	right, err := c.right.compact(r)
	if err != nil {
		return nil, err
	}
	return c.apply(left, right, r.n)
}

func (c *comparison) apply(left, right *types.Vector, n int) (*types.Vector, error) {
	if len(left.Strings)+len(left.Values) > 0 {
		// These can be of any length.
		if err := c.x.pace(n); err != nil {
			return nil, err
		}
	}
	out, mask := booleans(&c.out, n), c.right.mask()
	c.compareAll(out, left, right, mask)
	if len(left.Nulls)|len(right.Nulls) == 0 {
		return &c.out, nil
	}
	if !c.nullIsValue && len(right.Nulls) == 0 {
		c.out.Nulls = append(c.out.Nulls, left.Nulls[:n]...)
		return &c.out, nil
	}
	for i := range out {
		leftNull, rightNull := left.IsNull(i), right.IsNull(i&mask)
		switch {
		case !leftNull && !rightNull:
		case c.nullIsValue:
			out[i] = truth((leftNull == rightNull) == (c.accepts == builtin.Equal))
		default:
			c.out.SetNull(i)
		}
	}
	return &c.out, nil
}

// compareAll ignores NULLs.
func (c *comparison) compareAll(out []int64, left, right *types.Vector, mask int) {
	switch layout := left.Kind.Layout(); {
	case layout == types.LayoutStrings && c.accepts == c.accepts.Mirror():
		wanted, others := c.accepts == builtin.Equal, right.Strings
		// States and names come in runs that share their bytes.
		const shortRun = 8
		for i, values := 0, left.Strings[:len(out)]; i < len(out); i++ {
			out[i] = truth((values[i] == others[i&mask]) == wanted)
			if i%shortRun == 0 && i+shortRun < len(out) && unsafe.StringData(values[i]) == unsafe.StringData(values[i+shortRun]) {
				end := i + simd.RunLength(values[i:])
				if mask != 0 {
					end = i + simd.RunLength(others[i:end])
				}
				i = len(column.Extended(out[:i+1], end, out[i])) - 1
			}
		}
	case layout == types.LayoutInts:
		simd.CompareInts(out, left.Ints, right.Ints, simd.Outcomes(c.accepts))
	case layout == types.LayoutFloats && simd.CompareFloats(out, left.Floats, right.Floats, simd.Outcomes(c.accepts)):
	case left.Kind == types.KindInterval:
		for i := range out {
			a, b := left.Values[i].Interval(), right.Values[i&mask].Interval()
			order := cmp.Compare(a.Micros, b.Micros)
			if a.Days != b.Days || a.Months != b.Months {
				order = column.Compare(left, i, right, i&mask)
			}
			out[i] = truth(c.accepts.Holds(order))
		}
	default:
		for i := range out {
			out[i] = truth(c.accepts.Holds(column.Compare(left, i, right, i&mask)))
		}
	}
}

// membership is Arg IN (a set that is the same for all rows).
type membership struct {
	x    *execution
	arg  operand
	keys [1]*types.Vector
	// load adds the set's members.
	load    func() error
	cached  bool
	epoch   uint64
	set     *column.Table
	hasNull bool
	held    account
	out     types.Vector
	// staged is scratch space for load.
	staged types.Vector
}

func (b builder) membership(arg plan.Expr, from source, members variation) (*membership, operand) {
	kind := arg.ResultType().Kind()
	m := &membership{x: b.x, arg: b.expr(arg, from), cached: members == perRun, set: column.NewTable(kind)}
	m.staged.Kind = kind
	return m, operand{m, max(m.arg.variation, members)}
}

func (m *membership) add(members *types.Vector) error {
	m.keys[0] = members
	if err := m.x.paceKeys(members); err != nil {
		return err
	}
	m.set.Add(m.keys[:], members.Len())
	return m.x.charge(&m.held, m.set.Footprint())
}

func (m *membership) addValues(members []types.Value) error {
	column.Truncate(&m.staged)
	for _, member := range members {
		m.staged.Append(member)
	}
	return m.add(&m.staged)
}

func (m *membership) eval(r rows) (_ *types.Vector, err error) {
	if !m.cached || m.epoch != m.x.epoch {
		m.set.Reset()
		if err := m.load(); err != nil {
			return nil, err
		}
		m.epoch, m.hasNull = m.x.epoch, slices.Contains(m.set.Keys[0].Nulls, true)
	}
	if m.keys[0], err = m.arg.eval(r); err != nil {
		return nil, err
	}
	if err := cmp.Or(m.x.pace(r.n), m.x.paceKeys(m.keys[0])); err != nil {
		return nil, err
	}
	out := booleans(&m.out, r.n)
	for i, number := range m.set.Find(m.keys[:], r.n) {
		out[i] = truth(number != column.Absent)
		if m.set.Len() > 0 && m.keys[0].IsNull(i) || number == column.Absent && m.hasNull {
			m.out.SetNull(i)
		}
	}
	return &m.out, nil
}

func (b builder) in(e *plan.In, from source) operand {
	list := b.operands(e.List, from)
	if variationOf(list.list...) == perRow {
		return b.anyEqual(b.expr(e.Arg, from), list.list)
	}
	m, result := b.membership(e.Arg, from, variationOf(list.list...))
	var members []types.Value
	m.load = func() (err error) {
		if members, err = list.values(members[:0]); err != nil {
			return err
		}
		return m.addValues(members)
	}
	return result
}

// anyEqual is IN with a list that varies by row. It evaluates its subject once, and each item for the rows that
// are still open.
type anyEqual struct {
	subject operand
	// value is the subject's result, and open some of its rows.
	value *types.Vector
	open  types.Vector
	tests logic
}

func (b builder) anyEqual(subject operand, items []operand) operand {
	a := &anyEqual{subject: subject, tests: logic{decisive: truth(true)}}
	for _, item := range items {
		b.x.addPart()
		left := operand{(*openRows)(a), perRow}
		a.tests.args = append(a.tests.args, operand{b.x.counting(&comparison{x: b.x, left: left, right: item, accepts: builtin.Equal}), perRow})
	}
	return operand{a, perRow}
}

func (a *anyEqual) eval(r rows) (_ *types.Vector, err error) {
	if a.value, err = a.subject.eval(r); err != nil {
		return nil, err
	}
	return a.tests.eval(r)
}

// openRows evaluates to the subject in the rows that no item has equalled yet.
type openRows anyEqual

func (o *openRows) eval(r rows) (*types.Vector, error) {
	if r.n == o.tests.open.whole.n {
		return o.value, nil
	}
	o.open.Gather(o.value, o.tests.open.positions)
	return &o.open, nil
}

// quantified is ANY or ALL over an array, a row at a time.
type quantified struct {
	x          *execution
	expr       *plan.Quantified
	arg, array operand
	out        types.Vector
}

func (b builder) quantified(e *plan.Quantified, from source) operand {
	array := b.expr(e.Array, from)
	if e.Func != nil || e.All || e.Op != plan.Equal || array.variation == perRow {
		q := &quantified{x: b.x, expr: e, arg: b.expr(e.Arg, from), array: array}
		return operand{q, variationOf(q.arg, array)}
	}
	m, result := b.membership(e.Arg, from, array.variation)
	m.load = func() error {
		value, err := array.value()
		switch {
		case err != nil:
			return err
		case value.IsNull():
			return m.addValues([]types.Value{value})
		}
		for members := range value.Chunks(batchRows) {
			if err := cmp.Or(m.addValues(members), m.x.pace(len(members))); err != nil {
				return err
			}
		}
		return nil
	}
	return result
}

func (q *quantified) eval(r rows) (*types.Vector, error) {
	args, err := q.arg.eval(r)
	if err != nil {
		return nil, err
	}
	arrays, err := q.array.compact(r)
	if err != nil {
		return nil, err
	}
	booleans(&q.out, r.n)
	var elems []types.Value
	for i, mask := 0, q.array.mask(); i < r.n; i++ {
		if arrays.IsNull(i & mask) {
			q.out.SetNull(i)
			continue
		}
		if i&mask == i {
			elems = arrays.Values[i].Elements()
		}
		if err := cmp.Or(q.x.pace(len(elems)), q.x.paceBytes(len(arrays.Values[i&mask].Text()))); err != nil {
			return nil, err
		}
		result, err := q.test(args.Get(i), elems)
		if err != nil {
			return nil, err
		}
		q.out.Set(i, result)
	}
	return &q.out, nil
}

func (q *quantified) test(arg types.Value, elems []types.Value) (_ types.Value, err error) {
	result := types.NewBool(q.expr.All)
	for _, elem := range elems {
		var outcome types.Value
		if q.expr.Func != nil {
			if outcome, err = q.expr.Func.Call(q.x.functions, []types.Value{arg, elem}); err != nil {
				return outcome, err
			}
		} else if !arg.IsNull() && !elem.IsNull() {
			outcome = types.NewBool(comparisonOf(q.expr.Op).Holds(types.Compare(arg, elem)))
		}
		if outcome.IsNull() {
			result = outcome
		} else if outcome.Bool() != q.expr.All {
			return outcome, nil
		}
	}
	return result, nil
}
