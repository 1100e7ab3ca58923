package replica

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/values/topology"
)

// restore restarts a node from an image. copied gives its files a new identity.
func (c *cluster) restore(id topology.NodeID, image testDisk, copied bool) {
	c.crash(id)
	c.node(id).testDisk = image
	if copied {
		c.node(id).inode++
	}
	c.start(id)
}

func (c *cluster) mustHaveNoLeader(id topology.RangeID) {
	c.t.Helper()
	if c.reaches(20*time.Second, func() bool { return c.leader(id) != 0 }) {
		c.t.Fatalf("node %d became leader\n%s", c.leader(id), c)
	}
}

func TestNothingIsAcknowledgedBeforeItIsSynced(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	for _, n := range c.nodes {
		n.diskDelay = 10 * time.Millisecond
	}
	c.mustWrite(devices, testKey(1))
	for _, n := range c.nodes {
		c.kill(n.id)
	}
	c.start(2)
	c.start(3)
	c.check()
}

func TestTheLogStaysShortAndRestartsAreWhole(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(topology.GlobalRange, "\x01")
	for i := range 3000 {
		c.mustWrite(devices, testKey(i%10))
		c.run(10 * time.Millisecond)
	}
	for _, n := range c.nodes {
		names, err := n.fs.List("/log")
		if held := len(c.replica(n.id, devices).log.entries); err != nil || len(names) > 16 || held > 30 {
			t.Errorf("node %d has %d files, and %d entries in memory", n.id, len(names), held)
		}
		c.crash(n.id)
	}
	for _, n := range c.nodes {
		c.start(n.id)
	}
	c.run(time.Second)
	c.check()
	for _, n := range c.nodes {
		if len(n.verdicts) != 2 || n.verdicts[0] != n.verdicts[1] {
			t.Errorf("a plain restart changed the epoch: %v", n.verdicts)
		}
	}
}

func TestALogThatNobodyWritesToIsStillTruncated(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	for range 1000 {
		c.mustWrite(devices, testKey(1))
	}
	c.run(3 * summaryInterval)
	if names, err := c.node(1).fs.List("/log"); err != nil || len(names) > 2 {
		t.Fatalf("got %v, %v", names, err)
	}
}

// Repeating them with every summary would make each summary call for the next.
func TestEntriesWithoutAReplicaAreNotWrittenOverAndOver(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	for range 500 {
		c.mustWrite(devices, testKey(1))
	}
	c.crash(3)
	c.mustChange(devices, Move{From: 3, To: 4})
	delete(c.node(3).saved, devices)
	c.start(3)
	host := c.node(3).host
	before := host.disk.total
	for range 500 {
		c.mustWrite(topology.GlobalRange, "\x01")
		c.run(20 * time.Millisecond)
	}
	if names, _ := c.node(3).fs.List("/log"); host.disk.total-before > 200<<10 || len(names) > 12 {
		t.Fatalf("%d bytes were written, and %d files are left", host.disk.total-before, len(names))
	}
}

func TestANodeThatKnowsOfNoRangesStillAnswersThoseThatListIt(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.filter = func(_, _ topology.NodeID, messages []message) bool { return len(messages) == 0 }
	c.restore(3, emptyDisk(), false)
	c.run(10 * time.Second)
	c.filter = nil
	c.check()
}

func TestAReturningVoterCatchesUpFromTheLogOrASnapshot(t *testing.T) {
	for retain, wantImports := range map[int64]int{1 << 20: 0, 1: 1} {
		c := newCluster(t, 1, 3, 3)
		c.node(1).host.tuning.RetainBytes = retain
		c.crash(3)
		for range 200 {
			c.mustWrite(devices, testKey(1))
			c.run(20 * time.Millisecond)
		}
		c.start(3)
		c.check()
		if c.node(3).store.imports != wantImports {
			t.Errorf("retaining %d bytes took %d snapshots", retain, c.node(3).store.imports)
		}
	}
}

// A and B commit a write while C is cut off. A goes down, and B comes back from an
// older copy. B and C must not form a majority.
func TestAnOldCopyCannotOutvoteAnAcknowledgedWrite(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	old := c.image(2)
	c.isolate(3)
	c.mustWrite(devices, testKey(1))
	c.crash(1)
	// A's last frames must not reach the new B, or A would be a witness.
	c.run(time.Second)
	c.restore(2, old, true)
	clear(c.cut)
	c.mustHaveNoLeader(devices)
	c.restore(2, c.image(2), false)
	c.mustHaveNoLeader(devices)
	if c.canRead(2, testKey(1)) || c.canRead(3, testKey(1)) {
		t.Fatal("a read was answered")
	}
	c.start(1)
	c.check()
	if r := c.replica(2, devices); r.self <= 3 || r.role() != topology.Voter {
		t.Fatalf("node 2 did not rejoin under a new id\n%s", c)
	}
}

