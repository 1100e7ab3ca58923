package column

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"shoal/internal/system/cpu"
	"shoal/internal/values/types"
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

// Sorted reorders an ascending list of rows of the given columns, and returns the first of them,
// up to wanted. Equal rows go by their numbers. A long sort calls yield, and stops at its error.
func (o Order) Sorted(columns []*types.Vector, rows []int32, wanted int, yield func() error) ([]int32, error) {
	// Inserting into a short list takes one comparison for most rows.
	const shortList = 32
	pace := Pace{Yield: yield}
	if wanted = min(wanted, len(rows)); wanted > shortList || wanted == 0 || len(o) == 0 || columns[0].Kind != types.KindFloat && wanted == len(rows) {
		o.sort(withCoefficients(columns, len(rows)), rows, &pace)
		return rows[:wanted], pace.Err
	}
	floats, sign := columns[0].Floats, 1.0
	if slices.Contains(columns[0].Nulls, true) {
		floats = nil
	} else if o[0].Descending {
		sign = -1
	}
	// A row's number is above those of all that it is compared with. Floats that differ settle it without a call.
	precedes := func(row, other int32) bool {
		if len(floats) > 0 {
			if gap := sign * (floats[row] - floats[other]); gap < 0 || gap > 0 {
				return gap < 0
			}
		}
		return pace.Step() && o.Compare(columns, int(row), columns, int(other)) < 0
	}
	for n, row := range rows {
		if n > 0 && !precedes(row, rows[min(n, wanted)-1]) {
			continue
		}
		last := min(n, wanted-1)
		at := sort.Search(last, func(i int) bool { return precedes(row, rows[i]) })
		copy(rows[at+1:last+1], rows[at:last])
		rows[at] = row
	}
	return rows[:wanted], pace.Err
}

// withCoefficients replaces a first column of short numerics of one scale with integers, if enough of it is to be sorted.
func withCoefficients(columns []*types.Vector, rows int) []*types.Vector {
	const fewRows = 32
	if rows < fewRows || len(columns) == 0 || columns[0].Kind != types.KindNumeric || len(columns[0].Nulls) > 0 || columns[0].Len() > min(2*rows, longList) {
		return columns
	}
	values := columns[0].Values
	ints, scale := make([]int64, len(values)), values[0].Numeric().Scale()
	for i, value := range values {
		var small bool
		if ints[i], small = value.Numeric().Small(); !small || value.Numeric().Scale() != scale {
			return columns
		}
	}
	return append([]*types.Vector{{Kind: types.KindInt, Ints: ints}}, columns[1:]...)
}

// Pace lets a loop that cannot return an error, such as a sort, yield.
type Pace struct {
	Yield func() error
	// Err is Yield's first error.
	Err   error
	steps uint
	rows  int
}

// Step counts one comparison, and reports whether the loop should go on. A sort ends quickly
// if all its comparisons are equal from then on.
func (p *Pace) Step() bool {
	const stepsPerYield = 2048
	p.steps++
	if p.steps%stepsPerYield == 0 && p.Err == nil {
		p.Err = p.Yield()
	}
	return p.Err == nil
}

// Pass is Step for a tight loop over some rows.
func (p *Pace) Pass(rows int) bool {
	const rowsPerYield = 1 << 15
	if p.rows += rows; p.rows >= rowsPerYield && p.Err == nil {
		p.rows, p.Err = 0, p.Yield()
	}
	return p.Err == nil
}

// InOrder reports whether the first n rows are in order already. It may miss that they are.
func (o Order) InOrder(columns []*types.Vector, n int, yield func() error) (bool, error) {
	pace := Pace{Yield: yield}
	return o.inOrder(columns, 0, n, &pace), pace.Err
}

