package replica

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/wal"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) openAnchors(n *testNode) Anchors {
	if n.anchorDisk == nil {
		return Anchors{Last: n.lastNote}
	}
	note, err := wal.ReadAnchor(n.anchorDisk, "/anchor")
	c.must(err)
	anchor, err := wal.OpenAnchor(n.anchorDisk, "/anchor", true)
	c.must(err)
	return Anchors{Found: [][]byte{note}, Kept: []Anchor{anchor}}
}

func (c *cluster) crashAll() {
	for _, n := range c.nodes {
		c.crash(n.id)
	}
	// The last frames must not reach the next runs.
	c.run(time.Second)
}

func (c *cluster) startAll() {
	for _, n := range c.nodes {
		c.start(n.id)
	}
}

func newAnchoredCluster(t *testing.T, seed uint64, nodes, voters int) *cluster {
	c := newCluster(t, seed, nodes, voters)
	c.crashAll()
	for _, n := range c.nodes {
		n.anchorDisk = vfs.NewCrashableMem()
	}
	c.startAll()
	c.settle()
	return c
}

func (c *cluster) holds(node topology.NodeID, w *writeResult) bool {
	r := c.replica(node, devices)
	return r != nil && slices.Contains(r.data.(*testRange).records, w.record)
}

func (c *cluster) mustStayLeaderless(duration time.Duration) {
	c.t.Helper()
	if c.reaches(duration, func() bool { return c.leader(devices) != 0 }) {
		c.t.Fatalf("node %d became leader\n%s", c.leader(devices), c)
	}
}

// editNewestSegment rewrites the newest log file of a node that is down. edit is also told where the write lies.
func (c *cluster) editNewestSegment(id topology.NodeID, w *writeResult, edit func(data []byte, at int) []byte) {
	disk := c.node(id).fs
	names, err := disk.List("/log")
	c.must(err)
	path := "/log/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	file, err := disk.Open(path)
	c.must(err)
	data, err := io.ReadAll(file)
	c.must(err)
	unstamped := w.record
	unstamped.Stamp = 0
	at := bytes.LastIndex(data, mustMarshal(unstamped))
	if at < 0 {
		c.t.Fatalf("the write is not in %s", path)
	}
	file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	c.must(err)
	_, err = file.Write(edit(data, at))
	c.must(err)
}

// writeWithout3 has nodes 1 and 2 acknowledge writes that node 3 lacks, and crashes all. It returns node 2's disk from before them.
func (c *cluster) writeWithout3(writes int) (old testDisk, last *writeResult) {
	if c.leader(devices) != 1 {
		c.mustChange(devices, TransferLeader{1})
	}
	c.mustWrite(devices, testKey(1))
	c.settle()
	c.crash(3)
	c.run(time.Second)
	old = c.image(2)
	for range writes {
		last = c.mustWrite(devices, testKey(2))
	}
	c.crashAll()
	return old, last
}

func TestAnAnchorExposesALogThatLostItsEnd(t *testing.T) {
	for name, edit := range map[string]func([]byte, int) []byte{
		"one bit":     func(data []byte, at int) []byte { data[at] ^= 1; return data },
		"cut short":   func(data []byte, at int) []byte { return data[:at] },
		"zeros":       func(data []byte, at int) []byte { clear(data[at:]); return data },
		"rolled back": nil,
	} {
		for _, trusted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", trusted), func(t *testing.T) {
				c := newAnchoredCluster(t, 1, 3, 3)
				old, w := c.writeWithout3(1)
				if edit == nil {
					c.node(2).testDisk = old
				} else {
					c.editNewestSegment(2, w, edit)
				}
				c.node(2).trustFiles = trusted
				c.start(2)
				c.start(3)
				c.mustStayLeaderless(time.Minute)
				c.restore(2, c.image(2), false)
				c.mustStayLeaderless(time.Minute)
				c.start(1)
				c.check()
			})
		}
	}
}

func TestAnAnchorOverrulesTrustInAnOldCopy(t *testing.T) {
	for _, trustedAtOnce := range []bool{false, true} {
		c := newAnchoredCluster(t, 1, 3, 3)
		old, _ := c.writeWithout3(1)
		c.node(2).trustFiles = trustedAtOnce
		c.restore(2, old, true)
		c.run(time.Second)
		c.node(2).trustFiles = true
		c.restore(2, c.image(2), false)
		c.start(3)
		c.mustStayLeaderless(time.Minute)
		c.start(1)
		c.check()
	}
}

