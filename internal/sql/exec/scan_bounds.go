package exec

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// No reading lies at an infinity, which leaves room to step past the ends.
const earliest, latest = types.MinusInfinity + 1, types.Infinity - 1

// bound compares a column, or a function of it, with a value that is the same for all rows.
type bound struct {
	accepts builtin.Comparison
	value   operand
	// curve is nil for the column itself.
	curve *curve
}

// bounds tests plan.Bounds.
type bounds struct {
	x             *execution
	times, values []bound
	// fixed says that what follows holds throughout the run in epoch.
	fixed bool
	epoch uint64

	// A reading passes if its time is in window, the rank of its value is in ranks and not in
	// excluded, and it passes the bounds in unsure.
	window, ranks scan.Window
	// from is where window started, before its scan changed it.
	from     int64
	excluded []int64
	unsure   []*bound

	flags      []int64
	positions  []int32
	keptTimes  []int64
	keptValues []float64
}

func (b builder) bounds(n plan.Bounds) *bounds {
	most := perRun
	build := func(e plan.Expr) bound {
		compare, _ := e.(*plan.Compare)
		built := bound{comparisonOf(compare.Op), b.scalar(compare.Right), b.curve(compare.Left)}
		most = max(most, built.value.variation, built.curve.variation())
		return built
	}
	built := &bounds{x: b.x, times: plan.Map(plan.Conjuncts(n.Times), build), values: plan.Map(plan.Conjuncts(n.Values), build)}
	built.fixed = most == perRun
	return built
}

// settle works out what passes now, and reports whether anything can.
func (b *bounds) settle() (bool, error) {
	if !b.fixed || b.epoch != b.x.epoch {
		if err := b.evaluate(); err != nil {
			return false, err
		}
		b.epoch, b.from = b.x.epoch, b.window.From
	}
	return b.window.From <= b.window.To && b.ranks.From <= b.ranks.To, nil
}

func (b *bounds) evaluate() error {
	everything, nothing := scan.Window{From: earliest, To: latest}, scan.Window{From: latest, To: earliest}
	b.window, b.ranks, b.excluded, b.unsure = everything, everything, b.excluded[:0], b.unsure[:0]
	for i := range b.times {
		edge := &b.times[i]
		value, err := edge.value.value()
		if err != nil || value.IsNull() {
			b.window = nothing
			return err
		}
		if edge.curve == nil {
			narrowTo(&b.window, edge.accepts, min(max(value.Int(), earliest), latest))
			continue
		}
		if exact, err := edge.curve.narrow(&b.window, edge.accepts, value); err != nil {
			return err
		} else if !exact {
			b.unsure = append(b.unsure, edge)
		}
	}
	for _, edge := range b.values {
		value, err := edge.value.value()
		if err != nil || value.IsNull() {
			b.ranks = nothing
			return err
		}
		if edge.accepts == builtin.NotEqual {
			b.excluded = append(b.excluded, rank(value.Float()))
		}
		narrowTo(&b.ranks, edge.accepts, rank(value.Float()))
	}
	return nil
}

// narrowTo takes off the ends of w what a comparison with a number does not accept.
func narrowTo(w *scan.Window, accepts builtin.Comparison, at int64) {
	step := truth(!accepts.Holds(0))
	if !accepts.Holds(-1) {
		w.From = max(w.From, at+step)
	}
	if !accepts.Holds(1) {
		w.To = min(w.To, at-step)
	}
}

// rank numbers floats in the order of types.CompareFloats.
func rank(f float64) int64 { return column.Rank(f) }

// unrank undoes rank for all but NaN.
func unrank(r int64) float64 {
	return math.Copysign(math.Float64frombits(uint64(max(r, -r))), float64(r))
}

func (b *bounds) hasCurves() bool {
	return slices.ContainsFunc(b.times, func(edge bound) bool { return edge.curve != nil })
}

// testsReadings reports whether some readings within the window may not pass.
func (b *bounds) testsReadings() bool { return len(b.values)+len(b.unsure) > 0 }

// howMany is how many of some readings pass.
type howMany uint8

const (
	nonePass howMany = iota
	anyMayPass
	somePass
	allPass
)

// judge tells from the extremes of readings within the window how many pass.
func (b *bounds) judge(s *scan.Summary) howMany {
	if s.Count == 0 {
		return nonePass
	}
	low, high := rank(s.Min), rank(s.Max)
	if len(b.values) == 0 {
		low, high = 0, 0
	}
	switch {
	case high < b.ranks.From || low > b.ranks.To:
		return nonePass
	case len(b.unsure) > 0 || slices.ContainsFunc(b.excluded, func(r int64) bool { return low <= r && r <= high }):
		return anyMayPass
	case low >= b.ranks.From && high <= b.ranks.To:
		return allPass
	case low >= b.ranks.From || high <= b.ranks.To:
		return somePass
	}
	return anyMayPass
}

// flagRanks sets b.flags where the rank of a value is in b.ranks.
func (b *bounds) flagRanks(values []float64) {
	from, to := max(b.ranks.From, rank(math.Inf(-1))), min(b.ranks.To, rank(math.Inf(1)))
	if from > to || !simd.Between(b.flags, values, unrank(from), unrank(to)) {
		for i, value := range values {
			b.flags[i] = truth(rank(value) >= b.ranks.From && rank(value) <= b.ranks.To)
		}
	}
}

// count returns how many values pass, if their ranks alone decide that.
func (b *bounds) count(values []float64) (_ int64, decided bool) {
	if len(b.values) == 0 || len(b.excluded)+len(b.unsure) > 0 {
		return 0, false
	}
	b.flags = column.Resized(b.flags, len(values))
	b.flagRanks(values)
	return simd.Count(b.flags), true
}

// keep returns those that pass of readings within the window. They are valid until the next call. times may be empty, unless
// the bounds have curves.
func (b *bounds) keep(times []int64, values []float64) ([]int64, []float64, error) {
	if !b.testsReadings() {
		return times, values, nil
	}
	b.flags, b.positions = column.Resized(b.flags, len(values)), column.Resized(b.positions, len(values))
	b.flagRanks(values)
	passing := simd.Positions(b.positions, b.flags)
	b.keptValues = column.Gathered(b.keptValues, values, passing)
	if len(times) == 0 {
		if len(b.excluded) > 0 {
			b.keptValues = slices.DeleteFunc(b.keptValues, func(value float64) bool { return slices.Contains(b.excluded, rank(value)) })
		}
		return nil, b.keptValues, nil
	}
	b.keptTimes = column.Gathered(b.keptTimes, times, passing)
	keptTimes, keptValues, n := b.keptTimes, b.keptValues, len(passing)
	if len(b.excluded)+len(b.unsure) == 0 {
		return keptTimes[:n], keptValues[:n], nil
	}
	left := 0
	for i, value := range keptValues[:n] {
		passes := !slices.Contains(b.excluded, rank(value))
		for _, edge := range b.unsure {
			holds, err := edge.curve.holds(keptTimes[i])
			if err != nil {
				return nil, nil, err
			}
			passes = passes && holds
		}
		keptTimes[left], keptValues[left] = keptTimes[i], value
		left += int(truth(passes))
	}
	return keptTimes[:left], keptValues[:left], nil
}
