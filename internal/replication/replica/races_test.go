package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

// Each test here aims at a bug that another range-sharded store has had.

// The merged range goes on without the right side's old leader, which wakes unaware.
func TestAMergedAwayLeaderAnswersNothingThatItMissed(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.mustChange(right, TransferLeader{3})
	c.keepReading(3, testKey(6), 100*time.Millisecond)
	c.settle()
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 3 && m.rangeID == devices }
	c.mustChange(devices, Merge{})
	c.isolate(3)
	w := c.mustWrite(devices, testKey(6))
	if stale := c.replica(3, right); stale == nil || stale.leading == nil {
		t.Fatalf("node 3 knows of the merge\n%s", c)
	}
	c.read(3, testKey(6), w.Stamp, func(answered bool) {
		if answered {
			t.Error("the old right side answered at the stamp of a later write")
		}
	})
	c.run(2 * parkTimeout)
	c.lose = nil
	clear(c.cut)
	c.check()
}

func TestAReadThatWaitsAcrossASplitIsNotAnsweredForTheOldSpan(t *testing.T) {
	for _, reader := range []topology.NodeID{1, 3} {
		c := newCluster(t, 1, 3, 3)
		before, woken := c.node(reader).host.Lookup(testKey(6)), false
		at, cut := c.clock()+100, c.newCut(testKey(5))
		c.node(1).host.StartChange(devices, Split{Cuts: []Cut{cut}}, func(error) {})
		c.node(reader).host.AwaitClosed(devices, at, func() { woken = true })
		c.await("the reader to be woken", time.Second, func() bool { return woken })
		c.mustWrite(cut.ID, testKey(6))
		if got := before.Pin(at); got != Gone {
			t.Fatalf("on node %d, the replica from before the split is in state %d", reader, got)
		}
		c.read(reader, testKey(6), at, func(bool) {})
		c.check()
	}
}

// The left piece closes far ahead while node 3 has yet to split. If its right piece took
// that over, it would answer for writes that it has not heard of.
func TestAPieceInheritsNothingThatWasClosedAfterItsSplit(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.isolate(3)
	right := c.split(devices, testKey(5))
	ahead := c.leap(10_000)
	c.read(1, testKey(1), ahead, func(bool) {})
	c.run(roundInterval)
	w := c.mustWrite(right, testKey(6))
	c.lose = func(_, _ topology.NodeID, m message) bool { return m.rangeID == right && m.kind == kindRaft }
	clear(c.cut)
	c.read(3, testKey(1), ahead, func(bool) {})
	c.await("node 3's left piece to catch up", 5*time.Second, func() bool { return c.replica(3, devices).closed() >= ahead })
	if _, got := c.tryRead(3, testKey(6), w.Stamp); got != Behind {
		t.Fatalf("node 3's right piece is in state %d", got)
	}
	c.lose = nil
	c.check()
}

func TestALeaderWhoseDiskStallsInAHandoverLosesNoWrite(t *testing.T) {
	for stallAfter := time.Duration(0); stallAfter < 2*time.Millisecond; stallAfter += 200 * time.Microsecond {
		c := newCluster(t, 1, 3, 3)
		c.node(1).host.StartChange(devices, TransferLeader{2}, func(error) {})
		c.after(stallAfter, func() {
			c.node(1).diskDelay = time.Second
			c.isolate(1)
		})
		var late []*writeResult
		for range 100 {
			for _, node := range []topology.NodeID{1, 2} {
				c.read(node, testKey(1), c.clock(), func(bool) {})
			}
			c.propose(2, devices, testKey(1))
			c.run(20 * time.Millisecond)
			late = append(late, c.propose(1, devices, testKey(1)))
		}
		if c.leader(devices) == 1 || slices.ContainsFunc(late, func(w *writeResult) bool { return w.applied }) {
			t.Fatalf("node 1 went on leading\n%s", c)
		}
		c.node(1).diskDelay = 0
		clear(c.cut)
		c.check()
	}
}

func TestAPieceKeepsItsVoteAndEntriesWhenItsSplitIsReplayed(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.stallStore(2)
	c.isolate(3)
	right := c.split(devices, testKey(5))
	c.mustWrite(right, testKey(6))
	before := *c.replica(2, right).log
	c.crash(1)
	c.kill(2)
	c.start(2)
	if len(c.node(2).saved) != 3 {
		t.Fatal("the split was saved")
	}
	c.await("the split's replay", time.Second, func() bool { return c.replica(2, right) != nil })
	if l := c.replica(2, right).log; before.vote == 0 || l.term != before.term || l.vote != before.vote || l.lastIndex() != before.lastIndex() {
		t.Fatalf("the log was %+v, and is %+v", before, *l)
	}
	clear(c.cut)
	c.check()
}

func TestAPieceThatDoesNotExistYetCastsNoVote(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	cut, asked := c.newCut(testKey(5)), false
	c.lose = func(from, to topology.NodeID, m message) bool {
		if m.rangeID == cut.ID && m.kind == kindRaft {
			asked = asked || to == 3 && m.raft.GetType() == raftpb.MsgPreVote
			if from == 3 {
				t.Errorf("node 3 sent %v", m.raft.GetType())
			}
		}
		// An offer would tell node 3 of the split.
		return to == 3 && (m.rangeID == devices || m.kind == kindOffer) || to == 2 && m.rangeID == cut.ID
	}
	c.mustChange(devices, Split{Cuts: []Cut{cut}})
	c.mustHaveNoLeader(cut.ID)
	if !asked || c.node(3).host.disk.logs[cut.ID] != nil {
		t.Fatalf("node 3 was not asked, or has state for the piece\n%s", c)
	}
	c.lose = nil
	c.check()
}

func TestLeadershipIsNotGivenToAVoterThatAwaitsASnapshotOrItsHistory(t *testing.T) {
	for _, withheld := range []messageKind{kindChunk, kindHistory} {
		c := newCluster(t, 1, 3, 3)
		c.node(1).host.tuning.RetainBytes = 1
		c.crash(3)
		c.mustWrite(devices, testKey(1))
		c.run(2 * reviewInterval)
		c.lose = func(_, _ topology.NodeID, m message) bool { return m.kind == withheld }
		c.start(3)
		c.run(time.Second)
		longest := c.keepReading(2, testKey(1), 3*time.Second)
		if err := c.changeAt(1, devices, TransferLeader{3}); reasonOf(err) != Busy {
			t.Errorf("the transfer gave %v", err)
		}
		c.node(1).host.StartHandover(func(error) {})
		c.run(time.Second)
		if c.leader(devices) != 2 || *longest > tickInterval {
			t.Errorf("node %d leads, and a reader waited %v", c.leader(devices), *longest)
		}
		c.lose = nil
		c.check()
	}
}

func TestTheNextLeaderLeavesAJointConfiguration(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	joint := func() bool { return c.replica(1, devices).state.members.joint() }
	c.lose = func(from, _ topology.NodeID, _ message) bool { return from == 1 && joint() }
	c.node(1).host.StartChange(devices, Move{From: 2, To: 4}, func(error) {})
	c.await("the joint configuration", time.Second, joint)
	c.crash(1)
	c.await("the end of the move", 2*time.Second, func() bool { return c.replica(2, devices) == nil && c.leader(devices) != 0 })
	c.check()
	if c.replica(4, devices).role() != topology.Voter {
		t.Fatalf("node 4 does not vote\n%s", c)
	}
}
