package replica

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func (c *cluster) batching() *cluster {
	c.batch = true
	for _, n := range c.nodes {
		n.host.settings.Batch = true
	}
	return c
}

// readAtEach reads the first key 50 times a second on each of some nodes, and returns the longest wait
// from the second second on.
func (c *cluster) readAtEach(duration time.Duration, nodes ...topology.NodeID) *time.Duration {
	var longest time.Duration
	for at := time.Duration(0); at < duration; at += 20 * time.Millisecond {
		for _, node := range nodes {
			c.after(at+c.upTo(tickInterval), func() {
				started := c.now
				c.read(node, testKey(1), c.clock(), func(answered bool) {
					if !answered {
						longest = time.Hour
					} else if at >= time.Second {
						longest = max(longest, c.now-started)
					}
				})
			})
		}
	}
	return &longest
}

func TestABatchedRangeTakesOneFrameForEachPeerAndOneSyncATick(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, 3, 3).batching()
		longest := c.readAtEach(4*time.Second, 1, 2, 3)
		c.run(time.Second)
		frames, syncs, began := c.frames, c.node(2).host.disk.synced, c.now
		for range 20 {
			c.after(0, c.randomWrite)
			c.run(5 * tickInterval)
		}
		ticks := int((c.now-began)/tickInterval) + 2
		if sent, synced := c.frames-frames, int(c.node(2).host.disk.synced-syncs); sent > 6*ticks || synced > ticks || *longest > 0 {
			t.Errorf("seed %d: %d ticks took %d frames and %d syncs, and a reader waited %v", seed, ticks, sent, synced, *longest)
		}
		c.run(time.Second)
		c.check()
	}
}

func TestAHotRangeIsNotBatched(t *testing.T) {
	c := newCluster(t, 1, 3, 3).batching()
	c.readAtEach(2*time.Second, 2)
	c.run(2 * time.Second)
	if lead := c.leadOf(); lead != DefaultSettings().Lead {
		t.Errorf("the lead of a warm range is %v", lead)
	}
	c.keepReading(2, testKey(1), 3*time.Second)
	c.run(3 * time.Second)
	if lead := c.leadOf(); lead == 0 || lead > 2*tickInterval {
		t.Errorf("the lead of a hot range is %v", lead)
	}
}

func TestReadersOfABatchedRangeBarelyNoticeItsLeadersPause(t *testing.T) {
	for seed := range uint64(30) {
		c := newCluster(t, seed, 3, 3).batching()
		longest := c.readAtEach(3*time.Second, 2, 3)
		c.run(1500*time.Millisecond + c.upTo(tickInterval))
		c.node(1).pausedUntil = c.now + 5*time.Second
		c.run(2 * time.Second)
		if *longest > 110*time.Millisecond {
			t.Errorf("seed %d: a reader waited %v", seed, *longest)
		}
	}
}

func TestRandomFaultsWhileBatching(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newCluster(t, seed, 5, 3).batching().sufferRandomFaults()
		})
	}
}
