package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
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
				longest = max(longest, c.now-started)
				if !answered {
					longest = time.Hour
				}
			})
		})
	}
	return &longest
}

// writeSteadily sends the first range's leader a write every 10 ms, and returns them as they are made.
func (c *cluster) writeSteadily(key keys.Key, duration time.Duration) *[]*writeResult {
	var made []*writeResult
	for at := time.Duration(0); at < duration; at += 10 * time.Millisecond {
		c.after(at, func() {
			if leader := c.leader(devices); leader != 0 {
				made = append(made, c.propose(leader, devices, key))
			}
		})
	}
	return &made
}

// startLead reads a range for as long as it takes to close ahead.
func (c *cluster) startLead(node topology.NodeID, key keys.Key) {
	c.keepReading(node, key, time.Second)
	c.run(time.Second)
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
	c.run(time.Second)
	if stamp != first.Stamp {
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
	c.startLead(2, testKey(1))
	longest := c.keepReading(2, testKey(1), 10*time.Second)
	entries := c.replica(1, devices).state.index
	for range 50 {
		closed := c.node(2).host.Lookup(testKey(1)).Closed()
		if w := c.mustWrite(devices, testKey(1)); w.Stamp <= closed || w.Stamp > c.clock()+25 {
			t.Fatalf("stamp %d, with %d closed and the clock at %d", w.Stamp, closed, c.clock())
		}
		c.run(180 * time.Millisecond)
	}
	entries = c.replica(1, devices).state.index - entries
	if *longest > 0 || entries > uint64(10*time.Second/tickInterval) {
		t.Fatalf("a reader waited %v, and 10 s took %d entries", *longest, entries)
	}
	c.check()
}

// leadOf returns the lead of the range that node 1 leads, or 0.
func (c *cluster) leadOf() time.Duration {
	return c.replica(1, devices).status().Lead
}

func TestARangeThatIsSeldomReadClosesOnlyOnDemand(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	entries := c.replica(1, devices).state.index
	for range 50 {
		started := c.now
		if !c.canRead(2, testKey(1)) || c.now-started > 5*time.Millisecond {
			t.Fatalf("a read took %v", c.now-started)
		}
		c.run(100 * time.Millisecond)
	}
	entries = c.replica(1, devices).state.index - entries
	if entries > 50 || c.leadOf() != 0 {
		t.Errorf("50 reads took %d entries, and the lead is %v", entries, c.leadOf())
	}
}

func TestClosingAheadTakesAnAppendAnAnswerAndACommitATick(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.keepReading(1, testKey(1), 3*time.Second)
	c.run(time.Second)
	before := c.messages
	c.run(100 * tickInterval)
	if c.messages-before > 2*3*101 {
		t.Errorf("100 ticks took %d messages", c.messages-before)
	}
}

func TestANodeThatLeadsManyReadRangesClosesEachLessOften(t *testing.T) {
	const closesPerTick, ranges = 128, 3 * 128
	c := newCluster(t, 1, 3, 3)
	key := func(i int) keys.Key { return keys.Device("p", "l", fmt.Sprintf("d%03d", i)) }
	var split Split
	for i := 1; i < ranges; i++ {
		split.Cuts = append(split.Cuts, c.newCut(key(i)))
	}
	c.mustChange(devices, split)
	c.run(time.Second)
	for i := range ranges {
		c.keepReading(2, key(i), 2*time.Second)
	}
	entries := func() (sum uint64) {
		for _, r := range c.node(1).host.ordered {
			sum += r.state.index
		}
		return sum
	}
	c.run(time.Second)
	before, waits := entries(), c.node(2).host.waits
	c.run(60 * tickInterval)
	if made, waited := entries()-before, c.node(2).host.waits-waits; made > 61*closesPerTick || waited > 0 {
		t.Errorf("60 ticks made %d entries, and %d reads waited", made, waited)
	}
}

func TestTheReadsOfUpdatesStartNoLead(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	for range 1000 {
		c.canRead(2, testKey(1))
		floor, stamp := c.clock(), topology.Stamp(0)
		c.node(1).host.Propose(Proposal{Range: devices, Floor: floor, Command: mustMarshal(record{}), Urgent: true},
			func(s topology.Stamp, _ []byte, _ error) { stamp = s })
		c.await("a write", time.Second, func() bool { return stamp != 0 })
		if stamp > floor+1 {
			t.Fatalf("stamp %d for floor %d", stamp, floor)
		}
	}
}

func TestTheLeadFollowsWhatReadersNeedUpToItsLimit(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.keepReading(2, testKey(1), 40*time.Second)
	c.run(5 * time.Second)
	short := c.leadOf()
	if short <= clock.Usual.Beat() || short > clock.Usual.Beat()+5*time.Millisecond {
		t.Fatalf("on a quick network the lead is %v", short)
	}
	for _, delay := range []time.Duration{3 * time.Millisecond, 8 * time.Millisecond, 0} {
		c.node(2).networkDelay, c.node(3).networkDelay = delay, delay
		c.node(1).networkDelay = delay
		c.run(9 * time.Second)
		waits := c.node(2).host.waits
		c.run(time.Second)
		lead, limit := c.leadOf(), DefaultSettings().Lead
		waits = c.node(2).host.waits - waits
		if lead < short+delay && lead != limit || lead > min(short+12*delay, limit) || waits > 10 && lead != limit {
			t.Errorf("with a delay of %v the lead is %v, and %d reads waited in a second", delay, lead, waits)
		}
	}
	c.node(1).host.Configure(Settings{Lead: minPeriod, KeepStamps: time.Minute})
	c.run(time.Second)
	if c.leadOf() != minPeriod {
		t.Errorf("the lead is %v, past its limit", c.leadOf())
	}
}

func TestIdleRangesSendNothing(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.canRead(2, testKey(1))
	c.mustWrite(devices, testKey(1))
	c.run(5 * time.Second)
	before := c.messages
	c.run(20 * time.Second)
	if c.messages != before {
		t.Fatalf("%d messages before the first audit", c.messages-before)
	}
	// By now the last checkpoint has truncated the log.
	synced := c.node(1).host.disk.synced
	c.run(time.Minute)
	if c.node(1).host.disk.synced != synced {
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
	c.run(time.Second)
	if *longest > 5*time.Millisecond {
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
	c.run(time.Second)
	if accepted != 63 || c.node(1).host.proposedBytes.Load() != 0 {
		t.Errorf("%d writes were accepted, and %d bytes still count", accepted, c.node(1).host.proposedBytes.Load())
	}
}
