package node

import (
	"testing"
	"time"

	"shoal/internal/replica"
)

func TestExpiryWaitsForEarlierSnapshots(t *testing.T) {
	var cutoffs cutoffHistory
	start, keep := time.Now(), replica.DefaultSettings().KeepStamps
	for _, step := range []struct {
		after        time.Duration
		cutoff, want int64
	}{{0, 100, 0}, {keep, 200, 0}, {keep + time.Second, 300, 100}, {3 * keep, 250, 250}} {
		if got, known := cutoffs.add(step.cutoff, start.Add(step.after)); got != step.want || known != (step.want != 0) {
			t.Fatalf("after %v the safe cutoff is %d (%v), not %d", step.after, got, known, step.want)
		}
	}
}
