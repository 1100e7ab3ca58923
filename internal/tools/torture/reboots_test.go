package torture

import (
	"testing"
	"time"
)

func TestOnlyTwoRebootsAtASnapshotsMomentExcuseItsEnd(t *testing.T) {
	second := func(n int) time.Time { return time.Unix(int64(n), 0) }
	var log rebootLog
	for _, reboot := range []struct{ node, from, until int }{{0, 10, 12}, {0, 12, 14}, {1, 30, 33}, {2, 33, 36}, {0, 50, 52}} {
		log.begin(reboot.node, second(reboot.from))
		log.end(second(reboot.until))
	}
	for moment, want := range map[int]bool{5: false, 12: false, 30: false, 33: true, 34: true, 36: false, 51: false} {
		if got := log.twoAround(second(moment)); got != want {
			t.Errorf("at second %d it is excused: %v", moment, got)
		}
	}
}
