package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func (c *cluster) elections() (total uint64) {
	for _, n := range c.nodes {
		if n.host != nil {
			total += n.host.elections
		}
	}
	return total
}

func TestReadersBarelyNoticeALeadersFailure(t *testing.T) {
	faults := map[string]func(*cluster){
		"power cut": func(c *cluster) { c.crash(1) },
		"pause":     func(c *cluster) { c.node(1).pausedUntil = c.now + 5*time.Second },
		"cut off":   func(c *cluster) { c.isolate(1) },
		"deaf": func(c *cluster) {
			c.cut[[2]topology.NodeID{2, 1}], c.cut[[2]topology.NodeID{3, 1}] = true, true
		},
	}
	for name, fault := range faults {
		var worst, slowest time.Duration
		for seed := range uint64(30) {
			c := newCluster(t, seed, 3, 3)
			c.canRead(2, testKey(1))
			longest := c.keepReading(topology.NodeID(2+seed%2), testKey(1), 2*time.Second)
			// The range has only just begun to close ahead, or has settled on its lead.
			c.run([]time.Duration{300, 1300, 1300}[seed%3]*time.Millisecond + c.upTo(tickInterval))
			fault(c)
			started := c.now
			c.await("a new leader", time.Second, func() bool { return c.leader(devices) > 1 })
			slowest = max(slowest, c.now-started)
			c.mustWrite(devices, testKey(1))
			c.run(time.Second)
			worst = max(worst, *longest)
		}
		t.Logf("%s: failover took at most %v, and a reader waited at most %v", name, slowest, worst)
		// A leader that cannot hear first has to notice that itself.
		if slowest > 145*time.Millisecond && name != "deaf" || worst > 110*time.Millisecond {
			t.Errorf("%s: too slow", name)
		}
	}
}

func TestABrokenConnectionFailsOverAtOnce(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.crash(1)
	c.node(2).host.Disconnected(1)
	c.node(3).host.Disconnected(1)
	c.await("a new leader", 10*time.Millisecond, func() bool { return c.leader(devices) != 0 })
}

func TestAnIdleRangeFailsOverForItsFirstRead(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.run(5 * time.Second)
	c.crash(1)
	longest := c.keepReading(2, testKey(1), time.Millisecond)
	c.run(2 * time.Second)
	if *longest > 300*time.Millisecond {
		t.Fatalf("the reader waited %v", *longest)
	}
}

func TestOneFollowersTroubleDeposesNobody(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.keepReading(2, testKey(1), 5*time.Second)
	before := c.elections()
	c.node(3).pausedUntil = c.now + 700*time.Millisecond
	c.run(2 * time.Second)
	c.cut[[2]topology.NodeID{1, 3}] = true
	c.run(2 * time.Second)
	if c.elections() != before {
		t.Fatalf("%d elections", c.elections()-before)
	}
}

func TestWritersAloneTolerateALongerSilence(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	before := c.elections()
	for range 20 {
		c.mustWrite(devices, testKey(1))
		c.node(1).pausedUntil = c.now + 300*time.Millisecond
		c.run(400 * time.Millisecond)
	}
	if c.elections() != before {
		t.Errorf("%d elections", c.elections()-before)
	}
	c.crash(1)
	c.await("a new leader", 500*time.Millisecond, func() bool { return c.leader(devices) != 0 })
}

func TestRepeatedStallsDoNotBecomeAnElectionStorm(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.keepReading(2, testKey(1), 20*time.Second)
	before := c.elections()
	for range 100 {
		c.node(c.awaitLeader(devices)).pausedUntil = c.now + 120*time.Millisecond
		c.run(200 * time.Millisecond)
	}
	t.Logf("100 stalls caused %d elections in 3 ranges", c.elections()-before)
	if c.elections()-before > 30 {
		t.Fatal("too many")
	}
	c.check()
}

// Between a deposed leader's last message and its next flush, a tick can still start
// or cancel a transfer. Raft, by then a follower, forwards that to the new leader.
func TestAForwardedTransferDoesNotBlockTheLeader(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.filter = func(_, _ topology.NodeID, messages []message) bool {
		return !slices.ContainsFunc(messages, func(m message) bool { return m.raft.GetType() == raftpb.MsgTimeoutNow })
	}
	deposed := c.replica(3, devices)
	deposed.raft.TransferLeader(uint64(deposed.self))
	deposed.markDirty()
	c.run(100 * time.Millisecond)
	c.crash(3)
	c.mustWrite(devices, testKey(1))
}

