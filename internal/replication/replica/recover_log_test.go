package replica

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func (r *replica) holdsUnapplied(kind commandKind) bool {
	return len(r.unapplied(kind, r.log.lastIndex())) > 0
}

// strandMerge leaves node 1 alone with the commit of a merge in its log. Nodes 2 and 3 abort
// that merge. If hearsOfUnlock is set, node 1's replica of the right side follows them in that.
func strandMerge(t *testing.T, hearsOfUnlock bool) (c *cluster, right topology.RangeID, unlocked *topology.Range) {
	c = newCluster(t, 1, 3, 3)
	right = c.split(devices, testKey(5))
	c.mustWrite(devices, testKey(1))
	c.settle()
	left := c.replica(1, devices)
	c.node(1).host.StartChange(devices, Merge{}, func(error) {})
	c.lose = func(from, to topology.NodeID, m message) bool {
		if from != 1 && to != 1 || !left.holdsUnapplied(commandCommitMerge) {
			return m.kind == kindMergeReport && to != 1 && mergeReport(m.term) == rightLocked
		}
		return !hearsOfUnlock || m.rangeID == devices || m.kind == kindMergeStep || m.kind == kindNews
	}
	c.await("the commit to be proposed", time.Second, func() bool { return left.holdsUnapplied(commandCommitMerge) })
	c.isolate(1)
	c.await("the unlock", 20*time.Second, func() bool { return !c.replica(2, right).state.mergeLocked })
	if hearsOfUnlock {
		clear(c.cut)
		c.await("node 1 to unlock", 20*time.Second, func() bool { return !c.replica(1, right).state.mergeLocked })
	}
	unlocked = c.replica(2, right).state.desc
	c.crash(2)
	c.crash(3)
	c.run(5 * time.Second)
	return c, right, unlocked
}

func TestARecoveryLeavesOutAMergeThatWasAborted(t *testing.T) {
	for _, hearsOfUnlock := range []bool{false, true} {
		c, right, unlocked := strandMerge(t, hearsOfUnlock)
		if absorbs := c.replica(1, devices).status().Absorbs; !slices.Contains(absorbs, right) {
			t.Errorf("the left side is said to absorb %v", absorbs)
		}
		var recovery Recover
		if !hearsOfUnlock {
			recovery.Known = []*topology.Range{unlocked}
		}
		if err := c.changeAt(1, devices, recovery); err != nil {
			t.Fatalf("with the unlock heard %t: %v", hearsOfUnlock, err)
		}
		c.restore(1, c.image(1), false)
		c.mustWrite(devices, testKey(1))
		if span := c.replica(1, devices).state.desc.Span; span.Overlaps(unlocked.Span) || c.replica(1, right) == nil {
			t.Errorf("with the unlock heard %t, the left side has %s", hearsOfUnlock, span)
		}
	}
}

func TestARecoveryCarriesOutAMergeThatNothingContradicts(t *testing.T) {
	c, right, _ := strandMerge(t, false)
	c.must(c.changeAt(1, devices, Recover{Known: []*topology.Range{c.replica(1, right).state.desc}}))
	c.mustWrite(devices, testKey(6))
}

func TestARecoveryKeepsAReplicaThatItsOwnLogRemoves(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.settle()
	leaving := c.replica(3, devices)
	c.node(1).host.StartChange(devices, Remove{Node: 3}, func(error) {})
	holdsRemoval := func(r *replica) bool {
		last := r.log.lastIndex()
		return last > r.state.index && r.mustDecode(r.log.entryAt(last)).kind == commandMembers && r.mustDecode(r.log.entryAt(last)).members.on(3) == nil
	}
	c.await("the removal to be proposed", time.Second, func() bool { return holdsRemoval(c.replica(1, devices)) })
	// The leader hears nothing more, so it commits nothing, and still sends entries.
	c.lose = func(_, to topology.NodeID, _ message) bool { return to == 1 }
	c.await("the removal to arrive", time.Second, func() bool { return holdsRemoval(leaving) })
	removal := leaving.log.lastIndex()
	c.propose(1, devices, testKey(1))
	c.await("a later write", time.Second, func() bool { return leaving.log.lastIndex() > removal })
	c.crash(1)
	c.crash(2)
	c.lose = nil
	c.mustHaveNoLeader(devices)
	c.must(c.changeAt(3, devices, Recover{}))
	c.restore(3, c.image(3), false)
	c.awaitLeader(devices)
	if c.replica(3, devices).state.last == 0 {
		t.Error("the write that followed the removal was left out")
	}
	c.mustWrite(devices, testKey(2))
}

func TestARangeThatARecoveryLeftMergeLockedCanBeUnlocked(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	leader := c.replica(c.leader(right), right)
	leader.host.post(func() { leader.proposeMergeStep(false) })
	c.await("the lock", time.Second, func() bool { return leader.status().MergeLocked })
	c.mustChange(right, UnlockMerge{leader.state.desc.Generation})
	c.mustWrite(right, testKey(6))
	c.check()
}
