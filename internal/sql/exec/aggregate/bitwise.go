package aggregate

import (
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// bitwise combines the bits of integers.
type bitwise struct {
	states[combinedBits]
	function plan.AggregateFunc
}

type combinedBits struct {
	bits int64
	seen bool
}

func (b *bitwise) Add(groups []int32, args []*types.Vector) error {
	for row, group := range groups {
		switch state, bits := &b.states[group], args[0].Ints[row]; {
		case !state.seen:
			*state = combinedBits{bits, true}
		case b.function == plan.BitAnd:
			state.bits &= bits
		case b.function == plan.BitOr:
			state.bits |= bits
		default:
			state.bits ^= bits
		}
	}
	return nil
}

func (b *bitwise) Result(out *types.Vector) error {
	return results(out, b.states, func(state *combinedBits) (types.Value, error) {
		if !state.seen {
			return types.Null(), nil
		}
		return types.NewInt(state.bits), nil
	})
}

func (b *bitwise) Footprint() int { return 16 * len(b.states) }
