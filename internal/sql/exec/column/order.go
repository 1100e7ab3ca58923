package column

import (
	"cmp"
	"slices"
	"strings"

	"shoal/internal/types"
)

// Direction is how one column of an order runs.
type Direction struct {
	Descending, NullsFirst bool
}

// Order compares rows of several columns.
type Order []Direction

// Compare orders row i of the columns a against row j of the columns b.
func (o Order) Compare(a []*types.Vector, i int, b []*types.Vector, j int) int {
	for position, direction := range o {
		x, y := a[position], b[position]
		if xNull, yNull := x.IsNull(i), y.IsNull(j); xNull || yNull {
			if xNull == yNull {
				continue
			}
			if xNull == direction.NullsFirst {
				return -1
			}
			return 1
		}
		if result := Compare(x, i, y, j); result != 0 {
			if direction.Descending {
				return -result
			}
			return result
		}
	}
	return 0
}

// Sorted reorders a list of rows of the given columns, and returns the first of them,
// up to wanted. Equal rows go by their numbers.
func (o Order) Sorted(columns []*types.Vector, rows []int32, wanted int) []int32 {
	compare := func(i, j int32) int {
		if result := o.Compare(columns, int(i), columns, int(j)); result != 0 {
			return result
		}
		return int(i - j)
	}
	// Inserting into a short list takes one comparison for most rows.
	const shortList = 32
	if wanted > shortList || wanted >= len(rows) {
		slices.SortFunc(rows, compare)
		return rows[:min(wanted, len(rows))]
	}
	best := rows[:wanted]
	slices.SortFunc(best, compare)
	for _, row := range rows[wanted:] {
		if compare(row, best[wanted-1]) < 0 {
			position, _ := slices.BinarySearchFunc(best, row, compare)
			copy(best[position+1:], best[position:])
			best[position] = row
		}
	}
	return best
}

// Compare is types.Compare of a[i] and b[j], neither of which is NULL.
func Compare(a *types.Vector, i int, b *types.Vector, j int) int {
	switch a.Kind.Layout() {
	case types.LayoutInts:
		return cmp.Compare(a.Ints[i], b.Ints[j])
	case types.LayoutFloats:
		return types.CompareFloats(a.Floats[i], b.Floats[j])
	case types.LayoutStrings:
		return strings.Compare(a.Strings[i], b.Strings[j])
	default:
		return types.Compare(a.Values[i], b.Values[j])
	}
}
