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

func TestAHeldRevealKeepsItsStagesAndIsAppliedOnce(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, readingsAt(0, 1, 100))
	for number, seconds := range [][]int64{{98, 99}, {101}} {
		write := command.EncodeWrite(nil, command.Terms{Since: 1, Whole: true}, readingsAt(0, seconds...))
		r.Apply(2, (&command.Staging{Device: deviceA, Number: number, Write: write}).Encode(nil))
	}
	r.Apply(3, deletionOf(t, r, 2, 100, 100))
	revealSince := func(stamp, since topology.Stamp, want command.Status, count int64) {
		t.Helper()
		if got := apply(r, stamp, (&command.Staging{Device: deviceA, Number: 2, Since: since}).Encode(nil)).Status; got != want {
			t.Fatalf("at %d a Reveal answers %d, want %d", stamp, got, want)
		}
		expectCount(t, r, stamp, epoch, count)
	}
	revealSince(4, 0, command.Held, 1)
	revealSince(5, 4, command.Done, 4)
	r.Apply(6, deletionOf(t, r, 5, 98, 101))
	revealSince(7, 6, command.Done, 1)
}

// Writes and backfills are applied late and again and again, between deletions. Each has a value of its own. One
// replica forgets its history at once, and so joins tombstones that the other keeps apart.
func TestDelayedAndRepeatedWritesUndoNoDeletion(t *testing.T) {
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
		for stamp := topology.Stamp(2); stamp < 300; stamp++ {
			newest, from := slices.Max(append(slices.Collect(maps.Keys(live)), epoch)), 1+random.Int64N(times)
			switch choice := random.IntN(6); {
			case choice == 0:
				to := from + random.Int64N(times/2)
				both(stamp, deletionOf(t, r, stamp-1, from, to))
				for time := range live {
					if time >= epoch+from*second && time <= epoch+to*second {
						delete(live, time)
						deletedAt[time] = stamp
					}
				}
			case choice < 3 || len(sent) == 0:
				w := write{since: stamp - 1, backfill: choice == 1}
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
