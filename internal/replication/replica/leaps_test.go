package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// fork has nodes 1 and 2 make one history. Node 2 is then rolled back, and all but node 1 make another. Node 1 returns.
func (c *cluster) fork(first, second func()) {
	c.settle()
	c.run(time.Second)
	c.crash(3)
	c.await("a leader", 5*time.Second, func() bool { return c.leader(devices) != 0 })
	old := c.image(2)
	first()
	c.run(100 * time.Millisecond)
	c.crashAll()
	c.restore(2, old, false)
	for _, n := range c.nodes[2:] {
		c.start(n.id)
	}
	c.run(rejoinWait + 2*time.Second)
	second()
	c.start(1)
	for range 2 {
		c.run(2 * rejoinWait)
		c.spreadDirectory()
	}
	c.run(time.Second)
}

func (c *cluster) mustKeep(node topology.NodeID, id topology.RangeID, w *writeResult, stopped bool) {
	c.t.Helper()
	if r := c.replica(node, id); r == nil || r.diverged != stopped || !slices.Contains(r.data.(*testRange).records, w.record) {
		c.t.Fatalf("node %d should hold a write of range %d, with stopped %t\n%s", node, id, stopped, c)
	}
}

func TestTwoHistoriesThatBothBeganWithALeapAreToldApart(t *testing.T) {
	for _, timeRolledBack := range []bool{false, true} {
		for seed := range uint64(4) {
			c := newCluster(t, seed, 3, 3)
			c.settle()
			c.crashAll()
			old, began := c.image(2), c.now
			c.start(1)
			c.start(2)
			c.run(rejoinWait)
			lost := c.mustWrite(devices, testKey(1))
			c.crashAll()
			if timeRolledBack {
				c.wallBehind = c.now - began
			}
			c.restore(2, old, false)
			c.start(3)
			c.run(rejoinWait)
			later := c.mustWrite(devices, testKey(2))
			c.start(1)
			c.run(2 * rejoinLimit)
			// With the same time, either history may be the one that stops.
			firstStops := !timeRolledBack || c.replica(1, devices).diverged
			c.mustKeep(1, devices, lost, firstStops)
			c.mustKeep(3, devices, later, !firstStops)
		}
	}
}

func TestAPieceOfALostSplitStopsAndEndsNoOther(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		for _, splits := range [][2]int{{1, 0}, {1, 1}, {1, 3}, {8, 0}, {8, 1}} {
			t.Run(fmt.Sprint(replaced, splits), func(t *testing.T) {
				c := newCluster(t, 1, 4, 3)
				var pieces [2]topology.RangeID
				var writes [2]*writeResult
				history := func(i int) {
					pieces[i] = devices
					for left := splits[i]; left > 0; left-- {
						pieces[i] = c.split(devices, testKey(4+left))
					}
					writes[i] = c.mustWrite(pieces[i], testKey(5))
				}
				c.fork(func() { history(0) }, func() {
					if replaced {
						c.mustChange(devices, Move{From: 1, To: 4})
					}
					history(1)
				})
				c.mustKeep(1, pieces[0], writes[0], true)
				c.mustKeep(3, pieces[1], writes[1], false)
			})
		}
	}
}

func TestANodeWithALostHistoryKeepsItsOtherReplicas(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	right := c.split(devices, testKey(5))
	shared := c.mustWrite(devices, testKey(1))
	var lost *writeResult
	c.fork(func() { lost = c.mustWrite(right, testKey(6)) }, func() {
		c.mustChange(devices, Move{From: 1, To: 4})
		c.mustChange(right, Move{From: 1, To: 4})
	})
	c.mustKeep(1, right, lost, true)
	c.mustKeep(1, devices, shared, false)
}

