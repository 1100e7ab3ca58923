package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

func TestPiecesOfASplitInheritWhatWasClosed(t *testing.T) {
	// Pieces also inherit the reader's demand, and may close its stamp anew. Nodes that have restarted know of no demand.
	for _, restart := range []bool{false, true} {
		c := newCluster(t, 1, 3, 3)
		promised, answered := c.leap(100_000), false
		c.read(2, testKey(9), promised, func(result bool) { answered = result })
		c.run(9 * time.Second)
		if restart {
			c.crashAll()
			c.startAll()
			c.settle()
		}
		imports := c.node(2).store.imports
		cuts := []Cut{c.newCut(testKey(3)), c.newCut(testKey(6))}
		c.mustChange(devices, Split{Cuts: cuts, Manual: true})
		for i, id := range []topology.RangeID{devices, cuts[0].ID, cuts[1].ID} {
			if w := c.mustWrite(id, testKey(3*i)); w.Stamp <= promised || c.directory[id].ManualStart != (i > 0) {
				t.Errorf("piece %+v gave stamp %d, with %d closed", c.directory[id], w.Stamp, promised)
			}
		}
		if !answered || c.clock() >= promised {
			t.Errorf("no read was answered ahead of the writes' floors: it was at %d, and the clock is at %d", promised, c.clock())
		}
		c.check()
		if c.node(2).store.imports != imports || !restart && imports != 3 {
			t.Error("the split took a snapshot")
		}
	}
}

func TestANodeThatIsSlowToSplitNeedsNoSnapshot(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.filter = func(_, to topology.NodeID, messages []message) bool {
		return to != 3 || !slices.ContainsFunc(messages, func(m message) bool { return m.rangeID == devices })
	}
	right := c.split(devices, testKey(5))
	c.mustWrite(right, testKey(6))
	c.run(2 * time.Second)
	if c.canRead(3, testKey(6)) {
		t.Error("the unsplit replica answered a fresh read")
	}
	c.filter = nil
	c.check()
	if c.node(3).store.imports != 3 {
		t.Error("the split took a snapshot")
	}
}

// Node 2 holds the split's entry, and never hears that it is committed. With node 1
// it is the majority that has the right piece's data.
func TestAVoterAppliesASplitThatItAcknowledgedBeforeItGivesUpItsReplica(t *testing.T) {
	for name, overtake := range map[string]func(*cluster){
		"snapshot": func(c *cluster) { c.node(1).host.tuning.RetainBytes = 1 },
		"removal":  func(c *cluster) { c.mustChange(devices, Move{From: 2, To: 4}) },
	} {
		c := newCluster(t, 1, 4, 3)
		w := c.mustWrite(devices, testKey(6))
		cut, last := c.newCut(testKey(5)), c.replica(1, devices).log.lastIndex()
		c.node(1).host.StartChange(devices, Split{Cuts: []Cut{cut}}, func(error) {})
		c.await("the split's entry", time.Second, func() bool { return c.replica(2, devices).log.lastIndex() > last })
		c.isolate(2)
		c.run(200 * time.Millisecond)
		c.mustWrite(devices, testKey(1))
		overtake(c)
		c.run(3 * time.Second)
		c.lose = func(_, _ topology.NodeID, m message) bool { return m.rangeID == cut.ID }
		c.restore(2, c.image(2), false)
		c.spreadDirectory()
		clear(c.cut)
		c.run(5 * time.Second)
		if r := c.replica(2, cut.ID); r == nil || !slices.Contains(r.data.(*testRange).records, w.record) {
			t.Fatalf("%s: node 2 lost the right piece\n%s", name, c)
		}
		c.lose = nil
		c.check()
	}
}

func TestARemovalWaitsForItsSplitToBeSaved(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustWrite(devices, testKey(6))
	c.stallStore(2)
	right := c.split(devices, testKey(5))
	c.mustChange(devices, Move{From: 2, To: 4})
	c.run(time.Second)
	c.crash(1)
	c.crash(3)
	c.restore(2, c.image(2), false)
	c.run(time.Second)
	if c.replica(2, right) == nil {
		t.Fatalf("node 2 lost the right piece\n%s", c)
	}
}

