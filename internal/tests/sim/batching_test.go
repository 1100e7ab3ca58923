package sim

import (
	"fmt"
	"os"
	"testing"
)

// TestBatching is the random run with the frames and syncs of a large cluster.
func TestBatching(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSimulation(seed, nil)
			if *narrate {
				c.trace = os.Stdout
			}
			c.setup = drawSetup(c.world)
			c.setup.settings.Batch = true
			if err := c.play(c.torment); err != nil {
				t.Errorf("%v\nreplay: go test ./internal/tests/sim -run TestBatching -seeds 1 -seed %d -narrate", err, seed)
			}
		})
	}
}
