package clock

import (
	"testing"
	"time"
)

func TestAStallIsLeftOutOfASilenceAndDoesNotEndIt(t *testing.T) {
	const began, asked, late = time.Second, 4 * maxHedgeAfter, 300 * time.Millisecond
	var s silence
	for now := began; now < began+asked; now += maxHedgeAfter {
		s.ask(now)
	}
	now := began + asked + late
	s.excuse(late, now)
	if s.ask(now); s.length(now) != asked {
		t.Errorf("after the stall the silence is %v, want %v", s.length(now), asked)
	}
	if got := s.length(now + maxRoundGap + 1); got != 0 {
		t.Errorf("after a pause in asking the silence is %v", got)
	}
}
