// Package aggregate computes aggregate functions for many groups at once, with
// PostgreSQL's results.
//
// Groups are numbered from 0. The caller applies FILTER, DISTINCT and ORDER BY;
// the accumulators apply each function's rule for NULLs. An Accumulator belongs to
// one goroutine.
package aggregate

import (
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// Accumulator holds the state of one function for every group.
type Accumulator interface {
	// Resize adds empty groups until there are n. With 0 it forgets them all.
	Resize(n int)
	// Add gives row i of args to groups[i].
	Add(groups []int32, args []*types.Vector) error
	// Result sets out, which has its kind already, to every group's result so far.
	Result(out *types.Vector) error
	// Footprint estimates the bytes that the state holds.
	Footprint() int
}

// Spec describes a call. An ordered-set aggregate takes its WITHIN GROUP item first.
type Spec struct {
	Func   plan.AggregateFunc
	Args   []types.Type
	Result types.Type
	// Descending is the direction of WITHIN GROUP.
	Descending bool
	// Yield is called while a Result takes long. Its error is that Result's.
	Yield func() error
	// Hold is asked before memory is taken that can be far more than a batch's. It is given the total, which Footprint leaves out.
	Hold func(bytes int) error
}

// New returns an accumulator with no groups.
func New(spec Spec) Accumulator {
	switch {
	case len(spec.Args) == 0:
		return &counter{}
	case spec.Func == plan.ArrayAgg:
		return &collector{spec: spec}
	case spec.Func.OverTime():
		return newSignals(spec)
	case spec.Func.Regression():
		return &nullSkipper{Accumulator: &nullSkipper{Accumulator: &regression{function: spec.Func}, tested: 1}}
	case spec.Func == plan.First || spec.Func == plan.Last:
		return &nullSkipper{Accumulator: newExtreme(spec, 1), tested: 1}
	}
	return &nullSkipper{Accumulator: newStrict(spec)}
}

func newStrict(spec Spec) Accumulator {
	switch spec.Func {
	case plan.Count:
		return &counter{}
	case plan.SumCounts:
		return &counter{weighted: true}
	case plan.Sum, plan.Avg:
		return newSum(spec)
	case plan.Min, plan.Max, plan.BoolAnd, plan.BoolOr, plan.AnyValue:
		return newExtreme(spec, 0)
	case plan.VarSamp, plan.VarPop, plan.StddevSamp, plan.StddevPop, plan.Spread:
		if spec.Result == types.Float8 {
			return &floatVariance{function: spec.Func}
		}
		return &exactVariance{function: spec.Func, digits: digits{spec: spec}}
	case plan.BitAnd, plan.BitOr, plan.BitXor:
		return &bitwise{function: spec.Func}
	case plan.StringAgg:
		return &joiner{hold: spec.Hold}
	default:
		return &collector{spec: spec}
	}
}

// states is a list with an element for each group.
type states[T any] []T

func (s *states[T]) Resize(n int) {
	var empty T
	*s = column.Extended((*s)[:min(n, len(*s))], n, empty)
}

// nullSkipper keeps from an accumulator the rows in which one argument is NULL.
type nullSkipper struct {
	Accumulator
	tested       int
	rows, groups []int32
	args         []*types.Vector
}

func (s *nullSkipper) Add(groups []int32, args []*types.Vector) error {
	nulls := args[s.tested].Nulls
	if len(nulls) == 0 {
		return s.Accumulator.Add(groups, args)
	}
	s.rows, s.groups = s.rows[:0], s.groups[:0]
	for row, group := range groups {
		if !nulls[row] {
			s.rows, s.groups = append(s.rows, int32(row)), append(s.groups, group)
		}
	}
	for i, arg := range args {
		if i == len(s.args) {
			s.args = append(s.args, new(types.Vector))
		}
		s.args[i].Gather(arg, s.rows)
	}
	return s.Accumulator.Add(s.groups, s.args)
}

// counter counts rows, or adds up counts.
type counter struct {
	states[int64]
	weighted bool
}

func (c *counter) Add(groups []int32, args []*types.Vector) error {
	counts := c.states
	if !c.weighted {
		for _, group := range groups {
			counts[group]++
		}
		return nil
	}
	weights := args[0].Ints[:len(groups)]
	for row, group := range groups {
		counts[group] += weights[row]
	}
	return nil
}

func (c *counter) Result(out *types.Vector) error {
	out.Ints = append(out.Ints[:0], c.states...)
	return nil
}

func (c *counter) Footprint() int { return 8 * len(c.states) }

// results sets out to the result of each state.
func results[T any](out *types.Vector, all []T, result func(*T) (types.Value, error)) error {
	out.Resize(out.Kind, len(all))
	for group := range all {
		value, err := result(&all[group])
		if err != nil {
			return err
		}
		out.Set(group, value)
	}
	return nil
}
