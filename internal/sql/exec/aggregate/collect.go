package aggregate

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// joiner is string_agg.
type joiner struct {
	hold func(bytes int) error
	states[[]byte]
	bytes int
}

func (j *joiner) Resize(n int) {
	j.states.Resize(n)
	if n == 0 {
		j.bytes = 0
	}
}

func (j *joiner) Add(groups []int32, args []*types.Vector) error {
	// Rows can share a long string, which takes memory only once it is joined.
	more := 0
	for row := range groups {
		more += len(args[0].Strings[row]) + len(args[1].Get(row).Text())
	}
	if err := j.hold(j.bytes + more); err != nil {
		return err
	}
	for row, group := range groups {
		text := j.states[group]
		if text == nil {
			text = []byte{}
		} else {
			delimiter := args[1].Get(row).Text()
			text = append(cpu.Grown(text, len(delimiter)+len(args[0].Strings[row])), delimiter...)
		}
		text = append(text, args[0].Strings[row]...)
		j.bytes += len(text) - len(j.states[group])
		j.states[group] = text
	}
	return nil
}

func (j *joiner) Result(out *types.Vector) error {
	return results(out, j.states, func(text *[]byte) (types.Value, error) {
		if *text == nil {
			return types.Null(), nil
		}
		// The text is only ever appended to, so it need not be copied.
		return types.NewText(unsafe.String(unsafe.SliceData(*text), len(*text))), nil
	})
}

func (j *joiner) Footprint() int { return 24 * len(j.states) }

// collection is all of a group's values. Floats that will be sorted are kept apart, in
// a quarter of the space.
type collection struct {
	floats   []float64
	values   []types.Value
	fraction types.Value
	// Unless sorted is set, at finds each float as it is asked for.
	descending, sorted bool
	// selected is the position of the float that was found last, or -1. No later one is less, and no earlier one greater.
	selected int
	pace     *column.Pace
	compare  func(a, b types.Value) int
}

// collector is array_agg and the ordered-set aggregates.
type collector struct {
	states[collection]
	spec   Spec
	pace   column.Pace
	bytes  int
	spares [][]float64
}

func (c *collector) Resize(n int) {
	if n == 0 && len(c.states) > 0 {
		c.keepSpares()
	}
	old := len(c.states)
	c.states.Resize(n)
	for group := old; group < min(n, len(c.spares)); group++ {
		c.states[group].floats, c.spares[group] = c.spares[group], nil
	}
}

// keepSpares leaves the first groups' memory for the next run, as far as that is not much more than they have used.
func (c *collector) keepSpares() {
	const mostSpares = 1024
	clear(c.spares)
	room := 2 * c.bytes
	c.spares, c.bytes = c.spares[:0], 0
	for i := range min(len(c.states), mostSpares) {
		if room -= 8 * cap(c.states[i].floats); room >= 0 {
			c.spares = append(c.spares, c.states[i].floats[:0])
		}
	}
	clear(c.states)
}

func (c *collector) addRun(group int32, args []*types.Vector, from, to int) bool {
	if args[0].Kind != types.KindFloat || c.spec.Func == plan.ArrayAgg {
		return false
	}
	all := &c.states[group]
	if len(args) > 1 && all.len() == 0 {
		all.fraction = args[1].Get(from)
	}
	all.floats = append(cpu.Grown(all.floats, to-from), args[0].Floats[from:to]...)
	c.bytes += 8 * (to - from)
	return true
}

func (c *collector) Add(groups []int32, args []*types.Vector) error {
	items := args[0]
	asFloats := items.Kind == types.KindFloat && c.spec.Func != plan.ArrayAgg
	for row, group := range groups {
		all := &c.states[group]
		if len(args) > 1 && all.len() == 0 {
			all.fraction = args[1].Get(row)
		}
		if asFloats {
			all.floats = cpu.Append(all.floats, items.Floats[row])
			c.bytes += 8
		} else {
			all.values = cpu.Append(all.values, items.Get(row))
			c.bytes += items.Get(row).Footprint()
		}
	}
	return nil
}

