package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// isHeldAt applies a Checked Delete of the first second, and reports whether it left its device alone.
func isHeldAt(t *testing.T, r *Range, checked, stamp topology.Stamp) bool {
	deletion, err := command.DecodeDeletion(deletionOf(t, r, checked, 1, 1))
	if err != nil {
		t.Fatal(err)
	}
	deletion.Checked = checked
	return len(apply(r, stamp, deletion.Encode(nil)).Held) > 0
}

func notingWrite(seconds ...int64) []byte {
	return command.EncodeWrite(nil, command.Terms{Since: 1, Whole: true, Notes: true}, readingsAt(0, seconds...))
}

func TestARevealThatRepeatsInOneStageAndAddsInAnotherHoldsADelete(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, readingsAt(0, 1))
	for number, write := range [][]byte{notingWrite(1), notingWrite(2), nil} {
		r.Apply(2, (&command.Staging{Device: deviceA, Number: number, Write: write}).Encode(nil))
	}
	if !isHeldAt(t, r, 1, 3) || isHeldAt(t, r, 3, 4) {
		t.Error("only the Delete that had not seen the Reveal must be held")
	}
}

func TestADeleteThatIsHeldTwiceHasItsSensorsForATurn(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, readingsAt(0, 1))
	for _, stamp := range []topology.Stamp{2, 4} {
		if len(apply(r, stamp, notingWrite(1, int64(stamp))).Held) > 0 || !isHeldAt(t, r, stamp-1, stamp+1) {
			t.Fatalf("the write at %d did not come before the Delete", stamp)
		}
	}
	if len(apply(r, 6, notingWrite(1, 6)).Held) == 0 || len(apply(r, 7, notingWrite(7)).Held) > 0 {
		t.Error("only a write that repeats a reading must wait")
	}
	if len(apply(r, 1000, notingWrite(1, 8)).Held) > 0 {
		t.Error("a write waits for a Delete that has not come again")
	}
}

func TestADeletesTurnOutlastsItsRoundAndBindsOverwrites(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	appendReadings(r, 1, readingsAt(0, 1))
	overwriteWaits := func(stamp topology.Stamp) bool {
		terms := command.Terms{Since: stamp - 1, Checked: stamp - 1, Whole: true, Notes: true, Replaced: [][]byte{deletionOf(t, r, stamp-1, 1, 1)}}
		return len(apply(r, stamp, command.EncodeBackfill(nil, terms, readingsAt(float64(stamp), 1), nil)).Held) > 0
	}
	for _, began := range []topology.Stamp{1000, 2000} {
		if overwriteWaits(began+500) || !isHeldAt(t, r, began, began+1000) {
			t.Fatalf("the overwrite did not come before the Delete of %d", began)
		}
	}
	if !overwriteWaits(3100) || !overwriteWaits(3900) || isHeldAt(t, r, 3000, 4000) {
		t.Error("the third round was overtaken")
	}
}

// Each write repeats the last reading of 10,000 sensors, and adds one.
func BenchmarkOverlappingWrites(b *testing.B) {
	for _, notes := range []bool{false, true} {
		b.Run(fmt.Sprint("notes=", notes), func(b *testing.B) {
			const sensors = 10_000
			r, readings, stamp := newWhole(b, vfs.NewMem()), make([]backend.Reading, 2*sensors), topology.Stamp(0)
			for i := range readings {
				readings[i] = backend.Reading{Table: readingsTable, Device: keys.Device("p", "l", fmt.Sprintf("%04d", i/20)), Sensor: fmt.Sprint(i / 2 % 10), Time: epoch + int64(i%2)*second}
			}
			for b.Loop() {
				for i := range readings {
					readings[i].Time += second
				}
				stamp += 1000
				r.Apply(stamp, command.EncodeWrite(nil, command.Terms{Whole: true, Notes: notes}, readings))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*sensors), "ns/sensor")
		})
	}
}
