package exec

import (
	"cmp"
	"slices"
	"strings"

	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// maxBoxes bounds the product of two lists of alternatives. Past it, the second is
// left for the replicas to test. An array of more is read as a range.
const maxBoxes = 1 << 14

// maxPoints is the longest list of one line's devices in which each gets a span, and so a batch,
// of its own. A longer one is read as a range.
const maxPoints = 16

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

func (r *nameRange) isAll() bool { return !r.exact && !r.bounded && r.low == "" }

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

const boxBytes = 40 * plan.KeyParts

// box is the keys whose parts each lie in a range.
type box [plan.KeyParts]nameRange

func (b box) intersect(other *box) (_ box, ok bool) {
	for part := range b {
		b[part], ok = b[part].intersect(other[part])
		if !ok {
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
		return keys.DevicePoint(names[0], names[1], names[2]), fixed
	}
	next := &b[fixed]
	return keys.Within(names[:fixed], next.low, next.high, next.bounded), fixed
}

// keySpace is the parts of a key, as strings that order as their values do.
type keySpace struct {
	ofDevices bool
	// part returns the position of a column in the key, or a negative number.
	part func(plan.Column) int
	name func(types.Value) string
	// start returns what the names of the strings that start with a prefix start with.
	start func(prefix string) string
	// after returns a name above its argument, and at or below all that are.
	after func(name string) string
}

var deviceKeys = keySpace{ofDevices: true, part: plan.Column.KeyPart, name: types.Value.Text, start: func(prefix string) string { return prefix }, after: after}

// boxFinder works out boxes that hold all the keys of which a condition is true.
type boxFinder struct {
	// A conjunction or disjunction has children. A test has the rest: its values are those of
	// one part, or an array of them. If rangeOf is nil, it is the outcome of a test that does
	// not involve the key.
	children    []*boxFinder
	conjunction bool
	// compares is set if the test is of a part against one value, and fixes if that is the name of a device's part.
	compares, fixes bool
	space           keySpace
	part            int
	rangeOf         func(types.Value) nameRange
	values          operands
	names           []types.Value
	boxes           []box
	spare           []box
	x               *execution
	// held is for the boxes, and namesHeld for the copies of names that end them.
	held, namesHeld account
}

func (b builder) boxFinder(e plan.Expr, space keySpace) *boxFinder {
	var key plan.Expr
	var values []plan.Expr
	inner := func(e plan.Expr) *boxFinder { return b.boxFinder(e, space) }
	f := &boxFinder{x: b.x, space: space, rangeOf: func(v types.Value) nameRange { return space.compared(plan.Equal, v) }}
	switch e := e.(type) {
	case nil, *plan.And:
		return &boxFinder{x: b.x, children: plan.Map(plan.Conjuncts(e), inner), conjunction: true}
	case *plan.Or:
		return &boxFinder{x: b.x, children: plan.Map(e.Args, inner)}
	case *plan.Compare:
		key, values = e.Left, []plan.Expr{e.Right}
		f.rangeOf = func(v types.Value) nameRange { return space.compared(e.Op, v) }
	case *plan.Call:
		if len(e.Args) == 2 {
			key, values, f.rangeOf = e.Args[0], e.Args[1:], space.matching
		}
		if e.Func.Name == "starts_with" {
			f.rangeOf = func(prefix types.Value) nameRange { return space.startingWith(prefix.Text()) }
		}
	case *plan.In:
		key, values = e.Arg, e.List
	case *plan.Quantified:
		key, values = e.Arg, []plan.Expr{e.Array}
	}
	if column, ok := key.(plan.Column); ok && space.part(column) >= 0 {
		var test *plan.Compare
		test, f.compares = e.(*plan.Compare)
		f.fixes = f.compares && test.Op == plan.Equal && space.ofDevices
		f.part = space.part(column)
	} else {
		values, f.rangeOf = []plan.Expr{e}, nil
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
		if f.conjunction && child.compares {
			if err := f.narrowPart(child); err != nil {
				return nil, err
			}
			continue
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
		if err := f.charge(); err != nil {
			return nil, err
		}
	}
	if f.values.list == nil {
		return f.boxes, f.charge()
	}
	if f.names, err = f.values.values(f.names[:0]); err != nil {
		return nil, err
	}
	if len(f.names) == 1 && f.names[0].Kind() == types.KindArray {
		if f.names[0].Len() > maxBoxes {
			return f.addBounds(f.names[0]), nil
		}
		f.names = f.names[0].Elements()
	}
	if err := f.x.charge(&f.namesHeld, 2*valuesFootprint(f.names)); err != nil {
		return nil, err
	}
	for _, name := range f.names {
		if f.rangeOf == nil && name.Bool() {
			f.boxes = append(f.boxes, box{})
		} else if f.rangeOf != nil && !name.IsNull() {
			f.boxes = append(f.boxes, box{})
			f.boxes[len(f.boxes)-1][f.part] = f.rangeOf(name)
		}
	}
	return f.boxes, f.charge()
}

func (f *boxFinder) charge() error {
	if len(f.boxes) <= maxPoints {
		return nil
	}
	return cmp.Or(f.x.charge(&f.held, boxBytes*(len(f.boxes)+len(f.spare))), f.x.pace(len(f.boxes)))
}

// spanBytes returns what the spans of some boxes take. Boxes share their names, and spans do not.
func spanBytes(boxes []box) (bytes int) {
	for i := range boxes {
		for _, part := range boxes[i] {
			bytes += 2 * max(len(part.low), len(part.high))
		}
	}
	return bytes
}

// addBounds adds one box from the lowest of some names to the highest.
func (f *boxFinder) addBounds(array types.Value) []box {
	var low, high types.Value
	var pacer cpu.Pacer
	for names := range array.Chunks(batchRows) {
		for _, name := range names {
			pacer.Step()
			switch {
			case name.IsNull():
			case low.IsNull():
				low, high = name, name
			case types.Compare(name, low) < 0:
				low = name
			case types.Compare(name, high) > 0:
				high = name
			}
		}
	}
	if !low.IsNull() {
		f.boxes = append(f.boxes, box{})
		f.boxes[len(f.boxes)-1][f.part] = nameRange{low: f.space.name(low), high: f.space.after(f.space.name(high)), bounded: true}
	}
	return f.boxes
}

// narrowPart is narrow, in place, for the one box of a comparison.
func (f *boxFinder) narrowPart(test *boxFinder) error {
	name, err := test.values.list[0].value()
	if err != nil || name.IsNull() {
		f.boxes = f.boxes[:0]
		return err
	}
	if len(f.boxes) == 1 && test.fixes && f.boxes[0][test.part].isAll() {
		part := &f.boxes[0][test.part]
		part.low, part.exact = name.Text(), true
		return nil
	}
	allowed, kept := test.rangeOf(name), f.boxes[:0]
	for _, b := range f.boxes {
		var ok bool
		b[test.part], ok = b[test.part].intersect(allowed)
		if ok {
			kept = append(kept, b)
		}
	}
	f.boxes = kept
	return nil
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

func (k keySpace) startingWith(prefix string) nameRange {
	// No string in UTF-8 has this byte.
	return nameRange{low: k.start(prefix), high: k.start(prefix) + "\xff", bounded: true}
}

// matching returns the names that may be LIKE a pattern.
func (k keySpace) matching(pattern types.Value) nameRange {
	if end := strings.IndexAny(pattern.Text(), `%_\`); end >= 0 {
		return k.startingWith(pattern.Text()[:end])
	}
	return k.compared(plan.Equal, pattern)
}

func (k keySpace) compared(op plan.CompareOp, value types.Value) nameRange {
	switch name := k.name(value); op {
	case plan.Equal:
		return nameRange{low: name, exact: true}
	case plan.Less:
		return nameRange{high: name, bounded: true}
	case plan.LessOrEqual:
		return nameRange{high: k.after(name), bounded: true}
	case plan.Greater:
		return nameRange{low: k.after(name)}
	case plan.GreaterOrEqual:
		return nameRange{low: name}
	default:
		return nameRange{}
	}
}

// spansOf returns disjoint spans in key order that hold the boxes, and the fewest
// leading names that any box fixes.
func spansOf(scratch []keys.Span, boxes []box) (spans []keys.Span, fixed int) {
	spans, fixed = scratch[:0], plan.KeyParts
	for len(boxes) > 0 {
		listed := 1
		for listed < len(boxes) && boxes[0].isPointBeside(&boxes[listed]) {
			listed++
		}
		for i := range joinPoints(boxes[:listed]) {
			if span, n := boxes[i].span(); !span.Empty() {
				spans, fixed = append(spans, span), min(fixed, n)
			}
		}
		boxes = boxes[listed:]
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

// isPointBeside reports whether two boxes are single devices of one line.
func (b *box) isPointBeside(other *box) bool {
	return b[plan.PlantPart].exact && b[plan.LinePart].exact && b[plan.DevicePart].exact && other[plan.DevicePart].exact &&
		b[plan.PlantPart] == other[plan.PlantPart] && b[plan.LinePart] == other[plan.LinePart]
}

// joinPoints returns boxes that hold some devices of one line. It may change the first.
func joinPoints(points []box) []box {
	if len(points) <= maxPoints {
		return points
	}
	low := points[0][plan.DevicePart].low
	high := low
	for i := range points {
		low, high = min(low, points[i][plan.DevicePart].low), max(high, points[i][plan.DevicePart].low)
	}
	points[0][plan.DevicePart] = nameRange{low: low, high: after(high), bounded: true}
	return points[:1]
}
