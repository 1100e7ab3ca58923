package replica

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/keys"
	"shoal/internal/topology"
)

const devices = topology.FirstDeviceRange

// keepReading reads a key on a node every few milliseconds, and returns the longest
// wait so far. A read that fails counts as endless.
func (c *cluster) keepReading(node topology.NodeID, key keys.Key, duration time.Duration) *time.Duration {
	var longest time.Duration
	for at := time.Duration(0); at < duration; at += 3 * time.Millisecond {
		c.after(at, func() {
			started := c.now
			c.read(node, key, c.clock(), func(answered bool) {
				if longest = max(longest, c.now-started); !answered {
					longest = time.Hour
				}
			})
		})
	}
	return &longest
}

func TestAWriteToAnUnreadRangePaysNoLead(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	started := c.now
	if w := c.mustWrite(devices, testKey(1)); w.Stamp != w.floor+1 || c.now-started > 5*time.Millisecond {
		t.Fatalf("stamp %d for floor %d, after %v", w.Stamp, w.floor, c.now-started)
	}
}

func TestStampsNeverFall(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	first := c.mustWrite(devices, testKey(1))
	var stamp topology.Stamp
	c.node(1).host.Propose(Proposal{Range: devices, Floor: 1, Command: mustMarshal(record{})}, func(s topology.Stamp, _ []byte, _ error) { stamp = s })
	if c.run(time.Second); stamp != first.Stamp {
		t.Fatalf("a write with an old floor got stamp %d after %d", stamp, first.Stamp)
	}
}

func TestReadersFindTheirStampClosedAndWritesLandBeyondIt(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	if _, result := c.tryRead(2, testKey(1), c.clock()); result != Behind {
		t.Fatalf("an idle range gave %d", result)
	}
	if !c.canRead(2, testKey(1)) {
		t.Fatal("the first read failed")
	}
	longest := c.keepReading(2, testKey(1), 10*time.Second)
	entries := c.replica(1, devices).state.index
	for range 50 {
		closed := c.node(2).host.Lookup(testKey(1)).Closed()
		if w := c.mustWrite(devices, testKey(1)); w.Stamp <= closed || w.Stamp > c.clock()+16 {
			t.Fatalf("stamp %d, with %d closed and the clock at %d", w.Stamp, closed, c.clock())
		}
		c.run(180 * time.Millisecond)
	}
	if entries = c.replica(1, devices).state.index - entries; *longest > 0 || entries > 510 {
		t.Fatalf("a reader waited %v, and 10 s took %d entries", *longest, entries)
	}
	c.check()
}

func TestAnUnhurriedRangeSendsOneAppendAndOneAnswerATick(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.canRead(2, testKey(1))
	longest := c.keepReading(2, testKey(1), 5*time.Second)
	c.run(2 * time.Second)
	before := c.messages
	if c.run(time.Second); c.messages-before > 2*2*50+4 || *longest > 0 {
		t.Errorf("a second took %d messages, and a reader waited %v", c.messages-before, *longest)
	}
	started, over := c.now, false
	c.node(1).host.Propose(Proposal{Range: devices, Command: mustMarshal(record{}), Urgent: true}, func(topology.Stamp, []byte, error) { over = true })
	if c.await("an urgent write", time.Second, func() bool { return over }); c.now-started > 4*time.Millisecond {
		t.Errorf("an urgent write took %v", c.now-started)
	}
	c.run(100 * time.Millisecond)
	over = false
	c.read(3, testKey(1), c.replica(1, devices).leading.closing, func(answered bool) { over = answered })
	c.await("a stamp that was on its way", 4*time.Millisecond, func() bool { return over })
}

func TestIdleRangesSendNothing(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.canRead(2, testKey(1))
	c.mustWrite(devices, testKey(1))
	c.run(readLinger + 2*time.Second)
	before := c.messages
	if c.run(20 * time.Second); c.messages != before {
		t.Fatalf("%d messages before the first audit", c.messages-before)
	}
	// By now the last checkpoint has truncated the log.
	synced := c.node(1).host.disk.synced
	if c.run(time.Minute); c.node(1).host.disk.synced != synced {
		t.Fatalf("%d syncs", c.node(1).host.disk.synced-synced)
	}
}

func TestWithNoLeadEveryReadStillCloses(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	for _, n := range c.nodes {
		n.host.Configure(Settings{KeepStamps: time.Minute})
	}
	longest := c.keepReading(3, testKey(1), time.Second)
	c.run(500 * time.Millisecond)
	if w := c.mustWrite(devices, testKey(1)); w.Stamp > w.floor+2 {
		t.Errorf("stamp %d for floor %d", w.Stamp, w.floor)
	}
	if c.run(time.Second); *longest > 5*time.Millisecond {
		t.Errorf("a reader waited %v", *longest)
	}
}

func TestStampsAreKeptForTheirTime(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	at := c.clock()
	for elapsed := time.Second; elapsed < 40*time.Second; elapsed += time.Second {
		c.canRead(2, testKey(1))
		c.mustWrite(devices, testKey(1))
		_, result := c.tryRead(2, testKey(1), at)
		if elapsed <= 30*time.Second && result != Readable || elapsed > 35*time.Second && result != TooOld {
			t.Fatalf("after %v the read gave %d", elapsed, result)
		}
		c.run(time.Second)
	}
}

func TestProposalsAreRefusedWithTheirReason(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	for _, test := range []struct {
		node     topology.NodeID
		proposal Proposal
		reason   Reason
		leader   topology.NodeID
	}{
		{2, Proposal{Range: right}, NotLeader, 1},
		{4, Proposal{Range: right}, NoReplica, 0},
		{1, Proposal{Range: right, Span: keys.Point(testKey(4))}, WrongSpan, 1},
		{1, Proposal{Range: right, Command: make([]byte, MaxCommandBytes+1)}, TooLarge, 0},
	} {
		var got error
		c.node(test.node).host.Propose(test.proposal, func(_ topology.Stamp, _ []byte, err error) { got = err })
		c.run(time.Millisecond)
		if refusal, ok := errors.AsType[*Refusal](got); !ok || refusal.Reason != test.reason || refusal.Leader != test.leader {
			t.Errorf("got %v, want %q", got, test.reason)
		}
	}
}

func TestAFullQueueRefusesAndRecovers(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.node(1).pausedUntil = c.now + 10*time.Millisecond
	accepted, refused := 0, 0
	command := append(mustMarshal(record{}), make([]byte, 1<<20)...)
	for i := range 1 << 20 {
		command[len(command)-1-i] = ' '
	}
	for range 70 {
		c.node(1).host.Propose(Proposal{Range: devices, Command: command}, func(_ topology.Stamp, _ []byte, err error) {
			if err == nil {
				accepted++
			} else if reasonOf(err) == Overloaded {
				refused++
			}
		})
	}
	if refused != 7 {
		t.Errorf("%d writes were refused at once", refused)
	}
	if c.run(time.Second); accepted != 63 || c.node(1).host.proposedBytes.Load() != 0 {
		t.Errorf("%d writes were accepted, and %d bytes still count", accepted, c.node(1).host.proposedBytes.Load())
	}
}
