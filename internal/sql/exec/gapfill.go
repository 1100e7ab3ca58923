package exec

import (
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/sqlstate"
	"shoal/internal/types"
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
	// last is the group's latest stored row, or empty. row is the one being written.
	last, row []types.Value
}

type fill struct {
	plan.Fill
	position int
	previous operand
	carried  types.Value
}

func (b builder) gapFill(n *plan.GapFill) operator {
	columns, keys := n.Output(), append(slices.Clone(n.Groups), n.Bucket)
	position := func(c plan.Column) int { return slices.Index(columns, c) }
	g := &gapFill{rowWriter: b.rowWriter(columns), bucket: position(n.Bucket), groups: plan.Map(n.Groups, position), current: newOutputs(keys)}
	g.sorter = b.sorter(b.operator(n.Input), plan.Map(keys, func(c plan.Column) plan.SortKey { return plan.SortKey{Expr: c} }))
	g.stored = columnsOf(g.sorter, columns)
	g.first, g.next, g.finish = b.scalar(n.First), b.expr(n.Next, &g.current), b.scalar(n.Finish)
	g.fills = plan.Map(n.Fills, func(f plan.Fill) fill {
		if f.Previous == nil {
			f.Previous = plan.Const{Type: f.Column.Type}
		}
		return fill{Fill: f, position: position(f.Column), previous: b.expr(f.Previous, &g.current)}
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
	bucket, finish, err := g.startGroup(group)
	if err != nil {
		return err
	}
	for len(group) > 0 || types.Compare(bucket, finish) < 0 {
		// order compares the next stored row with the next bucket.
		order := -1
		if len(group) == 0 {
			order = 1
		} else if types.Compare(bucket, finish) < 0 {
			order = types.Compare(g.stored[g.bucket].Get(int(group[0])), bucket)
		}
		if order > 0 {
			err = g.writeGap(bucket, group)
		} else {
			err, group = g.writeStored(int(group[0])), group[1:]
		}
		if err == nil && order >= 0 {
			bucket, err = g.following(bucket)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *gapFill) startGroup(group []int32) (first, finish types.Value, err error) {
	g.last = g.last[:0]
	for i, position := range g.groups {
		column.Fill(g.current.vectors[i], g.stored[position].Get(int(group[0])), 1)
	}
	for i := range g.fills {
		if g.fills[i].carried, err = g.fills[i].previous.value(); err != nil {
			return first, finish, err
		}
	}
	if first, err = g.first.value(); err != nil {
		return first, finish, err
	}
	if finish, err = g.finish.value(); err == nil && (first.IsNull() || finish.IsNull()) {
		err = sqlstate.Errorf(pgerrcode.InvalidParameterValue, "invalid time_bucket_gapfill argument: the width, start and finish cannot be NULL")
	}
	return first, finish, err
}

func (g *gapFill) following(bucket types.Value) (types.Value, error) {
	column.Fill(g.current.vectors[len(g.groups)], bucket, 1)
	next, err := g.next.value()
	if err == nil && types.Compare(next, bucket) <= 0 {
		err = sqlstate.Errorf(pgerrcode.InvalidParameterValue, "invalid time_bucket_gapfill argument: the width must be greater than 0")
	}
	return next, err
}

func (g *gapFill) writeStored(row int) error {
	g.last = rowOf(g.last[:0], g.stored, row)
	for i := range g.fills {
		f := &g.fills[i]
		if f.NullIsMissing && g.last[f.position].IsNull() {
			g.last[f.position] = f.carried
		}
		f.carried = g.last[f.position]
	}
	return g.write(g.last)
}

// writeGap writes a missing bucket, which comes before the stored rows in rest.
func (g *gapFill) writeGap(bucket types.Value, rest []int32) error {
	g.row = column.Extended(g.row[:0], len(g.stored), types.Null())
	g.row[g.bucket] = bucket
	for i, position := range g.groups {
		g.row[position] = g.current.vectors[i].Get(0)
	}
	for _, f := range g.fills {
		if !f.Interpolate {
			g.row[f.position] = f.carried
		} else if len(g.last) > 0 && len(rest) > 0 {
			before, after := g.last[g.bucket].Int(), g.stored[g.bucket].Get(int(rest[0])).Int()
			g.row[f.position] = interpolate(f.carried, g.stored[f.position].Get(int(rest[0])), float64(bucket.Int()-before), float64(after-bucket.Int()))
		}
	}
	return g.write(g.row)
}

// interpolate returns the integer or float on the line between two others, at the given
// distances from them.
func interpolate(before, after types.Value, since, until float64) types.Value {
	switch {
	case before.IsNull() || after.IsNull():
		return types.Null()
	case before.Kind() == types.KindFloat:
		return types.NewFloat((before.Float()*until + after.Float()*since) / (since + until))
	}
	return types.NewInt(int64(math.Round((float64(before.Int())*until + float64(after.Int())*since) / (since + until))))
}
