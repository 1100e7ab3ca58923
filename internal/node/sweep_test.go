package node

import (
	"testing"
	"time"

	"shoal/internal/storage"
	"shoal/internal/topology"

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

func TestNodesExpireAtDifferentMoments(t *testing.T) {
	const retention, now, second = 25 * time.Minute, int64(1.8e15), int64(1e6)
	var moments []int64
	for node := range topology.NodeID(6) {
		cutoff := staggered(now, retention, node+1)
		if cutoff > now || now-cutoff >= storage.ExpiryStep(retention).Microseconds() {
			t.Fatalf("node %d is %d behind", node+1, now-cutoff)
		}
		for _, other := range moments {
			if max(cutoff-other, other-cutoff) < 8*second {
				t.Errorf("node %d expires within 8 s of another", node+1)
			}
		}
		moments = append(moments, cutoff)
	}
}
