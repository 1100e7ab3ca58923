package legacy

import (
	"math"
	"slices"

	"shoal/internal/storage/group"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
	"shoal/internal/values/keys"
)

// nothingMissed is later than the end of every block.
const nothingMissed = math.MaxInt64

// GapsAfterSnapshot returns those of a span's new replica, which takes the place of some that held groups and had gaps.
func GapsAfterSnapshot(span keys.Span, arriving Contents, held group.Index, gaps []Gap) []Gap {
	if arriving.Sealed.Covers(span) {
		return nil
	}
	since := missedSince(arriving.Groups, held, arriving.Sealed)
	for _, g := range gaps {
		since = min(since, g.since)
	}
	if since == nothingMissed {
		return nil
	}
	return []Gap{{span: span, appends: arriving.Appends, since: since}}
}

// missedSince returns a time before which no block ends that the arriving groups have
// archived and the held ones have not. It reads only memory, so a replica that was away
// for minutes need not compare a month of keys with its peer.
func missedSince(arriving, held group.Index, state *sealed.State) int64 {
	since := int64(nothingMissed)
	var known []heldDevice
	for _, e := range arriving {
		l := e.Current()
		known = known[:0]
		for _, name := range l.Names {
			device := heldDevice{sealed: state.Holds(e.Line.Device(name))}
			if g := held.Holding(e.Line.Device(name)); g != nil {
				device.layout = g.Current()
				position, _ := slices.BinarySearch(device.layout.Names, name)
				device.slot = device.layout.Slots[position]
			}
			known = append(known, device)
		}
		for _, t := range l.Tables() {
			for sensor := range t.Sensors {
				since = min(since, columnMissedSince(&t, sensor, l.Slots, known))
			}
		}
	}
	return since
}

// heldDevice is where a replica that is being replaced has a device. Its layout is nil if nowhere.
type heldDevice struct {
	layout *group.Layout
	slot   series.Slot
	// sealed says that the arriving replica needs none of its blocks.
	sealed bool
}

// columnMissedSince is missedSince for one column. slots and known are by device.
func columnMissedSince(t *group.Table, sensor int, slots []series.Slot, known []heldDevice) int64 {
	since, arriving := int64(nothingMissed), t.Columns[sensor].Snapshot()
	var in *group.Layout
	var held *series.Column
	for i, device := range known {
		archived, found := arriving.Archived(slots[i])
		if !found || device.sealed {
			continue
		}
		if device.layout != in {
			if in, held = device.layout, nil; in != nil {
				held = in.Find(t.ID, t.Sensors[sensor])
			}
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
