package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// rollBackAfter has node 3 miss what act does, and then rolls node 2's whole machine back to before it. Those two must not
// serve the last range that holds testKey(5) on their own. All others then return, and nothing may be lost.
func (c *cluster) rollBackAfter(act func() topology.RangeID) {
	c.t.Helper()
	c.settle()
	c.run(time.Second)
	c.crash(3)
	before := c.node(2).host.Lookup(testKey(5)).Range.ID
	c.await("leaders", 5*time.Second, func() bool { return c.leader(before) != 0 && c.leader(devices) != 0 })
	old := c.image(2)
	id := act()
	c.mustWrite(id, testKey(5))
	c.crashAll()
	c.restore(2, old, false)
	c.start(3)
	c.mustHaveNoLeader(before)
	if c.canRead(2, testKey(5)) || c.canRead(3, testKey(5)) {
		c.t.Fatalf("a replica answers that lacks an acknowledged write\n%s", c)
	}
	for _, n := range c.nodes {
		if n.host == nil {
			c.start(n.id)
		}
	}
	c.run(time.Second)
	for _, n := range c.nodes {
		c.canRead(n.id, testKey(5))
	}
	c.check()
	for _, n := range c.nodes {
		if slices.ContainsFunc(n.host.ordered, func(r *replica) bool { return r.diverged }) {
			c.t.Fatalf("node %d has another history\n%s", n.id, c)
		}
	}
}

func (c *cluster) moveAway(id topology.RangeID) topology.RangeID {
	c.mustChange(id, Move{From: 3, To: 4})
	c.mustChange(id, Move{From: 2, To: 5})
	c.await("node 2 to leave", 30*time.Second, func() bool { return len(c.replica(1, id).state.members) == 3 })
	return id
}

func TestNoWriteIsLostToARolledBackMachineWhileItsOtherHolderIsSilent(t *testing.T) {
	for _, leader := range []topology.NodeID{1, 2, 3} {
		inBothVersions(t, 1, 3, 3, func(c *cluster) {
			c.mustChange(devices, TransferLeader{leader})
			c.rollBackAfter(func() topology.RangeID { return devices })
		})
	}
}

func TestARollbackLosesNoSplit(t *testing.T) {
	for _, splits := range []int{1, 8} {
		t.Run(fmt.Sprint(splits), func(t *testing.T) {
			inBothVersions(t, 1, 4, 3, func(c *cluster) {
				c.rollBackAfter(func() (piece topology.RangeID) {
					for left := splits; left > 0; left-- {
						piece = c.split(devices, testKey(4+left))
					}
					return piece
				})
			})
		})
	}
}

func TestARollbackLosesNoMerge(t *testing.T) {
	inBothVersions(t, 1, 5, 3, func(c *cluster) {
		right := c.split(devices, testKey(5))
		c.moveAway(devices)
		c.rollBackAfter(func() topology.RangeID {
			c.moveAway(right)
			c.mustChange(devices, Merge{})
			return devices
		})
	})
}

func TestARollbackLosesNoPieceThatHasMovedThoughItsLineageIsFull(t *testing.T) {
	inBothVersions(t, 1, 5, 3, func(c *cluster) {
		for left := maxLineage; left > 0; left-- {
			c.split(devices, testKey(5+left))
		}
		c.rollBackAfter(func() topology.RangeID { return c.moveAway(c.split(devices, testKey(5))) })
	})
}

func TestARollbackMakesNoSecondMajorityBesideOneThatHasMoved(t *testing.T) {
	inBothVersions(t, 1, 6, 3, func(c *cluster) {
		c.rollBackAfter(func() topology.RangeID { return c.moveAway(devices) })
	})
}

// Node 1 is up, and has no replica any more. The range's new voters are all silent.
func TestARemovedVoterClearsNoSuspect(t *testing.T) {
	inBothVersions(t, 1, 6, 3, (*cluster).rollBackBesideARemovedVoter)
}

func (c *cluster) rollBackBesideARemovedVoter() {
	c.crash(3)
	old := c.image(2)
	c.moveAway(devices)
	c.mustChange(devices, Move{From: 1, To: 6})
	c.mustWrite(devices, testKey(1))
	c.run(time.Second)
	c.crashAll()
	// Node 1 no longer knows how far node 2 had synced.
	c.start(1)
	c.run(time.Second)
	c.node(1).host.liveness.peer(2).seen = syncPoint{}
	c.restore(2, old, false)
	c.start(3)
	if c.mustStayLeaderless(time.Minute); len(slices.Compact(c.node(2).verdicts)) > 1 {
		c.t.Fatal("the rollback was exposed, so no voter was suspect")
	}
	for _, id := range []topology.NodeID{4, 5, 6} {
		c.start(id)
	}
	c.check()
}

// Node 3 knows only voters of which one has since been removed.
func TestARebootedVoterThatMissedAMoveCatchesUp(t *testing.T) {
	inBothVersions(t, 1, 4, 3, func(c *cluster) {
		c.crash(3)
		c.mustChange(devices, Move{From: 1, To: 4})
		c.mustWrite(devices, testKey(1))
		c.run(time.Second)
		c.start(3)
		c.run(5 * time.Second)
		c.kill(2)
		c.run(5 * time.Second)
		c.mustWrite(devices, testKey(2))
	})
}

// Node 3 is so far behind that it has no lives yet. After a power cut, the others need its vote.
func TestAVoterThatMissedAMoveAndFinalizingHelpsToEndAPowerCut(t *testing.T) {
	c := foundCluster(t, 1, 4, 3, true)
	c.crash(3)
	c.mustChange(devices, Move{From: 1, To: 4})
	c.unfinalized = false
	for _, id := range []topology.NodeID{1, 2, 4} {
		c.node(id).host.Finalize()
	}
	c.run(2 * time.Second)
	c.mustWrite(devices, testKey(1))
	c.crashAll()
	c.startAll()
	c.mustServeWithin(5 * time.Second)
}

// Node 3 is the leader that node 2 helped to depose, before that was rolled back.
func TestARolledBackMachineCountsTowardNoMarkOfALeaderThatItHelpedToDepose(t *testing.T) {
	inBothVersions(t, 1, 3, 3, func(c *cluster) {
		c.mustChange(devices, TransferLeader{3})
		c.settle()
		c.run(time.Second)
		old := c.image(2)
		c.isolate(3)
		c.await("another leader", 6*time.Second, func() bool {
			c.canRead(1, testKey(1))
			return c.leader(devices) != 3
		})
		c.mustWrite(devices, testKey(1))
		c.crash(1)
		c.crash(2)
		c.run(10 * time.Millisecond)
		clear(c.cut)
		c.restore(2, old, false)
		for range 100 {
			for _, id := range []topology.NodeID{2, 3} {
				c.read(id, testKey(1), c.clock(), func(bool) {})
			}
			c.run(20 * time.Millisecond)
		}
		c.start(1)
		c.check()
	})
}
