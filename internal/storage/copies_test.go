package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

func TestAWritePastItsGuardAddsNothing(t *testing.T) {
	for stamp, added := range map[topology.Stamp]int64{5: 3, 6: 0} {
		r := newWhole(t, vfs.NewMem())
		appendReadings(r, 1, readingsAt(0, 1))
		terms := command.Terms{Since: 2, Whole: true, Guard: command.Guard{Latest: 5}}
		got := apply(r, stamp, command.EncodeWrite(nil, terms, append(readingsAt(0, 2, 3), steady(deviceB, epoch, 1)...)))
		if got.Overtaken != (added == 0) || int64(len(got.Held)) != 3-added {
			t.Errorf("at %d the result is %+v", stamp, got)
		}
		expectCount(t, r, stamp, epoch, 1+added)
	}
}

// Such a range cannot tell the deleted readings' own times, so it goes by their stretch.
func TestAnUndatedWriteSkipsWhatMayHaveBeenDeletedJustBefore(t *testing.T) {
	const deleted = 2
	for name, each := range map[string]struct {
		stamp   topology.Stamp
		arrived int64
		after   topology.Stamp
		skipped []int
	}{
		"soon":            {deleted + 1, epoch + 1000*second, 0, []int{0, 1, 2}},
		"a fast clock":    {deleted + 1, epoch + 5*second, 0, []int{0, 1, 2}},
		"with a deadline": {deleted + 1, 0, 0, nil},
		"held for long":   {deleted + 10*command.DeletedFor, epoch + 10_000*second, deleted - 1, []int{0, 1, 2}},
		"sent after it":   {deleted + 1, epoch + 1000*second, deleted, nil},
	} {
		r := newWhole(t, vfs.NewMem())
		appendReadings(r, 1, readingsAt(0, 1, 10, 20, 30))
		r.Apply(deleted, deletionOf(t, r, 1, 10, 30))
		terms := command.Terms{Since: each.stamp - 1, Whole: true, Guard: command.Guard{Arrived: each.arrived, After: each.after}}
		if got := apply(r, each.stamp, command.EncodeWrite(nil, terms, readingsAt(0, 10, 20, 30, 40))); !slices.Equal(got.Skipped, each.skipped) {
			t.Errorf("%s: the result is %+v", name, got)
		}
		expectCount(t, r, each.stamp, epoch, int64(5-len(each.skipped)))
	}
}

func TestTheDeletedTimesOfAFastClockStayKnownForTenMinutes(t *testing.T) {
	const deleted = 2
	r, ahead := newWhole(t, vfs.NewMem()), time.Now().Add(time.Hour).UnixMicro()
	appendReadings(r, 1, steady(deviceA, ahead, 3))
	deleteWindow(r, deleted, sensorA, scan.Window{From: ahead, To: ahead + 10*second})
	for _, through := range []topology.Stamp{deleted, deleted + command.DeletedFor - 1, deleted + command.DeletedFor} {
		if isFreed := len(reclaim(t, r, through, through+1)) > 0; isFreed != (through == deleted+command.DeletedFor) {
			t.Errorf("at %d, the sensor is freed: %t", through, isFreed)
		}
	}
}