func (o Order) inOrder(columns []*types.Vector, from, to int, pace *Pace) bool {
	if len(o) == 0 || to-from < 2 {
		return true
	}
	first := columns[0]
	switch {
	case len(first.Nulls) > 0:
		return false
	case first.Kind.Layout() == types.LayoutInts:
		return inOrder(first.Ints[:to], from, o, columns, pace)
	case first.Kind == types.KindText:
		return inOrder(first.Strings[:to], from, o, columns, pace)
	}
	return false
}

func inOrder[T int64 | string](values []T, from int, o Order, columns []*types.Vector, pace *Pace) bool {
	descending := o[0].Descending
	for i := from + 1; i < len(values); i++ {
		if i%1024 == 0 && !pace.Pass(1024) {
			return false
		}
		if before, value := values[i-1], values[i]; value != before {
			if (value < before) != descending || i-from > 1 && !o[1:].inOrder(columns[1:], from, i, pace) {
				return false
			}
			from = i
		}
	}
	return o[1:].inOrder(columns[1:], from, len(values), pace)
}

// sort orders rows by the first column, and then each run of ties by the others. Rows that
// are in order already cost one tight pass for each column.
func (o Order) sort(columns []*types.Vector, rows []int32, pace *Pace) {
	const fewRows = 64
	switch {
	case len(o) == 0 || len(rows) < 2:
	case len(rows) < fewRows || len(rows) >= longList || len(columns[0].Nulls) > 0 || columns[0].Kind.Layout() == types.LayoutValues:
		o.sortByComparing(columns, rows, pace)
	default:
		o.sortByWords(columns, rows, pace)
	}
}

// sortByWords sorts words that have the leading bits of each row's first key, and then its position. That takes no call
// for a comparison. Only the rows that agree in those bits are compared.
func (o Order) sortByWords(columns []*types.Vector, rows []int32, pace *Pace) {
	words := leadingWords(columns[0], rows)
	for i := 0; i < len(words) && o[0].Descending; i++ {
		words[i] = ^words[i]
	}
	least, width := slices.Min(words), bits.Len(uint(slices.Max(rows)))
	dropped := max(bits.Len64(slices.Max(words)-least)+width-64, 0)
	for i, row := range rows {
		words[i] = (words[i]-least)>>dropped<<width | uint64(row)
	}
	slices.Sort(words)
	for i, word := range words {
		rows[i] = int32(word & (1<<width - 1))
	}
	for start, end := 0, 0; start < len(rows) && pace.Pass(1); start = end {
		for end < len(rows) && words[end]>>width == words[start]>>width {
			end++
		}
		if end-start > 1 {
			o.sortByComparing(columns, rows[start:end], pace)
		}
	}
}

// leadingWords returns a number for each row, which is lower only if its value is.
func leadingWords(v *types.Vector, rows []int32) []uint64 {
	const signBit, longestPrefix = 1 << 63, 256
	words := make([]uint64, len(rows))
	if v.Kind != types.KindText {
		for i, row := range rows {
			if v.Kind != types.KindFloat {
				words[i] = uint64(v.Ints[row]) ^ signBit
			} else {
				words[i] = uint64(Rank(v.Floats[row])) ^ signBit
			}
		}
		return words
	}
	shared := v.Strings[rows[0]]
	shared = shared[:min(len(shared), longestPrefix)]
	for _, row := range rows {
		for !strings.HasPrefix(v.Strings[row], shared) {
			shared = shared[:len(shared)-1]
		}
	}
	for i, row := range rows {
		var head [8]byte
		copy(head[:], v.Strings[row][len(shared):])
		words[i] = binary.BigEndian.Uint64(head[:])
	}
	return words
}

