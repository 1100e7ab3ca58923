package bench

import (
	"math"
	"testing"
	"time"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

func TestRoundTimesBunchTheirShareAndKeepTheOrder(t *testing.T) {
	for _, share := range []float64{0, 0.2, 1} {
		spec := workload.Dashboards{RoundShare: share, RoundEvery: 10 * time.Second, RoundSpread: time.Second}
		var last fleet.Time
		all, bunched := 0.0, 0.0
		for even := 100 * fleet.Second; even < 130*fleet.Second; even += fleet.Millisecond {
			due := onRoundTimes(even, spec)
			if due < last {
				t.Fatalf("share %v: %d comes after %d", share, due, last)
			}
			last, all = due, all+1
			if due%(10*fleet.Second) < fleet.Second {
				bunched++
			}
		}
		if want := share + (1-share)/10; math.Abs(bunched/all-want) > 0.001 {
			t.Errorf("share %v: %v arrive in the first second; want %v", share, bunched/all, want)
		}
	}
}
