package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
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
		if !c.replica(partial, devices).status().CatchingUp {
			t.Errorf("%s does not say that it is catching up", name)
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
	c.await("a leader", 5*time.Second, func() bool { return c.leader(devices) != 0 })
	if c.leader(devices) != 3 {
		t.Fatalf("node %d leads", c.leader(devices))
	}
	c.lose = nil
	c.check()
}

// Node 2 acknowledged the snapshot's last entry, and leads without knowing that it is
// committed. It cannot commit before node 3 has history, nor serve that before it commits.
func TestALeaderLearnsOfACommitFromAVoterThatAsksForHistory(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.node(1).host.tuning.RetainBytes = 1
	c.isolate(3)
	last := c.replica(1, devices).log.lastIndex()
	c.lose = func(_, to topology.NodeID, m message) bool {
		return m.kind == kindHistory || to == 2 && m.kind == kindRaft && m.raft.GetCommit() > last
	}
	c.mustCommit(devices, testKey(1))
	c.run(2 * reviewInterval)
	clear(c.cut)
	c.await("the snapshot", 2*time.Second, func() bool { return c.replica(3, devices).state.index > last })
	c.crash(1)
	c.lose = func(from, _ topology.NodeID, m message) bool {
		return from == 3 && (m.kind != kindRaft || m.raft.GetType() == raftpb.MsgPreVote)
	}
	c.await("node 2 to lead", 10*time.Second, func() bool { return c.leader(devices) == 2 })
	if c.replica(2, devices).state.index > last {
		t.Fatal("node 2 knew of the commit")
	}
	c.lose = nil
	c.check()
}

// Node 3 leads, and holds a split without knowing that it is committed. Node 2 has split,
// so none of its ranges can serve the whole of node 3's.
func TestALeaderThatLacksHistoryLearnsOfASplitFromItsSource(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	last := c.replica(1, devices).log.lastIndex()
	c.lose = func(from, to topology.NodeID, m message) bool {
		return to == 3 && (m.kind != kindRaft || m.raft.GetCommit() > last) || from == 2 && to == 3 && m.raft.GetType() == raftpb.MsgPreVote
	}
	c.loseHistory(3, 1)
	right := c.split(devices, testKey(5))
	c.run(roundInterval)
	c.crash(1)
	c.await("node 3 to lead", 10*time.Second, func() bool { return c.leader(devices) == 3 })
	if c.replica(3, right) != nil {
		t.Fatal("node 3 knew of the commit")
	}
	// An offer for the right piece would tell it too.
	c.lose = func(_, _ topology.NodeID, m message) bool { return m.kind == kindOffer }
	c.check()
}

func TestAPullDoesNotWaitForASourceThatHasDied(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	var source topology.NodeID
	c.lose = func(_, to topology.NodeID, m message) bool {
		if m.kind == kindWantHistory && source == 0 {
			source = to
			c.crash(source)
		}
		return false
	}
	c.loseHistory(3, 1)
	c.await("the first request", time.Second, func() bool { return source != 0 })
	c.await("the history", historyTimeout/2, func() bool { return c.replica(3, devices).complete })
}

func TestHistoryComesFromAPeerThatHasNotSplitYet(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 2 && m.kind != kindWantHistory }
	right := c.split(devices, testKey(5))
	c.run(time.Second)
	c.crash(1)
	r := c.replica(3, right)
	r.data.(*testRange).missing, r.complete = 1, false
	c.await("the history", 5*time.Second, func() bool { return r.complete })
	if c.replica(2, right) != nil {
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