func (o Order) sortByComparing(columns []*types.Vector, rows []int32, pace *Pace) {
	switch first := columns[0]; {
	case len(rows) >= longList && len(first.Nulls) == 0 && first.Kind.Layout() == types.LayoutInts:
		sortLong(func(row int32) int64 { return first.Ints[row] }, rows, o, columns, pace)
	case len(rows) >= longList && len(first.Nulls) == 0 && first.Kind.Layout() == types.LayoutFloats:
		sortLong(func(row int32) int64 { return Rank(first.Floats[row]) }, rows, o, columns, pace)
	case len(first.Nulls) == 0 && first.Kind.Layout() == types.LayoutInts:
		sortBy(first.Ints, rows, o, columns, pace)
	case len(first.Nulls) == 0 && first.Kind == types.KindText:
		sortBy(first.Strings, rows, o, columns, pace)
	default:
		slices.SortFunc(rows, func(i, j int32) int {
			if !pace.Step() {
				return 0
			}
			return cmp.Or(o.Compare(columns, int(i), columns, int(j)), int(i-j))
		})
	}
}

const (
	// From longList rows on, the values no longer fit the processor's caches.
	longList = 1 << 15
	// SortBytes is what sorting a long list takes for each row.
	SortBytes = 16
)

// Rank maps floats to integers in PostgreSQL's order.
func Rank(f float64) int64 {
	if math.IsNaN(f) {
		return types.Infinity - 1
	}
	bits := int64(math.Float64bits(f))
	sign := bits >> 63
	return (bits&math.MaxInt64 ^ sign) - sign
}

// sortLong is sortBy with each key beside its row, which spares a cache miss in each comparison.
func sortLong(keyOf func(row int32) int64, rows []int32, o Order, columns []*types.Vector, pace *Pace) {
	type keyed struct {
		key int64
		row int32
	}
	list := make([]keyed, len(rows))
	for i := 0; i < len(rows) && pace.Step(); i++ {
		list[i] = (keyed{keyOf(rows[i]), rows[i]})
		if o[0].Descending {
			list[i].key = ^list[i].key
		}
	}
	slices.SortFunc(list, func(a, b keyed) int {
		switch {
		case !pace.Step():
			return 0
		case a.key != b.key:
			return cmp.Compare(a.key, b.key)
		}
		return int(a.row - b.row)
	})
	for start, end := 0, 0; start < len(list) && pace.Err == nil; start = end {
		for ; end < len(list) && list[end].key == list[start].key && pace.Step(); end++ {
			rows[end] = list[end].row
		}
		o[1:].sort(columns[1:], rows[start:end], pace)
	}
}

func sortBy[T int64 | string](values []T, rows []int32, o Order, columns []*types.Vector, pace *Pace) {
	descending := o[0].Descending
	for i, row := range rows[1:] {
		if before, value := values[rows[i]], values[row]; !pace.Step() || before != value && (value < before) != descending {
			slices.SortFunc(rows, func(i, j int32) int {
				switch a, b := values[i], values[j]; {
				case !pace.Step():
					return 0
				case a == b:
					return int(i - j)
				case (a < b) != descending:
					return -1
				}
				return 1
			})
			break
		}
	}
	for len(o) > 1 && len(rows) > 1 && pace.Step() {
		n := 1
		for n < len(rows) && values[rows[n]] == values[rows[0]] {
			n++
		}
		o[1:].sort(columns[1:], rows[:n], pace)
		rows = rows[n:]
	}
}

// MarkChanges sets changed[i] for each row i of v that differs from the row before.
func MarkChanges(changed []bool, v *types.Vector) {
	switch {
	case len(v.Nulls) == 0 && v.Kind.Layout() == types.LayoutInts:
		markChanges(changed, v.Ints)
	case len(v.Nulls) == 0 && v.Kind == types.KindText:
		markChanges(changed, v.Strings)
	default:
		var pacer cpu.Pacer
		for i := 1; i < len(changed); i++ {
			pacer.Step()
			changed[i] = changed[i] || !types.Equal(v.Get(i-1), v.Get(i))
		}
	}
}

func markChanges[T int64 | string](changed []bool, values []T) {
	for i := 1; i < len(changed); i++ {
		changed[i] = changed[i] || values[i-1] != values[i]
	}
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
