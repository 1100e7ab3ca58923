package replica

import (
	"slices"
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

func TestAHotRangeReplacesASilentLeaderInHalfTheTime(t *testing.T) {
	var worst time.Duration
	for seed := range uint64(10) {
		c := newCluster(t, seed, 3, 3)
		c.run(hastyInterval)
		c.startLead(2, testKey(1))
		c.writeSteadily(testKey(1), 500*time.Millisecond)
		var waits []*time.Duration
		for i := range uint64(6) {
			waits = append(waits, c.keepReading(topology.NodeID(2+i*seed%2), testKey(1), 500*time.Millisecond))
			c.run(time.Millisecond / 2)
		}
		c.run(200*time.Millisecond + c.upTo(tickInterval))
		c.node(1).pausedUntil = c.now + time.Second
		c.run(2 * time.Second)
		for _, longest := range waits {
			worst = max(worst, *longest)
		}
		c.check()
	}
	if t.Logf("a reader waited %v", worst); worst > 40*time.Millisecond {
		t.Fail()
	}
}

func TestReadersSoonGetANewLeaderThoughAllVotersHaveStraggled(t *testing.T) {
	var waits []time.Duration
	for seed := range uint64(12) {
		c := newCluster(t, seed, 3, 3)
		for _, n := range c.nodes {
			c.keepReading(n.id, testKey(1), 7500*time.Millisecond)
			c.straggle(n.id, 7*time.Second)
		}
		c.run(7500 * time.Millisecond)
		leader := c.awaitLeader(devices)
		c.crash(leader)
		// One reader is enough.
		began := c.now
		for !c.canRead(leader%3+1, testKey(1)) || c.replica(leader%3+1, devices).leader == leader {
			c.run(time.Millisecond)
		}
		waits = append(waits, c.now-began)
	}
	if t.Log(waits); slices.Max(waits) > 130*time.Millisecond {
		t.Fail()
	}
}
