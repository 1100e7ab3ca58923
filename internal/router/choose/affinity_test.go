package choose

import (
	"testing"
	"time"
)

func TestHistoryReadsLeaveTheLeaderOnlyWhileTheyAreFrequent(t *testing.T) {
	var bucket historyHeat
	now := time.Hour
	for _, gap := range []time.Duration{2 * historyGap, historyGap / 2, historyGap / 100, 2 * historyGap} {
		for start := now; now < start+2*handOver; now += gap {
			share, settled := bucket.add(now), now > start+handOver+time.Second
			if settled && gap < historyGap && share != 1 || settled && gap > historyGap && share != 0 || gap == historyGap/2 && now < start+time.Second && share > 0.01 {
				t.Fatalf("after %v of reads that are %v apart, a share of %v leaves", now-start, gap, share)
			}
		}
	}
}