// forkMajorities has nodes 1, 4 and 5 make one history of some writes, and go down. Nodes 2, 3 and 6 then make another.
func (c *cluster) forkMajorities(writes int) (lost, later *writeResult) {
	c.settle()
	c.crash(3)
	c.crash(6)
	c.await("a leader", 5*time.Second, func() bool { return c.leader(devices) != 0 })
	old := c.image(2)
	c.mustChange(devices, Move{From: 3, To: 4})
	c.mustChange(devices, Move{From: 2, To: 5})
	c.await("node 2 to leave", rejoinLimit, func() bool { return len(c.replica(1, devices).state.members) == 3 })
	for range writes {
		lost = c.mustWrite(devices, testKey(1))
	}
	c.run(time.Second)
	c.crashAll()
	c.restore(2, old, false)
	c.start(3)
	c.start(6)
	c.run(rejoinWait + 2*time.Second)
	c.mustChange(devices, Move{From: 1, To: 6})
	return lost, c.mustWrite(devices, testKey(2))
}

// mustStopFirstMajority shows the replicas of forkMajorities a directory that has one node's description.
func (c *cluster) mustStopFirstMajority(published topology.NodeID, lost, later *writeResult) {
	c.t.Helper()
	c.run(2 * rejoinLimit)
	described := c.replica(published, devices).state.desc
	for range 3 {
		for _, n := range c.nodes {
			// A node looks up no range in which it follows a leader.
			if r := c.replica(n.id, devices); r != nil && (r.leader == 0 || r.leader == n.id) && r.status().MayLearnFrom(described, n.id) {
				n.host.Observe(described)
			}
		}
		c.run(rejoinWait)
	}
	for _, node := range []topology.NodeID{1, 4, 5} {
		c.mustKeep(node, devices, lost, true)
	}
	for _, node := range []topology.NodeID{3, 6} {
		c.mustKeep(node, devices, later, false)
	}
}

// The directory keeps the higher generation, which may be either's.
func TestALostHistoryThatHasItsOwnMajorityStops(t *testing.T) {
	for _, published := range []topology.NodeID{1, 3} {
		c := newCluster(t, 1, 6, 3)
		lost, later := c.forkMajorities(1)
		for _, node := range []topology.NodeID{1, 4, 5} {
			c.start(node)
		}
		c.mustStopFirstMajority(published, lost, later)
	}
}

// The first history's own leap lies beyond the end of the second's log, and its log no longer reaches back to the second's.
func TestTwoMajoritiesThatHaveBothLeaptAreToldApartWithoutTheirLogs(t *testing.T) {
	c := newCluster(t, 1, 6, 3)
	lost, later := c.forkMajorities(50)
	c.crashAll()
	for _, node := range []topology.NodeID{1, 4} {
		c.start(node)
		c.node(node).host.tuning.RetainBytes = 1
	}
	c.run(rejoinWait + 2*time.Second)
	c.start(5)
	c.node(5).host.tuning.RetainBytes = 1
	c.run(time.Second)
	c.await("the logs to be cut after the leap", 10*time.Minute, func() bool {
		return !slices.ContainsFunc([]topology.NodeID{1, 4, 5}, func(node topology.NodeID) bool { return c.replica(node, devices).log.baseTerm < termLeap })
	})
	for _, node := range []topology.NodeID{2, 3, 6} {
		c.start(node)
	}
	c.mustStopFirstMajority(1, lost, later)
}

// forkPieces has the first history give the keys from testKey(5) to nodes 1, 4 and 5, and write. Nodes 2 and 3 then make another.
// Each function returns the range that has those keys. All nodes return, and are shown the directory.
func (c *cluster) forkPieces(first, second func() topology.RangeID) (ranges [2]topology.RangeID, writes [2]*writeResult) {
	c.fork(func() {
		ranges[0] = first()
		writes[0] = c.mustWrite(ranges[0], testKey(5))
		c.run(time.Second)
		for _, from := range []topology.NodeID{2, 3} {
			for _, to := range []topology.NodeID{4, 5} {
				c.cut[[2]topology.NodeID{from, to}], c.cut[[2]topology.NodeID{to, from}] = true, true
			}
		}
	}, func() {
		ranges[1] = second()
		writes[1] = c.mustWrite(ranges[1], testKey(5))
		clear(c.cut)
	})
	for range 2 {
		c.run(rejoinWait)
		c.spreadDirectory()
	}
	c.run(time.Second)
	return ranges, writes
}

