package builtin

import (
	"math"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// The functions behind a window's RANGE frame.
const (
	// FrameOffsetName returns its argument, and fails unless that is a valid offset.
	FrameOffsetName = "frame offset"
	// FrameEdgeName takes a number, an offset, whether to subtract it, and whether the result
	// is the frame's lowest value or its highest. An edge beyond all numbers takes in all,
	// or is NULL for an integer if it leaves out all.
	FrameEdgeName = "frame edge"
)

func frameFunctions() (all []*definition) {
	for _, t := range []types.Type{types.Int8, types.Float8, types.Numeric, types.Interval} {
		zero := mustParseDefault(t, "0")
		all = append(all, try1(typed(FrameOffsetName+"(%s) %[1]s", t), func(offset types.Value) (types.Value, error) {
			if offset.IsNull() {
				return offset, sqlstate.Errorf(pgerrcode.NullValueNotAllowedDataException, "frame offset must not be null")
			}
			if types.Compare(offset, zero) < 0 || isNaN(offset) {
				return offset, sqlstate.Errorf(pgerrcode.InvalidPrecedingOrFollowingSize, "invalid preceding or following size in window function")
			}
			return offset, nil
		}).takingNulls())
	}
	return append(all,
		frameEdge(types.Int8, types.NewInt(math.MinInt64), types.NewInt(math.MaxInt64), func(n, offset types.Value, sign int64) (types.Value, error) {
			sum, ok := types.AddInts(n.Int(), sign*offset.Int())
			sum, err := checkedInt(types.Int8, sum, ok)
			return types.NewInt(sum), err
		}),
		frameEdge(types.Float8, types.NewFloat(math.Inf(-1)), types.NewFloat(math.Inf(1)), func(n, offset types.Value, sign int64) (types.Value, error) {
			return types.NewFloat(n.Float() + float64(sign)*offset.Float()), nil
		}),
		frameEdge(types.Numeric, mustParseDefault(types.Numeric, "-inf"), mustParseDefault(types.Numeric, "inf"), func(n, offset types.Value, sign int64) (types.Value, error) {
			move := types.Decimal.Add
			if sign < 0 {
				move = types.Decimal.Subtract
			}
			sum, err := move(n.Numeric(), offset.Numeric())
			return types.NewNumeric(sum), err
		}),
	)
}

func isNaN(v types.Value) bool {
	return v.Kind() == types.KindFloat && math.IsNaN(v.Float()) || v.Kind() == types.KindNumeric && v.Numeric().IsNaN()
}

func frameEdge(t types.Type, lowest, highest types.Value, move func(n, offset types.Value, sign int64) (types.Value, error)) *definition {
	return rowwise(typed(FrameEdgeName+"(%s, %[1]s, bool, bool) %[1]s", t), func(_ *Env, args []types.Value) (types.Value, error) {
		subtract, low := args[2].Bool(), args[3].Bool()
		sign, limit := int64(1), highest
		if subtract {
			sign = -1
		}
		if low {
			limit = lowest
		}
		edge, err := move(args[0], args[1], sign)
		if err != nil && subtract == low || err == nil && isNaN(edge) && !isNaN(args[0]) {
			return limit, nil
		}
		if err != nil && t == types.Int8 {
			return types.Null(), nil
		}
		return edge, err
	})
}
