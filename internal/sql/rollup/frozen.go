package rollup

import (
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/timeline"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// column is one state of one sensor's parts, none of which is NULL.
type column struct {
	// Reading has the frozen table, the device and the sensor's own name.
	backend.Reading
	name   string
	times  []int64
	states []types.Value
}

// appendState appends the readings that stand for one state of a sensor's parts. A part's time is its first instant.
func (s *step) appendState(dst []backend.Reading, name string, parts [][]types.Value, position int, from int64) ([]backend.Reading, error) {
	c := column{Reading: backend.Reading{Table: s.rollup.Frozen.ID, Device: deviceOf(parts[0]), Sensor: parts[0][catalog.SensorColumn].Text()}, name: name}
	for _, part := range parts {
		if state := part[position]; !state.IsNull() {
			c.times, c.states = append(c.times, max(from, part[catalog.TimeColumn].Int())), append(c.states, state)
		}
	}
	if summary := timeline.NewParted(s.rollup.States[slices.Index(s.rollup.Names, name)].Result.Type); summary != nil {
		return c.appendSummaries(dst, summary)
	}
	r := c.named(name)
	for i, state := range c.states {
		r.Time = c.times[i]
		dst = appendFrozen(dst, r, state)
	}
	return dst, nil
}

func (c *column) named(state string) backend.Reading {
	r := c.Reading
	r.Sensor = state + c.Sensor
	return r
}

// appendSummaries keeps the readings of each field, and of each word of the periods, together.
func (c *column) appendSummaries(dst []backend.Reading, summary *timeline.Parted) ([]backend.Reading, error) {
	names := plan.Map(plan.FieldStates(c.name, summary.Fields()), c.named)
	fields := len(names)
	series, words := make([][]backend.Reading, fields), []float64(nil)
	for i, state := range c.states {
		if err := summary.Decode(state.Text()); err != nil {
			return nil, err
		}
		for field, r := range names[:fields] {
			r.Time = c.times[i]
			series[field] = appendFrozen(series[field], r, summary.Get(field))
		}
		if !summary.HasPeriods() {
			continue
		}
		_, numbers := summary.States()
		for period := range summary.Periods() {
			words = plan.AppendPeriodWords(words[:0], period.State, numbers)
			for word, value := range words {
				if fields+word == len(names) {
					names, series = append(names, c.named(plan.PeriodState(c.name, word))), append(series, nil)
				}
				r := names[fields+word]
				r.Time, r.Value = period.Start, value
				series[fields+word] = append(series[fields+word], r)
			}
		}
	}
	return append(dst, slices.Concat(series...)...), nil
}

// appendFrozen appends the readings that stand for a state, given its own without a value.
func appendFrozen(dst []backend.Reading, r backend.Reading, state types.Value) []backend.Reading {
	if state.Kind() == types.KindFloat {
		if r.Value = state.Float(); plan.IsFailedState(r.Value) {
			r.Value = math.NaN()
		}
		return append(dst, r)
	}
	n, fits := state.Int(), true
	if state.Kind() == types.KindTimestamp {
		n, fits = types.SubtractInts(n, r.Time)
	}
	if r.Value = float64(n); fits && n <= 1<<53 && n >= -1<<53 {
		return append(dst, r)
	}
	upper, lower := r, r
	upper.Sensor, upper.Value = plan.UpperHalf+r.Sensor, float64(state.Int()>>32)
	lower.Sensor, lower.Value = plan.LowerHalf+r.Sensor, float64(uint32(state.Int()))
	r.Value = plan.FailedState()
	return append(dst, r, upper, lower)
}
