package aggregate

import (
	"slices"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// extreme returns the first argument of the row in which the argument at position by
// is lowest, or highest.
type extreme struct {
	// best holds the arguments of each group's best row, where seen is set.
	best []types.Vector
	seen states[bool]
	by   int
	// better is the result of a comparison that replaces the best row.
	better int
}

func newExtreme(spec Spec, by int) *extreme {
	e := &extreme{best: make([]types.Vector, len(spec.Args)), by: by, better: -1}
	for i, arg := range spec.Args {
		e.best[i].Kind = arg.Kind()
	}
	if spec.Func == plan.Max || spec.Func == plan.BoolOr || spec.Func == plan.Last {
		e.better = 1
	}
	return e
}

func (e *extreme) Resize(n int) {
	e.seen.Resize(n)
	for i := range e.best {
		best := &e.best[i]
		if n == 0 {
			column.Truncate(best)
		}
		column.Pad(best, n)
	}
}

func (e *extreme) Add(groups []int32, args []*types.Vector) error {
	key, bestKey := args[e.by], &e.best[e.by]
	if len(args) == 1 && key.Kind == types.KindFloat {
		e.addFloats(groups, key.Floats, bestKey.Floats)
		return nil
	}
	for row, group := range groups {
		e.offer(group, args, row)
	}
	return nil
}

func (e *extreme) offer(group int32, args []*types.Vector, row int) {
	if !e.seen[group] || column.Compare(args[e.by], row, &e.best[e.by], int(group)) == e.better {
		e.seen[group] = true
		for i, arg := range args {
			e.best[i].Set(int(group), arg.Get(row))
		}
	}
}

func (e *extreme) addRun(group int32, args []*types.Vector, from, to int) bool {
	switch key, row := args[e.by], from; {
	case key.Kind.Layout() == types.LayoutInts:
		// Flipping all bits reverses the order.
		flip := int64(e.better >> 1)
		for i, best := from, key.Ints[from]^flip; i < to; i++ {
			if value := key.Ints[i] ^ flip; value > best {
				row, best = i, value
			}
		}
		e.offer(group, args, row)
	case key.Kind == types.KindFloat:
		best, most, ordinary := simd.Extremes(key.Floats[from:to])
		if !ordinary {
			return false
		}
		if e.better > 0 {
			best = most
		}
		if !e.seen[group] || types.CompareFloats(best, e.best[e.by].Floats[group]) == e.better {
			e.offer(group, args, from+slices.Index(key.Floats[from:to], best))
		}
	default:
		return false
	}
	return true
}

func (e *extreme) addFloats(groups []int32, values, best []float64) {
	sign := float64(e.better)
	for row, group := range groups {
		value := values[row]
		if e.seen[group] && value*sign <= best[group]*sign {
			continue
		}
		if !e.seen[group] || types.CompareFloats(value, best[group]) == e.better {
			e.seen[group], best[group] = true, value
		}
	}
}

func (e *extreme) Result(out *types.Vector) error {
	column.Truncate(out)
	column.Append(out, &e.best[0], nil)
	for group, seen := range e.seen {
		if !seen {
			out.SetNull(group)
		}
	}
	return nil
}

func (e *extreme) Footprint() int {
	bytes := 0
	for i := range e.best {
		bytes += column.Footprint(&e.best[i])
	}
	return bytes
}
