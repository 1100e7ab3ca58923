package exec

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// curve is a chain of functions of a reading's time, each of which follows the one before. So a
// comparison of its result changes at one time, which a search finds without any algebra.
type curve struct {
	x     *execution
	steps []curveStep
	// accepts and other are the comparison. It is not an equality.
	accepts builtin.Comparison
	other   types.Value
}

type curveStep struct {
	function *builtin.Function
	// operands has a NULL at position, where args takes the result of the step before.
	operands operands
	position int
	args     []types.Value
}

// curve returns nil if e is a column.
func (b builder) curve(e plan.Expr) *curve {
	call, ok := e.(*plan.Call)
	if !ok {
		return nil
	}
	position := slices.IndexFunc(call.Args, func(arg plan.Expr) bool {
		return slices.ContainsFunc(plan.ExprTraits(arg).Free, func(c plan.Column) bool { return b.outer.column(c) == nil })
	})
	c := b.curve(call.Args[position])
	if c == nil {
		c = &curve{x: b.x}
	}
	args := slices.Clone(call.Args)
	args[position] = plan.Const{Type: args[position].ResultType()}
	c.steps = append(c.steps, curveStep{function: call.Func, operands: b.operands(args, sources{}), position: position})
	return c
}

func (c *curve) variation() (most variation) {
	if c != nil {
		for _, step := range c.steps {
			most = max(most, variationOf(step.operands.list...))
		}
	}
	return most
}

func (c *curve) holds(time int64) (_ bool, err error) {
	value := types.NewTimestamp(time)
	for _, step := range c.steps {
		step.args[step.position] = value
		value, err = step.function.Call(c.x.functions, step.args)
		if err != nil || value.IsNull() {
			return false, err
		}
	}
	return c.accepts.Holds(types.Compare(value, c.other)), nil
}

// narrow takes off one end of w times at which a comparison of the curve does not hold. It
// reports whether those are all.
func (c *curve) narrow(w *scan.Window, accepts builtin.Comparison, other types.Value) (exact bool, err error) {
	c.accepts, c.other = accepts, other
	for i := range c.steps {
		step := &c.steps[i]
		if step.args, err = step.operands.values(step.args[:0]); err != nil {
			return false, err
		}
	}
	inside, outside, found := c.search(c.x.functions.Now)
	if !found {
		return false, nil
	}
	var margin int64
	for _, step := range c.steps {
		switch step.function.Trend(c.x.functions, step.args, step.position) {
		case builtin.Erratic:
			return false, nil
		case builtin.Wobbly:
			margin = int64(len(c.steps)) * builtin.Wobble
		case builtin.Steady:
		}
	}
	if inside > outside {
		w.From = max(w.From, inside-margin)
	} else {
		w.To = min(w.To, inside+margin)
	}
	return margin == 0, nil
}

// search returns two neighbouring times, at only the first of which the comparison holds. It
// leaves the steps' arguments as they are at one of them.
func (c *curve) search(start int64) (inside, outside int64, found bool) {
	atStart, err := c.holds(start)
	if err != nil {
		return 0, 0, false
	}
	const farthest = 1 << 56
	same, other := start, start
	for distance := -types.Minute; other == start; distance *= -4 {
		if distance > farthest {
			return 0, 0, false
		}
		if holds, err := c.holds(start + distance); err == nil && holds != atStart {
			other = start + distance
		}
	}
	for max(same-other, other-same) > 1 {
		middle := same + (other-same)/2
		switch holds, err := c.holds(middle); {
		case err != nil:
			return 0, 0, false
		case holds == atStart:
			same = middle
		default:
			other = middle
		}
	}
	if atStart {
		return same, other, true
	}
	return other, same, true
}
