package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

func (c *cluster) mustServeWithin(limit time.Duration) {
	c.t.Helper()
	c.await("a leader", limit, func() bool { return c.leader(devices) != 0 })
	c.mustWrite(devices, testKey(1))
}

// mustWait expects every node that is up to name the same wait within 2 s of a write, and to go on refusing.
func (c *cluster) mustWait(want Wait) {
	c.t.Helper()
	for range 2 {
		c.propose(want.Suspects[0], devices, testKey(1))
		for _, n := range c.nodes {
			if n.host == nil || c.replica(n.id, devices) == nil {
				continue
			}
			names := func(got *Wait) bool { return got != nil && reflect.DeepEqual(*got, want) }
			c.await("the wait to be named", 2*time.Second, func() bool {
				c.propose(n.id, devices, testKey(1))
				c.run(50 * time.Millisecond)
				local := n.host.LookupID(devices)
				return local != nil && names(local.Wait()) && local.Stranded() && names(c.replica(n.id, devices).status().Wait)
			})
			refusal, _ := errors.AsType[*Refusal](c.finish(c.propose(n.id, devices, testKey(1))).err)
			if refusal == nil || refusal.Reason != NotLeader && !names(refusal.Wait) || c.canRead(n.id, testKey(1)) {
				c.t.Fatalf("node %d answers a read, or refuses a write with %+v", n.id, refusal)
			}
		}
		c.run(3 * time.Second)
		c.mustStayLeaderless(time.Minute)
	}
}

// shareMemory restarts the nodes, in turn, with shared memory that only reboot clears.
func (c *cluster) shareMemory() {
	for _, n := range c.nodes {
		c.crash(n.id)
		n.shared = make(fixedMemory, 1024)
		c.start(n.id)
		c.settle()
		c.run(time.Second)
	}
}

func (c *cluster) reboot(id topology.NodeID) {
	if c.crash(id); c.node(id).shared != nil {
		clear(c.node(id).shared.Bytes())
	}
	c.start(id)
}

func TestARestartOfProcessesAloneCostsNothing(t *testing.T) {
	inBothVersions(t, 1, 3, 3, func(c *cluster) {
		c.shareMemory()
		for _, n := range c.nodes {
			c.kill(n.id)
		}
		c.start(1)
		c.start(2)
		c.mustServeWithin(1500 * time.Millisecond)
		c.start(3)
		c.check()
	})
}

func TestARestartOfItsProcessClearsNoSuspect(t *testing.T) {
	inBothVersions(t, 1, 3, 3, func(c *cluster) {
		c.shareMemory()
		c.crash(3)
		c.reboot(2)
		c.run(20 * time.Second)
		c.kill(2)
		c.start(2)
		c.mustWait(Wait{Missing: []topology.NodeID{3}, Suspects: []topology.NodeID{2}})
		c.start(3)
		c.mustServeWithin(time.Second)
		c.check()
	})
}

func TestAfterAPowerCutARangeServesOnceItsLastVoterIsBack(t *testing.T) {
	inBothVersions(t, 1, 3, 3, func(c *cluster) {
		c.crashAll()
		c.startAll()
		c.mustServeWithin(500 * time.Millisecond)
		c.crashAll()
		c.start(1)
		c.start(2)
		c.mustWait(Wait{Missing: []topology.NodeID{3}, Suspects: []topology.NodeID{1, 2}})
		c.start(3)
		c.mustServeWithin(500 * time.Millisecond)
		c.check()
	})
}

