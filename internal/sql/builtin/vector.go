package builtin

import (
	"slices"

	"shoal/internal/values/types"
)

// vectorFunctions are the functions of arrays that deal in subscripts, for the catalogs' arrays that start at 0.
func vectorFunctions() (all []*definition) {
	for _, t := range []types.Type{types.Int2Vector, types.OIDVector} {
		bound := func(name string, of func(length int) int) *definition {
			return pure2(typed(name+"(%s, int4) int4", t), func(vector types.Value, dimension int64) types.Value {
				return optional(types.NewInt(int64(of(vector.Len()))), dimension == 1)
			})
		}
		all = append(all,
			pure2(typed(SubscriptName+"(%s, int4) %s", t, t.Elem()), func(vector types.Value, index int64) types.Value { return element(vector, index+1) }),
			try3(typed(SliceName+"(%s, int4, int4) %s", t, t.Elem().Array()), func(vector types.Value, from, to int64) (types.Value, error) {
				return slice(vector, from+1, to+1)
			}),
			bound("array_lower", func(int) int { return 0 }),
			bound("array_upper", func(length int) int { return length - 1 }),
			pure2(typed("array_position(%s, int8) int4", t), func(vector, wanted types.Value) types.Value {
				index := slices.IndexFunc(vector.Elements(), equalTo(types.Compare, wanted))
				return optional(types.NewInt(int64(index)), index >= 0)
			}),
			setOf(typed("generate_subscripts(%s, int4) int4", t), func(_ *Env, args []types.Value, emit func(types.Value) error) (err error) {
				for i := 0; i < args[0].Len() && args[1].Int() == 1 && err == nil; i++ {
					err = emit(types.NewInt(int64(i)))
				}
				return err
			}),
		)
	}
	return all
}
