package exec

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// frozenReader is what a rollupScan needs to put one sensor's frozen states side by side.
type frozenReader struct {
	// counts has a reading for each part. values and summaries follow the node's States, and each is in one of them.
	counts    frozenState
	values    []frozenState
	summaries []*frozenSummary
	// buckets holds those of the times in rounded. Neighbouring sensors mostly have the same.
	rounded, buckets []int64
	held             account
	// heldBytes is the size of what has been read of the current sensor.
	heldBytes int
}

// frozenState is the readings of one state of a sensor, device after device. A part in which the state is NULL has none.
type frozenState struct {
	times  []int64
	values []float64
	// starts has where each device's begin, and then their end.
	starts []int
	// wide has the states that were frozen in halves, by their positions.
	wide map[int]int64
}

func (f *frozenState) add(times []int64, values []float64) bool {
	f.times, f.values = append(f.times, times...), append(f.values, values...)
	return true
}

// of returns those of one of the scan's devices.
func (f *frozenState) of(position int) ([]int64, []float64) {
	start, end := f.starts[position], f.starts[position+1]
	return f.times[start:end], f.values[start:end]
}

func (s *rollupScan) readFrozen() (err error) {
	stored, names := s.x.replica.batch.Sensors(s.table), s.names.vectors[0]
	names.Strings = names.Strings[:0]
	first, _ := slices.BinarySearch(stored, plan.CountState)
	for i := first; i < len(stored) && strings.HasPrefix(stored[i], plan.CountState); i++ {
		names.Strings = append(names.Strings, stored[i][len(plan.CountState):])
	}
	if s.sensors, err = s.sensorFilter.filter(rows{n: len(names.Strings)}); err != nil {
		return err
	}
	for i := 0; i < s.sensors.n && err == nil; i++ {
		err = s.readSensor(s.sensors.at(i))
	}
	if err != nil {
		return err
	}
	return s.flush()
}

// readSensor reads one state of all the devices before the next, as they lie side by side on disk.
func (s *rollupScan) readSensor(sensor int32) error {
	s.heldBytes = 0
	err := s.readState(&s.counts, plan.CountState, sensor)
	for i := 0; i < len(s.values) && err == nil; i++ {
		switch name := s.node.States[i].Name; {
		case name == plan.CountState:
			s.values[i] = s.counts
		case s.summaries[i] != nil:
			err = s.readSummary(s.summaries[i], sensor)
		default:
			err = s.readState(&s.values[i], name, sensor)
		}
	}
	if err != nil {
		return err
	}
	for position := range s.devices {
		if err := s.pushFrozen(position, sensor); err != nil {
			return err
		}
	}
	return nil
}

