package storage

import (
	"math"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
)

func TestDeletedReadingsStayGoneIfOneReplicaMergesAndAnotherFlattens(t *testing.T) {
	w := newWorld(t, 1)
	defer w.close()
	merger, flattener, id := w.nodes[0].ranges[0], w.nodes[1].ranges[0], sensorID{readingsTable, w.devices[0], "a"}
	at := func(n int64) int64 { return epoch + n*second }
	var readings []backend.Reading
	for n := range int64(100) {
		readings = append(readings, backend.Reading{Table: id.table, Device: id.device, Sensor: id.sensor, Time: at(n)})
	}
	remove := func(from, to int64) {
		w.stamp += 100
		w.correct(id, tombstonesOf(merger, id, w.stamp, w.cutoff, scan.Window{From: at(from), To: at(to)}).Encode(nil))
	}
	w.correct(id, command.EncodeReadings(nil, readings[1:]))
	w.stamp++
	w.correct(id, command.EncodeBackfill(nil, command.Terms{Since: w.stamp, Checked: w.stamp}, readings[:1], nil))
	w.tend(merger)

	remove(20, 29)
	between := w.stamp + 50
	remove(10, 19)
	// Only the merger joins those two tombstones, under the later stamp.
	w.stamp += command.DeletionMemory
	merger.Forget(w.stamp)
	remove(5, 5)
	halves := sealed.Merge{Inputs: merger.sealed.Live(id.table, merger.span, nil), Pieces: []scan.Window{{From: math.MinInt64, To: at(19)}, {From: at(19) + 1, To: math.MaxInt64}}}
	w.proposeSealing(must(merger.WriteMerged(t.Context(), halves, between, folderOutput{w.sealing.folder, w.stamp + 40})))

	for range 3 {
		w.tend(flattener)
	}
	w.stamp++
	for _, step := range flattener.NextFlattens(at(100)) {
		if c := must(flattener.WriteFlattened(t.Context(), step, w.stamp, folderOutput{w.sealing.folder, w.stamp + 40})); c != nil {
			w.proposeSealing(c)
		}
	}
	view := openAt(flattener, w.stamp+1)
	defer view.Close()
	if count := must(countReadings(view)); count != 79 || w.sealing.done[command.Flatten] != 1 {
		t.Errorf("%d flattenings left %d readings, of 79", w.sealing.done[command.Flatten], count)
	}
}
