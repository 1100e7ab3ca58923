package aggregate

import (
	"math"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// pairMoments holds the sums of x and y, and of the products of their distances from their means.
type pairMoments struct {
	count, x, y, xx, yy, xy float64
}

// regression is the aggregates of pairs (y, x).
type regression struct {
	states[pairMoments]
	function plan.AggregateFunc
}

func (r *regression) Add(groups []int32, args []*types.Vector) error {
	for row, group := range groups {
		m, y, x := &r.states[group], args[0].Floats[row], args[1].Floats[row]
		m.count, m.x, m.y = m.count+1, m.x+x, m.y+y
		dx, dy, scale := x*m.count-m.x, y*m.count-m.y, 1/max(m.count*(m.count-1), 1)
		m.xx, m.yy, m.xy = m.xx+dx*dx*scale, m.yy+dy*dy*scale, m.xy+dx*dy*scale
	}
	return nil
}

func (r *regression) Result(out *types.Vector) error {
	return results(out, r.states, func(m *pairMoments) (types.Value, error) {
		if result, defined := m.result(r.function); defined {
			return types.NewFloat(result), nil
		}
		return types.Null(), nil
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
		return (m.y - m.x*m.xy/m.xx) / m.count, m.xx != 0
	default:
		if m.yy == 0 {
			return 1, m.xx != 0
		}
		return m.xy * m.xy / (m.xx * m.yy), m.xx != 0
	}
}

func (r *regression) Footprint() int { return 48 * len(r.states) }
