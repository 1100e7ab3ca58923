package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// splitInto makes so many ranges that node 1 leads, and returns a key of each.
func (c *cluster) splitInto(count int) (all []keys.Key) {
	c.tuning.TickedReplicas, c.tuning.CheckpointAge, c.tuning.SegmentBytes = DefaultTuning().TickedReplicas, time.Minute, 1<<20
	for _, n := range c.nodes {
		n.host.tuning = c.tuning
	}
	for i := count; i > 0; i-- {
		key := keys.Device("p", "l", fmt.Sprintf("d%04d", i))
		c.split(devices, key)
		all = append(all, key)
	}
	c.settle()
	return all
}

// readAll reads each key at a node once in every interval, and counts the reads that wait over a limit.
func (c *cluster) readAll(node topology.NodeID, all []keys.Key, interval, duration, limit time.Duration) (late *int) {
	late = new(int)
	for i, at := 0, time.Duration(0); at < duration; i, at = i+1, at+interval/time.Duration(len(all)) {
		c.after(at, func() {
			started := c.now
			*late++
			c.read(node, all[i%len(all)], c.clock(), func(answered bool) {
				if answered && c.now-started <= limit {
					*late--
				}
			})
		})
	}
	return late
}

// Each node has time for its usual messages, but not for those of hundreds of elections at once.
func TestAFalseAlarmOnBusyNodesDoesNotFeedItself(t *testing.T) {
	for seed := range uint64(2) {
		c := newCluster(t, seed, 3, 3)
		all := c.splitInto(500)
		for _, n := range c.nodes {
			n.messageCost = 60 * time.Microsecond
		}
		c.readAll(2, all, time.Second, 6*time.Second, time.Second)
		c.run(time.Second)
		before := c.elections()
		c.node(1).pausedUntil = c.now + 300*time.Millisecond
		c.run(5 * time.Second)
		late := c.readAll(2, all, time.Second, time.Second, 100*time.Millisecond)
		c.run(2 * time.Second)
		elections := c.elections() - before
		if t.Logf("seed %d: %d elections, and then %d of %d reads were late", seed, elections, *late, len(all)); elections > uint64(len(all))*3/2 || *late > 0 {
			t.Fail()
		}
		for _, n := range c.nodes {
			n.messageCost = 0
		}
		c.check()

	}
}

func TestAllOfADeadNodesRangesFailOverQuickly(t *testing.T) {
	for count, limit := range map[int]time.Duration{60: 10 * time.Millisecond, 500: 145 * time.Millisecond} {
		c := newCluster(t, 1, 3, 3)
		c.splitInto(count)
		c.crash(1)
		c.node(2).host.Disconnected(1)
		c.node(3).host.Disconnected(1)
		started := c.now
		c.await("new leaders", limit, func() bool {
			return !slices.ContainsFunc(c.node(2).host.ordered, func(r *replica) bool { return r.leader <= 1 })
		})
		t.Logf("%d ranges had leaders after %v", count, c.now-started)
	}
}

func TestASlowNodeGivesUpItsLeadershipAtAPace(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	all := c.splitInto(300)
	c.readAll(2, all, time.Second/2, 10*time.Second, time.Second)
	c.run(time.Second)
	before := c.elections()
	c.node(1).networkDelay = 50 * time.Millisecond
	c.run(time.Second / 2)
	if elections := c.elections() - before; elections >= uint64(len(all)) {
		t.Errorf("%d elections at once", elections)
	}
	c.await("all leadership to leave", 9*time.Second, func() bool {
		return !slices.ContainsFunc(c.node(1).host.ordered, func(r *replica) bool { return r.leading != nil })
	})
}
