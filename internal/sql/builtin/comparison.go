package builtin

import (
	"cmp"
	"strings"

	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

var comparisonSymbols = map[string]Comparison{
	"=": Equal, "<>": NotEqual, "<": Less, "<=": LessOrEqual, ">": Greater, ">=": GreaterOrEqual,
}

var (
	integerTypes   = []types.Type{types.Int2, types.Int4, types.Int8}
	floatTypes     = []types.Type{types.Float4, types.Float8}
	timestampTypes = []types.Type{types.Timestamp, types.Timestamptz}
)

func comparisons() []*definition {
	// Any two types of a family compare with no cast.
	families := [][]types.Type{
		integerTypes, floatTypes, {types.Numeric}, {types.Bool}, {types.Text, types.Name}, {types.Char}, {types.Bytea}, {types.UUID}, {types.OID},
		{types.Date}, {types.Time}, {types.Timestamp}, {types.Timestamptz}, {types.Interval}, {types.AnyArray},
	}
	all := []*definition{
		extreme("greatest", Greater, simd.Greatest),
		extreme("least", Less, simd.Least),
		rowwise("num_nulls(any...) int4", countNulls(true)).takingNulls(),
		rowwise("num_nonnulls(any...) int4", countNulls(false)).takingNulls(),
	}
	for symbol, comparison := range comparisonSymbols {
		for _, family := range families {
			for _, left := range family {
				for _, right := range family {
					d := pure2(symbol+typed("(%s, %s) bool", left, right), func(a, b types.Value) bool {
						return comparison.Holds(types.Compare(a, b))
					})
					d.Comparison = comparison
					all = append(all, d)
				}
			}
		}
		all = append(all, pure2(symbol+"(bpchar, bpchar) bool", func(a, b string) bool {
			return comparison.Holds(strings.Compare(unpadded(a), unpadded(b)))
		}))
	}
	return all
}

// unpadded drops the trailing spaces that mean nothing in a character(n).
func unpadded(s string) string { return strings.TrimRight(s, " ") }

// order compares two values of one type.
type order = func(a, b types.Value) int

// comparing defines a function that compares its first argument, or the elements of that, with others.
func comparing(declaration string, row func(compare order, args []types.Value) (types.Value, error)) *definition {
	d := declare(declaration)
	d.specialize = func(f *Function) {
		compare := types.CompareAs(f.Args[0])
		f.row = func(_ *Env, args []types.Value) (types.Value, error) { return row(compare, args) }
	}
	return d
}

func extreme(name string, better Comparison, operator simd.Operator) *definition {
	d := comparing(name+"(anyelement...) anyelement", func(compare order, args []types.Value) (best types.Value, _ error) {
		for _, arg := range args {
			if !arg.IsNull() && (best.IsNull() || better.Holds(compare(arg, best))) {
				best = arg
			}
		}
		return best, nil
	})
	d.vectorTakesNulls = true
	d.vector = func(_ *Env, args []*types.Vector, out *types.Vector) (bool, error) {
		if out.Kind.Layout() != types.LayoutInts && out.Kind != types.KindFloat {
			return false, nil
		}
		if out.Kind != types.KindFloat || len(args) != 2 || !simd.Apply(operator, out.Floats, args[0].Floats, args[1].Floats) {
			for position, arg := range args {
				keepBetter(out.Ints, arg.Ints, position == 0, better, cmp.Compare)
				keepBetter(out.Floats, arg.Floats, position == 0, better, types.CompareFloats)
			}
		}
		for _, arg := range args {
			for i, n, mask := 0, out.Len(), rowMask(len(arg.Nulls)); i < n && len(arg.Nulls) > 0; i++ {
				if arg.Nulls[i&mask] {
					out.Set(i, bestOfRow(args, i, better))
				}
			}
		}
		return true, nil
	}
	return d.takingNulls()
}

func bestOfRow(args []*types.Vector, row int, better Comparison) (best types.Value) {
	for _, arg := range args {
		if value := arg.Get(row & rowMask(arg.Len())); !value.IsNull() && (best.IsNull() || better.Holds(types.Compare(value, best))) {
			best = value
		}
	}
	return best
}

func keepBetter[T any](best, candidates []T, first bool, better Comparison, compare func(a, b T) int) {
	for i, mask := 0, rowMask(len(candidates)); i < len(best); i++ {
		if candidate := candidates[i&mask]; first || better.Holds(compare(candidate, best[i])) {
			best[i] = candidate
		}
	}
}

func countNulls(null bool) rowFunc {
	return func(_ *Env, args []types.Value) (types.Value, error) {
		var count int64
		for _, arg := range args {
			if arg.IsNull() == null {
				count++
			}
		}
		return types.NewInt(count), nil
	}
}
