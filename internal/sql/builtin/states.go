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

var stateTypes = []types.Type{types.Text, types.Int8, types.Float8}

func elapsed(micros int64) types.Value {
	return types.NewInterval(types.Duration{Days: int32(micros / types.Day), Micros: micros % types.Day})
}

// statesWith decodes a summary, and names a state that must be of its kind.
func statesWith(summary, state types.Value, work *pace) (timeline.States, string, error) {
	states, err := decodeStates(summary, work)
	if err == nil && states.Numbers == (state.Kind() == types.KindText) {
		err = invalidParameter("the state must be a number if the summary is of numbers, and otherwise a text")
	}
	return states, timeline.StateName(state), err
}

func decodeStates(summary types.Value, work *pace) (timeline.States, error) {
	states, err := timeline.DecodeStates(summary.Text(), work)
	if err = cmp.Or(work.err, err); err != nil {
		return timeline.States{}, err
	}
	return states, nil
}

func durationIn(env *Env, args []types.Value) (types.Value, error) {
	if args[0].IsNull() || args[1].IsNull() {
		return types.Null(), nil
	}
	work := &pace{env: env}
	states, state, err := statesWith(args[0], args[1], work)
	within := timeline.Bucket{Start: math.MinInt64, End: math.MaxInt64}
	switch start, width := args[2], args[3]; {
	case err != nil || start.IsNull():
	case width.IsNull():
		within.Start, err = start.Int(), timeline.CheckTime(start.Int())
	default:
		within, err = bucketOf(env, start, width)
	}
	total := states.DurationIn(state, within, work)
	return elapsed(total), cmp.Or(err, work.err)
}

// interpolatedDurationIn needs the bucket's own summary or the previous one, and all its other arguments.
func interpolatedDurationIn(env *Env, args []types.Value) (types.Value, error) {
	work := &pace{env: env}
	bucket, err := bucketOf(env, args[2], args[3])
	var summaries [2]*timeline.States
	for i, arg := range [...]types.Value{args[0], args[4]} {
		if err == nil && !arg.IsNull() {
			summaries[i] = new(timeline.States)
			*summaries[i], _, err = statesWith(arg, args[1], work)
		}
	}
	if err != nil {
		return types.Null(), err
	}
	own, previous, state := summaries[0], summaries[1], timeline.StateName(args[1])
	if own == nil {
		total, err := previous.HeldDurationIn(state, bucket)
		return elapsed(total), err
	}
	total, err := own.WidenedDurationIn(state, bucket, previous, work)
	return elapsed(total), cmp.Or(work.err, err)
}

func stateAt(env *Env, args []types.Value) (types.Value, error) {
	work := &pace{env: env}
	states, err := decodeStates(args[0], work)
	state, known := states.At(args[1].Int(), work)
	return optional(types.NewText(state), known), cmp.Or(err, work.err)
}

func statePeriods(env *Env, args []types.Value, emit func(...types.Value) error) error {
	work := &pace{env: env}
	states, state, err := statesWith(args[0], args[1], work)
	if err != nil {
		return err
	}
	for p := range states.Periods(work) {
		if p.State == state {
			work.err = emit(types.NewTimestamp(p.Start), types.NewTimestamp(p.End))
		}
	}
	return work.err
}

func stateTimeline(env *Env, args []types.Value, emit func(...types.Value) error) error {
	work := &pace{env: env}
	states, err := decodeStates(args[0], work)
	for p := range states.Periods(work) {
		work.err = emit(types.NewText(p.State), types.NewTimestamp(p.Start), types.NewTimestamp(p.End))
	}
	return cmp.Or(err, work.err)
}

func stateDurations(env *Env, args []types.Value, emit func(...types.Value) error) error {
	// A state has a place in a map that grows, and one in a list.
	const stateBytes = 80
	work, totals := &pace{env: env}, map[string]int64{}
	states, err := decodeStates(args[0], work)
	for p := range states.Periods(work) {
		totals[p.State] += p.End - p.Start
		work.err = env.reserveScratch(stateBytes * int64(len(totals)+1))
	}
	if err = cmp.Or(err, work.err); err != nil {
		return err
	}
	names := slices.AppendSeq(make([]string, 0, len(totals)), maps.Keys(totals))
	slices.SortFunc(names, func(a, b string) int {
		if !work.Step() {
			return 0
		}
		return cmp.Compare(a, b)
	})
	for i := 0; i < len(names) && work.Step(); i++ {
		work.err = emit(types.NewText(names[i]), elapsed(totals[names[i]]))
	}
	return work.err
}

func stateFunctions() []*definition {
	all := []*definition{
		rowwise("state_at(agg stateagg, ts timestamptz) text", stateAt),
		rowsOf("into_values(agg stateagg)", "state text, duration interval", stateDurations),
		rowsOf("state_timeline(agg stateagg)", "state text, start_time timestamptz, end_time timestamptz", stateTimeline),
	}
	for _, t := range stateTypes {
		all = append(all,
			rowwise(typed("duration_in(agg stateagg, state %s, start timestamptz=null, interval interval=null) interval", t), durationIn).takingNulls().stable(),
			rowsOf(typed("state_periods(agg stateagg, state %s)", t), "start_time timestamptz, end_time timestamptz", statePeriods),
		)
	}
	return all
}
