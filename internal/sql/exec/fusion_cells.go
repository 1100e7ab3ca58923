package exec

import (
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// cells cuts the times from from to until so that no cell crosses the edge of a bucket.
type cells struct {
	origin, width, from, until int64
}

// into returns how far a time is into its cell.
func (c cells) into(time int64) int64 {
	_, phase := types.FloorDivide(c.origin, c.width)
	_, into := types.FloorDivide(time, c.width)
	_, into = types.FloorDivide(into-phase, c.width)
	return into
}

// cutBy returns cells that cross no edge of either. Where even ones would be tiny, they end with the first of the wider.
func (c cells) cutBy(wider cells) cells {
	const mostParts = 24
	if c.width > wider.width {
		c, wider = wider, c
	}
	c.until = min(c.until, wider.until)
	if common := types.GCD(types.GCD(c.width, wider.width), c.into(wider.origin)); common >= c.width/mostParts {
		c.width = common
	} else if end, ok := types.AddInts(c.from, wider.width-1-wider.into(c.from)); ok {
		c.until = min(c.until, end)
	}
	return c
}

// rounding is one of a plan.SummaryScan's Roundings.
type rounding struct {
	function *builtin.Function
	// operands are its arguments, with NULL for the time, and then one for each of the shifts, the outermost first.
	operands operands
	shifts   []*builtin.Function
	values   []types.Value
}

func (b builder) rounding(e plan.Expr) rounding {
	call := e.(*plan.Call)
	r, args := rounding{function: call.Func}, slices.Clone(call.Args)
	for shift, _ := args[1].(*plan.Call); shift != nil; shift, _ = args[1].(*plan.Call) {
		time, by := plan.Shifted(shift)
		args[1] = time
		r.shifts, args = append(r.shifts, shift.Func), append(args, by)
	}
	args[1] = plan.Const{Type: call.Args[1].ResultType()}
	r.operands = b.operands(args, sources{})
	return r
}

func (r *rounding) cellsFrom(env *builtin.Env, from int64) cells {
	single, moved, args := cells{0, 1, from, types.Infinity}, int64(0), len(r.values)-len(r.shifts)
	endBy := func(until int64) {
		if until, ok := types.SubtractInts(until, moved); ok {
			single.until = min(single.until, until)
		}
	}
	for i, shift := range slices.Backward(r.shifts) {
		amount, until, ok := shift.Shift(env, r.values[args+i], from+moved)
		if endBy(until); !ok {
			return single
		}
		moved += amount
	}
	origin, width, until, ok := r.function.Grid(env, r.values[:args], from+moved)
	if !ok {
		return single
	}
	endBy(until)
	return cells{origin - moved, width, from, single.until}
}

func (s *summaryScan) cellsFrom(from int64) cells {
	all := s.roundings[0].cellsFrom(s.x.functions, from)
	for i := 1; i < len(s.roundings); i++ {
		all = all.cutBy(s.roundings[i].cellsFrom(s.x.functions, from))
	}
	return all
}

// enterCells makes s.cells hold a time.
func (s *summaryScan) enterCells(time int64) {
	if time < s.cells.from || time > s.cells.until {
		s.cells = s.cellsFrom(time)
	}
}