func TestPowerCutsNeverLookLikeRollbacksToAnAnchor(t *testing.T) {
	for seed := range uint64(10) {
		c := newAnchoredCluster(t, seed, 5, 3)
		for range 10 {
			c.churn(c.upTo(300 * time.Millisecond))
			c.crashAll()
			c.startAll()
			c.run(c.upTo(time.Second))
		}
		c.check()
		for _, n := range c.nodes {
			if len(slices.Compact(n.verdicts)) != 1 {
				t.Fatalf("seed %d: node %d changed its epoch", seed, n.id)
			}
		}
	}
}

// Node 2's whole machine is rolled back, so it has no anchor. Node 1 has not saved what it saw of the last write.
func TestARolledBackMachineWaitsForTheOtherHolder(t *testing.T) {
	for _, writes := range []int{1, 5} {
		for _, late := range []time.Duration{0, 3 * time.Second, 9 * time.Second, time.Minute} {
			for seed := range uint64(4) {
				t.Run(fmt.Sprint(writes, " ", late, " ", seed), func(t *testing.T) {
					c := newCluster(t, seed, 3, 3)
					c.node(2).testDisk, _ = c.writeWithout3(writes)
					// The holder is the slowest to campaign.
					c.node(1).networkDelay = 40 * time.Millisecond
					c.start(2)
					c.start(3)
					c.run(late)
					c.start(1)
					c.check()
				})
			}
		}
	}
}

func TestARolledBackMachineDoesNotFollowALeaderThatItHelpedToDepose(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustChange(devices, TransferLeader{3})
	c.settle()
	c.run(time.Second)
	old := c.image(2)
	c.isolate(3)
	c.node(3).pausedUntil = c.now + 8*time.Second
	c.await("another leader", 6*time.Second, func() bool { return c.leader(devices) != 3 })
	c.mustWrite(devices, testKey(1))
	c.crash(1)
	c.crash(2)
	c.run(c.node(3).pausedUntil - c.now - time.Second)
	clear(c.cut)
	c.restore(2, old, false)
	c.run(time.Second)
	for range 30 {
		c.propose(3, devices, testKey(2))
		c.run(100 * time.Millisecond)
	}
	c.start(1)
	c.check()
}

func TestAMachineThatIsPutBackWithItsMemoryIsExposed(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.settle()
	// The witness remembers what node 2 did in the time that was undone.
	witness := c.node(1).host.liveness.peer(2)
	witness.seen.position += 1000
	witness.owed = true
	c.await("a second verdict", 2*time.Second, func() bool { return len(c.node(2).verdicts) == 2 })
	c.run(5 * time.Second)
	c.check()
	if c.replica(2, devices).self <= 3 {
		t.Fatalf("node 2 was not rebuilt\n%s", c)
	}
}

func TestTrustDoesNotOverruleAPeerThatHasShownACopyToBeOld(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.crash(3)
	old := c.image(2)
	for range 5 {
		c.mustWrite(devices, testKey(1))
	}
	c.restore(2, old, true)
	c.run(5 * time.Second)
	c.crash(1)
	c.run(time.Second)
	c.node(2).trustFiles = true
	c.restore(2, c.image(2), false)
	c.start(3)
	c.mustStayLeaderless(time.Minute)
	c.start(1)
	c.check()
}

func TestTrustWorksAfterSeveralCopies(t *testing.T) {
	c := newAnchoredCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	for _, step := range []struct{ copied, trusted bool }{{true, false}, {true, false}, {false, false}, {true, false}, {false, true}} {
		c.crashAll()
		for _, n := range c.nodes {
			n.trustFiles = step.trusted
			c.restore(n.id, c.image(n.id), step.copied)
		}
		c.run(time.Minute)
	}
	c.mustWrite(devices, testKey(2))
	c.check()
}