func (s *rollupScan) readState(f *frozenState, state string, sensor int32) error {
	r, name := s.x.replica, state+s.names.vectors[0].Strings[sensor]
	position, found := slices.BinarySearch(r.batch.Sensors(s.table), name)
	f.times, f.values, f.starts, f.wide = f.times[:0], f.values[:0], append(f.starts[:0], 0), nil
	for _, device := range s.devices {
		first := len(f.times)
		if found {
			// That allows for the room that a list has to grow.
			const readingBytes = 20
			err := r.batch.Readings(s.table, position, device, s.frozenWindow(), false, f.add)
			s.heldBytes += readingBytes * (len(f.times) - first)
			if err := cmp.Or(err, s.x.pace(len(f.times)-first), s.x.charge(&s.held, s.heldBytes)); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(f.values[first:], plan.IsFailedState) {
			if err := s.readHalves(f, name, device, first); err != nil {
				return err
			}
		}
		f.starts = append(f.starts, len(f.times))
	}
	return nil
}

// readHalves finds the wide states of a device, whose readings start at a position. It fails if one has none.
func (s *rollupScan) readHalves(f *frozenState, name string, device int32, first int) error {
	r := s.x.replica
	var halves [2]frozenState
	for i, prefix := range [...]string{plan.UpperHalf, plan.LowerHalf} {
		if position, found := slices.BinarySearch(r.batch.Sensors(s.table), prefix+name); found {
			if err := r.batch.Readings(s.table, position, device, s.frozenWindow(), false, halves[i].add); err != nil {
				return err
			}
		}
	}
	if f.wide == nil {
		f.wide = map[int]int64{}
	}
	for i := first; i < len(f.values); i++ {
		for k := 0; k < len(halves) && plan.IsFailedState(f.values[i]); k++ {
			at, found := slices.BinarySearch(halves[k].times, f.times[i])
			if !found {
				return s.errFailedState(name, device, f.times[i])
			}
			f.wide[i] = f.wide[i]<<32 | int64(halves[k].values[at])
		}
	}
	return nil
}

func (s *rollupScan) errFailedState(name string, device int32, time int64) error {
	err := sqlstate.Errorf(pgerrcode.DataException, "the roll-up %q could not compute %q for %s at %s, because of an overflow, a value that its functions do not take, a recovery, or the deletion of a piece of it",
		s.node.Devices.Table, name, s.x.replica.key(device), types.Format(types.Timestamptz, types.NewTimestamp(time), nil))
	err.Hint = "To leave those readings out, delete that device's rows with that time from " + catalog.FrozenPrefix + s.node.Devices.Table + "."
	return err
}

// pushFrozen takes the position of one of the scan's devices.
func (s *rollupScan) pushFrozen(position int, sensor int32) error {
	times, _ := s.counts.of(position)
	if len(times) > 0 && !slices.Equal(times, s.rounded) {
		s.rounded, s.buckets = append(s.rounded[:0], times...), s.grid.AppendStarts(s.x.functions, s.buckets[:0], times)
	}
	for from, to := 0, 0; from < len(times); from = to {
		to = min(from+batchRows-len(s.owners), len(times))
		s.owners, s.bucket.Ints = column.Extended(s.owners, len(s.owners)+to-from, s.devices[position]), append(s.bucket.Ints, s.buckets[from:to]...)
		s.labelRows(sensor)
		for i, summary := range s.summaries {
			if summary == nil {
				s.values[i].appendTo(s.states.vectors[i], position, times[from:to])
			} else if err := s.appendSummaries(summary, s.states.vectors[i], position, sensor, times[from:to]); err != nil {
				return err
			}
		}
		if len(s.owners) == batchRows {
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendTo appends the state of a device's parts that have some times.
func (f *frozenState) appendTo(v *types.Vector, position int, times []int64) {
	start, end := f.starts[position], f.starts[position+1]
	skipped, _ := slices.BinarySearch(f.times[start:end], times[0])
	own, values := f.times[start+skipped:end], f.values[start+skipped:end]
	switch whole := len(v.Nulls) == 0 && slices.Equal(own[:min(len(own), len(times))], times); {
	case whole && v.Kind == types.KindFloat:
		v.Floats = append(v.Floats, values[:len(times)]...)
		return
	case whole && v.Kind == types.KindInt && f.wide == nil:
		for _, value := range values[:len(times)] {
			v.Ints = append(v.Ints, int64(value))
		}
		return
	}
	for _, time := range times {
		for len(own) > 0 && own[0] < time {
			own, values = own[1:], values[1:]
		}
		switch {
		case len(own) == 0 || own[0] != time:
			v.Append(types.Null())
		case v.Kind == types.KindFloat:
			v.Append(types.NewFloat(values[0]))
		case plan.IsFailedState(values[0]):
			v.Append(types.NewInteger(v.Kind, f.wide[end-len(values)]))
		case v.Kind == types.KindTimestamp:
			v.Append(types.NewTimestamp(time + int64(values[0])))
		default:
			v.Append(types.NewInteger(v.Kind, int64(values[0])))
		}
	}
}
