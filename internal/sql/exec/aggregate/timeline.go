package aggregate

import (
	"cmp"
	"math"
	"slices"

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
	// running has the points instead, if they come in order.
	running summary
}

// summary is that of the points so far.
type summary interface {
	Extend(later []timeline.Point, pace timeline.Pace)
	Encode() string
}

// signals is the aggregates of the package timeline. Unless rows come in order, it keeps them all.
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
	// run is scratch space, and made is the size of the running summaries of states.
	run  []timeline.Point
	made int
}

func newSignals(spec Spec) *signals {
	s := &signals{spec: spec, time: spec.Func.TimeArgument(), option: len(spec.Args) - 1}
	if spec.Func == plan.TimeWeight {
		s.option = 0
	}
	return s
}

func (s *signals) Resize(n int) {
	s.states.Resize(n)
	if n == 0 {
		s.bytes, s.made, s.names, s.places = 0, 0, nil, nil
	}
}

func (s *signals) Footprint() int { return 72*len(s.states) + s.bytes }

func (s *signals) Add(groups []int32, args []*types.Vector) error {
	times, values := args[s.time].Ints, args[s.time+1]
	for from, to := 0, 0; from < len(groups); from = to {
		for to < len(groups) && groups[to] == groups[from] {
			to++
		}
		all := &s.states[groups[from]]
		if all.points == nil && all.running == nil {
			all.option = args[s.option].Get(from)
		}
		points := all.points
		if s.spec.Rising {
			points = s.run[:0]
		}
		points = cpu.Grown(points, to-from)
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
		if !s.spec.Rising {
			all.points, s.bytes = points, s.bytes+16*(to-from)
		} else if s.run = points; len(points) > 0 {
			if err := s.extend(all, points); err != nil {
				return err
			}
		}
	}
	return nil
}

// extend adds some points to a running summary.
func (s *signals) extend(all *signal, points []timeline.Point) (err error) {
	const summaryBytes = 128
	if all.running == nil {
		s.bytes += summaryBytes
	}
	all.running, err = s.extended(all.running, all.option, points, &s.made, &column.Pace{Yield: s.spec.Yield})
	return err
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
	pace, made := column.Pace{Yield: s.spec.Yield}, s.made
	return results(out, s.states, func(all *signal) (_ types.Value, err error) {
		var encoded string
		switch {
		case all.running != nil:
			encoded = all.running.Encode()
		case len(all.points) == 0:
			return types.Null(), nil
		default:
			encoded, err = s.summarize(all, made, &pace)
		}
		made += len(encoded)
		return types.NewText(encoded), cmp.Or(pace.Err, err, s.spec.Hold(made))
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

// summarize takes the points that were kept. made is the memory that Hold has been asked for.
func (s *signals) summarize(all *signal, made int, pace *column.Pace) (string, error) {
	if err := s.order(all, pace); err != nil {
		return "", err
	}
	if s.spec.Func != plan.LTTB {
		whole, err := s.extended(nil, all.option, all.points, &made, pace)
		if err != nil {
			return "", err
		}
		return whole.Encode(), nil
	}
	if err := checkTimes(all.points); err != nil {
		return "", err
	}
	if all.option.IsNull() || all.option.Int() < 3 {
		return "", sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the resolution of lttb must be at least 3")
	}
	// A point is in a list, in a buffer and in the result.
	const pointBytes = 16 + 2*timeline.MaxPointBytes
	kept := int(min(all.option.Int(), int64(len(all.points))))
	if err := s.spec.Hold(made + pointBytes*kept); err != nil {
		return "", err
	}
	return timeline.EncodePoints(timeline.Downsample(all.points, kept, pace), pace), nil
}

func checkTimes(points []timeline.Point) error {
	return cmp.Or(timeline.CheckTime(points[0].Time), timeline.CheckTime(points[len(points)-1].Time))
}

// extended returns a summary, which may be nil, with some later points. It adds to made what a summary of states grows by.
func (s *signals) extended(earlier summary, option types.Value, points []timeline.Point, made *int, pace *column.Pace) (_ summary, err error) {
	if err := checkTimes(points); err != nil {
		return nil, err
	}
	switch {
	case earlier != nil:
	case s.spec.Func == plan.StateAgg:
		earlier = &periods{signals: s, StatesWriter: timeline.StatesWriter{Numbers: s.spec.Args[1] != types.Text}}
	case s.spec.Func == plan.CounterAgg:
		earlier, points = new(timeline.CounterAt(points[0])), points[1:]
	default:
		linear, err := timeline.IsLinear(option.Text())
		if err != nil {
			return nil, err
		}
		earlier, points = new(timeline.AreaAt(points[0], linear)), points[1:]
	}
	if states, ok := earlier.(*periods); ok {
		others := *made - states.Len()
		states.Hold = func(bytes int) error { return s.spec.Hold(others + bytes) }
		states.Extend(points, pace)
		*made = others + states.Len()
		return states, cmp.Or(states.err, pace.Err)
	}
	earlier.Extend(points, pace)
	return earlier, pace.Err
}

// periods is the summary of state_agg.
type periods struct {
	timeline.StatesWriter
	signals *signals
	err     error
}

func (p *periods) Extend(later []timeline.Point, pace timeline.Pace) {
	name := ""
	for i, point := range timeline.Paced(later, pace) {
		if p.signals.names != nil {
			name = p.signals.names[int(point.Value)]
		} else if i == 0 || point.Value != later[i-1].Value {
			name = timeline.StateName(types.NewFloat(point.Value))
		}
		if p.err = p.Add(point.Time, name); p.err != nil {
			return
		}
	}
}
