package rollup

import (
	"fmt"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// storeStates stores the periods first, so a part whose count is there has them all.
func (s *step) storeStates(found *states) error {
	if s.mends {
		if err := s.compareCounts(found.fixed); err != nil {
			return err
		}
	}
	var periods []backend.Reading
	for _, c := range found.summaries {
		err := c.eachRunOfPeriods(s.newSummary(c.name), func(words [][]backend.Reading) (err error) {
			if periods = append(periods, slices.Concat(words...)...); len(periods) >= chunkStates {
				err, periods = s.store(periods), nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := s.store(periods); err != nil {
		return err
	}
	return s.store(found.fixed)
}

// store fails unless the frozen table then has exactly these states at their times. They are in order of device.
func (s *step) store(states []backend.Reading) (err error) {
	if s.mends {
		if states, err = s.uncounted(states); err == nil {
			states, err = s.undeleted(states)
		}
	}
	if err != nil || len(states) == 0 {
		return err
	}
	snapshot, err := s.snapshot()
	if err != nil {
		return err
	}
	s.stored += len(states)
	states = slices.DeleteFunc(states, func(r backend.Reading) bool { return r.Time < s.givenUp })
	rejections, err := s.Writer.WriteReadings(s.ctx, slices.Clone(states), backend.WriteOptions{Snapshot: &snapshot})
	if err != nil {
		return err
	}
	if s.Stored += len(states); len(rejections) == 0 {
		return nil
	}
	return s.overwrite(states)
}

// overwrite stores states over those of an earlier attempt, which may have other last digits, or gaps.
func (s *step) overwrite(states []backend.Reading) error {
	snapshot, err := s.snapshot()
	if err != nil {
		return err
	}
	snapshot.Catalog = snapshot.Catalog.Clone()
	snapshot.Catalog.TableByID(s.rollup.Frozen.ID).StoresLate = true
	for i := range states {
		states[i].Detail = &backend.Detail{Overwrites: true}
	}
	rejections, err := s.Writer.WriteReadings(s.ctx, states, backend.WriteOptions{Snapshot: &snapshot})
	if err == nil && len(rejections) > 0 {
		return fmt.Errorf("a part was not stored: %s", rejections[0].Explain())
	}
	return err
}

// clearStrays deletes the parts from Before on, while no step is under way. A restore or a recovery has
// left those of a step whose end is forgotten, so they may cut a bucket where the next step does not.
func (s *step) clearStrays() error {
	q := s.newPartsQuery()
	lines, err := s.query(q.distinct(q.readings(s.Before, types.Infinity), catalog.DeviceColumn))
	for i := 0; i < len(lines) && err == nil; i++ {
		var sensors [][]types.Value
		if sensors, err = s.query(q.distinct(q.readings(s.Before, types.Infinity, q.named(lines[i])), catalog.TimeColumn)); err == nil {
			err = s.erase(sensors)
		}
	}
	return err
}

func (s *step) erase(sensors [][]types.Value) error {
	snapshot, err := s.snapshot()
	if err != nil {
		return err
	}
	// If no step has begun even later, the first snapshot shows no part of one.
	if _, err := s.snapshot(); err != nil {
		return err
	}
	doomed, rest := make([]backend.Deletion, len(sensors)), []scan.Window{{From: max(s.Before, types.MinusInfinity+1), To: types.Infinity - 1}}
	for i, sensor := range sensors {
		doomed[i] = backend.Deletion{Device: deviceOf(sensor), Sensor: sensor[catalog.SensorColumn].Text(), Windows: rest}
	}
	return s.Writer.DeleteReadings(s.ctx, snapshot, s.rollup.Frozen.ID, doomed, backend.Author{})
}