// loseWrites has an operator vouch for a machine that was rolled back, while the only other holder is silent. It returns the lost write and a later one.
func (c *cluster) loseWrites(leaderBefore topology.NodeID) (lost, later *writeResult) {
	if c.leader(devices) != leaderBefore {
		c.mustChange(devices, TransferLeader{leaderBefore})
	}
	c.settle()
	c.run(time.Second)
	old := c.image(2)
	c.crash(3)
	c.await("a leader", 5*time.Second, func() bool { return c.leader(devices) != 0 })
	lost = c.mustWrite(devices, testKey(1))
	// The next write records that it is committed.
	c.mustWrite(devices, testKey(1))
	c.run(100 * time.Millisecond)
	c.crashAll()
	c.restore(2, old, false)
	c.start(3)
	c.vouch(2, 3)
	c.run(10 * time.Second)
	for range 10 {
		later = c.mustWrite(devices, testKey(2))
	}
	c.start(1)
	return lost, later
}

func TestAReplicaWhoseCommittedEntriesWereLostStopsAndKeepsThem(t *testing.T) {
	// If node 3 led, the two histories would otherwise have had leaders in the same term.
	for _, leaderBefore := range []topology.NodeID{1, 3} {
		for _, chosen := range []topology.NodeID{1, 3} {
			t.Run(fmt.Sprint(leaderBefore, " ", chosen), func(t *testing.T) {
				c := newCluster(t, 1, 3, 3)
				lost, later := c.loseWrites(leaderBefore)
				for range 2 {
					c.run(20 * time.Second)
					before := c.messages
					c.run(10 * time.Second)
					if !c.holds(1, lost) || c.node(1).host.Lookup(testKey(1)) != nil || c.messages-before > 2000 {
						t.Fatalf("the holder has not stopped with its data; %d messages\n%s", c.messages-before, c)
					}
					for _, node := range []topology.NodeID{1, 3} {
						if got := c.replica(node, devices).status().Diverged; !slices.Equal(got, []topology.NodeID{1}) {
							t.Fatalf("node %d reports %v as diverged", node, got)
						}
					}
					c.crashAll()
					for _, node := range []topology.NodeID{1, 3} {
						if diverged, err := LogHasDiverged(c.node(node).fs, "/log"); err != nil || diverged != (node == 1) {
							t.Fatalf("the log of node %d says diverged: %v, %v", node, diverged, err)
						}
					}
					c.startAll()
				}
				c.run(5 * time.Second)
				c.must(c.changeAt(chosen, devices, Recover{}))
				if c.holds(chosen, lost) != (chosen == 1) || c.holds(chosen, later) != (chosen == 3) {
					t.Fatalf("the recovery did not keep the history of node %d", chosen)
				}
				c.mustChange(devices, AddVoter{2})
				if chosen == 3 {
					c.mustChange(devices, AddVoter{1})
				}
				c.mustWrite(devices, testKey(3))
			})
		}
	}
}

func TestAReplicaKeepsTheLastWriteOfARangeThatWentOnWithoutIt(t *testing.T) {
	for _, unfinalized := range []bool{true, false} {
		for _, leaderBefore := range []topology.NodeID{1, 2} {
			c := foundCluster(t, 1, 3, 3, unfinalized)
			if c.leader(devices) != leaderBefore {
				c.mustChange(devices, TransferLeader{leaderBefore})
			}
			c.settle()
			c.run(time.Second)
			c.crash(3)
			old := c.image(2)
			lost := c.mustWrite(devices, testKey(1))
			c.run(4 * tickInterval)
			c.crashAll()
			c.restore(2, old, false)
			c.start(3)
			c.vouch(2, 3)
			c.run(10 * time.Second)
			c.mustWrite(devices, testKey(2))
			c.start(1)
			c.run(20 * time.Second)
			if !c.holds(1, lost) || !c.replica(1, devices).diverged {
				t.Errorf("under leader %d, the holder has not stopped with its data\n%s", leaderBefore, c)
			}
		}
	}
}

