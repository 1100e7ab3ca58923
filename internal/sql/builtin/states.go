package builtin

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"shoal/internal/sql/timeline"
	"shoal/internal/values/types"
)

// This file reads the summaries of state_agg, as TimescaleDB's Toolkit does.

func elapsed(micros int64) types.Value {
	return types.NewInterval(types.Duration{Days: int32(micros / types.Day), Micros: micros % types.Day})
}

// statesWith decodes a summary, and names a state that must be of its kind.
func statesWith(summary, state types.Value) (timeline.States, string, error) {
	states, err := timeline.DecodeStates(summary.Text())
	if err == nil && states.Numbers == (state.Kind() == types.KindText) {
		err = invalidParameter("the state must be a number if the summary is of numbers, and otherwise a text")
	}
	return states, timeline.StateName(state), err
}

func durationIn(env *Env, args []types.Value) (types.Value, error) {
	if args[0].IsNull() || args[1].IsNull() {
		return types.Null(), nil
	}
	states, state, err := statesWith(args[0], args[1])
	within := timeline.Bucket{Start: math.MinInt64, End: math.MaxInt64}
	switch start, width := args[2], args[3]; {
	case err != nil || start.IsNull():
	case width.IsNull():
		within.Start, err = start.Int(), timeline.CheckTime(start.Int())
	default:
		within, err = bucketOf(env, start, width)
	}
	return elapsed(states.DurationIn(state, within)), err
}

func interpolatedDurationIn(env *Env, args []types.Value) (types.Value, error) {
	if slices.ContainsFunc(args[:4], types.Value.IsNull) {
		return types.Null(), nil
	}
	states, state, err := statesWith(args[0], args[1])
	var previous *timeline.States
	if err == nil && !args[4].IsNull() {
		previous = new(timeline.States)
		*previous, _, err = statesWith(args[4], args[1])
	}
	bucket, bucketErr := bucketOf(env, args[2], args[3])
	if err = cmp.Or(err, bucketErr); err == nil {
		states, err = states.Widen(bucket, previous)
	}
	return elapsed(states.DurationIn(state, bucket)), err
}

func statePeriods(_ *Env, args []types.Value, emit func(...types.Value) error) error {
	states, state, err := statesWith(args[0], args[1])
	for i := 0; i < len(states.Periods) && err == nil; i++ {
		if p := states.Periods[i]; p.State == state {
			err = emit(types.NewTimestamp(p.Start), types.NewTimestamp(p.End))
		}
	}
	return err
}

func stateTimeline(_ *Env, args []types.Value, emit func(...types.Value) error) error {
	states, err := timeline.DecodeStates(args[0].Text())
	for i := 0; i < len(states.Periods) && err == nil; i++ {
		p := states.Periods[i]
		err = emit(types.NewText(p.State), types.NewTimestamp(p.Start), types.NewTimestamp(p.End))
	}
	return err
}

func stateDurations(_ *Env, args []types.Value, emit func(...types.Value) error) error {
	states, err := timeline.DecodeStates(args[0].Text())
	totals := map[string]int64{}
	for _, p := range states.Periods {
		totals[p.State] += p.End - p.Start
	}
	for _, state := range slices.Sorted(maps.Keys(totals)) {
		if err == nil {
			err = emit(types.NewText(state), elapsed(totals[state]))
		}
	}
	return err
}

func stateFunctions() []*definition {
	all := []*definition{
		accessor("state_at(agg stateagg, ts timestamptz) text", timeline.DecodeStates, func(s timeline.States, args []types.Value) (types.Value, error) {
			state, known := s.At(args[0].Int())
			return optional(types.NewText(state), known), nil
		}),
		rowsOf("into_values(agg stateagg)", "state text, duration interval", stateDurations),
		rowsOf("state_timeline(agg stateagg)", "state text, start_time timestamptz, end_time timestamptz", stateTimeline),
	}
	for _, t := range []types.Type{types.Text, types.Int8, types.Float8} {
		all = append(all,
			rowwise(typed("duration_in(agg stateagg, state %s, start timestamptz=null, interval interval=null) interval", t), durationIn).takingNulls().stable(),
			rowwise(typed("interpolated_duration_in(agg stateagg, state %s, start timestamptz, interval interval, prev stateagg=null) interval", t), interpolatedDurationIn).takingNulls().stable(),
			rowsOf(typed("state_periods(agg stateagg, state %s)", t), "start_time timestamptz, end_time timestamptz", statePeriods),
		)
	}
	return all
}