func TestAVouchEndsAWaitOnlyForThePresentLife(t *testing.T) {
	inBothVersions(t, 1, 3, 3, func(c *cluster) {
		c.mustWrite(devices, testKey(1))
		ended := c.node(1).Current()
		c.crashAll()
		c.start(1)
		c.start(2)
		c.node(1).host.StartVouch(ended, func(taken bool) {
			if taken {
				t.Error("a vouch for an earlier life was taken")
			}
		})
		c.vouch(2)
		c.run(time.Second)
		c.mustWait(Wait{Missing: []topology.NodeID{3}, Suspects: []topology.NodeID{1}})
		c.vouch(1)
		c.run(time.Second)
		c.mustServeWithin(0)
		c.node(2).Renew("")
		c.run(time.Second)
		c.mustWait(Wait{Missing: []topology.NodeID{3}, Suspects: []topology.NodeID{2}})
		c.start(3)
		c.check()
	})
}

func TestAVouchOutlastsItsProcessAndNotItsMachine(t *testing.T) {
	inBothVersions(t, 1, 3, 3, func(c *cluster) {
		c.mustWrite(devices, testKey(1))
		c.crashAll()
		c.start(1)
		c.start(2)
		c.vouch(1)
		c.run(time.Second)
		c.crash(1)
		c.start(1)
		c.vouch(2)
		c.run(time.Second)
		c.mustWait(Wait{Missing: []topology.NodeID{3}, Suspects: []topology.NodeID{1}})
		c.kill(2)
		c.start(2)
		c.run(time.Second)
		c.mustWait(Wait{Missing: []topology.NodeID{3}, Suspects: []topology.NodeID{1}})
		c.vouch(1)
		c.run(time.Second)
		c.mustServeWithin(0)
		c.start(3)
		c.check()
	})
}

func TestMachinesThatRebootInTurnCostNoWait(t *testing.T) {
	inBothVersions(t, 1, 3, 3, func(c *cluster) {
		c.split(devices, testKey(5))
		for i := range 9 {
			n := c.nodes[i%3]
			c.crash(n.id)
			c.mustServeWithin(5 * time.Second)
			c.start(n.id)
			c.await("the node to be cleared", 2*time.Second, func() bool {
				return n.host.identity.verified && !slices.ContainsFunc(n.host.ordered, func(r *replica) bool { return r.status().Suspect })
			})
		}
		c.check()
	})
}

func TestAnyFourOfFiveVotersServe(t *testing.T) {
	inBothVersions(t, 1, 5, 5, func(c *cluster) {
		c.crashAll()
		for id := range topology.NodeID(3) {
			c.start(id + 1)
		}
		c.mustWait(Wait{Missing: []topology.NodeID{4, 5}, Suspects: []topology.NodeID{1, 2, 3}})
		c.start(4)
		c.mustServeWithin(2 * time.Second)
		c.run(time.Second)
		c.crash(c.leader(devices)%4 + 1)
		c.mustWrite(devices, testKey(1))
	})
}

func TestARangeThatHasRemovedASilentVoterOutlastsAPowerCut(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.crash(3)
	c.mustChange(devices, Remove{Node: 3})
	c.crashAll()
	c.start(1)
	c.start(2)
	c.mustServeWithin(1500 * time.Millisecond)
}

func TestFinalizingRecordsEveryLifeAndMakesNobodySuspect(t *testing.T) {
	c := foundCluster(t, 1, 3, 3, true)
	c.filter = func(from, _ topology.NodeID, _ []message) bool {
		if h := c.node(from).host; h != nil && c.unfinalized && h.frames.scratch[0] != oldFrameVersion {
			t.Fatal("release 0.5.0 cannot read a frame")
		}
		return true
	}
	c.reboot(2)
	c.check()
	if s := &c.replica(2, devices).state; s.encode()[0] != lifelessStateVersion {
		t.Fatal("release 0.5.0 cannot read a state")
	}
	// One node's word spreads, and a voter that is down holds up nothing.
	c.crash(3)
	c.unfinalized = false
	c.node(2).host.Finalize()
	for end := c.now + 5*time.Second; c.now < end; c.run(10 * time.Millisecond) {
		if c.replica(1, devices).isSuspect() || c.replica(2, devices).isSuspect() {
			t.Fatal("a voter has become suspect")
		}
	}
	c.mustWrite(devices, testKey(1))
	c.start(3)
	c.run(2 * time.Second)
	right := c.split(devices, testKey(5))
	c.check()
	for _, n := range c.nodes {
		if got := c.replica(1, right).state.members.on(n.id).life; got != n.Current() {
			t.Errorf("a piece has life %d for node %d", got, n.id)
		}
	}
}