func (c *collector) Footprint() int { return 112*len(c.states) + c.bytes }

func (c *collector) Result(out *types.Vector) error {
	c.pace = column.Pace{Yield: c.spec.Yield}
	err := c.results(out)
	return cmp.Or(c.pace.Err, err)
}

func (c *collector) results(out *types.Vector) error {
	made := 0
	return results(out, c.states, func(all *collection) (types.Value, error) {
		all.pace, all.compare = &c.pace, types.CompareAs(c.spec.Args[0])
		switch {
		case all.len() == 0 || !c.pace.Step():
			return types.Null(), nil
		case c.spec.Func == plan.ArrayAgg:
			return types.NewArray(all.values), nil
		}
		const fewFractions = 16
		all.descending, all.sorted, all.selected = c.spec.Descending, false, -1
		if c.spec.Func == plan.Mode || all.fraction.Kind() == types.KindArray && all.fraction.Len() > fewFractions || len(all.floats) == 0 || hasNaN(all.floats, &c.pace) {
			all.sort()
		}
		switch {
		case c.spec.Func == plan.Mode:
			return all.mode(), nil
		case all.fraction.Kind() != types.KindArray:
			return all.percentile(all.fraction, c.spec.Func)
		}
		points := all.fraction.Elements()
		for i, fraction := range points {
			var err error
			if points[i], err = all.percentile(fraction, c.spec.Func); err != nil {
				return types.Null(), err
			}
			made += points[i].Footprint()
			if err := c.spec.Hold(made); err != nil || !c.pace.Step() {
				return types.Null(), err
			}
		}
		return types.NewArray(points), nil
	})
}

func (c *collection) len() int { return len(c.floats) + len(c.values) }

// at returns the value that is at a position in the order.
func (c *collection) at(i int) types.Value {
	if c.descending {
		i = c.len() - 1 - i
	}
	if len(c.floats) == 0 {
		return c.values[i]
	}
	switch {
	case c.sorted || i == c.selected:
	case i > c.selected:
		selectFloat(c.floats[c.selected+1:], i-c.selected-1, c.pace)
	default:
		selectFloat(c.floats[:c.selected], i, c.pace)
	}
	c.selected = i
	return types.NewFloat(c.floats[i])
}

func (c *collection) sort() {
	sortPaced(c.floats, types.CompareFloats, c.pace)
	sortPaced(c.values, c.compare, c.pace)
	c.sorted = true
}

func sortPaced[T any](items []T, compare func(a, b T) int, pace *column.Pace) {
	slices.SortFunc(items, func(a, b T) int {
		if !pace.Step() {
			return 0
		}
		return compare(a, b)
	})
}

func (c *collection) mode() types.Value {
	best, bestCount := 0, 0
	for start, end := 0, 0; start < c.len() && c.pace.Step(); start = end {
		for end < c.len() && c.compare(c.at(start), c.at(end)) == 0 {
			end++
		}
		if end-start > bestCount {
			best, bestCount = start, end-start
		}
	}
	return c.at(best)
}

func (c *collection) percentile(fraction types.Value, function plan.AggregateFunc) (types.Value, error) {
	if fraction.IsNull() {
		return fraction, nil
	}
	share := fraction.Float()
	if share < 0 || share > 1 || math.IsNaN(share) {
		return types.Null(), sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", share)
	}
	if function == plan.PercentileDisc {
		return c.at(max(int(math.Ceil(share*float64(c.len())))-1, 0)), nil
	}
	position, between := math.Modf(share * float64(c.len()-1))
	low := c.at(int(position))
	if between == 0 {
		return low, nil
	}
	high := c.at(int(position) + 1)
	if low.Kind() == types.KindFloat {
		return types.NewFloat(low.Float() + between*(high.Float()-low.Float())), nil
	}
	gap, err := high.Interval().Subtract(low.Interval())
	if err == nil {
		gap, err = gap.Multiply(between)
	}
	if err == nil {
		gap, err = gap.Add(low.Interval())
	}
	return types.NewInterval(gap), err
}
