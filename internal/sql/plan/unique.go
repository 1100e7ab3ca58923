package plan

import (
	"slices"

	"shoal/internal/values/types"
)

// OneRowEach reports whether n, which runs on a batch, has at most one row for a device and values of the keys.
// If so it returns the column of that device's number.
func OneRowEach(n Node, keys []Expr) (device Column, ok bool) {
	switch n := n.(type) {
	case *RowScan:
		return n.Devices.Number, n.Devices.Columns() != nil && len(n.Key) == 0
	case *SummaryScan:
		oneSensor := slices.Contains(keys, Expr(n.Sensor)) || n.HasOneSensor()
		oneBucket := len(n.Roundings) == 0 || slices.ContainsFunc(keys, n.IsBucket)
		return n.Devices.Number, oneSensor && oneBucket && !n.MergesDevices
	case *Filter:
		return OneRowEach(n.Input, keys)
	case *Join:
		if _, single := OneRowEach(n.Right, nil); n.Kind == SemiJoin || n.Kind == AntiJoin || n.Devices != nil && single {
			return OneRowEach(n.Left, keys)
		}
	}
	return Column{}, false
}

// HasOneSensor reports whether the scan's conditions allow at most one.
func (s *Series) HasOneSensor() bool {
	return slices.ContainsFunc(Conjuncts(s.Sensors), func(e Expr) bool { return fixes(e, s.Sensor) })
}

// IsBucket reports whether a sensor has one row for each value of e, which rises with the time.
func (n *SummaryScan) IsBucket(e Expr) bool {
	return len(n.Roundings) == 1 && isEvenRounding(e, n.Roundings[0])
}

// fixes reports whether a condition that uses no other column of its scan allows c one value.
func fixes(condition Expr, c Column) bool {
	test, ok := condition.(*Compare)
	return ok && test.Op == Equal && (test.Left == Expr(c) && !ExprTraits(test.Right).Uses(c) || test.Right == Expr(c) && !ExprTraits(test.Left).Uses(c))
}

// isEvenRounding reports whether e is a scan's rounding, and that cuts none of its buckets into parts.
func isEvenRounding(e, rounding Expr) bool {
	call, ok := e.(*Call)
	own, _ := rounding.(*Call)
	if !ok || call.Func.ID != own.Func.ID || !slices.Equal(call.Args, own.Args) {
		return false
	}
	width, _ := call.Args[0].(Const)
	if _, plain := call.Args[1].(Column); !plain || width.Value.Kind() != types.KindInterval || width.Value.Interval().Months != 0 || len(call.Args) > 3 {
		return false
	}
	origin, _ := call.Args[len(call.Args)-1].(Const)
	return call.Func.Name == "time_bucket" && len(call.Args) == 2 || call.Func.Name == "date_bin" && !origin.Value.IsNull()
}
