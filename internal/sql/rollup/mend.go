package rollup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// Deletions visits the stretches that have been deleted from each of a table's sensors in a span, as of a snapshot.
type Deletions func(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, span keys.Span, visit func(device keys.Key, sensor string, stretches []scan.Window)) error

// Survivor says what a recovered range has of a roll-up. Either time may be catalog.NoCutoff.
type Survivor struct {
	// Whole is the end of a step, below which it has all the parts.
	Whole int64
	// Freed is the time from which it has the readings.
	Freed int64
}

// Mend freezes again the parts of a roll-up that a recovered range lacks. The Reader must show only that range. No part is replaced
// by one of fewer readings, and none that was deleted comes back. Also if it fails, it returns the buckets that it cannot vouch for.
func (f *Freezer) Mend(ctx context.Context, frozen *catalog.Table, has Survivor, deleted Deletions) ([]catalog.Buckets, error) {
	s := &step{Freezer: f, ctx: ctx, mends: true, deleted: deleted, progress: progress{buckets: firstBuckets}}
	snapshot, err := f.Reader.Snapshot(ctx)
	if err != nil {
		return s.between(frozen.ID, has.Whole, f.Schema.Catalog().Freeze(frozen.ID, frozen.Source).Next), err
	}
	c := snapshot.Catalog
	state, started := c.Freezes[frozen.ID]
	if frozen = c.TableByID(frozen.ID); frozen == nil || !started {
		return nil, nil
	}
	recorded, hasRecord := c.Cuts[frozen.ID]
	// Readings from before the roll-up's start may still be there, and are not its own.
	start, doubted := has.Whole, has.Freed
	if hasRecord && (recorded.Start != catalog.NoCutoff || recorded.Times[0] == catalog.NoCutoff) {
		start = recorded.Start
	} else if has.Whole == catalog.NoCutoff {
		doubted = state.Before
	}
	from, whole := max(has.Freed, start), max(has.Whole, start)
	// Readings are freed up to the end of some roll-up's step. Where nothing says whose, it is taken for that of the only one, and its bucket is doubted.
	unsure := from > whole && (!hasRecord || from < recorded.Times[0])
	startsAtOnce := from == catalog.NoCutoff || unsure && len(c.FrozenTables(state.Source)) == 1
	s.Freeze = catalog.Freeze{Source: state.Source, Before: from}
	if err = s.prepare(c, c.Views[frozen.RollupName()]); err == nil {
		err = s.mend(state, append(slices.Clip(recorded.Times), min(whole, state.Next)), startsAtOnce)
	}
	if errors.Is(err, errSuperseded) {
		return nil, nil
	} else if err != nil {
		doubted = state.Next
	}
	return s.between(frozen.ID, whole, doubted), err
}

// between returns the buckets that have the times from one up to another. If the roll-up could not be bound, it adds all earlier ones.
func (s *step) between(frozen catalog.TableID, from, end int64) []catalog.Buckets {
	if from >= end {
		return nil
	}
	buckets := catalog.Buckets{Frozen: frozen, From: catalog.NoCutoff, To: end - 1}
	if from != catalog.NoCutoff && s.grid.Func != nil {
		buckets.From = s.grid.AppendStarts(&s.env, nil, []int64{from})[0]
	}
	return []catalog.Buckets{buckets}
}

