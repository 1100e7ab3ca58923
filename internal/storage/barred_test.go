package storage

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/export"
	"shoal/internal/values/topology"
)

// nthReadings is the window from one of those of steady to another.
func nthReadings(first, last int64) scan.Window {
	return scan.Window{From: epoch + first*5*second, To: epoch + last*5*second}
}

func barredAt(r *Range, stamp topology.Stamp) (stretches []scan.Window) {
	view := openAt(r, stamp)
	defer view.Close()
	err := view.Batches(func(b scan.Batch) (err error) {
		stretches, err = b.Barred(readingsTable, 0, 0, allTime)
		return err
	})
	return must(stretches, err)
}

// unbarredDeletion is that of a release up to 0.3.0, or of an overwrite.
func unbarredDeletion(r *Range, id sensorID, stamp topology.Stamp, window scan.Window) []byte {
	d := tombstonesOf(r, id, stamp, math.MinInt64, window)
	d.Sensors[0].Tombstones[0].Barred = 0
	return d.Encode(nil)
}

func TestAnOldDeletionBarsItsStretchAndAnOverwriteDoesNot(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceA, epoch, 100))
	apply(r, 2, unbarredDeletion(r, sensorA, 1, nthReadings(40, 49)))
	terms := command.Terms{Since: 2, Checked: 2, Whole: true, Replaced: [][]byte{unbarredDeletion(r, sensorA, 2, nthReadings(70, 71))}}
	apply(r, 3, command.EncodeBackfill(nil, terms, steady(deviceA, nthReadings(70, 71).From, 2), nil))
	want := []scan.Window{{From: nthReadings(39, 49).From + 1, To: nthReadings(39, 49).To}}
	if got := barredAt(r, 3); !slices.Equal(got, want) {
		t.Errorf("%v are barred, and not %v", got, want)
	}
	stamp := topology.Stamp(3)
	for range 3 {
		check(t, r.BarOldDeletions(t.Context(), stamp, func(encoded []byte) error {
			stamp++
			apply(r, stamp, encoded)
			return nil
		}))
	}
	if got := barredAt(r, stamp); stamp != 4 || !slices.Equal(got, want) {
		t.Errorf("after %d commands, %v are barred, and not %v", stamp-3, got, want)
	}
}

func TestALaterDeleteOfAllNewerReadingsBarsNothingInAViewOfARestoredSensor(t *testing.T) {
	for last, wantBarred := range map[int64]bool{98: true, 99: false} {
		r := newWhole(t, vfs.NewMem())
		appendReadings(r, 1, steady(deviceA, epoch, 100))
		restored := scan.Window{From: nthReadings(90, 91).From + 1, To: nthReadings(90, 91).To - 1}
		apply(r, 2, (&command.Barring{Table: readingsTable, Sensors: []command.BarredSensor{{Device: deviceA, Name: steady(deviceA, epoch, 1)[0].Sensor, Stretches: []scan.Window{restored}}}}).Encode(nil))
		deleteWindow(r, 3, sensorA, nthReadings(60, 69))
		deleteWindow(r, 4, sensorA, nthReadings(50, last))
		got := corrections.DeadTimes(barredAt(r, 3))
		if got.Touches(nthReadings(70, 80)) != wantBarred || !got.Touches(nthReadings(61, 68)) {
			t.Errorf("before a DELETE through reading %d, %v are barred", last, got)
		}
	}
}

func TestAnExportHasTheStretchesThatWereBarredAtItsSnapshot(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, steady(deviceA, epoch, 100))
	deleteWindow(r, 2, sensorA, nthReadings(40, 49))
	deleteWindow(r, 3, sensorA, nthReadings(50, 99))
	deleteWindow(r, 4, sensorA, allTime)
	expect := func(stamp topology.Stamp, want ...scan.Window) {
		view := openAt(r, stamp)
		defer view.Close()
		got := must(exportPages(view, export.Cursor{From: math.MinInt64, Extended: true}, exportPageBytes))[0].Barred
		if len(got) != 1 || !slices.Equal(got[0].Stretches, want) {
			t.Errorf("the export at %d bars %v, and not %v", stamp, got, want)
		}
	}
	expect(2, nthReadings(40, 49))
	reclaim(t, r, 4, 5)
	expect(5, nthReadings(0, 39), nthReadings(40, 49), nthReadings(50, 99))
}

func TestASensorsUnsealedReadingsGoOnOverSeveralPages(t *testing.T) {
	r, texts := newWhole(t, vfs.NewMem()), numberedTexts(20_000, func(i int) int { return i * i % 101 })
	writeTexts(r, 1, deviceA, 0, texts)
	view := openAt(r, 1)
	defer view.Close()
	pages := must(exportPages(view, export.Cursor{From: math.MinInt64, Text: true, Extended: true}, 64))
	if len(pages[1].Sensors[0].Unsealed) == 0 {
		t.Error("the first page has all the readings")
	}
	restored := restorePages(t, r.store, pages)
	defer restored.store.Close()
	expectTexts(t, restored, restoredAt, deviceA, 0, texts)
}

func TestAnOldDeletionOutlastsAFlattening(t *testing.T) {
	w := newWorld(t, 1)
	defer w.close()
	r, id := w.nodes[0].ranges[0], sensorID{readingsTable, w.devices[0], "s"}
	readings := steady(id.device, epoch, 100)
	w.correct(id, command.EncodeReadings(nil, readings[1:]))
	w.stamp++
	w.correct(id, command.EncodeBackfill(nil, command.Terms{Since: w.stamp, Checked: w.stamp}, readings[:1], nil))
	w.stamp++
	w.correct(id, unbarredDeletion(r, id, w.stamp, nthReadings(40, 49)))
	for flattenings := range 2 {
		for range 3 {
			w.tend(r)
		}
		w.stamp++
		for _, step := range r.NextFlattens(nthReadings(0, 100).To) {
			if c := must(r.WriteFlattened(t.Context(), step, w.stamp, folderOutput{w.sealing.folder, w.stamp + 40})); c != nil {
				w.proposeSealing(c)
			}
		}
		if got := barredAt(r, w.stamp); len(got) != 1 || w.sealing.done[command.Flatten] != flattenings {
			t.Fatalf("after %d flattenings, %v are barred", w.sealing.done[command.Flatten], got)
		}
		check(t, r.BarOldDeletions(t.Context(), w.stamp, func(encoded []byte) error {
			w.stamp++
			w.correct(id, encoded)
			return nil
		}))
	}
}