func TestALeaderThatIsForgottenAndHeardInOneStepIsKnownAgain(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.addLearner(devices, 4)
	host, r := c.node(4).host, c.replica(4, devices)
	host.post(func() {
		r.election.dropLeader()
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), Term: new(r.log.term)})
	})
	c.run(time.Second)
	if !c.canRead(4, testKey(1)) {
		t.Fatalf("the learner takes node %d for its leader", r.leader)
	}
}

func TestLeadershipLeavesASlowNode(t *testing.T) {
	for name, slow := range map[string]func(*testNode){
		"disk":    func(n *testNode) { n.diskDelay = 500 * time.Millisecond },
		"network": func(n *testNode) { n.networkDelay = 50 * time.Millisecond },
	} {
		c := newCluster(t, 1, 3, 3)
		c.canRead(2, testKey(1))
		longest := c.keepReading(2, testKey(1), 12*time.Second)
		c.writeSteadily(testKey(1), 12*time.Second)
		c.run(time.Second)
		slow(c.node(1))
		c.await("leadership to leave", 2*time.Second, func() bool { return c.leader(devices) > 1 })
		if err := c.changeAt(c.leader(devices), devices, TransferLeader{1}); reasonOf(err) != Busy {
			t.Errorf("%s: a transfer back gave %v", name, err)
		}
		t.Logf("slow %s: a reader waited at most %v meanwhile", name, *longest)
		*longest = 0
		c.run(5 * time.Second)
		if *longest > 0 || c.leader(devices) == 1 {
			t.Errorf("%s: readers still wait %v", name, *longest)
		}
	}
}

func TestAnElectionOnSlowDisksTakesOneTerm(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Second} {
		c := newCluster(t, 1, 3, 3)
		c.startLead(2, testKey(1))
		term := c.replica(2, devices).log.term
		c.delayDisks(delay)
		c.crash(1)
		c.await("a new leader", 5*delay, func() bool { return c.leader(devices) != 0 })
		if terms := c.replica(2, devices).log.term - term; terms != 1 {
			t.Errorf("with syncs of %v it took %d terms", delay, terms)
		}
	}
}

func TestFollowersReplaceAFarLeaderOnce(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.canRead(2, testKey(1))
	c.keepReading(2, testKey(1), 12*time.Second)
	c.run(3 * time.Second)
	for range 100 {
		c.node(1).networkDelay += 500 * time.Microsecond
		c.run(200 * time.Microsecond)
	}
	c.await("leadership to leave", 200*time.Millisecond, func() bool { return c.leader(devices) > 1 })
	c.run(2 * time.Second)
	before := c.elections()
	for _, n := range c.nodes {
		n.networkDelay = 50 * time.Millisecond
	}
	c.run(2 * time.Second)
	settled := c.elections()
	c.run(5 * time.Second)
	if c.elections() != settled {
		t.Fatalf("with every node far from the others, %d elections were followed by %d more", settled-before, c.elections()-settled)
	}
}

// Node 1 still takes itself for the leader. Of its old followers one is dead, and the
// other's node answers but has a new replica. The range needs node 1's vote.
func TestADeposedLeaderThatNobodyToldStillVotes(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.filter = func(from, to topology.NodeID, messages []message) bool {
		return from != 1 && to != 1 || len(messages) == 0
	}
	c.node(2).host.Disconnected(1)
	c.node(3).host.Disconnected(1)
	c.await("a new leader", time.Second, func() bool { return c.leader(devices) > 1 })
	c.mustChange(devices, TransferLeader{2})
	c.mustChange(devices, Move{From: 3, To: 4})
	c.addLearner(devices, 3)
	c.crash(2)
	c.filter = nil
	c.await("node 4 to lead", 10*time.Second, func() bool { return c.leader(devices) == 4 })
}

