package ask

import (
	"testing"
	"time"
)

func TestHistoryReadsLeaveTheLeaderOnlyWhileTheyAreFrequent(t *testing.T) {
	var bucket leakyBucket
	now := time.Hour
	for _, gap := range []time.Duration{2 * historyGap, historyGap / 2, historyGap / 100, 2 * historyGap} {
		for start := now; now < start+3*time.Second; now += gap {
			if overflows := bucket.add(now); now > start+time.Second && overflows != (gap < historyGap) {
				t.Fatalf("after %v of reads that are %v apart, overflows is %t", now-start, gap, overflows)
			}
		}
	}
}
