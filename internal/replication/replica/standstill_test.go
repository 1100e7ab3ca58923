package replica

import (
	"maps"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// restoreVoterWithMemory has node 2 forget the only copy of a mark that passed a write, and some time, as the leader is lost.
// It reports whether the snapshot of that mark then changes its answer.
func (c *cluster) restoreVoterWithMemory(missed time.Duration) (changed bool) {
	c.run(time.Second)
	c.lose = func(from, to topology.NodeID, m message) bool {
		return to == 1 && m.kind == kindRaft || from == 1 && to == 3
	}
	c.propose(1, devices, testKey(1))
	c.run(50 * time.Millisecond)
	restored := c.node(2).host
	held, synced, readAt := maps.Clone(restored.held.byRange), restored.disk.synced, c.clock()
	readers := &c.replica(2, devices).readers
	marked := readers.marked
	if !c.canRead(1, testKey(1)) || restored.disk.synced != synced {
		c.t.Fatal("no read passed the write without a sync")
	}
	before := len(c.history.reads[len(c.history.reads)-1].records)
	c.crash(1)
	c.run(time.Millisecond)
	c.lose = nil
	restored.held.byRange, readers.marked = held, marked
	c.standStill(2, 2*time.Second, missed)
	c.run(3 * time.Second)
	// Its new life would otherwise have the range wait for node 1.
	c.vouch(2)
	c.run(tickInterval)
	c.mustWrite(devices, testKey(2))
	c.canRead(3, testKey(1))
	_, result := c.tryRead(3, testKey(1), readAt)
	return result == Readable && len(c.history.reads[len(c.history.reads)-1].records) != before
}

// standStill pauses a node, whose timer misses a part of that.
func (c *cluster) standStill(id topology.NodeID, length, missed time.Duration) {
	n := c.node(id)
	n.pausedUntil, n.missedTime = c.now+length, n.missedTime+missed
}

func TestAVoterThatIsRestoredWithItsMemoryChangesNoSnapshot(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, 3, 3)
		if c.restoreVoterWithMemory(2 * time.Second) {
			t.Fatalf("with seed %d, a snapshot has gained a write", seed)
		}
		c.start(1)
		c.check()
	}
}

// The voter sees just what it would after a pause.
func TestARestoredVoterWhoseTimerIsPutForwardChangesNoSnapshot(t *testing.T) {
	if newCluster(t, 1, 3, 3).restoreVoterWithMemory(0) {
		t.Error("a snapshot has gained a write")
	}
}

func TestALeaderDoubtsItsMarksIfItsTimerStoodStillAndNotIfItWasPaused(t *testing.T) {
	const length = 200 * time.Millisecond
	for _, missed := range []time.Duration{0, length} {
		c := newCluster(t, 1, 3, 3)
		c.run(5 * time.Second)
		c.canRead(1, testKey(1))
		h, term := c.node(1).host, c.replica(1, devices).log.term
		c.standStill(1, length, missed)
		c.run(3 * time.Second)
		c.mustWrite(devices, testKey(1))
		if doubted := h.held.forgotten != 0; doubted != (missed > 0) || doubted && c.replica(1, devices).log.term == term {
			t.Errorf("after missing %v, it allows for marks up to %d, in term %d after %d", missed, h.held.forgotten, c.replica(1, devices).log.term, term)
		}
		c.check()
	}
}

func TestAYoungSnapshotOutlastsALostLeaderUnlessAVoterIsPausedForOverASecond(t *testing.T) {
	for pause, want := range map[time.Duration]Readability{900 * time.Millisecond: Readable, 2 * time.Second: Lost} {
		if got := newCluster(t, 1, 3, 3).readAcrossPauseAndLostLeader(pause); got != want {
			t.Errorf("after a pause of %v, the snapshot is %v, want %v", pause, got, want)
		}
	}
}

// This is a known issue, so the test is expected to fail. A voter cannot tell such a pause from its machine being restored with its memory.
func TestAYoungSnapshotOutlastsAPausedVoterAndALostLeader(t *testing.T) {
	result := newCluster(t, 1, 3, 3).readAcrossPauseAndLostLeader(2 * time.Second)
	if result == Lost {
		t.Skip("expected to fail: a pause of 2 s has ended the snapshot")
	}
	t.Errorf("the snapshot is in state %d; if it can be read, make this a plain test, and remove the known issue", result)
}

func (c *cluster) readAcrossPauseAndLostLeader(pause time.Duration) Readability {
	c.run(time.Second)
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 1 && m.kind == kindRaft }
	c.propose(1, devices, testKey(1))
	c.run(50 * time.Millisecond)
	c.crash(1)
	c.run(time.Millisecond)
	c.lose = nil
	c.standStill(2, pause, 0)
	c.run(pause / 2)
	readAt := c.clock()
	c.run(3 * time.Second)
	c.mustWrite(devices, testKey(2))
	c.canRead(3, testKey(1))
	_, result := c.tryRead(3, testKey(1), readAt)
	return result
}

func TestALifeOutlastsKillsThatEachComeBeforeANoteButNotARunThatTakesNone(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	n := c.node(2)
	c.run(time.Second)
	c.await("an idle log", time.Second, func() bool { return !n.host.disk.writing })
	n.lastNote = syncPoint{n.host.identity.epoch, n.host.identity.run(), n.host.disk.synced - 1}.append(nil)
	restart := func() (lifeEnded bool) {
		life := n.Current()
		c.kill(2)
		c.start(2)
		first := n.host.disk.synced
		c.await("its first write", 5*time.Second, func() bool { return n.host.disk.synced > first })
		return n.Current() != life
	}
	for kill := range 4 {
		if restart() {
			t.Fatalf("kill %d has ended the life", kill+1)
		}
	}
	c.mustWrite(devices, testKey(1))
	if c.run(time.Second); !restart() {
		t.Error("the life has outlasted writes that no note was taken of")
	}
}
