package exec

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// gapFill sorts its input by group and bucket, and writes it out with the gaps filled.
type gapFill struct {
	rowWriter
	sorter *sorter
	stored []*types.Vector
	// bucket and groups are positions among the columns.
	bucket int
	groups []int
	fills  []fill
	// current holds the bucket and the groups, for the expressions that use them.
	current             outputs
	first, next, finish operand
	// row is the one being written.
	row []types.Value
}

type fill struct {
	plan.Fill
	position int
	// before and after each give a time and a value.
	before, after [2]operand
	// last is the group's latest value. beyond is what after gave, once known is set.
	last, beyond sample
	known        bool
}

type sample struct{ time, value types.Value }

func sampleOf(operands [2]operand) (s sample, err error) {
	s.time, err = operands[0].value()
	if err == nil {
		s.value, err = operands[1].value()
	}
	return s, err
}

func (b builder) gapFill(n *plan.GapFill) operator {
	columns, keys := n.Output(), append(slices.Clone(n.Groups), n.Bucket)
	position := func(c plan.Column) int { return slices.Index(columns, c) }
	g := &gapFill{rowWriter: b.rowWriter(columns), bucket: position(n.Bucket), groups: plan.Map(n.Groups, position), current: newOutputs(keys)}
	g.sorter = b.sorter(b.operator(n.Input), plan.Map(keys, func(c plan.Column) plan.SortKey { return plan.SortKey{Expr: c} }))
	g.stored = columnsOf(g.sorter, columns)
	g.first, g.next, g.finish = b.scalar(n.First), b.expr(n.Next, &g.current), b.scalar(n.Finish)
	g.fills = plan.Map(n.Fills, func(f plan.Fill) fill {
		operands := func(s plan.Sample) [2]operand {
			return [2]operand{
				b.expr(cmp.Or[plan.Expr](s.Time, plan.Const{Type: n.Bucket.Type}), &g.current),
				b.expr(cmp.Or[plan.Expr](s.Value, plan.Const{Type: f.Column.Type}), &g.current),
			}
		}
		return fill{Fill: f, position: position(f.Column), before: operands(f.Before), after: operands(f.After)}
	})
	return g
}

func (g *gapFill) run(next sink) error {
	if err := g.sorter.load(); err != nil {
		return err
	}
	g.start(next)
	sorted, keys := g.sorter.sorted, g.sorter.keys
	if len(sorted) == 0 && len(g.groups) == 0 {
		if err := g.writeGroup(nil); err != nil {
			return err
		}
	}
	for len(sorted) > 0 {
		n := 1
		for n < len(sorted) && keys.order[:len(g.groups)].Compare(keys.stored, int(sorted[0]), keys.stored, int(sorted[n])) == 0 {
			n++
		}
		if err := g.writeGroup(sorted[:n]); err != nil {
			return err
		}
		sorted = sorted[n:]
	}
	return g.flush()
}

func (g *gapFill) writeGroup(group []int32) error {
	first, finish, err := g.startGroup(group)
	for bucket := first; err == nil && (len(group) > 0 || types.Compare(bucket, finish) < 0); {
		// order compares the next stored row with the next bucket.
		order := -1
		if len(group) == 0 {
			order = 1
		} else if types.Compare(bucket, finish) < 0 {
			order = types.Compare(g.stored[g.bucket].Get(int(group[0])), bucket)
		}
		atStart := order >= 0 && bucket == first
		if order > 0 {
			err = g.writeGap(bucket, group, atStart)
		} else {
			err, group = g.writeStored(int(group[0]), atStart), group[1:]
		}
		if err == nil && order >= 0 {
			column.Fill(g.current.vectors[len(g.groups)], bucket, 1)
			bucket, err = g.next.value()
		}
	}
	return err
}