func TestAMergedRangeKeepsThePromisesOfItsRightSide(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.mustChange(right, TransferLeader{2})
	promised := c.leap(10_000)
	c.read(3, testKey(6), promised, func(bool) {})
	c.run(3 * 3 * time.Second)
	c.mustChange(devices, Merge{})
	if w := c.mustWrite(devices, testKey(6)); w.Stamp <= promised {
		t.Errorf("stamp %d, after the right side closed %d", w.Stamp, promised)
	}
	c.check()
	if c.replica(2, right) != nil {
		t.Error("the right side is still there")
	}
}

func TestAMergedRangeKeepsTheHigherLastAndOldest(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.mustWrite(right, testKey(6))
	c.run(40 * time.Second)
	oldest, floor := c.node(1).host.LookupID(right).Oldest(), c.clock()+10_000
	c.node(1).host.Propose(Proposal{Range: right, Floor: floor, Command: mustMarshal(record{})}, func(topology.Stamp, []byte, error) {})
	c.mustChange(devices, Merge{})
	if got := c.node(1).host.LookupID(devices).Oldest(); oldest == 0 || got < oldest {
		t.Errorf("oldest is %d, and the right side's was %d", got, oldest)
	}
	if w := c.mustWrite(devices, testKey(6)); w.Stamp <= floor {
		t.Errorf("stamp %d follows one above %d", w.Stamp, floor)
	}
}

func TestAMergeLockedRangeNeitherWritesNorClosesUntilTheAbort(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	c.filter = func(_, _ topology.NodeID, messages []message) bool {
		return !slices.ContainsFunc(messages, func(m message) bool { return m.kind == kindMergeReport && m.term == uint64(rightLocked) })
	}
	var outcome error
	c.node(1).host.StartChange(devices, Merge{}, func(err error) { outcome = err })
	c.await("the lock", time.Second, func() bool { return c.replica(1, right).state.mergeLocked })
	if w := c.finish(c.propose(1, right, testKey(6))); reasonOf(w.err) != Merging {
		t.Errorf("a write gave %v", w.err)
	}
	c.read(1, testKey(6), c.clock(), func(bool) {})
	c.await("the unlock", 700*time.Millisecond, func() bool {
		s := &c.replica(1, right).state
		if s.mergeLocked && s.closed != 0 {
			t.Fatal("the locked range closed a stamp")
		}
		return !s.mergeLocked
	})
	c.await("the abort", time.Second, func() bool { return outcome != nil })
	c.filter = nil
	c.mustWrite(right, testKey(6))
	c.settle()
	c.mustChange(devices, Merge{})
	c.check()
}

func TestAMergedAwayReplicaWaitsForItsLeftNeighbour(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	// Node 3 hears of the right side's lock, and of nothing on the left.
	c.node(1).host.StartChange(devices, Merge{}, func(error) {})
	c.filter = func(_, to topology.NodeID, messages []message) bool {
		return to != 3 || !slices.ContainsFunc(messages, func(m message) bool { return m.rangeID == devices && m.kind == kindRaft })
	}
	c.await("the merge", time.Second, func() bool { return c.replica(1, right) == nil })
	c.split(devices, testKey(3))
	c.spreadDirectory()
	c.run(5 * time.Second)
	if c.replica(3, right) == nil {
		t.Fatal("the right side was dropped")
	}
	c.filter = nil
	c.check()
}

