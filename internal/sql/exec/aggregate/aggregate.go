// Package aggregate computes aggregate functions for many groups at once, with
// PostgreSQL's results.
//
// Groups are numbered from 0. The caller applies FILTER, DISTINCT and ORDER BY;
// a State applies each function's rule for NULLs. It belongs to one goroutine.
package aggregate

import (
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// accumulator holds the state of one function for every group.
type accumulator interface {
	// Resize adds empty groups until there are n. With 0 it forgets them all.
	Resize(n int)
	// Add gives row i of args to groups[i].
	Add(groups []int32, args []*types.Vector) error
	// Result sets out, which has its kind already, to every group's result so far.
	Result(out *types.Vector) error
	// Footprint estimates the bytes that the state holds.
	Footprint() int
}

// runAdder is an accumulator that is quicker with many rows of one group.
type runAdder interface {
	// addRun gives a group the rows from one up to another. It may decline, and then changes nothing.
	addRun(group int32, args []*types.Vector, from, to int) (done bool)
}

// Spec describes a call. An ordered-set aggregate takes its WITHIN GROUP item first.
type Spec struct {
	Func   plan.AggregateFunc
	Args   []types.Type
	Result types.Type
	// Descending is the direction of WITHIN GROUP.
	Descending bool
	// InOrder adds floats one by one, so that their digits do not depend on how the rows come in batches.
	InOrder bool
	// Rising is that of the plan.AggregateCall.
	Rising bool
	// Yield is called while a Result takes long. Its error is that Result's.
	Yield func() error
	// Hold is asked before memory is taken that can be far more than a batch's. It is given the total, which Footprint leaves out.
	Hold func(bytes int) error
}

// State holds the state of one function for every group.
type State struct {
	accumulator
	// runs is the accumulator again, or nil.
	runs runAdder
	// A row is left out if an argument from tested up to untested is NULL.
	tested, untested int
	// These hold the rows that are not left out.
	rows, groups []int32
	args         []*types.Vector
}

// New returns a State with no groups.
func New(spec Spec) State {
	var s State
	switch {
	case len(spec.Args) == 0:
		s.accumulator = &counter{}
	case spec.Func == plan.ArrayAgg:
		s.accumulator = &collector{spec: spec}
	case spec.Func == plan.JoinSummaries:
		s.accumulator, s.untested = &summaries{spec: spec}, 1
	case spec.Func.OverTime():
		signals := newSignals(spec)
		s.accumulator, s.tested, s.untested = signals, signals.time, signals.time+2
	case spec.Func.Regression():
		s.accumulator, s.untested = &regression{function: spec.Func}, len(spec.Args)
	case spec.Func == plan.First || spec.Func == plan.Last:
		s.accumulator, s.tested, s.untested = newExtreme(spec, 1), 1, 2
	default:
		s.accumulator, s.untested = newStrict(spec), 1
	}
	if !spec.InOrder {
		s.runs, _ = s.accumulator.(runAdder)
	}
	return s
}

// nextNull returns the first row from one up to another that is left out, or that other.
func (s *State) nextNull(args []*types.Vector, from, to int) int {
	for _, arg := range args[s.tested:s.untested] {
		if len(arg.Nulls) > 0 {
			to = from + column.FirstSet(arg.Nulls[from:to])
		}
	}
	return to
}

// Add gives row i of args to groups[i].
func (s *State) Add(groups []int32, args []*types.Vector) error {
	if s.nextNull(args, 0, len(groups)) == len(groups) {
		return s.accumulator.Add(groups, args)
	}
	s.list(args, 0, len(groups))
	s.groups = column.Gathered(s.groups, groups, s.rows)
	return s.addListed(args)
}

// AddRun gives one group the rows of args from one up to another.
func (s *State) AddRun(group int32, args []*types.Vector, from, to int) error {
	// Between close NULLs, rows are quicker to gather.
	const fewRows = 8
	for misses := 0; s.runs != nil && from < to && misses < 2; {
		end := s.nextNull(args, from, to)
		if from < end && !s.runs.addRun(group, args, from, end) {
			break
		}
		if end-from < fewRows {
			misses++
		}
		from = end + 1
	}
	if from >= to {
		return nil
	}
	s.list(args, from, to)
	if s.runs != nil && len(s.rows) > 0 && s.runs.addRun(group, s.gather(args), 0, len(s.rows)) {
		return nil
	}
	s.groups = column.Extended(s.groups[:0], len(s.rows), group)
	return s.addListed(args)
}

// list sets s.rows to those from one up to another that are not left out.
func (s *State) list(args []*types.Vector, from, to int) {
	s.rows = column.Consecutive(s.rows, from, to)
	for _, arg := range args[s.tested:s.untested] {
		if len(arg.Nulls) > 0 {
			s.rows = column.Unset(s.rows, arg.Nulls)
		}
	}
}

func (s *State) gather(args []*types.Vector) []*types.Vector {
	for i, arg := range args {
		if i == len(s.args) {
			s.args = append(s.args, new(types.Vector))
		}
		s.args[i].Gather(arg, s.rows)
	}
	return s.args
}

func (s *State) addListed(args []*types.Vector) error {
	return s.accumulator.Add(s.groups, s.gather(args))
}

func newStrict(spec Spec) accumulator {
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

func (c *counter) addRun(group int32, _ []*types.Vector, from, to int) bool {
	if !c.weighted {
		c.states[group] += int64(to - from)
	}
	return !c.weighted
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

// floatResults is results for floats, which are NULL where they are not defined.
func floatResults[T any](out *types.Vector, all []T, function plan.AggregateFunc, result func(*T, plan.AggregateFunc) (float64, bool)) error {
	out.Resize(types.KindFloat, len(all))
	for group := range all {
		value, defined := result(&all[group], function)
		if out.Floats[group] = value; !defined {
			out.SetNull(group)
		}
	}
	return nil
}