func TestAReplicaKeepsAWriteOfItsLastMomentThatTheRangeWentOnWithout(t *testing.T) {
	// The holder is node 1. Node 3 is down, or is only too slow to get the write.
	for _, leader := range []topology.NodeID{1, 2} {
		for _, each := range []struct{ down, unfinalized bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
			c := foundCluster(t, 1, 3, 3, each.unfinalized)
			if c.leader(devices) != leader {
				c.mustChange(devices, TransferLeader{leader})
			}
			c.settle()
			c.run(time.Second)
			if each.down {
				c.crash(3)
			}
			c.lose = func(_, to topology.NodeID, m message) bool { return to == 3 && m.kind == kindRaft }
			// Any frame would make node 3 a witness of the rollback.
			c.cut[[2]topology.NodeID{2, 3}] = true
			old := c.image(2)
			lost := c.mustWrite(devices, testKey(1))
			c.crashAll()
			c.lose = nil
			clear(c.cut)
			c.restore(2, old, false)
			c.start(3)
			c.vouch(2, 3)
			c.run(10 * time.Second)
			c.mustWrite(devices, testKey(2))
			c.start(1)
			c.run(20 * time.Second)
			if !c.holds(1, lost) || !c.replica(1, devices).diverged {
				t.Errorf("under leader %d, the only holder has not stopped with an acknowledged write\n%s", leader, c)
			}
		}
	}
}

func TestAWriteThatIsNotSecureHasAnUnknownOutcome(t *testing.T) {
	inBothVersions(t, 1, 3, 3, (*cluster).writeInsecurely)
}

func (c *cluster) writeInsecurely() {
	c.settle()
	c.lose = func(_, _ topology.NodeID, m message) bool { return m.kind == kindLogCommit }
	// Three holders need no second round.
	c.mustWrite(devices, testKey(1))
	leader := c.leader(devices)
	c.crash(leader%3 + 1)
	w := c.propose(leader, devices, testKey(1))
	c.run(proposalTimeout + time.Second)
	if !sqlstate.Is(w.err, sqlstate.OutcomeUnknown) {
		c.t.Fatalf("the write got %v", w.err)
	}
	c.lose = nil
	c.mustWrite(devices, testKey(1))
}

// By the time that the holder returns, the leader has no entry left that could show the conflict.
func TestAHolderThatReturnsTooLateForTheLogStillKeepsItsWrites(t *testing.T) {
	for _, unfinalized := range []bool{true, false} {
		for _, replaced := range []bool{false, true} {
			c := foundCluster(t, 1, 4, 3, unfinalized)
			c.settle()
			c.run(time.Second)
			c.crash(3)
			c.await("a leader", 5*time.Second, func() bool { return c.leader(devices) != 0 })
			old := c.image(2)
			lost := c.mustWrite(devices, testKey(1))
			c.crashAll()
			c.restore(2, old, false)
			c.start(3)
			c.start(4)
			c.vouch(2, 3)
			c.run(10 * time.Second)
			for node := topology.NodeID(2); node <= 3; node++ {
				c.node(node).host.tuning.RetainBytes = 1
			}
			for range 10 {
				c.mustWrite(devices, testKey(2))
			}
			if replaced {
				c.mustChange(devices, Move{From: 1, To: 4})
			}
			c.run(2 * reviewInterval)
			c.start(1)
			// The directory may be quicker than any peer.
			c.node(1).host.Observe(c.replica(3, devices).state.desc)
			c.run(20 * time.Second)
			if !c.holds(1, lost) || !c.replica(1, devices).diverged {
				t.Errorf("replaced %t: the only holder has not stopped with an acknowledged write\n%s", replaced, c)
			}
		}
	}
}

func TestAHolderKeepsItsWritesThoughItsRangeWasMergedAway(t *testing.T) {
	for _, unfinalized := range []bool{true, false} {
		c := foundCluster(t, 1, 4, 3, unfinalized)
		right := c.split(devices, testKey(5))
		c.settle()
		c.run(time.Second)
		c.crash(3)
		c.await("a leader", 5*time.Second, func() bool { return c.leader(right) != 0 })
		old := c.image(2)
		lost := c.mustWrite(right, testKey(6))
		c.crashAll()
		c.restore(2, old, false)
		c.start(3)
		c.start(4)
		c.vouch(2, 3)
		c.run(10 * time.Second)
		c.mustWrite(right, testKey(7))
		c.mustChange(devices, Move{From: 1, To: 4})
		c.mustChange(right, Move{From: 1, To: 4})
		c.run(time.Second)
		c.mustChange(devices, Merge{})
		c.start(1)
		c.run(20 * time.Second)
		c.spreadDirectory()
		c.run(20 * time.Second)
		if r := c.replica(1, right); r == nil || !r.diverged || !slices.Contains(r.data.(*testRange).records, lost.record) {
			t.Errorf("the only holder has not stopped with an acknowledged write\n%s", c)
		}
	}
}