// Node 2 holds a merge, a write to the right side and a split at the old boundary, and
// hears of no commit. With node 1 it is the majority for all three. Then node 1 is lost.
func TestAMergedAwayReplicaStaysWhileItsLeftNeighbourHoldsASplit(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	last := c.replica(1, devices).log.lastIndex()
	c.lose = func(_, to topology.NodeID, m message) bool {
		if m.kind == kindRaft && m.rangeID == devices && to == 2 {
			m.raft.Commit = new(min(m.raft.GetCommit(), last))
			return false
		}
		return to != 1 && m.rangeID != right
	}
	c.mustChange(devices, Merge{})
	c.mustCommit(devices, testKey(6))
	cut := c.newCut(testKey(5))
	c.mustChange(devices, Split{Cuts: []Cut{cut}})
	piece := c.replica(1, cut.ID).state.desc
	c.crash(1)
	c.isolate(2)
	for range 2 {
		c.node(2).host.Observe(piece)
		c.node(3).host.Observe(piece)
		c.run(2 * mergeGrace)
		// No replica of the piece answers, so this asks what its answer would do.
		if c.replica(2, right).endedBy(piece) {
			t.Fatal("news of the piece would delete the right side")
		}
	}
	c.lose = nil
	clear(c.cut)
	c.check()
}

// A snapshot would cost node 3 its history, on which the left side's majority may count.
// After the abort it needs one, since the unlock cannot be committed without it.
func TestAMergeLockedReplicaTakesNoSnapshotUntilItsMergeIsAborted(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	leader, locked := c.replica(1, right), c.replica(3, right)
	c.lose = func(_, _ topology.NodeID, m message) bool { return m.kind == kindMergeReport }
	c.node(1).host.StartChange(devices, Merge{}, func(error) {})
	c.await("the lock", time.Second, func() bool { return locked.state.mergeLocked })
	c.isolate(3)
	leader.writes.administer(&command{kind: commandMergeLock}, nil)
	c.await("one more entry", time.Second, func() bool { return leader.state.index > locked.state.index })
	leader.log.trim(leader.state.index)
	clear(c.cut)
	c.lose = func(from, _ topology.NodeID, m message) bool {
		return m.kind == kindMergeReport || from == 2 && m.rangeID == right && m.kind == kindRaft
	}
	imports := c.node(3).store.imports
	c.await("the abort", time.Second, func() bool { return c.replica(1, devices).state.merge.phase == mergeAborted })
	if c.node(3).store.imports != imports {
		t.Fatal("node 3 took a snapshot during the merge")
	}
	c.await("the unlock", 2*time.Second, func() bool { return !leader.state.mergeLocked })
	c.lose = nil
	c.check()
}

func TestAMergeThatNoStoreHasSavedIsReplayed(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.run(time.Second)
	for _, n := range c.nodes {
		c.stallStore(n.id)
	}
	c.mustWrite(right, testKey(6))
	c.mustChange(devices, Merge{})
	c.mustWrite(devices, testKey(6))
	c.settle()
	for _, n := range c.nodes {
		c.restore(n.id, c.image(n.id), false)
	}
	c.check()
}

func TestASlowDiskDoesNotKeepARangeMergeLocked(t *testing.T) {
	for _, warning := range []time.Duration{0, 3 * time.Second} {
		c := newCluster(t, 1, 3, 3)
		right := c.split(devices, testKey(5))
		c.settle()
		c.keepReading(1, testKey(1), 10*time.Second)
		c.writeSteadily(testKey(1), 10*time.Second)
		c.node(3).diskDelay = 700 * time.Millisecond
		c.run(warning)
		c.node(1).host.StartChange(devices, Merge{}, func(error) {})
		var locked time.Duration
		for range 400 {
			c.run(10 * time.Millisecond)
			if c.replica(1, right) != nil && c.replica(1, right).state.mergeLocked {
				locked += 10 * time.Millisecond
			}
		}
		if locked > 700*time.Millisecond || warning > 0 && locked > 0 {
			t.Errorf("after %v of a slow disk, the range was locked for %v", warning, locked)
		}
	}
}

