package aggregate

import (
	"cmp"
	"math"

	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// degreesOfFreedom returns what a variance of count values is divided by.
func degreesOfFreedom(function plan.AggregateFunc, count int64) int64 {
	if function == plan.VarSamp || function == plan.StddevSamp {
		return count - 1
	}
	return count
}

func isDeviation(function plan.AggregateFunc) bool {
	return function == plan.StddevSamp || function == plan.StddevPop
}

// moments never subtracts one sum of squares from another, and keeps its sum as
// distances from origin, so large and nearly equal values lose no digits.
type moments struct {
	count               int64
	origin, sum, spread float64
}

// merge adds a part.
func (m *moments) merge(count int64, sum, spread float64) {
	if m.count == 0 {
		m.origin = sum / float64(count)
	}
	m.mergeDistances(count, math.FMA(-m.origin, float64(count), sum), spread)
}

// mergeDistances is the update of Chan, Golub and LeVeque, given a part's sum of distances from m.origin.
func (m *moments) mergeDistances(count int64, distances, spread float64) {
	old, added := float64(m.count), float64(count)
	gap := distances/added - m.sum/max(old, 1)
	m.spread += spread + gap*gap*old*added/(old+added)
	m.sum += distances
	m.count += count
}

// variance returns a function of the moments, if it is defined.
func (m *moments) variance(function plan.AggregateFunc) (_ float64, defined bool) {
	freedom := float64(degreesOfFreedom(function, m.count))
	switch {
	case function == plan.Spread:
		return m.spread, freedom > 0
	case isDeviation(function):
		return math.Sqrt(m.spread / freedom), freedom > 0
	}
	return m.spread / freedom, freedom > 0
}

type floatVariance struct {
	states[moments]
	function plan.AggregateFunc
}

func (v *floatVariance) Add(groups []int32, args []*types.Vector) error {
	for row, group := range groups {
		count, sum, spread := int64(1), args[0].Floats[row], 0.0
		if len(args) > 1 {
			count, sum, spread = weight(args, row), args[1].Floats[row], sum
		}
		m := &v.states[group]
		finite := m.spread*0+sum*0+spread*0 == 0
		m.merge(count, sum, spread)
		if m.spread-m.spread != 0 {
			if finite || isOverflowed(sum) || isOverflowed(spread) {
				return Overflow()
			}
			m.spread = math.NaN()
		}
	}
	return nil
}

func (v *floatVariance) addRun(group int32, args []*types.Vector, from, to int) bool {
	if len(args) > 1 {
		return false
	}
	m, values, count := v.states[group], args[0].Floats[from:to], float64(to-from)
	if m.count == 0 {
		m.origin = values[0]
	}
	part := simd.SumProducts(values, values, values[0], values[0])
	m.mergeDistances(int64(to-from), part.X+count*(values[0]-m.origin), max(0, part.XX-part.X*(part.X/count)))
	if m.spread-m.spread != 0 {
		return false
	}
	v.states[group] = m
	return true
}

func (v *floatVariance) Result(out *types.Vector) error {
	return floatResults(out, v.states, v.function, (*moments).variance)
}

func (v *floatVariance) Footprint() int { return 32 * len(v.states) }

type exactMoments struct {
	count        int64
	sum, squares types.Decimal
}

// arithmetic keeps the first error of a chain of operations on numerics.
type arithmetic struct{ err error }

func (a *arithmetic) check(d types.Decimal, err error) types.Decimal {
	if a.err == nil {
		a.err = err
	}
	return d
}

type exactVariance struct {
	states[exactMoments]
	function plan.AggregateFunc
	digits   digits
}

func (v *exactVariance) Resize(n int) {
	v.states.Resize(n)
	if n == 0 {
		v.digits.bytes = 0
	}
}

func (v *exactVariance) Add(groups []int32, args []*types.Vector) error {
	var a arithmetic
	for row, group := range groups {
		sum := decimalAt(args[0], row)
		squares := sum
		if len(args) == 1 {
			squares = a.check(sum.Multiply(sum))
		} else {
			sum = decimalAt(args[1], row)
		}
		m := &v.states[group]
		old := *m
		*m = exactMoments{m.count + weight(args, row), a.check(m.sum.Add(sum)), a.check(m.squares.Add(squares))}
		if err := cmp.Or(a.err, v.digits.replace(old.sum, m.sum), v.digits.replace(old.squares, m.squares)); err != nil {
			return err
		}
	}
	return nil
}

func (v *exactVariance) Result(out *types.Vector) error {
	return numericResults(&v.digits, out, v.states, func(m *exactMoments) (types.Value, error) {
		freedom := degreesOfFreedom(v.function, m.count)
		if freedom <= 0 {
			return types.Null(), nil
		}
		if v.function == plan.Spread {
			return types.NewNumeric(m.squares), nil
		}
		var a arithmetic
		count := types.NewDecimal(m.count, 0)
		excess := a.check(a.check(count.Multiply(m.squares)).Subtract(a.check(m.sum.Multiply(m.sum))))
		if excess.IsFinite() && excess.Sign() <= 0 {
			return types.NewNumeric(types.NewDecimal(0, 0)), a.err
		}
		result := a.check(excess.Divide(a.check(count.Multiply(types.NewDecimal(freedom, 0)))))
		if isDeviation(v.function) {
			result = a.check(result.Sqrt(result.Scale()))
		}
		return types.NewNumeric(result), a.err
	})
}

func (v *exactVariance) Footprint() int { return 72 * len(v.states) }
