package storage

import (
	"slices"
	"testing"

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
