package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// expectFit checks whether a range that is short of memory takes all of a write, alone and staged.
func expectFit(t *testing.T, r *Range, what string, write []byte, want bool) {
	t.Helper()
	_, removed, err := command.Filter(write, r.Fits)
	if got := err == nil && len(removed) == 0; got != want || err != nil && !errors.Is(err, command.ErrIndivisible) {
		t.Errorf("%s: %d readings were taken out, with error %v", what, len(removed), err)
	}
	staged := (&command.Staging{Device: deviceA, Write: write}).Encode(nil)
	if left, err := command.FilterStage(staged, r.Fits); (err == nil && string(left) == string(staged)) != want {
		t.Errorf("%s, staged: fits is not %t; error %v", what, want, err)
	}
}

func backfillAt(checked topology.Stamp, late, ahead []backend.Reading) []byte {
	return command.EncodeBackfill(nil, command.Terms{Since: checked, Checked: checked, Whole: true}, late, ahead)
}

func writeAt(since topology.Stamp, seconds ...int64) []byte {
	return command.EncodeWrite(nil, command.Terms{Since: since, Whole: true}, readingsAt(0, seconds...))
}

func TestABackfillFitsOnlyALayerThatItsSensorHas(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, append(readingsAt(0, 100), steady(deviceB, epoch+100*second, 1)...))
	expectFit(t, r, "the first load", backfillAt(1, readingsAt(0, 50, 51), nil), false)
	expectFit(t, r, "a load ahead", backfillAt(1, nil, readingsAt(0, 101)), true)
	r.Apply(2, backfillAt(1, readingsAt(0, 50, 51), nil))
	expectFit(t, r, "a later load", backfillAt(2, readingsAt(0, 52), readingsAt(0, 101)), true)
	expectFit(t, r, "an earlier load", backfillAt(2, readingsAt(0, 40, 52), readingsAt(0, 101)), false)
	expectFit(t, r, "a neighbour's first load", backfillAt(2, steady(deviceB, epoch+60*second, 1), nil), false)
	r.Apply(3, backfillAt(2, readingsAt(0, 40), nil))
	expectFit(t, r, "a load after the second layer", backfillAt(3, readingsAt(0, 41), nil), true)
	expectFit(t, r, "a write with late readings and repeats", writeAt(3, 10, 40, 100, 101), true)
}

func TestWritingDeletedTimesAgainFitsOnlyOnce(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, readingsAt(0, 1, 100))
	r.Apply(2, deletionOf(t, r, 1, 100, 100))
	expectFit(t, r, "a backfill after one deletion", backfillAt(2, nil, readingsAt(0, 50)), false)
	expectFit(t, r, "a write after one deletion", writeAt(2, 50), true)
	r.Apply(3, writeAt(2, 50))
	expectFit(t, r, "a repeat", writeAt(3, 50, 51), true)
	r.Apply(4, deletionOf(t, r, 3, 50, 50))
	expectFit(t, r, "a write after two deletions", writeAt(4, 1, 50), false)
	expectFit(t, r, "a write after the layer's newest", writeAt(4, 1, 51), true)
	expectFit(t, r, "a write after all", writeAt(4, 1, 101), true)
}

func TestAReclaimedSensorWithLayersDoesNotFit(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, append(readingsAt(0, 100), steady(deviceB, epoch, 1)...))
	r.Apply(2, backfillAt(1, readingsAt(0, 50), nil))
	r.Apply(3, deletionOf(t, r, 2, 0, 100))
	r.Apply(4, (&command.Reclamation{Table: readingsTable, Sensors: []command.Reclaimed{{Device: deviceA, Sensor: "s", Changed: 3, Whole: true}}}).Encode(nil))
	if !r.Knows([]byte(deviceA), readingsTable, "s") {
		t.Fatal("the neighbour did not keep the sensor's name known")
	}
	expectFit(t, r, "a write", writeAt(4, 101), false)
}
