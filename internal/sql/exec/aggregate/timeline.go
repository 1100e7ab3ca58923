package aggregate

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/timeline"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// signal is a group's points. Its option is the method of time_weight or the resolution of lttb, as its first row has it.
type signal struct {
	points []timeline.Point
	option types.Value
}

// signals is the aggregates of the package timeline. Rows may come in any order, so it keeps them all.
// A number that is not finite is left out, as a NULL is.
type signals struct {
	states[signal]
	spec  Spec
	bytes int
	// time is the argument before the value.
	time, option int
	// For state_agg of text or bigint, a point's value is its place in names.
	names  []string
	places map[types.Value]int
}

func newSignals(spec Spec) *signals {
	s := &signals{spec: spec, option: len(spec.Args) - 1}
	if spec.Func == plan.TimeWeight {
		s.time, s.option = 1, 0
	}
	return s
}

func (s *signals) Resize(n int) {
	s.states.Resize(n)
	if n == 0 {
		s.bytes, s.names, s.places = 0, nil, nil
	}
}

func (s *signals) Footprint() int { return 56*len(s.states) + s.bytes }

func (s *signals) Add(groups []int32, args []*types.Vector) error {
	times, values := args[s.time].Ints, args[s.time+1]
	for from, to := 0, 0; from < len(groups); from = to {
		for to < len(groups) && groups[to] == groups[from] {
			to++
		}
		all := &s.states[groups[from]]
		if all.points == nil {
			all.option = args[s.option].Get(from)
		}
		points := cpu.Grown(all.points, to-from)
		for row := from; row < to; row++ {
			point := timeline.Point{Time: times[row]}
			if values.Kind == types.KindFloat {
				if point.Value = values.Floats[row]; math.IsNaN(point.Value) || math.IsInf(point.Value, 0) {
					continue
				}
			} else {
				point.Value = float64(s.place(values.Get(row)))
			}
			points = append(points, point)
		}
		all.points = points
	}
	s.bytes += 16 * len(groups)
	return nil
}

func (s *signals) place(state types.Value) int {
	place, known := s.places[state]
	if !known {
		if s.places == nil {
			s.places = map[types.Value]int{}
		}
		place, s.places[state] = len(s.names), len(s.names)
		s.names, s.bytes = append(s.names, timeline.StateName(state)), s.bytes+2*state.Footprint()
	}
	return place
}

func (s *signals) Result(out *types.Vector) error {
	pace, made := column.Pace{Yield: s.spec.Yield}, 0
	return results(out, s.states, func(all *signal) (types.Value, error) {
		if len(all.points) == 0 {
			return types.Null(), nil
		}
		if err := s.order(all, &pace); err != nil {
			return types.Null(), err
		}
		if err := cmp.Or(timeline.CheckTime(all.points[0].Time), timeline.CheckTime(all.points[len(all.points)-1].Time)); err != nil {
			return types.Null(), err
		}
		summary, err := s.summarize(all, func(bytes int) error { return s.spec.Hold(made + bytes) }, &pace)
		made += len(summary)
		return types.NewText(summary), cmp.Or(pace.Err, err, s.spec.Hold(made))
	})
}

func comparePoints(a, b timeline.Point) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return types.CompareFloats(a.Value, b.Value)
}

func timesRise(points []timeline.Point, pace *column.Pace) bool {
	for i, p := range timeline.Paced(points[1:], pace) {
		if p.Time <= points[i].Time {
			return false
		}
	}
	return true
}

// order sorts a signal, and drops its repeats. Only a chart can have two values at one time.
func (s *signals) order(all *signal, pace *column.Pace) error {
	rising := timesRise(all.points, pace)
	if !rising {
		sortPaced(all.points, comparePoints, pace)
	}
	if pace.Step(); rising || pace.Err != nil {
		return pace.Err
	}
	all.points = slices.CompactFunc(all.points, func(a, b timeline.Point) bool { return pace.Step() && comparePoints(a, b) == 0 })
	for i := 1; i < len(all.points) && s.spec.Func != plan.LTTB && pace.Step(); i++ {
		if at := all.points[i].Time; at == all.points[i-1].Time {
			refusal := sqlstate.Errorf(pgerrcode.CardinalityViolation, "%s was given two values for the time %v", s.spec.Func, types.NewTimestamp(at))
			refusal.Hint = "Each group must be one signal. Group by device and sensor too."
			return refusal
		}
	}
	return pace.Err
}

// summarize asks hold for the bytes that it needs, before it takes them.
func (s *signals) summarize(all *signal, hold func(bytes int) error, pace *column.Pace) (string, error) {
	switch s.spec.Func {
	case plan.TimeWeight:
		method := strings.ToLower(strings.TrimSpace(all.option.Text()))
		if !slices.Contains([]string{"linear", "trapezoidal", "locf"}, method) {
			return "", sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the method of time_weight must be 'Linear' or 'LOCF'")
		}
		return timeline.NewArea(all.points, method != "locf", pace).Encode(), nil
	case plan.CounterAgg:
		return timeline.NewCounter(all.points, pace).Encode(), nil
	case plan.LTTB:
		if all.option.IsNull() || all.option.Int() < 3 {
			return "", sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the resolution of lttb must be at least 3")
		}
		// A point is in a list, in a buffer and in the result.
		const pointBytes = 16 + 2*timeline.MaxPointBytes
		kept := int(min(all.option.Int(), int64(len(all.points))))
		if err := hold(pointBytes * kept); err != nil {
			return "", err
		}
		return timeline.EncodePoints(timeline.Downsample(all.points, kept, pace), pace), nil
	}
	states, name := timeline.StatesWriter{Numbers: s.spec.Args[1] != types.Text, Hold: hold}, ""
	for i, point := range all.points {
		if s.names != nil {
			name = s.names[int(point.Value)]
		} else if i == 0 || point.Value != all.points[i-1].Value {
			name = timeline.StateName(types.NewFloat(point.Value))
		}
		if err := states.Add(point.Time, name); err != nil || !pace.Step() {
			return "", err
		}
	}
	return states.Encode(), nil
}