// Each fault strikes after more and more events, until the change is over
// before the fault comes.
func TestEveryChangeSurvivesAFaultAtEveryStep(t *testing.T) {
	changes := map[string]func(*cluster) Change{
		"split": func(c *cluster) Change { return Split{Cuts: []Cut{c.newCut(testKey(2))}} },
		"merge": func(*cluster) Change { return Merge{} },
		"move":  func(*cluster) Change { return Move{From: 1, To: 4} },
	}
	crash := func(ids ...topology.NodeID) func(*cluster) {
		return func(c *cluster) {
			for _, id := range ids {
				c.crash(id)
				c.after(time.Second, func() { c.start(id) })
			}
		}
	}
	faults := map[string]func(*cluster){
		"leader crashes": crash(1), "follower crashes": crash(2), "all crash": crash(1, 2, 3, 4),
		"leadership moves": func(c *cluster) {
			for _, r := range c.node(1).host.ordered {
				c.node(1).host.StartChange(r.id, TransferLeader{3}, func(error) {})
			}
		},
	}
	for changeName, change := range changes {
		for faultName, fault := range faults {
			t.Run(changeName+"/"+faultName, func(t *testing.T) {
				t.Parallel()
				for step := 0; faultDuringChange(t, step, change, fault); step += 2 + step/30 {
				}
			})
		}
	}
}

func faultDuringChange(t *testing.T, step int, change func(*cluster) Change, fault func(*cluster)) (during bool) {
	c := newCluster(t, uint64(step), 4, 3)
	right := c.split(devices, testKey(5))
	c.mustWrite(devices, testKey(3))
	c.mustWrite(right, testKey(6))
	c.settle()
	during = true
	c.node(1).host.StartChange(devices, change(c), func(error) { during = false })
	until := c.serial + step
	c.await(fmt.Sprint("step ", step), time.Minute, func() bool { return c.serial >= until })
	wasDuring := during
	fault(c)
	for range 30 {
		c.randomWrite()
		c.randomRead()
		c.run(50 * time.Millisecond)
	}
	c.check()
	return wasDuring
}

func TestANewReplicaServesBeforeItHasHistoryAndVotesAfter(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustWrite(devices, testKey(1))
	c.node(4).store.pieces = 600
	done := false
	c.node(1).host.StartChange(devices, Move{From: 1, To: 4}, func(err error) { done = err == nil })
	c.run(200 * time.Millisecond)
	if !c.canRead(4, testKey(1)) {
		t.Fatal("the learner does not answer")
	}
	// 600 pieces of 5 bytes take 2.9 s at the test's pace.
	c.run(2 * time.Second)
	if c.replica(4, devices).role() != topology.Learner {
		t.Fatal("the learner was promoted without its history, or the pull was not paced")
	}
	c.await("the move", 3*time.Second, func() bool { return done })
	c.check()
	if c.leader(devices) != 4 || c.replica(1, devices) != nil || len(c.node(1).saved) != 2 {
		t.Fatalf("node 1 did not pass everything to node 4\n%s", c)
	}
}

// If a replica without its history could send snapshots, every voter could end
// up waiting for history from the others.
func TestOnlyAReplicaWithAllHistorySendsSnapshots(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.node(1).host.tuning.RetainBytes = 1
	c.crash(3)
	c.mustWrite(devices, testKey(1))
	for _, id := range []topology.NodeID{1, 2} {
		c.replica(id, devices).data.(*testRange).missing = 1
		c.node(id).host.tuning.RetainBytes = 1
	}
	c.run(2 * time.Second)
	c.start(3)
	c.run(5 * time.Second)
	if !c.replica(3, devices).complete {
		t.Fatal("the last complete replica was overwritten")
	}
}

func TestASplitWaitsForAMajorityWithAllHistory(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	for _, id := range []topology.NodeID{2, 3} {
		c.loseHistory(id, 2000)
	}
	cut := c.newCut(testKey(2))
	if err := c.changeAt(1, devices, Split{Cuts: []Cut{cut}}); err == nil {
		t.Fatal("the split was made")
	}
	c.await("a second complete voter", time.Minute, func() bool {
		if c.replica(1, cut.ID) != nil && !c.replica(2, devices).complete && !c.replica(3, devices).complete {
			t.Fatal("the split was committed later, with one complete voter")
		}
		return c.replica(2, devices).complete || c.replica(3, devices).complete
	})
	c.check()
}