func TestAWitnessCatchesARolledBackVolume(t *testing.T) {
	for _, restartWitness := range []bool{false, true} {
		c := newCluster(t, 1, 3, 3)
		old := c.image(2)
		c.isolate(3)
		c.mustWrite(devices, testKey(1))
		c.mustWrite(devices, testKey(2))
		c.run(time.Millisecond)
		if restartWitness {
			c.restore(1, c.image(1), false)
		}
		c.restore(2, old, false)
		c.await("a verdict", time.Second, func() bool { return len(c.node(2).verdicts) == 2 })
		if verdicts := c.node(2).verdicts; verdicts[0] == verdicts[1] {
			t.Fatal("the epoch did not change")
		}
		clear(c.cut)
		c.check()
	}
}

// The copy knows nothing of the range, so only its epoch can bar it from taking the
// range's replica id again, with no memory of its votes.
func TestAnOldCopyDisownsRangesThatItNeverHeardOf(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	old := c.image(4)
	c.mustChange(devices, Move{From: 2, To: 4})
	id := c.replica(4, devices).self
	c.restore(4, old, true)
	c.check()
	if c.replica(4, devices).self == id {
		t.Fatal("the replica came back under its old id")
	}
}

func TestAClusterThatWasMovedWholeNeedsTheOperatorsWord(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	restartAll := func(copied, trusted bool) {
		for _, n := range c.nodes {
			c.crash(n.id)
		}
		for _, n := range c.nodes {
			n.trustFiles = trusted
			c.restore(n.id, c.image(n.id), copied)
		}
	}
	restartAll(true, false)
	c.mustHaveNoLeader(devices)
	for _, again := range [][2]bool{{false, true}, {true, true}, {false, false}} {
		restartAll(again[0], again[1])
		c.mustWrite(devices, testKey(2))
		c.check()
	}
}

func TestDamageIsHealedFromPeers(t *testing.T) {
	for name, damage := range map[string]func(*cluster, *testDisk){
		"log": func(c *cluster, disk *testDisk) {
			names, _ := disk.fs.List("/log")
			for _, name := range names {
				file, _ := disk.fs.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
				_, _ = file.WriteAt([]byte("rot"), 70)
			}
		},
		"store emptied":     func(_ *cluster, disk *testDisk) { clear(disk.saved) },
		"store rolled back": nil,
		"range":             nil,
	} {
		c := newCluster(t, 1, 3, 3)
		early := c.image(1)
		for range 500 {
			c.mustWrite(devices, testKey(1))
			c.run(20 * time.Millisecond)
		}
		image := c.image(1)
		switch {
		case damage != nil:
			damage(c, &image)
			c.restore(1, image, false)
		case name == "range":
			c.replica(1, devices).breakDown("a test says so")
			c.run(0)
			if c.node(1).host.Lookup(testKey(1)) != nil {
				t.Error("a damaged replica is still served")
			}
		default:
			image.saved = early.saved
			c.restore(1, image, false)
		}
		c.check()
		if c.node(1).store.imports == 0 || c.replica(1, devices).role() != topology.Voter {
			t.Errorf("%s: not rebuilt\n%s", name, c)
		}
	}
}

func TestABrokenReplicaIsRebuiltWithoutALeader(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.settle()
	c.replica(3, devices).breakDown("a test says so")
	c.crash(1)
	c.await("a leader", 10*time.Second, func() bool { return c.leader(devices) != 0 })
	c.mustWrite(devices, testKey(2))
	c.check()
}

// A snapshot from before the broken replica's log would be declined for ever.
func TestABrokenReplicaTellsItsPeerWhatIsCommitted(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	last := c.replica(1, devices).log.lastIndex()
	c.lose = func(_, to topology.NodeID, m message) bool {
		return to == 2 && m.kind == kindRaft && m.raft.GetCommit() > last
	}
	c.node(3).host.tuning.RetainBytes = 1
	c.mustWrite(devices, testKey(1))
	c.run(2 * reviewInterval)
	c.crash(1)
	c.replica(3, devices).breakDown("a test says so")
	c.lose = nil
	if c.replica(2, devices).state.index >= c.replica(3, devices).log.baseIndex {
		t.Fatalf("node 2 is not behind\n%s", c)
	}
	c.check()
}