func TestAHolderKeepsItsWritesThroughManyMergesAndASplit(t *testing.T) {
	for _, each := range []struct {
		ranges int
		splits bool
	}{{2 * maxLineage, false}, {1, true}} {
		c := newCluster(t, 1, 4, 3)
		ids := []topology.RangeID{devices}
		for n := range each.ranges {
			ids = append(ids, c.split(ids[n], testKey(5+n)))
		}
		c.settle()
		c.run(time.Second)
		c.crash(3)
		c.await("a leader", 5*time.Second, func() bool { return c.leader(ids[1]) != 0 })
		old := c.image(2)
		lost := c.mustWrite(ids[1], testKey(5))
		c.crashAll()
		c.restore(2, old, false)
		c.start(3)
		c.start(4)
		c.vouch(2, 3)
		c.run(10 * time.Second)
		for _, id := range ids {
			c.mustChange(id, Move{From: 1, To: 4})
		}
		for range each.ranges {
			c.run(time.Second)
			c.mustChange(devices, Merge{})
		}
		if each.splits {
			// The holder has no other replica that would hear from the left piece.
			c.start(1)
			c.isolate(1)
			c.run(time.Second)
			c.replica(1, devices).discard(mergedAway)
			c.split(devices, testKey(4))
			c.run(time.Second)
			c.crash(1)
			clear(c.cut)
		}
		c.start(1)
		for range 2 {
			c.run(20 * time.Second)
			c.spreadDirectory()
		}
		if r := c.replica(1, ids[1]); r == nil || !r.diverged || !slices.Contains(r.data.(*testRange).records, lost.record) {
			t.Errorf("%+v: the only holder has not stopped with an acknowledged write", each)
		}
	}
}

// Node 3 misses a leap and a split. Its range is recovered from it, and the other piece from node 4.
func TestARecoveredRangeIsNotStoppedByALeapThatItGaveUp(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.settle()
	c.crashAll()
	for _, id := range []topology.NodeID{1, 2, 4} {
		c.start(id)
	}
	c.vouch(1, 2)
	c.run(10 * time.Second)
	c.mustWrite(devices, testKey(1))
	right := c.split(devices, testKey(5))
	c.mustChange(right, Move{From: 3, To: 4})
	c.run(time.Second)
	c.crash(1)
	c.crash(2)
	c.start(3)
	c.run(5 * time.Second)
	c.must(c.changeAt(4, right, Recover{}))
	// The devices' range has yet to hear of the split, so it is revived whole.
	c.isolate(3)
	c.must(c.changeAt(3, devices, Recover{}))
	for range 10 {
		c.mustWrite(devices, testKey(1))
	}
	if c.node(3).host.learnLeaps(&c.replica(4, right).state, 4); c.replica(3, devices).diverged {
		t.Errorf("the recovered range has stopped\n%s", c)
	}
}

func TestANodeWithALostHistoryKeepsItsOtherReplicas(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	right := c.split(devices, testKey(5))
	shared := c.mustWrite(devices, testKey(1))
	c.settle()
	c.run(time.Second)
	c.crash(3)
	c.await("a leader", 5*time.Second, func() bool { return c.leader(right) != 0 })
	old := c.image(2)
	lost := c.mustWrite(right, testKey(6))
	c.crashAll()
	c.restore(2, old, false)
	c.start(3)
	c.start(4)
	c.vouch(2, 3)
	c.run(2 * time.Second)
	c.mustChange(devices, Move{From: 1, To: 4})
	c.mustChange(right, Move{From: 1, To: 4})
	c.start(1)
	for range 2 {
		c.run(2 * keptFor)
		c.spreadDirectory()
	}
	c.run(time.Second)
	if r := c.replica(1, right); r == nil || !r.diverged || !slices.Contains(r.data.(*testRange).records, lost.record) || !c.holds(1, shared) {
		t.Errorf("node 1 has not kept all that its history needs\n%s", c)
	}
}
