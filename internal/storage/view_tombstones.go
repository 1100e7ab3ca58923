package storage

import (
	"math"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// maxSensorTombstones bounds the separate runs of readings that are deleted from one sensor. They are one row,
// which each correction of the sensor decodes and writes.
const maxSensorTombstones = 1_000_000

func (b *batch) Tombstones(table catalog.TableID, sensor int, device int32, windows []scan.Window, cutoff int64) (tombstones []scan.Tombstone, _ error) {
	hull := scan.Window{From: max(windows[0].From, cutoff), To: windows[len(windows)-1].To}
	layers, err := b.correctedSensor(table, sensor, device, scan.Window{From: corrections.Earliest, To: hull.To})
	if err != nil {
		return nil, err
	}
	if layers == nil {
		layers = []layer{{table: table, sensor: sensor}}
	}
	had, will, flattened := 0, 0, topology.Stamp(0)
	if row, _, err := b.layerCorrections(target{table: table, sensor: b.Sensors(table)[sensor]}, b.slot(device)); err != nil {
		return nil, err
	} else if row != nil {
		flattened = row.Flattened
	}
	stretches, err := b.stretches(layers, device, hull, windows)
	if err != nil {
		return nil, err
	}
	for i, l := range layers {
		one := layers[i : i+1]
		before, err := b.lastBefore(one, device, hull.From)
		if err != nil {
			return nil, err
		}
		finder := tombstoneFinder{windows: windows, stretches: stretches, next: scan.Tombstone{Layer: l.number, Flattened: flattened, Window: scan.Window{From: before + 1, To: before}}}
		if err := b.show(&finder, one, device, hull); err != nil {
			return nil, err
		}
		tombstones = append(tombstones, finder.found...)
		dead := append(make(corrections.DeadTimes, 0, len(l.dead)+len(finder.found)), l.dead...)
		for _, t := range finder.found {
			dead = append(dead, t.Window)
		}
		had, will = had+len(l.dead), will+len(dead.Joined())
	}
	if will > max(had, maxSensorTombstones) {
		err := sqlstate.Errorf(sqlstate.PastLimit, "a sensor can have %d separate runs of deleted readings, and %s of %s would have more; nothing was deleted",
			maxSensorTombstones, b.Sensors(table)[sensor], b.group.Line.Device(b.Devices()[device]))
		err.Hint = "Delete whole stretches of its time, or let a retention expire them."
		return nil, err
	}
	return tombstones, nil
}

// stretches returns the runs that a sensor's readings in some windows make when its layers are read together, or nil if it has only one.
func (b *batch) stretches(layers []layer, device int32, hull scan.Window, windows []scan.Window) ([]scan.Tombstone, error) {
	if len(layers) < 2 {
		return nil, nil
	}
	finder := tombstoneFinder{windows: windows, next: scan.Tombstone{Window: scan.Window{From: corrections.Earliest, To: math.MinInt64}}}
	err := b.show(&finder, layers, device, hull)
	return finder.found, err
}

// show takes a finder through the readings of some layers in the hull of its windows.
func (b *batch) show(finder *tombstoneFinder, layers []layer, device int32, hull scan.Window) error {
	defer finder.spare(hull.To)
	if len(finder.windows) > 1 {
		return b.readLayers(layers, device, hull, false, finder.add)
	}
	ends, err := b.summarizeLayers(layers, device, hull, scan.NeedEnds)
	if ends.Count > 0 && err == nil {
		finder.add([]int64{ends.FirstTime, ends.LastTime}, nil)
	}
	return err
}

// lastBefore returns the time of a layer's last live reading before a time, or math.MinInt64. It counts
// those that a retention only hides, since a longer one shows them again.
func (b *batch) lastBefore(one []layer, device int32, time int64) (int64, error) {
	freed := func() int64 {
		return max(b.view.store.expired.Load().Of(keyspace.LayerOwner(one[0].table)), corrections.Earliest)
	}
	for {
		from := freed()
		if time <= from {
			return math.MinInt64, nil
		}
		last, err := b.summarizeLayers(one, device, scan.Window{From: from, To: time - 1}, scan.NeedLast)
		switch {
		case err != nil && freed() > from:
		case last.Count == 0:
			return math.MinInt64, err
		default:
			return last.LastTime, err
		}
	}
}

// tombstoneFinder is shown a layer's readings in order. It makes a tombstone of each run of
// those that lie in the windows, from just after the reading before the run.
type tombstoneFinder struct {
	windows []scan.Window
	// stretches, if there are any, are the runs of all the sensor's layers. A tombstone keeps to one, and bars it from its start.
	stretches []scan.Tombstone
	next      scan.Tombstone
	found     []scan.Tombstone
}

func (f *tombstoneFinder) add(times []int64, _ []float64) bool {
	for _, time := range times {
		for f.windows[0].To < time {
			f.windows = f.windows[1:]
		}
		for len(f.stretches) > 0 && f.stretches[0].To < time {
			f.stretches = f.stretches[1:]
			f.spare(f.next.To)
		}
		switch {
		case time < f.windows[0].From:
			f.spare(time)
		case len(f.stretches) > 0:
			f.next.To, f.next.Barred = time, time-f.stretches[0].FirstDeleted()+1
		case f.next.Barred == 0:
			f.next.To, f.next.Barred = time, 1
		default:
			f.next.To, f.next.Barred = time, f.next.Barred+time-f.next.To
		}
	}
	return true
}

// spare ends the current run, and starts the next after a time.
func (f *tombstoneFinder) spare(time int64) {
	if f.next.From <= f.next.To {
		f.found = append(f.found, f.next)
	}
	f.next.Window, f.next.Barred = scan.Window{From: time + 1, To: time}, 0
}
