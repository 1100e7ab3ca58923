package replica

import (
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

func TestNodesComeToBeatTogetherAndShareTheirSyncs(t *testing.T) {
	const nodes, beats = 5, 100
	c := newCluster(t, 1, nodes, nodes)
	for key := nodes; key > 0; key-- {
		id, leader := c.split(devices, testKey(key)), topology.NodeID(key)
		c.settle()
		c.mustChange(id, TransferLeader{leader})
		c.keepReading(leader, testKey(key), 8*time.Second)
		for at := time.Duration(0); at < 8*time.Second; at += clock.Usual.Beat() / 3 {
			c.after(at, func() { c.propose(leader, id, testKey(key)) })
		}
	}
	for _, n := range c.nodes {
		n.diskDelay, n.pausedUntil = time.Millisecond/2, c.now+40*time.Millisecond+time.Duration(n.id)*tickInterval/nodes
	}
	c.run(3 * time.Second)
	frames, synced := c.frames, c.node(1).host.disk.synced
	c.run(beats * clock.Usual.Beat())
	frames, syncs := (c.frames-frames)/nodes/(nodes-1), int(c.node(1).host.disk.synced-synced)
	if t.Logf("%d beats took %d syncs, and %d frames from each node to each", beats, syncs, frames); syncs > 5*beats/4 || frames > 4*beats {
		t.Fail()
	}
}

func TestAWriteToAnUnreadRangeTakesAnAppendAndAnAnswer(t *testing.T) {
	const writes = 200
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.run(100 * time.Millisecond)
	frames, synced := c.frames, c.node(2).host.disk.synced
	for range writes {
		c.mustWrite(devices, testKey(1))
		c.run(2 * tickInterval)
	}
	frames, syncs := c.frames-frames, int(c.node(2).host.disk.synced-synced)
	if t.Logf("%d writes took %d frames, and %d syncs on a follower", writes, frames, syncs); frames > 7*writes || syncs > writes+10 {
		t.Fail()
	}
}

func TestMarksWaitForOtherPacketsAndNoReaderNotices(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.startLead(2, testKey(1))
	longest, frames, riders := c.keepReading(2, testKey(1), 2*time.Second), c.frames, c.riders
	c.run(2 * time.Second)
	if frames, riders = c.frames-frames, c.riders-riders; *longest > 0 || 2*riders < frames {
		t.Errorf("a reader waited %v, and %d of %d frames could wait", *longest, riders, frames)
	}
}

func TestBeatsAreQuickOnlyWhereTheyAreCheap(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(*testNode)
		period  time.Duration
	}{
		"near peers":  {func(*testNode) {}, clock.Usual.Beat()},
		"one core":    {func(n *testNode) { n.host.config.Cores = 1 }, tickInterval},
		"far peers":   {func(n *testNode) { n.networkDelay = quickRoundTrip }, tickInterval},
		"slow disks":  {func(n *testNode) { n.diskDelay = 2 * tickInterval }, 2 * tickInterval},
		"a low limit": {func(n *testNode) { n.host.Configure(Settings{Lead: 10 * time.Millisecond, KeepStamps: time.Minute}) }, minPeriod},
	} {
		c := newCluster(t, 1, 3, 3)
		for _, n := range c.nodes {
			test.prepare(n)
		}
		c.keepReading(2, testKey(1), 3*time.Second)
		c.writeSteadily(testKey(1), 3*time.Second)
		if c.run(3 * time.Second); c.node(1).host.beat.period != test.period {
			t.Errorf("with %s, beats are %v apart", name, c.node(1).host.beat.period)
		}
	}
}

func TestPatientWritesShareSyncsOnlyIfThereAreMany(t *testing.T) {
	for _, gap := range []time.Duration{tickInterval / 8, 8 * tickInterval} {
		c := newCluster(t, 1, 3, 3)
		var slowest time.Duration
		write := func() {
			for end := c.now + 50*tickInterval; c.now < end; c.run(gap) {
				began := c.now
				c.node(1).host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: mustMarshal(record{}), Patient: true},
					func(topology.Stamp, []byte, error) { slowest = max(slowest, c.now-began) })
			}
		}
		write()
		synced := c.node(2).host.disk.synced
		write()
		limit := 5 * time.Millisecond
		if gap < tickInterval {
			limit += tickInterval
		}
		if syncs := c.node(2).host.disk.synced - synced; syncs > 55 || slowest > limit {
			t.Errorf("with a write every %v, 50 beats took %d syncs, and a write %v", gap, syncs, slowest)
		}
	}
}
