package meta

import (
	"testing"
	"time"
)

func TestAllNodesTogetherRetryAtABoundedRate(t *testing.T) {
	for _, nodes := range []int{3, 200, 2000, 10_000} {
		for failures, most := range map[int]float64{0: 4000, eventDoublings: 700, 100: 200} {
			if rate := float64(nodes) / pauseAfter(failures, nodes).Seconds(); rate > most {
				t.Errorf("after %d failures, %d nodes try %.0f times a second", failures, nodes, rate)
			}
		}
	}
	if pause := pauseAfter(100, fewNodes); pause > 20*time.Millisecond {
		t.Errorf("a small cluster waits %v for its new leader", pause)
	}
}
