package clock

import (
	"testing"
	"time"

	"shoal/internal/system/wait"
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

func TestAReadOutlastsAPauseOfItsNode(t *testing.T) {
	for pause, answered := range map[time.Duration]bool{2 * majorityTimeout: true, wait.MostExcused + 2*majorityTimeout: false} {
		w := newWorld(t, 1, 4, 1, 2, 3)
		w.mustRead(4)
		w.run(time.Second)
		var outcomes []error
		w.node(4).cutOff = true
		w.node(4).clock.ReadFunc(func(_ Reading, err error) { outcomes = append(outcomes, err) })
		w.node(4).cutOff = false
		for i := range w.events {
			w.events[i].at += pause
		}
		if w.run(pause + time.Second); len(outcomes) != 1 || (outcomes[0] == nil) != answered {
			t.Errorf("after a pause of %v the read ended with %v", pause, outcomes)
		}
	}
}
