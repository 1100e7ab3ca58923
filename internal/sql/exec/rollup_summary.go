package exec

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/sql/timeline"
	"shoal/internal/values/types"
)

// frozenSummary puts together a state of time_weight, counter_agg or state_agg, for one sensor.
type frozenSummary struct {
	*timeline.Parted
	// name is the state's. names, fields and vectors follow its fields.
	name    string
	names   []string
	fields  []frozenState
	vectors []types.Vector
	// periods has each word of the periods' states that the sensor has.
	periods []frozenState
	words   []float64
}

// newFrozenSummary returns nil for a state that is one number.
func newFrozenSummary(state plan.State) *frozenSummary {
	parted := timeline.NewParted(state.Column.Type)
	if parted == nil {
		return nil
	}
	fields := parted.Fields()
	return &frozenSummary{
		Parted: parted, name: state.Name, names: plan.FieldStates(state.Name, fields), fields: make([]frozenState, len(fields)),
		vectors: plan.Map(fields, func(f timeline.Field) types.Vector { return types.Vector{Kind: f.Kind} }),
	}
}

func (s *rollupScan) readSummary(f *frozenSummary, sensor int32) error {
	for i, name := range f.names {
		if err := s.readState(&f.fields[i], name, sensor); err != nil {
			return err
		}
	}
	for f.periods = f.periods[:0]; f.HasPeriods(); {
		word := len(f.periods)
		f.periods = slices.Grow(f.periods, 1)[:word+1]
		if err := s.readState(&f.periods[word], plan.PeriodState(f.name, word), sensor); err != nil || len(f.periods[word].times) == 0 {
			return err
		}
	}
	return nil
}

// appendSummaries is frozenState.appendTo for a summary. It fails if one lacks a piece.
func (s *rollupScan) appendSummaries(f *frozenSummary, v *types.Vector, position int, sensor int32, times []int64) error {
	for i := range f.fields {
		f.vectors[i].Resize(f.vectors[i].Kind, 0)
		f.fields[i].appendTo(&f.vectors[i], position, times)
	}
	for row, time := range times {
		lacking := 0
		for i := range f.vectors {
			if value := f.vectors[i].Get(row); value.IsNull() {
				lacking++
			} else {
				f.Set(i, value)
			}
		}
		if lacking == len(f.vectors) {
			v.Append(types.Null())
			continue
		}
		encoded, whole := f.encode(position)
		if lacking > 0 || !whole {
			return s.errFailedState(f.name+s.names.vectors[0].Strings[sensor], s.devices[position], time)
		}
		v.Append(types.NewText(encoded))
	}
	return nil
}

// encode returns the summary whose fields have been set, and reports whether the device has all its periods.
func (f *frozenSummary) encode(position int) (encoded string, whole bool) {
	if !f.HasPeriods() {
		return f.Encode(nil)
	}
	ends, numbers := f.States()
	// The words that the periods are made of have been charged for.
	periods := timeline.StatesWriter{Numbers: numbers, Hold: func(int) error { return nil }}
	starts, heads := f.periods[0].of(position)
	for at, _ := slices.BinarySearch(starts, ends.First.Time); at < len(starts) && starts[at] <= ends.Last.Time; at++ {
		f.words = append(f.words[:0], heads[at])
		for word := 1; word < len(f.periods) && word == len(f.words); word++ {
			times, values := f.periods[word].of(position)
			if i, found := slices.BinarySearch(times, starts[at]); found {
				f.words = append(f.words, values[i])
			}
		}
		state, whole := plan.PeriodOfWords(f.words, numbers)
		if !whole || periods.Add(starts[at], state) != nil {
			return "", false
		}
	}
	return f.Encode(&periods)
}
