package replica

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/tests/tier"
)

// letRest has replicas rest as they do on a node with thousands.
func (c *cluster) letRest() {
	c.tuning.TickedReplicas = 1
	for _, n := range c.nodes {
		n.host.tuning = c.tuning
	}
}

func TestRandomFaultsWhileReplicasRest(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+tier.Seeds(*seedCount)/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBothVersions(t, seed, 5, 3, func(c *cluster) {
				c.letRest()
				c.keepers.Pace = []clock.Tempo{clock.Idle, clock.Usual, clock.Busy, clock.Full}[seed%4]
				c.sufferRandomFaults()
			})
		})
	}
}

func TestReadersOfARestingRangeBarelyNoticeItsLeadersFailure(t *testing.T) {
	for _, tempo := range []clock.Tempo{clock.Idle, clock.Usual, clock.Busy, clock.Full} {
		var worst time.Duration
		for seed := range uint64(12) {
			c := newCluster(t, seed, 3, 3)
			for key := 9; key > 1; key-- {
				c.split(devices, testKey(key))
			}
			c.settle()
			c.letRest()
			c.keepers.Pace = tempo
			longest := c.keepReading(2, testKey(1), 3*time.Second)
			c.run(1300*time.Millisecond + c.upTo(8*tickInterval))
			c.await("the range to rest", time.Second, func() bool { return c.replica(1, devices).resting && c.replica(2, devices).resting })
			if !c.replica(2, devices).readers.closesAhead() || c.node(2).host.restTicks() != maxRestTicks {
				t.Fatal("the range should close ahead while it rests")
			}
			c.crash(1)
			c.await("a new leader", 145*time.Millisecond, func() bool { return c.leader(devices) > 1 })
			c.mustWrite(devices, testKey(1))
			c.run(time.Second)
			worst = max(worst, *longest)
		}
		if t.Logf("tempo %d: a reader waited at most %v", tempo, worst); worst > 110*time.Millisecond {
			t.Fail()
		}
	}
}
