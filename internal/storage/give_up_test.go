package storage

import (
	"errors"
	"slices"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

func TestGivingUpHistoryKeepsWhatIsSealedMeanwhile(t *testing.T) {
	w := startWorld(t, 1, true)
	defer w.close()
	r, onNextLine := w.nodes[0].ranges[0], keys.Device("p", "m", "a")
	writeAndSeal := func(from int64, devices ...keys.Key) {
		for _, device := range devices {
			w.correct(sensorA, command.EncodeReadings(nil, steady(device, from, 75)))
		}
		w.tend(r)
	}
	writeAndSeal(epoch, deviceA, onNextLine)
	sealedAgain := false
	check(t, r.GiveUp(t.Context(), slices.Clone(r.Sealed().Entries), w.stamp, func(encoded []byte) error {
		if !sealedAgain {
			sealedAgain = true
			writeAndSeal(epoch+1000*second, onNextLine)
		}
		if status := w.correct(sensorA, encoded).Status; status != command.Done {
			t.Errorf("a command answers %d", status)
		}
		return nil
	}))
	expectCount(t, r, w.stamp+1, epoch, 75)
}

// A sum takes from segments what memory repeats of them, unless they may have lost it.
func TestASumCountsTheReadingsThatOnlyMemoryStillHas(t *testing.T) {
	// Release 0.4.0 gave up segments with a Replace. A GiveUp leaves each sensor's last reading.
	for _, kind := range []command.Kind{command.Replace, command.GiveUp} {
		w := startWorld(t, 1, true)
		defer w.close()
		r := w.nodes[0].ranges[0]
		r.store.options.Unfinalized = func() bool { return kind == command.Replace }
		w.correct(sensorA, command.EncodeReadings(nil, steady(deviceA, epoch, 5000)))
		w.tend(r)
		w.proposeSealing(&command.Sealing{Kind: kind, Span: r.span, Retired: slices.Clone(r.Sealed().Entries)})
		view := openAt(r, w.stamp+1)
		defer view.Close()
		var sum [1]scan.Summary
		var shown int64
		check(t, view.Batches(func(b scan.Batch) error {
			return errors.Join(b.Summarize(readingsTable, 0, []int32{0}, allTime, scan.NeedCount, sum[:]),
				b.Readings(readingsTable, 0, 0, allTime, false, func(times []int64, _ []float64) bool {
					shown += int64(len(times))
					return true
				}))
		}))
		if shown == 0 || shown == 5000 || sum[0].Count != shown {
			t.Errorf("after command %d, %d readings are shown and %d counted", kind, shown, sum[0].Count)
		}
	}
}
