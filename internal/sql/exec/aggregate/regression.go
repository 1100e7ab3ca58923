package aggregate

import (
	"math"

	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// pairMoments holds the sums of the distances of x and y from an origin that is one of the pairs, and the
// sums of the products of their distances from their means.
type pairMoments struct {
	count, originX, originY, x, y, xx, yy, xy float64
}

func (m *pairMoments) fields() [8]*float64 {
	return [...]*float64{&m.count, &m.originX, &m.originY, &m.x, &m.y, &m.xx, &m.yy, &m.xy}
}

// merge adds a part that has some pairs.
func (m *pairMoments) merge(part *pairMoments) {
	if m.count == 0 {
		m.originX, m.originY = part.originX, part.originY
	}
	x, y := part.x+part.count*(part.originX-m.originX), part.y+part.count*(part.originY-m.originY)
	dx, dy, scale := x*m.count-m.x*part.count, y*m.count-m.y*part.count, 1/max(m.count*part.count*(m.count+part.count), 1)
	m.count, m.x, m.y = m.count+part.count, m.x+x, m.y+y
	m.xx, m.yy, m.xy = m.xx+part.xx+dx*scale*dx, m.yy+part.yy+dy*scale*dy, m.xy+part.xy+dx*scale*dy
}

// regression is the aggregates of pairs (y, x).
type regression struct {
	states[pairMoments]
	function plan.AggregateFunc
}

func (r *regression) Add(groups []int32, args []*types.Vector) error {
	for row, group := range groups {
		var part pairMoments
		if len(args) > 1 {
			// The products are NaN unless the values are finite.
			y, x := args[0].Floats[row], args[1].Floats[row]
			part = pairMoments{count: 1, originX: x, originY: y, xx: x - x, yy: y - y, xy: (x - x) + (y - y)}
		} else {
			for i, field := range args[0].Values[row].Elements() {
				*part.fields()[i] = field.Float()
			}
		}
		r.states[group].merge(&part)
	}
	return nil
}

func (r *regression) addRun(group int32, args []*types.Vector, from, to int) bool {
	if len(args) == 1 {
		return false
	}
	ys, xs, count := args[0].Floats[from:to], args[1].Floats[from:to], float64(to-from)
	p := simd.SumProducts(xs, ys, xs[0], ys[0])
	part := pairMoments{count, xs[0], ys[0], p.X, p.Y, max(0, p.XX-p.X*(p.X/count)), max(0, p.YY-p.Y*(p.Y/count)), p.XY - p.X*(p.Y/count)}
	if all := part.xx + part.yy; all-all != 0 {
		return false
	}
	r.states[group].merge(&part)
	return true
}

func (r *regression) Result(out *types.Vector) error {
	if r.function != plan.PairMoments {
		return floatResults(out, r.states, r.function, (*pairMoments).result)
	}
	return results(out, r.states, func(m *pairMoments) (types.Value, error) {
		if m.count == 0 {
			return types.Null(), nil
		}
		fields := m.fields()
		return types.NewArray(plan.Map(fields[:], func(field *float64) types.Value { return types.NewFloat(*field) })), nil
	})
}

func (m *pairMoments) result(function plan.AggregateFunc) (result float64, defined bool) {
	switch function {
	case plan.CovarPop:
		return m.xy / m.count, m.count > 0
	case plan.CovarSamp:
		return m.xy / (m.count - 1), m.count > 1
	case plan.Corr:
		return m.xy / math.Sqrt(m.xx*m.yy), m.xx != 0 && m.yy != 0
	case plan.RegrSlope:
		return m.xy / m.xx, m.xx != 0
	case plan.RegrIntercept:
		return m.originY + m.y/m.count - (m.originX+m.x/m.count)*m.xy/m.xx, m.xx != 0
	default:
		if m.yy == 0 {
			return 1, m.xx != 0
		}
		return m.xy * m.xy / (m.xx * m.yy), m.xx != 0
	}
}

func (r *regression) Footprint() int { return 64 * len(r.states) }