// Node 3 takes one heartbeat from node 4, a leader that its own members lack. Node 4 then
// comes back from an old copy, so that it is alive as a node and has no such replica.
func TestAVoterThatCannotCheckItsLeaderGrantsPreVotes(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	// A shared range keeps node 4 from being suspected later.
	c.mustChange(topology.GlobalRange, AddVoter{4})
	old, stale := c.image(4), c.replica(3, devices)
	c.isolate(3)
	c.mustChange(devices, Move{From: 1, To: 4})
	// A peer that is suspected already is not suspected again when it restarts. And after
	// many campaigns, node 3's next is far enough off.
	c.run(2 * idleSilenceTimeout)
	c.await("a campaign", 3*time.Second, func() bool { return stale.election.campaignedAt == c.now })
	delete(c.cut, [2]topology.NodeID{4, 3})
	c.replica(4, devices).heartbeat()
	c.await("node 3 to follow node 4", time.Second, func() bool { return stale.leader == 4 })
	c.restore(4, old, true)
	delete(c.cut, [2]topology.NodeID{3, 4})
	c.await("node 3 to trust node 4", time.Second, func() bool { return c.node(3).host.liveness.live(4) && stale.leader == 4 })
	clear(c.cut)
	c.await("node 2 to lead", 5*time.Second, func() bool { return c.leader(devices) == 2 })
	c.check()
}

func TestWithoutAMajorityARangeRefuses(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.canRead(1, testKey(1))
	c.crash(2)
	c.crash(3)
	if w := c.finish(c.propose(1, devices, testKey(1))); !sqlstate.Is(w.err, sqlstate.OutcomeUnknown) {
		t.Errorf("a write that was already in the log gave %v", w.err)
	}
	for range 3 {
		if w := c.finish(c.propose(1, devices, testKey(1))); reasonOf(w.err) != NoMajority || !sqlstate.Is(w.err, sqlstate.Unavailable) {
			t.Errorf("a later write gave %v", w.err)
		}
		if c.canRead(1, testKey(1)) {
			t.Error("a fresh read was answered")
		}
	}
	c.start(2)
	c.vouch(2)
	c.run(1500 * time.Millisecond)
	c.mustWrite(devices, testKey(1))
	c.check()
}

func TestHandoverAndCloseLeaveNothingToReplay(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.startLead(2, testKey(1))
	longest := c.keepReading(2, testKey(1), time.Second)
	last := c.mustWrite(devices, testKey(1))
	host, steps := c.node(1).host, 0
	host.StartHandover(func(error) {
		steps++
		host.StartClose(func(error) { steps++ })
	})
	c.await("the shutdown", 500*time.Millisecond, func() bool { return steps == 2 })
	if saved := c.node(1).saved[devices].records; len(saved) != 1 || saved[0] != last.record {
		t.Errorf("the store holds %v", saved)
	}
	if w := c.finish(c.propose(1, devices, testKey(1))); reasonOf(w.err) != Stopped {
		t.Errorf("a write after Close gave %v", w.err)
	}
	c.run(time.Second)
	if *longest > 0 || c.leader(topology.MetaRange) <= 1 {
		t.Errorf("a reader waited %v, and node %d leads the meta range", *longest, c.leader(topology.MetaRange))
	}
}

// Node 1 has committed a change of members, and has not released it. It is
// deposed by a candidate that is then lost, and only it can be elected.
func TestADeposedLeaderWithAnUnreleasedChangeCanBeElectedAgain(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustChange(topology.GlobalRange, AddVoter{4})
	r := c.replica(1, devices)
	c.node(1).host.post(func() {
		r.leading.unreleased = []inFlight{{first: r.log.lastIndex() + 1, last: math.MaxUint64, floor: never, pinned: never}}
	})
	c.isolate(3)
	c.node(1).host.StartChange(devices, AddVoter{4}, func(error) {})
	c.await("the change to commit", time.Second, func() bool { return r.raft.BasicStatus().GetCommit() > r.released })
	c.crash(2)
	c.node(1).host.post(func() {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgVote.Enum(), From: new(uint64(2)), Term: new(r.log.term + 1)})
	})
	c.await("node 1 to be deposed", time.Second, func() bool { return r.leading == nil })
	clear(c.cut)
	c.awaitLeader(devices)
	c.mustWrite(devices, testKey(1))
}
