package storage

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
)

// Release 0.4.0 gave up segments and left memory repeating some of their readings, which it may drop at any moment.
// Replicas need not agree on which. A cluster at version.V7 has none left.

func (b *batch) OnlyInMemory(table catalog.TableID, sensor int, device int32, window scan.Window) (times []int64, _ error) {
	layers, err := b.correctedSensor(table, sensor, device, window)
	if layers == nil {
		layers = []layer{{table: table, sensor: sensor}}
	}
	for i := 0; i < len(layers) && err == nil; i++ {
		times, err = b.appendOnlyInMemory(times, layers[i], device, window)
	}
	if err != nil || len(times) == 0 {
		return nil, err
	}
	slices.Sort(times)
	// A segment may also have lost them since the view was opened.
	return times, cmp.Or(b.view.checkWhole(), b.view.checkKept(table))
}

func (b *batch) appendOnlyInMemory(dst []int64, l layer, device int32, window scan.Window) ([]int64, error) {
	// The list of segments must come after the sealed time, so that it has all which that covers.
	slot := b.slot(device)
	repeated := b.layout.Table(l.table).Columns[l.sensor].Snapshot().Repeated(slot)
	if window.From, window.To = max(window.From, repeated.From), min(window.To, repeated.To); window.From > window.To {
		return dst, nil
	}
	var shown []int64
	err := b.readLayers([]layer{l}, device, window, false, func(times []int64, _ []float64) bool {
		shown = append(shown, times...)
		return true
	})
	if err != nil || len(shown) == 0 {
		return dst, err
	}
	if _, err := b.read(l.table, l.sensor, window); err != nil {
		return dst, err
	}
	found := dst
	isSealed, _, err := b.view.segments.Pass(slot, window, scan.Pass{Visit: func(stored []int64, _ []float64) bool {
		for _, at := range stored {
			for ; len(shown) > 0 && shown[0] <= at; shown = shown[1:] {
				if shown[0] < at {
					found = append(found, shown[0])
				}
			}
		}
		return len(shown) > 0
	}})
	if !isSealed {
		return dst, err
	}
	return append(found, shown...), err
}

// GivenUp is a sensor's readings that only memory has, and what deletes them.
type GivenUp struct {
	Readings []backend.Reading
	command.SensorTombstones
}

// EachGivenUp visits the sensors of a table that have such readings from a time on, in the order of their devices' groups.
func (r *Range) EachGivenUp(ctx context.Context, table *catalog.Table, from int64, visit func(GivenUp) error) error {
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp, Task: cpu.From(ctx)})
	if err != nil {
		return err
	}
	defer v.Close()
	v.Narrow(scan.TableScope{Table: table.ID, Cutoff: from})
	window := scan.Window{From: max(from, corrections.Earliest), To: math.MaxInt64 - 1}
	return v.Batches(func(visited scan.Batch) error {
		b := visited.(*batch)
		for sensor := range b.Sensors(table.ID) {
			for device := range int32(len(b.Devices())) {
				found, err := b.givenUp(table, sensor, device, window)
				if err == nil && len(found.Readings) > 0 {
					err = visit(found)
				}
				if err != nil {
					return err
				}
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *batch) givenUp(table *catalog.Table, sensor int, device int32, window scan.Window) (found GivenUp, _ error) {
	times, err := b.OnlyInMemory(table.ID, sensor, device, window)
	if len(times) == 0 || err != nil {
		return found, err
	}
	found.Device, found.Sensor = b.group.Line.Device(b.Devices()[device]), b.Sensors(table.ID)[sensor]
	var windows []scan.Window
	var values []float64
	err = b.Readings(table.ID, sensor, device, scan.Window{From: times[0], To: times[len(times)-1]}, false, func(shown []int64, stored []float64) bool {
		for i, at := range shown {
			if _, isLost := slices.BinarySearch(times, at); isLost {
				windows, values = append(windows, scan.Window{From: at, To: at}), append(values, stored[i])
			}
		}
		return true
	})
	var texts []string
	if err == nil && table.HoldsText() {
		texts, err = b.Texts(table.ID, sensor, device, values, nil)
	}
	if err != nil || len(windows) == 0 {
		return found, err
	}
	for i, w := range windows {
		reading := backend.Reading{Table: table.ID, Device: found.Device, Sensor: found.Sensor, Time: w.From, Value: values[i]}
		if table.HoldsText() {
			reading.Detail = &backend.Detail{IsText: true, Text: texts[i]}
		}
		found.Readings = append(found.Readings, reading)
	}
	if found.Tombstones, err = b.Tombstones(table.ID, sensor, device, windows, window.From); err != nil {
		return found, err
	}
	return found, b.ListReadings(table.ID, sensor, device, found.Tombstones, window.From)
}
