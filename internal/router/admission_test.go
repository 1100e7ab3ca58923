package router

import (
	"testing"
	"time"
)

func TestTheBacklogTightensInAnOverloadAndRecovers(t *testing.T) {
	var b backlog
	burst := func(now time.Duration) (admitted int) {
		for b.enter(now, 2, 10) {
			admitted++
		}
		for range admitted {
			b.leave()
		}
		return admitted
	}
	first, during, after := burst(time.Second), burst(time.Second+calmAfter/2), burst(time.Second+2*calmAfter)
	if first != 2*maxBacklogPerCore || during != 2*tightBacklogPerCore-10 || after != first {
		t.Errorf("three bursts had %d, %d and %d admitted", first, during, after)
	}
}
