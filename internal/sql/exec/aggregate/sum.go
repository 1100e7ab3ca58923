package aggregate

import (
	"math"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func newSum(spec Spec) accumulator {
	average := spec.Func == plan.Avg
	switch spec.Args[0].Kind() {
	case types.KindFloat:
		return &floatSum{average: average, single: spec.Result == types.Float4}
	case types.KindInterval:
		return &intervalSum{average: average}
	default:
		return &exactSum{digits: digits{spec: spec}, average: average}
	}
}

// weight returns how many values a row stands for. In a merging form that is the
// last argument.
func weight(args []*types.Vector, row int) int64 {
	if len(args) == 1 {
		return 1
	}
	return args[len(args)-1].Ints[row]
}

// floatTotal keeps what rounding has taken from its sum, so that the sums of parts are good
// enough to merge their variances by.
type floatTotal struct {
	count     int64
	sum, lost float64
}

type floatSum struct {
	states[floatTotal]
	average, single bool
}

func (s *floatSum) Add(groups []int32, args []*types.Vector) error {
	values, totals := args[0].Floats[:len(groups)], s.states
	for row, group := range groups {
		total, value := &totals[group], values[row]
		sum, lost := simd.TwoSum(total.sum, value)
		if s.single {
			sum = float64(float32(sum))
		}
		if sum-sum != 0 && (overflowed(sum, total.sum, value) || isOverflowed(value)) {
			return Overflow()
		}
		total.count, total.sum, total.lost = total.count+weight(args, row), sum, total.lost+lost
	}
	return nil
}

func (s *floatSum) addRun(group int32, args []*types.Vector, from, to int) bool {
	if s.single || len(args) > 1 {
		return false
	}
	total := &s.states[group]
	part, lostInPart := simd.Sum(args[0].Floats[from:to])
	sum, lost := simd.TwoSum(total.sum, part)
	if sum-sum != 0 {
		return false
	}
	*total = floatTotal{total.count + int64(to-from), sum, total.lost + lost + lostInPart}
	return true
}

// overflowed reports whether an infinite result came from finite operands.
func overflowed(result, a, b float64) bool {
	return math.IsInf(result, 0) && !math.IsInf(a, 0) && !math.IsInf(b, 0)
}

// overflowedBits is a NaN that no arithmetic makes.
const overflowedBits = 0x7ffd_6f76_666c_6f77

// Overflowed stands for a part's sum or spread that has overflowed. It fails the aggregate that takes it in, if any does.
func Overflowed() float64 { return math.Float64frombits(overflowedBits) }

func isOverflowed(x float64) bool { return math.Float64bits(x) == overflowedBits }

// Overflow returns the error for a float that finite operands have made infinite.
func Overflow() error {
	return sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "value out of range: overflow")
}

func (s *floatSum) Result(out *types.Vector) error {
	out.Resize(types.KindFloat, len(s.states))
	for group, total := range s.states {
		if whole := total.sum + total.lost; whole-whole == 0 && !s.single {
			total.sum = whole
		}
		switch {
		case total.count == 0:
			out.SetNull(group)
		case s.average:
			out.Floats[group] = total.sum / float64(total.count)
		default:
			out.Floats[group] = total.sum
		}
	}
	return nil
}

func (s *floatSum) Footprint() int { return 24 * len(s.states) }

// exactTotal is whole plus rest. Integers stay in whole until it would overflow.
type exactTotal struct {
	count, whole int64
	rest         types.Decimal
}

func (t *exactTotal) value() (types.Decimal, error) { return t.rest.Add(types.NewDecimal(t.whole, 0)) }

// addSmall adds numerics if they and all sums have few digits.
func (t *exactTotal) addSmall(values []types.Value) (done bool) {
	var byScale [20]int64
	most := 0
	for i := range values {
		d := values[i].Numeric()
		coefficient, small := d.Small()
		if !small || d.Scale() >= len(byScale) {
			return false
		}
		if byScale[d.Scale()], small = types.AddInts(byScale[d.Scale()], coefficient); !small {
			return false
		}
		most = max(most, d.Scale())
	}
	rest, err := t.rest, error(nil)
	for scale := most; scale >= 0 && err == nil; scale-- {
		if scale == most || byScale[scale] != 0 {
			rest, err = rest.Add(types.NewDecimal(byScale[scale], scale))
		}
	}
	if err != nil || types.NewNumeric(rest).Expansion()+types.NewNumeric(t.rest).Expansion() > 0 {
		return false
	}
	t.count, t.rest = t.count+int64(len(values)), rest
	return true
}

