package aggregate

import (
	"math"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// Slider computes an aggregate over frames that move forward, with about three steps for a row however long they are.
//
// A frame is cut in two at a pivot. The aggregates from each earlier row up to the pivot are kept, and so is that
// from the pivot to the frame's end. Once a frame starts past the pivot, its end is the next. Nothing is subtracted.
type Slider struct {
	function plan.AggregateFunc
	arg, out *types.Vector
	// before[i] is of the i+1 rows before the pivot, and after of those from it up to end.
	before     []part
	after      part
	pivot, end int
}

// part is the aggregate of some rows. a and b are a sum and what it has lost, or a is the best value. A variance
// has them as the origin and the sum of moments.
type part struct {
	count        int64
	a, b, spread float64
}

// NewSlider returns nil for a call that no Slider computes.
func NewSlider(function plan.AggregateFunc, args []types.Type, result types.Type) *Slider {
	switch function {
	case plan.Count:
	case plan.Sum:
		if result != types.Float8 && result != types.Int8 {
			return nil
		}
	case plan.Avg, plan.Min, plan.Max, plan.VarSamp, plan.VarPop, plan.StddevSamp, plan.StddevPop:
		if args[0] != types.Float8 {
			return nil
		}
	default:
		return nil
	}
	return &Slider{function: function}
}

// Start begins a partition. args and out have a row for each of the window's.
func (s *Slider) Start(args []*types.Vector, out *types.Vector) {
	s.arg, s.out, s.before, s.after, s.pivot, s.end = &noValues, out, s.before[:0], part{}, -1, -1
	if len(args) > 0 {
		s.arg = args[0]
	}
}

var noValues types.Vector

// Footprint estimates the bytes that s holds.
func (s *Slider) Footprint() int { return 32 * len(s.before) }

// one returns the part of a single row.
func (s *Slider) one(row int) part {
	switch {
	case s.arg.IsNull(row):
		return part{}
	case len(s.arg.Floats) > 0:
		return part{count: 1, a: s.arg.Floats[row]}
	case s.function == plan.Sum:
		// A sum that is a bigint is of smaller integers, and exact while it is below 2^53.
		return part{count: 1, a: float64(s.arg.Ints[row])}
	}
	return part{count: 1}
}

// join returns the part of two that follow one another. A NaN always spreads.
func (s *Slider) join(first, second part) part {
	switch {
	case first.count == 0:
		return second
	case second.count == 0:
		return first
	}
	switch s.function {
	case plan.Count:
	case plan.Sum, plan.Avg:
		sum, lost := simd.TwoSum(first.a, second.a)
		first.a, first.b = sum, first.b+second.b+lost
	case plan.Min:
		if second.a < first.a || second.a != second.a {
			first.a = second.a
		}
	case plan.Max:
		if second.a > first.a || second.a != second.a {
			first.a = second.a
		}
	default:
		m := moments{first.count, first.a, first.b, first.spread}
		m.mergeDistances(second.count, second.b+float64(second.count)*(second.a-first.a), second.spread)
		first.b, first.spread = m.sum, m.spread
	}
	first.count += second.count
	return first
}

// Slide sets the results of the rows from first on, whose frames are from from[i] up to to[i]. It returns
// false if it meets a number that is not finite, and the whole partition must then be computed in another way.
func (s *Slider) Slide(first int, from, to []int32) (done bool) {
	for i, start := range from {
		start, end := int(start), int(max(start, to[i]))
		if start > s.pivot || s.pivot-start > len(s.before) || end < s.end {
			s.turn(start, end)
		}
		for ; s.end < end; s.end++ {
			s.after = s.join(s.after, s.one(s.end))
		}
		whole := s.after
		if start < s.pivot {
			whole = s.join(s.before[s.pivot-start-1], whole)
		}
		if !s.set(first+i, whole) {
			return false
		}
	}
	return true
}

// turn makes a frame's end the pivot, or its start for the first, since that may never move.
func (s *Slider) turn(start, end int) {
	if s.pivot < 0 {
		end = start
	}
	s.before, s.after, s.pivot, s.end = column.Resized(s.before, end-start), part{}, end, end
	var rest part
	for i := range s.before {
		rest = s.join(s.one(end-1-i), rest)
		s.before[i] = rest
	}
}

func (s *Slider) set(row int, p part) (finite bool) {
	result, defined := p.a, p.count > 0
	switch s.function {
	case plan.Count:
		s.out.Ints[row] = p.count
		return true
	case plan.Min, plan.Max:
	case plan.Sum:
		result += p.b
	case plan.Avg:
		result = (p.a + p.b) / float64(max(p.count, 1))
	default:
		m := moments{p.count, p.a, p.b, p.spread}
		result, defined = m.variance(s.function)
	}
	switch {
	case !defined:
		s.out.SetNull(row)
		return true
	case s.out.Kind == types.KindInt:
		s.out.Ints[row] = int64(result)
		return math.Abs(result) < 1<<53
	}
	s.out.Floats[row] = result
	return result-result+p.a-p.a == 0
}