func TestALeavingVoterStillPullsHistory(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.node(1).host.StartChange(devices, Remove{Node: 2}, func(error) {})
	r := c.replica(2, devices)
	c.await("the request to leave", time.Second, func() bool { return r.state.members.on(2).leaving })
	c.crash(1)
	r.data.(*testRange).missing, r.complete = 3, false
	c.await("its history", 5*time.Second, func() bool { return r.complete || r.condition != running })
	if !r.complete {
		t.Fatal("the voter left before it could be tested")
	}
}

func TestARemovalMeantForALearnerSparesTheVoterThatItBecame(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.node(1).host.StartChange(devices, Move{From: 2, To: 4}, func(error) {})
	c.await("the learner", time.Second, func() bool { return c.replica(1, devices).state.members.on(4) != nil })
	planned := Remove{Node: 4, Generation: c.replica(1, devices).state.desc.Generation}
	c.settle()
	if err := c.changeAt(1, devices, planned); reasonOf(err) != Stale || len(c.directory[devices].Replicas) != 3 {
		t.Fatalf("the removal gave %v, and left %v", err, c.directory[devices].Replicas)
	}
}

func TestALearnerOnADeadNodeIsDropped(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.node(4).store.pieces = 1000
	c.after(time.Second, func() { c.crash(4) })
	if err := c.changeAt(1, devices, Move{From: 2, To: 4}); reasonOf(err) != Busy {
		t.Fatalf("got %v", err)
	}
	c.start(4)
	c.check()
	if c.replica(4, devices) != nil {
		t.Fatal("the learner was not deleted when its node returned")
	}
}

func TestAReplicaWhoseOldPeersHaveAllLeftIsRemovedByTheDirectory(t *testing.T) {
	c := newCluster(t, 1, 6, 3)
	c.crash(3)
	for _, move := range []Move{{3, 6}, {2, 5}, {1, 4}} {
		c.mustChange(devices, move)
	}
	c.start(3)
	c.run(5 * time.Second)
	if c.replica(3, devices) == nil || c.canRead(3, testKey(1)) {
		t.Fatal("the stale replica is gone already, or answers")
	}
	c.spreadDirectory()
	c.run(time.Second)
	if c.replica(3, devices) != nil {
		t.Fatal("the stale replica is still there")
	}
}

func TestAReplicaThatMissedItsRemovalLearnsOfItWhenRead(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.addLearner(devices, 4)
	c.filter = func(_, to topology.NodeID, messages []message) bool { return to != 4 || len(messages) == 0 }
	c.mustChange(devices, Remove{Node: 4})
	c.run(time.Second)
	c.filter = nil
	if c.canRead(4, testKey(1)) || c.node(4).host.Lookup(testKey(1)) != nil {
		t.Fatal("the removed replica answers, or is still offered to readers")
	}
}

func TestAnOldSnapshotCannotReviveARemovedReplica(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	r := c.replica(1, devices)
	offer := message{kind: kindOffer, rangeID: devices, from: r.self, to: r.state.members.on(3).ID, payload: r.state.encode()}
	c.mustChange(devices, Move{From: 3, To: 4})
	c.run(2 * summaryInterval)
	c.restore(3, c.image(3), false)
	c.settle()
	c.node(1).host.frames.send(3, offer)
	c.run(100 * time.Millisecond)
	if len(c.node(3).host.receiver.active) != 0 {
		t.Fatal("the offer was accepted")
	}
}

