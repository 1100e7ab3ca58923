package storage

import (
	"slices"

	"shoal/internal/storage/export"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// verifyExport compares the first page of a view's export with the model.
func (w *world) verifyExport(view *View) error {
	encoded, err := view.export(export.Cursor{Table: readingsTable, Stamp: view.stamp, From: w.cutoff, Span: view.span, Extended: true}, 1<<(view.stamp%20), nil)
	if err != nil {
		return err
	}
	in := wire.NewReader(encoded)
	next := export.ReadCursor(&in)
	times, values := map[sensorID][]int64{}, map[sensorID][]float64{}
	check(w.t, outlined(view, in.Take(in.Len())).Each(view.store.segments(nil), func(s *export.Sensor, ownTimes []int64, ownValues []float64) error {
		id := sensorID{readingsTable, s.Device, s.Name}
		times[id], values[id] = append(times[id], ownTimes...), append(values[id], ownValues...)
		return nil
	}))
	for id := range w.model.readings {
		wantTimes, wantValues := w.model.window(id, &view.pin, w.unexpired())
		before := keys.Span{Start: view.span.Start, End: next.Span.Start}
		if next.Midway && id.device == next.Span.Start && id.sensor == next.Sensor {
			count, _ := slices.BinarySearch(wantTimes, next.Time)
			wantTimes, wantValues = wantTimes[:count], wantValues[:count]
		} else if !before.Contains(id.device) && (id.device != next.Span.Start || id.sensor >= next.Sensor) {
			wantTimes, wantValues = nil, nil
		}
		if !slices.Equal(times[id], wantTimes) || !sameBits(values[id], wantValues) {
			w.t.Fatalf("the export of %v at %d has times %v, want %v", id, view.stamp, times[id], wantTimes)
		}
	}
	if view.stamp%61 == 0 {
		return w.verifyAdoption(view)
	}
	return nil
}

func outlined(view *View, encoded []byte) *export.Page {
	page := must(export.ReadPage(encoded))
	return must(page, page.Outline(view.store.segments(nil), func() error { return nil }))
}
