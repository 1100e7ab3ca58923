package storage

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// readingsAt returns readings of deviceA's sensor at some seconds.
func readingsAt(value float64, seconds ...int64) (readings []backend.Reading) {
	for _, s := range seconds {
		readings = append(readings, backend.Reading{Table: readingsTable, Device: deviceA, Sensor: "s", Time: epoch + s*second, Value: value})
	}
	return readings
}

// visitSensor calls a function with the batch that holds that sensor, if one does.
func visitSensor(t *testing.T, r *Range, stamp topology.Stamp, visit func(scan.Batch) error) {
	t.Helper()
	view := openAt(r, stamp)
	defer view.Close()
	err := view.Batches(func(batch scan.Batch) error {
		if len(batch.Sensors(readingsTable)) == 0 {
			return nil
		}
		return visit(batch)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// deletionOf returns the command that deletes what a stamp shows of that sensor at some seconds.
func deletionOf(t *testing.T, r *Range, stamp topology.Stamp, from, to int64) []byte {
	named := command.SensorTombstones{Device: deviceA, Sensor: "s"}
	visitSensor(t, r, stamp, func(batch scan.Batch) (err error) {
		named.Tombstones, err = batch.Tombstones(readingsTable, 0, 0, []scan.Window{{From: epoch + from*second, To: epoch + to*second}}, 0)
		return err
	})
	return (&command.Deletion{Table: readingsTable, Sensors: []command.SensorTombstones{named}}).Encode(nil)
}

func TestOnlyAWholeWriteHoldsItsDeviceBack(t *testing.T) {
	for whole, want := range map[bool]command.Result{false: {Skipped: []int{0, 1}}, true: {Held: []int{0, 1, 2}}} {
		r := newWhole(t, vfs.NewMem())
		appendReadings(r, 1, readingsAt(0, 1, 100))
		r.Apply(3, deletionOf(t, r, 1, 100, 100))
		got := apply(r, 4, command.EncodeWrite(nil, command.Terms{Since: 2, Whole: whole}, append(readingsAt(0, 98, 99, 101), steady(deviceB, epoch, 1)...)))
		if !slices.Equal(got.Skipped, want.Skipped) || !slices.Equal(got.Held, want.Held) {
			t.Errorf("with Whole %t the result is %+v, want %+v", whole, got, want)
		}
		expectCount(t, r, 4, epoch, int64(5-len(want.Skipped)-len(want.Held)))
	}
}

func TestARevealIsHeldOnlyByADeletionOfItsTimes(t *testing.T) {
	for deleted, want := range map[int64]command.Status{1: command.Done, 98: command.Overtaken} {
		r := newWhole(t, vfs.NewMem())
		appendReadings(r, 1, readingsAt(0, 1, 2, 100))
		r.Apply(2, deletionOf(t, r, 1, 100, 100))
		for number, seconds := range [][]int64{{98, 99}, {101}} {
			write := command.EncodeWrite(nil, command.Terms{Since: 2, Whole: true}, readingsAt(0, seconds...))
			r.Apply(3, (&command.Staging{Device: deviceA, Number: number, Write: write}).Encode(nil))
		}
		count := int64(4)
		if want == command.Overtaken {
			r.Apply(4, command.EncodeWrite(nil, command.Terms{Since: 3, Whole: true}, readingsAt(0, 98)))
			count = 2
		}
		r.Apply(5, deletionOf(t, r, 4, deleted, deleted))
		reveal := func(stamp topology.Stamp, count int64) {
			t.Helper()
			if got := apply(r, stamp, (&command.Staging{Device: deviceA, Number: 2}).Encode(nil)).Status; got != want {
				t.Fatalf("at %d a Reveal answers %d, want %d", stamp, got, want)
			}
			expectCount(t, r, stamp, epoch, count)
		}
		reveal(6, count)
		r.Apply(7, deletionOf(t, r, 6, 2, 101))
		reveal(8, min(deleted-1, 1))
	}
}

// The deletion at 2 freed the write's time. Whether it is held must not depend on what a replica has forgotten.
func TestADeletionOfOtherTimesHoldsOnlyAWriteThatIsTooOldToTell(t *testing.T) {
	for stamp, held := range map[topology.Stamp]bool{5: false, 2 + command.DeletionMemory: false, 3 + command.DeletionMemory: true} {
		for _, horizon := range []topology.Stamp{0, stamp - 1} {
			r := newWhole(t, vfs.NewMem())
			appendReadings(r, 1, readingsAt(0, 1, 2, 3, 100))
			r.Apply(2, deletionOf(t, r, 1, 100, 100))
			r.Apply(3, deletionOf(t, r, 2, 1, 1))
			r.Apply(stamp-1, deletionOf(t, r, 3, 1, 1))
			r.Forget(horizon)
			r.Apply(stamp, deletionOf(t, r, stamp-1, 2, 2))
			got := apply(r, stamp+1, command.EncodeWrite(nil, command.Terms{Since: 2, Whole: true}, readingsAt(0, 50)))
			if got.Overtaken != held || len(got.Held) > 0 != held || len(got.Skipped) > 0 {
				t.Errorf("after a deletion at %d, with the horizon at %d, the result is %+v", stamp, horizon, got)
			}
		}
	}
}

func TestAReclaimedDeletionHoldsOnlyTheWritesFromBeforeIt(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expectHeld := func(stamp, since topology.Stamp, at int64, want bool) {
		t.Helper()
		got := apply(r, stamp, command.EncodeWrite(nil, command.Terms{Since: since, Whole: true}, readingsAt(0, at)))
		if got.Overtaken != want || len(got.Skipped) > 0 {
			t.Fatalf("at %d the result is %+v", stamp, got)
		}
	}
	appendReadings(r, 1, readingsAt(0, 50, 100))
	r.Apply(2, deletionOf(t, r, 1, 1, 100))
	r.Apply(3, (&command.Reclamation{Table: readingsTable, Sensors: []command.Reclaimed{{Device: deviceA, Sensor: "s", Changed: 2, Whole: true}}}).Encode(nil))
	expectHeld(4, 1, 50, true)
	expectHeld(5, 4, 1, false)
	r.Apply(6, deletionOf(t, r, 5, 1, 1))
	expectHeld(7, 1, 50, true)
	expectHeld(8, 5, 50, false)
}

// Writes and backfills are applied late and again and again, between deletions. Each has a value of its own. One
// replica forgets its history at once, and so joins tombstones that the other keeps apart.
func TestDelayedAndRepeatedWritesUndoNoDeletion(t *testing.T) {
	t.Parallel()
	// Tombstones are joined only once they are older than DeletionMemory.
	for _, step := range []topology.Stamp{1, command.DeletionMemory / 10} {
		delayAndRepeatWrites(t, step)
	}
}

func delayAndRepeatWrites(t *testing.T, step topology.Stamp) {
	const times = 30
	type write struct {
		encoded  []byte
		readings []backend.Reading
		since    topology.Stamp
		backfill bool
	}
	for seed := range uint64(60) {
		random, r, twin := rand.New(rand.NewPCG(seed, 0)), newWhole(t, vfs.NewMem()), newWhole(t, vfs.NewMem())
		var sent []write
		live, deletedAt := map[int64]float64{}, map[int64]topology.Stamp{}
		both := func(stamp topology.Stamp, encoded []byte) command.Result {
			result := r.Apply(stamp, encoded)
			if !slices.Equal(result, twin.Apply(stamp, encoded)) {
				t.Fatalf("seed %d: replicas differ at %d", seed, stamp)
			}
			twin.Forget(stamp)
			return must(command.DecodeResult(result))
		}
		for stamp := 2 * step; stamp < 300*step; stamp += step {
			newest, from := slices.Max(append(slices.Collect(maps.Keys(live)), epoch)), 1+random.Int64N(times)
			switch choice := random.IntN(6); {
			case choice == 0:
				to := from + random.Int64N(times/2)
				both(stamp, deletionOf(t, r, stamp-step, from, to))
				for time := range live {
					if time >= epoch+from*second && time <= epoch+to*second {
						delete(live, time)
						deletedAt[time] = stamp
					}
				}
			case choice < 3 || len(sent) == 0:
				w := write{since: stamp - step, backfill: choice == 1}
				terms := command.Terms{Since: w.since, Whole: true}
				if !w.backfill {
					from = (newest-epoch)/second + 1
				}
				w.readings = slices.DeleteFunc(readingsAt(float64(stamp), from, from+1, from+3), func(r backend.Reading) bool { return live[r.Time] != 0 })
				late := 0
				for ; late < len(w.readings) && w.readings[late].Time < newest; late++ {
				}
				if w.backfill {
					terms.Checked = w.since
				}
				w.encoded = command.EncodeBackfill(nil, terms, w.readings[:late], w.readings[late:])
				sent = append(sent, w)
			default:
				w := sent[max(len(sent)-1-random.IntN(5), 0)]
				result := both(stamp, w.encoded)
				if len(result.Held) > 0 && len(result.Held) != len(w.readings) || w.backfill && len(result.Skipped) > 0 {
					t.Fatalf("seed %d: at %d a device is torn: %+v", seed, stamp, result)
				}
				for i, reading := range w.readings[len(result.Held):] {
					switch skipped := slices.Contains(result.Skipped, i); {
					case !w.backfill && skipped != (reading.Time <= newest):
						t.Fatalf("seed %d: at %d, skipped is %t for a reading %d after the newest", seed, stamp, skipped, reading.Time-newest)
					case skipped:
					case deletedAt[reading.Time] > w.since || live[reading.Time] != 0:
						t.Fatalf("seed %d: at %d a write fills a time that is taken, or was deleted after it began", seed, stamp)
					default:
						live[reading.Time] = reading.Value
					}
				}
			}
			expectCount(t, r, stamp, epoch, int64(len(live)))
			expectCount(t, twin, stamp, epoch, int64(len(live)))
		}
	}
}

func TestALongBackfillIsSavedBesideADeletionOfOtherTimes(t *testing.T) {
	for _, stamp := range []topology.Stamp{2 + command.DeletionMemory, 3 + command.DeletionMemory} {
		r := newWhole(t, vfs.NewMem())
		appendReadings(r, 1, readingsAt(0, 1, 60, 100, 101))
		r.Apply(stamp, deletionOf(t, r, 1, 100, 100))
		terms := command.Terms{Since: 2, Checked: stamp, Whole: true, PassesOverwrites: true}
		if got := apply(r, stamp+1, command.EncodeBackfill(nil, terms, readingsAt(0, 100), nil)); !got.Overtaken {
			t.Errorf("at stamp %d, a backfill of the deleted time got %+v", stamp, got)
		}
		if got := apply(r, stamp+2, command.EncodeBackfill(nil, terms, readingsAt(0, 50), nil)); len(got.Held) > 0 {
			t.Errorf("at stamp %d, a backfill of another time got %+v", stamp, got)
		}
	}
}

func TestLocatedReadingsHoldTheirWriterOnlyIfOneOfThemHasGone(t *testing.T) {
	for overwritten, held := range map[int64]bool{2: true, 100: false} {
		r := newWhole(t, vfs.NewMem())
		appendReadings(r, 1, readingsAt(0, 1, 2, 3, 100))
		kept := deletionOf(t, r, 1, 1, 3)
		for stamp := topology.Stamp(1); stamp < 4; stamp++ {
			terms := command.Terms{Since: stamp, Checked: stamp, Whole: true, Replaced: [][]byte{deletionOf(t, r, stamp, overwritten, overwritten)}}
			r.Apply(stamp+1, command.EncodeBackfill(nil, terms, readingsAt(float64(stamp), overwritten), nil))
		}
		terms := command.Terms{Since: 1, Checked: 1, Whole: true, Kept: [][]byte{kept}}
		if got := apply(r, 5, command.EncodeWrite(nil, terms, readingsAt(0, 101))); len(got.Held) > 0 != held {
			t.Errorf("after overwrites of second %d the result is %+v", overwritten, got)
		}
	}
}
