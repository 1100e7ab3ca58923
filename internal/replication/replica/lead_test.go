package replica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestAStallSoonLeavesTheMarginOfARangeWhoseWritersWaitInLine(t *testing.T) {
	const length = 8 * time.Second
	c := newCluster(t, 1, 3, 3)
	c.keepReading(2, testKey(1), length)
	c.keepReading(3, testKey(1), length)
	for at := time.Second; at < length; at += 10 * time.Millisecond {
		c.after(at, func() {
			write := Proposal{Range: devices, Floor: c.clock(), Command: mustMarshal(record{}), Urgent: true, Yields: true}
			c.node(1).host.Propose(write, func(topology.Stamp, []byte, error) {})
		})
	}
	c.run(4 * time.Second)
	usual := c.leadOf()
	// For a second, marks take long to get round.
	c.node(1).networkDelay = 12 * time.Millisecond
	c.run(time.Second)
	c.node(1).networkDelay = 0
	if lead := c.leadOf(); lead < 2*usual {
		t.Fatalf("the lead went only from %v to %v", usual, lead)
	}
	if c.run(1200 * time.Millisecond); c.leadOf() > usual+3*time.Millisecond {
		t.Errorf("the lead was %v, and is still %v", usual, c.leadOf())
	}
}

func TestEntriesThatOneStallHasHeldUpCountOnceTowardTheMargin(t *testing.T) {
	const ms = time.Millisecond
	var one, many leadControl
	one.timeCommit(0, 30*ms)
	for proposedAt := time.Duration(0); proposedAt < 30*ms; proposedAt += 2 * ms {
		many.timeCommit(proposedAt, 30*ms)
	}
	if one.currentMargin() != many.currentMargin() {
		t.Errorf("the margin is %v after one entry, and %v after many", one.currentMargin(), many.currentMargin())
	}
}
