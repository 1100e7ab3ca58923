package builtin

import (
	"cmp"
	"slices"

	"shoal/internal/sql/timeline"
	"shoal/internal/values/types"
)

// This file reads the summaries of time_weight, counter_agg and lttb, as TimescaleDB's Toolkit does.

// accessor defines a function whose first argument is a summary.
func accessor[S any](declaration string, decode func(string) (S, error), get func(S, []types.Value) (types.Value, error)) *definition {
	return rowwise(declaration, func(_ *Env, args []types.Value) (types.Value, error) {
		summary, err := decode(args[0].Text())
		if err != nil {
			return types.Null(), err
		}
		return get(summary, args[1:])
	})
}

// interpolated defines a function that first widens a summary to its bucket. Its arguments are the summary,
// the bucket's start and width, the summaries before and after it, and then those of get.
func interpolated[S interface {
	Edges() timeline.Ends
	Widen(timeline.Bucket, *timeline.Ends, *timeline.Ends) (S, error)
}](declaration string, decode func(string) (S, error), get func(S, []types.Value) (types.Value, error)) *definition {
	return rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		if slices.ContainsFunc(args[:3], types.Value.IsNull) || slices.ContainsFunc(args[5:], types.Value.IsNull) {
			return types.Null(), nil
		}
		var neighbours [2]*timeline.Ends
		for i, arg := range args[3:5] {
			if !arg.IsNull() {
				neighbour, err := decode(arg.Text())
				if err != nil {
					return types.Null(), err
				}
				neighbours[i] = new(neighbour.Edges())
			}
		}
		summary, err := decode(args[0].Text())
		bucket, bucketErr := bucketOf(env, args[1], args[2])
		if err = cmp.Or(err, bucketErr); err == nil {
			summary, err = summary.Widen(bucket, neighbours[0], neighbours[1])
		}
		if err != nil {
			return types.Null(), err
		}
		return get(summary, args[5:])
	}).takingNulls().stable()
}

// bucketOf adds the width in the session's time zone, as start + width does. For a start that
// time_bucket has made, the binder has put the bucket's true length in place of the width.
func bucketOf(env *Env, start, width types.Value) (timeline.Bucket, error) {
	end, err := types.AddToTimestamp(start.Int(), width.Interval(), env.zoneOf(types.Timestamptz))
	return timeline.Bucket{Start: start.Int(), End: end}, cmp.Or(err, timeline.CheckTime(start.Int()), timeline.CheckTime(end))
}

func endAccessors[S interface{ Edges() timeline.Ends }](summary types.Type, decode func(string) (S, error)) (all []*definition) {
	for name, get := range map[string]func(timeline.Ends) types.Value{
		"first_val(%s) float8":       func(e timeline.Ends) types.Value { return types.NewFloat(e.First.Value) },
		"last_val(%s) float8":        func(e timeline.Ends) types.Value { return types.NewFloat(e.Last.Value) },
		"first_time(%s) timestamptz": func(e timeline.Ends) types.Value { return types.NewTimestamp(e.First.Time) },
		"last_time(%s) timestamptz":  func(e timeline.Ends) types.Value { return types.NewTimestamp(e.Last.Time) },
	} {
		all = append(all, accessor(typed(name, summary), decode, func(s S, _ []types.Value) (types.Value, error) { return get(s.Edges()), nil }))
	}
	return all
}

func areaFunctions() []*definition {
	const widening = "tws timeweightsummary, start timestamptz, interval interval, prev timeweightsummary=null, next timeweightsummary=null"
	average := func(a timeline.Area, _ []types.Value) (types.Value, error) {
		return optional(types.NewFloat(a.Sum/float64(a.Span())), a.Span() != 0), nil
	}
	integral := func(a timeline.Area, args []types.Value) (types.Value, error) {
		unit, err := types.ParseInterval("1 "+args[0].Text(), types.Years, types.Seconds)
		if err != nil || !slices.Contains([]int64{1, 1e3, 1e6, 60e6, 3600e6}, unit.Micros) || unit.Days != 0 || unit.Months != 0 {
			return types.Null(), invalidParameter("the unit of an integral must be microsecond, millisecond, second, minute or hour")
		}
		return types.NewFloat(a.Sum / float64(unit.Micros)), nil
	}
	return append(endAccessors(types.TimeWeightSummary, timeline.DecodeArea),
		accessor("average(tws timeweightsummary) float8", timeline.DecodeArea, average),
		accessor("integral(tws timeweightsummary, unit text=second) float8", timeline.DecodeArea, integral),
		interpolated("interpolated_average("+widening+") float8", timeline.DecodeArea, average),
		interpolated("interpolated_integral("+widening+", unit text=second) float8", timeline.DecodeArea, integral),
	)
}

func counterFunctions() []*definition {
	const widening = "summary countersummary, start timestamptz, interval interval, prev countersummary=null, next countersummary=null"
	plain := func(get func(timeline.Counter) types.Value) func(timeline.Counter, []types.Value) (types.Value, error) {
		return func(c timeline.Counter, _ []types.Value) (types.Value, error) { return get(c), nil }
	}
	seconds := func(c timeline.Counter) float64 { return float64(c.Span()) / 1e6 }
	delta := plain(func(c timeline.Counter) types.Value { return types.NewFloat(c.Increase()) })
	rate := plain(func(c timeline.Counter) types.Value {
		return optional(types.NewFloat(c.Increase()/seconds(c)), c.Span() != 0)
	})
	decode := timeline.DecodeCounter
	ofStep := func(step func(timeline.Counter) timeline.Counter) func(string) (timeline.Counter, error) {
		return func(encoded string) (timeline.Counter, error) {
			whole, err := decode(encoded)
			return step(whole), err
		}
	}
	first, last := ofStep(timeline.Counter.FirstStep), ofStep(timeline.Counter.LastStep)
	return append(endAccessors(types.CounterSummary, decode),
		accessor("delta(summary countersummary) float8", decode, delta),
		accessor("rate(summary countersummary) float8", decode, rate),
		accessor("idelta_left(summary countersummary) float8", first, delta),
		accessor("idelta_right(summary countersummary) float8", last, delta),
		accessor("irate_left(summary countersummary) float8", first, rate),
		accessor("irate_right(summary countersummary) float8", last, rate),
		accessor("time_delta(summary countersummary) float8", decode, plain(func(c timeline.Counter) types.Value { return types.NewFloat(seconds(c)) })),
		accessor("num_elements(summary countersummary) int8", decode, plain(func(c timeline.Counter) types.Value { return types.NewInt(c.Points) })),
		accessor("num_changes(summary countersummary) int8", decode, plain(func(c timeline.Counter) types.Value { return types.NewInt(c.Changes) })),
		accessor("num_resets(summary countersummary) int8", decode, plain(func(c timeline.Counter) types.Value { return types.NewInt(c.Resets) })),
		interpolated("interpolated_delta("+widening+") float8", decode, delta),
		interpolated("interpolated_rate("+widening+") float8", decode, rate),
	)
}

func unnestPoints() *definition {
	return rowsOf("unnest(timevector_tstz_f64)", "time timestamptz, value float8", func(_ *Env, args []types.Value, emit func(...types.Value) error) error {
		return timeline.EachPoint(args[0].Text(), func(p timeline.Point) error { return emit(types.NewTimestamp(p.Time), types.NewFloat(p.Value)) })
	})
}
