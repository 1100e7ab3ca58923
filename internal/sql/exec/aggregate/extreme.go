package aggregate

import (
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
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
		if !e.seen[group] || column.Compare(key, row, bestKey, int(group)) == e.better {
			e.seen[group] = true
			for i, arg := range args {
				e.best[i].Set(int(group), arg.Get(row))
			}
		}
	}
	return nil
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
