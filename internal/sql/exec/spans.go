package exec

import (
	"cmp"
	"slices"

	"shoal/internal/keys"
	"shoal/internal/sql/plan"
	"shoal/internal/types"
)

// maxBoxes bounds the product of two lists of alternatives. Past it, the second is
// left for the replicas to test.
const maxBoxes = 1 << 14

// nameRange is the names from low up to, and not including, high. An unbounded range
// has no high.
type nameRange struct {
	low, high string
	bounded   bool
	// exact says that the range is just low. It then has no high either.
	exact bool
}

// after returns the lowest name above name. Names do not contain NUL.
func after(name string) string { return name + "\x01" }

func (r nameRange) contains(name string) bool {
	if r.exact {
		return name == r.low
	}
	return name >= r.low && (!r.bounded || name < r.high)
}

func (r nameRange) intersect(other nameRange) (nameRange, bool) {
	switch {
	case r.exact:
		return r, other.contains(r.low)
	case other.exact:
		return other, r.contains(other.low)
	case other.bounded && (!r.bounded || other.high < r.high):
		r.high, r.bounded = other.high, true
	}
	r.low = max(r.low, other.low)
	return r, r.contains(r.low)
}

// box is the devices whose names each lie in a range.
type box [plan.KeyParts]nameRange

func (b box) intersect(other *box) (_ box, ok bool) {
	for part := range b {
		if b[part], ok = b[part].intersect(other[part]); !ok {
			break
		}
	}
	return b, ok
}

// span returns the smallest span that holds b, and how many leading names it fixes.
func (b *box) span() (keys.Span, int) {
	var names [plan.KeyParts]string
	fixed := 0
	for ; fixed < len(b) && b[fixed].exact; fixed++ {
		names[fixed] = b[fixed].low
	}
	if fixed == len(b) {
		return keys.Point(keys.Device(names[0], names[1], names[2])), fixed
	}
	span := keys.Prefix(names[:fixed]...)
	if next := b[fixed]; next.bounded {
		span.End = span.Start + keys.Key(next.high)
	}
	span.Start += keys.Key(b[fixed].low)
	return span, fixed
}

// boxFinder works out boxes that hold all the devices of which a condition is true.
type boxFinder struct {
	// A conjunction or disjunction has children. A test has the rest: its values are names,
	// an array of names, or the outcome of a test that does not involve the key.
	children    []*boxFinder
	conjunction bool
	part        int
	op          plan.CompareOp
	values      operands
	names       []types.Value
	boxes       []box
	spare       []box
}

func (b builder) boxFinder(e plan.Expr) *boxFinder {
	var key plan.Expr
	var values []plan.Expr
	f := &boxFinder{}
	switch e := e.(type) {
	case nil, *plan.And:
		return &boxFinder{children: plan.Map(plan.Conjuncts(e), b.boxFinder), conjunction: true}
	case *plan.Or:
		return &boxFinder{children: plan.Map(e.Args, b.boxFinder)}
	case *plan.Compare:
		key, f.op, values = e.Left, e.Op, []plan.Expr{e.Right}
	case *plan.In:
		key, values = e.Arg, e.List
	case *plan.Quantified:
		key, values = e.Arg, []plan.Expr{e.Array}
	}
	if column, ok := key.(plan.Column); ok && column.KeyPart() >= 0 {
		f.part = column.KeyPart()
	} else {
		values = []plan.Expr{e}
	}
	f.values = b.operands(values, sources{})
	return f
}

func (f *boxFinder) find() (_ []box, err error) {
	f.boxes = f.boxes[:0]
	if f.conjunction {
		f.boxes = append(f.boxes, box{})
	}
	for _, child := range f.children {
		// Like AND and OR, stop once the outcome is settled, as what follows might fail.
		if n := len(f.boxes); f.conjunction && n == 0 || !f.conjunction && n > 0 && f.boxes[n-1] == (box{}) {
			break
		}
		boxes, err := child.find()
		if err != nil {
			return nil, err
		}
		if !f.conjunction {
			f.boxes = append(f.boxes, boxes...)
		} else if min(len(boxes), len(f.boxes)) <= 1 || len(boxes)*len(f.boxes) <= maxBoxes {
			f.narrow(boxes)
		}
	}
	if f.names, err = f.values.values(f.names[:0]); err != nil {
		return nil, err
	}
	if len(f.names) == 1 && f.names[0].Kind() == types.KindArray {
		f.names = f.names[0].Elements()
	}
	for _, name := range f.names {
		if name == types.NewBool(true) {
			f.boxes = append(f.boxes, box{})
		} else if name.Kind() == types.KindText {
			f.boxes = append(f.boxes, box{})
			f.boxes[len(f.boxes)-1][f.part] = rangeOf(f.op, name.Text())
		}
	}
	return f.boxes, nil
}

func (f *boxFinder) narrow(boxes []box) {
	f.spare = f.spare[:0]
	for _, a := range f.boxes {
		for i := range boxes {
			if both, ok := a.intersect(&boxes[i]); ok {
				f.spare = append(f.spare, both)
			}
		}
	}
	f.boxes, f.spare = f.spare, f.boxes
}

func rangeOf(op plan.CompareOp, name string) nameRange {
	switch op {
	case plan.Equal:
		return nameRange{low: name, exact: true}
	case plan.Less:
		return nameRange{high: name, bounded: true}
	case plan.LessOrEqual:
		return nameRange{high: after(name), bounded: true}
	case plan.Greater:
		return nameRange{low: after(name)}
	case plan.GreaterOrEqual:
		return nameRange{low: name}
	default:
		return nameRange{}
	}
}

// spansOf returns disjoint spans in key order that hold the boxes, and the fewest
// leading names that any box fixes.
func spansOf(boxes []box) (spans []keys.Span, fixed int) {
	fixed = plan.KeyParts
	for i := range boxes {
		if span, n := boxes[i].span(); !span.Empty() {
			spans, fixed = append(spans, span), min(fixed, n)
		}
	}
	if len(spans) <= 1 {
		return spans, fixed
	}
	slices.SortFunc(spans, func(a, b keys.Span) int { return cmp.Compare(a.Start, b.Start) })
	merged := spans[:1]
	for _, span := range spans[1:] {
		if last := &merged[len(merged)-1]; span.Start <= last.End {
			last.End = max(last.End, span.End)
		} else {
			merged = append(merged, span)
		}
	}
	return merged, fixed
}