// mend includes the step that is under way, which may have passed the range already.
// startsAtOnce takes its beginning for the end of a step, though that may lie within a bucket.
func (s *step) mend(state catalog.Freeze, recorded []int64, startsAtOnce bool) error {
	cuts, err := s.findCuts(state, recorded)
	if err != nil || len(cuts) == 0 {
		return err
	}
	// A part of which some readings are freed is stored whole.
	if !startsAtOnce {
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
func (s *step) findCuts(state catalog.Freeze, recorded []int64) ([]int64, error) {
	q := s.newPartsQuery()
	isOfPart := &plan.Or{Args: []plan.Expr{
		q.compare(catalog.SensorColumn, plan.Less, types.NewText(plan.PeriodPrefix+"0")), q.compare(catalog.SensorColumn, plan.Greater, types.NewText(plan.PeriodPrefix+":")),
	}}
	starts, err := s.query(&plan.Aggregate{Input: q.readings(s.Before, state.Next, isOfPart), Groups: []plan.Projection{{ID: q.time.ID, Expr: q.time}}})
	cuts := append([]int64{state.Before, state.Next}, recorded...)
	for _, row := range starts {
		if start := row[0].Int(); s.cutsBucket(start) {
			cuts = append(cuts, start)
		}
	}
	slices.Sort(cuts)
	return slices.DeleteFunc(cuts, func(cut int64) bool { return cut < s.Before }), err
}

// partID names a part, or one of its states.
type partID struct {
	device keys.Key
	sensor string
	time   int64
}

// findStored returns what the frozen table has in the places of some states. They must be in order of device.
func (s *step) findStored(states []backend.Reading) (map[partID]float64, error) {
	stored := map[partID]float64{}
	if len(states) == 0 {
		return stored, nil
	}
	names, from, to := map[string]plan.Expr{}, states[0].Time, states[0].Time
	for _, r := range states {
		if from, to = min(from, r.Time), max(to, r.Time); names[r.Sensor] == nil {
			names[r.Sensor] = plan.Const{Value: types.NewText(r.Sensor), Type: types.Text}
		}
	}
	q := s.newPartsQuery()
	named := &plan.In{Arg: q.scan.Columns[catalog.SensorColumn], List: slices.Collect(maps.Values(names))}
	devices := q.between(namesOf(states[0].Device), namesOf(states[len(states)-1].Device), catalog.DeviceColumn)
	return stored, s.stream(q.readings(from, to+1, devices, named), nil, func(rows [][]types.Value) error {
		for _, row := range rows {
			stored[partID{deviceOf(row), row[catalog.SensorColumn].Text(), row[catalog.TimeColumn].Int()}] = row[catalog.ValueColumn].Float()
		}
		return nil
	})
}

// standing is how a part's count of readings compares with the stored one.
type standing uint8

const (
	lesser standing = iota
	equal
	fuller
)

// compareCounts notes the standing of the parts whose counts are among some states.
func (s *step) compareCounts(states []backend.Reading) error {
	counts := slices.DeleteFunc(slices.Clone(states), func(r backend.Reading) bool { return !strings.HasPrefix(r.Sensor, plan.CountState) })
	stored, err := s.findStored(counts)
	s.standings = map[partID]standing{}
	for _, r := range counts {
		if count := stored[partID{r.Device, r.Sensor, r.Time}]; r.Value > count || plan.IsFailedState(r.Value) {
			s.standings[s.partOf(r)] = fuller
		} else if r.Value == count {
			s.standings[s.partOf(r)] = equal
		}
	}
	return err
}

// uncounted keeps the states of those parts that have more readings than the stored ones, and those that an equal part lacks.
func (s *step) uncounted(states []backend.Reading) ([]backend.Reading, error) {
	stored, err := s.findStored(states)
	return slices.DeleteFunc(states, func(r backend.Reading) bool {
		_, isStored := stored[partID{r.Device, r.Sensor, r.Time}]
		standing := s.standings[s.partOf(r)]
		return standing == lesser || standing == equal && isStored
	}), err
}

// undeleted keeps the states that no DELETE has taken, nor their parts' counts. They must be in order of device.
func (s *step) undeleted(states []backend.Reading) ([]backend.Reading, error) {
	if len(states) == 0 {
		return nil, nil
	}
	snapshot, err := s.snapshot()
	if err != nil {
		return nil, err
	}
	deleted, span := map[partID][]scan.Window{}, keys.Span{Start: states[0].Device, End: states[len(states)-1].Device.Next()}
	err = s.deleted(s.ctx, snapshot, s.rollup.Frozen.ID, span, func(device keys.Key, name string, stretches []scan.Window) {
		deleted[partID{device: device, sensor: name}] = stretches
	})
	return slices.DeleteFunc(states, func(r backend.Reading) bool {
		isDeleted := func(name string, time int64) bool {
			return slices.ContainsFunc(deleted[partID{device: r.Device, sensor: name}], func(w scan.Window) bool { return w.From <= time && time <= w.To })
		}
		part := s.partOf(r)
		return isDeleted(r.Sensor, r.Time) || isDeleted(plan.CountState+part.sensor, part.time)
	}), err
}

func (s *step) partOf(state backend.Reading) partID {
	_, sensor, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(state.Sensor, plan.UpperHalf), plan.LowerHalf), ":")
	if strings.HasPrefix(state.Sensor, plan.PeriodPrefix) {
		state.Time = max(s.Before, s.grid.AppendStarts(&s.env, nil, []int64{state.Time})[0])
	}
	return partID{state.Device, sensor, state.Time}
}