func (g *gapFill) startGroup(group []int32) (first, finish types.Value, err error) {
	for i, position := range g.groups {
		column.Fill(g.current.vectors[i], g.stored[position].Get(int(group[0])), 1)
	}
	for i := range g.fills {
		g.fills[i].last, g.fills[i].known = sample{}, false
	}
	if first, err = g.first.value(); err != nil {
		return first, finish, err
	}
	finish, err = g.finish.value()
	switch {
	case err != nil:
	case first.IsNull() || finish.IsNull():
		err = sqlstate.Errorf(pgerrcode.InvalidParameterValue, "invalid time_bucket_gapfill argument: the width, start and finish cannot be NULL")
	case finish.Kind() != types.KindInt && finish.Int() == types.Infinity:
		err = sqlstate.Errorf(pgerrcode.InvalidParameterValue, "gaps cannot be filled up to an infinite time")
	}
	column.Fill(g.current.vectors[len(g.groups)], first, 1)
	return first, finish, err
}

// lookBack makes sure of the last value. Only the first bucket asks for the one before the window.
func (f *fill) lookBack(atStart bool) (err error) {
	if atStart && f.last.value.IsNull() {
		f.last, err = sampleOf(f.before)
	}
	return err
}

func (g *gapFill) writeStored(row int, atStart bool) error {
	g.row = rowOf(g.row[:0], g.stored, row)
	for i := range g.fills {
		f := &g.fills[i]
		if f.NullIsMissing && g.row[f.position].IsNull() {
			if err := f.lookBack(atStart); err != nil {
				return err
			}
			g.row[f.position] = f.last.value
		}
		f.last = sample{g.row[g.bucket], g.row[f.position]}
	}
	return g.write(g.row)
}

// writeGap writes a missing bucket, which comes before the stored rows in rest.
func (g *gapFill) writeGap(bucket types.Value, rest []int32, atStart bool) error {
	g.row = column.Extended(g.row[:0], len(g.stored), types.Null())
	g.row[g.bucket] = bucket
	for i, position := range g.groups {
		g.row[position] = g.current.vectors[i].Get(0)
	}
	for i := range g.fills {
		f := &g.fills[i]
		if err := f.lookBack(atStart); err != nil {
			return err
		}
		g.row[f.position] = f.last.value
		if !f.Interpolate || f.last.value.IsNull() {
			continue
		}
		next, err := g.lookAhead(f, rest)
		if err != nil {
			return err
		}
		g.row[f.position] = interpolate(f.Column.Type, f.last, next, bucket.Int())
	}
	return g.write(g.row)
}

// lookAhead returns the sample that ends a gap.
func (g *gapFill) lookAhead(f *fill, rest []int32) (_ sample, err error) {
	if len(rest) > 0 {
		return sample{g.stored[g.bucket].Get(int(rest[0])), g.stored[f.position].Get(int(rest[0]))}, nil
	}
	if !f.known {
		f.known = true
		f.beyond, err = sampleOf(f.after)
	}
	return f.beyond, err
}

// interpolate returns the integer or float at a time, on the line from one sample to another. The line ends at
// them: a sample before the window may still be later than the start of the first bucket, which then takes its value.
func interpolate(t types.Type, before, after sample, at int64) types.Value {
	if before.time.IsNull() || after.time.IsNull() || after.value.IsNull() || before.time.Int() >= after.time.Int() {
		return types.Null()
	}
	switch {
	case before.value == after.value || at <= before.time.Int():
		return before.value
	case at >= after.time.Int():
		return after.value
	}
	if t.Kind() == types.KindFloat {
		since, until := float64(at)-float64(before.time.Int()), float64(after.time.Int())-float64(at)
		from, to := before.value.Float(), after.value.Float()
		value := (from*until + to*since) / (since + until)
		if math.IsNaN(value - value) {
			// The products have overflowed.
			value = from*(until/(since+until)) + to*(since/(since+until))
		}
		// Rounding must not take it past either.
		value = min(max(value, min(from, to)), max(from, to))
		if t == types.Float4 {
			value = float64(float32(value))
		}
		return types.NewFloat(value)
	}
	distance := func(from, to int64) *big.Int { return new(big.Int).Sub(big.NewInt(to), big.NewInt(from)) }
	since, until := distance(before.time.Int(), at), distance(at, after.time.Int())
	sum := since.Add(since.Mul(since, big.NewInt(after.value.Int())), until.Mul(until, big.NewInt(before.value.Int())))
	// FloatString rounds halves away from zero.
	rounded, err := types.ParseText(t, new(big.Rat).SetFrac(sum, distance(before.time.Int(), after.time.Int())).FloatString(0), nil)
	if err != nil {
		return types.Null()
	}
	return rounded
}
