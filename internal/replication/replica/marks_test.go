package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func (c *cluster) delayDisks(delay time.Duration) {
	for _, n := range c.nodes {
		n.diskDelay = delay
	}
}

func (c *cluster) restartAllAtOnce() {
	for _, n := range c.nodes {
		c.crash(n.id)
	}
	c.startAll()
}

// passWrite has a read pass a write of node 1, and returns as that write's sync ends on every voter. Node 1 hears of none of them.
func (c *cluster) passWrite(readers ...topology.NodeID) (_ *writeResult, readAt topology.Stamp) {
	c.t.Helper()
	c.delayDisks(100 * time.Millisecond)
	w := c.propose(1, devices, testKey(1))
	c.run(50 * time.Millisecond)
	c.delayDisks(0)
	readAt = c.clock()
	for _, node := range readers {
		if !c.canRead(node, testKey(1)) || w.over {
			c.t.Fatalf("node %d's read did not pass the write", node)
		}
	}
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 1 && m.kind == kindRaft }
	c.run(55 * time.Millisecond)
	c.lose = nil
	return w, readAt
}

func TestARangeThatIsOnlyReadSyncsNothing(t *testing.T) {
	c := newCluster(t, 1, 5, 5)
	c.run(10 * time.Second)
	synced, longest := c.node(1).host.disk.synced, c.keepReading(3, testKey(1), 3*time.Second)
	c.run(3 * time.Second)
	if syncs := c.node(1).host.disk.synced - synced; syncs > 0 || *longest > 2*time.Millisecond {
		t.Errorf("there were %d syncs, and a reader waited %v", syncs, *longest)
	}
}

// jobWait is how long a read may wait though no disk holds it up. It depends on the seed whether one meets a write that is being applied,
// and none does with seed 1 before finalizing.
func (c *cluster) jobWait() time.Duration {
	if c.unfinalized {
		return 0
	}
	return 400 * time.Microsecond
}

func TestWritesGetThroughBesideReadersOnAnyDisk(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
		inBothVersions(t, 1, 3, 3, func(c *cluster) {
			c.startLead(2, testKey(1))
			c.delayDisks(delay)
			longest, writes := c.keepReading(2, testKey(1), 5*time.Second), c.writeSteadily(testKey(1), 3*time.Second)
			c.run(5 * time.Second)
			if *longest > c.jobWait() || slices.ContainsFunc((*writes)[100:], func(w *writeResult) bool { return !w.applied }) {
				t.Errorf("with syncs of %v a reader waited %v, or a write failed", delay, *longest)
			}
			c.check()
		})
	}
}

func TestANewLeaderPostponesWhatTheOldOneHadPassed(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	_, readAt := c.passWrite(2)
	c.crash(1)
	c.await("a new leader", time.Second, func() bool { return c.leader(devices) != 0 })
	c.mustWrite(devices, testKey(2))
	if _, result := c.tryRead(c.leader(devices), testKey(1), readAt); result != Readable {
		t.Errorf("the old snapshot is in state %d", result)
	}
	c.start(1)
	c.check()
}

// Only node 1 ever holds the mark. It returns after another leader has applied the write under it.
func TestAMarkThatNeverCountedMovesNoWrite(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.isolate(1)
	c.read(1, testKey(1), c.leap(100_000), func(bool) {})
	c.await("a new leader", 5*time.Second, func() bool { return c.leader(devices) > 1 })
	second := c.leader(devices)
	c.run(time.Second)
	c.mustCommitUnheard(second)
	c.isolate(second)
	c.cut[[2]topology.NodeID{1, 5 - second}], c.cut[[2]topology.NodeID{5 - second, 1}] = false, false
	c.await("a third leader", 5*time.Second, func() bool { return c.leader(devices) == 5-second })
	c.run(time.Second)
	clear(c.cut)
	c.check()
}

// mustCommitUnheard has a leader apply a write, of whose commit no follower hears.
func (c *cluster) mustCommitUnheard(leader topology.NodeID) {
	c.lose = func(from, _ topology.NodeID, m message) bool { return from == leader && len(m.raft.GetEntries()) == 0 }
	c.mustCommit(devices, testKey(1))
	c.lose = nil
}

