package replica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// writeThroughPause writes to some ranges, which node 1 leads, while node 3 is paused. It returns as that resumes.
func (c *cluster) writeThroughPause(pause time.Duration, keys map[topology.RangeID]int) {
	c.node(3).pausedUntil = c.now + pause
	for c.now+20*time.Millisecond < c.node(3).pausedUntil {
		for id := range c.nextRange + 1 {
			if key, written := keys[id]; written {
				c.propose(1, id, testKey(key))
			}
		}
		c.run(20 * time.Millisecond)
	}
}

func TestANodeThatResumesIsSentItsBacklogAtOnceAndAtMostTwice(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	before := c.replica(1, devices).log.lastIndex()
	c.writeThroughPause(4*time.Second, map[topology.RangeID]int{devices: 1})
	backlog, sent := int(c.replica(1, devices).log.lastIndex()-before), 0
	c.filter = func(_, to topology.NodeID, messages []message) bool {
		for _, m := range messages {
			if to == 3 {
				sent += len(m.raft.GetEntries())
			}
		}
		return true
	}
	c.await("the node to catch up", 30*time.Millisecond, func() bool { return c.replica(3, devices).state.index == c.replica(1, devices).log.lastIndex() })
	c.run(time.Second)
	c.check()
	if sent > 2*backlog {
		t.Errorf("%d entries were sent for a backlog of %d", sent, backlog)
	}
}

func TestANodeThatResumesCatchesUpAFewRangesAtATimeAndSaysWhichLag(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	written := map[topology.RangeID]int{devices: 0}
	for key := 8; key > 0; key-- {
		written[c.split(devices, testKey(key))] = key
	}
	c.settle()
	c.keepReading(2, testKey(0), 4*time.Second)
	c.node(3).computeDelay = 20 * time.Millisecond
	c.writeThroughPause(3*time.Second, written)
	host, most, lagged := c.node(3).host, 0, false
	c.reaches(time.Second, func() bool {
		most, lagged = max(most, host.catchingUp()), lagged || host.Lookup(testKey(0)).Lagging()
		return false
	})
	if most != 2 || !lagged || host.Lookup(testKey(0)).Lagging() {
		t.Errorf("%d ranges caught up at once, and one that is read lagged: %t", most, lagged)
	}
	c.check()
}

func TestAWritesTimeDoesNotRunOutDuringAPauseOfAllNodes(t *testing.T) {
	const pause = 900 * time.Millisecond
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.lose = func(_, _ topology.NodeID, m message) bool { return m.kind == kindRaft && len(m.raft.GetEntries()) > 0 }
	w := c.propose(c.leader(devices), devices, testKey(1))
	c.run(proposalTimeout - pause/2)
	for _, n := range c.nodes {
		n.pausedUntil = c.now + pause
	}
	c.lose = nil
	if c.finish(w); w.err != nil {
		t.Error(w.err)
	}
}
