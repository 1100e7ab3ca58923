package storage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/values/topology"
)

// textsAt returns those of a range's only sensor, by their times.
func textsAt(r *Range, stamp topology.Stamp) (map[int64]string, error) {
	view, all := openAt(r, stamp), map[int64]string{}
	defer view.Close()
	return all, view.Batches(func(b scan.Batch) (failure error) {
		var times []int64
		var codes []float64
		if b.Sensors(readingsTable) == nil {
			return nil
		} else if err := b.Readings(readingsTable, 0, 0, allTime, false, func(t []int64, c []float64) bool {
			times, codes = append(times, t...), append(codes, c...)
			return true
		}); err != nil {
			return err
		}
		texts, err := b.Texts(readingsTable, 0, 0, codes, nil)
		for i, text := range texts {
			all[times[i]] = text
		}
		return err
	})
}

func TestADeletionAfterARestoreFreesNoTextThatIsInUse(t *testing.T) {
	freed := 0
	for seed := range uint64(40) {
		random, want := rand.New(rand.NewPCG(seed, 0)), map[int64]string{}
		texts := func(first int64, count int) []backend.Reading {
			readings := steady(deviceA, first, count)
			for i, r := range readings {
				want[r.Time] = fmt.Sprint("lot ", r.Time)
				readings[i].Detail = &backend.Detail{Text: want[r.Time], IsText: true}
			}
			return readings
		}
		original, count := newWhole(t, vfs.NewMem()), 64*(1+random.IntN(4))
		apply(original, 1, command.EncodeWrite(nil, command.Terms{}, texts(epoch, count)))
		if seed%2 == 0 {
			apply(original, 2, command.EncodeBackfill(nil, command.Terms{Since: 1, Checked: 1, Whole: true}, texts(epoch+second, 30), nil))
		}
		view := openAt(original, 2)
		r := restorePages(t, view.store, must(exportPages(view, export.Cursor{From: math.MinInt64, Text: true, Extended: seed%3 == 0}, exportPageBytes)))
		view.Close()

		last := epoch + int64(count-1)*5*second
		apply(r, restoredAt+1, command.EncodeWrite(nil, command.Terms{Since: restoredAt}, texts(last+5*second, 1+random.IntN(300))))
		doomed := scan.Window{From: last - random.Int64N(3)*5*second, To: last + random.Int64N(300)*5*second}
		deleteWindow(r, restoredAt+2, sensorA, doomed)
		maps.DeleteFunc(want, func(time int64, _ string) bool { return time >= doomed.From && time <= doomed.To })
		freed += len(reclaim(t, r, restoredAt+2, restoredAt+3))
		if got, err := textsAt(r, restoredAt+3); err != nil || !maps.Equal(got, want) {
			t.Errorf("with seed %d, %d of %d texts are left: %v", seed, len(got), len(want), err)
		}
		check(t, r.store.Close())
	}
	if freed == 0 {
		t.Error("no deleted text was ever freed")
	}
}

func TestASensorWhoseHistoryWasGivenUpIsRestoredWithNoReading(t *testing.T) {
	r := restorePages(t, newWhole(t, vfs.NewMem()).store, []*export.Page{{Sensors: []export.Sensor{{Device: deviceA, Name: "s", Layers: []export.Layer{{Through: epoch}}}}}})
	defer r.store.Close()
	if sensors := r.Size().Sensors; sensors != 0 {
		t.Errorf("it has %d sensors", sensors)
	}
}
