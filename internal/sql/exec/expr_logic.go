package exec

import (
	"slices"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// subset is some of the rows for which an expression is being evaluated, so that its
// later operands see only the rows that reach them.
type subset struct {
	// positions numbers the rows as the result does, and picked as the input does.
	positions, picked []int32
	whole             rows
}

func (s *subset) setAll(r rows) {
	s.whole = r
	s.positions = column.Sequence(s.positions, r.n)
}

func (s *subset) rows() rows {
	if len(s.positions) == s.whole.n {
		return s.whole
	}
	if s.whole.picked == nil {
		return pick(s.positions)
	}
	s.picked = column.Gathered(s.picked, s.whole.picked, s.positions)
	return pick(s.picked)
}

// predicate keeps the rows for which each of its conditions is true.
type predicate struct {
	conditions      []operand
	positions, kept []int32
}

// predicate builds e, which may be nil.
func (b builder) predicate(e plan.Expr, from source) predicate {
	return predicate{conditions: b.operands(plan.Conjuncts(e), from).list}
}

func (p *predicate) filter(r rows) (rows, error) {
	for _, condition := range p.conditions {
		if r.n == 0 {
			break
		}
		results, err := condition.compact(r)
		if err != nil {
			return rows{}, err
		}
		if condition.variation != perRow {
			if !isTrue(results, 0) {
				return rows{}, nil
			}
			continue
		}
		switch p.positions = truePositions(p.positions, results, r.n); {
		case len(p.positions) == r.n:
		case r.picked == nil:
			p.kept, p.positions = p.positions, p.kept
			r = pick(p.kept)
		default:
			p.kept = column.Gathered(p.kept, r.picked, p.positions)
			r = pick(p.kept)
		}
	}
	return r, nil
}

// manyRows is from how many rows on it pays to be eager.
const manyRows = 32

// isEager reports whether some expressions take less for all rows than choosing the rows that reach them does. They have
// no effect but their results, or an error. After an error they are worked out again for just those rows.
func isEager(exprs ...plan.Expr) bool {
	const mostParts = 24
	parts := 0
	var eager func(e plan.Expr) bool
	all := func(list ...plan.Expr) bool {
		return !slices.ContainsFunc(list, func(e plan.Expr) bool { return !eager(e) })
	}
	eager = func(e plan.Expr) bool {
		if parts++; parts > mostParts || e.ResultType().Kind().Layout() != types.LayoutInts && e.ResultType().Kind() != types.KindFloat {
			return false
		}
		switch e := e.(type) {
		case plan.Column, plan.Const, plan.Param:
			return true
		case *plan.Compare:
			return all(e.Left, e.Right)
		case *plan.And:
			return all(e.Args...)
		case *plan.Or:
			return all(e.Args...)
		case *plan.Call:
			return e.Func.Quick && all(e.Args...)
		}
		return false
	}
	return all(exprs...)
}

// evalEagerly returns nil if the rows must be chosen after all.
func (o operand) evalEagerly(r rows) (*types.Vector, error) {
	v, err := o.compact(r)
	switch {
	case err == nil:
		return v, nil
	case isOfItsArguments(err):
		return nil, nil
	}
	return nil, err
}

// withNullsAs returns some booleans with a flag in the place of each NULL. It may use the memory of scratch.
func withNullsAs(flag int64, v *types.Vector, scratch *[]int64) []int64 {
	if len(v.Nulls) == 0 {
		return v.Ints
	}
	*scratch = append((*scratch)[:0], v.Ints...)
	for row := range column.SetFlags(v.Nulls) {
		(*scratch)[row] = flag
	}
	return *scratch
}

// logic is AND or OR.
type logic struct {
	args []operand
	// decisive is the value of an operand that settles the result.
	decisive int64
	eager    bool
	flags    []int64
	open     subset
	out      types.Vector
}

func (b builder) logic(args []plan.Expr, from source, decisive bool) operand {
	l := &logic{args: b.operands(args, from).list, decisive: truth(decisive), eager: isEager(args...)}
	return operand{l, variationOf(l.args...)}
}

func (l *logic) evalEagerly(r rows) (done bool, _ error) {
	out, result := booleans(&l.out, r.n), []int64{1 - l.decisive}
	for _, arg := range l.args {
		flags, err := arg.evalEagerly(r)
		if flags == nil || arg.variation != perRow {
			return false, err
		}
		if known := withNullsAs(1-l.decisive, flags, &l.flags); l.decisive == 0 {
			simd.Choose(out, known, result, known)
		} else {
			simd.Choose(out, known, known, result)
		}
		for row := range column.SetFlags(flags.Nulls) {
			l.out.SetNull(row)
		}
		result = out
	}
	for row := range column.SetFlags(l.out.Nulls) {
		l.out.Nulls[row] = out[row] != l.decisive
	}
	return true, nil
}

func (l *logic) eval(r rows) (*types.Vector, error) {
	if l.eager && r.n >= manyRows {
		if done, err := l.evalEagerly(r); done || err != nil {
			return &l.out, err
		}
	}
	out := booleans(&l.out, r.n)
	for i := range out {
		out[i] = 1 - l.decisive
	}
	l.open.setAll(r)
	for _, arg := range l.args {
		results, err := arg.eval(l.open.rows())
		if err != nil {
			return nil, err
		}
		open := l.open.positions[:0]
		for i, position := range l.open.positions {
			if results.IsNull(i) {
				l.out.SetNull(int(position))
			} else if results.Ints[i] == l.decisive {
				l.out.Set(int(position), types.NewInteger(types.KindBool, l.decisive))
				continue
			}
			open = append(open, position)
		}
		l.open.positions = open
		if len(open) == 0 {
			break
		}
	}
	return &l.out, nil
}

type negation struct {
	arg operand
	out types.Vector
}

func (n *negation) eval(r rows) (*types.Vector, error) {
	arg, err := n.arg.eval(r)
	if err != nil {
		return nil, err
	}
	out := booleans(&n.out, r.n)
	for i := range out {
		out[i] = truth(arg.Ints[i] == 0)
	}
	n.out.Nulls = append(n.out.Nulls, arg.Nulls...)
	return &n.out, nil
}

type nullTest struct {
	arg operand
	out types.Vector
}

func (n *nullTest) eval(r rows) (*types.Vector, error) {
	arg, err := n.arg.eval(r)
	if err != nil {
		return nil, err
	}
	out := booleans(&n.out, r.n)
	for i := range out {
		out[i] = truth(arg.IsNull(i))
	}
	return &n.out, nil
}

// failureTest is given one row, as its argument is the same for all.
type failureTest struct {
	arg operand
	out types.Vector
}

func (f *failureTest) eval(r rows) (*types.Vector, error) {
	_, err := f.arg.eval(r)
	if err != nil && !isOfItsArguments(err) {
		return nil, err
	}
	booleans(&f.out, 1)[0] = truth(err != nil)
	return &f.out, nil
}

type caseExpr struct {
	// results has one more element than conditions, for ELSE.
	conditions, results []operand
	eager               bool
	flags               []int64
	open, taken         subset
	out                 types.Vector
}

func (b builder) caseExpr(e *plan.Case, from source) operand {
	c := &caseExpr{out: *newVector(e.ResultType())}
	parts := []plan.Expr{e.Else}
	for _, when := range e.Whens {
		parts = append(parts, when.Condition, when.Result)
		c.conditions = append(c.conditions, b.expr(when.Condition, from))
		c.results = append(c.results, b.expr(when.Result, from))
	}
	c.results, c.eager = append(c.results, b.expr(e.Else, from)), isEager(parts...)
	return operand{c, max(variationOf(c.conditions...), variationOf(c.results...))}
}

// evalEagerly lays each branch over those after it.
func (c *caseExpr) evalEagerly(r rows) (done bool, _ error) {
	rest, err := c.results[len(c.conditions)].evalEagerly(r)
	if rest == nil {
		return false, err
	}
	for branch, condition := range slices.Backward(c.conditions) {
		flags, err := condition.evalEagerly(r)
		if flags == nil || condition.variation != perRow {
			return false, err
		}
		result, err := c.results[branch].evalEagerly(r)
		if result == nil {
			return false, err
		}
		taken := withNullsAs(0, flags, &c.flags)
		if len(result.Nulls)+len(rest.Nulls) > 0 {
			c.chooseNulls(taken, result.Nulls, rest.Nulls)
		}
		if c.out.Kind == types.KindFloat {
			simd.Choose(c.out.Floats, taken, result.Floats, rest.Floats)
		} else {
			simd.Choose(c.out.Ints, taken, result.Ints, rest.Ints)
		}
		rest = &c.out
	}
	return rest == &c.out, nil
}

// chooseNulls is simd.Choose for the flags of NULLs, of which a vector may have none.
func (c *caseExpr) chooseNulls(taken []int64, result, rest []bool) {
	nulls, choices := column.Resized(c.out.Nulls, len(taken)), [2][]bool{rest, result}
	var masks [2]int
	for i, choice := range choices {
		if len(choice) == 0 {
			choices[i] = noNulls[:]
		} else if len(choice) > 1 {
			masks[i] = -1
		}
	}
	for row, flag := range taken {
		nulls[row] = choices[flag&1][row&masks[flag&1]]
	}
	c.out.Nulls = nulls
}

var noNulls [1]bool

func (c *caseExpr) eval(r rows) (*types.Vector, error) {
	c.out.Resize(c.out.Kind, r.n)
	if c.eager && r.n >= manyRows {
		if done, err := c.evalEagerly(r); done || err != nil {
			return &c.out, err
		}
		c.out.Nulls = c.out.Nulls[:0]
	}
	c.open.setAll(r)
	c.taken.whole = r
	for branch, condition := range c.conditions {
		outcomes, err := condition.eval(c.open.rows())
		if err != nil {
			return nil, err
		}
		open, taken := c.open.positions[:0], c.taken.positions[:0]
		for i, position := range c.open.positions {
			if isTrue(outcomes, i) {
				taken = append(taken, position)
			} else {
				open = append(open, position)
			}
		}
		c.open.positions, c.taken.positions = open, taken
		if err := c.take(branch, &c.taken); err != nil || len(open) == 0 {
			return &c.out, err
		}
	}
	return &c.out, c.take(len(c.conditions), &c.open)
}

func (c *caseExpr) take(branch int, s *subset) error {
	if len(s.positions) == 0 {
		return nil
	}
	results, err := c.results[branch].eval(s.rows())
	if err == nil {
		column.Scatter(&c.out, results, s.positions)
	}
	return err
}

type coalesce struct {
	args []operand
	open subset
	out  types.Vector
}

func (c *coalesce) eval(r rows) (*types.Vector, error) {
	c.out.Resize(c.out.Kind, r.n)
	c.open.setAll(r)
	for _, arg := range c.args {
		values, err := arg.eval(c.open.rows())
		if err != nil {
			return nil, err
		}
		column.Scatter(&c.out, values, c.open.positions)
		open := c.open.positions[:0]
		for i, null := range values.Nulls {
			if null {
				open = append(open, c.open.positions[i])
			}
		}
		c.open.positions = open
		if len(open) == 0 {
			break
		}
	}
	return &c.out, nil
}