func (c *cluster) moveAway(id topology.RangeID) topology.RangeID {
	c.mustChange(id, Move{From: 3, To: 4})
	c.mustChange(id, Move{From: 2, To: 5})
	c.await("node 2 to leave", rejoinLimit, func() bool { return len(c.replica(1, id).state.members) == 3 })
	return id
}

// splitAfter returns a function for forkPieces.
func (c *cluster) splitAfter(writes int) func() topology.RangeID {
	return func() topology.RangeID {
		for range writes {
			c.mustWrite(devices, testKey(1))
		}
		return c.split(devices, testKey(5))
	}
}

func TestAPieceOfALostSplitStopsAfterItHasLeftItsParentsNodes(t *testing.T) {
	for _, before := range [][2]int{{0, 100}, {100, 0}} {
		c := newCluster(t, 1, 5, 3)
		pieces, writes := c.forkPieces(func() topology.RangeID { return c.moveAway(c.splitAfter(before[0])()) }, c.splitAfter(before[1]))
		for _, node := range []topology.NodeID{1, 4, 5} {
			c.mustKeep(node, pieces[0], writes[0], true)
		}
		c.mustKeep(3, pieces[1], writes[1], false)
	}
}

// This is a known issue, so the test is expected to fail. A merge leaves no record of where the absorbed range's log ended.
func TestALostMergeEndsNoRangeThatWentOn(t *testing.T) {
	c := newCluster(t, 1, 5, 3)
	right := c.split(devices, testKey(5))
	c.moveAway(devices)
	_, writes := c.forkPieces(func() topology.RangeID {
		c.moveAway(right)
		c.mustChange(devices, Merge{})
		return devices
	}, func() topology.RangeID { return right })
	if c.replica(3, right) == nil {
		t.Skip("expected to fail: the range has been deleted with an acknowledged write")
	}
	c.mustKeep(3, right, writes[1], false)
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// This is a known issue, so the test is expected to fail. A full lineage does not show which splits it lacks.
func TestAPieceOfALostSplitStopsThoughItsRivalsLineageIsFull(t *testing.T) {
	c := newCluster(t, 1, 5, 3)
	for left := maxLineage; left > 0; left-- {
		c.split(devices, testKey(5+left))
	}
	pieces, _ := c.forkPieces(func() topology.RangeID { return c.moveAway(c.splitAfter(0)()) }, c.splitAfter(100))
	if !c.replica(4, pieces[0]).diverged {
		t.Skip("expected to fail: both histories go on")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// This is a known issue, so the test is expected to fail. A leader serves before it has looked in the directory, which may be out of reach.
func TestALostHistoryAnswersNothingWhenItsMajorityReturns(t *testing.T) {
	c := newCluster(t, 1, 6, 3)
	c.forkMajorities(1)
	for _, node := range []topology.NodeID{1, 4, 5} {
		c.start(node)
	}
	c.run(2 * time.Second)
	if c.canRead(4, testKey(2)) {
		t.Skip("expected to fail: a replica answers that lacks an acknowledged write")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestAFullListOfLeapsShowsWhichOfTheLaterOnesWereBypassed(t *testing.T) {
	s := state{desc: &topology.Range{ID: devices}}
	var own []splitEntry
	for range 2 * maxLineage {
		leap := splitEntry{devices, s.index + 10, s.term + termLeap}
		s.noteLeap(leap.index, leap.term)
		own, s.index, s.term = append(own, leap), leap.index+5, leap.term
	}
	for i, leap := range own {
		other := splitEntry{devices, leap.index + 1, leap.term + termLeap + 1}
		if s.bypassed(leap) || s.bypassed(other) != (i >= maxLineage) {
			t.Errorf("leap %d counts as bypassed: %t, and one of another history: %t", i, s.bypassed(leap), s.bypassed(other))
		}
	}
}
