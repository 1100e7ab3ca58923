package choose

import (
	"testing"
	"time"
)

func TestALateRangeGetsFewReadsUntilItAnswersQuickly(t *testing.T) {
	var p pacer
	now := time.Second
	offer := func(length time.Duration, held bool) (sent int) {
		for end := now + length; now < end; now += time.Millisecond {
			if p.admit(now, lateGap, held) {
				sent++
			}
		}
		return sent
	}
	if early, late := offer(lateGap, false), offer(10*lateGap, false); early != 40 || late > 11 {
		t.Errorf("a silent range got %d reads before it was late, and %d after", early, late)
	}
	p.answeredQuickly()
	if held, fresh := offer(lateGap/4, true), offer(lateGap/4, false); held < 2 || held > 3 || fresh != 10 {
		t.Errorf("after one quick answer it got %d reads that had been held, and %d of 10 new ones", held, fresh)
	}
}
