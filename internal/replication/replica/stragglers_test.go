package replica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// straggle has a node stand still again and again for a while, each time a little longer, as on a machine whose host withholds the CPU.
func (c *cluster) straggle(id topology.NodeID, duration time.Duration) {
	for at, pause := c.upTo(300*time.Millisecond), 30*time.Millisecond; at+pause < duration; pause = min(pause*9/8, 400*time.Millisecond) {
		length := pause
		c.after(at, func() { c.node(id).pausedUntil = c.now + length })
		at += pause + 50*time.Millisecond + c.upTo(300*time.Millisecond)
	}
}

func TestASteadyVoterTakesOverFromALeaderThatStraggles(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, 3, 3)
		longest := c.keepReading(2, testKey(1), 8*time.Second)
		c.run(time.Second)
		c.straggle(1, 7*time.Second)
		if c.run(8 * time.Second); *longest > 110*time.Millisecond {
			t.Errorf("with seed %d, a reader waited %v", seed, *longest)
		}
	}
}

func TestAVoterThatHasStraggledDelaysNoFailover(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, 3, 3)
		straggler := topology.NodeID(2 + seed%2)
		longest := c.keepReading(5-straggler, testKey(1), 9*time.Second)
		c.straggle(straggler, 7*time.Second)
		c.run(7100 * time.Millisecond)
		c.crash(1)
		if c.run(2 * time.Second); *longest > 110*time.Millisecond {
			t.Errorf("with seed %d, a reader waited %v", seed, *longest)
		}
	}
}
