package builtin

import (
	"slices"
	"strings"

	"shoal/internal/values/types"
)

func arrayFunctions() []*definition {
	length := func(array types.Value) int64 { return int64(array.Len()) }
	concatenation := try2("array_cat(anyarray, anyarray) anyarray", func(a, b types.Value) (types.Value, error) {
		if a.IsNull() && b.IsNull() {
			return a, nil
		}
		return newArray(append(a.Elements(), b.Elements()...))
	}).takingNulls()
	appending := try2("array_append(anyarray, anyelement) anyarray", func(array, last types.Value) (types.Value, error) {
		return newArray(append(array.Elements(), last))
	}).takingNulls()
	prepending := try2("array_prepend(anyelement, anyarray) anyarray", func(first, array types.Value) (types.Value, error) {
		return newArray(slices.Insert(array.Elements(), 0, first))
	}).takingNulls()
	splitting := rowwise("string_to_array(text, text, text=null) _text", stringToArray).strictIn(0)
	return []*definition{
		pure2(SubscriptName+"(anyarray, int4) anyelement", element),
		try3(SliceName+"(anyarray, int4, int4) anyarray", slice),
		pure1("cardinality(anyarray) int4", length),
		pure1("array_ndims(anyarray) int4", func(array types.Value) types.Value { return optional(types.NewInt(1), array.Len() > 0) }),
		ofDimension("array_length", length), ofDimension("array_upper", length),
		ofDimension("array_lower", func(types.Value) int64 { return 1 }),
		concatenation, concatenation.alias("||"), appending, appending.alias("||"), prepending, prepending.alias("||"),
		comparing("@>(anyarray, anyarray) bool", func(compare order, args []types.Value) (types.Value, error) {
			return types.NewBool(countShared(compare, args[0], args[1]) == args[1].Len()), nil
		}),
		comparing("<@(anyarray, anyarray) bool", func(compare order, args []types.Value) (types.Value, error) {
			return types.NewBool(countShared(compare, args[1], args[0]) == args[0].Len()), nil
		}),
		comparing("&&(anyarray, anyarray) bool", func(compare order, args []types.Value) (types.Value, error) {
			return types.NewBool(countShared(compare, args[0], args[1]) > 0), nil
		}),
		comparing("array_position(anyarray, anyelement) int4", func(compare order, args []types.Value) (types.Value, error) {
			index := slices.IndexFunc(args[0].Elements(), equalTo(compare, args[1]))
			return optional(types.NewInt(int64(index)+1), index >= 0), nil
		}).takingNulls(),
		comparing("array_remove(anyarray, anyelement) anyarray", func(compare order, args []types.Value) (types.Value, error) {
			return newArray(slices.DeleteFunc(args[0].Elements(), equalTo(compare, args[1])))
		}).strictIn(0),
		arrayReplacement().strictIn(0),
		typeAware("array_to_string(anyarray, text, text=null) text", func(env *Env, argTypes []types.Type, args []types.Value) (string, error) {
			return env.join([]types.Type{argTypes[0].Elem()}, replaced(types.Compare, args[0].Elements(), types.Null(), args[2]), args[1].Text())
		}).strictIn(0, 1),
		splitting,
		unnested("string_to_table(text, text, text=null) text", splitting.row).takingNulls(),
	}
}

func element(array types.Value, index int64) types.Value {
	if index < 1 || index > int64(array.Len()) {
		return types.Null()
	}
	return array.Elements()[index-1]
}

func slice(array types.Value, from, to int64) (types.Value, error) {
	to = max(min(to, int64(array.Len())), 0)
	return newArray(array.Elements()[min(max(from-1, 0), to):to])
}

func arrayReplacement() *definition {
	d := declare("array_replace(anyarray, anyelement, anyelement) anyarray")
	d.specialize = func(f *Function) {
		compare := types.CompareAs(f.Args[0])
		f.row = func(env *Env, args []types.Value) (types.Value, error) {
			return env.reserveArray(replaced(compare, args[0].Elements(), args[1], args[2]))
		}
	}
	return d
}

func newArray(elems []types.Value) (types.Value, error) { return (*Env)(nil).reserveArray(elems) }

// reserveArray is newArray for elements that may be many copies of one.
func (e *Env) reserveArray(elems []types.Value) (types.Value, error) {
	var size int64
	for _, elem := range elems {
		size += int64(elem.Footprint())
	}
	if err := e.reserve(size); err != nil {
		return types.Null(), err
	}
	return types.NewArray(elems), nil
}

// ofDimension defines a property of the one dimension that an array has, unless it is empty.
func ofDimension(name string, property func(array types.Value) int64) *definition {
	return pure2(name+"(anyarray, int4) int4", func(array types.Value, dimension int64) types.Value {
		return optional(types.NewInt(property(array)), dimension == 1 && array.Len() > 0)
	})
}

func equalTo(compare order, wanted types.Value) func(types.Value) bool {
	return func(v types.Value) bool { return compare(v, wanted) == 0 }
}

func replaced(compare order, elems []types.Value, from, to types.Value) []types.Value {
	for i, elem := range elems {
		if compare(elem, from) == 0 {
			elems[i] = to
		}
	}
	return elems
}

// countShared counts the elements of b that are in a. NULL is in nothing.
func countShared(compare order, a, b types.Value) (count int) {
	sorted := a.Elements()
	slices.SortFunc(sorted, compare)
	for _, elem := range b.Elements() {
		if _, found := slices.BinarySearchFunc(sorted, elem, compare); found && !elem.IsNull() {
			count++
		}
	}
	return count
}

// stringToArray splits into characters if the delimiter is NULL, and not at all if it is empty.
func stringToArray(env *Env, args []types.Value) (types.Value, error) {
	s, delimiter := args[0].Text(), args[1]
	if delimiter == types.NewText("") {
		delimiter = types.NewText("\x00")
	}
	if err := env.reserve(int64(strings.Count(s, delimiter.Text()) * delimiter.Footprint())); err != nil || s == "" {
		return types.NewArray(nil), err
	}
	var parts []types.Value
	for part := range strings.SplitSeq(s, delimiter.Text()) {
		parts = append(parts, types.NewText(part))
	}
	return newArray(replaced(types.Compare, parts, args[2], types.Null()))
}