func TestADiskThatHangsStopsTheHostAndNotTheRange(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	host := c.node(3).host
	c.node(3).diskDelay = time.Hour
	c.mustWrite(devices, testKey(1))
	if c.run(15 * time.Second); host.Failure() != nil {
		t.Fatalf("a slow disk has failed with %v", host.Failure())
	}
	c.await("the failure", 15*time.Second, func() bool { return host.Failure() != nil })
	c.mustWrite(devices, testKey(2))
}

func TestAFullDiskStopsTheHostAndNotTheRange(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	host := c.node(1).host
	c.node(1).store.failure = syscall.ENOSPC
	c.mustWrite(devices, testKey(1))
	c.await("the failure", 5*time.Second, func() bool { return errors.Is(host.Failure(), syscall.ENOSPC) })
	if w := c.finish(c.propose(1, devices, testKey(1))); reasonOf(w.err) != Stopped || !strings.Contains(w.err.Error(), "no space") {
		t.Errorf("a write gave %v", w.err)
	}
	if host.Lookup(testKey(1)) != nil || !c.canRead(2, testKey(1)) {
		t.Error("the failed node still serves, or the others do not")
	}
	c.restore(1, c.image(1), false)
	c.check()
}

func TestAnOperatorRecoversARangeFromOneSurvivor(t *testing.T) {
	c := newCluster(t, 1, 5, 3)
	c.mustWrite(devices, testKey(1))
	c.settle()
	if reasonOf(c.changeAt(3, devices, Recover{})) != Invalid {
		t.Fatal("a healthy range was recovered")
	}
	c.crash(1)
	c.crash(2)
	c.mustHaveNoLeader(devices)
	newer := &topology.Range{ID: 99, Span: c.directory[devices].Span, Generation: 50}
	if err := c.changeAt(3, devices, Recover{Known: []*topology.Range{newer}}); reasonOf(err) != Stale {
		t.Fatalf("recovery over a newer range gave %v", err)
	}
	for id := topology.MetaRange; id <= devices; id++ {
		if err := c.changeAt(3, id, Recover{Known: []*topology.Range{c.directory[id]}}); err != nil {
			t.Fatal(err)
		}
		c.mustChange(id, AddVoter{4})
		c.mustChange(id, AddVoter{5})
	}
	c.mustWrite(devices, testKey(2))
	c.restore(3, c.image(3), false)
	c.start(1)
	c.check()
	if len(c.node(1).host.ordered) != 0 {
		t.Fatalf("a node from before the recovery kept its replicas\n%s", c)
	}
}

func TestARecoveredRangeRefusesTheSnapshotsThatItsSurvivorMissed(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.settle()
	c.crash(3)
	c.mustWrite(devices, testKey(1))
	c.run(time.Second)
	readAt := c.clock()
	c.crashAll()
	c.start(3)
	c.run(10 * time.Second)
	c.must(c.changeAt(3, devices, Recover{Answered: c.clock()}))
	c.mustWrite(devices, testKey(2))
	if !c.canRead(3, testKey(1)) {
		t.Error("a new snapshot is refused")
	}
	if _, result := c.tryRead(3, testKey(1), readAt); result != Lost {
		t.Errorf("a snapshot that had a lost write gets %v", result)
	}
}

func TestNoWriteWaitsForLogFilesToBeDeleted(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	disk := &c.node(1).host.disk
	for !disk.removing {
		c.propose(1, devices, testKey(1))
		if c.reaches(10*time.Millisecond, func() bool { return disk.removing }); c.now > time.Minute {
			t.Fatal("no file was deleted apart from a sync")
		}
	}
	if disk.synced != disk.next-1 {
		t.Error("the write that freed the files has not been reported as synced")
	}
	c.crash(1)
	c.start(1)
	c.check()
}

func TestAQuietLogGivesUpItsOldEntriesAndOutlastsAPowerCut(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.crashAll()
	c.tuning = DefaultTuning()
	c.startAll()
	c.mustWrite(devices, testKey(1))
	old, _ := c.node(1).fs.List("/log")
	c.run(c.tuning.SegmentAge)
	c.mustWrite(devices, testKey(2))
	c.run(2 * c.tuning.CheckpointAge)
	if names, err := c.node(1).fs.List("/log"); err != nil || len(old) == 0 || slices.ContainsFunc(names, func(name string) bool { return slices.Contains(old, name) }) {
		t.Errorf("the log had the files %v, and has %v: %v", old, names, err)
	}
	c.restartAllAtOnce()
	c.check()
}
