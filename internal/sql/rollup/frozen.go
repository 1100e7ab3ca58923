package rollup

import (
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/timeline"
	"shoal/internal/system/memory"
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

// states is what stands for a piece's parts.
type states struct {
	// fixed has all readings but those of periods, of which a part can have millions. summaries has the columns with those.
	fixed     []backend.Reading
	summaries []column
	held      memory.Reservation
}

// addState adds one state of a sensor's parts. A part's time is its first instant.
func (s *step) addState(found *states, name string, parts [][]types.Value, position int, from int64) (err error) {
	c := column{Reading: backend.Reading{Table: s.rollup.Frozen.ID, Device: deviceOf(parts[0]), Sensor: parts[0][catalog.SensorColumn].Text()}, name: name}
	for _, part := range parts {
		if state := part[position]; !state.IsNull() {
			c.times, c.states = append(c.times, max(from, part[catalog.TimeColumn].Int())), append(c.states, state)
		}
	}
	if summary := s.newSummary(name); summary != nil {
		if found.fixed, err = c.appendFields(found.fixed, summary); summary.HasPeriods() {
			found.summaries = append(found.summaries, c)
		}
		return err
	}
	r := c.named(name)
	for i, state := range c.states {
		r.Time = c.times[i]
		found.fixed = appendFrozen(found.fixed, r, state)
	}
	return nil
}

// newSummary returns nil for a state that is no summary.
func (s *step) newSummary(name string) *timeline.Parted {
	return timeline.NewParted(s.rollup.States[slices.Index(s.rollup.Names, name)].Result.Type)
}

func (c *column) named(state string) backend.Reading {
	r := c.Reading
	r.Sensor = state + c.Sensor
	return r
}

// appendFields keeps the readings of each field together.
func (c *column) appendFields(dst []backend.Reading, summary *timeline.Parted) ([]backend.Reading, error) {
	names := plan.Map(plan.FieldStates(c.name, summary.Fields()), c.named)
	series := make([][]backend.Reading, len(names))
	for i, state := range c.states {
		if err := summary.Decode(state.Text()); err != nil {
			return nil, err
		}
		for field, r := range names {
			r.Time = c.times[i]
			series[field] = appendFrozen(series[field], r, summary.Get(field))
		}
	}
	return append(dst, slices.Concat(series...)...), nil
}

// eachRunOfPeriods hands on the readings of the periods, about chunkStates at a time and with those of each word together.
func (c *column) eachRunOfPeriods(summary *timeline.Parted, take func(words [][]backend.Reading) error) error {
	var (
		names  []backend.Reading
		series [][]backend.Reading
		words  []float64
		count  int
	)
	for _, state := range c.states {
		if err := summary.Decode(state.Text()); err != nil {
			return err
		}
		_, numbers := summary.States()
		for period := range summary.Periods() {
			words = plan.AppendPeriodWords(words[:0], period.State, numbers)
			for word, value := range words {
				if word == len(names) {
					names, series = append(names, c.named(plan.PeriodState(c.name, word))), append(series, nil)
				}
				r := names[word]
				r.Time, r.Value = period.Start, value
				series[word] = append(series[word], r)
			}
			if count += len(words); count < chunkStates {
				continue
			}
			if err := take(series); err != nil {
				return err
			}
			series, count = make([][]backend.Reading, len(names)), 0
		}
	}
	return take(series)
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
