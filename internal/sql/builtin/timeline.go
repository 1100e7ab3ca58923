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

type widener[S any] interface {
	Edges() timeline.Ends
	Widen(b timeline.Bucket, previous, next *timeline.Ends) (S, error)
	Across(b timeline.Bucket, next *timeline.Ends) (_ S, known bool, _ error)
}

// interpolated defines a function that first widens a summary to its bucket. Its arguments are the summary,
// the bucket's start and width, the summaries before and after it, and then those of get.
// If it fills, a bucket with no summary has what passes from the one before to the one after.
func interpolated[S widener[S]](declaration string, fills bool, decode func(string) (S, error), get func(S, []types.Value) (types.Value, error)) *definition {
	return rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		if args[0].IsNull() && (!fills || args[3].IsNull()) || slices.ContainsFunc(args[1:3], types.Value.IsNull) || slices.ContainsFunc(args[5:], types.Value.IsNull) {
			return types.Null(), nil
		}
		var summaries [3]S
		var ends [3]*timeline.Ends
		bucket, err := bucketOf(env, args[1], args[2])
		for i, arg := range [...]types.Value{args[0], args[3], args[4]} {
			if err == nil && !arg.IsNull() {
				summaries[i], err = decode(arg.Text())
				ends[i] = new(summaries[i].Edges())
			}
		}
		whole, known := summaries[0], true
		switch {
		case err != nil:
		case args[0].IsNull():
			whole, known, err = summaries[1].Across(bucket, ends[2])
		default:
			whole, err = whole.Widen(bucket, ends[1], ends[2])
		}
		if err != nil || !known {
			return types.Null(), err
		}
		return get(whole, args[5:])
	}).takingNulls().stable()
}

func interpolatedFunctions(fills bool) []*definition {
	const (
		ofArea    = "(tws timeweightsummary, start timestamptz, interval interval, prev timeweightsummary=null, next timeweightsummary=null"
		ofCounter = "(summary countersummary, start timestamptz, interval interval, prev countersummary=null, next countersummary=null"
	)
	all := []*definition{
		interpolated("interpolated_average"+ofArea+") float8", fills, timeline.DecodeArea, average),
		interpolated("interpolated_integral"+ofArea+", unit text=second) float8", fills, timeline.DecodeArea, integral),
		interpolated("interpolated_delta"+ofCounter+") float8", fills, timeline.DecodeCounter, delta),
		interpolated("interpolated_rate"+ofCounter+") float8", fills, timeline.DecodeCounter, rate),
	}
	for _, t := range stateTypes {
		const ofStates = "interpolated_duration_in(agg stateagg, state %s, start timestamptz, interval interval, prev stateagg=null) interval"
		all = append(all, rowwise(typed(ofStates, t), func(env *Env, args []types.Value) (types.Value, error) {
			if args[0].IsNull() && (!fills || args[4].IsNull()) || slices.ContainsFunc(args[1:4], types.Value.IsNull) {
				return types.Null(), nil
			}
			return interpolatedDurationIn(env, args)
		}).takingNulls().stable())
	}
	return all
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

func average(a timeline.Area, _ []types.Value) (types.Value, error) {
	return optional(types.NewFloat(a.Sum/float64(a.Span())), a.Span() != 0), nil
}

func integral(a timeline.Area, args []types.Value) (types.Value, error) {
	unit, err := types.ParseInterval("1 "+args[0].Text(), types.Years, types.Seconds)
	if err != nil || !slices.Contains([]int64{1, 1e3, 1e6, 60e6, 3600e6}, unit.Micros) || unit.Days != 0 || unit.Months != 0 {
		return types.Null(), invalidParameter("the unit of an integral must be microsecond, millisecond, second, minute or hour")
	}
	return types.NewFloat(a.Sum / float64(unit.Micros)), nil
}

func areaFunctions() []*definition {
	return append(endAccessors(types.TimeWeightSummary, timeline.DecodeArea),
		accessor("average(tws timeweightsummary) float8", timeline.DecodeArea, average),
		accessor("integral(tws timeweightsummary, unit text=second) float8", timeline.DecodeArea, integral),
	)
}

func countedSeconds(c timeline.Counter) float64 { return float64(c.Span()) / 1e6 }

func delta(c timeline.Counter, _ []types.Value) (types.Value, error) {
	return types.NewFloat(c.Increase()), nil
}

func rate(c timeline.Counter, _ []types.Value) (types.Value, error) {
	return optional(types.NewFloat(c.Increase()/countedSeconds(c)), c.Span() != 0), nil
}

func counterFunctions() []*definition {
	plain := func(get func(timeline.Counter) types.Value) func(timeline.Counter, []types.Value) (types.Value, error) {
		return func(c timeline.Counter, _ []types.Value) (types.Value, error) { return get(c), nil }
	}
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
		accessor("time_delta(summary countersummary) float8", decode, plain(func(c timeline.Counter) types.Value { return types.NewFloat(countedSeconds(c)) })),
		accessor("num_elements(summary countersummary) int8", decode, plain(func(c timeline.Counter) types.Value { return types.NewInt(c.Points) })),
		accessor("num_changes(summary countersummary) int8", decode, plain(func(c timeline.Counter) types.Value { return types.NewInt(c.Changes) })),
		accessor("num_resets(summary countersummary) int8", decode, plain(func(c timeline.Counter) types.Value { return types.NewInt(c.Resets) })),
	)
}

func unnestPoints() *definition {
	return rowsOf("unnest(timevector_tstz_f64)", "time timestamptz, value float8", func(_ *Env, args []types.Value, emit func(...types.Value) error) error {
		return timeline.EachPoint(args[0].Text(), func(p timeline.Point) error { return emit(types.NewTimestamp(p.Time), types.NewFloat(p.Value)) })
	})
}
