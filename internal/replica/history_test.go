package replica

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

// loseHistory makes a node's replica lack some pieces, as after a snapshot.
func (c *cluster) loseHistory(node topology.NodeID, pieces int) {
	r := c.replica(node, devices)
	r.data.(*testRange).missing, r.complete = pieces, false
}

func (c *cluster) blockHistory() {
	c.lose = func(_, _ topology.NodeID, m message) bool { return m.kind == kindHistory }
}

func TestAVoterThatLacksHistoryFollowsButHelpsToCommitNothing(t *testing.T) {
	for name, partial := range map[string]topology.NodeID{"a follower": 3, "the leader": 1} {
		c := newCluster(t, 1, 3, 3)
		c.blockHistory()
		c.loseHistory(partial, 1)
		if partial != 1 {
			// More entries than a leader sends without an answer.
			for range 600 {
				c.mustWrite(devices, testKey(1))
			}
			if !c.canRead(partial, testKey(1)) {
				t.Fatalf("%s does not keep up", name)
			}
		}
		c.crash(2)
		for range 3 {
			if w := c.finish(c.propose(c.awaitLeader(devices), devices, testKey(1))); w.applied {
				t.Fatalf("%s helped to commit a write", name)
			}
		}
		if w := c.finish(c.propose(c.awaitLeader(devices), devices, testKey(1))); reasonOf(w.err) != NoMajority {
			t.Errorf("%s: a later write gave %v", name, w.err)
		}
		c.lose = nil
		c.await("the history", 3*time.Second, func() bool { return c.replica(partial, devices).complete })
		c.run(roundInterval)
		c.mustWrite(devices, testKey(1))
		c.check()
	}
}

// The voter with the longest log must lead. It needs the other's history, and the other
// learns only from it that the entries up to the snapshot are committed.
func TestAVoterThatLacksHistoryCanBeElected(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.blockHistory()
	c.loseHistory(3, 1)
	c.isolate(2)
	c.finish(c.propose(1, devices, testKey(1)))
	c.crash(1)
	clear(c.cut)
	if c.await("a leader", 5*time.Second, func() bool { return c.leader(devices) != 0 }); c.leader(devices) != 3 {
		t.Fatalf("node %d leads", c.leader(devices))
	}
	c.lose = nil
	c.check()
}

func TestHistoryComesFromAPeerThatHasNotSplitYet(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 2 && m.kind != kindWantHistory }
	right := c.split(devices, testKey(5))
	c.run(time.Second)
	c.crash(1)
	r := c.replica(3, right)
	r.data.(*testRange).missing, r.complete = 1, false
	if c.await("the history", 5*time.Second, func() bool { return r.complete }); c.replica(2, right) != nil {
		t.Fatal("node 2 has split")
	}
}

func TestARecoveredReplicaThatLacksHistoryTakesWrites(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.crash(1)
	c.crash(2)
	c.loseHistory(3, 1)
	c.mustHaveNoLeader(devices)
	if err := c.changeAt(3, devices, Recover{}); err != nil {
		t.Fatal(err)
	}
	c.mustWrite(devices, testKey(1))
}
