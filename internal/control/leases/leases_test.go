package leases

import (
	"testing"
	"time"

	"shoal/internal/control/upkeep"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const day = int64(24 * time.Hour / time.Microsecond)

func TestOnlyHoldsThatAreRenewedOutlastTheirLeasesAfterAStepBack(t *testing.T) {
	ahead := catalog.Hold{Stamp: 1, Until: 2 * day}
	c := &catalog.Catalog{Holds: map[topology.NodeID]catalog.Hold{1: ahead}, Backups: map[string]catalog.Hold{"dead": ahead}}
	var watch leaseWatch
	began := time.Now()
	for passed := time.Duration(0); passed < 2*catalog.BackupLease; passed += upkeep.Period {
		live := catalog.Hold{Stamp: 2, Until: day + passed.Truncate(time.Minute).Microseconds()}
		c.Holds[2], c.Backups["live"] = live, live
		watch.note(c, began.Add(passed))
		if release := watch.releaseHolds(began.Add(passed)); release != nil {
			if err := release(c); err != nil {
				t.Fatal(err)
			}
		}
		if c.Holds[2] != live || c.Backups["live"] != live ||
			(c.Holds[1] == ahead) != (passed < holdLease) || (c.Backups["dead"] == ahead) != (passed < catalog.BackupLease) {
			t.Fatalf("after %v the holds are %v and %v", passed, c.Holds, c.Backups)
		}
	}
}

func TestASnapshotIsHeldByItsTrueAgeAfterAStepBack(t *testing.T) {
	snapshot := catalog.Hold{Stamp: 1, Taken: 3 * day}
	first, due := nextHold(catalog.Hold{}, snapshot, 20*time.Second, 2*day)
	if !due {
		t.Fatal("the snapshot is not held")
	}
	second, due := nextHold(first, snapshot, 30*time.Minute, day)
	if !due || second.Until != day+holdLease.Microseconds() || second.LongestAge() < 30*time.Minute {
		t.Fatalf("after another step the hold is %+v, and due: %t", second, due)
	}
}