// The incoming voter has the longest log, so nobody else can win, but it has not
// learned that it may campaign.
func TestAVoterThatMissedItsPromotionIsToldOfIt(t *testing.T) {
	c := newCluster(t, 1, 2, 1)
	c.filter = func(_, to topology.NodeID, messages []message) bool {
		r := c.replica(1, devices)
		return to != 2 || !r.state.members.joint() || !slices.ContainsFunc(messages, func(m message) bool {
			return m.raft.GetType() == raftpb.MsgApp && m.kind == kindRaft || m.raft.GetType() == raftpb.MsgHeartbeat
		})
	}
	c.node(1).host.StartChange(devices, AddVoter{2}, func(error) {})
	c.await("the joint configuration", 5*time.Second, func() bool { return c.replica(1, devices).state.members.joint() })
	c.run(10 * time.Millisecond)
	c.filter = func(from, _ topology.NodeID, messages []message) bool {
		return from != 1 || !slices.ContainsFunc(messages, func(m message) bool { return m.raft.GetType() == raftpb.MsgPreVote })
	}
	c.restore(1, c.image(1), false)
	c.await("node 2 to learn that it votes", 10*time.Second, func() bool { return c.replica(2, devices).role().Votes() })
	c.filter = nil
	c.check()
}

func TestSenselessChangesAreRefused(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.split(devices, testKey(5))
	c.mustChange(devices, Move{From: 3, To: 4})
	for _, test := range []struct {
		change Change
		want   Reason
	}{
		{Split{}, Invalid},
		{Split{Cuts: []Cut{c.newCut(testKey(5))}}, Invalid},
		{Split{Cuts: []Cut{c.newCut(testKey(3)), c.newCut(testKey(2))}}, Invalid},
		{Split{Cuts: []Cut{{Key: testKey(2), ID: topology.MetaRange}}}, Invalid},
		{Split{Generation: 1, Cuts: []Cut{c.newCut(testKey(2))}}, Stale},
		{Merge{}, Invalid},
		{Move{From: 3, To: 2}, Invalid},
		{Move{From: 1, To: 2}, Invalid},
		{Move{From: 1, To: 9}, Busy},
		{AddVoter{2}, Invalid},
		{Remove{Node: 3}, Invalid},
		{Remove{Node: 2, Generation: 1}, Stale},
		{TransferLeader{3}, Invalid},
	} {
		if err := c.changeAt(1, devices, test.change); reasonOf(err) != test.want {
			t.Errorf("%T%+v gave %v", test.change, test.change, err)
		}
	}
	c.mustChange(devices, Remove{Node: 2})
	c.mustChange(devices, Remove{Node: 1})
	if err := c.changeAt(4, devices, Remove{Node: 4}); reasonOf(err) != Invalid {
		t.Errorf("removing the last voter gave %v", err)
	}
	c.check()
}

// addLearner gives a node a replica that serves reads, and never has the history to vote.
func (c *cluster) addLearner(id topology.RangeID, node topology.NodeID) {
	c.t.Helper()
	c.node(node).store.pieces = 1 << 30
	c.node(c.leader(id)).host.StartChange(id, AddVoter{node}, func(error) {})
	c.await("the learner", 5*time.Second, func() bool { return c.node(node).host.LookupID(id) != nil && c.replica(node, id).leader != 0 })
}

// addReadReplica is the change with which earlier versions spread reads.
type addReadReplica topology.NodeID

func (a addReadReplica) plan(h *Host, r *replica) (plan, *Refusal) {
	added, refusal := r.newLearner(topology.NodeID(a))
	added.Role = topology.ReadReplica
	return plan{command: r.membersCommand(append(slices.Clone(r.state.members), added))}, refusal
}

func TestAReadReplicaOfAnEarlierVersionIsRemoved(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	before := c.replica(1, devices).state.desc.Generation
	c.mustChange(devices, addReadReplica(4))
	c.mustWrite(devices, testKey(1))
	c.check()
	if c.replica(4, devices) != nil || c.directory[devices].Generation != before+2 || len(c.directory[devices].Replicas) != 3 {
		t.Fatalf("the range is %+v", c.directory[devices])
	}
}