// Node 1 keeps the mark while it is cut off, and the others forget it.
func TestRestartsMakeTheStampsOfAForgottenMarkUnreadable(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.run(time.Second)
	before := c.clock()
	w, readAt := c.passWrite(1, 2)
	imports := c.node(1).store.imports
	c.isolate(1)
	for _, id := range []topology.NodeID{2, 3} {
		c.crash(id)
		c.start(id)
		c.vouch(id)
	}
	c.await("a new leader", 20*time.Second, func() bool { return c.leader(devices) > 1 })
	leader := c.leader(devices)
	c.mustWrite(devices, testKey(2))
	for at, want := range map[topology.Stamp]Readability{before: Readable, readAt: Lost} {
		if _, result := c.tryRead(leader, testKey(1), at); result != want {
			t.Errorf("stamp %d is in state %d, and the write's floor is %d", at, result, w.floor)
		}
	}
	for snapshot, refused := range map[topology.Stamp]bool{before: false, readAt: true} {
		var failure error
		c.node(leader).host.Propose(Proposal{
			Range: devices, Floor: c.clock(), Command: mustMarshal(record{}),
			ReliesOn: func(_ []byte, lost func(topology.Stamp) bool) bool { return lost(snapshot) },
		}, func(_ topology.Stamp, _ []byte, err error) { failure = err })
		if c.run(time.Second); sqlstate.Is(failure, sqlstate.Conflict) != refused {
			t.Errorf("a write that relies on stamp %d ended with %v", snapshot, failure)
		}
	}
	clear(c.cut)
	if c.check(); c.node(1).store.imports == imports {
		t.Error("node 1 applied a write under what its readers had seen")
	}
}

// This is a known issue, so the test is expected to fail. Marks are not synced, so no voter can tell whether one had passed the write.
func TestAYoungSnapshotOutlastsRebootsWithAWriteInFlight(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	_, readAt := c.passWrite(2)
	began := c.now
	c.restartAllAtOnce()
	c.mustWrite(devices, testKey(2))
	_, result := c.tryRead(c.leader(devices), testKey(1), readAt)
	age := c.now - began
	if c.check(); result == Lost {
		t.Skipf("expected to fail: the snapshot was lost within %v", age)
	}
	t.Errorf("the snapshot is in state %d; if it can be read, make this a plain test, and remove the known issue", result)
}

func TestALeaderThatRemembersMakesUpForAllOtherVoters(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	_, readAt := c.passWrite(2)
	c.crash(2)
	c.crash(3)
	c.await("the leader to step down", 10*time.Second, func() bool { return c.leader(devices) == 0 })
	c.start(2)
	c.start(3)
	c.mustWrite(devices, testKey(2))
	if _, result := c.tryRead(c.leader(devices), testKey(1), readAt); result != Readable {
		t.Errorf("the old snapshot is in state %d", result)
	}
	c.check()
}

func TestTheClockPassesAForgottenMarkBeforeAnybodyLearnsOfTheWrite(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.passWrite(2)
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 1 && m.kind == kindRaft }
	ahead := c.clock() + markReach - 50
	c.read(2, testKey(1), ahead, func(bool) {})
	c.run(2 * time.Millisecond)
	c.restartAllAtOnce()
	c.lose = nil
	c.await("the write", time.Second, func() bool {
		return slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			r := c.replica(n.id, devices)
			return r != nil && len(r.data.(*testRange).records) > 0
		})
	})
	if c.clock() <= ahead {
		t.Errorf("a fresh read at %d can still be answered by a copy that has closed %d", c.clock(), ahead)
	}
	c.check()
}

func TestNoMarkGoesBeyondWhatARestartedNodeAllowsFor(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.read(2, testKey(1), c.clock()+10*markReach, func(bool) {})
	c.run(10 * time.Millisecond)
	c.crashAll()
	c.startAll()
	c.settle()
	c.mustWrite(devices, testKey(1))
	c.check()
}

func TestNothingIsLoggedBetweenAPassAndItsPostponement(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.passWrite(2)
	passed := c.replica(1, devices).log
	last := passed.lastIndex()
	c.propose(1, devices, testKey(2))
	c.await("the next entry", time.Second, func() bool { return passed.lastIndex() > last })
	if kind := kindOf(passed.entryAt(last + 1)); kind != commandPostpone {
		t.Errorf("the next entry is of kind %d", kind)
	}
	c.check()
}

