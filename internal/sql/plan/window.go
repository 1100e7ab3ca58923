package plan

import (
	"slices"

	"shoal/internal/values/types"
)

// WindowFunc names a function that can only be called with OVER.
type WindowFunc uint8

// The window functions.
const (
	RowNumber WindowFunc = iota + 1
	Rank
	DenseRank
	PercentRank
	CumeDist
	Ntile
	Lag
	Lead
	FirstValue
	LastValue
	NthValue
	// LagKnown and LeadKnown are Lag and Lead that count only the rows whose value is not NULL. They need cluster version 7.
	LagKnown
	LeadKnown
)

var windowNames = [...]string{
	RowNumber: "row_number", Rank: "rank", DenseRank: "dense_rank", PercentRank: "percent_rank",
	CumeDist: "cume_dist", Ntile: "ntile", Lag: "lag", Lead: "lead",
	FirstValue: "first_value", LastValue: "last_value", NthValue: "nth_value",
	LagKnown: "lag of known", LeadKnown: "lead of known",
}

func (f WindowFunc) String() string { return windowNames[f] }

// WindowCall is a window function, or an aggregate over a window. Exactly one of
// Func and Aggregate is set.
type WindowCall struct {
	Result    Column
	Func      WindowFunc
	Aggregate AggregateFunc
	Args      []Expr
	// Filter may be nil.
	Filter Expr
	Frame  Frame
}

// FrameUnit is what a frame's offsets count.
type FrameUnit uint8

// The units of a frame.
const (
	RangeFrame FrameUnit = iota
	RowsFrame
	GroupsFrame
)

// Frame is the rows of its partition that a call sees.
type Frame struct {
	Unit       FrameUnit
	Start, End Bound
}

// BoundKind says where a frame starts or ends.
type BoundKind uint8

// The kinds of bound. Unbounded is the partition's first row for a start, and its
// last row for an end.
const (
	Unbounded BoundKind = iota
	Preceding
	CurrentRow
	Following
)

// Bound is one end of a frame.
type Bound struct {
	Kind BoundKind
	// Offset is set for Preceding and Following. In a RowsFrame or GroupsFrame it is a
	// bigint. In a RangeFrame it is the ORDER BY value at the bound, such as
	// ts - interval '5 minutes', of the same kind as the one ORDER BY item.
	Offset Expr
}

// LookupWindow returns the window function with the given name.
func LookupWindow(name string) (WindowFunc, bool) {
	position := slices.Index(windowNames[:], name)
	return WindowFunc(max(position, 0)), position > 0 && position <= int(NthValue)
}

// Resolve returns the form of f that takes the given arguments, if there is one. For
// lag and lead, args[0] must already be the type common to the value and the default.
func (f WindowFunc) Resolve(args []types.Type) (Signature, bool) {
	isCount := func(t types.Type) bool { return t == types.Int2 || t == types.Int4 || t == types.Unknown }
	switch {
	case f <= DenseRank:
		return Signature{Result: types.Int8}, len(args) == 0
	case f <= CumeDist:
		return Signature{Result: types.Float8}, len(args) == 0
	case len(args) == 0 || len(args) > 3:
		return Signature{}, false
	case f == Ntile:
		return Signature{[]types.Type{types.Int4}, types.Int4}, len(args) == 1 && isCount(args[0])
	}
	value := textIfUnknown(args[0])
	signature := Signature{[]types.Type{value, types.Int4, value}[:len(args)], value}
	switch f {
	case Lag, Lead:
		return signature, len(args) == 1 || isCount(args[1])
	case NthValue:
		return signature, len(args) == 2 && isCount(args[1])
	default:
		return signature, len(args) == 1
	}
}
