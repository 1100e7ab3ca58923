package rollup

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/timeline"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// chunkStates is about how many states are read and stored at a time.
const chunkStates = 50_000

func deviceOf(row []types.Value) keys.Key {
	return keys.Device(row[catalog.PlantColumn].Text(), row[catalog.LineColumn].Text(), row[catalog.DeviceColumn].Text())
}

func namesOf(device keys.Key) []types.Value {
	plant, line, name := device.Names()
	return []types.Value{types.NewText(plant), types.NewText(line), types.NewText(name)}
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
	err := s.storePiece(piece{sensors, s.Before, s.Next})
	if err == nil {
		s.below = deviceOf(sensors[len(sensors)-1]).Next()
	}
	return err
}

// piece is the parts of some sensors from one time up to another. It has whole devices, or neighbouring sensors of one.
type piece struct {
	sensors   [][]types.Value
	from, end int64
}

func (p piece) where(q *query) plan.Expr {
	first, last := p.sensors[0], p.sensors[len(p.sensors)-1]
	varying := catalog.DeviceColumn
	if first[varying] == last[varying] {
		varying = catalog.SensorColumn
	}
	return q.between(first, last, varying)
}

// halves cuts a piece between devices, or else between sensors, or else between buckets. One part cannot be cut.
func (s *step) halves(p piece) (lower, upper piece, ok bool) {
	lower, upper = p, p
	if len(p.sensors) == 1 {
		middle := max(s.grid.AppendStarts(&s.env, nil, []int64{p.from/2 + p.end/2})[0], s.grid.End(&s.env, p.from))
		lower.end, upper.from = middle, middle
		return lower, upper, middle < p.end
	}
	middle := len(p.sensors) / 2
	device := p.sensors[middle][catalog.DeviceColumn]
	isOfDevice := func(sensor []types.Value) bool { return sensor[catalog.DeviceColumn] == device }
	if start := slices.IndexFunc(p.sensors, isOfDevice); start > 0 {
		middle = start
	} else if end := slices.IndexFunc(p.sensors, func(sensor []types.Value) bool { return !isOfDevice(sensor) }); end > 0 {
		middle = end
	}
	lower.sensors, upper.sensors = p.sensors[:middle], p.sensors[middle:]
	return lower, upper, true
}

// storePiece takes a piece in halves until they fit in memory, or the parts that raise errors stand alone.
func (s *step) storePiece(p piece) error {
	lower, upper, canCut := s.halves(p)
	if _, buckets := s.advance(p.from, p.end, mostBuckets); len(p.sensors) == 1 || len(p.sensors)*buckets*s.partWidth() <= 2*chunkStates {
		if err := s.storeWhole(p, !canCut); !canCut || !mayPassInHalves(err) {
			return err
		}
	}
	if err := s.storePiece(lower); err != nil {
		return err
	}
	return s.storePiece(upper)
}

// errTooLarge marks the node's refusal to hold a piece's states.
var errTooLarge = errors.New("its states do not fit in memory")

func mayPassInHalves(err error) bool {
	return errors.Is(err, errTooLarge) || sqlstate.Is(err, sqlstate.PastLimit) || isDueToReadings(err)
}

// isDueToReadings reports whether every node would give an error for the same readings.
func isDueToReadings(err error) bool {
	if err == nil {
		return false
	}
	code := sqlstate.From(err).Code
	return pgerrcode.IsDataException(code) || code == pgerrcode.FeatureNotSupported
}

