package types

import "slices"

// Layout names the slice of a Vector that holds its values.
type Layout uint8

// The layouts.
const (
	LayoutValues  Layout = iota // numerics, intervals, arrays, and KindNull
	LayoutInts                  // the kinds that are one integer
	LayoutFloats                // KindFloat
	LayoutStrings               // KindText
)

// Layout returns where a Vector keeps values of kind k.
func (k Kind) Layout() Layout {
	switch {
	case k == KindNull || k > KindText:
		return LayoutValues
	case k == KindFloat:
		return LayoutFloats
	case k == KindText:
		return LayoutStrings
	}
	return LayoutInts
}

// Vector is a column of values of one kind, and NULLs. Only the slice that
// Kind.Layout names is in use, and it has an element for every row. What a NULL
// row holds there is arbitrary.
//
// The zero Vector is empty and of KindNull. A Vector of KindNull holds only NULLs,
// and takes the kind of the first other value that is appended to it.
type Vector struct {
	Kind    Kind
	Ints    []int64
	Floats  []float64
	Strings []string
	Values  []Value
	// Nulls has an element for every row, all of which may be false. It may be empty
	// instead if no row is NULL.
	Nulls []bool

	// The first measured rows refer to textBytes of strings.
	measured, textBytes int
}

// TextBytes returns the length of all that the rows' strings, numerics and arrays refer to. It looks only at the
// rows added since the last call, so whoever replaces rows other than by Set or Reset calls Unmeasure.
func (v *Vector) TextBytes() int {
	n := len(v.Strings) + len(v.Values)
	if n < v.measured {
		v.Unmeasure()
	}
	for _, s := range v.Strings[min(v.measured, len(v.Strings)):] {
		v.textBytes += len(s)
	}
	for _, value := range v.Values[min(v.measured, len(v.Values)):] {
		v.textBytes += len(value.text)
	}
	v.measured = n
	return v.textBytes
}

// Unmeasure has TextBytes look at every row again.
func (v *Vector) Unmeasure() { v.measured, v.textBytes = 0, 0 }

// Len returns the number of rows.
func (v *Vector) Len() int {
	switch v.Kind.Layout() {
	case LayoutInts:
		return len(v.Ints)
	case LayoutFloats:
		return len(v.Floats)
	case LayoutStrings:
		return len(v.Strings)
	default:
		return len(v.Values)
	}
}

// IsNull reports whether row i is NULL.
func (v *Vector) IsNull(i int) bool { return len(v.Nulls) != 0 && v.Nulls[i] }

// Get returns row i.
func (v *Vector) Get(i int) Value {
	if v.IsNull(i) {
		return Value{}
	}
	switch v.Kind.Layout() {
	case LayoutInts:
		return NewInteger(v.Kind, v.Ints[i])
	case LayoutFloats:
		return NewFloat(v.Floats[i])
	case LayoutStrings:
		return NewText(v.Strings[i])
	default:
		return v.Values[i]
	}
}

// Set replaces row i with NULL or a value of v's kind.
func (v *Vector) Set(i int, value Value) {
	if value.IsNull() {
		v.SetNull(i)
		return
	}
	if len(v.Nulls) != 0 {
		v.Nulls[i] = false
	}
	switch v.Kind.Layout() {
	case LayoutInts:
		v.Ints[i] = value.word
	case LayoutFloats:
		v.Floats[i] = value.Float()
	case LayoutStrings:
		if i < v.measured {
			v.textBytes += len(value.text) - len(v.Strings[i])
		}
		v.Strings[i] = value.text
	default:
		if i < v.measured {
			v.textBytes += len(value.text) - len(v.Values[i].text)
		}
		v.Values[i] = value
	}
}

// SetNull makes row i NULL.
func (v *Vector) SetNull(i int) {
	if len(v.Nulls) == 0 {
		v.Nulls = resized(v.Nulls, v.Len())
		clear(v.Nulls)
	}
	v.Nulls[i] = true
}

// Append adds NULL or a value of v's kind.
func (v *Vector) Append(value Value) {
	if v.Kind == KindNull && !value.IsNull() {
		nulls := v.Nulls
		v.Resize(value.Kind(), len(nulls))
		v.Nulls = nulls
	}
	switch v.Kind.Layout() {
	case LayoutInts:
		v.Ints = append(v.Ints, value.word)
	case LayoutFloats:
		v.Floats = append(v.Floats, value.Float())
	case LayoutStrings:
		v.Strings = append(v.Strings, value.text)
	default:
		v.Values = append(v.Values, value)
	}
	if len(v.Nulls) != 0 {
		v.Nulls = append(v.Nulls, value.IsNull())
	} else if value.IsNull() {
		v.SetNull(v.Len() - 1)
	}
}

// Reset empties v and keeps its memory for values of the given kind.
func (v *Vector) Reset(kind Kind) {
	*v = Vector{kind, v.Ints[:0], v.Floats[:0], v.Strings[:0], v.Values[:0], v.Nulls[:0], 0, 0}
}

// Resize is Reset followed by adding n rows for the caller to fill in. None of
// them is NULL, unless kind is KindNull.
func (v *Vector) Resize(kind Kind, n int) {
	v.Reset(kind)
	switch kind.Layout() {
	case LayoutInts:
		v.Ints = resized(v.Ints, n)
	case LayoutFloats:
		v.Floats = resized(v.Floats, n)
	case LayoutStrings:
		v.Strings = resized(v.Strings, n)
	default:
		v.Values = resized(v.Values, n)
	}
	if kind == KindNull {
		for i := range n {
			v.SetNull(i)
		}
	}
}

func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// Slice returns the rows from from up to to. They share v's memory, and are read-only.
func (v *Vector) Slice(from, to int) Vector {
	part := Vector{Kind: v.Kind}
	switch v.Kind.Layout() {
	case LayoutInts:
		part.Ints = v.Ints[from:to:to]
	case LayoutFloats:
		part.Floats = v.Floats[from:to:to]
	case LayoutStrings:
		part.Strings = v.Strings[from:to:to]
	default:
		part.Values = v.Values[from:to:to]
	}
	if len(v.Nulls) != 0 {
		part.Nulls = v.Nulls[from:to:to]
	}
	return part
}

// Gather makes v a copy of the given rows of source, which must be another Vector.
func (v *Vector) Gather(source *Vector, rows []int32) {
	v.Reset(source.Kind)
	switch v.Kind.Layout() {
	case LayoutInts:
		v.Ints = gathered(v.Ints, source.Ints, rows)
	case LayoutFloats:
		v.Floats = gathered(v.Floats, source.Floats, rows)
	case LayoutStrings:
		v.Strings = gathered(v.Strings, source.Strings, rows)
	default:
		v.Values = gathered(v.Values, source.Values, rows)
	}
	if len(source.Nulls) != 0 {
		v.Nulls = gathered(v.Nulls, source.Nulls, rows)
	}
}

func gathered[T any](dst, source []T, rows []int32) []T {
	dst = resized(dst, len(rows))
	for i, row := range rows {
		dst[i] = source[row]
	}
	return dst
}
