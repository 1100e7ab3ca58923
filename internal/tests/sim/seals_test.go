package sim

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
)

// TestSeals runs the seeds' faults beside leaders that seal and merge, and censuses that delete.
func TestSeals(t *testing.T) {
	var seals, deletions atomic.Uint64
	count := max(*seeds/4, 1)
	t.Cleanup(func() {
		t.Logf("%d segments were named, and %d deleted", seals.Load(), deletions.Load())
		if count >= 25 && min(seals.Load(), deletions.Load()) < 5*count {
			t.Error("seals or deletions have become too rare to be tested")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSimulation(seed, nil)
			if *narrate {
				c.trace = os.Stdout
			}
			c.setup = drawSetup(c.world)
			c.setup.seals = true
			if err := c.play(c.torment); err != nil {
				t.Errorf("seed %d: %v\nreplay: go test ./internal/tests/sim -run TestSeals -seeds 1 -seed %d -narrate", seed, err, seed)
			}
			seals.Add(uint64(c.report.Seals))
			deletions.Add(uint64(c.report.Deletions))
		})
	}
}