// Node 2 acknowledges a write while it is suspect. It is then cleared with the help of node 3, which never gets the write.
func TestAnAcknowledgementCountsOnceItsSenderIsCleared(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	leader := c.replica(1, devices)
	c.lose = func(from, _ topology.NodeID, m message) bool { return from == 3 && m.kind == kindRaft }
	c.reboot(2)
	c.await("the new life to be proposed", 2*time.Second, func() bool { return leader.leading.livesAt > leader.state.index })
	c.run(100 * time.Millisecond)
	c.lose = func(from, to topology.NodeID, m message) bool {
		return m.kind == kindRaft && (from == 3 || to == 3 && len(m.raft.GetEntries()) > 0)
	}
	w := c.propose(1, devices, testKey(1))
	if c.run(200 * time.Millisecond); w.over || leader.leading.onMajority < leader.log.lastIndex() {
		t.Fatalf("the write has ended with %v, or node 2 has not acknowledged it", w.err)
	}
	c.crash(3)
	leader.step(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(leader.state.members.on(3).ID)), Term: new(leader.log.term), Index: new(leader.leading.livesAt),
	}, false)
	if !c.finish(w).applied {
		t.Errorf("the write has ended with %v", w.err)
	}
}

func TestASuspectHearsOfItsClearingWithoutALeader(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.lose = func(_, to topology.NodeID, m message) bool {
		if to == 2 && m.kind == kindRaft && fromLeader(m.raft) {
			m.raft.Commit = new(uint64(0))
		}
		return false
	}
	c.reboot(2)
	c.run(2 * time.Second)
	if !c.replica(2, devices).isSuspect() {
		t.Fatal("node 2 has heard of the commit")
	}
	c.crash(1)
	c.lose = nil
	c.mustServeWithin(6 * time.Second)
}

func TestACutOfPowerBesideAnOldDiskNeedsNoOperator(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	old := c.image(2)
	c.mustWrite(c.split(devices, testKey(5)), testKey(5))
	c.crashAll()
	c.restore(2, old, true)
	c.start(1)
	c.start(3)
	c.check()
}

// Node 1 knows that it was removed, and then its files are copied.
func TestARemovedVoterCountsForNothingInANewEpoch(t *testing.T) {
	c := newCluster(t, 1, 6, 3)
	c.crash(3)
	old := c.image(2)
	c.moveAway(devices)
	c.mustChange(devices, Move{From: 1, To: 6})
	c.mustWrite(devices, testKey(1))
	c.run(time.Second)
	c.crashAll()
	c.restore(2, old, false)
	c.restore(1, c.image(1), true)
	c.run(time.Millisecond)
	c.node(1).host.liveness.peer(2).seen = syncPoint{}
	c.start(3)
	c.mustStayLeaderless(time.Minute)
}

func TestAVoterWhoseStoreIsEmptyHelpsToEndAWait(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustCommitUnheard(1)
	r := c.replica(1, devices)
	r.log.trim(r.log.lastIndex())
	r.host.disk.logs[devices].needed = logPlace{}
	c.isolate(1)
	for range 2 {
		c.run(2 * summaryInterval)
		r.host.disk.log.EndSegment()
		r.host.disk.recordSummary()
	}
	c.run(time.Second)
	c.crashAll()
	clear(c.cut)
	clear(c.node(1).saved)
	c.startAll()
	c.mustServeWithin(5 * time.Second)
}

