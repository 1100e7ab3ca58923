package load

import (
	"cmp"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// What a DELETE on readings is charged for a sensor and for a window, with their tombstones.
const (
	deletionBytes = 160
	windowBytes   = 48
)

type sensorNames [catalog.TimeColumn]types.Value

// Count is a number of readings, by whether their table's retention hides them.
type Count struct{ Shown, Hidden int64 }

// Deletions collects the rows of a DELETE's query, and counts their readings.
type Deletions struct {
	Statement Statement
	// Only has the devices whose rows count, unless it is nil.
	Only map[keys.Key]bool
	List []backend.Deletion
	// readings counts those of each device.
	readings map[keys.Key]Count
	// Cutoff is the time below which the table's retention hides readings. No window spans it.
	Cutoff    int64
	positions map[sensorNames]int
}

// Add takes rows that each have a sensor, a window and a count.
func (e *Deletions) Add(rows [][]types.Value) error {
	if e.positions == nil {
		e.positions, e.readings = map[sensorNames]int{}, map[keys.Key]Count{}
	}
	for _, row := range rows {
		names, bytes := sensorNames(row), windowBytes
		position, known := e.positions[names]
		if !known {
			added := backend.Deletion{Device: keys.Device(row[0].Text(), row[1].Text(), row[2].Text()), Sensor: row[catalog.SensorColumn].Text()}
			if e.Only != nil && !e.Only[added.Device] {
				continue
			}
			position, e.List, bytes = len(e.List), append(e.List, added), bytes+deletionBytes+len(added.Device)+len(added.Sensor)
			e.positions[names] = position
		}
		if err := e.Statement.Charge(bytes); err != nil {
			if failure := *sqlstate.From(err); failure.Code == sqlstate.PastLimit {
				failure.Message = "the DELETE matches too many sensors or single readings; nothing was deleted"
				failure.Hint = "Conditions on plant, line, device and sensor, with plain bounds on the time, can match any number of readings."
				return &failure
			}
			return err
		}
		times := row[catalog.TimeColumn:]
		e.List[position].Windows = append(e.List[position].Windows, scan.Window{From: times[0].Int(), To: times[1].Int()})
		e.count(e.List[position].Device, times[0].Int(), times[2].Int())
	}
	return nil
}

func (e *Deletions) count(device keys.Key, time, readings int64) {
	count := e.readings[device]
	if time < e.Cutoff {
		count.Hidden += readings
	} else {
		count.Shown += readings
	}
	e.readings[device] = count
}

// Sort orders the sensors and their windows. A join may have returned one reading several times.
func (e *Deletions) Sort() {
	slices.SortFunc(e.List, func(a, b backend.Deletion) int { return cmp.Compare(a.Device, b.Device) })
	for i := range e.List {
		windows := e.List[i].Windows
		slices.SortFunc(windows, func(a, b scan.Window) int { return cmp.Compare(a.From, b.From) })
		for j := 1; j < len(windows); j++ {
			if windows[j] == windows[j-1] {
				e.count(e.List[i].Device, windows[j].From, -1)
			}
		}
		e.List[i].Windows = slices.Compact(windows)
	}
}

// ReadingsExcept counts the readings of all devices but some. It follows Sort.
func (e *Deletions) ReadingsExcept(devices map[keys.Key]bool) (total Count) {
	for device, count := range e.readings {
		if !devices[device] {
			total.Shown, total.Hidden = total.Shown+count.Shown, total.Hidden+count.Hidden
		}
	}
	return total
}
