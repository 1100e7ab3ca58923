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
		if got := log.leaderAndAnotherAround(second(moment)); got != want {
			t.Errorf("at second %d it is excused: %v", moment, got)
		}
	}
}

func TestTwoRebootsExcuseASnapshotsEndOnlyIfALeaderWasLost(t *testing.T) {
	now := time.Now()
	for name, c := range map[string]struct {
		leaders []int
		age     time.Duration
		want    bool
	}{
		"the third leads all":    {[]int{3, 3}, 0, false},
		"one of them leads":      {[]int{3, 2}, 0, true},
		"a leader is not known":  {[]int{3, 0}, 0, true},
		"the listing is too old": {[]int{3, 3}, 2 * leadersStand, true},
	} {
		var log rebootLog
		log.noteLeaders(c.leaders, now.Add(-c.age))
		log.begin(1, now)
		log.begin(2, now)
		if got := log.leaderAndAnotherAround(now); got != c.want {
			t.Errorf("%s: it is excused: %v", name, got)
		}
	}
}
