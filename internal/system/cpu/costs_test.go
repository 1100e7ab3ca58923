package cpu

import (
	"testing"
	"time"
)

func TestOnlyWorkThatWasCostlyTwiceIsExpectedToBe(t *testing.T) {
	s, hot := New(1, newRuntime()), CostKey(1).With("hot")
	for _, run := range []struct {
		work     time.Duration
		whole    bool
		expected time.Duration
	}{
		{time.Second, true, 0}, {40 * time.Millisecond, true, 32 * time.Millisecond}, {time.Microsecond, false, 32 * time.Millisecond},
		{time.Millisecond, true, 0}, {time.Second, false, 0}, {time.Minute, true, 512 * time.Millisecond},
	} {
		if s.NoteCost(hot, run.work, run.whole); s.Expected(hot) != run.expected {
			t.Errorf("after a run of %v, the next is expected to take %v", run.work, s.Expected(hot))
		}
	}
	alike, other := s.Start(t.Context(), ""), s.Start(t.Context(), "")
	if alike.Resemble(hot); !alike.Costly() || other.Resemble(CostKey(1).With("cold")) != 0 || other.Costly() {
		t.Error("a task does not start in the tier of its like")
	}
}
