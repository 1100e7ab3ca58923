package rollup

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// chunkStates is about how many states are read and stored at a time. A device's are never parted.
const chunkStates = 50_000

func deviceOf(row []types.Value) keys.Key {
	return keys.Device(row[catalog.PlantColumn].Text(), row[catalog.LineColumn].Text(), row[catalog.DeviceColumn].Text())
}

// storeAll goes through the lines, about so many sensors at a time. Its lists have no end in time, so that they need only each sensor's newest reading.
func (s *step) storeAll(chunk int) error {
	q := s.newQuery()
	lines, err := s.query(q.distinct(q.readings(s.Before, types.Infinity), catalog.DeviceColumn))
	if err != nil {
		return err
	}
	for _, line := range lines {
		if keys.Prefix(line[0].Text(), line[1].Text()).End <= s.below {
			continue
		}
		sensors, err := s.query(q.distinct(q.readings(s.Before, types.Infinity, q.named(line)), catalog.TimeColumn))
		sensors = slices.DeleteFunc(sensors, func(sensor []types.Value) bool { return deviceOf(sensor) < s.below })
		for count := 0; err == nil && len(sensors) > 0; sensors = sensors[count:] {
			for count = min(chunk, len(sensors)); count < len(sensors) && sensors[count][catalog.DeviceColumn] == sensors[count-1][catalog.DeviceColumn]; {
				count++
			}
			err = s.storeDevices(sensors[:count])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// storeDevices takes all the sensors of some neighbouring devices.
func (s *step) storeDevices(sensors [][]types.Value) error {
	q, first, last := s.newQuery(), sensors[0], sensors[len(sensors)-1]
	where := plan.Conjoin(q.named(first[:catalog.DeviceColumn]),
		q.compare(catalog.DeviceColumn, plan.GreaterOrEqual, first[catalog.DeviceColumn]), q.compare(catalog.DeviceColumn, plan.LessOrEqual, last[catalog.DeviceColumn]))
	if s.mends {
		if err := s.findCounted(where); err != nil {
			return err
		}
	}
	states, err := s.appendStates(nil, where, s.Before, s.Next, s.rollup.Names)
	if isDueToValues(err) || sqlstate.Is(err, sqlstate.PastLimit) {
		err = nil
		for i := 0; i < len(sensors) && err == nil; i++ {
			if states, err = s.appendSingly(states[:0], sensors[i], s.Before, s.Next, s.rollup.Names); err == nil {
				err = s.store(states)
			}
		}
	} else if err == nil {
		err = s.store(states)
	}
	if err == nil {
		s.below = deviceOf(last).Next()
	}
	return err
}

func isDueToValues(err error) bool {
	return err != nil && pgerrcode.IsDataException(sqlstate.From(err).Code)
}

// appendSingly finds the states of one sensor that raise an error, and marks those as failed. A query of them
// has failed while they were live too. Nobody can delete their readings any more, and they must not hold up all others.
func (s *step) appendSingly(dst []backend.Reading, sensor []types.Value, from, end int64, names []string) ([]backend.Reading, error) {
	states, err := s.appendStates(dst, s.newQuery().named(sensor), from, end, names)
	if !isDueToValues(err) {
		return states, err
	}
	middle := s.grid.AppendStarts(&s.env, nil, []int64{from/2 + end/2})[0]
	switch middle = max(middle, s.grid.End(&s.env, from)); {
	case middle < end:
		if dst, err = s.appendSingly(dst, sensor, from, middle, names); err != nil {
			return nil, err
		}
		return s.appendSingly(dst, sensor, middle, end, names)
	case len(names) > 1:
		if dst, err = s.appendSingly(dst, sensor, from, end, names[:1]); err != nil {
			return nil, err
		}
		return s.appendSingly(dst, sensor, from, end, names[1:])
	}
	return append(dst, backend.Reading{
		Table: s.rollup.Frozen.ID, Device: deviceOf(sensor), Sensor: names[0] + sensor[catalog.SensorColumn].Text(), Time: from, Value: plan.FailedState(),
	}), nil
}

// appendStates appends, as readings of the frozen table, some states of the parts from one time up to another.
func (s *step) appendStates(dst []backend.Reading, where plan.Expr, from, end int64, names []string) ([]backend.Reading, error) {
	q := s.newQuery()
	parts, err := s.query(s.rollup.Parts(q.readings(from, end, where), names, q.newColumn))
	for count := 0; err == nil && len(parts) > 0; parts = parts[count:] {
		for count = 1; count < len(parts) && slices.Equal(parts[count][:catalog.TimeColumn], parts[0][:catalog.TimeColumn]); {
			count++
		}
		for i := 0; i < len(names) && err == nil; i++ {
			dst, err = s.appendState(dst, names[i], parts[:count], catalog.ValueColumn+i, from)
		}
	}
	return dst, err
}