// A voter that is rolled back to its first snapshot must not pass for one of a range with no lives.
func TestANewMemberIsSuspectUntilItsLifeIsRecorded(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.vouch(4)
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 4 && len(m.raft.GetEntries()) > 0 }
	leader := c.replica(1, devices)
	term, livesAt := leader.log.term, &leader.leading.livesAt
	*livesAt = ^uint64(0)
	leader.host.StartChange(devices, AddVoter{4}, func(error) {})
	c.run(10 * time.Second)
	if r := c.replica(4, devices); !r.isSuspect() || leader.state.members.on(4).Role != topology.Learner {
		t.Fatalf("it is trusted, or has been promoted\n%s", c)
	}
	*livesAt, c.lose = 0, nil
	if c.check(); c.replica(4, devices).isSuspect() || leader.log.term != term {
		t.Errorf("it is still suspect, or an earlier vouch has cost an election\n%s", c)
	}
}

// By its own members, node 2 could go on with nodes 1 and 3.
func TestASuspectThatIsBehindHearsThatARangeWaitsForIt(t *testing.T) {
	inBothVersions(t, 1, 4, 3, func(c *cluster) {
		c.crash(2)
		c.mustChange(devices, Move{From: 3, To: 4})
		c.crash(4)
		c.run(5 * time.Second)
		c.start(2)
		c.propose(1, devices, testKey(1))
		c.await("node 2 to hear", 3*time.Second, func() bool { return slices.Equal(c.node(2).host.Awaited(), []topology.NodeID{4}) })
		c.vouch(2)
		c.run(2 * time.Second)
		if c.mustServeWithin(time.Second); len(c.node(2).host.Awaited()) > 0 {
			c.t.Error("it still says that it is awaited")
		}
	})
}

func TestAVouchReachesAVoterThatTakesItselfForALearner(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.lose = func(_, to topology.NodeID, m message) bool {
		return to == 4 && (m.kind == kindNews || slices.ContainsFunc(m.raft.GetEntries(), func(e *raftpb.Entry) bool { return kindOf(e) == commandMembers }))
	}
	c.mustChange(devices, Move{From: 3, To: 4})
	c.crashAll()
	c.lose = nil
	c.start(1)
	c.start(4)
	c.vouch(1, 4)
	if c.run(time.Millisecond); c.replica(4, devices).role().Votes() {
		t.Fatal("node 4 knows that it votes")
	}
	c.mustServeWithin(5 * time.Second)
}

func TestOnlyAVoterThatHasNotGivenItsReplicaUpCountsAsForgetful(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	removed := c.replica(3, devices).self
	c.mustChange(devices, Move{From: 3, To: 4})
	c.settle()
	c.await("the replica to go", time.Second, func() bool { return c.replica(3, devices) == nil })
	for id, want := range map[topology.ReplicaID]bool{removed: false, removed + 10: true} {
		var got []bool
		c.lose = func(from, _ topology.NodeID, m message) bool {
			if from == 3 && m.kind == kindAbsent && m.from == id {
				got = append(got, m.suspect)
			}
			return false
		}
		c.node(3).host.handle(&message{kind: kindMark, node: 1, rangeID: devices, to: id})
		if c.run(tickInterval); !slices.Equal(got, []bool{want}) {
			t.Errorf("asked as replica %d, it says %v, want %t", id, got, want)
		}
	}
}

func TestASuspectCandidateGetsNoSecondVoteInATerm(t *testing.T) {
	for _, fromSuspect := range []bool{false, true} {
		c := newCluster(t, 1, 3, 3)
		voter, votes := c.replica(2, devices), 0
		c.lose = func(from, _ topology.NodeID, m message) bool {
			if from == 2 && m.raft.GetType() == raftpb.MsgVoteResp && !m.raft.GetReject() {
				votes++
			}
			return true
		}
		candidate, end, term := voter.state.members.on(3).ID, voter.log.end(), voter.log.term+1
		for range 2 {
			voter.handleRaft(&message{kind: kindRaft, node: 3, from: candidate, suspect: fromSuspect, raft: &raftpb.Message{
				Type: raftpb.MsgVote.Enum(), From: new(uint64(candidate)), Term: &term, LogTerm: &end.term, Index: &end.index,
			}})
			c.run(10 * time.Millisecond)
		}
		if want := map[bool]int{false: 2, true: 1}[fromSuspect]; votes != want {
			t.Errorf("a candidate that is suspect (%t) got %d votes, want %d", fromSuspect, votes, want)
		}
	}
}