// storeWhole marks the states of a lone part that raise an error as failed. A query of them has failed while they
// were live too. Nobody can delete their readings any more, and they must not hold up all others.
func (s *step) storeWhole(p piece, isOnePart bool) error {
	found := states{held: s.Memory.Reserve(memory.Queries)}
	defer found.held.Release()
	err := s.read(&found, p, s.rollup.Names, s.readParts)
	if isOnePart && mayPassInHalves(err) {
		found.fixed, found.summaries, err = nil, nil, nil
		found.held.Release()
		for i := 0; i < len(s.rollup.Names) && err == nil; i++ {
			if err = s.read(&found, p, s.rollup.Names[i:i+1], s.readLoneState); isDueToReadings(err) {
				name := s.rollup.Names[i] + p.sensors[0][catalog.SensorColumn].Text()
				failed := backend.Reading{Table: s.rollup.Frozen.ID, Device: deviceOf(p.sensors[0]), Sensor: name, Time: p.from, Value: plan.FailedState()}
				found.fixed, err = append(found.fixed, failed), nil
			}
		}
	}
	if err != nil {
		return err
	}
	return s.storeStates(&found)
}

// read adds some states of a piece's parts, which it gets from fetch.
func (s *step) read(found *states, p piece, names []string, fetch func(*states, piece, []string) ([][]types.Value, error)) error {
	parts, err := fetch(found, p, names)
	sortRows(parts)
	for count := 0; err == nil && len(parts) > 0; parts = parts[count:] {
		for count = 1; count < len(parts) && slices.Equal(parts[count][:catalog.TimeColumn], parts[0][:catalog.TimeColumn]); {
			count++
		}
		for i := 0; i < len(names) && err == nil; i++ {
			err = s.addState(found, names[i], parts[:count], catalog.ValueColumn+i, p.from)
		}
	}
	return err
}

// readParts returns a row with some states for each of a piece's parts.
func (s *step) readParts(found *states, p piece, names []string) (parts [][]types.Value, _ error) {
	// A state is held as a reading, which the write copies.
	statesBytes := 2 * s.partWidth() * int(unsafe.Sizeof(backend.Reading{}))
	q := s.newQuery()
	err := s.stream(s.rollup.Parts(q.readings(p.from, p.end, p.where(q)), names, q.newColumn), s.Memory, func(rows [][]types.Value) error {
		for _, row := range rows {
			if err := found.hold(types.RowFootprint(row) + statesBytes); err != nil {
				return err
			}
		}
		parts = appendCopies(parts, rows)
		return nil
	})
	return parts, err
}

func (found *states) hold(bytes int) error {
	if err := found.held.Grow(int64(bytes)); err != nil {
		return fmt.Errorf("%w: %w", errTooLarge, err)
	}
	return nil
}

// readLoneState is readParts for one state of one part. A query can use periods that are too many to leave their replica
// at once, so those are read in stretches of time, and joined.
func (s *step) readLoneState(found *states, p piece, names []string) ([][]types.Value, error) {
	if summary := s.newSummary(names[0]); summary == nil || !summary.HasPeriods() {
		return s.readParts(found, p, names)
	}
	rows, err := s.readStretches(found, p, names)
	rows = slices.DeleteFunc(rows, func(row []types.Value) bool { return row[catalog.ValueColumn].IsNull() })
	if err != nil || len(rows) < 2 {
		return rows, err
	}
	var paid int
	hold := func(bytes int) (err error) {
		if bytes > paid {
			err, paid = found.hold(bytes-paid), bytes
		}
		return err
	}
	joined, err := timeline.JoinStates(plan.Map(rows, func(row []types.Value) string { return row[catalog.ValueColumn].Text() }), hold, timeline.Unpaced{})
	rows[0][catalog.ValueColumn] = types.NewText(joined)
	return rows[:1], err
}

// readStretches is readParts, but halves the time for as long as a replica refuses to give so much.
func (s *step) readStretches(found *states, p piece, names []string) ([][]types.Value, error) {
	rows, err := s.readParts(found, p, names)
	middle := p.from/2 + p.end/2
	if !sqlstate.Is(err, sqlstate.PastLimit) || errors.Is(err, errTooLarge) || middle <= p.from || middle >= p.end {
		return rows, err
	}
	if rows, err = s.readStretches(found, piece{p.sensors, p.from, middle}, names); err != nil {
		return nil, err
	}
	later, err := s.readStretches(found, piece{p.sensors, middle, p.end}, names)
	return append(rows, later...), err
}
