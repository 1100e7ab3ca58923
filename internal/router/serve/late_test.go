package serve

import (
	"testing"
	"time"
)

func TestLateReadingsAreSpacedOutByTheirCostInEachRange(t *testing.T) {
	const cost = time.Millisecond
	var pace latePace
	for i := range time.Duration(1000) {
		if delay := pace.reserve(1, time.Hour, cost); delay != min(i*lateShare*cost, latePatience) {
			t.Fatalf("command %d of a burst waits %v", i, delay)
		}
	}
	if other, later := pace.reserve(2, time.Hour, cost), pace.reserve(1, time.Hour+2*latePatience, cost); other != 0 || later != 0 || len(pace.next) != 1 {
		t.Errorf("another range waits %v, the first later %v, and %d are remembered", other, later, len(pace.next))
	}
}
