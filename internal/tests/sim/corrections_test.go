package sim

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
)

// TestCorrections runs the seeds' faults beside a client that deletes and backfills.
func TestCorrections(t *testing.T) { runCorrections(t, false) }

// TestStoredLateReadings has that client also write late readings, and overwrite.
func TestStoredLateReadings(t *testing.T) { runCorrections(t, true) }

func runCorrections(t *testing.T, storesLate bool) {
	name := t.Name()
	var corrections atomic.Uint64
	count := max(*seeds/2, 1)
	t.Cleanup(func() {
		t.Logf("%d corrections were acknowledged", corrections.Load())
		if corrections.Load() < count {
			t.Error("corrections have become too rare to be tested")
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
			c.setup.corrections, c.setup.storesLate = true, storesLate
			if err := c.play(c.torment); err != nil {
				t.Errorf("%v\nreplay: go test ./internal/tests/sim -run %s -seeds 1 -seed %d -narrate", err, name, seed)
			}
			corrections.Add(uint64(c.report.Corrections))
		})
	}
}