// exactSum adds integers or numerics.
type exactSum struct {
	states[exactTotal]
	average bool
	digits  digits
}

func (s *exactSum) Resize(n int) {
	s.states.Resize(n)
	if n == 0 {
		s.digits.bytes = 0
	}
}

func (s *exactSum) Add(groups []int32, args []*types.Vector) (err error) {
	values := args[0]
	for row, group := range groups {
		total := &s.states[group]
		total.count += weight(args, row)
		if values.Kind == types.KindInt {
			if whole, ok := types.AddInts(total.whole, values.Ints[row]); ok {
				total.whole = whole
				continue
			}
		}
		old := total.rest
		if total.rest, err = old.Add(decimalAt(values, row)); err != nil {
			return err
		}
		if err := s.digits.replace(old, total.rest); err != nil {
			return err
		}
	}
	return nil
}

func (s *exactSum) addRun(group int32, args []*types.Vector, from, to int) bool {
	total := &s.states[group]
	if len(args) > 1 || args[0].Kind != types.KindInt {
		return len(args) == 1 && total.addSmall(args[0].Values[from:to])
	}
	whole := total.whole
	for _, value := range args[0].Ints[from:to] {
		var ok bool
		if whole, ok = types.AddInts(whole, value); !ok {
			return false
		}
	}
	total.count, total.whole = total.count+int64(to-from), whole
	return true
}

func decimalAt(v *types.Vector, row int) types.Decimal {
	if v.Kind == types.KindInt {
		return types.NewDecimal(v.Ints[row], 0)
	}
	return v.Values[row].Numeric()
}

func (s *exactSum) Result(out *types.Vector) error {
	return numericResults(&s.digits, out, s.states, func(total *exactTotal) (types.Value, error) {
		sum, err := total.value()
		switch {
		case err != nil || total.count == 0:
			return types.Null(), err
		case out.Kind == types.KindInt:
			whole, err := sum.Int(types.Int8)
			return types.NewInt(whole), err
		case s.average:
			sum, err = sum.Divide(types.NewDecimal(total.count, 0))
		}
		return types.NewNumeric(sum), err
	})
}

func (s *exactSum) Footprint() int { return 48 * len(s.states) }

type intervalTotal struct {
	count int64
	sum   types.Duration
}

type intervalSum struct {
	states[intervalTotal]
	average bool
}

func (s *intervalSum) Add(groups []int32, args []*types.Vector) (err error) {
	for row, group := range groups {
		total := &s.states[group]
		total.count += weight(args, row)
		if total.sum, err = total.sum.Add(args[0].Values[row].Interval()); err != nil {
			return err
		}
	}
	return nil
}

// addRun takes gaps between readings: they have no days or months, and cannot overflow.
func (s *intervalSum) addRun(group int32, args []*types.Vector, from, to int) bool {
	const longestBits, largestSum = 38, 1 << 62
	var sum, unusual int64
	for _, value := range args[0].Values[from:to] {
		d := value.Interval()
		sum, unusual = sum+d.Micros, unusual|d.Micros>>longestBits|int64(d.Days|d.Months)
	}
	total := &s.states[group]
	if unusual != 0 || len(args) > 1 || to-from >= largestSum>>longestBits || total.sum.Micros >= largestSum {
		return false
	}
	total.count, total.sum.Micros = total.count+int64(to-from), total.sum.Micros+sum
	return true
}

func (s *intervalSum) Result(out *types.Vector) error {
	return results(out, s.states, func(total *intervalTotal) (types.Value, error) {
		if total.count == 0 {
			return types.Null(), nil
		}
		if !s.average {
			return types.NewInterval(total.sum), nil
		}
		mean, err := total.sum.Divide(float64(total.count))
		return types.NewInterval(mean), err
	})
}

func (s *intervalSum) Footprint() int { return 24 * len(s.states) }
