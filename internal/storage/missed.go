package storage

import (
	"math"
	"slices"

	"shoal/internal/storage/series"
)

// nothingMissed is later than the end of every block.
const nothingMissed = math.MaxInt64

// missedSince returns a time before which no block ends that the arriving groups have
// archived and the held ones have not. It reads only memory, so a replica that was away
// for minutes need not compare a month of keys with its peer.
func missedSince(arriving, held index) int64 {
	since := int64(nothingMissed)
	var known []heldDevice
	for _, e := range arriving {
		l := e.current()
		known = known[:0]
		for _, name := range l.names {
			var device heldDevice
			if g := held.holding(e.line.device(name)); g != nil {
				device.layout = g.current()
				position, _ := slices.BinarySearch(device.layout.names, name)
				device.slot = device.layout.slots[position]
			}
			known = append(known, device)
		}
		for _, t := range l.tables() {
			for sensor := range t.sensors {
				since = min(since, t.missedSince(sensor, l.slots, known))
			}
		}
	}
	return since
}

// heldDevice is where a replica that is being replaced has a device. Its layout is nil if nowhere.
type heldDevice struct {
	layout *layout
	slot   series.Slot
}

// missedSince is the function of that name for one column. slots and known are by device.
func (t *seriesTable) missedSince(sensor int, slots []series.Slot, known []heldDevice) int64 {
	since, arriving := int64(nothingMissed), t.columns[sensor].Snapshot()
	var in *layout
	var held *series.Column
	for i, device := range known {
		archived, found := arriving.Archived(slots[i])
		if !found {
			continue
		}
		if device.layout != in {
			in, held = device.layout, device.layout.column(t, sensor)
		}
		if held == nil {
			return math.MinInt64
		}
		if next := held.Snapshot().Unarchived(device.slot); next <= archived {
			since = min(since, next)
		}
	}
	return since
}

// column returns the column with the same table and name as one of another layout's, or nil.
func (l *layout) column(like *seriesTable, sensor int) *series.Column {
	if l == nil || l.table(like.id) == nil {
		return nil
	}
	t := l.table(like.id)
	if i, found := slices.BinarySearch(t.sensors, like.sensors[sensor]); found {
		return t.columns[i]
	}
	return nil
}
