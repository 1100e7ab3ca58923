package rollup

import (
	"context"
	"errors"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// Mend freezes again the parts of a roll-up that a recovered range lacks. The Reader must show only that range, whose
// readings must be there from a time on. No part is replaced by one of fewer readings.
func (f *Freezer) Mend(ctx context.Context, frozen *catalog.Table, from int64) error {
	snapshot, err := f.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	c := snapshot.Catalog
	state, started := c.Freezes[frozen.ID]
	if frozen = c.TableByID(frozen.ID); frozen == nil || !started {
		return nil
	}
	s := &step{Freezer: f, ctx: ctx, mends: true, progress: progress{Freeze: catalog.Freeze{Source: state.Source, Before: from}, buckets: firstBuckets}}
	if err = s.prepare(c, c.Views[frozen.RollupName()]); err == nil {
		err = s.mend(state, len(c.FrozenTables(state.Source)) == 1)
	}
	if errors.Is(err, errSuperseded) {
		return nil
	}
	return err
}

// mend includes the step that is under way, which may have passed the range already.
func (s *step) mend(state catalog.Freeze, isOnlyRollup bool) error {
	cuts, err := s.findCuts(state)
	if err != nil || len(cuts) == 0 {
		return err
	}
	// Readings are freed up to the end of some roll-up's step. If that was another's, a stored part may reach past it.
	if s.Before != catalog.NoCutoff && !isOnlyRollup {
		s.Before = min(s.grid.End(&s.env, s.Before-1), cuts[0])
	}
	for _, cut := range cuts {
		for ; s.Before < cut; s.Before, s.below, s.stored = s.Next, keys.Min, 0 {
			if s.Next, err = s.limitEnd(cut); err != nil {
				return err
			}
			if err := s.storeParts(); err != nil {
				return err
			}
		}
	}
	return nil
}

// findCuts returns, in order, the times from Before on at which steps are known to have ended.
func (s *step) findCuts(state catalog.Freeze) ([]int64, error) {
	q := s.newPartsQuery()
	starts, err := s.query(&plan.Aggregate{Input: q.readings(s.Before, state.Next), Groups: []plan.Projection{{ID: q.time.ID, Expr: q.time}}})
	cuts := []int64{state.Before, state.Next}
	for _, row := range starts {
		if start := row[0].Int(); s.grid.End(&s.env, start-1) != start {
			cuts = append(cuts, start)
		}
	}
	slices.Sort(cuts)
	return slices.DeleteFunc(cuts, func(cut int64) bool { return cut < s.Before }), err
}

// partID names a part.
type partID struct {
	device keys.Key
	sensor string
	time   int64
}

// findCounted notes the stored parts of some devices.
func (s *step) findCounted(devices plan.Expr) error {
	rows, err := s.query(s.newPartsQuery().readings(s.Before, s.Next, devices))
	s.counted = map[partID]float64{}
	for _, row := range rows {
		if sensor, isCount := strings.CutPrefix(row[catalog.SensorColumn].Text(), plan.CountState); isCount {
			s.counted[partID{deviceOf(row), sensor, row[catalog.TimeColumn].Int()}] = row[catalog.ValueColumn].Float()
		}
	}
	return err
}

// uncounted keeps the states of those parts that have more readings than the stored ones.
func (s *step) uncounted(states []backend.Reading) []backend.Reading {
	fuller := map[partID]bool{}
	for _, r := range states {
		if strings.HasPrefix(r.Sensor, plan.CountState) {
			fuller[partOf(r)] = r.Value > s.counted[partOf(r)] || plan.IsFailedState(r.Value)
		}
	}
	return slices.DeleteFunc(states, func(r backend.Reading) bool { return !fuller[partOf(r)] })
}

func partOf(state backend.Reading) partID {
	_, sensor, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(state.Sensor, plan.UpperHalf), plan.LowerHalf), ":")
	return partID{state.Device, sensor, state.Time}
}