// The voter is cleared by another leader while its answer waits for the disk.
func TestNoAnswerOfASuspectPassesForATrustedOne(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	voter := c.replica(2, devices)
	for answer, outdated := range map[*raftpb.Message]bool{
		{Type: raftpb.MsgVoteResp.Enum(), Term: new(voter.state.term)}:     true,
		{Type: raftpb.MsgVoteResp.Enum(), Term: new(voter.state.term + 1)}: false,
		{Type: raftpb.MsgAppResp.Enum(), Term: new(voter.state.term - 1)}:  true,
		{Type: raftpb.MsgAppResp.Enum(), Term: new(voter.state.term)}:      false,
	} {
		answer.To = new(uint64(voter.state.members.on(3).ID))
		p := voter.host.liveness.peer(3)
		before := len(p.outbox)
		if voter.deliver(answer); (len(p.outbox) == before) != outdated {
			t.Errorf("%v of term %d is sent: %t", answer.GetType(), answer.GetTerm(), outdated)
		}
	}
}

// One voter may forget between any two quorums, and is then suspect in the second.
func TestTwoQuorumsShareAVoterThatHasNotForgotten(t *testing.T) {
	v, in, out := topology.Voter, topology.IncomingVoter, topology.OutgoingVoter
	for _, roles := range [][2][]topology.Role{
		{{v, v}, {v, v}}, {{v, v, v}, {v, v, v}}, {{v, v, v, v}, {v, v, v, v}}, {{v, v, v, v, v}, {v, v, v, v, v}},
		{{v, v, v, topology.Learner}, {v, v, out, in}}, {{v, v, out, in}, {v, v, topology.Learner, v}}, {{v, v, out}, {v, v, topology.Learner}},
	} {
		first, second := allQuorums(roles[0]), allQuorums(roles[1])
		for _, a := range first {
			for _, b := range second {
				for forgetful := range a {
					shared := b[forgetful] == trusted
					for i := range a {
						shared = shared || i != forgetful && a[i] != absent && b[i] != absent
					}
					if !shared {
						t.Fatalf("among %v, %v and %v share only member %d", roles, a, b, forgetful)
					}
				}
			}
		}
	}
}

func allQuorums(roles []topology.Role) (quorums [][]standing) {
	ms := make(members, len(roles))
	for i, role := range roles {
		ms[i].ID, ms[i].Role = topology.ReplicaID(i), role
	}
	var fill func([]standing)
	fill = func(chosen []standing) {
		if len(chosen) < len(ms) {
			for next := range trusted + 1 {
				fill(append(slices.Clip(chosen), next))
			}
		} else if ms.quorum(func(m *member) standing { return chosen[m.ID] }) {
			quorums = append(quorums, chosen)
		}
	}
	fill(nil)
	return quorums
}

func TestRaftsWarningsAreLoggedAtALimitedRate(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	var logged bytes.Buffer
	r := c.replica(1, devices)
	r.host.logger = slog.New(slog.NewTextHandler(&logged, nil))
	for range 2 {
		for range 5 {
			raftLogger{r.host, r.id}.Warningf("%x is unpromotable", 1)
		}
		c.run(raftWarningInterval + time.Second)
	}
	if text := logged.String(); strings.Count(text, "unpromotable") != 2 || !strings.Contains(text, "skipped_since_last=4") {
		t.Errorf("the log has %s", text)
	}
}