func TestReadersWaitForAWriteThatDoesNotYieldUnlessTheDisksHadStalledBefore(t *testing.T) {
	for _, stalledBefore := range []bool{false, true} {
		c := newCluster(t, 1, 3, 3)
		c.delayDisks(300 * time.Millisecond)
		if stalledBefore {
			c.propose(1, devices, testKey(1))
			c.read(2, testKey(1), c.clock(), func(bool) {})
			c.run(150 * time.Millisecond)
		}
		var stamp topology.Stamp
		c.node(1).host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: mustMarshal(record{})}, func(s topology.Stamp, _ []byte, _ error) { stamp = s })
		c.run(10 * time.Millisecond)
		c.delayDisks(0)
		began := c.now
		if !c.canRead(2, testKey(1)) || (c.now-began < 10*time.Millisecond) != stalledBefore {
			t.Errorf("the disks had stalled before: %t, and the read took %v", stalledBefore, c.now-began)
		}
		if c.run(time.Second); stamp == 0 {
			t.Error("the write did not get through")
		}
	}
}

func TestAClientThatWaitsForEachChangeOfAHotRangeNeedsNoWholeTick(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.keepReading(2, testKey(1), 4*time.Second)
	c.keepReading(3, testKey(1), 4*time.Second)
	c.keepReading(1, testKey(1), 4*time.Second)
	c.run(time.Second)
	changes := 0
	for end := c.now + 2*time.Second; c.now < end; changes++ {
		stamp := never
		c.node(1).host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: mustMarshal(record{}), Urgent: true, Yields: true},
			func(s topology.Stamp, _ []byte, _ error) { stamp = s })
		for c.clock() < stamp {
			c.run(100 * time.Microsecond)
		}
	}
	if changes < 300 {
		t.Errorf("it made %d changes in 2 s", changes)
	}
}

func TestOnlyTheOldestRunsOfUncertainStampsAreJoined(t *testing.T) {
	var u Uncertain
	for i := range topology.Stamp(maxUncertainRuns + 1) {
		u = u.with(Uncertain{{100 * i, 100*i + 10}, {100*i + 5, 100*i + 20}})
	}
	for stamp, want := range map[topology.Stamp]bool{0: false, 1: true, 50: true, 120: true, 121: false, 200: false, 215: true, 820: true, 821: false} {
		if u.Contains(stamp) != want {
			t.Errorf("%v is wrong about %d", u, stamp)
		}
	}
}

func TestALeaderThatIsCutOffClosesOnlyWhatItsSuccessorAllowsFor(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	held := c.leap(300)
	c.read(2, testKey(1), held, func(bool) {})
	c.run(5 * time.Millisecond)
	c.isolate(1)
	for _, beyond := range []topology.Stamp{markSlack, markSlack + 1} {
		answered := false
		c.read(1, testKey(1), held+beyond, func(result bool) { answered = result })
		if c.run(time.Millisecond); answered != (beyond == markSlack) {
			t.Errorf("a read %d beyond the mark was answered: %t", beyond, answered)
		}
	}
	c.await("a new leader", time.Second, func() bool { return c.leader(devices) > 1 })
	if w := c.finish(c.propose(c.leader(devices), devices, testKey(1))); w.Stamp <= held+markSlack {
		t.Errorf("a write was stamped %d, under a read at %d", w.Stamp, held+markSlack)
	}
}

func TestARestartedNodeAllowsForWhatItsForgottenMarkVouchesFor(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	held := c.clock() + markReach
	c.read(2, testKey(1), held, func(bool) {})
	c.run(2 * time.Millisecond)
	c.restartAllAtOnce()
	c.settle()
	if w := c.finish(c.propose(c.leader(devices), devices, testKey(1))); w.Stamp <= held+markSlack {
		t.Errorf("a write was stamped %d, and the old leader could have closed %d", w.Stamp, held+markSlack)
	}
}

// The postponement is lost with its leader, so the next one stamps the write just above the last mark that it hears of.
func TestAMarkThatRestsOnAPostponementInFlightNeedsItsMajority(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.passWrite(2)
	c.lose = func(from, _ topology.NodeID, m message) bool {
		return from == 1 && slices.ContainsFunc(m.raft.GetEntries(), func(e *raftpb.Entry) bool { return kindOf(e) == commandPostpone })
	}
	c.canRead(2, testKey(1))
	c.replica(1, devices).heartbeat()
	c.await("the postponement", time.Second, func() bool { return c.node(1).host.postponements.Load() > 0 })
	c.isolate(1)
	c.lose = nil
	c.read(1, testKey(1), c.replica(1, devices).leading.closing+1, func(answered bool) {
		if answered {
			t.Error("the leader closed by itself")
		}
	})
	c.run(2 * time.Second)
}
